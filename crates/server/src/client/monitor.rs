//! `MONITOR`: a line for each command that this node runs, sent to the connections that have asked.
//!
//! No request waits for a monitor. One that falls too far behind is disconnected, as in Redis.
//!
//! A line has up to 128 arguments of 2 KiB, and a block or a script up to 1 MiB of lines.
//! Administrative commands are shown too, and unknown ones are not.

use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use abreast_commands::Database;
use parking_lot::RwLock;

use crate::client::mailbox::{Backlog, Push, PushKind};
use crate::client::registry::Entry;
use crate::stats::inner::IS_MONITORED;

/// The most memory that unsent lines may take, for all monitors together.
const MAX_BACKLOG_BYTES: usize = 16 << 20;

static MONITORS: RwLock<Vec<Arc<Entry>>> = RwLock::new(Vec::new());
static BACKLOG: LazyLock<Backlog> = LazyLock::new(Backlog::default);

/// A connection is a monitor for as long as it has this.
pub(crate) struct Monitor(u64);

impl Monitor {
    pub(crate) fn start(entry: &Arc<Entry>) -> Self {
        let mut monitors = MONITORS.write();
        monitors.push(Arc::clone(entry));
        IS_MONITORED.store(true, Relaxed);
        Self(entry.id)
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        let mut monitors = MONITORS.write();
        monitors.retain(|entry| entry.id != self.0);
        IS_MONITORED.store(!monitors.is_empty(), Relaxed);
    }
}

#[inline]
pub(crate) fn is_on() -> bool {
    IS_MONITORED.load(Relaxed)
}

/// The line for a `quoted` command, in Redis's format.
pub(crate) fn line(time: Duration, database: Database, from: &dyn Display, quoted: &str) -> String {
    let (seconds, micros) = (time.as_secs(), time.subsec_micros());
    format!("{seconds}.{micros:06} [{} {from}] {quoted}", database.number())
}

/// Sends the `lines` of one request, which stay together.
pub(crate) fn send(lines: Vec<String>) {
    let monitors = MONITORS.read();
    let lines = lines.into_iter().map(|line| line.into_bytes().into_boxed_slice().into()).collect();
    let push = Push::of_kind(PushKind::MonitorLines, lines, monitors.len(), &BACKLOG);
    monitors.iter().for_each(|entry| entry.mailbox.put(Arc::clone(&push)));
    drop(push);
    while BACKLOG.bytes() > MAX_BACKLOG_BYTES {
        let behind = monitors.iter().filter_map(|it| Some((it.mailbox.waiting_since()?, it)));
        let Some((_, entry)) = behind.min_by_key(|(since, _)| *since) else { break };
        entry.mailbox.close();
        tracing::warn!(address = %entry.address, "disconnecting a MONITOR that has fallen behind");
    }
}

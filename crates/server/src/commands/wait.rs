//! `WAIT` and `WAITAOF`: how many backups have a connection's writes.
//!
//! `WAITAOF` counts those that have them on disk. `WAIT` counts those whose reads show them, as
//! Redis's does. But the one backup that saved them always
//! counts, so `WAIT 1` costs no more than the write.

use std::time::{Duration, Instant};

use abreast_cluster::{Holding, Node};
use abreast_log::Position;
use abreast_resp::{Reply, parse_integer};
use parking_lot::Mutex;

use crate::errors;

/// The arguments of either command.
pub(crate) struct Question {
    is_of_disks: bool,
    pub(crate) backups: usize,
    pub(crate) timeout: Duration,
}

impl Question {
    /// Reads the words after the name, which are two for `WAIT` and three for `WAITAOF`.
    pub(crate) fn parse(words: &[&[u8]]) -> Result<Self, &'static str> {
        let [local @ .., backups, timeout] = words else { unreachable!("its arity was checked") };
        let is_of_disks = !local.is_empty();
        if let [local] = local
            && !matches!(parse_integer(local).ok_or(errors::NOT_AN_INTEGER)?, 0 | 1)
        {
            return Err("ERR value is out of range, value must between 0 and 1");
        }
        let backups = match parse_integer(backups) {
            None | Some(..0) if is_of_disks => Err("ERR value is out of range, must be positive"),
            None => Err(errors::NOT_AN_INTEGER),
            Some(backups) => Ok(backups.max(0) as usize),
        }?;
        let timeout = match parse_integer(timeout) {
            None => return Err("ERR timeout is not an integer or out of range"),
            Some(..0) => return Err("ERR timeout is negative"),
            Some(0) => Duration::MAX,
            Some(ms) => Duration::from_millis(ms as u64),
        };
        Ok(Self { is_of_disks, backups, timeout })
    }

    /// How many of `backups` have all up to `written`.
    pub(crate) fn count(&self, backups: &[Holding], written: Position) -> usize {
        let on_disk = backups.iter().filter(|backup| backup.durable >= written).count();
        let readable = backups.iter().filter(|backup| backup.readable >= written).count();
        if self.is_of_disks { on_disk } else { readable.max(on_disk.min(1)) }
    }

    /// No reply leaves before the writes are on this node's disk.
    pub(crate) fn answer(&self, count: usize, reply: &mut Reply<'_>) {
        if self.is_of_disks {
            reply.array(2);
            reply.integer(1);
        }
        reply.integer(count as i64);
    }
}

/// What the node last said of its backups. Asking takes the lock under which it replicates, so
/// waiting connections share the answer.
#[derive(Default)]
pub(crate) struct Holdings(Mutex<(Option<Instant>, u64, Vec<Holding>)>);

impl Holdings {
    /// Answers `question` by what was so at some time after `since`, and after so much `news`.
    pub(crate) fn count(
        &self,
        node: &Node,
        (since, news): (Instant, u64),
        question: &Question,
        written: Position,
    ) -> usize {
        let mut last = self.0.lock();
        if last.0 <= Some(since) || last.1 < news {
            *last = (Some(Instant::now()), news, node.holdings());
        }
        question.count(&last.2, written)
    }
}

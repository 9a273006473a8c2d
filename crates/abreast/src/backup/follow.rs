//! `abreast backup --follow`: a copy, and the committed log after it.
//!
//! The log is fetched from before the copy is asked for, and all the while that it is being made. So
//! the nodes need not keep their log for as long as a large copy takes.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use abreast_cluster::{ArchivedLog, LogWriter, Manifest, Storage};
use anyhow::Context;
use bytesize::ByteSize;

use super::sources::Sources;
use super::{back_up, describe};
use crate::machine;
use crate::migrate::report;
use crate::target::Target;

/// How often the log is fetched while the follower keeps up, and how often it is committed.
const INTERVAL: Duration = Duration::from_millis(500);
/// How long a follower that is told to stop goes on catching up.
const LAST_CALL: Duration = Duration::from_secs(2);

enum Event {
    Copied(Box<anyhow::Result<Manifest>>),
    Stop,
}

struct Follower {
    sources: Sources,
    writer: LogWriter,
}

pub(super) fn run(node: &Target, folder: &Path, rate: ByteSize) -> anyhow::Result<()> {
    let (storage, access) = (Storage::default(), node.access()?);
    let in_folder = || format!("cannot follow into {}", folder.display());
    match fs::create_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        created => created.with_context(in_folder)?,
    }
    let writer = LogWriter::open(&storage, folder).with_context(in_folder)?;
    let sources = Sources::new(access, &node.address, writer.addresses());
    let (mut follower, (sender, events)) = (Follower { sources, writer }, mpsc::channel());
    if follower.writer.copy().is_none() {
        fs::set_permissions(folder, Permissions::from_mode(0o700)).with_context(in_folder)?;
        while follower.writer.end().is_none() {
            follower.catch_up(INTERVAL)?;
        }
        let (access, address, folder) = (node.access()?, node.address.clone(), folder.to_owned());
        let sender = sender.clone();
        std::thread::spawn(move || {
            _ = sender.send(Event::Copied(back_up(&access, &address, &folder, rate).into()));
        });
    }
    send_on_stop_signal(sender)?;

    let coverage =
        |copy: &Manifest| ArchivedLog::open(&storage, folder, copy).map(|it| it.coverage);
    let (status, mut is_announced) = (report::progress("{spinner} {msg}", 0), false);
    loop {
        let has_caught_up = follower.catch_up(INTERVAL)?;
        if let Some(copy) = follower.writer.copy() {
            status.set_message(format!("The backup covers {}.", coverage(copy)?));
            if has_caught_up && !std::mem::replace(&mut is_announced, true) {
                let text = format!("Following the log. {}", status.message());
                status.suspend(|| anstream::println!("{text}"));
            }
        }
        match events.recv_timeout(if has_caught_up { INTERVAL } else { Duration::ZERO }) {
            Ok(Event::Copied(copy)) => {
                let copy = (*copy)?;
                status.suspend(|| describe(&copy));
                follower.writer.finish_copy(copy)?;
            }
            Ok(Event::Stop) => break,
            Err(_) => {}
        }
    }
    follower.catch_up(LAST_CALL)?;
    status.finish_and_clear();
    let copy = follower.writer.copy().context("stopped before the copy was whole")?;
    anstream::println!("Stopped. The backup covers {}.", coverage(copy)?);
    Ok(())
}

impl Follower {
    /// Fetches the log for about `limit` at most, and commits it. Says whether it has reached the end.
    fn catch_up(&mut self, limit: Duration) -> anyhow::Result<bool> {
        const CANNOT_WRITE: &str = "cannot add to the backup, which keeps all that it had";
        let (began, mut has_caught_up) = (Instant::now(), false);
        while !has_caught_up && began.elapsed() < limit {
            if let Some(piece) = self.sources.fetch(&self.writer)? {
                self.writer.append(&piece).context(CANNOT_WRITE)?;
                has_caught_up = piece.is_last() && piece.is_fresh;
            }
        }
        self.writer.commit().context(CANNOT_WRITE)?;
        Ok(has_caught_up)
    }
}

fn send_on_stop_signal(events: Sender<Event>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let stop = runtime.block_on(async { machine::stop_signal() })?;
    std::thread::spawn(move || {
        runtime.block_on(stop);
        _ = events.send(Event::Stop);
    });
    Ok(())
}

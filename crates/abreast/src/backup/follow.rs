//! `abreast backup --follow`: a copy, and the committed log after it.
//!
//! The log is fetched from before the copy is asked for, and all the while that it is being made. So
//! the nodes need not keep their log for as long as a large copy takes. The copy comes from
//! whichever node is giving the log, and is begun anew if that node fails.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use abreast_cluster::{ArchivedLog, BackupError, LogWriter, Manifest, Storage};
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
/// Each attempt at the copy has every node read all of its data, so there are only a few.
const COPY_ATTEMPTS: usize = 3;
/// The least pause between them. A backup goes on calling itself fresh for 2 s after its primary has failed.
const COPY_PAUSE: Duration = Duration::from_secs(3);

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
    }
    let begin_copy = |address: &str| {
        let (access, address, folder) = (node.access()?, address.to_owned(), folder.to_owned());
        let sender = sender.clone();
        std::thread::spawn(move || {
            _ = sender.send(Event::Copied(back_up(&access, &address, &folder, rate).into()));
        });
        anyhow::Ok(())
    };
    if follower.writer.copy().is_none() {
        begin_copy(follower.sources.address())?;
    }
    send_on_stop_signal(sender.clone())?;

    let coverage =
        |copy: &Manifest| ArchivedLog::open(&storage, folder, copy).map(|it| it.coverage);
    let (status, mut is_announced) = (report::progress("{spinner} {msg}", 0), false);
    let (mut attempts, mut next_copy) = (1, None);
    loop {
        let has_caught_up = follower.catch_up(INTERVAL)?;
        // The node in use is then fresh, so the cluster has a primary.
        if has_caught_up && next_copy.take_if(|due| *due <= Instant::now()).is_some() {
            begin_copy(follower.sources.address())?;
        }
        if let Some(copy) = follower.writer.copy() {
            status.set_message(format!("The backup covers {}.", coverage(copy)?));
            if has_caught_up && !std::mem::replace(&mut is_announced, true) {
                let text = format!("Following the log. {}", status.message());
                status.suspend(|| anstream::println!("{text}"));
            }
        }
        match events.recv_timeout(if has_caught_up { INTERVAL } else { Duration::ZERO }) {
            Ok(Event::Copied(outcome)) => match *outcome {
                Ok(copy) => {
                    status.suspend(|| describe(&copy));
                    follower.writer.finish_copy(copy)?;
                }
                // A `BackupError` arose on this machine, so another node would do no better.
                Err(error) if error.is::<BackupError>() || attempts == COPY_ATTEMPTS => {
                    return Err(error.context("cannot make the copy"));
                }
                Err(error) => {
                    report::note(format!("The copy has failed, and will be begun anew: {error:#}"));
                    follower.writer.remove_partial_copy().with_context(in_folder)?;
                    (attempts, next_copy) = (attempts + 1, Some(Instant::now() + COPY_PAUSE));
                }
            },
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

//! Replays an archive's log into a copy of its checkpoint, as a backup node would.

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use abreast_log::{Batch, Mark, Point, Position};
use abreast_replay::{NoRoom, Replay};
use abreast_store::{Event, Inspection, Store};
use abreast_view::HashSecret;

use super::BackupError;
use super::log_reader::ArchivedLog;
use crate::{Error, Storage};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

/// How far a restore replays the log, and with what means.
pub struct RollForward<'a> {
    /// The archive's log.
    pub log: &'a ArchivedLog,
    /// The last record to apply, which the log must cover.
    pub until: Position,
    /// The most memory to use.
    pub memory: u64,
    /// How many threads replay.
    pub threads: usize,
    /// Is told how far replay has come.
    pub progress: &'a dyn Fn(Position),
}

impl std::fmt::Debug for RollForward<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("RollForward").field("until", &self.until).finish_non_exhaustive()
    }
}

impl RollForward<'_> {
    /// Leaves the store in `dir` with a durable checkpoint at `until`, which must lie beyond its last.
    /// Returns what it holds, as that is read back from the files.
    pub(super) fn apply(
        &self,
        storage: &Storage,
        dir: &Path,
        hash_secret: HashSecret,
    ) -> Result<Inspection, BackupError> {
        let (report, failures) = mpsc::channel();
        let on_event = move |event| {
            if let Event::Failed(error) = event {
                _ = report.send(Error::from(error));
            }
        };
        // No controller shrinks the store if the process outgrows its bound, as one does on a node.
        let options = abreast_store::Options { memory: self.memory / 3 * 2, hash_secret };
        let store =
            &Store::open_with(&*storage.engine, dir, options, on_event).map_err(Error::from)?;
        let Self { log, until, threads, .. } = *self;
        let failure = &std::sync::OnceLock::new();
        let fed = std::thread::scope(|scope| {
            let feeder =
                scope.spawn(move || feed(store, (log, until), threads, || failure.get().is_none()));
            while !feeder.is_finished() {
                // No client is there to be spared, so checkpoints go flat out.
                let due = Instant::now() + PROGRESS_INTERVAL;
                store.hurry_checkpoints_until(|| feeder.is_finished() || Instant::now() > due);
                (self.progress)(store.readable().position);
                // A node would wait for room, which nobody is going to make here.
                let full = || {
                    store
                        .is_out_of_space()
                        .then(|| io::Error::from(io::ErrorKind::StorageFull).into())
                };
                if let Some(error) = failures.try_recv().ok().or_else(full) {
                    failure.get_or_init(|| error);
                    // This frees the feeder, if it waits for a checkpoint.
                    store.close();
                    break;
                }
            }
            feeder.join().expect("replay does not panic")
        });
        store.close();
        failure.get().map_or(fed, |error| Err(error.clone().into()))?;
        let found =
            abreast_store::inspect(&*storage.engine, dir, &hash_secret).map_err(Error::from)?;
        assert_eq!(found.mark.position, until, "replay ends with a checkpoint");
        Ok(found)
    }
}

/// Replays the log through `until` and waits for the checkpoint there, while it is to `go_on`.
fn feed(
    store: &Arc<Store>,
    (log, until): (&ArchivedLog, Position),
    threads: usize,
    go_on: impl Fn() -> bool,
) -> Result<(), BackupError> {
    let options = abreast_replay::Options { threads, ..Default::default() };
    let replay = Replay::start(Arc::clone(store), options);
    for batch in log.batches()?.take_while(|_| go_on()) {
        let mut batch = batch?;
        let is_last = batch.end().position >= until;
        if batch.header().is_leap() {
            let (from, to) = (Position(batch.header().first().0 - 1), batch.end().position);
            if until < to {
                return Err(BackupError::LeaptOver { until, from, to });
            }
        } else if is_last {
            replay.finish();
            batch = cut_at(store, &batch, until)?;
        } else if batch.header().point > Point::Checkpoint {
            // There is nobody to compare a digest with.
            batch = Batch::new(batch.records().map(|it| it.1), batch.end(), Point::Checkpoint);
        }
        while let Err(NoRoom { bytes }) = replay.submit_if_room(batch.clone())
            && go_on()
        {
            store.make_room_to_replay(bytes);
        }
        if is_last {
            store.hurry_checkpoints_until(|| store.checkpointed().position == until);
            break;
        }
    }
    Ok(())
}

/// The records of `batch` through `until`, ending in a checkpoint. All before `batch` must be readable.
fn cut_at(store: &Store, batch: &Batch, until: Position) -> Result<Batch, Error> {
    let records = || batch.records().take_while(|(at, _)| *at <= until).map(|(_, record)| record);
    let mut end = batch.end();
    if until < end.position {
        // The log has the counts only for the ends of its batches.
        let totals = store.totals_after(records()).map_err(|_| abreast_store::Error::Closed)?;
        end = Mark { position: until, totals, ..end };
    }
    Ok(Batch::new(records(), end, Point::Checkpoint))
}

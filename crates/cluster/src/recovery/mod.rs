//! Opens a starting node's store and log, and sets aside whatever is not of this cluster's history.
//!
//! Replication compares logs by epoch and position alone. Another cluster reaches the same numbers,
//! and so does a fork of this one, made from an archive or from a copy of its folders. Their data
//! would be served, and could win an election. So each mark also carries its epoch's random id, and
//! the coordinator has the ids of this history. The check needs no other node, and comes before the
//! node says a word.
//!
//! Whatever may be the last copy of a saved write stays where it is, even if this node cannot use
//! it: a log whose store is gone, and data that is too old to be checked. The state machine knows
//! what to do with those ([`Footing`](abreast_replication::Footing)). No file records either, since
//! each start sees them afresh, so no crash can leave them looking sound.

pub(crate) mod log_repair;
pub(crate) mod loss;
pub(crate) mod store_retry;

use std::path::Path;

use abreast_log::{DiskError, Mark, Position, Writer};
use abreast_replication::{Config, LogId, Name, Seen};

use crate::Error;
use crate::data_dir::{DataDir, Loss, WayBack};

/// The start of a node on a folder that it has claimed.
pub(crate) struct Recovery<'a> {
    pub(crate) folder: &'a DataDir,
    pub(crate) config: &'a Config,
    pub(crate) segment_bytes: u64,
}

/// What a node goes on with.
pub(crate) struct Recovered<S> {
    pub(crate) store: S,
    /// Its log holds the store's checkpoint, or starts after it.
    pub(crate) writer: Writer,
    /// See [`Start::proven`](abreast_replication::Start::proven).
    pub(crate) proven: bool,
}

/// Whose history something is from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    Own,
    Unknown,
    Foreign,
}

impl Recovery<'_> {
    /// Opens the store and the log. A damaged or foreign store is set aside for an empty one.
    ///
    /// `open_store` gives a store that closes when it is dropped, and its checkpoint. Crash tests
    /// open only the engine there, which is quick enough for many thousands of starts.
    pub(crate) fn run<S>(
        &self,
        open_store: impl Fn(&Path) -> Result<(S, Mark), abreast_store::Error>,
    ) -> Result<Recovered<S>, Error> {
        let dir = self.folder.store();
        if !self.folder.is_store_condemned()? {
            match open_store(&dir) {
                Ok((store, checkpoint)) => match self.open_log(checkpoint)? {
                    Some((writer, proven)) => return Ok(Recovered { store, writer, proven }),
                    None => {
                        tracing::error!(?checkpoint, "the store is not from this cluster's history")
                    }
                },
                Err(error) if error.is_damage() => {
                    tracing::error!("{error}");
                    self.folder.condemn_store()?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.folder.give_up_store()?;
        let (store, checkpoint) = open_store(&dir)?;
        let (writer, proven) = self.open_log(checkpoint)?.expect("any history begins empty");
        Ok(Recovered { store, writer, proven })
    }

    /// The log for the store at `checkpoint`, and whether the two are proven. A log that is
    /// foreign or does not reach the checkpoint is set aside for an empty one. None if it is the
    /// store that is foreign.
    fn open_log(&self, checkpoint: Mark) -> Result<Option<(Writer, bool)>, Error> {
        WayBack::take(self.folder, self.config, checkpoint)?;
        let Some((writer, proven)) = self.judge_log(checkpoint)? else { return Ok(None) };
        let Some(loss) = self.folder.loss()?.filter(Loss::is_due) else {
            return Ok(Some((writer, proven)));
        };
        loss.restore(self.folder, self.config, writer, || self.open_writer(checkpoint))?;
        self.judge_log(checkpoint)
    }

    fn judge_log(&self, checkpoint: Mark) -> Result<Option<(Writer, bool)>, Error> {
        let is_recorded = self.config.has_written(checkpoint);
        if is_recorded == Some(false) {
            return Ok(None);
        }
        match self.open_up_to_damage(checkpoint) {
            // Damage has ended it there. The store has all that is left of it.
            Ok(mut writer)
                if writer.end().position < checkpoint.position && self.folder.has_loss()? =>
            {
                writer.reset(checkpoint)?;
                return Ok(Some((writer, self.origin_of(checkpoint) == Origin::Own)));
            }
            Ok(writer) => {
                let (history, origin) = (writer.log().history(), self.origin_of_log(&writer)?);
                // If the coordinator has no record of the checkpoint's epoch, the log must vouch.
                let holds_it = match (is_recorded, origin) {
                    (Some(_), Origin::Own) => {
                        history.epoch_at(checkpoint.position) == Some(checkpoint.epoch)
                    }
                    _ => mark_at(&writer, checkpoint.position)? == Some(checkpoint),
                };
                match origin {
                    Origin::Own if holds_it => return Ok(Some((writer, true))),
                    Origin::Own if history.start.position > checkpoint.position => {
                        tracing::warn!(?history, "no store reaches the log, so a copy is needed");
                        return Ok(Some((writer, true)));
                    }
                    Origin::Unknown if holds_it => return Ok(Some((writer, false))),
                    Origin::Own | Origin::Foreign
                        if is_recorded.is_none() && history.end.position > Position::ZERO =>
                    {
                        return Ok(None);
                    }
                    Origin::Foreign => {
                        tracing::error!(?history, "the log is not from this cluster's history");
                    }
                    _ => tracing::warn!(?history, ?checkpoint, "the log misses the checkpoint"),
                }
            }
            Err(error @ DiskError::Damaged { .. }) => tracing::error!("{error}"),
            Err(error) => return Err(error.into()),
        }
        self.folder.give_up_log()?;
        let mut writer = self.open_writer(checkpoint)?;
        writer.reset(checkpoint)?;
        Ok(Some((writer, self.origin_of(checkpoint) == Origin::Own)))
    }

    /// What is too new to be checked shows that the coordinator has gone back, and halts the state
    /// machine, or that its value was recovered.
    fn origin_of(&self, mark: Mark) -> Origin {
        match self.config.has_written(mark) {
            Some(true) => Origin::Own,
            Some(false) => Origin::Foreign,
            None if LogId::from(mark) >= self.config.floor => Origin::Own,
            None => Origin::Unknown,
        }
    }

    /// An epoch in which nobody took office is soon forgotten. It has only its leader's first
    /// record, which writes nothing, so the log is judged by what comes before that.
    fn origin_of_log(&self, writer: &Writer) -> Result<Origin, Error> {
        let history = writer.log().history();
        let mut end = history.end;
        for (_, first) in history.epochs.iter().rev() {
            if self.origin_of(end) != Origin::Unknown || *first != end.position || first.0 == 1 {
                break;
            }
            let Some(before) = mark_at(writer, Position(first.0 - 1))? else { break };
            if before.epoch == end.epoch {
                break;
            }
            end = before;
        }
        // Two records show that the epoch had a primary, which it had not in this history.
        let is_foreign = self.config.has_skipped(end.epoch)
            && mark_at(writer, Position(end.position.0 - 1))?
                .is_some_and(|it| it.epoch == end.epoch);
        Ok(if is_foreign { Origin::Foreign } else { self.origin_of(end) })
    }

    /// Damage after the checkpoint ends the log, which has a loss on record from then on.
    fn open_up_to_damage(&self, checkpoint: Mark) -> Result<Writer, DiskError> {
        let (vfs, log) = (self.folder.vfs(), self.folder.log());
        // A restoration appends such records again, and a crash can tear that.
        let is_restoring = self.folder.loss()?.is_some_and(|loss| loss.is_due());
        let synced = self.synced().filter(|_| !is_restoring);
        let on_torn = |segment: &Path, end: Mark| match is_restoring {
            true => Ok(()),
            false => Loss::note_torn(self.folder, self.config, segment, end),
        };
        let (mut aside, size) = (None, self.segment_bytes);
        loop {
            let opened = Writer::salvage_knowing(vfs, &log, size, checkpoint, synced, &on_torn);
            let Err(error @ DiskError::Damaged { path, offset }) = &opened else { return opened };
            tracing::error!("{error}");
            let aside = match &aside {
                Some(aside) => aside,
                None => {
                    let loss = Loss::survey(self.folder, self.config, checkpoint.position, synced)?;
                    &*aside.insert(self.folder.note_loss(&loss)?)
                }
            };
            if !abreast_log::end_at_damage(&**vfs, path, *offset, aside)? {
                return opened;
            }
        }
    }

    /// The last record that this disk has noted as synced and committed, unless it may have been
    /// given up since.
    fn synced(&self) -> Option<Mark> {
        let LogId { epoch, position } = self.folder.seen(self.config.cluster).committed;
        let epoch_id = *self.config.epoch_ids.get(&epoch)?;
        (self.config.loss_since(epoch).is_none() && position <= self.config.limit_of(epoch))
            .then_some(Mark { position, epoch, epoch_id, ..Mark::default() })
    }

    fn open_writer(&self, checkpoint: Mark) -> Result<Writer, DiskError> {
        Writer::salvage(self.folder.vfs(), &self.folder.log(), self.segment_bytes, checkpoint)
    }
}

/// What to check the member's data against, and whether that proves anything. An old value is no
/// judge of it, so a blank one stands in, by which nothing is foreign. The state machine will halt,
/// unless the value changes first, and must not believe the data then.
pub(crate) fn judge_of(config: &Config, seen: &Seen, name: Name) -> (Config, bool) {
    match seen.outdates(config, name) {
        true => (Config::new(config.cluster, config.members.clone()), false),
        false => (config.clone(), true),
    }
}

/// None if the log cannot tell.
fn mark_at(writer: &Writer, position: Position) -> Result<Option<Mark>, DiskError> {
    match writer.log().mark_at(position) {
        Err(DiskError::NotHeld(_) | DiskError::Damaged { .. }) => Ok(None),
        found => found.map(Some),
    }
}

//! Works out which records damage has cost a log, and appends those that have been found again.

use std::io;
use std::path::{Path, PathBuf};

use abreast_log::{DiskError, Epoch, Finds, Mark, Outline, Position, Writer};
use abreast_replication::{Config, LogId, Stamp};

use crate::Error;
use crate::data_dir::{DataDir, Extent, Loss, Restoration, WayBack};
use crate::wal::GROUP_BYTES;

impl WayBack {
    /// Where it leads the store at `checkpoint`, if the log that was set aside is sound.
    pub(crate) fn end(&self, checkpoint: Mark) -> LogId {
        let (epoch, position) = self.outline.end();
        LogId { epoch, position }.max(checkpoint.into())
    }

    /// Has the next start go back, and says whether there is a way.
    pub(crate) fn choose(folder: &DataDir) -> Result<bool, Error> {
        let Some(way) = folder.way_back()? else { return Ok(false) };
        folder.set_way_back(Some(&Self { is_due: true, ..way }))?;
        Ok(true)
    }

    /// Goes back if that is due. The log is set aside as if damage had struck it at the `checkpoint`, so
    /// a restoration brings back what follows that, and a later search can find the rest again.
    pub(crate) fn take(folder: &DataDir, config: &Config, checkpoint: Mark) -> Result<(), Error> {
        let Some(way) = folder.way_back()?.filter(|way| way.is_due) else { return Ok(()) };
        let mut loss = Loss::survey(folder, config, checkpoint.position, None)?;
        loss.outline.learn(&way.outline);
        loss.due = Some(Restoration::Extend);
        folder.note_loss(&loss)?;
        folder.keep_log()?;
        Ok(folder.set_way_back(None)?)
    }
}

impl Loss {
    /// Reads the log, which is about to be ended at its damage. It is known to have `synced` a record.
    pub(crate) fn survey(
        folder: &DataDir,
        config: &Config,
        checkpoint: Position,
        synced: Option<Mark>,
    ) -> io::Result<Self> {
        let floor = open_epoch(config).and_then(|epoch| {
            let (position, epoch_id) = (config.floor.position, *config.epoch_ids.get(&epoch)?);
            Some(Mark { position, epoch, epoch_id, ..Mark::default() })
        });
        let (mut outline, ending) =
            Outline::read_knowing(&**folder.vfs(), &folder.log(), checkpoint, floor)?;
        let is_short = synced.is_some_and(|synced| outline.extend_to(synced));
        let extent = if is_short { Extent::Unread } else { ending.into() };
        let mut loss = Self { outline, extent, due: None };
        if folder.has_loss()? {
            // As in an election, the log with the higher end has all that was committed in the other.
            let earlier = folder.loss()?;
            if loss.is_open_ended() || earlier.as_ref().is_none_or(Self::is_open_ended) {
                loss.extent = Extent::Unknown;
            }
            if let Some(earlier) = earlier.filter(|it| it.outline.end() >= loss.outline.end()) {
                loss.outline = earlier.outline;
            }
        } else if folder.has_torn_write()? {
            // An earlier start has left that group behind, so the log's end no longer shows it.
            loss.extent = Extent::Unknown;
        }
        Ok(loss)
    }

    /// Puts on record that `segment` has a bad last group after `end`, if that may have been confirmed.
    pub(crate) fn note_torn(
        folder: &DataDir,
        config: &Config,
        segment: &Path,
        end: Mark,
    ) -> io::Result<()> {
        if open_epoch(config) != Some(end.epoch) || folder.has_loss()? {
            return Ok(());
        }
        folder.forget_loss()?;
        let aside = folder.note_loss(&Self::torn_after(end))?;
        folder.vfs().hard_link(segment, &aside.join(segment.file_name().expect("it is a file")))?;
        folder.vfs().sync_dir(&aside)
    }

    pub(super) fn torn_after(end: Mark) -> Self {
        Self { outline: Outline::of([end]), extent: Extent::Torn, due: None }
    }

    /// See [`Start::torn`](abreast_replication::Start::torn).
    pub(crate) fn is_open_ended(&self) -> bool {
        self.extent != Extent::All
    }

    /// Adds what the files that were set aside show now.
    pub(super) fn look_again(&mut self, folder: &DataDir, after: Position) -> io::Result<()> {
        if self.extent == Extent::Unread && folder.vfs().exists(&folder.damaged_log())? {
            let (mut outline, ending) =
                Outline::read(&**folder.vfs(), &folder.damaged_log(), after)?;
            if outline.end() >= self.outline.end() {
                outline.learn(&self.outline);
                self.outline = outline;
                self.extent = ending.into();
            }
        }
        Ok(())
    }

    /// The records to bring back: none of a fork, or in whose place a later primary has written.
    pub(super) fn wanted(&self, config: &Config) -> Outline {
        let mut outline = self.outline.clone();
        if let Some(epoch) = open_epoch(config).filter(|_| self.is_open_ended()) {
            outline.leave_open(epoch);
        }
        outline.end_before(|epoch, id| config.epoch_ids.get(&epoch).is_some_and(|own| *own != id));
        outline.limit(|epoch| config.limit_of(epoch));
        outline
    }

    /// See [`Start::had`](abreast_replication::Start::had).
    pub(crate) fn had(&self) -> Vec<Stamp> {
        self.outline.ends().filter(|_| !self.is_torn()).map(Stamp::from).collect()
    }

    pub(super) fn is_undone_by(&self, end: Mark) -> bool {
        let is_there = self.outline.holds(end) && self.outline.end() == (end.epoch, end.position);
        match self.extent {
            Extent::All => is_there,
            Extent::AllButTorn => is_there || self.outline.clone().extend_to(end),
            Extent::Unread | Extent::Unknown | Extent::Torn => false,
        }
    }

    /// Has the next start append what it can, as a search does once it has found something.
    #[cfg(test)]
    pub(crate) fn due_from(self, start: Option<Mark>) -> Self {
        Self { due: Some(start.map_or(Restoration::Extend, Restoration::From)), ..self }
    }

    pub(crate) fn is_due(&self) -> bool {
        self.due.is_some()
    }

    /// Does what is due at a start. A crash leaves some of the records appended, and the rest due.
    pub(crate) fn restore(
        mut self,
        folder: &DataDir,
        config: &Config,
        mut writer: Writer,
        open: impl Fn() -> Result<Writer, DiskError>,
    ) -> Result<(), Error> {
        let wanted = self.wanted(config);
        let start = match self.due.take() {
            Some(Restoration::From(start)) if start.position > writer.end().position => start,
            _ => writer.end(),
        };
        // A log that has gone another way since may have records that were confirmed.
        if wanted.holds(start) && wanted.holds(writer.end()) {
            let dirs = set_aside(folder, self.is_torn())?;
            let finds = Finds::search(&**folder.vfs(), &dirs, &wanted, start.position)?;
            let reach = finds.reach(start.position);
            if start != writer.end() && reach > start.position {
                let mut outline = self.outline.clone();
                folder.way_back()?.iter().for_each(|earlier| outline.learn(&earlier.outline));
                folder.set_way_back(Some(&WayBack { outline, is_due: false }))?;
                drop(writer);
                folder.keep_log()?;
                writer = open()?;
                writer.reset(start)?;
            }
            let (mut group, mut size, mut end) = (Vec::new(), 0, writer.end());
            for batch in finds.read(&wanted, (start.position, reach)) {
                let Some(batch) = Some(batch?).filter(|batch| batch.follows(end)) else { break };
                (size, end) = (size + batch.bytes().len(), batch.end());
                group.push(batch);
                if size >= GROUP_BYTES {
                    writer.append(&std::mem::take(&mut group))?;
                    size = 0;
                }
            }
            writer.append(&group)?;
        }
        let is_undone = self.is_undone_by(writer.end());
        tracing::warn!(end = %writer.end().position, is_whole = is_undone, "the log is restored");
        let rest = self.is_open_ended().then(|| Self::torn_after(writer.end()));
        Ok(if is_undone { folder.undo_loss(rest) } else { folder.set_loss(&self) }?)
    }
}

/// The epoch of the last primary, unless a loss has been accepted since. None of its records has been
/// given up, so a log that ends in it may go on with any that follow.
pub(super) fn open_epoch(config: &Config) -> Option<Epoch> {
    let epoch = config.floor.epoch;
    (epoch > Epoch(0) && config.loss_since(epoch).is_none()).then_some(epoch)
}

/// What was set aside of the log, and may have the records that a search wants. A node that has
/// caught up since its last damage has what it confirmed in its log, or in that log's torn end. So a
/// search for a torn write leaves its older files alone, which may have bad sectors.
pub(crate) fn set_aside(folder: &DataDir, is_for_torn: bool) -> io::Result<Vec<PathBuf>> {
    if is_for_torn && !folder.has_loss()? && !folder.is_restored()? {
        Ok(vec![folder.damaged_log()])
    } else {
        folder.old_logs()
    }
}

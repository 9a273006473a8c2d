//! The log on disk: one [`Writer`], and any number of threads that read and trim through a [`Log`].
//!
//! The log is a row of *segment* files. Each holds *groups*: the batches of one write and one
//! sync, each with a trailer of checks, padded to a whole block. Three rules carry the crash
//! argument (`docs/reference/formats.md`):
//!
//! - **A synced block is never written again,** so a power cut cannot tear what was acknowledged.
//! - **A group is synced before the next is begun.** So only the last can be torn, and a bad group
//!   with a good one behind it is damage, which is reported instead of cut.
//! - **Each use of a file has its own random salt,** which seeds its groups' checksums. Files are
//!   reused, because overwriting syncs several times faster than appending, and the salt makes
//!   whatever they held before unreadable.
//!
//! A cut changes no file. It starts a new segment, and a segment ends where the next one starts.
//!
//! A start cannot know whether the last group was synced. If its sync *failed*, the page cache may
//! show a group that the disk lacks, and syncing again would save nothing. Writing it again in place
//! would break the first rule, so a start copies the last group to a new segment, as after a cut.
//!
//! Most of a long log lies behind the checkpoint and is kept only for other nodes. Opening reads
//! just the headers there, and the rest of such a segment is checked when it is first asked for.
//!
//! Damage behind the checkpoint moves the log's start past it, even into the middle of a segment.
//! That changes no file, so no crash can undo it by halves: the next start finds the same damage.

mod deleted;
mod file;
mod format;
mod joining;
mod outline;
mod recover;
mod remains;
mod remnant;
mod spares;
mod trailer;
mod truncated;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use abreast_vfs::{Guard, Vfs};
use parking_lot::Mutex;

use self::file::BlockFile;
use self::format::Layout;
pub use self::outline::{Ending, Outline};
pub use self::recover::end_at_damage;
pub use self::remains::{Finds, save_finds};
pub use self::remnant::Remnant;
use self::spares::Spares;
pub use self::writer::Writer;
use crate::{Batch, Epoch, EpochId, Mark, Position};

/// One call of [`Log::read`] takes no more groups once it has this many bytes.
const READ_SIZE: u64 = 1 << 20;

/// Why the log could not be opened, read or written.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The system refused. After a failed write or sync, the [`Writer`] refuses everything.
    #[error("the log's disk failed: {0}")]
    Io(#[from] io::Error),
    /// Bytes that were once synced are no longer what was written.
    #[error("{} is damaged at byte {offset}", path.display())]
    Damaged {
        /// The segment.
        path: PathBuf,
        /// Where the first bad group starts.
        offset: u64,
    },
    /// A segment was written by another version of this program.
    #[error("the log has format {0}, which this version cannot read")]
    Version(u32),
    /// The position is trimmed away, or is not the end of a batch in this log.
    #[error("no batch of the log ends at position {0}")]
    NotHeld(Position),
}

/// Which epochs wrote the log: enough to find where two logs part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    /// The log holds what comes after this.
    pub start: Mark,
    /// The end of the last synced batch, or `start`.
    pub end: Mark,
    /// Each epoch with records after `start`, and the first of those records, oldest first.
    pub epochs: Vec<(Epoch, Position)>,
}

impl History {
    /// The epoch of the record at `position`, if that is from `start` to `end`.
    pub fn epoch_at(&self, position: Position) -> Option<Epoch> {
        let later = self.epochs.iter().rev().find(|(_, first)| *first <= position);
        let held = (self.start.position..=self.end.position).contains(&position);
        held.then(|| later.map_or(self.start.epoch, |(epoch, _)| *epoch))
    }
}

/// The synced part of the log.
#[derive(Debug)]
pub struct Log {
    /// The same as `guard`.
    vfs: Arc<dyn Vfs>,
    guard: Arc<Guard>,
    dir: PathBuf,
    /// Never empty. Each starts where the one before ends. Not held across I/O.
    segments: Mutex<VecDeque<Segment>>,
    /// Nothing up to here is read, because of damage. Changed only while `segments` is locked.
    given_up: Mutex<Mark>,
    spares: Mutex<Spares>,
    /// Held while segments are removed, so that a trim and a cut do not meet.
    removing: Mutex<()>,
    /// See [`Self::set_short_of_space`].
    is_short_of_space: AtomicBool,
}

#[derive(Debug)]
struct Segment {
    file: Arc<BlockFile>,
    salt: u64,
    layout: Layout,
    start: Mark,
    /// After a cut this may lie inside the last group, whose other batches are then ignored.
    end: Mark,
    /// The last position of each group, and the offset just after the group.
    groups: Vec<(Position, u64)>,
    /// Each epoch in this segment, its id, and its first position here.
    epochs: Vec<(Epoch, EpochId, Position)>,
    /// The size of the file, while `groups` is empty because only its header has been read.
    unscanned: Option<u64>,
    /// Another program has [cut the file short](truncated).
    is_truncated: bool,
}

impl Segment {
    fn new(file: Arc<BlockFile>, salt: u64, start: Mark) -> Self {
        let (groups, epochs) = Default::default();
        Self {
            file,
            salt,
            layout: Layout::WithTrailers,
            start,
            end: start,
            groups,
            epochs,
            unscanned: None,
            is_truncated: false,
        }
    }

    fn offset_of_group(&self, index: usize) -> u64 {
        index.checked_sub(1).map_or(file::BLOCK as u64, |before| self.groups[before].1)
    }

    /// The offset after the last group.
    fn size(&self) -> u64 {
        self.unscanned.unwrap_or_else(|| self.offset_of_group(self.groups.len()))
    }

    fn push_group(&mut self, batches: &[Batch], size: usize) {
        for batch in batches {
            self.end = batch.end();
            if self.epochs.last().is_none_or(|(epoch, ..)| *epoch != self.end.epoch) {
                self.epochs.push((self.end.epoch, self.end.epoch_id, batch.header().first()));
            }
        }
        self.groups.push((self.end.position, self.size() + size as u64));
    }

    fn end_at(&mut self, end: Mark) {
        self.end = end;
        self.groups.truncate(self.groups.partition_point(|(last, _)| *last < end.position) + 1);
        self.epochs.retain(|(.., first)| *first <= end.position);
    }
}

impl Log {
    /// Where the log starts and ends, and which epochs wrote it.
    pub fn history(&self) -> History {
        let segments = self.segments.lock();
        let (start, end) = (self.start(&segments), segments[segments.len() - 1].end);
        let epochs = segments.iter().flat_map(|s| &s.epochs);
        let mut epochs: Vec<_> = epochs.map(|&(epoch, _, first)| (epoch, first)).collect();
        // Of the epochs that began before the start, only the last can go on after it.
        let begun = epochs.iter().rposition(|(_, first)| *first <= start.position.next());
        epochs.drain(..if start == end { epochs.len() } else { begun.unwrap_or(0) });
        epochs.dedup_by_key(|(epoch, _)| *epoch);
        epochs.iter_mut().for_each(|(_, first)| *first = start.position.next().max(*first));
        History { start, end, epochs }
    }

    /// The id of `epoch`, if that is in the [`Self::history`].
    pub fn id_of(&self, epoch: Epoch) -> Option<EpochId> {
        let segments = self.segments.lock();
        segments.iter().find_map(|segment| {
            let index = segment.epochs.binary_search_by_key(&epoch, |it| it.0).ok()?;
            Some(segment.epochs[index].1)
        })
    }

    fn start(&self, segments: &VecDeque<Segment>) -> Mark {
        std::cmp::max_by_key(*self.given_up.lock(), segments[0].start, |mark| mark.position)
    }

    /// Moves the start past damage that reading from `after` has met: to the end of that segment,
    /// but never beyond `checkpoint`, which the log must hold. Says whether `after` is gone now.
    pub fn pass_damage(&self, after: Position, checkpoint: Mark) -> bool {
        let segments = self.segments.lock();
        if let Some(damaged) = segments.iter().find(|s| s.end.position > after) {
            let start = std::cmp::min_by_key(damaged.end, checkpoint, |mark| mark.position);
            if start.position > after.max(self.start(&segments).position) {
                *self.given_up.lock() = start;
            }
        }
        self.start(&segments).position > after
    }

    /// How many bytes of disk the segments that reach past `position` take.
    pub fn bytes_after(&self, position: Position) -> u64 {
        let segments = self.segments.lock();
        segments.iter().filter(|s| s.end.position > position).map(Segment::size).sum()
    }

    /// As [`Self::bytes_after`], less the groups of the first such segment that end by `position`.
    pub fn backlog_after(&self, position: Position) -> u64 {
        let segments = self.segments.lock();
        let unread = |s: &Segment| {
            let first = s.groups.partition_point(|(last, _)| *last <= position);
            s.size().saturating_sub(s.offset_of_group(first))
        };
        segments.iter().filter(|s| s.end.position > position).map(unread).sum()
    }

    /// The last start of a segment that has `bytes` of log after it, or else zero.
    pub fn start_of_last(&self, bytes: u64) -> Position {
        let (segments, mut size) = (self.segments.lock(), 0);
        let oldest = segments.iter().rev().find(|segment| {
            size += segment.size();
            size >= bytes
        });
        oldest.map_or(Position::ZERO, |segment| segment.start.position)
    }

    /// The last start of a segment that lies `time` before the log's end, or else zero.
    pub fn start_of_latest(&self, time: std::time::Duration) -> Position {
        let segments = self.segments.lock();
        let end_ms = segments[segments.len() - 1].end.time_ms;
        let is_old =
            |mark: &Mark| u128::from(end_ms.saturating_sub(mark.time_ms)) >= time.as_millis();
        segments
            .iter()
            .rev()
            .map(|it| it.start)
            .find(is_old)
            .map_or(Position::ZERO, |it| it.position)
    }

    /// About a mebibyte of the batches that follow `after`, or none if that is the end.
    pub fn read(&self, after: Position) -> Result<Vec<Batch>, DiskError> {
        let batches = self.read_past(after)?;
        match batches.first() {
            Some(batch) if batch.header().first() != after.next() => Err(DiskError::NotHeld(after)),
            _ => Ok(batches),
        }
    }

    /// As [`Self::read`], but `after` may lie inside the first batch.
    pub fn read_past(&self, after: Position) -> Result<Vec<Batch>, DiskError> {
        let mut batches = self.read_around(after)?;
        batches.retain(|batch| batch.end().position > after);
        Ok(batches)
    }

    /// The mark at `position`, which must be the end of a batch or the log's start.
    pub fn mark_at(&self, position: Position) -> Result<Mark, DiskError> {
        let segments = self.segments.lock();
        // Where a segment begins, the one before need not be read, and may be damaged.
        let start = self.start(&segments);
        let known =
            segments.iter().map(|segment| segment.start).find(|mark| mark.position == position);
        let start = known.filter(|_| position > start.position).unwrap_or(start);
        drop(segments);
        let mark = if position > start.position {
            let around = self.read_around(Position(position.0 - 1))?;
            around.iter().map(Batch::end).find(|end| end.position == position)
        } else {
            Some(start).filter(|start| start.position == position)
        };
        mark.ok_or(DiskError::NotHeld(position))
    }

    /// The batches of some whole groups, the first of which holds the record after `after`.
    fn read_around(&self, after: Position) -> Result<Vec<Batch>, DiskError> {
        let segments = self.segments.lock();
        if after < self.start(&segments).position {
            return Err(DiskError::NotHeld(after));
        }
        let Some(segment) = segments.iter().find(|s| s.end.position > after) else {
            return Ok(Vec::new());
        };
        let (file, salt, layout) = (Arc::clone(&segment.file), segment.salt, segment.layout);
        let (start, end) = (segment.start, segment.end);
        if segment.unscanned.is_some() {
            drop(segments);
            self.scan(Segment { layout, ..Segment::new(file, salt, start) }, end)?;
            return self.read_around(after);
        }
        let first = segment.groups.partition_point(|(last, _)| *last <= after);
        let from = segment.offset_of_group(first);
        let enough = segment.groups[first..].iter().find(|(_, to)| to - from >= READ_SIZE);
        let to = enough.map_or(segment.size(), |(_, to)| *to);
        drop(segments);

        let mut bytes = file.read(from, (to - from) as usize)?;
        let mut batches = Vec::new();
        let mut offset = from;
        while offset < to {
            let damaged = || DiskError::Damaged { path: segment_path(&self.dir, start), offset };
            let (group, size) = format::decode_group(&bytes, salt, offset).ok_or_else(damaged)?;
            batches.extend(group.into_iter().filter(|batch| batch.end().position <= end.position));
            bytes = bytes.slice(size..);
            offset += size as u64;
        }
        Ok(batches)
    }

    /// Finds the groups of a segment that opening passed over.
    fn scan(&self, segment: Segment, end: Mark) -> Result<(), DiskError> {
        let (scanned, gap) = recover::scan_groups(segment, end)?;
        if let Some(gap) = gap {
            return Err(gap.error(&self.dir, scanned.start));
        }
        let mut segments = self.segments.lock();
        // It may have been trimmed in the meantime, or scanned by another reader.
        let is_it = |segment: &&mut Segment| segment.salt == scanned.salt;
        if let Some(segment) = segments.iter_mut().find(is_it).filter(|s| s.unscanned.is_some()) {
            *segment = scanned;
        }
        Ok(())
    }

    /// How many trimmed segments are kept to be written over.
    pub fn spare_files(&self) -> u64 {
        self.spares.lock().count() as u64
    }

    /// While the disk is short of space, the log keeps no spare files and its segments are small.
    /// So what a deletion adds to it comes back after the next checkpoint.
    pub fn set_short_of_space(&self, is_short: bool) -> io::Result<()> {
        self.is_short_of_space.store(is_short, Ordering::Relaxed);
        while is_short && self.give_up_spare_file()? {}
        Ok(())
    }

    /// Deletes one, and says whether there was any.
    pub fn give_up_spare_file(&self) -> io::Result<bool> {
        let spare = self.spares.lock().take(Instant::now());
        spare.map_or(Ok(false), |spare| self.vfs.discard(&spare).map(|()| true))
    }

    /// Gives up the oldest segments that hold nothing after `through`, and then more of them, up
    /// to `at_most`, while the log is larger than `max_bytes`. May take a while.
    pub fn trim(&self, through: Position, at_most: Position, max_bytes: u64) -> io::Result<()> {
        let _removing = self.removing.lock();
        let through = through.max(self.given_up.lock().position);
        // One a call, since the disk may take a while over each.
        let needless = self.spares.lock().take_needless(Instant::now());
        needless.map_or(Ok(()), |path| self.vfs.discard(&path))?;
        loop {
            let too_large = self.bytes_after(Position::ZERO) > max_bytes;
            let limit = if too_large { at_most } else { through.min(at_most) };
            let mut segments = self.segments.lock();
            if segments.len() == 1 || segments[0].end.position > limit {
                return Ok(());
            }
            let oldest = segments.pop_front().expect("there are two");
            drop(segments);
            self.retire(oldest)?;
        }
    }

    /// Removes a segment's file for good, before any other is touched, so that there is no gap.
    fn retire(&self, segment: Segment) -> io::Result<()> {
        let path = segment_path(&self.dir, segment.start);
        // Out of `segments` it gains no readers. One that it has must not see it overwritten.
        if Arc::strong_count(&segment.file) > 1
            || !self.spares.lock().has_room()
            || !self.vfs.exists(&path)?
        {
            self.vfs.discard(&path)?;
            return self.vfs.sync_dir(&self.dir);
        }
        let spare = spare_path(&self.dir, segment.salt);
        self.vfs.rename(&path, &spare)?;
        self.vfs.sync_dir(&self.dir)?;
        self.spares.lock().add(spare);
        Ok(())
    }
}

/// Whether a log gives its files names like this one.
pub fn is_log_file(name: &str) -> bool {
    let is_number = |text: &str, len, radix| {
        text.len() == len && text.chars().all(|digit| digit.is_digit(radix))
    };
    name.strip_suffix(".log").is_some_and(|position| is_number(position, 20, 10))
        || name.split_once('.').is_some_and(|(salt, extension)| {
            is_number(salt, 16, 16) && ["spare", remains::FOUND].contains(&extension)
        })
}

fn segment_path(dir: &Path, start: Mark) -> PathBuf {
    dir.join(format!("{:020}.log", start.position.next().0))
}

fn spare_path(dir: &Path, salt: u64) -> PathBuf {
    dir.join(format!("{salt:016x}.spare"))
}

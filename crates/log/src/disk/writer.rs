//! Everything that changes the end of the log.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use abreast_vfs::{Guard, Vfs};

use super::file::{BLOCK, BlockFile, aligned};
use super::format::{
    GROUP_SIZE, Layout, SegmentHeader, VERSION, copy_parts, encode_group, group_size,
};
use super::spares::Spares;
use super::{DiskError, Log, Segment, recover, segment_path, spare_path};
use crate::{Batch, Mark, Position};

/// A group with a huge record is written in parts of this size, so that it is not held twice.
const WRITE_SIZE: usize = GROUP_SIZE + (1 << 20);
/// A small group that makes its file longer brings zeros with it, up to this size, so that those
/// after it overwrite. Large groups do without: they soon have used files to overwrite.
const GROWTH: usize = 256 << 10;
/// The most that a segment takes while the disk is short of space.
const SMALL_SEGMENT: u64 = 2 << 20;
/// How often a new segment is tried while its file vanishes.
const CREATION_TRIES: usize = 10;

/// The one handle that appends to a log. Each call has synced its work when it returns.
#[derive(Debug)]
pub struct Writer {
    log: Arc<Log>,
    pub(super) segment_bytes: u64,
    /// The size of the last segment's file, which in a reused one is more than its groups take.
    file_size: u64,
    /// The last segment has been [deleted](super::deleted), and only memory has it.
    pub(super) must_begin_segment: bool,
    buffer: Vec<u8>,
    /// After a failed sync the system may have dropped the data, and report success next time.
    failed: bool,
}

impl Writer {
    /// Opens the log in `dir` on the real disk, or creates an empty one. A torn end is dropped.
    /// A new segment is begun whenever the last has reached `segment_bytes`.
    pub fn open(dir: &Path, segment_bytes: u64) -> Result<Self, DiskError> {
        Self::open_after(&abreast_vfs::real(), dir, segment_bytes, Position::ZERO)
    }

    /// As [`Self::open`], on any disk, but damage up to `checkpoint` may go unnoticed until that
    /// part is read. So the time that this takes does not grow with the log that is kept behind the
    /// checkpoint.
    pub fn open_after(
        vfs: &Arc<dyn Vfs>,
        dir: &Path,
        segment_bytes: u64,
        checkpoint: Position,
    ) -> Result<Self, DiskError> {
        Self::open_with(vfs, dir, segment_bytes, checkpoint, None, None, &|_, _| Ok(()))
    }

    /// As [`Self::open_after`], but damage that it finds up to `checkpoint` costs only the log up
    /// to there. With a checkpoint at position 0 there is no store to go on from, and it keeps what
    /// follows the last damage, wherever that is.
    pub fn salvage(
        vfs: &Arc<dyn Vfs>,
        dir: &Path,
        segment_bytes: u64,
        checkpoint: Mark,
    ) -> Result<Self, DiskError> {
        Self::salvage_knowing(vfs, dir, segment_bytes, checkpoint, None, &|_, _| Ok(()))
    }

    /// As [`Self::salvage`], for a log that is known to have `synced` a record. A bad last group up
    /// to there, in that epoch, is damage and no torn write. Any other may be either: before it is
    /// dropped, `on_torn` is given its segment and the record before it. The segment's file is not
    /// written to until it is trimmed.
    pub fn salvage_knowing(
        vfs: &Arc<dyn Vfs>,
        dir: &Path,
        segment_bytes: u64,
        checkpoint: Mark,
        synced: Option<Mark>,
        on_torn: &dyn Fn(&Path, Mark) -> io::Result<()>,
    ) -> Result<Self, DiskError> {
        let (position, salvage) = (checkpoint.position, Some(checkpoint));
        Self::open_with(vfs, dir, segment_bytes, position, salvage, synced, on_torn)
    }

    fn open_with(
        vfs: &Arc<dyn Vfs>,
        dir: &Path,
        segment_bytes: u64,
        checkpoint: Position,
        salvage: Option<Mark>,
        synced: Option<Mark>,
        on_torn: &dyn Fn(&Path, Mark) -> io::Result<()>,
    ) -> Result<Self, DiskError> {
        vfs.ensure_dir(dir)?;
        // The last process may have died between a rename and its sync.
        vfs.sync_dir(dir)?;
        let guard = Guard::of_folder(vfs, dir);
        let vfs: &Arc<dyn Vfs> = &(Arc::clone(&guard) as _);
        let recover::Found { segments, given_up, last_group, torn } =
            recover::scan(&**vfs, dir, checkpoint, salvage, synced)?;
        if let Some((last, end)) = segments.back().zip(torn) {
            on_torn(&segment_path(dir, last.start), end)?;
        }
        let is_old = segments.back().is_some_and(|last| last.layout == Layout::Bare);
        let last_group = last_group.or((torn.is_some() || is_old).then(Vec::new));
        let file_size = segments.back().map(|last| last.file.size()).transpose()?;
        let log = Arc::new(Log {
            vfs: Arc::clone(vfs),
            dir: dir.to_owned(),
            guard,
            segments: segments.into(),
            given_up: given_up.unwrap_or_default().into(),
            spares: Spares::new(recover::list(&**vfs, dir, "spare")?, Instant::now()).into(),
            removing: Default::default(),
            is_short_of_space: false.into(),
        });
        let mut writer = Self {
            log,
            segment_bytes,
            file_size: 0,
            must_begin_segment: false,
            buffer: vec![],
            failed: false,
        };
        match (file_size, last_group) {
            (Some(size), None) => writer.file_size = size,
            (Some(_), Some(group)) => writer.begin_segment(writer.end(), &group)?,
            (None, _) => writer.begin_segment(Mark::default(), &[])?,
        }
        Ok(writer)
    }

    /// The handle for reading and trimming.
    pub fn log(&self) -> &Arc<Log> {
        &self.log
    }

    /// The end of the last batch.
    pub fn end(&self) -> Mark {
        self.with_last(|last| last.end)
    }

    /// Appends and syncs `batches`. Panics unless they continue the log.
    pub fn append(&mut self, mut batches: &[Batch]) -> Result<(), DiskError> {
        self.change(|writer| {
            batches.iter().fold(writer.end(), |end, batch| {
                assert!(batch.follows(end), "{:?} does not follow {end:?}", batch.header());
                batch.end()
            });
            while !batches.is_empty() {
                let (room, mut size) = (writer.make_room()?, 0);
                let fits = batches.iter().take_while(|batch| {
                    let has_room = size < room;
                    size += Layout::WithTrailers.stored_size(batch.bytes().len());
                    has_room
                });
                let group;
                (group, batches) = batches.split_at(fits.count());
                writer.append_group(group)?;
            }
            Ok(())
        })
    }

    /// Drops every record after `position`, which must be the end of a batch or the log's start.
    pub fn cut(&mut self, position: Position) -> Result<(), DiskError> {
        if position == self.end().position {
            return Ok(());
        }
        let log = Arc::clone(&self.log);
        let _removing = log.removing.lock();
        let end = log.mark_at(position)?;
        self.change(|writer| {
            writer.remove_segments_from(position.next())?;
            writer.begin_segment(end, &[])
        })
    }

    /// Drops everything. The log goes on after `start`.
    pub fn reset(&mut self, start: Mark) -> Result<(), DiskError> {
        let log = Arc::clone(&self.log);
        let _removing = log.removing.lock();
        self.change(|writer| {
            let first = log.segments.lock()[0].start;
            writer.remove_segments_from(first.position.next())?;
            // A crash from here on leaves no segment, which is read as the empty log.
            log.vfs.discard(&segment_path(&log.dir, first))?;
            log.vfs.sync_dir(&log.dir)?;
            let segment = writer.create_segment(start, &[])?;
            let mut segments = log.segments.lock();
            (*segments, *log.given_up.lock()) = ([segment].into(), Mark::default());
            Ok(())
        })
    }

    /// As [`Self::reset`], but the files stay as they are: `set_aside` puts an empty folder in the place of theirs.
    pub fn begin_anew(
        &mut self,
        start: Mark,
        set_aside: impl FnOnce() -> io::Result<()>,
    ) -> Result<(), DiskError> {
        let log = Arc::clone(&self.log);
        let _removing = log.removing.lock();
        self.change(|writer| {
            let mut spares = std::iter::from_fn(|| log.spares.lock().take(Instant::now()));
            spares.try_for_each(|spare| log.vfs.discard(&spare))?;
            set_aside()?;
            let segment = writer.create_segment(start, &[])?;
            let mut segments = log.segments.lock();
            (*segments, *log.given_up.lock()) = ([segment].into(), Mark::default());
            Ok(())
        })
    }

    pub(super) fn change(
        &mut self,
        work: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> Result<(), DiskError> {
        if self.failed {
            return Err(io::Error::other("an earlier write or sync failed").into());
        }
        let outcome = work(self);
        self.failed = outcome.is_err();
        Ok(outcome?)
    }

    pub(super) fn with_last<T>(&self, work: impl FnOnce(&mut Segment) -> T) -> T {
        work(self.log.segments.lock().back_mut().expect("a log has a segment"))
    }

    /// Begins a segment if the last can take no more, and says how large the next group may grow.
    pub(super) fn make_room(&mut self) -> io::Result<usize> {
        let segment_bytes = match self.log.is_short_of_space.load(Ordering::Relaxed) {
            true => self.segment_bytes.min(SMALL_SEGMENT),
            false => self.segment_bytes,
        };
        let (file, size) = self.with_last(|last| (Arc::clone(&last.file), last.size()));
        if file.is_shorter_than(size) {
            self.with_last(|last| last.is_truncated = true);
        }
        if self.with_last(|last| last.is_truncated)
            || self.must_begin_segment
            || size >= segment_bytes
        {
            self.begin_segment(self.end(), &[])?;
        }
        let left = segment_bytes.saturating_sub(self.with_last(|last| last.size()));
        Ok((left as usize).clamp(1, GROUP_SIZE))
    }

    fn append_group(&mut self, batches: &[Batch]) -> io::Result<()> {
        let (file, salt, offset) = self.with_last(|s| (Arc::clone(&s.file), s.salt, s.size()));
        let size = group_size(batches);
        let grows = offset + size as u64 > self.file_size;
        let written = if grows && size <= GROWTH / 8 { GROWTH } else { size };
        self.write_group(&file, batches, (salt, offset), written)?;
        file.sync()?;
        self.file_size = self.file_size.max(offset + written as u64);
        self.with_last(|last| last.push_group(batches, size));
        Ok(())
    }

    /// Writes `size` bytes: the group, and then zeros. Until the sync it may be torn anywhere.
    fn write_group(
        &mut self,
        file: &BlockFile,
        batches: &[Batch],
        (salt, offset): (u64, u64),
        size: usize,
    ) -> io::Result<()> {
        let parts = encode_group(batches, (salt, offset));
        (0..size).step_by(WRITE_SIZE).try_for_each(|start| {
            let blocks = aligned(&mut self.buffer, WRITE_SIZE.min(size - start));
            copy_parts(&parts, start, blocks);
            file.write(offset + start as u64, blocks)
        })
    }

    /// Removes the segments that start at or after `position`. The newest goes first, so that a
    /// crash leaves a prefix.
    fn remove_segments_from(&mut self, position: Position) -> io::Result<()> {
        while self.with_last(|last| last.start.position >= position) {
            let last = self.log.segments.lock().pop_back().expect("a log has a segment");
            self.log.retire(last)?;
        }
        Ok(())
    }

    /// Ends the last segment at `start`, or replaces it if it starts there too.
    fn begin_segment(&mut self, start: Mark, first_group: &[Batch]) -> io::Result<()> {
        let segment = self.create_segment(start, first_group)?;
        let mut segments = self.log.segments.lock();
        match segments.back_mut() {
            Some(last) if last.start.position == start.position => drop(segments.pop_back()),
            Some(last) => last.end_at(start),
            None => {}
        }
        segments.push_back(segment);
        Ok(())
    }

    /// Outlasts another program's deletion of the folder or the new file. A failure would end the
    /// process, and with it whatever has yet to be put back.
    fn create_segment(&mut self, start: Mark, first_group: &[Batch]) -> io::Result<Segment> {
        for _ in 1..CREATION_TRIES {
            match self.try_to_create_segment(start, first_group) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    self.log.guard.check_home()?
                }
                outcome => return outcome,
            }
            match self.log.vfs.put_back_dir(&self.log.dir) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                outcome => outcome?,
            }
        }
        self.try_to_create_segment(start, first_group)
    }

    /// A file gets a segment's name only once its header is synced, and `first_group` unless that is empty.
    fn try_to_create_segment(&mut self, start: Mark, first_group: &[Batch]) -> io::Result<Segment> {
        let log = Arc::clone(&self.log);
        let (vfs, dir) = (&*log.vfs, &log.dir);
        let salt = vfs.nonce();
        let spare =
            self.log.spares.lock().take(Instant::now()).unwrap_or_else(|| spare_path(dir, salt));
        let file = BlockFile::open(vfs, &spare)?;
        let block = aligned(&mut self.buffer, BLOCK);
        SegmentHeader { version: VERSION, salt, start }.encode(block);
        file.write(0, block)?;
        let mut segment = Segment::new(file.into(), salt, start);
        if !first_group.is_empty() {
            let size = group_size(first_group);
            self.write_group(&segment.file, first_group, (salt, segment.size()), size)?;
            segment.push_group(first_group, size);
        }
        segment.file.sync()?;
        vfs.rename(&spare, &segment_path(dir, start))?;
        vfs.sync_dir(dir)?;
        (self.file_size, self.must_begin_segment) = (segment.file.size()?, false);
        Ok(segment)
    }
}

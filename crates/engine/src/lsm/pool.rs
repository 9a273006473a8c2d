//! The extent pool: one file that holds all the runs, and whose space is used again.
//!
//! An LSM tree usually writes a file for each run and deletes it after a compaction. But freeing
//! blocks can stop a whole disk for seconds, the log's syncs included, and writing over them does
//! not. So the pool is divided into *extents* of one size, and a [run's file](RunFile) is a list of them:
//!
//! ```text
//! extent     0      1      2      3      4      5      6
//!          run a  run b  spare  run a  hole   run a  run b        run a = [0, 3, 5]
//! ```
//!
//! An extent that no run has is in one of three states:
//!
//! - *Spare*: it still has its disk space. Writers take these first, so a store of a steady or
//!   growing size gives nothing back to the file system.
//! - A *hole*: its space has been given back, which happens once much has stayed spare.
//! - *Stale*: it may hold data from before a wipe, so it must become a hole before it is used again.
//!   After a start every free extent counts as stale, since nothing records its history.
//!
//! An extent is free once its `RunFile` is dropped. Whatever may still need a run holds that: a
//! reader, an export, and the tree itself on behalf of the manifest on disk. The old blocks in a
//! reused extent are intact, so each block's checksum covers its run and its place.

mod names;
mod writing;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use abreast_vfs::{BLOCK, File, Guard, Open, Vfs};
use abreast_view::prefetch::prefetch;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard, RwLock};

use super::cache::{Account, Pieces};
use super::tally::Tally;
use super::timer::Timer;
use super::writeback::{MOST_BYTES, Throttle};
use crate::{CallTimes, Error, Result};

pub(super) const FILE: &str = "pool";
/// The pool keeps one spare extent for every so many that are in use.
const USED_FOR_EACH_SPARE: usize = 4;
/// The most that one call gives back, unless the disk is short of room.
const SHRINK_STEP_BYTES: u64 = 8 << 20;
/// In each call the kernel writes to the open file's state, so threads that shared one handle would
/// take its cache lines from one another. That was a tenth of the call.
const READ_HANDLES: usize = 8;
/// A disk that keeps up seldom has this many reads left by the time that a thread waits for them.
const LONG_QUEUE: usize = 8;

/// A store keeps its runs' own files open up to one in this many of all that the process may open.
const OPEN_FILES_SHARE: u64 = 8;

/// The number of an extent in the pool.
pub(super) type Extent = u32;

/// Joins consecutive extents, and keeps their order.
pub(super) fn ranges_of(extents: &[Extent]) -> impl Iterator<Item = Range<Extent>> {
    extents.chunk_by(|a, b| a + 1 == *b).map(|chunk| chunk[0]..chunk[0] + chunk.len() as Extent)
}

pub(super) struct Pool {
    /// The same as `guard`.
    vfs: Arc<dyn Vfs>,
    guard: Arc<Guard>,
    dir: PathBuf,
    /// An export has none.
    opened: Option<Opened>,
    /// Changes wait here while the file is [put back](Self::put_back), so that its copy does not pass for
    /// a slow disk.
    changing: RwLock<()>,
    /// The file has lost its name, and there was no room to put it back.
    is_stranded: AtomicBool,
    /// How runs are opened. A copy is only ever opened to be judged, so it is read from the disk.
    reading: Open,
    /// How many more own files it may keep open. The others are opened for each read.
    spare_handles: AtomicU64,
    extent_bytes: u64,
    /// Of the [run cache](super::cache).
    pub(super) cached: Arc<Account>,
    free: Mutex<FreeSpace>,
    /// What has been dropped and is not yet in `free`. A run's last reader may be a client's thread,
    /// which must not wait for that lock: it is held while the file is cut.
    dropped: Mutex<Vec<Place>>,
    /// Held during a sync.
    has_sync_failed: Mutex<bool>,
    writeback: Throttle,
    /// How many lookups the [reading threads](super::reads) are waiting for the disk for.
    pub(super) awaited_reads: CachePadded<AtomicUsize>,
    /// See [`Stats::queued_reads`](crate::Stats::queued_reads).
    pub(super) queued_reads: CachePadded<AtomicU64>,
    /// See [`Stats::hidden_damage`](crate::Stats::hidden_damage).
    pub(super) hidden_damage: AtomicU64,
    waiting_reads: Tally,
    /// Those that should not wait for the disk. On a file system that has failed, they may.
    quick_reads: Tally,
    writes: Timer,
    write_backs: Timer,
    syncs: Timer,
}

/// The pool's file.
struct Opened {
    file: Box<dyn File>,
    /// The same file, opened again for reads that do not wait.
    handles: Vec<Box<dyn File>>,
    /// And for [writes](writing) past the page cache, unless the pool is only read.
    direct: Option<Box<dyn File>>,
}

impl Opened {
    fn new(vfs: &dyn Vfs, path: &Path, how: Open) -> Result<Option<Self>> {
        let Some(file) = open_if_there(vfs, path, how)? else { return Ok(None) };
        let handles = (0..READ_HANDLES).map(|_| open_if_there(vfs, path, Open::Read));
        let Some(handles) = handles.collect::<Result<_>>()? else { return Ok(None) };
        let direct =
            if how == Open::Write { open_if_there(vfs, path, Open::Direct)? } else { None };
        // Had it been deleted just now, that would have made another.
        Ok((!file.has_lost_name(path)).then_some(Self { file, handles, direct }))
    }

    /// This thread's share of the `handles`.
    #[inline]
    fn handle(&self) -> &dyn File {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static HANDLE: usize = THREADS.fetch_add(1, Relaxed) % READ_HANDLES);
        &*self.handles[HANDLE.with(|handle| *handle)]
    }
}

/// Every extent below `end` is in one of these sets, or has an owner.
#[derive(Default)]
struct FreeSpace {
    end: Extent,
    spare: BTreeSet<Extent>,
    holes: BTreeSet<Extent>,
    stale: BTreeSet<Extent>,
    /// How many wipes there have been since the start.
    wipes: u64,
    /// Since when it has had more spare extents than it needs.
    surplus_since: Option<Instant>,
    /// Runs' own files that are to be deleted.
    obsolete: Vec<(PathBuf, Option<Box<dyn File>>)>,
}

/// Where a run's bytes lie.
enum Place {
    /// With the number of wipes before the run was begun.
    Extents { list: Vec<Extent>, wipes: u64 },
    /// A run that was copied from another store stays a file of its own until it is compacted.
    OwnFile(PathBuf, Option<Box<dyn File>>),
}

impl Pool {
    /// `how` says whether a missing file is created. All of it is stale until runs [claim](Self::claim) it.
    pub(super) fn open(
        vfs: &Arc<dyn Vfs>,
        dir: &Path,
        extent_bytes: u64,
        how: Open,
    ) -> Result<Arc<Self>> {
        assert!(extent_bytes.is_multiple_of(BLOCK as u64), "no two runs share a disk block");
        let guard = Guard::of_folder(vfs, dir);
        let vfs: &Arc<dyn Vfs> = &(Arc::clone(&guard) as _);
        let opened = Opened::new(&**vfs, &dir.join(FILE), how)?;
        let size = opened.as_ref().map_or(Ok(0), |it| it.file.size())?;
        let end = size.div_ceil(extent_bytes) as Extent;
        Ok(Arc::new(Self {
            vfs: Arc::clone(vfs),
            dir: dir.to_owned(),
            guard,
            opened,
            changing: RwLock::default(),
            is_stranded: false.into(),
            reading: if how == Open::Write { Open::Read } else { how },
            spare_handles: (vfs.max_open_files() / OPEN_FILES_SHARE).into(),
            extent_bytes,
            cached: Arc::default(),
            free: FreeSpace { end, stale: (0..end).collect(), ..FreeSpace::default() }.into(),
            dropped: Mutex::default(),
            has_sync_failed: false.into(),
            writeback: Throttle::default(),
            awaited_reads: CachePadded::default(),
            queued_reads: CachePadded::default(),
            hidden_damage: AtomicU64::default(),
            waiting_reads: Tally::default(),
            quick_reads: Tally::default(),
            writes: Timer::default(),
            write_backs: Timer::default(),
            syncs: Timer::default(),
        }))
    }

    /// See [`Engine::read_progress`](crate::Engine::read_progress).
    pub(super) fn read_progress(&self) -> [Option<u64>; 2] {
        [self.waiting_reads.progress(), self.quick_reads.progress()]
    }

    /// See [`Engine::write_times`](crate::Engine::write_times).
    pub(super) fn write_times(&self) -> [Option<CallTimes>; 3] {
        [&self.writes, &self.write_backs, &self.syncs].map(Timer::times)
    }

    /// The file of a run that the manifest places in `ranges`.
    pub(super) fn claim(self: &Arc<Self>, ranges: &[Range<Extent>]) -> Result<RunFile> {
        let list: Vec<_> = ranges.iter().cloned().flatten().collect();
        let mut free = self.free.lock();
        if !list.iter().all(|extent| free.stale.remove(extent)) {
            return Err(Error::corrupt("its pool is missing or too short"));
        }
        Ok(self.wrap(Place::Extents { list, wipes: free.wipes }))
    }

    /// The file of a run that lies beside the pool, under `name`.
    pub(super) fn claim_own_file(self: &Arc<Self>, name: &str, size: u64) -> Result<RunFile> {
        let path = self.dir.join(name);
        match open_if_there(&*self.vfs, &path, self.reading)? {
            Some(file) if file.size()? == size => {
                let stays_open =
                    self.spare_handles.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
                Ok(self.wrap(Place::OwnFile(path, stays_open.is_ok().then_some(file))))
            }
            _ => Err(Error::corrupt(format!("{name} is missing or has the wrong size"))),
        }
    }

    /// An empty file for a new run.
    pub(super) fn create(self: &Arc<Self>) -> RunFile {
        self.wrap(Place::Extents { list: Vec::new(), wipes: self.free.lock().wipes })
    }

    fn wrap(self: &Arc<Self>, place: Place) -> RunFile {
        let (pool, pieces) = (Arc::clone(self), Pieces::new(&self.cached));
        RunFile { pool, place, pieces, heir: OnceLock::new(), is_damaged: Arc::default() }
    }

    pub(super) fn extent_bytes(&self) -> u64 {
        self.extent_bytes
    }

    #[inline]
    fn opened(&self) -> &Opened {
        self.opened.as_ref().expect("only a pool that has a file has extents, or is written")
    }

    /// Every change to the file goes through here.
    fn change<T>(&self, change: impl FnOnce(&dyn File) -> T) -> T {
        let _changing = self.changing.read();
        change(&*self.opened().file)
    }

    #[inline]
    fn is_disk_behind(&self) -> bool {
        self.awaited_reads.load(Relaxed) >= LONG_QUEUE
    }

    fn free(&self) -> MutexGuard<'_, FreeSpace> {
        let mut free = self.free.lock();
        let dropped = std::mem::take(&mut *self.dropped.lock());
        for place in dropped {
            match place {
                Place::Extents { list, wipes } if wipes == free.wipes => free.spare.extend(list),
                Place::Extents { list, .. } => free.stale.extend(list),
                Place::OwnFile(path, file) => free.obsolete.push((path, file)),
            }
        }
        free
    }

    /// Makes all the runs that have been written durable. A sync that fails may have dropped any
    /// writer's data, and the next might not say so. So after one failure, every sync fails.
    pub(super) fn make_durable(&self) -> Result<()> {
        let mut has_failed = self.has_sync_failed.lock();
        if std::mem::replace(&mut *has_failed, true) {
            return Err(Error::Io(io::Error::other("an earlier sync failed")));
        }
        // Not `Error::NoSpace`, whatever the cause, since trying again cannot help.
        self.syncs.time(|| self.opened().file.sync()).map_err(Error::Io)?;
        *has_failed = false;
        Ok(())
    }

    /// Makes every extent stale: the spare ones now, and the others when they become free.
    pub(super) fn note_wipe(&self) {
        let FreeSpace { spare, stale, wipes, .. } = &mut *self.free();
        stale.append(spare);
        *wipes += 1;
    }

    /// Gives back to the file system a little of what is stale or has been surplus for `delay`. If
    /// the disk `is_short` of room, it gives back all that is free.
    pub(super) fn shrink(&self, delay: Duration, is_short: bool) -> Result<()> {
        let obsolete = std::mem::take(&mut self.free().obsolete);
        obsolete.into_iter().try_for_each(|(path, _file)| self.vfs.discard(&path))?;

        // The log and other programs cannot use spare extents, so those dwindle as the disk fills.
        let affordable = self.free_bytes()? / 2 / self.extent_bytes;
        let step = SHRINK_STEP_BYTES.div_ceil(self.extent_bytes) as usize;
        let (most_spare, step) =
            if is_short { (0, usize::MAX) } else { (affordable as usize, step) };
        let unwanted = self.free().take_unwanted(most_spare, delay, step);
        if unwanted.is_empty() {
            return Ok(());
        }
        let punched = ranges_of(&unwanted).try_for_each(|range| {
            let len = range.len() as u64 * self.extent_bytes;
            self.change(|file| file.punch_hole(u64::from(range.start) * self.extent_bytes, len))
        });
        let mut free = self.free();
        if punched.is_err() {
            free.stale.extend(unwanted);
            return Ok(punched?);
        }
        free.holes.extend(unwanted);
        self.cut_trailing_holes(&mut free)
    }

    fn cut_trailing_holes(&self, free: &mut FreeSpace) -> Result<()> {
        while free.end > 0 && free.holes.remove(&(free.end - 1)) {
            free.end -= 1;
        }
        let size = u64::from(free.end) * self.extent_bytes;
        if size < self.opened().file.size()? {
            self.change(|file| file.set_len(size))?;
        }
        Ok(())
    }
}

impl FreeSpace {
    /// The lowest are taken first, which keeps runs in few pieces and lets the file's end come free.
    fn allocate(&mut self, may_reuse: bool) -> Extent {
        let spare = if may_reuse { self.spare.pop_first() } else { None };
        spare.or_else(|| self.holes.pop_first()).unwrap_or_else(|| {
            self.end += 1;
            self.end - 1
        })
    }

    /// Removes up to `count` extents that should become holes, and returns them in order.
    fn take_unwanted(&mut self, most_spare: usize, delay: Duration, count: usize) -> Vec<Extent> {
        let used = self.end as usize - self.spare.len() - self.holes.len() - self.stale.len();
        let needed = used / USED_FOR_EACH_SPARE;
        let since = self.surplus_since.take().unwrap_or_else(Instant::now);
        self.surplus_since = (self.spare.len() > needed).then_some(since);
        let kept = if since.elapsed() >= delay { most_spare.min(needed) } else { most_spare };
        let next = || {
            let surplus = || if self.spare.len() > kept { self.spare.pop_last() } else { None };
            self.stale.pop_last().or_else(surplus)
        };
        let mut unwanted: Vec<_> = std::iter::from_fn(next).take(count).collect();
        unwanted.sort_unstable();
        unwanted
    }
}

fn open_if_there(vfs: &dyn Vfs, path: &Path, how: Open) -> Result<Option<Box<dyn File>>> {
    match vfs.open(path, how) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => Ok(Some(opened?).inspect(|file| file.expect_random_reads())),
    }
}

/// What a read does if its bytes are not in the page cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OnMiss {
    Wait,
    GiveUp,
    /// Has the disk start on them, and gives up.
    Prefetch,
}

/// The bytes of one run. Dropping it frees them.
pub(super) struct RunFile {
    pool: Arc<Pool>,
    place: Place,
    /// What is in memory of it.
    pub(super) pieces: Pieces,
    /// So many of its first extents now belong to that file, which therefore has to outlive it.
    heir: OnceLock<(usize, Arc<RunFile>)>,
    /// A [check](super::check) has failed, so compaction is to rewrite it. Its exports share this.
    pub(super) is_damaged: Arc<AtomicBool>,
}

impl RunFile {
    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Where it lies in the pool. A run that has a file of its own has no extents.
    pub(super) fn extents(&self) -> &[Extent] {
        match &self.place {
            Place::Extents { list, .. } => list,
            Place::OwnFile(..) => &[],
        }
    }

    /// Puts its first `count` extents before those of `heir`, which nobody else holds. They can still be
    /// read here, and are free once both files are dropped. So damage that is found here counts there too.
    pub(super) fn bequeath(&self, count: usize, heir: &mut Arc<Self>) {
        let Self { place: its_place, is_damaged, pieces, .. } =
            Arc::get_mut(heir).expect("it is new");
        *is_damaged = Arc::clone(&self.is_damaged);
        // What it has written is about to lie further on.
        pieces.clear();
        let (Place::Extents { list, wipes }, Place::Extents { list: its_list, wipes: its_wipes }) =
            (&self.place, its_place)
        else {
            unreachable!("only runs in the pool are cut")
        };
        its_list.splice(..0, list[..count].iter().copied());
        *its_wipes = *wipes;
        assert!(self.heir.set((count, Arc::clone(heir))).is_ok(), "a run is cut once");
    }

    /// The place in its file of the byte at `offset`, and how many of the `len` bytes from there lie together.
    #[inline]
    fn locate(&self, offset: u64, len: usize) -> (u64, usize) {
        let Place::Extents { list, .. } = &self.place else { return (offset, len) };
        let size = self.pool.extent_bytes;
        let (first, within) = ((offset / size) as usize, offset % size);
        let touched = &list[first..first + (within + len as u64).div_ceil(size) as usize];
        let range = ranges_of(touched).next().expect("a read or a write is not empty");
        let together = (range.len() as u64 * size - within).min(len as u64);
        (u64::from(range.start) * size + within, together as usize)
    }

    /// Starts to load what [`Self::read`] needs in order to find the byte at `offset`.
    #[inline]
    pub(super) fn prefetch_extent(&self, offset: u64) {
        self.extents().get((offset / self.pool.extent_bytes) as usize).inspect(|it| prefetch(*it));
    }

    /// Fills `buffer` from `offset` on. Returns false instead if it gave up.
    pub(super) fn read(&self, buffer: &mut [u8], offset: u64, on_miss: OnMiss) -> Result<bool> {
        Ok(self.pieces.read(buffer, offset) || self.read_file(buffer, offset, on_miss)?)
    }

    /// Gives a hint about the bytes at `place` to its file, if that is open.
    pub(super) fn advise(&self, place: Range<u64>, hint: impl Fn(&dyn File, u64, u64)) {
        let file = match &self.place {
            Place::Extents { .. } => &self.pool.opened().file,
            Place::OwnFile(_, Some(file)) => file,
            Place::OwnFile(_, None) => return,
        };
        self.places(place).into_iter().for_each(|it| hint(&**file, it.start, it.end - it.start));
    }

    /// Where the bytes at `place` lie in its file, in order.
    fn places(&self, mut place: Range<u64>) -> Vec<Range<u64>> {
        let mut places = Vec::new();
        while !place.is_empty() {
            let (start, len) = self.locate(place.start, (place.end - place.start) as usize);
            places.push(start..start + len as u64);
            place.start += len as u64;
        }
        places
    }

    /// As [`Self::read`], whatever is in memory.
    pub(super) fn read_file(
        &self,
        buffer: &mut [u8],
        offset: u64,
        on_miss: OnMiss,
    ) -> Result<bool> {
        let file = match &self.place {
            Place::Extents { .. } if on_miss == OnMiss::Wait => &*self.pool.opened().file,
            Place::Extents { .. } => self.pool.opened().handle(),
            Place::OwnFile(_, Some(file)) => &**file,
            // Opening it may take the disk.
            Place::OwnFile(_, None) if on_miss != OnMiss::Wait => return Ok(false),
            Place::OwnFile(_, None) => &*self.open_by_name(self.pool.reading)?,
        };
        self.read_from(file, buffer, offset, on_miss)
    }

    /// Opens its file as the next start would find it: by its name, and past the page cache.
    pub(super) fn open_on_disk(&self) -> Result<Box<dyn File>> {
        self.open_by_name(Open::Uncached)
    }

    fn open_by_name(&self, how: Open) -> Result<Box<dyn File>> {
        let path = match &self.place {
            Place::Extents { .. } => &self.pool.dir.join(FILE),
            Place::OwnFile(path, _) => path,
        };
        let file = open_if_there(&*self.pool.vfs, path, how)?;
        file.ok_or_else(|| Error::corrupt(format!("{} is missing", path.display())))
    }

    /// Whether it lies in a deleted pool, which no compaction mends. That is counted as hidden damage.
    pub(super) fn note_if_stranded(&self) -> bool {
        let is_stranded = self.pool.is_stranded.load(Relaxed) && !self.extents().is_empty();
        self.pool.hidden_damage.fetch_add(is_stranded.into(), Relaxed);
        is_stranded
    }

    /// Has compaction rewrite it. The damage `is_hidden` if [`Self::read`] does not meet it.
    pub(super) fn mark_damaged(&self, is_hidden: bool) {
        self.pool.hidden_damage.fetch_add(is_hidden.into(), Relaxed);
        self.is_damaged.store(true, Relaxed);
    }

    /// As [`Self::read`], through this opening of its file.
    #[inline]
    pub(super) fn read_from(
        &self,
        file: &dyn File,
        buffer: &mut [u8],
        offset: u64,
        on_miss: OnMiss,
    ) -> Result<bool> {
        let (mut done, mut is_whole) = (0, true);
        while done < buffer.len() {
            let (place, len) = self.locate(offset + done as u64, buffer.len() - done);
            let piece = &mut buffer[done..done + len];
            let was_read = match on_miss {
                OnMiss::Wait => self
                    .pool
                    .waiting_reads
                    .count(|| file.read_exact_at(piece, place))
                    .map(|()| true),
                OnMiss::GiveUp
                    if self.pool.is_disk_behind() && file.is_uncached(place, len as u64) =>
                {
                    Ok(false)
                }
                OnMiss::GiveUp | OnMiss::Prefetch => {
                    self.pool.quick_reads.count(|| file.try_read_exact_at(piece, place))
                }
            };
            if matches!((&was_read, on_miss), (Ok(false), OnMiss::GiveUp))
                && self.pool.is_disk_behind()
            {
                self.pool.queued_reads.fetch_add(1, Relaxed);
            }
            let was_read = was_read.map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof => Error::corrupt("a file ends too soon"),
                _ => error.into(),
            })?;
            if !was_read && on_miss == OnMiss::Prefetch {
                file.prefetch(place, len as u64);
            }
            (done, is_whole) = (done + len, is_whole && was_read);
        }
        Ok(is_whole)
    }

    /// Writes `bytes` to further extents, so only the last call may leave one partly filled. The rest
    /// of a spare extent keeps its old data, so the runs of a wipe pass false for `may_reuse`.
    pub(super) fn append(&mut self, bytes: &[u8], may_reuse: bool) -> Result<()> {
        assert!(bytes.len().is_multiple_of(BLOCK), "or the kernel would first read the old block");
        let Place::Extents { list, .. } = &mut self.place else {
            unreachable!("new runs are written to the pool")
        };
        let (size, mut free) = (self.pool.extent_bytes, self.pool.free());
        let start = list.len() as u64 * size;
        list.extend((0..(bytes.len() as u64).div_ceil(size)).map(|_| free.allocate(may_reuse)));
        drop(free);
        let is_kept = self.pieces.append(bytes);
        for (start, bytes) in (start..).step_by(MOST_BYTES).zip(bytes.chunks(MOST_BYTES)) {
            self.pool.write(bytes, &self.places(start..start + bytes.len() as u64), is_kept)?;
        }
        Ok(())
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        if let (Some((count, _)), Place::Extents { list, .. }) = (self.heir.get(), &mut self.place)
        {
            list.drain(..count);
        }
        let nothing = Place::Extents { list: Vec::new(), wipes: 0 };
        self.pool.dropped.lock().push(std::mem::replace(&mut self.place, nothing));
    }
}

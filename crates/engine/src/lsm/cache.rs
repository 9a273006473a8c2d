//! The run cache: the runs' bytes that the process keeps in its own memory.
//!
//! The page cache can hold them too, but a read from it is a system call, and a chain of cache misses
//! that nothing can overlap. From here, the blocks of a [group](super::group) are fetched together.
//!
//! The store says how much it may hold. Smaller runs go first, since they are the newer, and serve more
//! lookups for their size. A run is kept as it is written, and the page cache then does not get it. One that
//! is missing, as all are after a start, is loaded once a lookup has needed it. Whatever is not here is read
//! from the file. A block's checksum is verified whenever it is used, wherever it came from, and one that
//! has rotted here is read again.
//!
//! If the runs do not fit, the [answers] that had to be read from the file take a growing part of that memory,
//! as far as the store allows. Where the page cache has the rest, they cost more CPU than they save.
//!
//! journal/decisions/run-cache.md has the measurements.

mod answers;
mod pieces;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwapOption;
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

pub(super) use self::answers::{Answers, Ticket, Updater};
use self::pieces::PIECE_BYTES;
pub(super) use self::pieces::Pieces;
use super::pool::RunFile;
use super::{Tree, files_of};

/// Runs that are being written may take it beyond its allowance by one part in this many.
const OVERDRAFT: u64 = 8;
/// Loading stops short of the allowance by one part in this many, or it would chase every merge.
const HYSTERESIS: u64 = 32;
/// Answers may have a byte for every so many of the runs' that do not fit. But the runs keep one part in that many.
const OVERFLOW_AN_ANSWER: u64 = 2;
const LEAST_FOR_RUNS: u64 = 8;
/// The most that one call has the disk read.
const STEP_BYTES: u64 = 16 << 20;
/// The log's syncs may have to wait behind one read.
const PIECES_A_READ: usize = 16;

/// What all the runs of one store hold, and may hold.
#[derive(Default)]
pub(super) struct Account {
    held: AtomicU64,
    allowed: AtomicU64,
    /// A larger run than this would have no place.
    largest_kept: AtomicU64,
    /// What answer caches take, besides all that.
    of_answers: CachePadded<AtomicU64>,
    disk_reads: CachePadded<AtomicU64>,
}

impl Account {
    pub(super) fn total(&self) -> u64 {
        self.held.load(Relaxed) + self.of_answers.load(Relaxed)
    }

    /// See [`Stats::disk_reads`](crate::Stats::disk_reads).
    pub(super) fn disk_reads(&self) -> u64 {
        self.disk_reads.load(Relaxed)
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        let allowed = self.allowed.load(Relaxed);
        self.held.load(Relaxed) + bytes <= allowed.saturating_add(allowed / OVERDRAFT)
    }
}

/// Decides what is in memory.
#[derive(Default)]
pub(super) struct Cache {
    /// The tree's runs at the last call.
    known: Mutex<Vec<Weak<RunFile>>>,
    /// There is one only while the runs do not fit. It is replaced under `checkpoints`.
    pub(super) answers: ArcSwapOption<Answers>,
    checkpoints: Mutex<Checkpoints>,
}

/// What the answer cache must know of checkpoints, since it has to hear of each from its start.
#[derive(Default)]
struct Checkpoints {
    /// How many have been begun and not dropped.
    open: usize,
    /// The size of the answer cache that is to be made at the next chance.
    wanted_bytes: u64,
    /// What it may take at present, if the store has said.
    limit: Option<u64>,
    /// Those that are no longer used. Freeing one is too slow for a client's thread.
    retired: Vec<Arc<Answers>>,
}

/// A checkpoint's tie to the answer cache. Unless it is committed, dropping it drops that cache.
pub(super) struct Feed<'a> {
    cache: &'a Cache,
    answers: Option<Arc<Answers>>,
    is_committed: AtomicBool,
}

impl Feed<'_> {
    /// For a partition's changes, unless nobody needs them.
    pub(super) fn updater(&self) -> Option<Updater<'_>> {
        self.answers.as_deref().map(Updater::new)
    }

    /// Has `publish` show the checkpoint to lookups.
    pub(super) fn commit(&self, wipes: bool, publish: impl FnOnce()) {
        if wipes {
            self.cache.retire_answers(&mut self.cache.checkpoints.lock());
        }
        publish();
        self.answers.as_deref().map(Answers::note_commit);
        self.is_committed.store(true, Relaxed);
    }
}

impl Drop for Feed<'_> {
    fn drop(&mut self) {
        let mut checkpoints = self.cache.checkpoints.lock();
        checkpoints.open -= 1;
        if !*self.is_committed.get_mut() {
            self.cache.retire_answers(&mut checkpoints);
        }
    }
}

impl Cache {
    /// To be called before a checkpoint writes anything.
    pub(super) fn begin_checkpoint(&self, tree: &Tree) -> Feed<'_> {
        let mut checkpoints = self.checkpoints.lock();
        self.provide_answers(&mut checkpoints, tree);
        checkpoints.open += 1;
        if checkpoints.open > 1 {
            self.retire_answers(&mut checkpoints);
        }
        Feed { cache: self, answers: self.answers.load_full(), is_committed: false.into() }
    }

    fn retire_answers(&self, checkpoints: &mut Checkpoints) {
        checkpoints.retired.extend(self.answers.swap(None));
    }

    fn provide_answers(&self, checkpoints: &mut Checkpoints, tree: &Tree) {
        let Checkpoints { open, wanted_bytes, .. } = *checkpoints;
        if !self.answers.load().as_ref().is_some_and(|it| it.suits(wanted_bytes)) {
            self.retire_answers(checkpoints);
        }
        if wanted_bytes > 0 && open == 0 && self.answers.load().is_none() {
            let (dictionary, account) = (tree.dictionary.load_full(), &tree.pool.cached);
            self.answers.store(Some(Answers::new(wanted_bytes, dictionary, account).into()));
        }
    }

    pub(super) fn limit_answers(&self, bytes: u64) {
        self.checkpoints.lock().limit = Some(bytes);
    }

    /// See [`Engine::fit_cache`](crate::Engine::fit_cache).
    pub(super) fn fit(&self, tree: &Tree, allowed: u64, may_load: bool) -> bool {
        let (files, account) = (files_of(&tree.current()), &tree.pool.cached);
        let total: u64 = files.iter().map(|file| file.pieces.len()).sum();
        let most = allowed - allowed / LEAST_FOR_RUNS;
        let mut checkpoints = self.checkpoints.lock();
        let limit = checkpoints.limit.map_or(most, |limit| limit.min(most));
        let for_answers = (total.saturating_sub(allowed) / OVERFLOW_AN_ANSWER).min(limit);
        let least = if checkpoints.wanted_bytes > 0 { 0 } else { allowed / HYSTERESIS };
        checkpoints.wanted_bytes = if for_answers > least { most } else { 0 };
        self.provide_answers(&mut checkpoints, tree);
        let unused =
            Vec::from_iter(checkpoints.retired.extract_if(.., |it| Arc::strong_count(it) == 1));
        drop(checkpoints);
        drop(unused);
        self.answers.load_full().inspect(|answers| answers.fit(for_answers));
        let for_runs = allowed.saturating_sub(account.of_answers.load(Relaxed));
        self.fit_runs(account, files, (for_runs, may_load))
    }

    /// Has the smallest of the tree's `files` in memory, as far as is `allowed`.
    fn fit_runs(
        &self,
        account: &Account,
        mut files: Vec<Arc<RunFile>>,
        (allowed, may_load): (u64, bool),
    ) -> bool {
        let mut known = self.known.lock();
        account.allowed.store(allowed, Relaxed);
        // A scan or an export may keep a run for hours after it has been replaced.
        files.sort_unstable_by_key(Arc::as_ptr);
        for file in known.drain(..).filter_map(|file| file.upgrade()) {
            if files.binary_search_by_key(&Arc::as_ptr(&file), Arc::as_ptr).is_err() {
                shrink(&file, 0, None);
            }
        }
        known.extend(files.iter().map(Arc::downgrade));

        files.sort_by_key(|file| file.pieces.len());
        let (mut before, mut largest_kept) = (0, u64::MAX);
        let (mut to_hand_over, mut to_load) = (STEP_BYTES, if may_load { STEP_BYTES } else { 0 });
        for file in &files {
            let (pieces, room) = (&file.pieces, allowed.saturating_sub(before));
            shrink(file, room, Some(&mut to_hand_over));
            if !account.has_room_for(0) {
                shrink(file, room, None);
            }
            let may_grow = pieces.is_wanted.load(Relaxed) && !pieces.has_failed.load(Relaxed);
            if may_grow && !file.is_damaged() {
                grow(file, account, room.saturating_sub(allowed / HYSTERESIS), &mut to_load);
            }
            if pieces.len() > room {
                largest_kept = largest_kept.min(pieces.len().min(allowed));
            }
            before += if may_grow { pieces.len() } else { pieces.held() };
        }
        account.largest_kept.store(largest_kept, Relaxed);
        crossbeam_epoch::pin().flush();
        may_load && to_load == 0
    }
}

/// Gives up the last pieces of `file`, until it holds no more than `most` bytes. With a `budget`, it has the
/// kernel read them into the page cache, and stops when that is spent.
fn shrink(file: &RunFile, most: u64, mut budget: Option<&mut u64>) {
    let pieces = &file.pieces;
    let held = (0..pieces.count()).rev().take_while(|_| pieces.held() > most);
    for number in held.filter(|number| pieces.has(*number)) {
        if let Some(budget) = &mut budget {
            if **budget == 0 {
                return;
            }
            **budget = budget.saturating_sub(PIECE_BYTES);
            file.advise(pieces.place(number), |file, start, len| file.prefetch(start, len));
        }
        pieces.give_up(number, &crossbeam_epoch::pin());
    }
}

/// Loads the first pieces that `file` lacks, while it holds no more than `most` bytes and the `budget` lasts.
fn grow(file: &RunFile, account: &Account, most: u64, budget: &mut u64) {
    let (pieces, mut next, mut bytes) = (&file.pieces, 0, Vec::new());
    while *budget > 0 && pieces.held() < pieces.len().min(most) {
        let Some(first) = (next..pieces.count()).find(|number| !pieces.has(*number)) else {
            return;
        };
        let missing = (first..pieces.count()).take_while(|number| !pieces.has(*number));
        next = first + missing.take(PIECES_A_READ).count();
        let place = pieces.place(first).start..pieces.place(next - 1).end;
        let len = place.end - place.start;
        if pieces.held() + len > most || !account.has_room_for(len) {
            return;
        }
        bytes.resize(len as usize, 0);
        // Nothing may ever need these bytes. A lookup that does will meet the failure itself.
        if file.read_file(&mut bytes, place.start, super::OnMiss::Wait).is_err() {
            return pieces.has_failed.store(true, Relaxed);
        }
        (first..)
            .zip(bytes.chunks(PIECE_BYTES as usize))
            .for_each(|(at, it)| pieces.put(at, it.into()));
        file.advise(place, |file, start, len| file.forget(start, len));
        *budget = budget.saturating_sub(len);
    }
}

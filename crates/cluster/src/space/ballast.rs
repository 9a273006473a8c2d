//! Disk space that a node really holds, as a ballast file, and what it does when the disk is full.
//!
//! Free space that is only counted can be counted by every node on the disk, and taken by any other
//! program. So a node allocates what it will need in order to give space back: room for its next
//! checkpoints, for one compaction, and for the log of some deletions. It cuts the file down when its
//! own work finds the disk full, and at no other time, so another program gets none of it.
//!
//! A user's quota does not show in the disk's free space. So when a write is refused by a disk that shows
//! plenty, the node finds out how much it can allocate, and takes the rest to be *hidden* from then on.
//!
//! | the reserve has | for |
//! | --- | --- |
//! | 32 MiB | the log of deletions |
//! | the size of the largest partition, less what compactions have written so far | one compaction |
//! | a sixty-fourth of the data | deletions that are not yet compacted |
//! | the unpacked size of the log that the store has yet to write | the next checkpoints |
//! | twice the log that the primary may have uncommitted, beyond 8 MiB | writes that are on their way when the disk fills |

mod retrying;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use abreast_replication::Time;
use abreast_vfs::{Open, Vfs, is_no_room};
use parking_lot::Mutex;

use self::retrying::Retrying;
use crate::clock;
use crate::space::peak::Peak;

pub(crate) const FILE: &str = "reserve";
/// What is released for one write that found the disk full.
pub(crate) const SLICE: u64 = 1 << 20;
/// With the reserve gone, a write is tried again as soon as the disk shows some room, or after
/// this long: root may write where it shows none.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);
/// How often a node that waits for room looks whether its quota has been raised.
const QUOTA_POLL: Duration = Duration::from_secs(2);
/// The target falls and rises again with every checkpoint, which on a busy node takes less than this.
/// Following it would keep the disk discarding, and some disks stop while they do.
const PEAK_LASTS: Duration = Duration::from_secs(30);
/// The reserve stays at the target's peak while both that and the free space are so many margins. A smaller
/// one has little to discard, and with two margins free the nodes on its disk are short.
const MARGINS_FOR_PEAK: u64 = 3;

/// How large the reserve should be, in bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan {
    /// Its size while there is room.
    pub(crate) target: u64,
    /// It grows in steps of this size.
    pub(crate) step: u64,
    /// It does not grow into the disk's last bytes, which another node may just have released.
    pub(crate) margin: u64,
    /// What the node's background work needs to find free just now.
    pub(crate) wanted_free: u64,
    /// What background work may not have, since it is for the log.
    pub(crate) floor: u64,
}

impl Plan {
    /// The target has lately been as high as `peak`.
    fn size(self, held: u64, free: u64, peak: u64) -> u64 {
        let target = self.target.next_multiple_of(self.step);
        let keeps_peak = free.min(peak) >= MARGINS_FOR_PEAK * self.margin;
        let kept = if keeps_peak { peak.next_multiple_of(self.step) } else { target };
        if free < self.wanted_free {
            held.saturating_sub(self.wanted_free - free).max(held.min(self.floor))
        } else if held < target {
            target.min(held + free.saturating_sub(self.margin))
        } else if held > kept + kept.min(free / 8) {
            kept
        } else {
            held
        }
    }
}

#[derive(Debug, Default)]
struct Quota {
    /// What the disk shows as free and does not give. It is 0 unless a quota has refused an allocation.
    hidden: u64,
    measured_at: Time,
}

#[derive(Debug)]
pub(crate) struct Ballast {
    vfs: Arc<dyn Vfs>,
    dir: PathBuf,
    /// Held while the file changes its size.
    quota: Mutex<Quota>,
    targets: Mutex<Peak>,
    /// A write has found no room since the last [look for a quota](Self::look_for_quota).
    was_refused: AtomicBool,
    is_stopping: AtomicBool,
    /// A write that cannot wait here may have found the disk full.
    is_asked: AtomicBool,
    has_warned: AtomicBool,
}

impl Ballast {
    /// The reserve in the data folder `dir`, which outlives a restart. It does no I/O.
    pub(crate) fn new(vfs: &Arc<dyn Vfs>, dir: &Path) -> Arc<Self> {
        let (quota, targets, was_refused, is_stopping, is_asked, has_warned) = Default::default();
        Arc::new(Self {
            vfs: Arc::clone(vfs),
            dir: dir.into(),
            quota,
            targets,
            was_refused,
            is_stopping,
            is_asked,
            has_warned,
        })
    }

    pub(crate) fn held(&self) -> u64 {
        self.vfs.size(&self.dir.join(FILE)).unwrap_or(0)
    }

    /// A copy of the folder may have left holes in the file, which hold no room. It is then emptied,
    /// and at once takes back what that has freed, since on a full disk it would not grow again.
    pub(crate) fn discard_if_hollow(&self) {
        let renew = || {
            let (held, free) = (self.held(), self.vfs.free_bytes(&self.dir)?);
            self.resize(held, 0)?;
            let freed = self.vfs.free_bytes(&self.dir)?.saturating_sub(free).min(held);
            self.resize(0, freed / SLICE * SLICE)
        };
        if self.vfs.has_holes(&self.dir.join(FILE))
            && let Err(error) = renew()
        {
            tracing::warn!("the reserve has holes, and could not be allocated anew: {error}");
        }
    }

    /// The bytes that this node can write: those that are free, and those that it holds.
    pub(crate) fn available(&self) -> io::Result<u64> {
        let quota = self.quota.lock();
        Ok(self.free(&quota)? + self.held())
    }

    /// Whether the disk shows under `bytes` free at this moment. It waits for no lock.
    pub(crate) fn shows_less_than(&self, bytes: u64) -> bool {
        self.vfs.free_bytes(&self.dir).is_ok_and(|free| free < bytes)
    }

    fn free(&self, quota: &Quota) -> io::Result<u64> {
        Ok(self.vfs.free_bytes(&self.dir)?.saturating_sub(quota.hidden))
    }

    pub(crate) fn has_quota(&self) -> bool {
        self.quota.lock().hidden > 0
    }

    /// For a write that is not [retried](Self::retry) here, and has found no room.
    pub(crate) fn note_refusal(&self) {
        self.was_refused.store(true, Relaxed);
    }

    /// Measures the quota, if a write has been refused, and now and then while the node `is_waiting`
    /// for room under one. A quota that leaves `plenty` free counts as none.
    ///
    /// That takes all the room for a moment. So it is not done on a disk that shows less than `plenty`,
    /// and a node that is making room should not say that it waits.
    pub(crate) fn look_for_quota(&self, plenty: u64, is_waiting: bool) -> io::Result<()> {
        let mut quota = self.quota.lock();
        let is_due =
            is_waiting && quota.hidden > 0 && clock::now() >= quota.measured_at + QUOTA_POLL;
        if !(self.was_refused.swap(false, Relaxed) || is_due) {
            return Ok(());
        }
        let (shown, held) = (self.vfs.free_bytes(&self.dir)?, self.held());
        if shown < plenty && quota.hidden == 0 {
            return Ok(());
        }
        let is_over = |bytes| {
            let outcome =
                self.resize(held, held + bytes).and_then(|()| self.resize(held + bytes, held));
            outcome.is_err_and(|error| error.kind() == ErrorKind::QuotaExceeded)
        };
        let (mut within, mut over) = (0, plenty.min(shown));
        let has_quota = is_over(over);
        while has_quota && over - within > SLICE / 16 {
            let middle = within.midpoint(over);
            *if is_over(middle) { &mut over } else { &mut within } = middle;
        }
        let hidden = if has_quota { shown - within } else { 0 };
        *quota = Quota { hidden, measured_at: clock::now() };
        Ok(())
    }

    /// Grows or shrinks the file. A file system that cannot allocate is left without one.
    pub(crate) fn follow(&self, mut plan: Plan) -> io::Result<()> {
        let quota = self.quota.lock();
        if self.is_asked.swap(false, Relaxed) {
            plan.wanted_free = plan.wanted_free.max(SLICE);
        }
        let held = self.held();
        let peak = self.targets.lock().note(plan.target, PEAK_LASTS);
        let size = plan.size(held, self.free(&quota)?, peak);
        if let Err(error) = self.resize(held, size) {
            self.was_refused.fetch_or(is_no_room(&error), Relaxed);
            tracing::debug!("the reserve could not be resized: {error}");
            if error.kind() == io::ErrorKind::Unsupported && !self.has_warned.swap(true, Relaxed) {
                tracing::warn!(
                    "this file system has no fallocate, so the node has no reserve, and cannot \
                     delete keys if another program fills the disk: use ext4 or XFS"
                );
            }
        }
        Ok(())
    }

    fn resize(&self, held: u64, size: u64) -> io::Result<()> {
        if size == held {
            return Ok(());
        }
        let file = self.vfs.open(&self.dir.join(FILE), Open::Write)?;
        if size < held {
            return file.set_len(size);
        }
        // An allocation that fails may keep all that it could get.
        file.allocate(size).or_else(|error| file.set_len(held).and(Err(error)))
    }

    /// Has the next [`Self::follow`] leave a little free. It does no I/O.
    pub(crate) fn ask_for_slice(&self) {
        self.is_asked.store(true, Relaxed);
    }

    /// Repeats `attempt` for as long as it finds the disk full: at once while there is a reserve to
    /// release, and then whenever there may be room. It must be safe to repeat, which no sync is.
    pub(crate) fn retry<T, E>(
        &self,
        is_no_space: impl Fn(&E) -> bool,
        mut attempt: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        loop {
            match attempt() {
                Err(error) if is_no_space(&error) && (self.release_slice() || self.wait()) => {}
                outcome => return outcome,
            }
        }
    }

    fn release_slice(&self) -> bool {
        let _resizing = self.quota.lock();
        self.note_refusal();
        let held = self.held();
        held > 0 && self.resize(held, held.saturating_sub(SLICE)).is_ok()
    }

    /// False if the node is stopping.
    fn wait(&self) -> bool {
        tracing::warn!("the disk is full and the reserve is used up; waiting for room");
        let deadline = clock::now() + LONGEST_WAIT;
        while !self.is_stopping.load(Relaxed) {
            std::thread::sleep(POLL);
            if clock::now() >= deadline || self.available().is_ok_and(|bytes| bytes >= SLICE) {
                return true;
            }
        }
        false
    }

    /// From now on, a write fails if it would have to wait for room.
    pub(crate) fn stop_waiting(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// The same disk, on which every call but a sync is [retried](Self::retry). It is for the log
    /// and the folder's small files. Bulk that can be begun again should fail instead.
    pub(crate) fn retrying_vfs(self: &Arc<Self>) -> Arc<dyn Vfs> {
        Arc::new(Retrying {
            ballast: Arc::clone(self),
            may_wait: true,
            inner: Arc::clone(&self.vfs),
        })
    }

    /// As [`Self::retrying_vfs`], but a call fails once the reserve is used up.
    pub(crate) fn drawing_vfs(self: &Arc<Self>) -> Arc<dyn Vfs> {
        Arc::new(Retrying {
            ballast: Arc::clone(self),
            may_wait: false,
            inner: Arc::clone(&self.vfs),
        })
    }
}

#[cfg(test)]
mod tests {
    use abreast_vfs::sim::SimDisk;

    use super::*;

    const PLAN: Plan = Plan { target: 95, step: 10, margin: 400, wanted_free: 0, floor: 20 };

    #[test]
    fn it_grows_only_into_ample_room_and_yields_only_to_its_own_work() {
        assert_eq!([1000, 430, 0].map(|free| PLAN.size(50, free, 95)), [100, 80, 50]);
        let at_work = Plan { wanted_free: 60, ..PLAN };
        assert_eq!([100, 50, 10].map(|held| at_work.size(held, 10, 95)), [50, 20, 10]);
        assert_eq!([10_000, 100].map(|free| PLAN.size(150, free, 95)), [150, 100]);
    }

    #[test]
    fn it_does_not_shrink_after_each_checkpoint_until_the_disk_is_nearly_full() {
        let disk = SimDisk::new(1);
        let reserve = Ballast::new(&disk.vfs(), Path::new("/"));
        let follow = |slices| {
            let plan = Plan { target: slices * SLICE, step: SLICE, margin: SLICE, ..PLAN };
            reserve.follow(plan).unwrap();
            reserve.held() / SLICE
        };
        disk.set_capacity(8 * SLICE);
        assert_eq!([2, 5, 2, 5, 2].map(follow), [2, 5, 5, 5, 5]);
        disk.set_capacity(7 * SLICE);
        assert_eq!(follow(2), 2);
    }

    #[test]
    fn a_quota_is_measured_once_it_has_refused_a_write_and_forgotten_once_it_is_lifted() {
        let disk = SimDisk::new(1);
        let reserve = Ballast::new(&disk.vfs(), Path::new("/"));
        reserve.follow(Plan { target: 3 * SLICE, step: SLICE, ..PLAN }).unwrap();
        disk.set_quota(4 * SLICE);
        let file = reserve.retrying_vfs().open(Path::new("/log"), Open::Write).unwrap();
        file.write_all_at(&vec![7; 2 * SLICE as usize], 0).unwrap();
        reserve.look_for_quota(8 * SLICE, false).unwrap();
        assert_eq!((reserve.held(), reserve.available().unwrap()), (2 * SLICE, 2 * SLICE));
        file.set_len(0).unwrap();
        assert_eq!(reserve.available().unwrap(), 4 * SLICE);

        disk.set_quota(20 * SLICE);
        reserve.note_refusal();
        reserve.look_for_quota(8 * SLICE, false).unwrap();
        assert!(reserve.held() == 2 * SLICE && reserve.available().unwrap() > 1 << 30);
    }

    #[test]
    fn one_hole_does_not_cost_a_full_disk_its_reserve() {
        let disk = SimDisk::new(1);
        let reserve = Ballast::new(&disk.vfs(), Path::new("/"));
        reserve.follow(Plan { target: 3 * SLICE, step: SLICE, ..PLAN }).unwrap();
        disk.open(&reserve.dir.join(FILE), Open::Write).unwrap().punch_hole(0, 4096).unwrap();
        disk.set_capacity(3 * SLICE - 4096);
        reserve.discard_if_hollow();
        assert!(reserve.held() == 2 * SLICE && !disk.has_holes(&reserve.dir.join(FILE)));
    }

    #[test]
    fn a_write_that_may_not_wait_draws_on_the_reserve_and_then_fails() {
        let disk = SimDisk::new(1);
        let reserve = Ballast::new(&disk.vfs(), Path::new("/"));
        reserve.follow(Plan { target: 3 * SLICE, step: SLICE, ..PLAN }).unwrap();
        let file = reserve.drawing_vfs().open(Path::new("/found"), Open::Write).unwrap();
        let write = |slices: u64| file.write_all_at(&vec![7; (slices * SLICE) as usize], 0);
        disk.set_capacity(3 * SLICE);
        write(2).unwrap();
        assert_eq!(write(4).unwrap_err().kind(), ErrorKind::StorageFull);
    }

    #[test]
    fn a_write_on_a_full_disk_draws_on_the_reserve_and_then_waits() {
        let disk = SimDisk::new(1);
        let reserve = Ballast::new(&disk.vfs(), Path::new("/"));
        reserve.follow(Plan { target: 3 * SLICE, step: SLICE, ..PLAN }).unwrap();
        let file = reserve.retrying_vfs().open(Path::new("/log"), Open::Write).unwrap();
        let write = |slices: u64| file.write_all_at(&vec![7; (slices * SLICE) as usize], 0);
        disk.set_capacity(3 * SLICE);
        write(2).unwrap();
        assert_eq!(reserve.held(), SLICE);
        std::thread::scope(|scope| {
            let waiting = scope.spawn(|| write(4));
            while reserve.held() > 0 {
                std::thread::yield_now();
            }
            disk.set_capacity(6 * SLICE);
            waiting.join().unwrap().unwrap();
        });
        reserve.stop_waiting();
        assert_eq!(write(7).unwrap_err().kind(), ErrorKind::StorageFull);
    }
}

//! The whole digests that the log has asked for and that are not finished, and whether they advance.
//! They may take hours, so whoever waits for one can only tell a hung disk by that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use abreast_log::Position;
use parking_lot::Mutex;

/// Notes that work was done. Once set it is only read, so threads can share it for every object.
#[derive(Debug, Default)]
pub(crate) struct Pulse(AtomicBool);

impl Pulse {
    #[inline]
    pub(crate) fn beat(&self) {
        if !self.0.load(Relaxed) {
            self.0.store(true, Relaxed);
        }
    }
}

#[derive(Debug, Default)]
struct Job {
    pulse: Arc<Pulse>,
    /// How many reports have found that it had moved.
    steps: u64,
    has_checkpoint: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Underway(Mutex<BTreeMap<Position, Job>>);

impl Underway {
    pub(crate) fn add(&self, position: Position) {
        self.0.lock().insert(position, Job::default());
    }

    /// A checkpoint has moved, or a compaction that it may be waiting for.
    pub(crate) fn note_writing(&self) {
        self.0.lock().values().filter(|job| !job.has_checkpoint).for_each(|job| job.pulse.beat());
    }

    /// From here on, only the digest's own reading counts.
    pub(crate) fn begin_reading(&self, position: Position) -> Arc<Pulse> {
        let mut jobs = self.0.lock();
        let job = jobs.entry(position).or_default();
        job.has_checkpoint = true;
        Arc::clone(&job.pulse)
    }

    pub(crate) fn remove(&self, position: Position) {
        self.0.lock().remove(&position);
    }

    pub(crate) fn report(&self) -> BTreeMap<Position, u64> {
        let count = |(position, job): (&Position, &mut Job)| {
            job.steps += u64::from(job.pulse.0.swap(false, Relaxed));
            (*position, job.steps)
        };
        self.0.lock().iter_mut().map(count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_that_hangs_shows_no_progress_though_checkpoints_and_other_digests_go_on() {
        let underway = Underway::default();
        let steps = || underway.report().into_values().collect::<Vec<_>>();
        [1, 2].into_iter().for_each(|position| underway.add(Position(position)));
        assert_eq!(steps(), [0, 0]);
        underway.note_writing();
        assert_eq!([steps(), steps()], [[1, 1]; 2]);
        let _hung = underway.begin_reading(Position(1));
        underway.note_writing();
        assert_eq!(steps(), [1, 2]);
        underway.begin_reading(Position(2)).beat();
        assert_eq!(steps(), [1, 3]);
        underway.remove(Position(2));
        assert_eq!(steps(), [1]);
    }
}

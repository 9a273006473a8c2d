//! Trimmed files, kept to be written over.
//!
//! The log is trimmed once a checkpoint, all at once, and grows again at a steady rate. Deleting
//! those files and growing new ones would make the disk discard and allocate every block, with
//! syncs waiting behind it. So they are kept for as long as the log keeps coming back for them.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// What three of the largest checkpoints cover, since one that is late frees its log with the next.
const MAX: usize = 24;
/// Files that go unused for this long are given up, down to [`MIN`].
const MAX_IDLE: Duration = Duration::from_secs(30);
const MIN: usize = 2;

/// Each file and when it came, oldest first. Their names are synced, so none can come back as a
/// segment.
#[derive(Debug)]
pub(super) struct Spares(VecDeque<(PathBuf, Instant)>);

impl Spares {
    pub(super) fn new(paths: Vec<PathBuf>, now: Instant) -> Self {
        Self(paths.into_iter().map(|path| (path, now)).collect())
    }

    pub(super) fn has_room(&self) -> bool {
        self.0.len() < MAX
    }

    pub(super) fn add(&mut self, path: PathBuf, now: Instant) {
        self.0.push_back((path, now));
    }

    /// The newest, so that those which are not needed grow old.
    pub(super) fn take(&mut self) -> Option<PathBuf> {
        self.0.pop_back().map(|(path, _)| path)
    }

    /// One to delete.
    pub(super) fn take_needless(&mut self, now: Instant) -> Option<PathBuf> {
        let is_needless = self.0.len() > MIN && now >= self.0[0].1 + MAX_IDLE;
        is_needless.then(|| self.0.pop_front()).flatten().map(|(path, _)| path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_that_the_log_does_not_come_back_for_are_given_up() {
        let start = Instant::now();
        let mut spares = Spares::new(["a", "b", "c", "d"].map(PathBuf::from).into(), start);
        let reused = spares.take().unwrap();
        spares.add(reused, start + MAX_IDLE / 2);
        assert_eq!(spares.take_needless(start + MAX_IDLE / 2), None);
        let needless: Vec<_> =
            std::iter::from_fn(|| spares.take_needless(start + MAX_IDLE)).collect();
        assert_eq!(needless, ["a", "b"].map(PathBuf::from));
        assert_eq!(spares.take_needless(start + 2 * MAX_IDLE), None);
    }
}

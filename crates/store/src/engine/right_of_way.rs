//! The log has the right of way on the disk.
//!
//! Clients wait for the log's syncs, and nobody waits for a checkpoint or a merge. Many disks have
//! spells of some seconds in which they take far less than usual: a flash drive collects garbage,
//! or a virtual disk's host writes back. So after a slow sync the engine's writers stand aside for
//! a moment, and make up for it later.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A sync is slow if it takes this many times as long as usual, and is noticeable to a client.
const SLOW_RATIO: u32 = 4;
const NOTICEABLE: Duration = Duration::from_millis(3);
/// How long the engine stands aside for one slow sync.
const PAUSE: Duration = Duration::from_millis(50);
/// A writer takes a step at least this often, however slow the syncs stay.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// Each sync moves the usual time by this fraction, so that under load it takes a minute to double.
const DRIFT: u32 = 1 << 14;

pub(crate) struct RightOfWay(Mutex<State>);

struct State {
    /// It steps towards each sync's time, and so settles at their median.
    usual: Duration,
    claimed_until: Instant,
}

impl Default for RightOfWay {
    fn default() -> Self {
        Self(State { usual: NOTICEABLE / SLOW_RATIO, claimed_until: Instant::now() }.into())
    }
}

impl RightOfWay {
    pub(crate) fn note_sync(&self, took: Duration) {
        let mut state = self.0.lock();
        let usual = state.usual;
        if took > usual * SLOW_RATIO {
            state.claimed_until = Instant::now() + PAUSE;
        }
        let moved = if took > usual { usual + usual / DRIFT } else { usual - usual / DRIFT };
        state.usual = moved.max(NOTICEABLE / SLOW_RATIO);
    }

    /// Waits while the log wants the disk to itself, but not for long.
    pub(crate) fn stand_aside(&self) {
        let limit = Instant::now() + LONGEST_WAIT;
        let left = || self.0.lock().claimed_until.min(limit).checked_duration_since(Instant::now());
        while let Some(time) = left() {
            std::thread::sleep(time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sync_that_is_slow_for_this_disk_claims_it() {
        let way = RightOfWay::default();
        let claims = |ms| {
            let before = Instant::now();
            way.0.lock().claimed_until = before;
            way.note_sync(Duration::from_millis(ms));
            way.0.lock().claimed_until > before
        };
        assert!(!claims(2) && claims(10));
        (0..4 * DRIFT).for_each(|_| way.note_sync(Duration::from_millis(10)));
        assert!(!claims(30) && claims(50));
    }
}

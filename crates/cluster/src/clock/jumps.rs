//! Limits how long a request waits for a node whose time of day keeps jumping.
//!
//! Such a node's lease or freshness is renewed now and then, and voided before a request can use it.
//! So it never runs out, and would never end the wait.

use std::time::Duration;

use abreast_replication::Time;

/// Jumps belong to one run if they are no further apart than this.
const GAP: Duration = Duration::from_millis(500);

/// The first and the last jump of the latest run.
#[derive(Debug, Default)]
pub(crate) struct Jumps(Option<(Time, Time)>);

impl Jumps {
    pub(crate) fn note(&mut self, now: Time) {
        self.0 = Some((now - self.have_lasted(now), now));
    }

    /// For how long the run has gone on. Zero if it has ended.
    pub(crate) fn have_lasted(&self, now: Time) -> Duration {
        let run = self.0.filter(|(_, last)| now <= *last + GAP);
        run.map_or(Duration::ZERO, |(first, _)| now.saturating_sub(first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_lasts_from_its_first_jump_until_they_stop() {
        let (mut jumps, ms) = (Jumps::default(), Duration::from_millis);
        (1000..=4000).step_by(100).for_each(|at| jumps.note(ms(at)));
        assert_eq!([4100, 5000].map(|at| jumps.have_lasted(ms(at))), [ms(3100), ms(0)]);
        jumps.note(ms(6000));
        assert_eq!(jumps.have_lasted(ms(6010)), ms(10));
    }
}

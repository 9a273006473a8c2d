//! How far behind its cluster a follower is, by its own clock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A follower that keeps up is never further behind than this.
const BEHIND: Duration = Duration::from_secs(5);
/// For how long a node that leaves the follower behind is tried, before its pace is judged.
const TRIAL: Duration = Duration::from_secs(3);

pub(super) struct Pace {
    began: Instant,
    /// The archive has every write that had been acknowledged by then.
    complete_at: Option<Instant>,
    /// Positions that it has yet to reach, each with the moment that it will then be complete at.
    goals: VecDeque<(u64, Instant)>,
    /// Since when the node in use has left the follower behind, and the log's time at the archive's end then.
    trial: Option<(Instant, u64)>,
}

impl Pace {
    pub(super) fn new(now: Instant) -> Self {
        Self { began: now, complete_at: None, goals: VecDeque::new(), trial: None }
    }

    /// Notes that every write which had been acknowledged by `moment` lies at or before `position`.
    pub(super) fn note_goal(&mut self, position: u64, moment: Instant) {
        self.goals.push_back((position, moment));
    }

    /// Notes a piece that has brought the archive to `position`, at the log's time `time_ms`.
    /// Says whether the node gives the log more slowly than it was written.
    pub(super) fn note_piece(&mut self, now: Instant, position: u64, time_ms: u64) -> bool {
        let reached = self.goals.iter().take_while(|(goal, _)| *goal <= position).count();
        self.complete_at =
            self.goals.drain(..reached).map(|(_, at)| at).chain(self.complete_at).max();
        if self.complete_at.is_some_and(|at| now < at + BEHIND / 2) {
            self.trial = None;
            return false;
        }
        let ended = self.trial.take_if(|(since, _)| now >= *since + TRIAL);
        self.trial.get_or_insert((now, time_ms));
        ended.is_some_and(|(since, from_ms)| {
            Duration::from_millis(time_ms.saturating_sub(from_ms)) < now - since
        })
    }

    /// The next piece comes from another node.
    pub(super) fn change_node(&mut self) {
        self.trial = None;
    }

    /// Whether the archive has every write that had been acknowledged by `moment`.
    pub(super) fn has_reached(&self, moment: Instant) -> bool {
        self.complete_at >= Some(moment)
    }

    pub(super) fn is_behind(&self, now: Instant) -> bool {
        now > self.complete_at.unwrap_or(self.began) + BEHIND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A piece comes each second, and has `ms` of the log. Gives the first second at which the node is too slow.
    fn given_up_at(ms: u64, completes: bool) -> Option<u64> {
        let began = Instant::now();
        let mut pace = Pace::new(began);
        (0..60).find(|second| {
            let now = began + Duration::from_secs(*second);
            pace.note_goal(if completes { *second } else { 100 }, now);
            let is_slow = pace.note_piece(now, *second, second * ms);
            assert_eq!(pace.is_behind(now), !completes && *second > 5);
            assert_eq!(pace.has_reached(now), completes);
            is_slow
        })
    }

    #[test]
    fn a_moment_is_reached_though_the_log_runs_further_ahead_all_the_time() {
        let began = Instant::now();
        let (mut pace, at) = (Pace::new(began), |second| began + Duration::from_secs(second));
        let has_reached = |second: &u64| {
            pace.note_goal(3 * second, at(*second));
            pace.note_piece(at(*second), 2 * second, 0);
            pace.has_reached(at(4))
        };
        assert_eq!((1..60).find(has_reached), Some(6));
    }

    #[test]
    fn a_node_is_left_only_if_the_follower_is_behind_and_does_not_gain_on_the_log() {
        assert_eq!(given_up_at(900, false), Some(3));
        assert_eq!(given_up_at(1100, false), None);
        assert_eq!(given_up_at(0, true), None);
    }
}

//! How a node keeps time while its wall clock is behind the log's time, and so cannot.

use super::{Agreement, Mutation, SURELY_WRONG};
use crate::clock::peer::Stamp;
use crate::clock::{Micros, TOLERANCE};

impl Agreement {
    /// The steady clock is about to count `elapsed`, where the monotonic clock has counted `by_monotonic`.
    pub(super) fn note_step(&mut self, elapsed: Micros, by_monotonic: Micros) {
        if elapsed <= TOLERANCE {
            self.proven = self.proven.map(|time| time + elapsed);
        } else if self.steady - self.wall() > SURELY_WRONG {
            self.proven.get_or_insert(self.steady);
        }
        if by_monotonic > TOLERANCE {
            self.allow_raise(by_monotonic - elapsed);
        }
    }

    /// One peer may bear out this much more, since one of this node's own clocks has counted it.
    fn allow_raise(&mut self, uncounted: Micros) {
        self.keeps_time = self.keeps_time.map(|most| most + uncounted.max(0));
    }

    /// Judges the leaps that are not yet [proven](Self::proven) by a peer's `stamp`. A peer that
    /// `has_started` since will take this node's clock, so this first gives up what that peer's wall
    /// clock, with its earlier `correction`, has not counted too.
    pub(super) fn judge_leaps(&mut self, stamp: Stamp, has_started: bool, correction: Micros) {
        let Some(mut proven) = self.proven.map(|time| time.max(stamp.steady)) else { return };
        if has_started {
            proven = proven.max(stamp.wall + stamp.offset + correction).min(self.steady);
            self.allow_raise(self.steady - proven);
            self.steady = proven;
        }
        self.proven = Some(proven).filter(|time| self.steady - time > TOLERANCE);
    }

    /// While no wall clock tells the log's time, the steady clocks outvote each other. Two cannot.
    pub(super) fn follow_steady_clocks(&mut self) {
        let peers = self.voters().map(|peer| peer.steady(self.local.monotonic));
        match self.vote(self.steady, peers).filter(|_| self.voters().count() > 1) {
            Some(vote) => {
                self.steady = self.steady.clamp(vote.reached, vote.bounds().most).max(self.time());
            }
            None => self.raise_if_surely_wrong(),
        }
    }

    pub(super) fn note_agreement(&mut self) {
        let clocks = self.voters().map(|peer| peer.steady(self.local.monotonic));
        let agreeing = clocks.filter(|clock| clock.gap(self.steady) <= TOLERANCE);
        let hidden = agreeing.map(|clock| (clock.most - self.steady).max(0));
        let least = hidden.chain(self.keeps_time).min();
        self.keeps_time = least.filter(|_| !self.has(Mutation::FollowLaterClock));
    }

    /// A wall clock that is behind the log's time is the wrong one, so every peer's is right.
    pub(super) fn raise_if_surely_wrong(&mut self) {
        if self.time() - self.wall() > SURELY_WRONG {
            let readings = self.voters().map(|peer| peer.stamp.steady);
            let gains = readings.chain([self.time()]).map(|reading| reading - self.steady);
            let allowed = gains.filter(|gain| self.keeps_time.is_none_or(|most| *gain <= most));
            let gain = allowed.fold(0, Micros::max);
            self.steady += gain;
            self.keeps_time = self.keeps_time.map(|most| most - gain);
        } else if self.has(Mutation::FollowLog) {
            self.steady = self.steady.max(self.time());
        }
    }
}

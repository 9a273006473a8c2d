//! Holds the monotonic clock to the peers' clocks, since a jump of it looks just like a stall.
//!
//! Time that it has counted is *unproven* until some peer's clock has counted as much, give or take
//! the 5% that clocks may drift. The log is given no more than [`MAX_UNPROVEN`] of such time, however
//! many jumps it came in. After a stall, the next message proves all of it.
//!
//! After a jump, messages prove too little, but so would late ones. So each also echoes the
//! receiver's clock, which shows how late it can be. What that does not explain is *refuted*, and is
//! taken back once two peers say so, or the only one that is left.
//!
//! What a link that stays slow does explain is *excused*. It may be a jump all the same, if it is the
//! way out that is slow, so the log is not given it. But a time to live may count from it, which can
//! only make a key last longer.

use std::collections::HashMap;

use abreast_replication::Name;
use serde::{Deserialize, Serialize};

use super::agreement::{
    DRIFT_DIVISOR, JITTER, LocalClocks, MAX_DELAY, MAX_SILENCE, MILLISECOND, Micros,
};

/// Three heartbeats. A jump can end a key this much early, until it has been taken back.
pub(super) const MAX_UNPROVEN: Micros = 150 * MILLISECOND;
/// A silence is measured by the clock in question, so it must also outlast this many other messages.
const MAX_MISSED: u32 = 20;
/// A round trip of over this is slow. After a jump they seem so for a heartbeat or two.
pub(super) const SLOW: Micros = MAX_UNPROVEN / 3;

/// What a node says of its clocks to one peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    monotonic: Micros,
    wall: Micros,
    /// What the receiver's monotonic clock had reached by then, going by its last stamp.
    echo: Option<Micros>,
    /// The receiver's monotonic clock as that stamp gave it. This one was made after that moment.
    answers: Option<Micros>,
}

#[derive(Debug)]
struct Witness {
    last: Stamp,
    /// When that came, by the monotonic clock.
    heard_at: Micros,
    /// What has been counted here and not there.
    unproven: Micros,
    /// How much of that was surely not the last message's delay. None if it had no echo.
    refuted: Option<Micros>,
    /// The longest that the last message can have been on its way, or 0 if it had no echo.
    round_trip: Micros,
    /// Since when no message has had an echo, by the monotonic clock.
    deaf_since: Option<Micros>,
    /// Since when every round trip has been [`SLOW`], by the peer's clock.
    slow_since: Option<Micros>,
    /// How much of `unproven` is excused.
    excused: Micros,
    /// How many messages have come from others since.
    missed: u32,
}

#[derive(Debug, Default)]
pub(super) struct Witnesses(HashMap<Name, Witness>);

impl Witnesses {
    /// None until a peer has been heard.
    pub(super) fn unproven(&self) -> Option<Micros> {
        self.0.values().map(|witness| witness.unproven).min()
    }

    /// The same, less what is excused.
    pub(super) fn unexcused(&self) -> Option<Micros> {
        self.0.values().map(|witness| witness.unproven - witness.excused).min()
    }

    pub(super) fn round_trip(&self, to: Name) -> Micros {
        self.0.get(&to).map_or(0, |witness| witness.round_trip)
    }

    /// A moment by the monotonic clock that surely came before `peer` sent its last message.
    pub(super) fn answered(&self, peer: Name) -> Micros {
        // A later one is of the clock before a reboot.
        let answers = |it: &Witness| it.last.answers.filter(|asked| *asked <= it.heard_at);
        self.0.get(&peer).and_then(answers).unwrap_or(Micros::MIN)
    }

    /// Whether the last message of `peer` had no echo, so that nothing bounds its delay.
    pub(super) fn is_deaf(&self, peer: Name) -> bool {
        self.0.get(&peer).is_some_and(|it| it.deaf_since.is_some())
    }

    /// Whether `peer` has only just become deaf or slow, as after any start or stall.
    pub(super) fn is_changing(&self, peer: Name) -> bool {
        self.0.get(&peer).is_some_and(|it| {
            it.deaf_since.is_some_and(|since| it.heard_at - since <= MAX_SILENCE)
                || it.slow_since.is_some_and(|since| it.last.monotonic - since <= MAX_UNPROVEN)
        })
    }

    pub(super) fn count(&mut self, elapsed: Micros) {
        self.0.values_mut().for_each(|witness| witness.unproven += elapsed);
    }

    pub(super) fn stamp(&self, LocalClocks { monotonic, wall }: LocalClocks, to: Name) -> Stamp {
        let echo = self.0.get(&to).and_then(|witness| {
            let age = monotonic - witness.heard_at;
            (0..MAX_SILENCE).contains(&age).then_some(witness.last.monotonic + age)
        });
        let answers = echo.and(self.0.get(&to)).map(|witness| witness.last.monotonic);
        Stamp { monotonic, wall, echo, answers }
    }

    /// Returns how much of the time that was counted has to be taken back.
    pub(super) fn hear(&mut self, now: Micros, from: Name, stamp: Stamp) -> Micros {
        let least = self.unproven().unwrap_or(0);
        let unproven = self.0.get(&from).map_or(0, |Witness { last, unproven, .. }| {
            // Either of its clocks may miss a pause. If both have gone back, it begins anew.
            let passed = (stamp.monotonic - last.monotonic).max(stamp.wall - last.wall);
            if passed < 0 {
                0
            } else {
                (unproven - passed - passed / DRIFT_DIVISOR).clamp(0, least)
            }
        });
        let refuted = stamp.echo.map(|echo| (unproven - (now - echo).max(0)).max(0));
        self.0.values_mut().for_each(|witness| witness.missed = witness.missed.saturating_add(1));
        let round_trip = stamp.echo.map_or(0, |echo| (now - echo).max(0));
        let recent = self.0.get(&from).filter(|witness| now - witness.heard_at < MAX_SILENCE);
        let since = recent.and_then(|witness| witness.deaf_since);
        let deaf_since = stamp.echo.is_none().then(|| since.unwrap_or(now));
        let since = self.0.get(&from).and_then(|witness| witness.slow_since);
        let slow_since = (round_trip > SLOW).then(|| since.unwrap_or(stamp.monotonic));
        let stays_slow = slow_since.is_some_and(|since| stamp.monotonic - since > MAX_UNPROVEN);
        let excused = if stays_slow { unproven.min(round_trip).min(MAX_DELAY) } else { 0 };
        let witness = Witness {
            last: stamp,
            heard_at: now,
            unproven,
            refuted,
            round_trip,
            deaf_since,
            slow_since,
            excused,
            missed: 0,
        };
        self.0.insert(from, witness);

        let is_present = |it: &&Witness| now - it.heard_at < MAX_SILENCE || it.missed < MAX_MISSED;
        let mut claims: Vec<_> =
            self.0.values().filter(is_present).filter_map(|it| it.refuted).collect();
        claims.sort_unstable();
        let (refuted, taken_back) = match claims[..] {
            // It is far likelier that its machine stood still, clocks and all.
            [only] if only > MAX_SILENCE => (only, 0),
            [refuted] | [.., refuted, _] if refuted > JITTER => {
                (refuted.min(unproven), refuted.min(unproven))
            }
            _ => return 0,
        };
        for witness in self.0.values_mut() {
            witness.unproven = (witness.unproven - refuted).max(0);
            witness.excused = witness.excused.min(witness.unproven);
            witness.refuted = witness.refuted.map(|it| (it - refuted).max(0));
        }
        taken_back
    }
}

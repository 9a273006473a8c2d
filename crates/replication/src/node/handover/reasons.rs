//! When a leader hands over of its own accord.
//!
//! Every [`Reason`] follows one rule: the leader has the fault, some node would do better, and both
//! have been so for a while. A fault may come with the role, so each handover for a reason makes the
//! same node slower to act on that reason again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::mutation::Mutation;
use crate::node::elect::{Voice, faults, is_fit};
use crate::node::{Node, State};
use crate::{BackupReadings, Degradation, Name, Reach, Readings, Reason, Report, Time};

/// The gravest first.
const REASONS: [Reason; 10] = [
    Reason::SlowLinks,
    Reason::Behind,
    Reason::Stopped,
    Reason::Hanging,
    Reason::LostPackets,
    Reason::ClockJumps,
    Reason::CannotCall,
    Reason::DiskFull,
    Reason::SlowLog,
    Reason::SlowStore,
];
/// How long a working primary must have had a fault. One stall shows for a second, and is not enough.
const PERSISTENCE: Duration = Duration::from_secs(3);
/// How long a working primary puts up with a fault that it has handed over for, at first and at most.
const FIRST_PAUSE: Duration = Duration::from_secs(60);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// A handover is remembered for this long, or for twice its pause.
const MEMORY: Duration = Duration::from_secs(600);
/// A leader that gets nowhere must give way in the end, so only so many handovers count against it.
const MAX_URGENT_REPEATS: u32 = 3;
/// After so many failed elections, any leader is better than one more.
const MAX_FAILURES_TO_PASS_ON: u32 = 4;

/// What a node knows that bears on handovers, its own or its leader's.
#[derive(Debug, Default)]
pub(in crate::node) struct Grounds {
    pub(in crate::node) readings: Readings,
    /// See [`Report::successor`].
    pub(in crate::node) successor: Option<(Name, Reason)>,
    /// See [`Report::ready_for`].
    pub(in crate::node) ready_for: Option<u64>,
    /// A handover has failed, and a working primary begins no other before this.
    pub(super) rests_until: Time,
    /// Since when each of [`REASONS`] has held.
    since: [Option<Time>; REASONS.len()],
    backoffs: BTreeMap<Reason, Backoff>,
}

/// A node's handovers for one reason.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    count: u32,
    last: Time,
}

impl Backoff {
    fn pause(self) -> Duration {
        (FIRST_PAUSE * 2u32.saturating_pow(self.count - 1)).min(LONGEST_PAUSE)
    }
}

impl Grounds {
    fn backoff(&self, reason: Reason, now: Time) -> Option<Backoff> {
        self.backoffs.get(&reason).copied().filter(|it| now < it.last + MEMORY.max(it.pause() * 2))
    }

    /// Follows the adoption of a higher epoch.
    pub(in crate::node) fn leave_epoch(&mut self, now: Time) {
        if let Some((_, reason)) = self.successor {
            let count = self.backoff(reason, now).map_or(0, |it| it.count) + 1;
            self.backoffs.insert(reason, Backoff { count, last: now });
        }
        *self = Self { backoffs: std::mem::take(&mut self.backoffs), ..Self::default() };
    }
}

impl Reason {
    /// Whether the leader gets nowhere, so that any election is better than waiting.
    pub(super) fn is_urgent(self) -> bool {
        use Reason::*;
        matches!(self, SlowLinks | Behind | Stopped | Hanging | LostPackets)
    }
}

impl Node {
    /// The gravest reason that is due, and the nodes that would do better, best first.
    pub(super) fn reason_to_hand_over(&mut self) -> Option<(Reason, Vec<Name>)> {
        if matches!(self.state, State::Backup) || self.is_weakened(Mutation::KeepRole) {
            return None;
        }
        let mut due = None;
        for (index, reason) in REASONS.into_iter().enumerate() {
            let better = if self.suffers(reason) { self.would_do_better(reason) } else { vec![] };
            let since = self.grounds.since[index].unwrap_or(self.now);
            self.grounds.since[index] = (!better.is_empty()).then_some(since);
            if due.is_none() && !better.is_empty() && self.now >= self.due_at(reason, since) {
                due = Some((reason, self.in_order_for(reason, better)));
            }
        }
        due
    }

    /// A zone may share the fault of a leader that gets nowhere. Its other nodes cannot tell while they
    /// are sent nothing, so they come after any that seem as well.
    fn in_order_for(&self, reason: Reason, better: Vec<Voice>) -> Vec<Name> {
        let mut better = self.ranked(better);
        if reason.is_urgent() && !self.is_weakened(Mutation::GiveWayInOwnZone) {
            let is_beside = |name| !self.config.placement.are_apart(self.name, name);
            better.sort_by_key(|(name, report)| (faults(report), is_beside(*name)));
        }
        better.into_iter().map(|(name, _)| name).collect()
    }

    /// How often this node has lately given way for an urgent `reason`.
    pub(in crate::node) fn repeats(&self, reason: Reason) -> u32 {
        self.grounds.backoff(reason, self.now).map_or(0, |it| it.count.min(MAX_URGENT_REPEATS))
    }

    /// When to act on a `reason` that has held `since` then.
    fn due_at(&self, reason: Reason, since: Time) -> Time {
        match reason {
            // Disks that share a fault neither stall nor recover at quite the same moment.
            Reason::Stopped => since + self.timing.disk / 2,
            // These take seconds to show at all.
            _ if reason.is_urgent() => since,
            // Writes are being refused, and the role does not fill a disk.
            Reason::DiskFull => self.grounds.rests_until,
            _ => {
                let backoff = self.grounds.backoff(reason, self.now);
                let paused_until = backoff.map_or(Time::ZERO, |it| it.last + it.pause());
                (since + PERSISTENCE).max(paused_until).max(self.grounds.rests_until)
            }
        }
    }

    fn suffers(&self, reason: Reason) -> bool {
        let readings = &self.grounds.readings;
        let any_backup =
            |test: &dyn Fn(&BackupReadings) -> bool| readings.backups.values().any(test);
        match reason {
            Reason::SlowLinks => {
                let wait = || self.timing.disk * self.repeats(reason);
                self.progress.far.is_some_and(|at| !self.is_within(wait(), at)) && !self.has_lease()
            }
            Reason::Behind => {
                let (ahead, since) = self.watch.ahead;
                self.log.readable < ahead
                    && self.leader().is_none_or(|leader| leader.lease == Time::ZERO)
                    && !self.is_within(self.timing.disk, since)
                    && self.watch.failures < MAX_FAILURES_TO_PASS_ON
                    && self.config.loss_since(self.config.floor.epoch).is_none()
            }
            _ if !self.is_in_office() => false,
            Reason::Stopped => self.is_stopped(),
            Reason::Hanging => {
                matches!(self.ailment(), Some(Degradation::Log | Degradation::Store))
            }
            Reason::LostPackets => self.loses_packets() && !self.has_moved_for_losses(),
            Reason::ClockJumps => self.has_just_woken(),
            Reason::CannotCall => readings.are_calls_failing,
            Reason::DiskFull => any_backup(&|it| it.has_more_room),
            Reason::SlowLog => any_backup(&|it| readings.times.has_slower_log_than(&it.times)),
            // A healthy store holds back writes too, under the heaviest load.
            Reason::SlowStore => {
                readings.is_store_pressed
                    && any_backup(&|it| readings.times.has_slower_store_than(&it.times))
            }
            Reason::Lapsed | Reason::Ordered => false,
        }
    }

    fn is_stopped(&self) -> bool {
        self.is_stalled() || self.ailment() == Some(Degradation::Streams)
    }

    fn would_do_better(&self, reason: Reason) -> Vec<Voice> {
        let own = &self.grounds.readings.times;
        match reason {
            // Its link to this node is slow, so its quick one is to a third, which can be its backup.
            Reason::SlowLinks => self.electable(self.live_reports(), |name, report| {
                report.reach == Reach::Near && self.peer(name).is_some_and(|it| it.link.is_slow())
            }),
            Reason::Behind => self.electable(self.live_reports(), |_, report| {
                report.ailment.is_none() && report.readable >= self.watch.ahead.0
            }),
            Reason::Stopped => self.could_go_on_alone(|_| true),
            Reason::Hanging | Reason::LostPackets => self.could_go_on_alone(|it| it.steady),
            Reason::ClockJumps | Reason::CannotCall => self.roomy(|_| true),
            Reason::Lapsed | Reason::Ordered => Vec::new(),
            Reason::DiskFull => {
                let roomier = self.roomy(|it| it.has_more_room);
                if self.can_save_writes(&roomier) { roomier } else { Vec::new() }
            }
            // With only one, writes still wait for a slow backup. But checkpoints and reads do not.
            Reason::SlowLog => self.roomy(|it| own.has_slower_log_than(&it.times)),
            // Backups set the pace too, so half of them must be quick afterwards.
            Reason::SlowStore => {
                let quick =
                    self.roomy(|it| !it.is_congested && own.has_slower_store_than(&it.times));
                if quick.len() > self.roomy(|_| true).len().div_ceil(2) {
                    quick
                } else {
                    Vec::new()
                }
            }
        }
    }

    /// Those of `voices` that pass the `test`, and that the rest could elect at once.
    fn electable(
        &self,
        mut voices: Vec<Voice>,
        test: impl Fn(Name, &Report) -> bool,
    ) -> Vec<Voice> {
        let has_quorum = self.quorum(&voices).is_ok();
        voices.retain(|(name, it)| {
            has_quorum && is_fit(it) && it.coordinated && it.reach != Reach::Far && test(*name, it)
        });
        voices
    }

    /// The electable backups that pass the `test`, and would have a backup that does too.
    fn could_go_on_alone(&self, test: impl Fn(&Report) -> bool) -> Vec<Voice> {
        let mut voices = self.live_reports();
        voices.retain(|(name, _)| self.peer(*name).is_some_and(|peer| self.is_sound(peer)));
        let mut better = voices.clone();
        better.retain(|(_, report)| test(report) && report.reach != Reach::Far);
        // Without the coordinator it cannot drop a backup that is gone. But it can make up the
        // quorum itself, if it can send its log.
        voices.extend((!self.is_stopped()).then(|| (self.name, self.report())));
        let are_enough = self.can_save_writes(&better);
        self.electable(voices, |name, report| {
            are_enough && name != self.name && self.config.sync_set.contains(&name) && test(report)
        })
    }

    /// The backups of the sync set that could take over, have room, and pass the `test`.
    fn roomy(&self, test: impl Fn(&BackupReadings) -> bool) -> Vec<Voice> {
        let mut voices = self.live_reports();
        voices.retain(|(name, _)| {
            self.config.sync_set.contains(name)
                && self.peer(*name).is_some_and(|peer| self.could_take_over(peer))
                && self.grounds.readings.backups.get(name).is_some_and(|it| it.has_room && test(it))
        });
        voices
    }
}

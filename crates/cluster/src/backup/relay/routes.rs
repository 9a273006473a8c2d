//! Which way the log goes to each backup. Any choice is safe, so this is only about speed.
//!
//! A few backups are hubs. One that falls behind gives its place to a backup that keeps up, so a
//! slow or distant hub does not last. The others each get the log from a hub, except on a *detour*,
//! when the primary sends it: at the start, while far behind, and after standing still. A detour
//! ends by the clock, and not once the backup is prompt, because on a primary that is short of
//! bandwidth the detours themselves would keep everybody late.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use abreast_log::Position;
use abreast_replication::{Name, Time};
use tokio::sync::watch;

/// A hub that is this far behind the quickest backup is late.
const LATE: Duration = Duration::from_millis(40);
/// A backup that is this far behind it needs more than a hub may have in memory.
const FAR_BEHIND: Duration = Duration::from_secs(1);
/// A backup that confirms nothing for this long has lost its hub. Calling one takes 6 round trips.
const STUCK: Duration = Duration::from_millis(600);
const DETOUR: Duration = Duration::from_secs(1);

/// What a shipper is told whenever its backup's hub changes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Route {
    /// None if the shipper is to send the batches itself.
    pub(crate) hub: Option<Name>,
    /// The backup has the log through here, at least.
    pub(crate) confirmed: Position,
}

#[derive(Debug)]
struct Backup {
    route: watch::Sender<Route>,
    confirmed: Position,
    /// When it last confirmed more, or was owed nothing by a hub.
    moved_at: Time,
    detour_until: Time,
    /// Picks its hub.
    turn: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Routes {
    backups: BTreeMap<Name, Backup>,
    /// All are in `backups`.
    hubs: Vec<Name>,
    /// The most that any backup had confirmed at each update, over the last [`FAR_BEHIND`].
    best: VecDeque<(Time, Position)>,
}

impl Routes {
    /// Notes a new stream, which lasts until the result is dropped.
    pub(crate) fn add(&mut self, now: Time, name: Name) -> watch::Receiver<Route> {
        let (route, receiver) = watch::channel(Route::default());
        let (confirmed, detour_until) = (Position::ZERO, now + DETOUR);
        self.backups
            .insert(name, Backup { route, confirmed, moved_at: now, detour_until, turn: 0 });
        self.deal_turns();
        receiver
    }

    /// Looks again, with the log at `end`. Up to `hubs` backups become hubs.
    pub(crate) fn update(
        &mut self,
        now: Time,
        hubs: usize,
        end: Position,
        confirmed: impl Fn(Name) -> Position,
    ) {
        self.backups.retain(|_, backup| !backup.route.is_closed());
        for (name, backup) in &mut self.backups {
            let before = std::mem::replace(&mut backup.confirmed, confirmed(*name));
            if before != backup.confirmed || before >= end || backup.route.borrow().hub.is_none() {
                backup.moved_at = now;
            }
        }
        let best = self.backups.values().map(|backup| backup.confirmed).max();
        self.best.push_back((now, best.unwrap_or_default()));
        while self.best[0].0 + FAR_BEHIND < now {
            self.best.pop_front();
        }
        self.choose_hubs(now, hubs);
        self.assign(now);
    }

    fn choose_hubs(&mut self, now: Time, wanted: usize) {
        let due = self.best.iter().rfind(|(time, _)| *time + LATE <= now).map(|(_, best)| *best);
        for place in 0..wanted {
            let hub = self.hubs.get(place).and_then(|name| self.backups.get(name));
            let keeps_up = |backup: &Backup| Some(backup.confirmed) >= due;
            let others = self.backups.iter().filter(|(name, _)| !self.hubs.contains(name));
            let Some((&name, other)) = others.max_by_key(|(_, other)| other.confirmed) else {
                break;
            };
            if hub.is_some_and(|hub| keeps_up(hub) || !keeps_up(other)) {
                continue;
            }
            // The two trade places, so that each hub keeps its share.
            let turn = other.turn;
            if let Some(hub) = self.hubs.get_mut(place) {
                let former = std::mem::replace(hub, name);
                self.backups.entry(former).and_modify(|former| former.turn = turn);
            } else {
                self.hubs.push(name);
                self.deal_turns();
            }
        }
        self.hubs.retain(|name| self.backups.contains_key(name));
    }

    /// Shares the other backups evenly among the hubs.
    fn deal_turns(&mut self) {
        let others = self.backups.iter_mut().filter(|(name, _)| !self.hubs.contains(name));
        others.enumerate().for_each(|(turn, (_, backup))| backup.turn = turn);
    }

    fn assign(&mut self, now: Time) {
        for (name, backup) in &mut self.backups {
            if now > backup.moved_at + STUCK {
                tracing::info!(peer = %name, "the log does not get through its hub");
                backup.turn += 1;
                backup.detour_until = now + DETOUR;
            }
            let is_far_behind = backup.confirmed < self.best[0].1;
            let is_direct = is_far_behind || now < backup.detour_until || self.hubs.contains(name);
            let hub = (!is_direct).then(|| self.hubs[backup.turn % self.hubs.len()]);
            if backup.route.borrow().hub != hub {
                backup.route.send_replace(Route { hub, confirmed: backup.confirmed });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nine backups and three hubs. The log grows by a record each millisecond.
    struct Story {
        routes: Routes,
        streams: BTreeMap<Name, watch::Receiver<Route>>,
        ms: u64,
    }

    impl Story {
        fn begin() -> Self {
            let mut routes = Routes::default();
            let names = (0..9).map(|index| format!("n{index}").parse().unwrap());
            let streams = names.map(|name| (name, routes.add(Time::ZERO, name))).collect();
            let mut story = Self { routes, streams, ms: 0 };
            story.run(2000, |_, end| end);
            story
        }

        fn run(&mut self, ms: u64, confirmed: impl Fn(Name, u64) -> u64) {
            for _ in 0..ms / 10 {
                self.ms += 10;
                let confirmed = |name| Position(confirmed(name, self.ms));
                self.routes.update(Time::from_millis(self.ms), 3, Position(self.ms), confirmed);
            }
        }

        fn served_by(&self, hub: Option<Name>) -> Vec<Name> {
            let served = self.streams.iter().filter(|(_, route)| route.borrow().hub == hub);
            served.map(|(name, _)| *name).collect()
        }

        fn shares(&self) -> Vec<usize> {
            self.served_by(None).into_iter().map(|hub| self.served_by(Some(hub)).len()).collect()
        }
    }

    #[test]
    fn a_late_or_lost_hub_is_replaced() {
        let mut story = Story::begin();
        assert_eq!(story.shares(), [2, 2, 2]);
        let late = story.served_by(None)[0];
        story.run(100, |name, end| if name == late { end - 80 } else { end });
        assert!(!story.served_by(None).contains(&late));
        assert_eq!(story.shares(), [2, 2, 2]);

        story.streams.remove(&story.served_by(None)[0]);
        story.run(10, |_, end| end);
        assert_eq!((story.shares().len(), story.shares().iter().sum()), (3, 5));
    }

    #[test]
    fn a_backup_that_stands_still_takes_a_detour_and_then_another_hub() {
        let mut story = Story::begin();
        let hub = story.served_by(None)[0];
        let stuck = story.served_by(Some(hub))[0];
        story.run(700, |name, end| if name == stuck { 2000 } else { end });
        assert!(story.served_by(None).contains(&stuck));
        assert_eq!(story.streams[&stuck].borrow().confirmed, Position(2000));
        story.run(1000, |_, end| end);
        assert!(story.streams[&stuck].borrow().hub.is_some_and(|new| new != hub));
    }

    #[test]
    fn writes_go_on_when_every_hub_hangs() {
        let mut story = Story::begin();
        let hubs = story.served_by(None);
        story.run(700, |_, _| 2000);
        assert_eq!(story.served_by(None).len(), 9);
        story.run(1100, |name, end| if hubs.contains(&name) { 2000 } else { end });
        assert!(hubs.iter().all(|hub| story.served_by(Some(*hub)).is_empty()));
    }
}

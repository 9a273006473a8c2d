//! The rules of the cluster clock, with no I/O: readings of clocks go in, and a time comes out.
//!
//! The cluster clock runs by the monotonic clock, and wall clocks only steer it, as in
//! fault-tolerant clock synchronization. It steps forward to a time that a majority of them have
//! reached, and slews back, never stepping, when a majority have not reached its own. A majority is
//! at least two. So one wall clock cannot move it in either direction, and between two that
//! disagree it just runs on.
//!
//! The primary's cluster clock is the one that the log records, so backups follow that.

use std::collections::HashMap;

use abreast_replication::Name;
use serde::{Deserialize, Serialize};

/// A time or a duration, in microseconds.
pub(crate) type Micros = i64;

pub(crate) const MILLISECOND: Micros = 1000;
const SECOND: Micros = 1000 * MILLISECOND;

/// The most that the monotonic clock is believed to have advanced between two updates, since it
/// can jump too. The rest of a real pause counts once a peer's wall clock confirms it.
pub(crate) const MAX_STRIDE: Micros = SECOND;
/// How long a pause waits for that confirmation. After that it takes a majority, like any step.
const CONFIRMATION_WAIT: Micros = 5 * SECOND;
/// A peer that has been silent for this long has no vote.
const MAX_SILENCE: Micros = SECOND;
/// Clocks within this of each other are not reported. No message to a fresh backup takes longer.
pub(crate) const MAX_SKEW: Micros = 2 * SECOND;
/// A smaller lead is left alone.
const JITTER: Micros = 10 * MILLISECOND;
/// Slewing drops one part in this many of the time that passes, so TTLs last that much longer.
const SLEW_DIVISOR: Micros = 10;
/// A greater lead would stretch TTLs for too long, and is left to an operator.
const MAX_SLEW: Micros = 60 * SECOND;

/// One node's own clocks, at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LocalClocks {
    pub(crate) monotonic: Micros,
    pub(crate) wall: Micros,
}

/// What a node says of its clocks, with each message to a peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    wall: Micros,
    /// Its cluster clock, in the log's time.
    cluster: Micros,
    /// The log's time less the time of day. None until its clock has been checked against another.
    offset: Option<Micros>,
    is_primary: bool,
}

impl Reading {
    /// The time of day by the cluster clock.
    pub(crate) fn time_of_day(&self) -> Option<Micros> {
        Some(self.cluster - self.offset?)
    }

    /// How far the wall clock is ahead of the cluster clock.
    pub(crate) fn skew(&self) -> Option<Micros> {
        Some(self.wall - self.time_of_day()?)
    }

    fn after(self, elapsed: Micros) -> Self {
        Self { wall: self.wall + elapsed, cluster: self.cluster + elapsed, ..self }
    }
}

/// What the end of this node's log says of time, and whether the node serves as primary.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogState {
    pub(crate) time: Micros,
    pub(crate) offset: Micros,
    pub(crate) is_primary: bool,
}

/// One node's cluster clock.
#[derive(Debug)]
pub(crate) struct Agreement {
    /// As of the last update.
    local: LocalClocks,
    time: Micros,
    offset: Option<Micros>,
    log: LogState,
    /// After a pause: the time less the monotonic clock if the pause was real, and when it ended.
    pause: Option<(Micros, Micros)>,
    /// Each peer's last reading, and when it came. It has been on the network for an unknown time,
    /// so it can only make that peer's clocks seem behind, which is the safe side.
    heard: HashMap<Name, (Reading, Micros)>,
}

impl Agreement {
    /// It starts from the log's time, and takes this node's wall clock for no more than one vote.
    pub(crate) fn new(local: LocalClocks, log: LogState) -> Self {
        Self { local, time: log.time, offset: None, log, pause: None, heard: HashMap::new() }
    }

    /// The log's time, as of the last update.
    pub(crate) fn time(&self) -> Micros {
        self.time
    }

    pub(crate) fn reading(&self) -> Reading {
        let (wall, is_primary) = (self.local.wall, self.log.is_primary);
        Reading { wall, cluster: self.time, offset: self.offset, is_primary }
    }

    pub(crate) fn reading_of(&self, peer: Name) -> Option<Reading> {
        self.heard.get(&peer).map(|(reading, _)| *reading)
    }

    pub(crate) fn hear(&mut self, local: LocalClocks, from: Name, reading: Reading) {
        self.heard.insert(from, (reading, local.monotonic));
        self.update(local);
    }

    pub(crate) fn note_log(&mut self, local: LocalClocks, log: LogState) {
        self.log = log;
        self.update(local);
    }

    pub(crate) fn update(&mut self, local: LocalClocks) {
        let elapsed = self.advance(local);
        let primary = self.peers().filter(|peer| peer.is_primary).max_by_key(|peer| peer.cluster);
        if let Some(primary) = primary.filter(|_| !self.log.is_primary) {
            self.offset = primary.offset;
            if self.time > primary.cluster + MAX_SKEW {
                // Nothing was logged by this clock, so it may go back.
                self.time = primary.cluster;
            }
            self.steer(primary.cluster, primary.cluster, elapsed);
        } else if let Some((earliest, latest)) = self.agreed_range() {
            self.offset = Some(self.log.offset);
            // Between primaries, a node that has just started takes over a clock that kept running.
            let running = self.peers().map(|peer| peer.cluster).filter(|_| !self.log.is_primary);
            let earliest = running.fold(earliest, Micros::max);
            // A slow network makes every peer seem behind, so slewing needs this node's vote too,
            // unless its wall clock is plainly wrong.
            let own = local.wall + self.log.offset;
            let latest = if own < self.time + MAX_SKEW { latest.max(own) } else { latest };
            self.steer(earliest, latest, elapsed);
        }
        self.time = self.time.max(self.log.time);
    }

    /// How far this clock is ahead of a majority of the wall clocks, if that is worth reporting.
    pub(crate) fn excess(&self) -> Option<Micros> {
        let (_, latest) = self.agreed_range()?;
        Some(self.time - latest).filter(|excess| *excess > MAX_SKEW)
    }

    /// Runs on by the monotonic clock, and returns the time that has passed for certain.
    fn advance(&mut self, local: LocalClocks) -> Micros {
        let stride = local.monotonic - self.local.monotonic;
        if stride > MAX_STRIDE {
            self.pause = Some((self.time - self.local.monotonic, local.monotonic));
        }
        let elapsed = stride.clamp(0, MAX_STRIDE);
        (self.local, self.time) = (local, self.time + elapsed);
        self.heard.retain(|_, (_, at)| (0..MAX_SILENCE).contains(&(local.monotonic - *at)));
        self.pause.take_if(|(_, ended)| local.monotonic - *ended > CONFIRMATION_WAIT);
        // One peer must do, since one is enough for a lease. The others' readings may be old ones
        // that waited in a socket.
        let witnessed = self.peers().map(|peer| peer.wall + self.log.offset).max();
        if let Some(((origin, _), witnessed)) = self.pause.zip(witnessed) {
            self.time = self.time.max(witnessed.min(local.monotonic + origin));
        }
        elapsed
    }

    fn steer(&mut self, earliest: Micros, latest: Micros, elapsed: Micros) {
        if (JITTER..MAX_SLEW).contains(&(self.time - latest)) {
            self.time -= elapsed / SLEW_DIVISOR;
        }
        self.time = self.time.max(earliest);
    }

    /// In the log's time, the latest that a majority of wall clocks have reached, and the earliest
    /// that a majority have not passed. One wrong clock cannot put the true time outside this.
    fn agreed_range(&self) -> Option<(Micros, Micros)> {
        let walls = self.peers().map(|peer| peer.wall).chain([self.local.wall]);
        let mut walls: Vec<Micros> = walls.map(|wall| wall + self.log.offset).collect();
        walls.sort_unstable();
        let majority = (walls.len() / 2 + 1).max(2);
        Some((walls[walls.len().checked_sub(majority)?], walls[majority - 1]))
    }

    /// What the peers' clocks read now.
    fn peers(&self) -> impl Iterator<Item = Reading> {
        self.heard.values().map(|(reading, at)| reading.after(self.local.monotonic - at))
    }
}

#[cfg(test)]
mod tests;

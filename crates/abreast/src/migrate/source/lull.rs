//! Tells from a replica's counters alone that its master has nothing queued for it.
//!
//! A link with a queue either stalls or delivers full packets, whatever commands are in them. So silence
//! shows nothing, and nor does the absence of writes. What does is *news*: whole commands that are less than
//! a packet, such as a ping, with no bulk for a while before them, and neither bulk nor a write after them.
//!
//! This leaves out a link that delays everything by seconds. To a replica, that looks like a prompt one.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::ensure;

use super::Offset;

/// A master pings its replicas every 10 s, unless it is set up otherwise.
const PATIENCE: Duration = Duration::from_secs(15);
/// How long the link must be calm on each side of the news.
const CALM: Duration = Duration::from_secs(1);
/// A full packet has more than this on any usual network.
const PACKET_BYTES: u64 = 1024;

/// What a replica has had from its master.
pub(super) struct Intake {
    /// The end of the last whole command.
    pub(super) applied: Offset,
    /// The end of all the bytes. Redis 6 may not tell it.
    pub(super) read: Option<u64>,
    /// Moves with each write, but not with pings or messages.
    pub(super) changes: Option<u64>,
}

pub(super) struct Lull {
    last: Intake,
    began: Instant,
    moved: Instant,
    /// When the link last may have had a queue.
    bulk: Instant,
    /// The first news since then, or the last write if that is later.
    news: Option<Instant>,
}

impl Lull {
    pub(super) fn new(first: Intake, now: Instant) -> Self {
        Self { last: first, began: now, moved: now, bulk: now, news: None }
    }

    /// Takes what the replica said at some moment of `time`. Returns its offset, once that is the end.
    pub(super) fn observe(
        &mut self,
        intake: Intake,
        time: Range<Instant>,
    ) -> anyhow::Result<Option<Offset>> {
        let before = std::mem::replace(&mut self.last, intake);
        let Intake { applied, read, changes } = &self.last;
        let has_moved = *applied != before.applied;
        let is_write = has_moved && (changes.is_none() || *changes != before.changes);
        let is_bulk = applied.bytes.abs_diff(before.applied.bytes) > PACKET_BYTES
            || *read > Some(applied.bytes);
        if has_moved || is_bulk {
            self.moved = time.end;
        }
        if is_bulk {
            (self.bulk, self.news) = (time.end, None);
        } else if has_moved && time.start >= self.bulk + CALM && (is_write || self.news.is_none()) {
            self.news = Some(time.end);
        }
        ensure!(time.start < self.moved + PATIENCE, "that master has fallen silent");
        if time.start > self.began + PATIENCE {
            ensure!(!is_write, "that master is still sending writes");
            ensure!(
                !is_bulk,
                "that master is still sending so much that writes may be queued behind it"
            );
        }
        // Without `read`, only a command's end shows that no large one was coming in meanwhile.
        let is_calm =
            (read.is_some() || has_moved) && self.news.is_some_and(|it| time.start >= it + CALM);
        Ok(is_calm.then(|| applied.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PING: (u64, u64) = (14, 0);
    const NOTHING: (u64, u64) = (0, 0);

    /// The tenth of a second at which the lull is found, if `link` gives the bytes and the writes of each.
    fn end(tells_read: bool, link: impl Fn(u32) -> (u64, u64)) -> Option<u32> {
        let intake = |(bytes, changes)| Intake {
            applied: Offset { history: String::new(), bytes },
            read: tells_read.then_some(bytes),
            changes: Some(changes),
        };
        let (began, mut sum) = (Instant::now(), NOTHING);
        let mut lull = Lull::new(intake(sum), began);
        for tick in 1..1000 {
            let now = began + tick * Duration::from_millis(100);
            sum = (sum.0 + link(tick).0, sum.1 + link(tick).1);
            if lull.observe(intake(sum), now..now).ok()?.is_some() {
                return Some(tick);
            }
        }
        panic!("it neither ends nor gives up");
    }

    fn every(ticks: u32, delivery: (u64, u64)) -> impl Fn(u32) -> (u64, u64) {
        move |tick| if tick % ticks == 0 { delivery } else { NOTHING }
    }

    #[test]
    fn pings_light_messages_and_rare_expiries_show_the_end() {
        assert_eq!(end(true, every(100, PING)), Some(110));
        assert_eq!(end(true, every(10, PING)), Some(20));
        assert_eq!(end(true, every(1, (150, 0))), Some(20));
        assert_eq!(end(true, every(15, (30, 1))), Some(25));
    }

    #[test]
    fn silence_bulk_and_steady_writes_do_not() {
        assert_eq!(end(true, |_| NOTHING), None);
        assert_eq!(end(true, every(1, (1448, 0))), None);
        assert_eq!(end(true, every(40, (1448, 0))), None);
        assert_eq!(end(true, every(5, (30, 1))), None);
    }

    #[test]
    fn the_tail_of_a_burst_is_no_news() {
        let burst = |tick| match tick {
            20 => (9000, 0),
            21 => PING,
            _ => NOTHING,
        };
        assert_eq!(end(true, burst), None);
    }

    #[test]
    fn a_replica_that_hides_half_read_commands_needs_news_twice() {
        assert_eq!(end(false, every(100, PING)), Some(200));
        assert_eq!(end(false, |tick| if tick == 20 { PING } else { NOTHING }), None);
    }
}

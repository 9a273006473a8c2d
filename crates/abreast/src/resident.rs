//! Holds the process's resident memory to a bound, 1.1 × `--memory` + 200 MiB, by feedback.
//!
//! The store counts the bytes that it asks the allocator for, and leaves a fixed allowance for the
//! rest: buffers, stacks and fragmentation. Ordinary loads stay within the bound that way, and nothing
//! here affects them. Large requests, a backlog of log or an unusual mix of sizes may not.
//!
//! So a controller reads the resident size from the kernel. While that is near the bound, it raises the
//! *pressure*, which is the share of its cache that the store gives up, and has the allocator *purge*:
//! give its free pages back. Further below, the pressure slowly fades.
//!
//! Writers can outrun that. So closer still to the bound they wait, and so does replay, while the
//! controller hurries. They wait only while the pressure can rise, and so never for ever.
//!
//! A purge is a last resort. It breaks up huge pages, and what it gives back has to be
//! [touched again](crate::allocator), which on a large node at full load slows requests for seconds.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_budget::Budget;
use abreast_cluster::Node;

use crate::{allocator, machine};

/// Writers can add several mebibytes in this time.
const POLL: Duration = Duration::from_millis(10);
/// How much the pressure rises in one poll. Eviction keeps up with that, whereas after a jump
/// nothing could be cached.
const RISE: f64 = 0.0005;
/// It falls more slowly, so that a load which needs a smaller cache is seldom purged.
const FALL: f64 = RISE / 20.0;
/// While writers wait, it rises in each poll by at least the share of `--memory` that this is.
const HURRIED_RISE_BYTES: u64 = 4 << 20;
/// If a purge was not enough, eviction needs about this long to free more.
const PURGE_INTERVAL: Duration = Duration::from_secs(5);
/// While writers wait, purges may take one part in this many of the time.
const HURRIED_PURGE_SHARE: u32 = 4;
/// Writers wait this far below the bound, since what they have already written is yet to be copied.
const MARGIN: u64 = 64 << 20;

/// Starts the controller for a `node` that may use `memory` bytes, and its clients their `budget`.
pub(crate) fn start(node: Arc<Node>, memory: u64, budget: &'static Budget) -> io::Result<()> {
    let control = move || {
        let mut controller = Controller { memory, pressure: 0.0 };
        let (mut last_purge, mut purge_took) = (Instant::now(), Duration::ZERO);
        while let Some(resident) = machine::resident_memory() {
            let had_pressure = controller.pressure > 0.0;
            let level = controller.poll(resident, budget.used() as u64);
            if had_pressure || level != Level::Below {
                node.note_memory_pressure(controller.pressure, level == Level::Full);
            }
            let interval = match level {
                Level::Below => Duration::MAX,
                Level::Near => PURGE_INTERVAL,
                Level::Full => purge_took * (HURRIED_PURGE_SHARE - 1),
            };
            if last_purge.elapsed() > interval {
                let began = Instant::now();
                allocator::purge();
                (last_purge, purge_took) = (Instant::now(), began.elapsed());
            }
            std::thread::sleep(POLL);
        }
        tracing::warn!("this node cannot read its resident memory, and may go over --memory");
    };
    std::thread::Builder::new().name("resident".into()).spawn(control).map(drop)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Level {
    Below,
    /// The cache shrinks, and nobody waits.
    Near,
    /// Writers wait while the cache shrinks.
    Full,
}

struct Controller {
    memory: u64,
    pressure: f64,
}

impl Controller {
    /// What `clients` hold comes on top of the bound. It costs cache, but makes no writer wait.
    fn poll(&mut self, resident: u64, clients: u64) -> Level {
        let memory = self.memory;
        let full = memory + memory / 10 + (200 << 20) - MARGIN;
        let (level, change) = if resident.saturating_sub(clients) > full && self.pressure < 1.0 {
            (Level::Full, RISE.max(HURRIED_RISE_BYTES as f64 / memory as f64))
        } else if resident > full - memory / 100 {
            (Level::Near, RISE)
        } else {
            (Level::Below, -FALL)
        };
        self.pressure = (self.pressure + change).clamp(0.0, 1.0);
        level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pressure on a node of 1 GiB after each spell, of so many seconds at so many mebibytes.
    fn pressures<const N: usize>(spells: [(u64, u64); N]) -> [f64; N] {
        let mut controller = Controller { memory: 1 << 30, pressure: 0.0 };
        spells.map(|(seconds, resident_mib)| {
            for _ in 0..seconds * 1000 / POLL.as_millis() as u64 {
                controller.poll(resident_mib << 20, 0);
            }
            controller.pressure
        })
    }

    /// A few requests of 20 MB once left a node at 1,251 MiB, with 30% less cache for good.
    #[test]
    fn the_cache_shrinks_only_at_the_bound_and_comes_back() {
        assert_eq!(pressures([(3600, 1251), (30, 1326), (420, 1251)]), [0.0, 1.0, 0.0]);
    }

    /// As when values grow: new ones need fresh pages, while those of the old size empty slowly. Writers
    /// add 500 MiB a second, and the process gets back half of what the cache gives up.
    #[test]
    fn writers_cannot_outrun_it() {
        let mut controller = Controller { memory: 1 << 30, pressure: 0.0 };
        let (mut grown_mib, step_mib) = (0.0, 500.0 * POLL.as_secs_f64());
        for _ in 0..10_000 {
            let resident_mib = 1200.0 + grown_mib - controller.pressure * 270.0;
            assert!(resident_mib < 1326.0);
            if controller.poll((resident_mib as u64) << 20, 0) != Level::Full {
                grown_mib = f64::min(grown_mib + step_mib, 300.0);
            }
        }
        assert_eq!(grown_mib, 300.0);
    }

    #[test]
    fn writers_wait_only_while_the_cache_can_shrink_and_never_for_clients() {
        let waits = |clients| {
            let mut controller = Controller { memory: 1 << 30, pressure: 0.0 };
            let polls = (0..6000).filter(|_| controller.poll(1500 << 20, clients) == Level::Full);
            POLL * polls.count() as u32
        };
        assert!(waits(0) < Duration::from_secs(3));
        assert_eq!(waits(300 << 20), Duration::ZERO);
    }
}

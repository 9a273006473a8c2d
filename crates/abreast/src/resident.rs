//! Holds the process's resident memory to a bound, 1.1 × `--memory` + 200 MiB, by feedback.
//!
//! The store counts the bytes that it asks the allocator for, and leaves a fixed allowance for the
//! rest: buffers, stacks and fragmentation. Ordinary loads stay within the bound that way, and nothing
//! here affects them. Large requests, a backlog of log or an unusual mix of sizes may not.
//!
//! So a controller reads the resident size from the kernel. While that is at the bound, it raises the
//! *pressure*, which is the share of its cache that the store gives up, and has the allocator *purge*:
//! give its free pages back. Below the bound, the pressure slowly fades.
//!
//! A purge is a last resort. It breaks up huge pages, and what it gives back has to be
//! [touched again](crate::allocator), which on a large node at full load slows requests for seconds.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_cluster::Node;

use crate::{allocator, machine};

const POLL: Duration = Duration::from_millis(100);
/// How much the pressure rises in one poll. Eviction keeps up with that, whereas after a jump
/// writers would be held back and nothing could be cached.
const RISE: f64 = 0.005;
/// It falls more slowly, so that a load which needs a smaller cache is seldom purged.
const FALL: f64 = RISE / 20.0;
/// If a purge was not enough, eviction needs about this long to free more.
const PURGE_INTERVAL: Duration = Duration::from_secs(5);

/// Starts the controller for a `node` that may use `memory` bytes.
pub(crate) fn start(node: Arc<Node>, memory: u64) -> io::Result<()> {
    let control = move || {
        let (mut pressure, mut last_purge) = (0.0, Instant::now());
        while let Some(resident) = machine::resident_memory() {
            let is_at_bound = is_at_bound(resident, memory);
            pressure = next_pressure(pressure, is_at_bound);
            node.note_memory_pressure(pressure);
            if is_at_bound && last_purge.elapsed() > PURGE_INTERVAL {
                allocator::purge();
                last_purge = Instant::now();
            }
            std::thread::sleep(POLL);
        }
        tracing::warn!("this node cannot read its resident memory, and may go over --memory");
    };
    std::thread::Builder::new().name("resident".into()).spawn(control).map(drop)
}

/// The margin is for what a node grows by between two polls.
fn is_at_bound(resident: u64, memory: u64) -> bool {
    const MARGIN: u64 = 32 << 20;
    resident + MARGIN > memory + memory / 10 + (200 << 20)
}

fn next_pressure(pressure: f64, is_at_bound: bool) -> f64 {
    (pressure + if is_at_bound { RISE } else { -FALL }).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pressure on a node of 1 GiB after each spell, of so many seconds at so many mebibytes.
    fn pressures<const N: usize>(spells: [(u64, u64); N]) -> [f64; N] {
        let mut pressure = 0.0;
        spells.map(|(seconds, resident_mib)| {
            for _ in 0..seconds * 1000 / POLL.as_millis() as u64 {
                pressure = next_pressure(pressure, is_at_bound(resident_mib << 20, 1 << 30));
            }
            pressure
        })
    }

    /// A few requests of 20 MB once left a node at 1,251 MiB, with 30% less cache for good.
    #[test]
    fn the_cache_shrinks_only_at_the_bound_and_comes_back() {
        assert_eq!(pressures([(3600, 1251), (30, 1326), (420, 1251)]), [0.0, 1.0, 0.0]);
    }
}

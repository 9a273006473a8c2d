//! Keeps the process's resident memory near `--memory`, by feedback.
//!
//! The store counts the bytes that it asks the allocator for, and leaves a fixed allowance for the
//! rest: buffers, stacks and fragmentation. That suits ordinary loads, but not large requests, a backlog
//! of log, or every mix of sizes. So a controller reads the resident size from the kernel, and tells the
//! store how much of its cache to give up. It acts in the band from `--memory` + 100 MiB to
//! 1.1 × `--memory` + 200 MiB:
//!
//! | how far into the band | the *pressure*, which is the square of that | |
//! | --- | --- | --- |
//! | two fifths | a sixth | the allocator also *purges* once a minute: it gives its free pages back |
//! | three quarters | over a half | it purges every few seconds |
//! | all the way | 1: the cache is as small as it gets | |
//!
//! Evicting need not lower the resident size, but it stops the growth, since new objects then fit into
//! what was freed. So a steady load settles early in the band, where no page is given back only to be
//! [touched again](crate::allocator). A purge is for what a burst leaves behind, which would otherwise
//! keep the cache small for ever.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_cluster::Node;

use crate::{allocator, machine};

/// Even the smallest node needs about this much beside its cache.
const ALLOWANCE: u64 = 100 << 20;
const POLL: Duration = Duration::from_millis(100);
/// The most that the pressure moves in one poll. Eviction keeps up with that, whereas after a jump
/// writers would be held back and nothing could be cached.
const MAX_STEP: f64 = 0.005;
/// Above each excess, the time between purges. If a purge was not enough, eviction needs a few
/// seconds to free more. Lower in the band there is no hurry.
const PURGE_INTERVALS: [(f64, Duration); 2] =
    [(0.75, Duration::from_secs(5)), (0.4, Duration::from_secs(60))];

/// Starts the controller for a `node` that may use `memory` bytes.
pub(crate) fn start(node: Arc<Node>, memory: u64) -> io::Result<()> {
    let control = move || {
        let (mut pressure, mut last_purge) = (0.0, Instant::now());
        while let Some(resident) = machine::resident_memory() {
            let excess = excess(resident, memory);
            pressure += (excess * excess - pressure).clamp(-MAX_STEP, MAX_STEP);
            node.note_memory_pressure(pressure);
            if is_purge_due(excess, last_purge.elapsed()) {
                allocator::purge();
                last_purge = Instant::now();
            }
            std::thread::sleep(POLL);
        }
        tracing::warn!("this node cannot read its resident memory, and may go over --memory");
    };
    std::thread::Builder::new().name("resident".into()).spawn(control).map(drop)
}

fn is_purge_due(excess: f64, since_last: Duration) -> bool {
    PURGE_INTERVALS.iter().any(|&(above, interval)| excess > above && since_last > interval)
}

/// Where `resident` lies in the band, from 0 to 1.
fn excess(resident: u64, memory: u64) -> f64 {
    let band = memory / 10 + ALLOWANCE;
    (resident.saturating_sub(memory + ALLOWANCE) as f64 / band as f64).min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A few requests of 20 MB left a full node of 1 GiB at 1,251 MiB, with 30% less cache for good.
    #[test]
    fn what_a_moderate_burst_leaves_is_purged_in_the_end() {
        let is_due = |resident_mib: u64, seconds| {
            is_purge_due(excess(resident_mib << 20, 1 << 30), Duration::from_secs(seconds))
        };
        assert!(is_due(1251, 61) && !is_due(1251, 10));
        assert!(!is_due(1152, 3600), "a steady load is left alone");
    }
}

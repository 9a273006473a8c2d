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
//! | a half | a quarter | |
//! | three quarters | over a half | the allocator also *purges*: it gives its free pages back |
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
const PURGE_ABOVE: f64 = 0.75;
/// If a purge was not enough, eviction needs about this long to free more.
const PURGE_INTERVAL: Duration = Duration::from_secs(5);

/// Starts the controller for a `node` that may use `memory` bytes.
pub(crate) fn start(node: Arc<Node>, memory: u64) -> io::Result<()> {
    let control = move || {
        let (mut pressure, mut last_purge) = (0.0, Instant::now());
        while let Some(resident) = machine::resident_memory() {
            let excess = excess(resident, memory);
            pressure += (excess * excess - pressure).clamp(-MAX_STEP, MAX_STEP);
            node.note_memory_pressure(pressure);
            if excess > PURGE_ABOVE && last_purge.elapsed() > PURGE_INTERVAL {
                allocator::purge();
                last_purge = Instant::now();
            }
            std::thread::sleep(POLL);
        }
        tracing::warn!("this node cannot read its resident memory, and may go over --memory");
    };
    std::thread::Builder::new().name("resident".into()).spawn(control).map(drop)
}

/// Where `resident` lies in the band, from 0 to 1.
fn excess(resident: u64, memory: u64) -> f64 {
    let band = memory / 10 + ALLOWANCE;
    (resident.saturating_sub(memory + ALLOWANCE) as f64 / band as f64).min(1.0)
}

//! Notices a worker that is stuck, and with it all of its connections.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use abreast_cluster::Node;

use crate::net::inbox::Inbox;

const INTERVAL: Duration = Duration::from_millis(500);
/// Ten seconds' worth. It counts looks instead of reading the clock, so that a pause of the whole
/// process is not held against a worker.
const STUCK_AFTER_LOOKS: u32 = 20;

/// Tells `node`, for as long as the process runs, whether any of the `workers` is stuck.
pub(super) fn start(node: Arc<Node>, workers: Vec<Arc<Inbox>>) -> io::Result<()> {
    let mut watches = vec![Watch::default(); workers.len()];
    let watch = move || {
        loop {
            std::thread::sleep(INTERVAL);
            let mut is_stuck = false;
            for (watch, worker) in watches.iter_mut().zip(&workers) {
                is_stuck |= watch.look(worker.steps.load(Relaxed));
                // One that only has nothing to do then takes a step.
                if watch.vain_looks > 0 {
                    worker.ring();
                }
            }
            if is_stuck && !node.are_clients_stuck() {
                tracing::error!("a thread that serves clients has been stuck for 10 s");
            }
            node.set_clients_stuck(is_stuck);
        }
    };
    std::thread::Builder::new().name("watchdog".into()).spawn(watch).map(drop)
}

#[derive(Clone, Copy, Default)]
struct Watch {
    steps: u64,
    vain_looks: u32,
}

impl Watch {
    /// Says whether the worker is stuck.
    fn look(&mut self, steps: u64) -> bool {
        let is_well = std::mem::replace(&mut self.steps, steps) != steps;
        self.vain_looks = if is_well { 0 } else { self.vain_looks.saturating_add(1) };
        self.vain_looks >= STUCK_AFTER_LOOKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_is_stuck_only_while_it_has_long_taken_no_step() {
        let mut watch = Watch::default();
        assert!(!(0..=500).any(|look| watch.look(look / 5)));
        assert_eq!((1..100).find(|_| watch.look(100)), Some(STUCK_AFTER_LOOKS));
        assert!(!watch.look(101));
    }
}

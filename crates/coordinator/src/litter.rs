//! Keeps old watermarks from filling etcd, which would leave the cluster with no failover.
//!
//! etcd keeps every version of a key until it is compacted, and a primary may raise the watermark with
//! each commit. A compaction takes the history of all etcd's users, and a node cannot tell whether there
//! are others, since a proxy may hide them. So it compacts only an etcd that is said to be dedicated.
//!
//! In any etcd, watermarks are spaced out as old ones pile up. Each then covers more writes, which
//! wait longer. They are never refused, since a write that has no other witness needs one.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use etcd_client::{Client, Error, GetOptions};

use crate::TIMEOUT;

/// Watermarks are counted in lots of this many.
const LOT: u64 = 1000;
/// So many lots take about 75 MB. An etcd that compacts every five minutes keeps half as many.
const FREE_LOTS: u32 = 500;
/// The time between two watermarks at twice as many, and beyond. A write waits 500 ms for its witness.
const WIDEST_SPACING: Duration = Duration::from_millis(100);
/// While they are spaced out, how often to ask whether etcd has been compacted.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// The code that gRPC has for a revision that is compacted.
const OUT_OF_RANGE: i32 = 11;

/// The old watermarks that this client has left in etcd.
#[derive(Clone)]
pub(crate) struct Litter {
    may_compact: bool,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    written: u64,
    written_at: Option<Instant>,
    looked_at: Option<Instant>,
    /// The last revision of each lot that may still be there, oldest first.
    lots: VecDeque<i64>,
}

impl State {
    fn spacing(&self) -> Duration {
        let lots = u32::try_from(self.lots.len()).unwrap_or(u32::MAX);
        WIDEST_SPACING * lots.saturating_sub(FREE_LOTS).min(FREE_LOTS) / FREE_LOTS
    }

    /// Notes a watermark, and says whether it is time to look at etcd's history.
    fn add(&mut self, revision: i64, now: Instant) -> bool {
        (self.written, self.written_at) = (self.written + 1, Some(now));
        let ends_lot = self.written.is_multiple_of(LOT);
        self.lots.extend(ends_lot.then_some(revision));
        let is_overdue = self.looked_at.is_none_or(|at| now - at >= LOOK_INTERVAL);
        let looks = ends_lot || is_overdue && !self.spacing().is_zero();
        self.looked_at = looks.then_some(now).or(self.looked_at);
        looks
    }
}

impl Litter {
    pub(crate) fn new(may_compact: bool) -> Self {
        Self { may_compact, state: Arc::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under it")
    }

    /// When the next watermark is due, if so many old ones are left that they are spaced out.
    pub(crate) fn next_due(&self) -> Option<Instant> {
        let state = self.state();
        let spacing = Some(state.spacing()).filter(|spacing| !spacing.is_zero())?;
        Some(state.written_at? + spacing)
    }

    /// Notes that `key` was written at `revision`. Now and then it tidies up, in the background.
    pub(crate) fn add(&self, client: &Client, key: &str, revision: i64) {
        if self.state().add(revision, Instant::now()) {
            let tidy = self.clone().tidy(client.clone(), key.to_owned(), revision);
            tokio::spawn(tokio::time::timeout(TIMEOUT, tidy));
        }
    }

    async fn tidy(self, mut client: Client, key: String, revision: i64) {
        if self.may_compact {
            // If this user may not, the lots pile up as in any other etcd.
            let _ = client.compact(revision, None).await;
        }
        let oldest_lot = || self.state().lots.front().copied();
        while let Some(lot) = oldest_lot() {
            match client.get(&*key, Some(GetOptions::new().with_revision(lot))).await {
                Err(Error::GRpcStatus(status)) if i32::from(status.code()) == OUT_OF_RANGE => {
                    self.state().lots.retain(|later| *later != lot);
                }
                _ => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_etcd_that_never_compacts_gets_ever_fewer_watermarks_but_always_in_time() {
        let (litter, start) = (Litter::new(false), Instant::now());
        let (mut now, mut looks) = (start, 0);
        let mut written_by = |seconds| {
            while now < start + Duration::from_secs(seconds) {
                looks += u64::from(litter.state().add(0, now));
                let next = litter.next_due().unwrap_or(now).max(now + Duration::from_millis(1));
                assert!(next - now <= WIDEST_SPACING);
                now = next;
            }
            let is_spaced = litter.next_due().is_some();
            (litter.state().written, is_spaced)
        };
        assert_eq!(written_by(400), (400_000, false));
        let (in_an_hour, is_spaced) = written_by(3600);
        assert!(is_spaced && (600_000..700_000).contains(&in_an_hour), "{in_an_hour}");
        let in_a_day = written_by(86_400).0;
        assert_eq!(written_by(87_400).0 - in_a_day, 10_000);
        assert!(
            (80_000..90_000).contains(&looks),
            "a compaction is noticed within a second: {looks}"
        );

        litter.state().lots.clear();
        assert_eq!(litter.next_due(), None);
    }
}

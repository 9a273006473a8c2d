//! Keeps old watermarks from filling etcd, which would leave the cluster with no failover.
//!
//! etcd keeps every version of a key until it is compacted, and a primary may raise the watermark with
//! each commit. An etcd that holds only Abreast's keys is compacted from here. Other users may need
//! their history, so a shared one is left to its operator, and gets only so many versions meanwhile.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use etcd_client::{Client, Error, GetOptions};

use crate::TIMEOUT;

/// Watermarks are counted in lots of this many.
const LOT: u64 = 1000;
/// So many lots take about 150 MB.
const MAX_LOTS: usize = 1000;
/// Beyond that, the least time between two watermarks.
const SPARING_INTERVAL: Duration = Duration::from_secs(1);
/// The ranges of keys on either side of `/abreast/`.
const OTHERS_KEYS: [(&str, &str); 2] = [("\0", "/abreast/"), ("/abreast0", "\0")];
/// The code that gRPC has for a revision that is compacted.
const OUT_OF_RANGE: i32 = 11;

/// The old watermarks that this client has left in etcd.
#[derive(Clone, Default)]
pub(crate) struct Litter(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    written: u64,
    written_at: Option<Instant>,
    /// The last revision of each lot that may still be there, oldest first.
    lots: VecDeque<i64>,
    is_shared: bool,
}

impl Litter {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under it")
    }

    pub(crate) fn allows_more(&self) -> bool {
        let state = self.state();
        state.lots.len() < MAX_LOTS
            || state.written_at.is_none_or(|at| at.elapsed() >= SPARING_INTERVAL)
    }

    /// Notes that `key` was written at `revision`. Now and then it tidies up, in the background.
    pub(crate) fn add(&self, client: &Client, key: &str, revision: i64) {
        let mut state = self.state();
        (state.written, state.written_at) = (state.written + 1, Some(Instant::now()));
        let ends_lot = state.written.is_multiple_of(LOT);
        state.lots.extend(ends_lot.then_some(revision));
        if ends_lot || state.lots.len() >= MAX_LOTS {
            let tidy = self.clone().tidy(client.clone(), key.to_owned(), revision);
            tokio::spawn(tokio::time::timeout(TIMEOUT, tidy));
        }
    }

    async fn tidy(self, mut client: Client, key: String, revision: i64) {
        // A user that may not look at other keys, or compact, is as good as one of a shared etcd.
        let _ = self.compact_unless_shared(&mut client, revision).await;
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

    async fn compact_unless_shared(&self, client: &mut Client, revision: i64) -> Result<(), Error> {
        for (from, to) in OTHERS_KEYS {
            let any = GetOptions::new().with_range(to).with_count_only();
            let is_shared = self.state().is_shared;
            if is_shared || client.get(from, Some(any)).await?.count() > 0 {
                self.state().is_shared = true;
                return Ok(());
            }
        }
        client.compact(revision, None).await.map(drop)
    }
}

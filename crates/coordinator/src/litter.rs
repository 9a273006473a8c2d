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
/// Another user's keys may come and go, so etcd counts as shared for this many looks after the last.
const LOOKS_AFTER_SHARING: u32 = 5;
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
    /// The key of another user that was last found.
    others_key: Option<Vec<u8>>,
    /// How many more looks must find no such key.
    looks_due: u32,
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
        let known = self.state().others_key.clone();
        let found = find_others_key(client, known).await?;
        let is_shared = {
            let mut state = self.state();
            let looks_due = if found.is_some() { LOOKS_AFTER_SHARING + 1 } else { state.looks_due };
            (state.others_key, state.looks_due) = (found, looks_due.saturating_sub(1));
            looks_due > 0
        };
        if is_shared { Ok(()) } else { client.compact(revision, None).await.map(drop) }
    }
}

/// Any key outside `/abreast/`. The `known` one is tried first, since etcd counts all those of a range.
async fn find_others_key(
    client: &mut Client,
    known: Option<Vec<u8>>,
) -> Result<Option<Vec<u8>>, Error> {
    let ranges = OTHERS_KEYS.map(|(from, to)| (Vec::from(from), GetOptions::new().with_range(to)));
    for (key, options) in known.map(|key| (key, GetOptions::new())).into_iter().chain(ranges) {
        let answer = client.get(key, Some(options.with_keys_only().with_limit(1))).await?;
        if let Some(found) = answer.kvs().first() {
            return Ok(Some(found.key().to_vec()));
        }
    }
    Ok(None)
}

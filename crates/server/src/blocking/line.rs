//! The order of the blocking commands that have come during a lapse of the lease, up to their first attempts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Server;
use crate::client::registry::Entry;

/// How long a place can hold others up, should its connection be stuck. No lapse is waited out for so long.
const PLACE_LIFE: Duration = Duration::from_secs(3);

/// When a command joined the line, and its client's id.
type Rank = (Instant, u64);

#[derive(Default)]
pub(crate) struct LapseLine(Mutex<BTreeMap<Rank, Arc<Entry>>>);

impl LapseLine {
    /// Whether a command must let others go first. One that has no place comes after all that have.
    pub(crate) fn has_any_before(&self, place: Option<&Place>) -> bool {
        let line = self.0.lock();
        let last = match place {
            Some(place) => line.range(..place.rank).next_back(),
            None => line.last_key_value(),
        };
        last.is_some_and(|((since, _), _)| since.elapsed() < PLACE_LIFE)
    }
}

/// A command's place in the line. Dropping it wakes the next.
pub(crate) struct Place {
    server: Arc<Server>,
    rank: Rank,
}

impl Place {
    pub(crate) fn new(server: &Arc<Server>, entry: &Arc<Entry>) -> Self {
        let rank = (Instant::now(), entry.id);
        server.blocked.lapse_line.0.lock().insert(rank, Arc::clone(entry));
        Self { server: Arc::clone(server), rank }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.server.blocked.lapse_line.0.lock();
        line.remove(&self.rank);
        if let Some((_, next)) = line.range(self.rank..).next() {
            next.mailbox.wake();
        }
    }
}

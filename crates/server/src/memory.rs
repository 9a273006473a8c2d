//! How connections share the node's memory [`Budget`]: its size, backpressure on clients that do not
//! read, and the eviction of clients that keep memory from others.

use std::io;
use std::time::{Duration, Instant};

use abreast_budget::{Account, Budget, FREE_BYTES};
use abreast_log::MAX_RECORD_BYTES;

/// However small the node, one request must be able to swap the largest value for another. It
/// then has four copies: its input, the value in hand, its write set and its reply.
const MIN_BUDGET: usize = 6 * MAX_RECORD_BYTES;
/// Requests keep 32-bit offsets into what they load.
const MAX_BUDGET: usize = 4 << 30;

/// What a request may use on a thread that has other clients. Filling more would hold them up.
pub(crate) const QUICK_LIMIT: usize = 4 << 20;

/// A connection keeps a buffer of this size for its next requests. Its unused part is not counted.
pub(crate) const KEEP_BYTES: usize = 64 << 10;

/// With more connections than this on a thread, their unused buffers would add up to too much.
pub(crate) const MANY_CONNECTIONS: usize = 128;
/// What each of those keeps instead, while it waits for its client.
pub(crate) const CROWDED_KEEP_BYTES: usize = 8 << 10;

/// How long a client may keep memory without making progress, if others are short of it.
const MAX_STALL: Duration = Duration::from_secs(2);
/// Progress is sending or reading at least one part in this many of what the client holds.
const PROGRESS_SHARE: usize = 32;
/// How often a stalled connection looks whether others are short.
const STALL_POLL: Duration = Duration::from_millis(250);

/// The budget of a node with this much `--memory`. It lasts as long as the process.
pub(crate) fn budget_for(memory: u64) -> &'static Budget {
    Box::leak(Box::new(Budget::new((memory as usize / 8).clamp(MIN_BUDGET, MAX_BUDGET))))
}

/// What a connection's buffer counts as.
#[inline]
pub(crate) fn footprint(buffer: &Vec<u8>) -> usize {
    if buffer.capacity() > KEEP_BYTES { buffer.capacity() } else { buffer.len() }
}

/// Shrinks a buffer that is mostly unused, to no less than `keep_bytes`.
#[inline]
pub(crate) fn trim<T>(buffer: &mut Vec<T>, keep_bytes: usize) {
    if buffer.len() < buffer.capacity() / 4 {
        buffer.shrink_to(keep_bytes / size_of::<T>());
    }
}

/// Whether a connection with `backlog` bytes of unsent replies and uncommitted writes may take
/// another request.
///
/// A client that sends a whole pipeline before it reads needs a generous allowance. So this is a
/// dynamic threshold, as in a switch's shared buffer: a connection may hold as much as is left of
/// two thirds of the budget. One gets a third, and any number leave room for large requests.
#[inline]
pub(crate) fn may_queue_replies(account: &Account, backlog: usize) -> bool {
    let budget = account.budget();
    backlog <= FREE_BYTES || backlog + budget.used() <= budget.limit() / 3 * 2
}

/// What a parked request may draw for the answers that it waits for. A small lookup always fits, and
/// larger batches only in the first half of the budget, so reading ahead never has a request refused.
pub(crate) fn allowance_for_misses(budget: &'static Budget) -> (Account, usize) {
    let spare = (budget.limit() / 2).saturating_sub(budget.used());
    (Account::new(budget), spare.clamp(FREE_BYTES, QUICK_LIMIT))
}

/// Notices a client that holds part of the budget and does nothing with it: it does not read its
/// replies, or does not finish a request or a block. That is allowed until others go short.
#[derive(Debug, Default)]
pub(crate) struct Stall {
    /// How long the connection has waited for its client since that last made progress.
    waited: Duration,
    /// The bytes sent and read meanwhile.
    moved: usize,
    /// When the present wait began, and the budget's count of shortages then.
    wait: Option<(Instant, u64)>,
}

impl Stall {
    /// Starts a wait for a client that holds some of the budget. Returns when the wait must end.
    pub(crate) fn begin_wait(&mut self, budget: &Budget) -> Instant {
        let now = Instant::now();
        self.wait = Some((now, budget.shortages()));
        now + STALL_POLL
    }

    /// Ends any wait of a connection that `held` so many bytes of the budget, and `moved` so many
    /// through its socket. Fails if the connection must be closed.
    #[inline]
    pub(crate) fn end_wait(
        &mut self,
        budget: &Budget,
        held: usize,
        moved: usize,
    ) -> io::Result<()> {
        self.moved += moved;
        if self.moved >= held / PROGRESS_SHARE {
            *self = Self::default();
        }
        let Some((began, shortages)) = self.wait.take() else { return Ok(()) };
        self.waited += began.elapsed();
        if self.waited < MAX_STALL || budget.shortages() == shortages {
            return Ok(());
        }
        tracing::warn!(held, "closing a stalled connection, whose memory other clients need");
        Err(io::ErrorKind::OutOfMemory.into())
    }
}

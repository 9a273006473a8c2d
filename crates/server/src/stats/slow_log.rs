//! The last requests that were slow, for `SLOWLOG`.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

/// `slowlog-log-slower-than`. If it is negative, nothing is logged.
pub(crate) static THRESHOLD_MICROS: AtomicI64 = AtomicI64::new(10_000);
/// `slowlog-max-len`.
pub(crate) static MAX_LEN: AtomicI64 = AtomicI64::new(128);

static LOG: Mutex<Log> = Mutex::new(Log { requests: VecDeque::new(), next_id: 0 });

struct Log {
    /// Newest first, with consecutive ids.
    requests: VecDeque<Arc<SlowRequest>>,
    next_id: u64,
}

pub(crate) struct SlowRequest {
    /// When it was answered, since 1970.
    pub(crate) time: Duration,
    pub(crate) took: Duration,
    pub(crate) command: &'static str,
    pub(crate) words: Vec<Vec<u8>>,
    pub(crate) address: SocketAddr,
    pub(crate) client_name: String,
}

#[inline]
pub(crate) fn is_slow(took: Duration) -> bool {
    u64::try_from(THRESHOLD_MICROS.load(Relaxed)).is_ok_and(|it| took.as_micros() as u64 >= it)
}

pub(crate) fn add(request: SlowRequest) {
    let (request, mut log) = (Arc::new(request), LOG.lock());
    log.next_id += 1;
    log.requests.push_front(request);
    log.requests.truncate(MAX_LEN.load(Relaxed) as usize);
}

/// Up to `count` requests with their ids, newest first.
pub(crate) fn newest(count: usize) -> Vec<(u64, Arc<SlowRequest>)> {
    let log = LOG.lock();
    (0..log.next_id).rev().zip(log.requests.iter().cloned()).take(count).collect()
}

pub(crate) fn len() -> usize {
    LOG.lock().requests.len()
}

pub(crate) fn clear() {
    LOG.lock().requests.clear();
}

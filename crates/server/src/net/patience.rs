//! How long a connection that is to close waits for its client to take the last replies.
//!
//! Closing sooner destroys them, since the client's next request resets the connection. Their delivery
//! is a poor sign of life: a client's kernel opens its window only after tens of KiB have been read.
//! So input is one too, for as long as it could come from a client that sends a request for each reply.

use std::time::{Duration, Instant};

/// How long a client that has all its replies is given to close.
pub(super) const LINGER: Duration = Duration::from_secs(2);
/// How long one that is owed replies may neither take any nor send.
const SILENT_WAIT: Duration = Duration::from_secs(10);
/// How long it may only send, and how much. It must find out that its requests are dropped.
const SENDING_WAIT: Duration = Duration::from_secs(300);
const SENDING_BYTES: usize = 1 << 20;

pub(super) struct Patience {
    undelivered: usize,
    /// When that last changed, and how much input had been dropped by then.
    moved: (Instant, usize),
    /// The same for the client's last sign of life.
    heard: (Instant, usize),
}

impl Patience {
    pub(super) fn new(now: Instant) -> Self {
        Self { undelivered: 0, moved: (now, 0), heard: (now, 0) }
    }

    /// When to give up, with so many bytes `undelivered` by the kernel, and so many of input `dropped` so far.
    pub(super) fn ends(&mut self, undelivered: usize, dropped: usize, now: Instant) -> Instant {
        if std::mem::replace(&mut self.undelivered, undelivered) != undelivered {
            (self.moved, self.heard) = ((now, dropped), (now, dropped));
        } else if dropped > self.heard.1 && dropped <= self.moved.1 + SENDING_BYTES {
            self.heard = (now, dropped);
        }
        (self.heard.0 + SILENT_WAIT).min(self.moved.0 + SENDING_WAIT)
    }

    /// The same, once the kernel has been given the last reply.
    pub(super) fn ends_at_last(
        &mut self,
        undelivered: usize,
        dropped: usize,
        now: Instant,
    ) -> Instant {
        let end = self.ends(undelivered, dropped, now);
        if undelivered == 0 { self.moved.0 + LINGER } else { end }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds a client is kept that has so much `undelivered` in each, and sends at this `rate`.
    fn seconds_kept(undelivered: impl Fn(usize) -> usize, rate: usize) -> Option<usize> {
        let start = Instant::now();
        let mut patience = Patience::new(start);
        (0..1000).find(|second| {
            let now = start + Duration::from_secs(*second as u64);
            patience.ends_at_last(undelivered(*second), second * rate, now) <= now
        })
    }

    #[test]
    fn a_client_that_sends_is_kept_between_the_openings_of_its_window() {
        assert_eq!(seconds_kept(|second| 1000 - second / 60, 250), None);
        assert_eq!(seconds_kept(|second| 1000 - second / 60, 0), Some(10));
    }

    #[test]
    fn a_client_that_only_sends_is_not_kept_for_ever() {
        assert_eq!(seconds_kept(|_| 1, 250), Some(300));
        assert_eq!(seconds_kept(|_| 1, 1 << 19), Some(12));
        assert_eq!(seconds_kept(|_| 0, 250), Some(2));
    }
}

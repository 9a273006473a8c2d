//! How any thread gives a connection something that it has not just asked for.
//!
//! A sender never waits and never touches the socket. The connection wakes, and copies its pushes
//! to its output between two replies, as its memory budget allows. Until then all the receivers of a
//! push share one copy, and [`Backlog`] counts those copies for the whole node.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Waker;
use std::time::Instant;

use abreast_log::Position;
use abreast_resp::{Protocol, Reply};
use bytes::Bytes;
use parking_lot::Mutex;

/// The memory of all the pushes that are in any mailbox. Senders keep it within a bound.
#[derive(Clone, Debug, Default)]
pub(crate) struct Backlog(Arc<AtomicUsize>);

impl Backlog {
    pub(crate) fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// What a push says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PushKind {
    /// A subscriber's message. Its words are sent as they are.
    Message,
    /// Its words are keys that have changed, and none means all. It waits until `position` is readable.
    Invalidation { position: Position, is_redirected: bool },
    /// The connection with this id was to get an invalidation, and has closed.
    BrokenRedirect(u64),
    /// Each of its words is a line for `MONITOR`.
    MonitorLines,
}

/// A RESP push.
#[derive(Debug)]
pub(crate) struct Push {
    pub(crate) kind: PushKind,
    pub(crate) words: Vec<Bytes>,
    made: Instant,
    /// What it adds to the backlog for as long as it exists.
    counted: (Backlog, usize),
}

impl Push {
    pub(crate) fn new(words: Vec<Bytes>, receivers: usize, backlog: &Backlog) -> Arc<Self> {
        Self::of_kind(PushKind::Message, words, receivers, backlog)
    }

    pub(crate) fn of_kind(
        kind: PushKind,
        words: Vec<Bytes>,
        receivers: usize,
        backlog: &Backlog,
    ) -> Arc<Self> {
        let texts: usize = words.iter().map(|word| size_of::<Bytes>() + word.len()).sum();
        // A queue may have twice the room that it uses.
        let bytes = size_of::<Self>() + texts + 2 * receivers * size_of::<Arc<Self>>();
        backlog.0.fetch_add(bytes, Relaxed);
        Arc::new(Self { kind, words, made: Instant::now(), counted: (backlog.clone(), bytes) })
    }

    /// At least its size in a connection's output.
    pub(crate) fn encoded_bytes(&self) -> usize {
        self.words.iter().map(|word| word.len() + 20).sum::<usize>() + 64
    }

    /// In RESP2, only a connection that `is_subscribed` can take an invalidation, and only another's.
    pub(crate) fn encode(&self, reply: &mut Reply<'_>, is_subscribed: bool) {
        match (self.kind, reply.protocol()) {
            (PushKind::MonitorLines, _) => {
                return self.words.iter().for_each(|line| reply.simple(line));
            }
            (PushKind::Message, _) => reply.push(self.words.len()),
            (PushKind::Invalidation { is_redirected, .. }, protocol) => {
                let head: &[&str] = match protocol {
                    Protocol::Resp3 => &["invalidate"],
                    Protocol::Resp2 if is_redirected && is_subscribed => {
                        &["message", "__redis__:invalidate"]
                    }
                    Protocol::Resp2 => return,
                };
                reply.push(head.len() + 1);
                head.iter().for_each(|word| reply.bulk(word));
                if self.words.is_empty() { reply.null() } else { reply.array(self.words.len()) }
            }
            (PushKind::BrokenRedirect(id), Protocol::Resp3) => {
                reply.push(2);
                reply.bulk("tracking-redir-broken");
                reply.integer(id as i64);
            }
            (PushKind::BrokenRedirect(_), Protocol::Resp2) => {}
        }
        self.words.iter().for_each(|word| reply.bulk(word));
    }
}

impl Drop for Push {
    fn drop(&mut self) {
        self.counted.0.0.fetch_sub(self.counted.1, Relaxed);
    }
}

/// One connection's pushes, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Mailbox {
    queue: Mutex<VecDeque<Arc<Push>>>,
    /// Whether `queue` has any. Every request looks, so it is kept outside the lock.
    has_mail: AtomicBool,
    /// Changed only under the lock.
    is_closed: AtomicBool,
    /// Gets the connection a visit from its worker. A new worker visits it in any case.
    waker: Mutex<Option<Waker>>,
}

impl Mailbox {
    pub(crate) fn put(&self, push: Arc<Push>) {
        let mut queue = self.queue.lock();
        if self.is_closed() {
            return;
        }
        queue.push_back(push);
        if !self.has_mail.swap(true, Relaxed) {
            self.wake();
        }
    }

    /// Has the connection look again at its mail, and at the request that it has parked. If it is
    /// not waiting just now, its next wait ends at once.
    pub(crate) fn wake(&self) {
        self.waker.lock().iter().for_each(Waker::wake_by_ref);
    }

    pub(crate) fn set_waker(&self, waker: Waker) {
        *self.waker.lock() = Some(waker);
    }

    #[inline]
    pub(crate) fn has_mail(&self) -> bool {
        self.has_mail.load(Relaxed)
    }

    pub(crate) fn peek(&self) -> Option<Arc<Push>> {
        self.queue.lock().front().cloned()
    }

    /// Drops the oldest push.
    pub(crate) fn pop(&self) {
        let mut queue = self.queue.lock();
        queue.pop_front();
        if queue.is_empty() {
            queue.shrink_to(8);
            self.has_mail.store(false, Relaxed);
        }
    }

    /// Drops every push, and all that come later. The connection then ends at once.
    pub(crate) fn close(&self) {
        let mut queue = self.queue.lock();
        *queue = VecDeque::new();
        self.is_closed.store(true, Relaxed);
        self.has_mail.store(false, Relaxed);
        self.wake();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// When the oldest push was made.
    pub(crate) fn waiting_since(&self) -> Option<Instant> {
        self.queue.lock().front().map(|push| push.made)
    }
}

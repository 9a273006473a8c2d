//! How any thread gives a connection something that it has not just asked for.
//!
//! A sender never waits and never touches the socket. The connection wakes, and copies its pushes
//! to its output between two replies, as its memory budget allows. Until then all the receivers of a
//! push share one copy, and [`Backlog`] counts those copies for the whole node.

use std::collections::{BTreeMap, VecDeque};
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
    /// The connection whose prefixes were redirected here has been lost. This one is to close.
    Orphaned,
    /// Each of its words is a line for `MONITOR`.
    MonitorLines,
}

impl PushKind {
    /// With no words, it invalidates everything at once, on any connection that can take an invalidation.
    pub(crate) const ALARM: Self =
        Self::Invalidation { position: Position::ZERO, is_redirected: true };

    /// In RESP2, only a connection that `is_subscribed` can take an invalidation, and only another's.
    pub(crate) fn encode(self, words: &[Bytes], reply: &mut Reply<'_>, is_subscribed: bool) {
        match (self, reply.protocol()) {
            (Self::MonitorLines, _) => {
                return words.iter().for_each(|line| reply.simple(line));
            }
            (Self::Message, _) => reply.push(words.len()),
            (Self::Invalidation { is_redirected, .. }, protocol) => {
                let head: &[&str] = match protocol {
                    Protocol::Resp3 => &["invalidate"],
                    Protocol::Resp2 if is_redirected && is_subscribed => {
                        &["message", "__redis__:invalidate"]
                    }
                    Protocol::Resp2 => return,
                };
                reply.push(head.len() + 1);
                head.iter().for_each(|word| reply.bulk(word));
                if words.is_empty() { reply.null() } else { reply.array(words.len()) }
            }
            (Self::BrokenRedirect(id), Protocol::Resp3) => {
                reply.push(2);
                reply.bulk("tracking-redir-broken");
                reply.integer(id as i64);
            }
            (Self::BrokenRedirect(_), Protocol::Resp2) | (Self::Orphaned, _) => {}
        }
        words.iter().for_each(|word| reply.bulk(word));
    }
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
        let place = match kind {
            PushKind::Invalidation { .. } => size_of::<(Position, u64, Arc<Self>)>(),
            _ => size_of::<Arc<Self>>(),
        };
        // A queue may have twice the room that it uses.
        let bytes = size_of::<Self>() + texts + 2 * receivers * place;
        backlog.0.fetch_add(bytes, Relaxed);
        Arc::new(Self { kind, words, made: Instant::now(), counted: (backlog.clone(), bytes) })
    }

    /// Whether it says that the node cannot vouch for anything that its client has cached.
    pub(crate) fn is_alarm(&self) -> bool {
        matches!(self.kind, PushKind::Invalidation { position: Position::ZERO, .. })
            && self.words.is_empty()
    }

    /// At least its size in a connection's output.
    pub(crate) fn encoded_bytes(&self) -> usize {
        self.words.iter().map(|word| word.len() + 20).sum::<usize>() + 64
    }

    pub(crate) fn encode(&self, reply: &mut Reply<'_>, is_subscribed: bool) {
        self.kind.encode(&self.words, reply, is_subscribed);
    }
}

impl Drop for Push {
    fn drop(&mut self) {
        self.counted.0.0.fetch_sub(self.counted.1, Relaxed);
    }
}

/// Where a push lies in its mailbox.
#[derive(Clone, Copy)]
pub(crate) enum Place {
    Invalidation(Position, u64),
    /// With the number of others that were put in before it.
    FirstOfOthers(u64),
}

#[derive(Debug, Default)]
struct Pushes {
    /// By position, and then by arrival. Threads put them in out of the log's order, and one that waits
    /// for its position must hold up nothing else.
    invalidations: BTreeMap<(Position, u64), Arc<Push>>,
    arrivals: u64,
    /// Oldest first.
    others: VecDeque<Arc<Push>>,
    others_taken: u64,
}

impl Pushes {
    /// Says whether `push` is the first of its kind. If not, the connection will come to it by itself.
    fn add(&mut self, push: Arc<Push>) -> bool {
        let PushKind::Invalidation { position, .. } = push.kind else {
            self.others.push_back(push);
            return self.others.len() == 1;
        };
        self.arrivals += 1;
        self.invalidations.insert((position, self.arrivals), push);
        self.invalidations.keys().next() == Some(&(position, self.arrivals))
    }
}

/// One connection's pushes.
#[derive(Debug, Default)]
pub(crate) struct Mailbox {
    queue: Mutex<Pushes>,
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
        self.has_mail.store(true, Relaxed);
        if queue.add(push) {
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

    /// The next push to send: the first invalidation if its position `is_due`, or else the oldest other.
    pub(crate) fn peek(&self, is_due: impl FnOnce(Position) -> bool) -> Option<(Place, Arc<Push>)> {
        let queue = self.queue.lock();
        match queue.invalidations.first_key_value().filter(|((position, _), _)| is_due(*position)) {
            Some((&(position, arrival), push)) => {
                Some((Place::Invalidation(position, arrival), Arc::clone(push)))
            }
            None => {
                Some((Place::FirstOfOthers(queue.others_taken), Arc::clone(queue.others.front()?)))
            }
        }
    }

    /// Drops the push that [`Self::peek`] has found at `place`.
    pub(crate) fn remove(&self, place: Place) {
        let mut queue = self.queue.lock();
        match place {
            Place::Invalidation(position, arrival) => {
                queue.invalidations.remove(&(position, arrival))
            }
            Place::FirstOfOthers(_) => {
                queue.others.pop_front().inspect(|_| queue.others_taken += 1)
            }
        };
        if queue.others.is_empty() {
            queue.others.shrink_to(8);
            self.has_mail.store(!queue.invalidations.is_empty(), Relaxed);
        }
    }

    /// How many pushes other than invalidations it has ever been given.
    pub(crate) fn others_put(&self) -> u64 {
        let queue = self.queue.lock();
        queue.others_taken + queue.others.len() as u64
    }

    /// How many invalidations it has ever been given.
    pub(crate) fn invalidations_put(&self) -> u64 {
        self.queue.lock().arrivals
    }

    /// How many of those have left it.
    pub(crate) fn invalidations_taken(&self) -> u64 {
        let queue = self.queue.lock();
        queue.arrivals - queue.invalidations.len() as u64
    }

    /// The last position that an invalidation has, up to `limit`.
    pub(crate) fn last_invalidation(&self, limit: Position) -> Option<Position> {
        let queue = self.queue.lock();
        queue.invalidations.range(..=(limit, u64::MAX)).next_back().map(|(place, _)| place.0)
    }

    /// Drops every push, and all that come later. The connection then ends at once.
    pub(crate) fn close(&self) {
        let mut queue = self.queue.lock();
        *queue = Pushes::default();
        self.is_closed.store(true, Relaxed);
        self.has_mail.store(false, Relaxed);
        self.wake();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Whether it has a push other than an invalidation that was made by `time`.
    pub(crate) fn has_message_from(&self, time: Instant) -> bool {
        self.queue.lock().others.front().is_some_and(|push| push.made <= time)
    }

    /// When the older of the two kinds' first pushes was made.
    pub(crate) fn waiting_since(&self) -> Option<Instant> {
        let queue = self.queue.lock();
        let firsts = queue.invalidations.values().take(1).chain(queue.others.front());
        firsts.map(|push| push.made).min()
    }
}

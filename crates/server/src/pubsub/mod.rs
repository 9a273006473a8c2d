//! Publish and subscribe, through the log.
//!
//! `PUBLISH` is a write: it puts an event in its transaction's record. On every node that has
//! subscribers, the [`feed`] reads the committed log and gives each message to the [`Broker`], which
//! puts it in the [mailboxes](crate::client::mailbox) of the connections that listen. So all
//! subscribers get messages in the log's order, and none gets a message that a failover could undo.
//! Sentinel's news does not come from the log: each node gives its own to the broker.
//!
//! Every message is matched against every pattern on the node. Undelivered messages and
//! invalidations share 32 MiB, in which each counts once. Beyond that, the subscribers that are
//! over 1 s behind are disconnected and logged, the furthest first. A node that is rebuilt
//! disconnects them all. The Sentinel port carries only Sentinel's channels.

pub(crate) mod delay;
pub(crate) mod feed;
pub(crate) mod subscriptions;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use abreast_budget::OverBudget;
use abreast_commands::{Glob, KeptGlob, Message, Subscription};
use abreast_log::Position;
use abreast_view::KeyMiss;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};

pub(crate) use self::delay::MAX_SUBSCRIBER_LAG;
use self::delay::MatchCosts;
use crate::client::mailbox::{Backlog, Push};
use crate::client::memory::trim_table;
use crate::client::registry::Entry;

/// Beyond this many that the feed has yet to deliver, `keymiss` events are dropped.
const MOST_WAITING_MISSES: usize = 8192;

/// One connection's subscription to one name.
pub(crate) struct Listener {
    pub(crate) entry: Arc<Entry>,
    /// It is owed the log's messages after this position. With None it gets only Sentinel's news.
    pub(crate) after: Option<Position>,
}

/// A name or a pattern that has listeners.
struct Topic {
    glob: Option<Arc<KeptGlob>>,
    /// By their connections' ids.
    listeners: HashMap<u64, Listener>,
}

type Patterns = Arc<[(Bytes, Arc<KeptGlob>)]>;

/// The topics of each kind of [`Subscription`].
#[derive(Default)]
struct Topics {
    by_name: [HashMap<Bytes, Topic>; 3],
    /// A list of the patterns, for use without the lock. The first message after a change makes it.
    patterns: OnceLock<Patterns>,
}

impl Topics {
    fn of(&self, kind: Subscription) -> &HashMap<Bytes, Topic> {
        &self.by_name[kind as usize]
    }

    fn change(&mut self, kind: Subscription) -> &mut HashMap<Bytes, Topic> {
        if kind == Subscription::Patterns {
            self.patterns.take();
        }
        &mut self.by_name[kind as usize]
    }

    fn patterns(&self) -> &Patterns {
        self.patterns.get_or_init(|| {
            let is_heard =
                |it: &Topic| it.listeners.values().any(|it| !it.entry.mailbox.is_closed());
            let topics = self.of(Subscription::Patterns).iter().filter(|(_, it)| is_heard(it));
            topics.filter_map(|(name, topic)| Some((name.clone(), topic.glob.clone()?))).collect()
        })
    }
}

/// The first word of the pushes that a kind of subscription gets. The second is its name.
fn push_word(kind: Subscription) -> &'static [u8] {
    match kind {
        Subscription::Channels => b"message",
        Subscription::Patterns => b"pmessage",
        Subscription::Shards => b"smessage",
    }
}

/// Who on this node listens to what.
#[derive(Default)]
pub(crate) struct Broker {
    topics: RwLock<Topics>,
    /// How many listeners are owed the log's messages. It changes under the lock of `topics`.
    log_listeners: watch::Sender<usize>,
    /// The feed has put every message up to this position in its mailboxes.
    delivered: AtomicU64,
    pub(crate) backlog: Backlog,
    /// For the feed to deliver, since trying patterns may take too long for a thread that serves clients.
    misses: Mutex<Vec<KeyMiss>>,
    has_misses: Notify,
}

impl Broker {
    /// Adds a listener that is not there yet. It is made under the lock, so that the feed cannot pass
    /// its position meanwhile.
    fn add(&self, kind: Subscription, name: Bytes, listener: impl FnOnce() -> Listener) {
        let compile = || Arc::new(Glob::new(&name).expect("no request is running").keep());
        let glob = (kind == Subscription::Patterns).then(compile);
        let mut topics = self.topics.write();
        let listener = listener();
        let reads_log = listener.after.is_some();
        let new = Topic { glob, listeners: HashMap::new() };
        let topic = topics.change(kind).entry(name).or_insert(new);
        topic.listeners.insert(listener.entry.id, listener);
        self.count_log_listener(reads_log.into());
    }

    fn remove(&self, kind: Subscription, name: &[u8], id: u64) {
        let mut topics = self.topics.write();
        let topics = topics.change(kind);
        let topic = topics.get_mut(name).expect("the connection has subscribed");
        let listener = topic.listeners.remove(&id).expect("the connection has subscribed");
        trim_table(&mut topic.listeners);
        if topic.listeners.is_empty() {
            topics.remove(name);
            trim_table(topics);
        }
        self.count_log_listener(-isize::from(listener.after.is_some()));
    }

    /// The feed is woken only when the first comes or the last goes.
    fn count_log_listener(&self, change: isize) {
        self.log_listeners.send_if_modified(|count| {
            let had_any = *count > 0;
            *count = count.wrapping_add_signed(change);
            had_any != (*count > 0)
        });
    }

    /// Shows `visit` each topic that `message` is for. Patterns may take long, so they are tried without
    /// the lock, which the threads that serve clients wait for.
    fn matching(
        &self,
        message: Message<'_>,
        costs: Option<&mut MatchCosts>,
        mut visit: impl FnMut(Subscription, &Bytes, &Topic),
    ) -> Result<(), OverBudget> {
        let mut show = |topics: &Topics, kind, name: &[u8]| {
            if let Some((name, topic)) = topics.of(kind).get_key_value(name) {
                visit(kind, name, topic);
            }
        };
        let topics = self.topics.read();
        let kind = if message.is_sharded { Subscription::Shards } else { Subscription::Channels };
        show(&topics, kind, message.channel);
        if message.is_sharded || topics.of(Subscription::Patterns).is_empty() {
            return Ok(());
        }
        let patterns = Arc::clone(topics.patterns());
        drop(topics);
        let mut try_all = |costs: &mut [u64]| {
            let mut all_steps = 0;
            for (nth, (pattern, glob)) in patterns.iter().enumerate() {
                let mut steps = 0;
                if glob.matches_counting(message.channel, &mut steps)? {
                    show(&self.topics.read(), Subscription::Patterns, pattern);
                }
                costs.get_mut(nth).into_iter().for_each(|cost| *cost += steps);
                all_steps += steps;
            }
            Ok(all_steps)
        };
        match costs {
            Some(costs) => costs.measure(&patterns, try_all),
            None => try_all(&mut []).map(drop),
        }
    }

    /// Delivers a message of the record at a position or, with None, Sentinel's news.
    pub(crate) fn deliver(
        &self,
        message: Message<'_>,
        logged: Option<(Position, &mut MatchCosts)>,
    ) {
        let (position, costs) = logged.unzip();
        let is_owed =
            |it: &&Listener| position.is_none() || it.after.is_some() && it.after < position;
        let mut text = None;
        let deliver = |kind, name: &Bytes, topic: &Topic| {
            let mut words = vec![Bytes::from_static(push_word(kind)), name.clone()];
            if kind == Subscription::Patterns {
                words.push(Bytes::copy_from_slice(message.channel));
            }
            words.push(text.get_or_insert_with(|| Bytes::copy_from_slice(message.text)).clone());
            let push = Push::new(words, topic.listeners.len(), &self.backlog);
            for listener in topic.listeners.values().filter(is_owed) {
                listener.entry.mailbox.put(Arc::clone(&push));
            }
        };
        self.matching(message, costs, deliver).expect("no request is running");
    }

    /// The position up to which every message is in its mailboxes. It moves only while there are subscribers.
    pub(crate) fn delivered(&self) -> Position {
        Position(self.delivered.load(Ordering::Acquire))
    }

    fn set_delivered(&self, position: Position) {
        self.delivered.store(position.0, Ordering::Release);
    }

    /// Has this node's subscribers told of reads that found no key.
    #[cold]
    pub(crate) fn add_misses(&self, mut misses: Vec<KeyMiss>) {
        let mut waiting = self.misses.lock();
        if *self.log_listeners.borrow() > 0 && waiting.len() < MOST_WAITING_MISSES {
            waiting.append(&mut misses);
            self.has_misses.notify_one();
        }
    }

    /// How many connections listen to `name`.
    pub(crate) fn listeners(&self, kind: Subscription, name: &[u8]) -> usize {
        self.topics.read().of(kind).get(name).map_or(0, |topic| topic.listeners.len())
    }

    /// The names of one kind that have listeners.
    pub(crate) fn names(&self, kind: Subscription) -> Vec<Bytes> {
        self.topics.read().of(kind).keys().cloned().collect()
    }

    /// How many of those there are.
    pub(crate) fn count(&self, kind: Subscription) -> usize {
        self.topics.read().of(kind).len()
    }

    /// Maps every subscription.
    fn collect<T>(&self, map: impl FnMut(&Listener) -> Option<T>) -> Vec<T> {
        let topics = self.topics.read();
        let topics = topics.by_name.iter().flat_map(HashMap::values);
        topics.flat_map(|topic| topic.listeners.values()).filter_map(map).collect()
    }

    /// How many subscriptions `message` is for.
    pub(crate) fn receivers(&self, message: Message<'_>) -> Result<usize, OverBudget> {
        let mut count = 0;
        self.matching(message, None, |_, _, topic| count += topic.listeners.len())?;
        Ok(count)
    }
}

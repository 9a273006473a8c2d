//! Tells the store's owner when certain keys are written: those that blocked clients wait for, and
//! those that clients have cached.
//!
//! The keys are kept in a counting filter, so a writer takes no lock unless it hits one. It may report
//! a key that nobody awaits. While no key is awaited, a commit pays one atomic load.
//!
//! A client's request keeps its [own reports](OwnReports), so that it can act on them before it is
//! answered. Those of any other writer go to whoever asks next.
//!
//! A write may be committed and read before its request has acted. So it is [announced](Announcement) before
//! it takes its position, and stays so for as long as its report exists.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};

use abreast_log::{Position, Record};
use abreast_view::{Author, HashedKey, author_of};
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

use crate::key::Key;
use crate::txn::transaction::is_as_read;
use crate::{IoMode, Store};

const FILTER_SLOTS: usize = 1 << 20;

/// Stands for a stored key. It is the key's keyed hash, so clients cannot make two keys share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyId(pub(crate) u64);

impl From<HashedKey<'_>> for KeyId {
    fn from(key: HashedKey<'_>) -> Self {
        Self(Key::from(key).hash)
    }
}

/// What has been written since the owner last [asked](AwaitedKeys::take_written).
#[derive(Debug, Default)]
pub struct Written {
    /// Awaited keys, each with the position of a write. On the primary that may not be committed yet.
    pub keys: Vec<(KeyId, Position)>,
    /// Who has signed those writes.
    pub authors: BTreeSet<(Position, Author)>,
    /// The last flush or swap of databases, which may have changed any key. It is reported even if no key is awaited.
    pub everything: Option<Position>,
    /// That of the first of those writes.
    pub announcement: Option<Announcement>,
}

/// Says, while it exists, that a write of an awaited key may follow this position, and has not been acted on.
pub type Announcement = Arc<Position>;

/// What one writer has reported. Only it can [take](AwaitedKeys::take_written) that, and it must.
#[derive(Debug, Default)]
pub struct OwnReports(Option<Box<Written>>);

impl OwnReports {
    /// Keeps `announcement` with what has been reported, if anything has.
    pub(crate) fn keep(&mut self, announcement: Announcement) {
        self.0.as_mut().map(|written| written.announcement.get_or_insert(announcement));
    }
}

/// The keys whose writes are to be reported. Transactions report theirs, and replay does not.
#[derive(Default)]
pub struct AwaitedKeys {
    count: CachePadded<AtomicUsize>,
    filter: OnceLock<Box<[AtomicU32]>>,
    /// Whether `written` has anything. It changes only under that lock.
    has_written: CachePadded<AtomicBool>,
    written: Mutex<Written>,
    announced: Mutex<Vec<Weak<Position>>>,
}

impl AwaitedKeys {
    fn slot(&self, key: KeyId) -> &AtomicU32 {
        let filter = self.filter.get_or_init(|| (0..FILTER_SLOTS).map(|_| 0.into()).collect());
        &filter[key.0 as usize % FILTER_SLOTS]
    }

    /// Awaits `key` once more. Writes before this are found by [`Store::may_have_changed`] after it.
    pub fn add(&self, key: KeyId) {
        self.slot(key).fetch_add(1, SeqCst);
        self.count.fetch_add(1, SeqCst);
    }

    /// Undoes one [`Self::add`]. A writer that therefore reports nothing sees all that came before this.
    pub fn remove(&self, key: KeyId) {
        self.slot(key).fetch_sub(1, SeqCst);
        self.count.fetch_sub(1, SeqCst);
    }

    /// Whether no key is awaited.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count.load(SeqCst) == 0
    }

    fn filter(&self, keys: impl Iterator<Item = KeyId>) -> impl Iterator<Item = KeyId> {
        keys.take_while(|_| !self.is_empty()).filter(|key| self.slot(*key).load(SeqCst) > 0)
    }

    /// Announces a write that will come `after` a position, if it will be reported. Readers must already be
    /// kept from its keys, so that whoever awaits one later finds that it [may have changed](Store::may_have_changed).
    pub(crate) fn announce(
        &self,
        after: Position,
        keys: impl Iterator<Item = KeyId>,
        changes_everything: bool,
    ) -> Option<Announcement> {
        (changes_everything || self.filter(keys).next().is_some()).then(|| {
            let (announcement, mut announced) = (Arc::new(after), self.announced.lock());
            announced.retain(|it| it.strong_count() > 0);
            announced.push(Arc::downgrade(&announcement));
            announcement
        })
    }

    /// Whether every writer that keeps its own reports has dropped those of its writes up to `position`,
    /// which must have been assigned.
    pub fn has_acted_through(&self, position: Position) -> bool {
        self.announced.lock().iter().filter_map(Weak::upgrade).all(|after| *after >= position)
    }

    /// Reports the keys of the record at `position`, after it has been installed.
    pub fn report(
        &self,
        (position, record): (Position, Record<'_>),
        keys: impl Iterator<Item = KeyId>,
        changes_everything: bool,
        own: Option<&mut OwnReports>,
    ) {
        let mut keys = self.filter(keys).peekable();
        if !changes_everything && keys.peek().is_none() {
            return;
        }
        let author = author_of(record);
        let add_to = |written: &mut Written| {
            written.authors.extend(author.map(|author| (position, author)));
            written.keys.extend(keys.map(|key| (key, position)));
            written.everything = written.everything.max(changes_everything.then_some(position));
        };
        if let Some(own) = own {
            add_to(own.0.get_or_insert_default());
        } else {
            let mut written = self.written.lock();
            add_to(&mut written);
            self.has_written.store(true, Relaxed);
        }
    }

    /// Takes the caller's `own` reports or, if there are none, those that nobody has kept.
    #[inline]
    pub fn take_written(&self, own: &mut OwnReports) -> Option<Written> {
        own.0.take().map(|written| *written).or_else(|| {
            self.has_written.load(Relaxed).then(|| {
                let mut written = self.written.lock();
                self.has_written.store(false, Relaxed);
                std::mem::take(&mut *written)
            })
        })
    }
}

impl Store {
    /// The keys whose writes it reports.
    #[inline]
    pub fn awaited(&self) -> &AwaitedKeys {
        &self.shared.awaited
    }

    /// Whether `key` may have been written, flushed or swapped after `position`, committed or not.
    pub fn may_have_changed(&self, key: HashedKey<'_>, position: Position) -> bool {
        let key = Key::from(key);
        let shard = self.shared.memory.read_at(key.shard(), IoMode::NonBlocking);
        !shard.is_some_and(|shard| is_as_read(&shard, key, position))
            || self.moves_databases(position, Position::MAX)
    }
}

//! Tells the store's owner when certain keys are written: those that blocked clients wait for, and
//! those that clients have cached.
//!
//! The keys are kept in a counting filter, so a writer takes no lock unless it hits one. It may report
//! a key that nobody awaits. While no key is awaited, a commit pays one atomic load.
//!
//! A thread that answers a client keeps its [own reports](OwnReports), so that it can act on them before
//! it replies. Those of any other thread go to whoever asks next.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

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
}

thread_local! {
    static KEEPS_REPORTS: Cell<bool> = const { Cell::new(false) };
    static KEPT: Cell<Option<Box<Written>>> = const { Cell::new(None) };
}

/// While this exists, only this thread can [take](AwaitedKeys::take_written) what it reports. It must do so.
pub struct OwnReports {
    was_keeping: bool,
}

impl OwnReports {
    /// Begins that. Calls may nest.
    #[inline]
    pub fn keep() -> Self {
        Self { was_keeping: KEEPS_REPORTS.replace(true) }
    }
}

impl Drop for OwnReports {
    #[inline]
    fn drop(&mut self) {
        KEEPS_REPORTS.set(self.was_keeping);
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

    /// Reports the keys of the record at `position`, after it has been installed.
    pub fn report(
        &self,
        (position, record): (Position, Record<'_>),
        keys: impl Iterator<Item = KeyId>,
        changes_everything: bool,
    ) {
        let mut keys = keys
            .take_while(|_| !self.is_empty())
            .filter(|key| self.slot(*key).load(SeqCst) > 0)
            .peekable();
        if !changes_everything && keys.peek().is_none() {
            return;
        }
        let author = author_of(record);
        let add_to = |written: &mut Written| {
            written.authors.extend(author.map(|author| (position, author)));
            written.keys.extend(keys.map(|key| (key, position)));
            written.everything = written.everything.max(changes_everything.then_some(position));
        };
        if KEEPS_REPORTS.get() {
            let mut written = KEPT.take().unwrap_or_default();
            add_to(&mut written);
            KEPT.set(Some(written));
        } else {
            let mut written = self.written.lock();
            add_to(&mut written);
            self.has_written.store(true, Relaxed);
        }
    }

    /// Takes what this thread has [kept](OwnReports) or, if that is nothing, what no thread has.
    #[inline]
    pub fn take_written(&self) -> Option<Written> {
        KEPT.take().map(|written| *written).or_else(|| {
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

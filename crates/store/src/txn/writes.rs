//! What a transaction has written so far. It is charged to the request's memory budget as it grows.
//!
//! The writes normally go [straight into the record](super::indexed_record). A record can hold ten
//! million of them, or 64 MiB, so a transaction that has written very much moves them to the
//! [compact](super::compact) form, which takes less memory and never has to be copied in order to grow.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use abreast_budget::{FREE_BYTES, OverBudget};
use abreast_log::{MAX_RECORD_BYTES, Parts, Position, Record, RecordBuilder, Refusal, Write};
use abreast_view::{Direction, HEADER, HashSecret};

use crate::key::Key;
use crate::mvcc::pages::Window;
use crate::mvcc::rows::Context;
use crate::txn::compact::Compact;
use crate::txn::events::Events;
use crate::txn::indexed_record::{IndexedRecord, KEEP_BYTES, Member, WrittenMembers};
use crate::txn::live_keys::LiveKeys;
use crate::txn::lock_set::Locks;

#[cfg(test)]
mod tests;

/// It moves to the compact form at this many writes, or this many bytes.
const MOST_LOOSE: usize = 32 << 10;
const MOST_LOOSE_BYTES: usize = 8 << 20;
/// Garbage is collected when there is this much, and it is most of the record.
const LEAST_GARBAGE: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Writes {
    /// Everything that the store had before the transaction is gone.
    pub(crate) wiped: bool,
    loose: IndexedRecord,
    /// How many writes there have been.
    count: usize,
    /// If there is one it has all the writes, and `loose` is empty.
    compact: Option<Box<Compact>>,
    pub(crate) events: Events,
    /// Only a transaction that has listed keys has this index.
    live_keys: Option<Box<LiveKeys>>,
    /// The keys whose headers it wrote before a wipe. The record deletes each, so that `WATCH` notices.
    dropped_keys: Option<Box<(HashSecret, LiveKeys)>>,
    /// The record, if `loose` does not hold it as it is to be logged. Empty until it is encoded.
    encoded: RecordBuilder,
}

thread_local!(static SPARE: Cell<Option<Box<Writes>>> = const { Cell::new(None) });

/// A transaction's [`Writes`], whose buffers go to the thread's next transaction unless they have grown
/// large. New ones would be cold, and waiting for them was a tenth of what a transaction cost.
pub(crate) struct PooledWrites(Option<Box<Writes>>);

const UNTIL_DROPPED: &str = "they are taken only when it is dropped";

impl PooledWrites {
    #[inline]
    pub(crate) fn new() -> Self {
        Self(Some(SPARE.take().unwrap_or_default()))
    }
}

impl Deref for PooledWrites {
    type Target = Writes;

    #[inline(always)]
    fn deref(&self) -> &Writes {
        self.0.as_ref().expect(UNTIL_DROPPED)
    }
}

impl DerefMut for PooledWrites {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Writes {
        self.0.as_mut().expect(UNTIL_DROPPED)
    }
}

impl Drop for PooledWrites {
    #[inline]
    fn drop(&mut self) {
        let writes = &mut **self;
        if writes.compact.is_none() && writes.encoded.capacity() <= KEEP_BYTES {
            (writes.wiped, writes.count, writes.live_keys) = (false, 0, None);
            writes.dropped_keys = None;
            writes.events.clear();
            writes.loose.clear();
            writes.encoded.clear();
            SPARE.set(self.0.take());
        }
    }
}

impl Writes {
    /// Each key that has been written and, if its header has, whether there is one.
    #[inline]
    pub(crate) fn keys(&self) -> impl Iterator<Item = (Key<'_>, Option<bool>)> + Clone {
        let loose = self.loose.keys().iter().map(|it| (self.loose.key(it), it.has_header()));
        loose.chain(self.compact.iter().flat_map(|compact| compact.keys()))
    }

    /// The written keys that exist, in order from `hash` on.
    pub(crate) fn live_keys_from(
        &mut self,
        hash: u64,
    ) -> Result<impl Iterator<Item = Key<'_>>, OverBudget> {
        if self.live_keys.is_none() {
            let mut index = LiveKeys::default();
            self.keys().try_for_each(|(key, header)| index.note(key, header == Some(true)))?;
            self.live_keys = Some(index.into());
        }
        Ok(self.live_keys.iter().flat_map(move |index| index.starting_at(hash)))
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.loose.size() == 0 && self.is_plain()
    }

    /// All the writes, unless there has been a wipe or they have moved to the compact form.
    pub(super) fn as_indexed(&mut self) -> Option<&mut IndexedRecord> {
        (self.compact.is_none() && !self.wiped).then_some(&mut self.loose)
    }

    /// Whether `loose` has all that there is to log.
    #[inline]
    fn is_plain(&self) -> bool {
        !self.wiped && self.compact.is_none() && self.events.is_empty()
    }

    /// Whether there have been so many writes that going through them takes milliseconds.
    pub(crate) fn are_very_many(&self) -> bool {
        self.count >= MOST_LOOSE
    }

    pub(crate) fn wipe(&mut self, secret: &HashSecret) -> Result<(), OverBudget> {
        let mut dropped = self.dropped_keys.take().map_or_else(LiveKeys::default, |it| it.1);
        let noted = (self.keys().filter(|(_, header)| header.is_some()))
            .try_for_each(|(key, _)| dropped.note(key, true));
        let (events, dropped_keys) =
            (std::mem::take(&mut self.events), Some((*secret, dropped).into()));
        *self = Self { wiped: true, events, dropped_keys, ..Self::default() };
        noted
    }

    /// Deletes each key that a wipe has dropped, unless it has been written again. It is the last write.
    #[inline]
    pub(crate) fn delete_dropped_keys(&mut self) -> Result<(), OverBudget> {
        let Some(dropped) = self.dropped_keys.take() else { return Ok(()) };
        let (secret, keys) = &*dropped;
        keys.starting_at(0).try_for_each(|key| match self.get(key, HEADER) {
            Some(_) => Ok(()),
            None => self.set(secret, key, HEADER, None),
        })
    }

    /// The size of the writes in a record, without their tags and lengths.
    pub(crate) fn least_encoded_bytes(&self) -> usize {
        let mut bytes = self.compact.as_ref().map_or(0, |compact| compact.encoded_bytes().least);
        for writes in self.loose.keys() {
            bytes += self.loose.key(writes).bytes.len();
            self.loose.each_of(writes, |write| {
                if let Write::Object { field, value, .. } = write {
                    bytes += field.len() + value.map_or(0, <[u8]>::len);
                }
            });
        }
        bytes + self.events.encoded_bytes()
    }

    /// The memory that they take. Unlike their encoded size, it is known without counting.
    #[inline]
    pub(crate) fn memory_bytes(&self) -> usize {
        self.loose.memory_bytes()
            + self.events.encoded_bytes()
            + self.compact.as_ref().map_or(0, |compact| compact.memory_bytes())
    }

    /// Makes the [record](Self::record), unless it is ready, as it mostly is.
    #[inline]
    pub(crate) fn encode(&mut self) -> Result<(), Refusal> {
        if self.is_plain() && self.loose.record().is_some() || self.is_encoded() {
            return Ok(());
        }
        self.encode_afresh()
    }

    /// Whether the record has been made by copying the writes.
    #[inline]
    pub(crate) fn is_encoded(&self) -> bool {
        self.encoded.record().size() > 0
    }

    /// The size of the record that they would make now.
    pub(crate) fn exact_bytes(&self) -> usize {
        self.compact.as_ref().map_or(self.loose.size(), |it| it.encoded_bytes().exact)
            + usize::from(self.wiped)
            + self.events.encoded_bytes()
    }

    fn encode_afresh(&mut self) -> Result<(), Refusal> {
        let bytes = self.exact_bytes();
        if bytes > FREE_BYTES {
            if bytes > MAX_RECORD_BYTES || abreast_budget::admit(bytes).is_err() {
                return Err(Refusal::TooLarge);
            }
            self.encoded = RecordBuilder::with_capacity(bytes);
        }
        self.events.iter().for_each(|event| self.encoded.push_event(event));
        if self.wiped {
            self.encoded.push(Write::ClearAll);
        }
        for writes in self.loose.keys() {
            self.loose.each_of(writes, |write| self.encoded.push(write));
        }
        if let Some(compact) = &self.compact {
            compact.each(|write| self.encoded.push(write));
        }
        Ok(())
    }

    /// What is to be logged. It must have been [encoded](Self::encode).
    #[inline]
    pub(crate) fn record(&self) -> Record<'_> {
        self.loose.record().filter(|_| self.is_plain()).unwrap_or(self.encoded.record())
    }

    /// Applies the writes of the record at `position`. It may unlock shards as it goes.
    #[inline]
    pub(crate) fn install(&self, locks: &mut Locks<'_>, position: Position, context: Context<'_>) {
        match &self.compact {
            Some(compact) => compact.install(locks, position, context),
            None => self.loose.install(locks, position, context),
        }
    }

    /// The object's value, if the transaction has settled it.
    #[inline]
    pub(crate) fn get(&self, key: Key<'_>, field: &[u8]) -> Option<Option<&[u8]>> {
        match &self.compact {
            Some(compact) => compact.get(key, field),
            None => self.loose.get(key, field),
        }
    }

    /// Whether the members that `key` had before are gone, and the writes to those in `window`, which
    /// must not be empty.
    #[inline]
    pub(crate) fn members<'a>(
        &'a self,
        key: Key<'_>,
        window: &'a Window,
        direction: Direction,
    ) -> (bool, Members<'a>) {
        if let Some(compact) = &self.compact {
            let (cleared, members) = compact.members(key, window, direction);
            return (cleared, Members::Compact(members));
        }
        let (cleared, members) = self.loose.members(key, window);
        (cleared, Members::Loose(members, direction))
    }

    /// Sets an object, or with `None` deletes it.
    #[inline]
    pub(crate) fn set(
        &mut self,
        secret: &HashSecret,
        key: Key<'_>,
        field: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), OverBudget> {
        self.set_parts(secret, key, field, value.as_ref().map(std::slice::from_ref))
    }

    /// The same, for a value that is `parts` laid end to end.
    pub(crate) fn set_parts(
        &mut self,
        secret: &HashSecret,
        key: Key<'_>,
        field: &[u8],
        parts: Option<&[&[u8]]>,
    ) -> Result<(), OverBudget> {
        let measured = parts.map(Parts::new);
        self.make_room(secret, key.bytes.len() + field.len() + measured.map_or(0, Parts::size))?;
        if let Some(index) = &mut self.live_keys
            && field == HEADER
        {
            index.note(key, parts.is_some())?;
        }
        match &mut self.compact {
            Some(compact) => compact.set(key, field, parts),
            None => self.loose.set(key, field, measured),
        }
    }

    pub(crate) fn clear_members(
        &mut self,
        secret: &HashSecret,
        key: Key<'_>,
    ) -> Result<(), OverBudget> {
        self.make_room(secret, key.bytes.len())?;
        match &mut self.compact {
            Some(compact) => compact.clear_members(key),
            None => self.loose.clear_members(key),
        }
    }

    /// Counts a write of `len` bytes, and first moves the others if they are in its way.
    #[inline(always)]
    fn make_room(&mut self, secret: &HashSecret, len: usize) -> Result<(), OverBudget> {
        self.count += 1;
        let (size, garbage) = (self.loose.size(), self.loose.garbage());
        if self.are_very_many() || size + len > MOST_LOOSE_BYTES || self.loose.is_full() {
            if self.compact.is_none() {
                self.compact = Some(Box::new(Compact::new(*secret)));
                return self.write_again(secret);
            }
        } else if garbage >= LEAST_GARBAGE && garbage > size / 2 {
            return self.write_again(secret);
        }
        Ok(())
    }

    /// Takes the loose writes out and makes them again, which leaves their garbage behind.
    #[cold]
    fn write_again(&mut self, secret: &HashSecret) -> Result<(), OverBudget> {
        let (old, count) = (std::mem::take(&mut self.loose), std::mem::take(&mut self.count));
        let mut outcome = Ok(());
        for writes in old.keys() {
            let key = old.key(writes);
            if writes.came_and_went() {
                outcome = outcome.and_then(|()| self.set(secret, key, HEADER, Some(&[])));
            }
            old.each_of(writes, |write| {
                outcome = outcome.and_then(|()| match write {
                    Write::Object { field, value, .. } => self.set(secret, key, field, value),
                    _ => self.clear_members(secret, key),
                });
            });
        }
        self.count = count;
        outcome
    }
}

/// A transaction's writes to some of a key's members, in the order of a scan.
pub(crate) enum Members<'a> {
    Loose(WrittenMembers<'a>, Direction),
    Compact(Box<dyn Iterator<Item = Member<'a>> + 'a>),
}

impl<'a> Iterator for Members<'a> {
    type Item = Member<'a>;

    #[inline]
    fn next(&mut self) -> Option<Member<'a>> {
        match self {
            Self::Loose(members, Direction::Forward) => members.next(),
            Self::Loose(members, Direction::Backward) => members.next_back(),
            Self::Compact(members) => members.next(),
        }
    }
}

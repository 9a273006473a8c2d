//! Streams, with their consumer groups.
//!
//! Entries lie in [chunks](chunk) of up to 100. The last chunk is the *tail*, whose entries each have
//! an object, called a *slot*, so that adding one logs only that one. A full tail is *sealed*: its
//! slots are joined into one object, and the next tail overwrites them. So a stream has about one
//! object for each 100 entries, and trimming deletes that few.
//!
//! Everything that is kept in order is in a [tree](tree), and every object but the slots is read by
//! its exact field. So no command steps over tombstones.
//!
//! | [`Part`] | rest of the field | value |
//! | --- | --- | --- |
//! | `Slot` | slot | an entry of the tail, or a stale one |
//! | `Chunk` | first ID | the entries of a sealed chunk |
//! | `Chunks` | | tree: first ID → which entries that chunk still has |
//! | `Groups` | | tree: name → group's number |
//! | `Group` | group | its last ID, and a tree: pending ID → consumer, time, count |
//! | `Consumers` | group | tree: name → consumer's number |
//! | `Consumer` | group, consumer | its name and time, and a tree of its pending IDs |
//! | `Offset` | group, consumer | the clock offset that goes with that time, unless it is 0 |
//!
//! The header has the length, the IDs that Redis reports, and the tail. A stream always counts as
//! spilled, and goes on existing when it is empty. `journal/decisions/streams.md` has the reasons.

mod chunk;
mod clock;
mod entries;
mod group;
mod id;
mod tree;

use abreast_log::varint;
use abreast_view::View;
use chunk::Chunk;
pub(crate) use chunk::Fields;
pub(crate) use clock::{Lead, Now};
pub(crate) use entries::{Threshold, Trim};
pub(crate) use group::{ConsumerId, Delivery, Group};
pub(crate) use id::Id;
use id::{SortKey, sort_key};
use tree::Tree;

use super::{Entry, Key, Kind};
use crate::failure::Outcome;

const WELL_FORMED: &str = "a stream's objects are well formed";

/// The first byte of a field. The numbers are stored. Slots come last, where `Hint::Back` looks.
#[derive(Clone, Copy)]
enum Part {
    Offset = 0,
    Chunk = 1,
    Chunks = 2,
    Groups = 3,
    Group = 4,
    Consumers = 5,
    Consumer = 6,
    Slot = 7,
}

impl Part {
    fn field(self, numbers: &[u64]) -> SortKey {
        sort_key(&[self as u8], numbers)
    }
}

/// A stream, which need not exist. After a change it must be saved, which creates it.
pub(crate) struct Stream<'k> {
    entry: Entry<'k>,
    len: usize,
    /// That of the first entry, or zero.
    first_id: Id,
    /// No entry has a greater ID.
    pub(crate) last_id: Id,
    pub(crate) max_deleted_id: Id,
    pub(crate) entries_added: u64,
    /// The number of the group that was created last.
    last_group: u64,
    /// How many slots have an object, stale or not.
    slots_written: u8,
    /// It has at least one entry.
    tail: Option<Chunk>,
    tail_bytes: usize,
    /// The sealed chunks, once they have been needed. Each has at least one entry.
    sealed: Option<Box<Tree<'k>>>,
}

impl<'k> Stream<'k> {
    pub(crate) fn open(view: &mut dyn View, key: Key<'k>) -> Outcome<Self> {
        Ok(Self::new(Entry::load(view, key)?.of_kind(Kind::Stream)?))
    }

    /// The stream in an entry of that kind. One that is absent or was reset gives an empty stream.
    pub(crate) fn new(entry: Entry<'k>) -> Self {
        const EMPTY: &[u8] = &[0; 10];
        let body = &mut if entry.spilled { &entry.body[..] } else { EMPTY };
        let (len, entries_added) = (take_number(body) as usize, take_number(body));
        let (first_id, max_deleted_id) = (Id::take(Id::MIN, body), Id::take(Id::MIN, body));
        let last_id = Id::take(first_id, body);
        let (last_group, slots_written) = (take_number(body), take_number(body) as u8);
        let tail_bytes = varint::take(body);
        Self {
            len,
            first_id,
            last_id,
            max_deleted_id,
            entries_added,
            last_group,
            slots_written,
            tail: tail_bytes.map(|_| Chunk::take(Id::take(Id::MIN, body), body)),
            tail_bytes: tail_bytes.unwrap_or(0) as usize,
            sealed: None,
            entry,
        }
    }

    /// Writes what has changed.
    pub(crate) fn save(mut self, view: &mut dyn View) {
        if let Some(sealed) = self.sealed {
            sealed.save(view);
        }
        let body = &mut *self.entry.body;
        let stored = body.len();
        varint::put(body, self.len as u64);
        varint::put(body, self.entries_added);
        self.first_id.put(Id::MIN, body);
        self.max_deleted_id.put(Id::MIN, body);
        self.last_id.put(self.first_id, body);
        varint::put(body, self.last_group);
        varint::put(body, self.slots_written.into());
        if let Some(tail) = self.tail {
            varint::put(body, self.tail_bytes as u64);
            tail.first.put(Id::MIN, body);
            tail.put(body);
        }
        if body[..stored] != body[stored..] {
            body.drain(..stored);
            self.entry.spilled = true;
            self.entry.save(view);
        }
    }

    pub(crate) fn exists(&self) -> bool {
        self.entry.exists()
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// The ID of the first entry, or zero.
    pub(crate) fn first_id(&self) -> Id {
        self.first_id
    }
}

#[inline]
fn take_number(input: &mut &[u8]) -> u64 {
    varint::take(input).expect(WELL_FORMED)
}

fn number_bytes(number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    varint::put(&mut bytes, number);
    bytes
}

//! One transaction's writes and events.
//!
//! Each write is a tag byte, then its key unless that is the previous write's, then its field and
//! value if it has them. Keys, fields and values each start with their length.
//!
//! An event is its tag, a byte for its kind, and its payload after its length. A record that has
//! events begins with the first of them, so its first byte tells whether it has any.
//!
//! Replay, digests and audits skip events, and every reader skips the kinds that it does not know:
//!
//! | kind | event | see |
//! | --- | --- | --- |
//! | 1, 2 | a published message | `commands/src/events.rs` |
//! | 3 | a keyspace notification | `commands/src/notifications` |
//! | 4 | the record's author | `view/src/author.rs` |
//! | 5, 6 | a long key's name; the databases' spaces | `view/src/annotations.rs` |
//! | 7 | the batch's true time | `log/src/true_time.rs` |

use std::ops::Index;

use crate::varint::{self, put_bytes, take_bytes};

/// The most that one record may hold.
pub const MAX_RECORD_BYTES: usize = 64 << 20;

const PUT: u8 = 0;
const DELETE: u8 = 1;
const CLEAR_MEMBERS: u8 = 2;
const CLEAR_ALL: u8 = 3;
const EVENT: u8 = 4;
const SAME_KEY: u8 = 0x80;

const WELL_FORMED: &str = "a checksummed record is well formed";

/// One change to the store.
///
/// An *object* is a `(key, field)` pair. The empty field is the key's *header*; the others are
/// its *members*. A record writes an object at most once, and its clears remove only what earlier
/// records wrote, so the order of writes within a record does not matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write<'a> {
    /// Gives an object its final value.
    Object {
        /// The key that the object belongs to.
        key: &'a [u8],
        /// Which of the key's objects it is.
        field: &'a [u8],
        /// `None` deletes it.
        value: Option<&'a [u8]>,
    },
    /// Deletes every member of a key, however many there are, and leaves its header.
    ClearMembers {
        /// The key.
        key: &'a [u8],
    },
    /// Deletes every object.
    ClearAll,
}

impl<'a> Write<'a> {
    /// The key that it changes, unless it changes them all.
    #[inline]
    pub fn key(self) -> Option<&'a [u8]> {
        match self {
            Self::Object { key, .. } | Self::ClearMembers { key } => Some(key),
            Self::ClearAll => None,
        }
    }
}

/// Something that a record announces to readers of the log, such as a published message. It changes
/// no object, so replay, digests and the audit never see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event<'a> {
    /// How to read the payload. Readers skip the kinds that they do not know.
    pub kind: u8,
    /// Opaque to the log.
    pub payload: &'a [u8],
}

/// Where some bytes lie in a [`RecordBuilder`], which can be indexed by it until an event is added.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    start: u32,
    len: u32,
}

/// Where the parts of a [`Write::Object`] lie.
#[derive(Clone, Copy, Debug)]
pub struct ObjectSpans {
    /// Its key, which it may share with the writes before it.
    pub key: Span,
    /// Its field.
    pub field: Span,
    /// Its value, unless it is deleted.
    pub value: Option<Span>,
}

/// A value that is given as pieces, to be laid end to end.
#[derive(Clone, Copy, Debug)]
pub struct Parts<'a> {
    parts: &'a [&'a [u8]],
    size: usize,
}

impl<'a> Parts<'a> {
    /// Measures them.
    #[inline(always)]
    pub fn new(parts: &'a [&'a [u8]]) -> Self {
        // The loop is compiled for long lists, and takes thirty instructions for these two cases.
        let size = match parts {
            [only] => only.len(),
            [first, second] => first.len() + second.len(),
            _ => parts.iter().map(|part| part.len()).sum(),
        };
        Self { parts, size }
    }

    /// Their bytes in all.
    #[inline(always)]
    pub fn size(self) -> usize {
        self.size
    }
}

/// Encodes one record.
#[derive(Debug, Default)]
pub struct RecordBuilder {
    bytes: Vec<u8>,
    last_key: Option<Span>,
}

impl Index<Span> for RecordBuilder {
    type Output = [u8];

    #[inline(always)]
    fn index(&self, Span { start, len }: Span) -> &[u8] {
        &self.bytes[start as usize..start as usize + len as usize]
    }
}

impl RecordBuilder {
    /// Starts with room for `bytes`.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), last_key: None }
    }

    /// The memory that it holds.
    #[inline]
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// Has `reserve`, which acts like [`Vec::reserve`], make room for a write whose key, field and
    /// value have `len` bytes in all.
    #[inline(always)]
    pub fn reserve_entry<T>(
        &mut self,
        len: usize,
        reserve: impl FnOnce(&mut Vec<u8>, usize) -> T,
    ) -> T {
        reserve(&mut self.bytes, 1 + 3 * varint::MAX_SIZE + len)
    }

    /// Adds a write.
    pub fn push(&mut self, write: Write<'_>) {
        match write {
            Write::Object { key, field, value } => {
                self.push_object(
                    key,
                    field,
                    value.as_ref().map(std::slice::from_ref).map(Parts::new),
                );
            }
            Write::ClearMembers { key } => _ = self.push_clear_members(key),
            Write::ClearAll => self.bytes.push(CLEAR_ALL),
        }
    }

    /// Adds a [`Write::Object`] whose value is `parts` laid end to end.
    #[inline(always)]
    pub fn push_object(
        &mut self,
        key: &[u8],
        field: &[u8],
        parts: Option<Parts<'_>>,
    ) -> ObjectSpans {
        let key = self.push_tag_and_key(if parts.is_some() { PUT } else { DELETE }, key);
        let field = self.push_parts(Parts::new(&[field]));
        ObjectSpans { key, field, value: parts.map(|parts| self.push_parts(parts)) }
    }

    /// Adds a [`Write::ClearMembers`], and says where its key lies.
    pub fn push_clear_members(&mut self, key: &[u8]) -> Span {
        self.push_tag_and_key(CLEAR_MEMBERS, key)
    }

    /// Adds an event. Events keep their order among themselves, and count toward [`MAX_RECORD_BYTES`].
    pub fn push_event(&mut self, event: Event<'_>) {
        let (had_events, start) = (self.record().has_events(), self.bytes.len());
        self.bytes.extend([EVENT, event.kind]);
        put_bytes(&mut self.bytes, event.payload);
        if !had_events {
            let size = self.bytes.len() - start;
            self.bytes.rotate_right(size);
            self.last_key.iter_mut().for_each(|key| key.start += size as u32);
        }
    }

    #[inline(always)]
    fn push_tag_and_key(&mut self, tag: u8, key: &[u8]) -> Span {
        if let Some(last) = self.last_key.filter(|last| self[*last] == *key) {
            self.bytes.push(tag | SAME_KEY);
            return last;
        }
        self.bytes.push(tag);
        let span = self.push_parts(Parts::new(&[key]));
        *self.last_key.insert(span)
    }

    /// Adds the length of `parts` together, and then each.
    #[inline(always)]
    fn push_parts(&mut self, Parts { parts, size }: Parts<'_>) -> Span {
        varint::put(&mut self.bytes, size as u64);
        let start = self.bytes.len() as u32;
        for part in parts {
            // A header's field is empty, and its last part is mostly one byte. Neither is worth a call.
            match part {
                [] => {}
                [byte] => self.bytes.push(*byte),
                _ => self.bytes.extend_from_slice(part),
            }
        }
        Span { start, len: size as u32 }
    }

    /// The record so far.
    #[inline]
    pub fn record(&self) -> Record<'_> {
        Record(&self.bytes)
    }

    /// Starts again, keeping the allocation.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last_key = None;
    }
}

/// An encoded record. The default one has no writes, and serves to move time or the epoch on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record<'a>(pub(crate) &'a [u8]);

impl<'a> Record<'a> {
    /// The encoded size in bytes.
    #[inline]
    pub fn size(self) -> usize {
        self.0.len()
    }

    /// Whether it has any [`events`](Self::events).
    #[inline]
    pub fn has_events(self) -> bool {
        self.0.first() == Some(&EVENT)
    }

    /// The record's events, in the order in which they were added. Panics as [`Self::writes`] does.
    pub fn events(self) -> impl Iterator<Item = Event<'a>> {
        let mut rest = if self.has_events() { self.0 } else { &[] };
        std::iter::from_fn(move || {
            loop {
                match *rest.split_off_first()? {
                    EVENT => return Some(take_event(&mut rest).expect(WELL_FORMED)),
                    tag => _ = take_write(tag, &mut &[][..], &mut rest).expect(WELL_FORMED),
                }
            }
        })
    }

    /// The record's writes.
    ///
    /// # Panics
    ///
    /// If the record is malformed. Its batch's checksum held, so that is a bug on the primary, and
    /// a stopped node is better than one that skips a write.
    #[inline]
    pub fn writes(self) -> impl Iterator<Item = Write<'a>> {
        let mut rest = self.0;
        let mut key: &[u8] = &[];
        std::iter::from_fn(
            #[inline(always)]
            move || {
                loop {
                    match *rest.split_off_first()? {
                        EVENT => _ = take_event(&mut rest).expect(WELL_FORMED),
                        tag => {
                            return Some(take_write(tag, &mut key, &mut rest).expect(WELL_FORMED));
                        }
                    }
                }
            },
        )
    }
}

#[inline]
fn take_event<'a>(rest: &mut &'a [u8]) -> Option<Event<'a>> {
    Some(Event { kind: *rest.split_off_first()?, payload: take_bytes(rest)? })
}

#[inline(always)]
fn take_write<'a>(tag: u8, key: &mut &'a [u8], rest: &mut &'a [u8]) -> Option<Write<'a>> {
    if tag == CLEAR_ALL {
        return Some(Write::ClearAll);
    }
    if tag & SAME_KEY == 0 {
        *key = take_bytes(rest)?;
    }
    let key = *key;
    match tag & !SAME_KEY {
        PUT => {
            Some(Write::Object { key, field: take_bytes(rest)?, value: Some(take_bytes(rest)?) })
        }
        DELETE => Some(Write::Object { key, field: take_bytes(rest)?, value: None }),
        CLEAR_MEMBERS => Some(Write::ClearMembers { key }),
        _ => None,
    }
}

//! One transaction's writes and events.
//!
//! Each write is a tag byte, then its key unless that is the previous write's, then its field and
//! value if it has them. Keys, fields and values each start with their length.
//!
//! An event is its tag, a byte for its kind, and its payload after its length. A record that has
//! events begins with the first of them, so its first byte tells whether it has any.

use crate::varint::{put_bytes, take_bytes};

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

/// Encodes one record.
#[derive(Debug, Default)]
pub struct RecordBuilder {
    bytes: Vec<u8>,
    /// Where in `bytes` the last key lies.
    last_key: Option<std::ops::Range<usize>>,
}

impl RecordBuilder {
    /// Starts with room for `bytes`.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), last_key: None }
    }

    /// Adds a write.
    pub fn push(&mut self, write: Write<'_>) {
        match write {
            Write::Object { key, field, value } => {
                self.push_tag_and_key(if value.is_some() { PUT } else { DELETE }, key);
                put_bytes(&mut self.bytes, field);
                if let Some(value) = value {
                    put_bytes(&mut self.bytes, value);
                }
            }
            Write::ClearMembers { key } => self.push_tag_and_key(CLEAR_MEMBERS, key),
            Write::ClearAll => self.bytes.push(CLEAR_ALL),
        }
    }

    /// Adds an event. Events keep their order among themselves, and count toward [`MAX_RECORD_BYTES`].
    pub fn push_event(&mut self, event: Event<'_>) {
        let (had_events, start) = (self.record().has_events(), self.bytes.len());
        self.bytes.extend([EVENT, event.kind]);
        put_bytes(&mut self.bytes, event.payload);
        if !had_events {
            let size = self.bytes.len() - start;
            self.bytes.rotate_right(size);
            self.last_key = self.last_key.take().map(|key| key.start + size..key.end + size);
        }
    }

    fn push_tag_and_key(&mut self, tag: u8, key: &[u8]) {
        if self.last_key.clone().is_some_and(|last| &self.bytes[last] == key) {
            self.bytes.push(tag | SAME_KEY);
        } else {
            self.bytes.push(tag);
            put_bytes(&mut self.bytes, key);
            self.last_key = Some(self.bytes.len() - key.len()..self.bytes.len());
        }
    }

    /// The record so far.
    pub fn record(&self) -> Record<'_> {
        Record(&self.bytes)
    }

    /// Starts again, keeping the allocation.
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
    pub fn writes(self) -> impl Iterator<Item = Write<'a>> {
        let mut rest = self.0;
        let mut key: &[u8] = &[];
        std::iter::from_fn(move || {
            loop {
                match *rest.split_off_first()? {
                    EVENT => _ = take_event(&mut rest).expect(WELL_FORMED),
                    tag => return Some(take_write(tag, &mut key, &mut rest).expect(WELL_FORMED)),
                }
            }
        })
    }
}

#[inline]
fn take_event<'a>(rest: &mut &'a [u8]) -> Option<Event<'a>> {
    Some(Event { kind: *rest.split_off_first()?, payload: take_bytes(rest)? })
}

#[inline]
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

//! A block: about a kibibyte of a run's entries, which is the unit of reading.
//!
//! A key is stored once and followed by its objects, each of which leaves out what its field shares
//! with the one before. Neither a hash nor a position is stored. Every number is a varint:
//!
//! | first number | then | means |
//! | --- | --- | --- |
//! | 0 | length, key | the objects that follow are this key's |
//! | 1 | length, key | the same, and its members in older runs are deleted |
//! | 2 + shared bytes | length, rest of field, 0 | a tombstone |
//! | | length, rest of field, 1 + value's length, value | an object with a short value |
//! | | length, rest of field, 65 + value's stored size and [`Method`] | an object with a long value |
//!
//! The entries are compressed together. Each *long value*, of 64 bytes or more, is compressed by
//! itself, and those follow the entries in the same order. So a lookup decodes no long value but the
//! one that it wants, and a compaction copies them as they are.
//!
//! Every block starts with a key, so it can be read by itself. A large value is not in its
//! object's block, which has only its size, but [out of line](super::run).

use std::ops::Range;

use abreast_log::varint;

use super::bulk::{LONG_FIELD_BYTES, Turn, turn_to_read};
use super::codec::{Compressed, Frame, Method};
use super::symbols::SymbolTable;
use crate::{Error, Result};

const KEY: u64 = 0;
const CLEARED_KEY: u64 = 1;
const OBJECT: u64 = 2;
/// If this changes, so does the format.
pub(super) const LONG_VALUE_BYTES: usize = 64;

/// A block that is being filled.
#[derive(Default)]
pub(super) struct BlockBuilder {
    pub(super) entries: Vec<u8>,
    pub(super) long_values: Vec<u8>,
}

impl BlockBuilder {
    pub(super) fn len(&self) -> usize {
        self.entries.len() + self.long_values.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// About twice what it will take on disk, since the entries have yet to be compressed.
    pub(super) fn weight(&self) -> usize {
        self.entries.len() + 2 * self.long_values.len()
    }

    pub(super) fn clear(&mut self) {
        self.entries.clear();
        self.entries.shrink_to(2 * LONG_FIELD_BYTES);
        self.long_values.clear();
    }

    pub(super) fn put_key(&mut self, key: &[u8], is_cleared: bool) {
        varint::put(&mut self.entries, if is_cleared { CLEARED_KEY } else { KEY });
        varint::put_bytes(&mut self.entries, key);
    }

    /// `shared` is how much of `field` is the same as in the key's previous object in this block.
    pub(super) fn put_object(&mut self, field: &[u8], shared: usize, value: Option<Compressed>) {
        let Self { entries, long_values } = self;
        varint::put(entries, OBJECT + shared as u64);
        varint::put_bytes(entries, &field[shared..]);
        match value {
            None => varint::put(entries, 0),
            Some(Compressed { method: Method::Plain, data }) if data.len() < LONG_VALUE_BYTES => {
                varint::put(entries, 1 + data.len() as u64);
                entries.extend_from_slice(data);
            }
            Some(Compressed { method, data }) => {
                varint::put(entries, 1 + LONG_VALUE_BYTES as u64 + method.with_size(data.len()));
                long_values.extend_from_slice(data);
            }
        }
    }
}

/// A block that has been read.
#[derive(Default)]
pub(super) struct Block {
    /// Its entries, decoded, and then its long values, as they are stored.
    pub(super) bytes: Vec<u8>,
    entries_end: usize,
    /// Held from before a bulky block is read until it is dropped or cut.
    pub(super) turn: Option<Turn>,
}

/// How far a reader has come through a block's entries, and through its long values.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Offsets {
    entry: usize,
    long_value: usize,
}

/// One entry, as places in its block's bytes.
pub(super) enum Entry {
    Key { bytes: Range<usize>, is_cleared: bool },
    Object { shared: usize, suffix: Range<usize>, value: Option<ValuePlace> },
}

/// Where a value lies in its block's bytes, and how it is compressed.
#[derive(Clone, Copy)]
pub(super) struct ValuePlace {
    method: Method,
    start: usize,
    end: usize,
}

impl Block {
    /// Becomes the block in `frame`, whose entries were compressed with `table`.
    pub(super) fn load(&mut self, frame: Frame<'_>, table: Option<&SymbolTable>) -> Result<()> {
        self.clear();
        if self.turn.is_none() {
            self.turn = frame.contents.decoded_size().and_then(turn_to_read);
        }
        frame.contents.decode_into(table, &mut self.bytes)?;
        self.entries_end = self.bytes.len();
        self.bytes.extend_from_slice(frame.trailer);
        Ok(())
    }

    pub(super) fn clear(&mut self) {
        self.bytes.clear();
        self.entries_end = 0;
    }

    /// Its entries, as they are before they are compressed.
    pub(super) fn entries(&self) -> &[u8] {
        &self.bytes[..self.entries_end]
    }

    /// Where its field lies, if it is the block of a [long](super::bulk) one.
    #[inline]
    pub(super) fn long_field(&self) -> Result<Option<Range<usize>>> {
        if self.entries_end < LONG_FIELD_BYTES {
            return Ok(None);
        }
        let at = &mut Offsets::default();
        Ok(match (self.take(at)?, self.take(at)?) {
            (_, Some(Entry::Object { suffix, .. })) if suffix.len() >= LONG_FIELD_BYTES => {
                Some(suffix)
            }
            _ => None,
        })
    }

    /// Keeps only the start of a long field. Returns the size that it had, or 0 if there is none.
    #[inline]
    pub(super) fn cut_long_field(&mut self) -> Result<usize> {
        let Some(field) = self.long_field()? else {
            self.turn = None;
            return Ok(0);
        };
        let at = &mut Offsets::default();
        let (Some(Entry::Key { bytes, is_cleared }), Some(Entry::Object { value, .. }), None) =
            (self.take(at)?, self.take(at)?, self.take(at)?)
        else {
            return Err(Error::corrupt("a long field shares its block"));
        };
        let mut cut = BlockBuilder::default();
        cut.put_key(&self.bytes[bytes], is_cleared);
        let start = &self.bytes[field.start..][..LONG_FIELD_BYTES];
        cut.put_object(start, 0, value.map(|place| self.value(place)));
        let entries_end = cut.entries.len();
        *self = Self { bytes: [cut.entries, cut.long_values].concat(), entries_end, turn: None };
        Ok(field.len())
    }

    /// The whole of its long field, without a copy.
    pub(super) fn into_long_field(mut self) -> Result<Vec<u8>> {
        let field = self.long_field()?.ok_or_else(|| Error::corrupt("a block has changed"))?;
        self.bytes.truncate(field.end);
        self.bytes.drain(..field.start);
        Ok(self.bytes)
    }

    #[inline]
    pub(super) fn value(&self, place: ValuePlace) -> Compressed<'_> {
        Compressed { method: place.method, data: &self.bytes[place.start..place.end] }
    }

    /// Parses the entry at `at` and moves past it, unless the block ends there.
    #[inline(always)]
    pub(super) fn take(&self, at: &mut Offsets) -> Result<Option<Entry>> {
        if at.entry == self.entries_end {
            return Ok(None);
        }
        self.try_take(at).map(Some).ok_or_else(|| Error::corrupt("a block is malformed"))
    }

    #[inline(always)]
    fn try_take(&self, at: &mut Offsets) -> Option<Entry> {
        let rest = &mut &self.bytes[at.entry..self.entries_end];
        let skip = |rest: &mut &[u8], len: u64| {
            let start = self.entries_end - rest.len();
            rest.split_off(..len as usize).map(|bytes| start..start + bytes.len())
        };
        let (kind, len) = (varint::take(rest)?, varint::take(rest)?);
        let bytes = skip(rest, len)?;
        let entry = match kind.checked_sub(OBJECT) {
            None => Entry::Key { bytes, is_cleared: kind == CLEARED_KEY },
            Some(shared) => {
                let value = match varint::take(rest)?.checked_sub(1) {
                    None => None,
                    Some(len) if len < LONG_VALUE_BYTES as u64 => {
                        let Range { start, end } = skip(rest, len)?;
                        Some(ValuePlace { method: Method::Plain, start, end })
                    }
                    Some(number) => {
                        let (method, size) = Method::split(number - LONG_VALUE_BYTES as u64)?;
                        let start = self.entries_end + at.long_value;
                        let end = Some(start + size).filter(|end| *end <= self.bytes.len())?;
                        at.long_value += size;
                        Some(ValuePlace { method, start, end })
                    }
                };
                Entry::Object { shared: shared as usize, suffix: bytes, value }
            }
        };
        at.entry = self.entries_end - rest.len();
        Some(entry)
    }

    /// Finds `key`. Returns where its objects start, and whether it is cleared.
    pub(super) fn find_key(&self, key: &[u8]) -> Result<Option<(Offsets, bool)>> {
        let mut at = Offsets::default();
        while let Some(entry) = self.take(&mut at)? {
            if let Entry::Key { bytes, is_cleared } = entry
                && self.bytes[bytes] == *key
            {
                return Ok(Some((at, is_cleared)));
            }
        }
        Ok(None)
    }

    /// Shows `visit` the field of each of `key`'s objects, and where its value lies, for as long as
    /// that returns true.
    pub(super) fn each_object(
        &self,
        key: &[u8],
        mut visit: impl FnMut(&[u8], Option<ValuePlace>) -> bool,
    ) -> Result<()> {
        let Some((mut at, _)) = self.find_key(key)? else { return Ok(()) };
        // Not a `Vec`: an empty one points at no memory, and `memcmp` is many times slower on that.
        let mut field = crate::Bytes::new();
        while let Some(Entry::Object { shared, suffix, value }) = self.take(&mut at)? {
            field.truncate(shared);
            field.extend_from_slice(&self.bytes[suffix]);
            if !visit(&field, value) {
                break;
            }
        }
        Ok(())
    }
}

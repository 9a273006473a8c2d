//! A record: the entries that one [block](super::block) has of one key, once they are decoded.
//!
//! Most keys have only a header. Their record is *compact*: the key's length, the key, and then the
//! value unless that is long. Any other record is a list of entries. The key comes first, and each
//! object leaves out what its field shares with the one before. Every number is a varint:
//!
//! | first number | then | means |
//! | --- | --- | --- |
//! | 0 | length, key | the objects that follow are this key's |
//! | 1 | length, key | the same, and its members in older runs are deleted |
//! | 2 + shared bytes | length, rest of field, 0 | a tombstone |
//! | | length, rest of field, 1 + value's length, value | an object with a short value |
//! | | length, rest of field, 65 + value's stored size and [`Method`] | an object with a long value |
//!
//! A record's entries are compressed together. Each *long value*, of 64 bytes or more, is compressed by
//! itself, and those follow the entries in the same order. So a lookup decodes no long value but the
//! one that it wants, and a compaction copies them as they are.
//!
//! A large value is not in its object's record, which has only its size, but [out of line](super::run).
//! In runs of format 7 a whole block is one record, which lists several keys.

use std::cmp::Ordering;
use std::ops::Range;

use abreast_log::varint;

use super::block::{Shape, StoredRecord};
use super::bulk::{LONG_FIELD_BYTES, Turn, turn_to_read};
use super::codec::{Compressed, Method};
use super::index::shared_prefix;
use super::table::Table;
use crate::{Error, Result};

const KEY: u64 = 0;
pub(super) const CLEARED_KEY: u64 = 1;
const OBJECT: u64 = 2;
/// If this changes, so does the format.
pub(super) const LONG_VALUE_BYTES: usize = 64;

pub(super) fn malformed() -> Error {
    Error::corrupt("a block is malformed")
}

/// Whether a value came as the codes of a text. It is then stored as it is, and counts as long.
#[inline]
pub(super) fn is_coded(field: &[u8], value: &[u8]) -> bool {
    field.is_empty() && abreast_view::is_coded_string(value)
}

fn is_short(field: &[u8], Compressed { method, data }: Compressed) -> bool {
    method == Method::Plain && data.len() < LONG_VALUE_BYTES && !is_coded(field, data)
}

/// Records that are being written, end to end, before their entries are compressed.
#[derive(Default)]
pub(super) struct Draft {
    pub(super) entries: Vec<u8>,
    pub(super) long_values: Vec<u8>,
}

impl Draft {
    /// Adds a whole compact record.
    #[inline]
    pub(super) fn put_compact(&mut self, key: &[u8], value: Compressed) -> Shape {
        varint::put_bytes(&mut self.entries, key);
        let (shape, place) = match is_short(&[], value) {
            true => (Shape::ShortHeader, &mut self.entries),
            false => (Shape::LongHeader(value.method), &mut self.long_values),
        };
        place.extend_from_slice(value.data);
        shape
    }

    pub(super) fn put_key(&mut self, key: &[u8], is_cleared: bool) {
        varint::put(&mut self.entries, if is_cleared { CLEARED_KEY } else { KEY });
        varint::put_bytes(&mut self.entries, key);
    }

    /// `shared` is how much of `field` is the same as in the key's previous object in this record.
    #[inline]
    pub(super) fn put_object(&mut self, field: &[u8], shared: usize, value: Option<Compressed>) {
        let Self { entries, long_values } = self;
        varint::put(entries, OBJECT + shared as u64);
        varint::put_bytes(entries, &field[shared..]);
        match value {
            None => varint::put(entries, 0),
            Some(value) if is_short(field, value) => {
                varint::put(entries, 1 + value.data.len() as u64);
                entries.extend_from_slice(value.data);
            }
            Some(Compressed { method, data }) => {
                varint::put(entries, 1 + LONG_VALUE_BYTES as u64 + method.with_size(data.len()));
                long_values.extend_from_slice(data);
            }
        }
    }
}

/// A record that has been read. The default one has no entries.
#[derive(Default)]
pub(super) struct Record {
    /// Its entries, decoded, and then its long values, as they are stored.
    pub(super) bytes: Vec<u8>,
    entries_end: usize,
    /// If it is compact, where its key and its value lie.
    compact: Option<(Range<usize>, ValuePlace)>,
    /// Held from before a bulky record is read until it is dropped or cut.
    pub(super) turn: Option<Turn>,
}

/// How far a reader has come through a record's entries, and through its long values.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Offsets {
    entry: usize,
    long_value: usize,
}

/// One entry, as places in its record's bytes.
pub(super) enum Entry {
    Key { bytes: Range<usize>, is_cleared: bool },
    Object { shared: usize, suffix: Range<usize>, value: Option<ValuePlace> },
}

/// Where a value lies in its record's bytes, and how it is compressed.
#[derive(Clone, Copy)]
pub(super) struct ValuePlace {
    method: Method,
    start: usize,
    end: usize,
}

impl Record {
    /// An empty one that most records can be loaded into with no further allocation.
    pub(super) fn with_room() -> Self {
        Self { bytes: Vec::with_capacity(1 << 10), ..Self::default() }
    }

    /// Becomes `stored`, whose entries were compressed with `table`.
    #[inline]
    pub(super) fn load(&mut self, stored: StoredRecord, table: Option<&Table>) -> Result<()> {
        self.clear();
        if let (Method::Table, Some(table)) = (stored.entries.method, table) {
            table.decode_until(
                (stored.readable, stored.entries.data.len()),
                &mut self.bytes,
                |_| false,
            );
        } else {
            if self.turn.is_none() {
                self.turn = stored.entries.decoded_size().and_then(turn_to_read);
            }
            stored.entries.decode_into(table.into(), &mut self.bytes)?;
        }
        self.entries_end = self.bytes.len();
        if !stored.long_values.is_empty() {
            self.bytes.extend_from_slice(stored.long_values);
        }
        let method = match stored.shape {
            Shape::Entries => return Ok(()),
            Shape::ShortHeader => Method::Plain,
            Shape::LongHeader(method) => method,
        };
        let rest = &mut self.entries();
        let key_bytes = varint::take_bytes(rest).ok_or_else(malformed)?.len();
        let (start, end) = (self.entries_end - rest.len(), self.bytes.len());
        self.compact = Some((start - key_bytes..start, ValuePlace { method, start, end }));
        Ok(())
    }

    pub(super) fn clear(&mut self) {
        self.bytes.clear();
        (self.entries_end, self.compact) = (0, None);
    }

    #[inline]
    pub(super) fn is_compact(&self) -> bool {
        self.compact.is_some()
    }

    /// Its key and that key's header, if it is compact.
    #[inline]
    pub(super) fn as_compact(&self) -> Option<(&[u8], Compressed<'_>)> {
        self.compact.clone().map(|(key, value)| (&self.bytes[key], self.value(value)))
    }

    /// Its entries, as they are before they are compressed.
    pub(super) fn entries(&self) -> &[u8] {
        &self.bytes[..self.entries_end]
    }

    /// Where its field lies, if it is the record of a [long](super::bulk) one.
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
        let mut cut = Draft::default();
        cut.put_key(&self.bytes[bytes], is_cleared);
        let start = &self.bytes[field.start..][..LONG_FIELD_BYTES];
        cut.put_object(start, 0, value.map(|place| self.value(place)));
        let (entries_end, bytes) = (cut.entries.len(), [cut.entries, cut.long_values].concat());
        *self = Self { bytes, entries_end, ..Self::default() };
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

    /// Parses the entry at `at` and moves past it, unless the record ends there.
    #[inline(always)]
    pub(super) fn take(&self, at: &mut Offsets) -> Result<Option<Entry>> {
        if let Some((key, value)) = &self.compact {
            // Here it counts entries, and not bytes.
            at.entry += 1;
            return Ok(match at.entry {
                1 => Some(Entry::Key { bytes: key.clone(), is_cleared: false }),
                2 => Some(Entry::Object { shared: 0, suffix: 0..0, value: Some(*value) }),
                _ => None,
            });
        }
        if at.entry == self.entries_end {
            return Ok(None);
        }
        self.try_take(at).map(Some).ok_or_else(malformed)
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
                        let (method, size) = Method::split(number - LONG_VALUE_BYTES as u64);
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

    /// Finds an object of `key`, and returns where its value lies unless it is a tombstone.
    #[inline]
    pub(super) fn find_object(
        &self,
        key: &[u8],
        field: &[u8],
    ) -> Result<Option<Option<ValuePlace>>> {
        if let Some((own, value)) = &self.compact {
            return Ok(
                (field.is_empty() && self.bytes[own.clone()] == *key).then_some(Some(*value))
            );
        }
        let Some((mut at, _)) = self.find_key(key)? else { return Ok(None) };
        // How much of `field` the last object's had, which was lower. So is any that shares more with that.
        let mut matched = 0;
        while let Some(Entry::Object { shared, suffix, value }) = self.take(&mut at)? {
            if shared <= matched {
                let (own, wanted) = (&self.bytes[suffix], &field[shared..]);
                let same = shared_prefix(own, wanted);
                match own.get(same).cmp(&wanted.get(same)) {
                    Ordering::Less => matched = shared + same,
                    Ordering::Equal => return Ok(Some(value)),
                    Ordering::Greater => break,
                }
            }
        }
        Ok(None)
    }

    /// Shows `visit` the field of each of `key`'s objects, and where its value lies.
    pub(super) fn each_object(
        &self,
        key: &[u8],
        mut visit: impl FnMut(&[u8], Option<ValuePlace>),
    ) -> Result<()> {
        let Some((mut at, _)) = self.find_key(key)? else { return Ok(()) };
        // Not a `Vec`: an empty one points at no memory, and `memcmp` is many times slower on that.
        let mut field = crate::Bytes::new();
        while let Some(Entry::Object { shared, suffix, value }) = self.take(&mut at)? {
            field.truncate(shared);
            field.extend_from_slice(&self.bytes[suffix]);
            visit(&field, value);
        }
        Ok(())
    }
}

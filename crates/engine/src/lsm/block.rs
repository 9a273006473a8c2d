//! A block: about a kibibyte of a run, which is the unit of reading and of checksums.
//!
//! It has one [record](super::record) for each of its keys, in order, and each is compressed by itself.
//! So a lookup decodes only the keys of the two or three that an interpolation search comes to, and a merge copies
//! most records without encoding them again. A stored record is:
//!
//! | part | holds |
//! | --- | --- |
//! | a byte | below 96: the size of the rest, which is the symbols of a key and its short value. Otherwise 96 more than the size of the rest, or 255 before a varint with that size. |
//! | a byte | the [`Shape`], above two bits that name the entries' [`Method`] |
//! | a varint | the stored size of the entries, unless the shape has no long values |
//! | the rest | the entries, and then the long values |
//!
//! A key's members may go on in the next block, which then names the key again.

mod builder;

use abreast_log::varint;
use smallvec::SmallVec;

pub(super) use self::builder::BlockBuilder;
use super::codec::{Compressed, Frame, Method};
use super::record::{Record, malformed};
use super::table::Table;
use crate::{Hasher, Key, Result};

/// A first byte below this is all the head of the commonest kind of record.
const COMMON_SIZES: u8 = 96;
const SIZE_FOLLOWS: u8 = u8::MAX;

/// What a record holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shape {
    /// A list of entries.
    Entries,
    /// A key and a header with a short value.
    ShortHeader,
    /// A key and a header with a long value, which is compressed in this way.
    LongHeader(Method),
}

impl Shape {
    /// The numbers are stored.
    fn number(self) -> usize {
        match self {
            Self::Entries => 4,
            Self::ShortHeader => 5,
            Self::LongHeader(method) => method as usize,
        }
    }

    #[inline]
    fn numbered(number: usize) -> Option<Self> {
        match number {
            0..4 => Some(Self::LongHeader(Method::split(number as u64).0)),
            4 => Some(Self::Entries),
            5 => Some(Self::ShortHeader),
            _ => None,
        }
    }
}

/// A record as it lies in a block.
#[derive(Clone, Copy)]
pub(super) struct StoredRecord<'a> {
    pub(super) shape: Shape,
    pub(super) entries: Compressed<'a>,
    pub(super) long_values: &'a [u8],
    /// The stored entries and any bytes that follow them. A decoder is faster if it may read those.
    pub(super) readable: &'a [u8],
}

/// Takes a record off the front of `rest`. Returns whether it is of the commonest kind, and what
/// follows its size. Only a rare size branches, so a search passes over a block's records quickly.
#[inline(always)]
fn take_body<'a>(rest: &mut &'a [u8]) -> Option<(bool, &'a [u8])> {
    let first = *rest.split_off_first()?;
    let size = match first {
        SIZE_FOLLOWS => varint::take(rest)? as usize,
        _ => first.min(first.wrapping_sub(COMMON_SIZES)).into(),
    };
    Some((first < COMMON_SIZES, rest.split_off(..size)?))
}

impl<'a> StoredRecord<'a> {
    #[inline]
    pub(super) fn new(shape: Shape, entries: Compressed<'a>, long_values: &'a [u8]) -> Self {
        Self { shape, entries, long_values, readable: entries.data }
    }

    /// Takes one off the front of `rest`.
    #[inline]
    pub(super) fn take(rest: &mut &'a [u8]) -> Result<Self> {
        Self::try_take(rest).ok_or_else(malformed)
    }

    #[inline(always)]
    fn try_take(rest: &mut &'a [u8]) -> Option<Self> {
        let all = *rest;
        let (is_common, mut body) = take_body(rest)?;
        let (mut shape, mut method, mut size) = (Shape::ShortHeader, Method::Table, body.len());
        if !is_common {
            let kind = Method::split(u64::from(*body.split_off_first()?));
            (method, shape) = (kind.0, Shape::numbered(kind.1)?);
            let is_short = shape == Shape::ShortHeader;
            size = if is_short { body.len() } else { varint::take(&mut body)? as usize };
        }
        let (data, long_values) = body.split_at_checked(size)?;
        let readable = &all[all.len() - rest.len() - body.len()..];
        Some(Self { shape, entries: Compressed { method, data }, long_values, readable })
    }

    /// Replaces `out` with its entries up to the end of its key. Returns where the key starts.
    #[inline(always)]
    pub(super) fn decode_key(self, table: Option<&Table>, out: &mut Vec<u8>) -> Result<usize> {
        // A list has one byte before the key's length.
        let before = usize::from(self.shape == Shape::Entries);
        let find_key = |entries: &[u8]| {
            let rest = &mut entries.get(before..)?;
            let len = varint::take_bytes(rest)?.len();
            Some(entries.len() - rest.len() - len..entries.len() - rest.len())
        };
        match (self.entries.method, table) {
            (Method::Table, Some(table)) => {
                let stored = (self.readable, self.entries.data.len());
                table.decode_until(stored, out, |entries| find_key(entries).is_some());
            }
            _ => self.entries.decode_into(table.into(), out)?,
        }
        let key = find_key(out).ok_or_else(malformed)?;
        out.truncate(key.end);
        Ok(key.start)
    }

    #[inline]
    fn put(self, out: &mut Vec<u8>) {
        let Self { shape, entries: Compressed { method, data }, long_values, .. } = self;
        let is_short = shape == Shape::ShortHeader;
        if is_short && method == Method::Table && data.len() < COMMON_SIZES.into() {
            out.push(data.len() as u8);
            return out.extend_from_slice(data);
        }
        let head = 1 + if is_short { 0 } else { varint::size(data.len() as u64) };
        let size = head + data.len() + long_values.len();
        if size < usize::from(SIZE_FOLLOWS - COMMON_SIZES) {
            out.push(COMMON_SIZES + size as u8);
        } else {
            out.push(SIZE_FOLLOWS);
            varint::put(out, size as u64);
        }
        out.push(method.with_size(shape.number()) as u8);
        if !is_short {
            varint::put(out, data.len() as u64);
        }
        out.extend_from_slice(data);
        out.extend_from_slice(long_values);
    }

    /// The first record of the block in `frame`, and the others.
    #[inline]
    pub(super) fn first_of(frame: Frame<'a>) -> Result<(Self, &'a [u8])> {
        match frame {
            Frame::Block(mut records) => Ok((Self::take(&mut records)?, records)),
            Frame::Single { contents, long_values } => {
                Ok((Self::new(Shape::Entries, contents, long_values), &[]))
            }
        }
    }
}

/// A search for one key's record in a block.
pub(super) struct RecordSearch<'a> {
    pub(super) key: Key<'a>,
    pub(super) hasher: &'a Hasher,
    pub(super) table: Option<&'a Table>,
    /// The hashes of the block's keys lie between these.
    pub(super) hashes: [u64; 2],
}

impl RecordSearch<'_> {
    /// Puts the key's record in `out`. If the block has none, `out` is empty or has other keys.
    pub(super) fn run(&self, frame: Frame<'_>, out: &mut Record) -> Result<()> {
        let Frame::Block(records) = frame else {
            return out.load(StoredRecord::first_of(frame)?.0, self.table);
        };
        let (mut starts, mut rest) = (SmallVec::<[u32; 96]>::new(), records);
        while !rest.is_empty() {
            starts.push((records.len() - rest.len()) as u32);
            take_body(&mut rest).ok_or_else(malformed)?;
        }
        // Hashes are spread evenly, so a key's hash says about where it lies.
        let (mut left, [mut low, mut high]) = (&starts[..], self.hashes);
        while !left.is_empty() {
            let share = self.key.hash.saturating_sub(low) as f64 / high.saturating_sub(low) as f64;
            let guess = ((share * left.len() as f64) as usize).min(left.len() - 1);
            let record = StoredRecord::take(&mut &records[left[guess] as usize..])?;
            // A bulky record is alone in its block, and must be decoded only once.
            if left.len() == 1 {
                return out.load(record, self.table);
            }
            let start = record.decode_key(self.table, &mut out.bytes)?;
            let bytes = &out.bytes[start..];
            if bytes == self.key.bytes {
                return out.load(record, self.table);
            }
            let found = Key { hash: (self.hasher)(bytes), bytes };
            match found < self.key {
                true => (left, low) = (&left[guess + 1..], found.hash),
                false => (left, high) = (&left[..guess], found.hash),
            }
        }
        out.clear();
        Ok(())
    }
}

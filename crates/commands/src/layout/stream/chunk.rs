//! A run of a stream's entries that are stored together, and the bytes of an entry.
//!
//! An entry is its ID, counted from the chunk's first, and then its body after the body's length.
//! The body is the number of its words, and each field and value after its length.

use abreast_budget::Charge;
use abreast_log::varint;

use super::{Id, WELL_FORMED, take_number};
use crate::args::Words;
use crate::failure::Outcome;

/// Which entries a chunk has. Deleted ones keep their slots and their bytes until none is left.
#[derive(Clone, Copy, Debug)]
pub(super) struct Chunk {
    /// Of the entries that it was ever given.
    pub(super) first: Id,
    pub(super) last: Id,
    pub(super) slots: u8,
    /// A bit for each slot.
    deleted: u128,
}

impl Chunk {
    /// A chunk with one entry.
    pub(super) fn new(id: Id) -> Self {
        Self { first: id, last: id, slots: 1, deleted: 0 }
    }

    pub(super) fn len(self) -> usize {
        usize::from(self.slots) - self.deleted.count_ones() as usize
    }

    pub(super) fn has(self, slot: u8) -> bool {
        self.deleted >> slot & 1 == 0
    }

    /// That of the first entry that it still has.
    pub(super) fn first_slot(self) -> u8 {
        self.deleted.trailing_ones() as u8
    }

    pub(super) fn delete(&mut self, slot: u8) {
        self.deleted |= 1 << slot;
    }

    /// Appends all but its first ID.
    pub(super) fn put(self, out: &mut Vec<u8>) {
        self.last.put(self.first, out);
        for number in [self.slots.into(), self.deleted as u64, (self.deleted >> 64) as u64] {
            varint::put(out, number);
        }
    }

    /// Undoes [`put`](Self::put).
    pub(super) fn take(first: Id, input: &mut &[u8]) -> Self {
        let (last, slots) = (Id::take(first, input), take_number(input) as u8);
        let deleted = u128::from(take_number(input)) | u128::from(take_number(input)) << 64;
        Self { first, last, slots, deleted }
    }

    /// Takes one of its entries off the front of `input`.
    #[inline]
    pub(super) fn take_entry<'a>(self, input: &mut &'a [u8]) -> (Id, Fields<'a>) {
        let id = Id::take(self.first, input);
        let mut rest = varint::take_bytes(input).expect(WELL_FORMED);
        (id, Fields { len: take_number(&mut rest) as usize, rest })
    }
}

/// The bytes of an entry that follow its ID.
pub(super) fn encode_fields<'a>(words: impl Words<'a>, charge: &mut Charge) -> Outcome<Vec<u8>> {
    let sizes = words.clone().map(|word| varint::size(word.len() as u64) + word.len());
    let size = varint::size(words.len() as u64) + sizes.sum::<usize>();
    let mut bytes = Vec::new();
    charge.reserve(&mut bytes, varint::size(size as u64) + size)?;
    varint::put(&mut bytes, size as u64);
    varint::put(&mut bytes, words.len() as u64);
    words.for_each(|word| varint::put_bytes(&mut bytes, word));
    Ok(bytes)
}

/// An entry's fields and values, by turns.
#[derive(Clone)]
pub(crate) struct Fields<'a> {
    len: usize,
    rest: &'a [u8],
}

impl<'a> Iterator for Fields<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        self.len = self.len.checked_sub(1)?;
        varint::take_bytes(&mut self.rest)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.len, Some(self.len))
    }
}

impl ExactSizeIterator for Fields<'_> {}

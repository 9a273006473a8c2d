//! What lists and maps share: a length, two forms, and a header that is written only if changed.
//!
//! A packed body is its rows and then their number, in one byte. A spilled body is the length,
//! and then for a list the index of its first element, both as varints.

use abreast_log::varint;
use abreast_view::{Interrupted, View};

use super::packed::Packed;
use super::{Entry, Kind};
use crate::failure::Outcome;
use crate::limits::{HASH_PACKING, PACKING};

/// A collection. An absent key is an empty one.
pub(super) struct Collection<'k> {
    /// While packed, its body is the rows alone. While spilled, it is as it was stored.
    pub(super) entry: Entry<'k>,
    pub(super) len: usize,
    /// The index of a spilled list's first element, and otherwise zero.
    pub(super) head: i64,
    /// Whether the header differs from the view's.
    pub(super) changed: bool,
}

impl<'k> Collection<'k> {
    #[inline(always)]
    pub(super) fn new(mut entry: Entry<'k>) -> Self {
        let (len, head) = if entry.spilled {
            let mut body = &entry.body[..];
            let len = varint::take(&mut body).expect("a spilled body starts with its length");
            let zigzag = varint::take(&mut body).unwrap_or(0);
            (len as usize, (zigzag >> 1) as i64 ^ -(zigzag as i64 & 1))
        } else {
            (entry.body.pop().map_or(0, usize::from), 0)
        };
        Self { entry, len, head, changed: false }
    }

    /// An empty collection in the place of whatever `key` holds.
    pub(super) fn replacing(view: &mut dyn View, key: &'k [u8], kind: Kind) -> Outcome<Self> {
        let mut entry = Entry::load(view, key)?;
        entry.reset(view, kind)?;
        Ok(Self { entry, len: 0, head: 0, changed: true })
    }

    /// The rows, unless they have spilled.
    #[inline]
    pub(super) fn packed(&self) -> Option<Packed<'_>> {
        (!self.entry.spilled).then(|| Packed::new(self.entry.kind, &self.entry.body))
    }

    /// If the packed rows have outgrown the header, gives them up to be written as members.
    #[inline]
    pub(super) fn take_overflow(&mut self) -> Option<Vec<u8>> {
        let limit = if self.entry.kind == Kind::Hash { HASH_PACKING } else { PACKING };
        if self.len <= limit.members.into() && self.entry.body.len() <= limit.bytes {
            return None;
        }
        self.entry.spilled = true;
        Some(std::mem::take(&mut *self.entry.body))
    }

    /// Writes the header if it has changed, or deletes it if the last member has gone.
    #[inline]
    pub(super) fn save(self, view: &mut dyn View) -> Result<(), Interrupted> {
        let Self { mut entry, len, head, changed } = self;
        if !changed {
            return Ok(());
        }
        if len == 0 {
            entry.spilled = false;
            return entry.delete(view);
        }
        if entry.spilled {
            entry.body.clear();
            varint::put(&mut entry.body, len as u64);
            if head != 0 {
                varint::put(&mut entry.body, (head << 1 ^ head >> 63) as u64);
            }
        } else {
            entry.body.push(len.try_into().expect("a longer collection has spilled"));
        }
        entry.save(view);
        Ok(())
    }
}

//! What lists and maps share: a length, two forms, and a header that is written only if changed.
//!
//! A packed body is its rows and then their number, in one byte. A spilled body is the length,
//! as a varint, and then *details* that are up to the list or the map.

use abreast_log::varint;
use abreast_view::View;

use super::packed::Packed;
use super::{Entry, Head, Key, Kind};
use crate::failure::Outcome;
use crate::limits::{HASH_PACKING, PACKING};

/// A collection. An absent key is an empty one.
pub(super) struct Collection<'k> {
    /// While packed, its body is the rows alone. While spilled, it is as it was stored.
    pub(super) entry: Entry<'k>,
    pub(super) len: usize,
    /// Whether the header may differ from the view's.
    pub(super) changed: bool,
    /// Whether it is to be written even if it does not.
    pub(super) touched: bool,
}

impl<'k> Collection<'k> {
    #[inline(always)]
    pub(super) fn new(entry: Entry<'k>) -> Self {
        let mut collection = Self { entry, len: 0, changed: false, touched: false };
        collection.read_len();
        collection
    }

    /// Takes the length from an entry that has just been filled in.
    #[inline(always)]
    pub(super) fn read_len(&mut self) {
        self.len = match self.entry.spilled {
            true => self.entry.spilled_body().0,
            false => self.entry.body.pop().map_or(0, usize::from),
        };
    }

    /// An empty collection in the place of whatever `key` holds.
    pub(super) fn replacing(view: &mut dyn View, key: Key<'k>, kind: Kind) -> Outcome<Self> {
        let entry = Head::load(view, key)?.reset(view, kind);
        Ok(Self { entry, len: 0, changed: true, touched: false })
    }

    /// The same key and deadline, with no members.
    pub(super) fn cleared(self, view: &mut dyn View) -> Self {
        let (deadline, mut entry) = (self.entry.deadline, self.entry);
        entry.reset(view, entry.kind);
        entry.deadline = deadline;
        Self { entry, len: 0, changed: true, touched: false }
    }

    /// The details as they were stored. Ask before any change.
    #[inline]
    pub(super) fn details(&self) -> &[u8] {
        if self.entry.spilled { self.entry.spilled_body().1 } else { &[] }
    }

    /// The rows, unless they have spilled.
    #[inline]
    pub(super) fn packed(&self) -> Option<Packed<'_>> {
        (!self.entry.spilled).then(|| Packed::new(self.entry.kind, &self.entry.body))
    }

    /// Counts a member that is being added.
    #[inline]
    pub(super) fn add_one(&mut self) {
        self.len += 1;
        self.changed = true;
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
    pub(super) fn save(&mut self, view: &mut dyn View, put_details: impl FnOnce(&mut Vec<u8>)) {
        let Self { ref mut entry, len, changed, touched } = *self;
        if !changed && !touched {
            return;
        }
        if len == 0 {
            return entry.delete(view);
        }
        let mut start = 0;
        if entry.spilled {
            start = entry.body.len();
            varint::put(&mut entry.body, len as u64);
            put_details(&mut entry.body);
            if !touched && entry.body[..start].iter().eq(&entry.body[start..]) {
                return;
            }
        } else {
            entry.body.push(len.try_into().expect("a longer collection has spilled"));
        }
        entry.save_from(view, start);
    }
}

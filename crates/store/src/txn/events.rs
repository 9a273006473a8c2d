//! The events of a transaction, until its record is made.

use abreast_budget::{Charge, OverBudget};
use abreast_log::Event;

/// An entry of a record takes at most this much besides an event's payload.
const ENTRY_BYTES: usize = 7;

#[derive(Default)]
pub(crate) struct Events {
    /// Their payloads, end to end.
    payloads: Vec<u8>,
    /// Each one's kind, and the length of its payload.
    entries: Vec<(u8, usize)>,
    charge: Charge,
}

impl Events {
    pub(crate) fn push(&mut self, kind: u8, parts: &[&[u8]]) -> Result<(), OverBudget> {
        let length = parts.iter().map(|part| part.len()).sum();
        self.charge.reserve(&mut self.payloads, length)?;
        self.charge.reserve(&mut self.entries, 1)?;
        parts.iter().for_each(|part| self.payloads.extend_from_slice(part));
        self.entries.push((kind, length));
        Ok(())
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        if self.charge.bytes() > 0 {
            *self = Self::default();
        }
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// What they add to a record, or a few bytes more.
    #[inline]
    pub(crate) fn encoded_bytes(&self) -> usize {
        self.payloads.len() + ENTRY_BYTES * self.entries.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Event<'_>> {
        self.entries.iter().scan(&self.payloads[..], |rest, &(kind, length)| {
            Some(Event { kind, payload: rest.split_off(..length)? })
        })
    }
}

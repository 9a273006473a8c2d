//! The keys of a block's records, decoded and hashed all together.
//!
//! That is most of a merge's work, since it copies most records as they are. Done in loops of their own,
//! the keys do not wait for one another, or for the choice of the next run.

use std::ops::Range;

use abreast_log::varint;

use crate::lsm::block::{Shape, StoredRecord};
use crate::lsm::codec::Method;
use crate::lsm::record::{CLEARED_KEY, malformed};
use crate::lsm::table::Table;
use crate::{Hasher, Result};

/// What a merge has to know of a record in order to choose it.
#[derive(Clone, Copy, Default)]
pub(super) struct Head {
    pub(super) hash: u64,
    /// Where its key lies in [`Keys::bytes`].
    key: (u32, u32),
    /// Where the record ends among the stored bytes.
    pub(super) end: u32,
    pub(super) is_compact: bool,
    pub(super) is_cleared: bool,
}

/// The key that a cursor stands at, and those that follow it in its block.
#[derive(Default)]
pub(super) struct Keys {
    pub(super) current: Head,
    ahead: Vec<Head>,
    passed: usize,
    /// It stays longer than what it holds, so that a decoder has room to write past the end.
    bytes: Vec<u8>,
    /// A buffer.
    decoded: Vec<u8>,
}

impl Keys {
    #[inline(always)]
    pub(super) fn current_key(&self) -> &[u8] {
        &self.bytes[self.current.key.0 as usize..self.current.key.1 as usize]
    }

    /// Stands at a key that has been decoded elsewhere. None may be ahead.
    pub(super) fn stand_at(&mut self, key: &[u8], is_cleared: bool, hasher: &Hasher) {
        self.bytes.resize(self.bytes.len().max(key.len()), 0);
        self.bytes[..key.len()].copy_from_slice(key);
        let (hash, key) = (hasher(key), (0, key.len() as u32));
        self.current = Head { hash, key, is_cleared, ..Head::default() };
    }

    /// Moves to the next key that has been [decoded](Self::decode), if there is one.
    #[inline(always)]
    pub(super) fn advance(&mut self) -> bool {
        let Some(next) = self.ahead.get(self.passed) else { return false };
        (self.current, self.passed) = (*next, self.passed + 1);
        true
    }

    pub(super) fn forget_those_ahead(&mut self) {
        self.ahead.clear();
        self.passed = 0;
    }

    /// Lists the `records` of `stored` as the next. The current key is lost.
    #[inline(never)]
    pub(super) fn decode(
        &mut self,
        (stored, records): (&[u8], Range<usize>),
        table: Option<&Table>,
        hasher: &Hasher,
    ) -> Result<()> {
        self.forget_those_ahead();
        let (mut rest, mut used) = (&stored[records.start..], 0);
        while stored.len() - rest.len() < records.end {
            // A decoder may read on into the next block.
            let record = StoredRecord::take(&mut rest)?;
            let is_compact = record.shape != Shape::Entries;
            let key = self.decode_key(record, table, used)?;
            self.ahead.push(Head {
                hash: 0,
                key: (key.start as u32, key.end as u32),
                end: (stored.len() - rest.len()) as u32,
                is_compact,
                is_cleared: !is_compact & (u64::from(self.bytes[used]) == CLEARED_KEY),
            });
            used = key.end;
        }
        if stored.len() - rest.len() != records.end {
            return Err(malformed());
        }
        for head in &mut self.ahead {
            head.hash = hasher(&self.bytes[head.key.0 as usize..head.key.1 as usize]);
        }
        Ok(())
    }

    /// Puts the record's entries, up to the end of its key, in `bytes` from `start` on. Returns where the key lies.
    #[inline(always)]
    fn decode_key(
        &mut self,
        record: StoredRecord<'_>,
        table: Option<&Table>,
        start: usize,
    ) -> Result<Range<usize>> {
        // A list has one byte before the key's length.
        let length_at = start + usize::from(record.shape == Shape::Entries);
        if let (Method::Table, Some(Table::Templates(table))) = (record.entries.method, table) {
            let (mut at, mut end) = (0, start);
            while at < record.entries.data.len()
                && let Some((size, len)) = table.step(&record.readable[at..], &mut self.bytes, end)
            {
                (at, end) = (at + size, end + len);
                let len = usize::from(self.bytes[length_at]);
                if length_at + len < end && varint::size(len as u64) == 1 {
                    return Ok(length_at + 1..length_at + 1 + len);
                }
            }
        }
        let key_start = record.decode_key(table, &mut self.decoded)?;
        self.bytes.truncate(start);
        self.bytes.extend_from_slice(&self.decoded);
        Ok(start + key_start..self.bytes.len())
    }
}

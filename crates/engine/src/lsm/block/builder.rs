//! Gathers a block's records, and compresses them all at once when it is full.

use super::{Shape, StoredRecord};
use crate::Result;
use crate::lsm::bulk::LONG_FIELD_BYTES;
use crate::lsm::codec::{Compressed, Encoder};
use crate::lsm::record::{Draft, Record};
use crate::lsm::table::Table;

/// A block that is being filled. Its records are either *drafted*, or *copied* from another run.
#[derive(Default)]
pub(in crate::lsm) struct BlockBuilder {
    draft: Draft,
    /// Where each drafted record starts.
    starts: Vec<Start>,
    copied: Vec<u8>,
    /// Where the last record starts in `copied`, if that is where it is.
    last_copied: Option<usize>,
    /// The `size` before the last record.
    last_start: usize,
    /// A buffer.
    ends: Vec<usize>,
}

/// A drafted record's shape, and the sizes that the builder's buffers had before it.
#[derive(Clone, Copy)]
struct Start {
    shape: Shape,
    entries: usize,
    long_values: usize,
    copied: usize,
}

impl BlockBuilder {
    #[inline]
    pub(in crate::lsm) fn is_empty(&self) -> bool {
        self.weight() == 0
    }

    /// About twice what it will take on disk, since the entries have yet to be compressed.
    #[inline]
    pub(in crate::lsm) fn weight(&self) -> usize {
        self.draft.entries.len() + 2 * (self.draft.long_values.len() + self.copied.len())
    }

    /// The size of its last record.
    #[inline]
    pub(in crate::lsm) fn last_record_bytes(&self) -> usize {
        self.size() - self.last_start
    }

    #[inline]
    fn size(&self) -> usize {
        self.draft.entries.len() + self.draft.long_values.len() + self.copied.len()
    }

    /// Adds a compact record as another run with the same dictionary has stored it.
    #[inline]
    pub(in crate::lsm) fn copy_compact(&mut self, stored: &[u8]) {
        (self.last_copied, self.last_start) = (Some(self.copied.len()), self.size());
        self.copied.extend_from_slice(stored);
    }

    /// Adds a compact record.
    #[inline]
    pub(in crate::lsm) fn put_compact(&mut self, key: &[u8], header: Compressed) {
        let start = self.next_start();
        (self.last_copied, self.last_start) = (None, self.size());
        let shape = self.draft.put_compact(key, header);
        self.starts.push(Start { shape, ..start });
    }

    /// Begins a record that is a list of entries.
    pub(in crate::lsm) fn put_key(&mut self, key: &[u8], is_cleared: bool) {
        self.starts.push(self.next_start());
        (self.last_copied, self.last_start) = (None, self.size());
        self.draft.put_key(key, is_cleared);
    }

    /// Adds to the last record, which must be a list of entries. See [`Draft::put_object`].
    #[inline]
    pub(in crate::lsm) fn put_object(
        &mut self,
        field: &[u8],
        shared: usize,
        value: Option<Compressed>,
    ) {
        self.draft.put_object(field, shared, value);
    }

    /// Makes the last record a list of entries, if it is compact, since its key turns out to have members.
    pub(in crate::lsm) fn reopen(&mut self, table: Option<&Table>) -> Result<()> {
        let mut record = Record::with_room();
        if let Some(start) = self.last_copied {
            record.load(StoredRecord::take(&mut &self.copied[start..])?, table)?;
            self.copied.truncate(start);
        } else if let Some(start) = self.starts.pop_if(|last| last.shape != Shape::Entries) {
            let entries = Compressed::plain(&self.draft.entries[start.entries..]);
            let long_values = &self.draft.long_values[start.long_values..];
            record.load(StoredRecord::new(start.shape, entries, long_values), None)?;
            self.draft.entries.truncate(start.entries);
            self.draft.long_values.truncate(start.long_values);
        } else {
            return Ok(());
        }
        let (key, header) = record.as_compact().expect("only compact records are copied");
        self.put_key(key, false);
        self.put_object(&[], 0, Some(header));
        Ok(())
    }

    #[inline]
    fn next_start(&self) -> Start {
        let (entries, long_values) = (self.draft.entries.len(), self.draft.long_values.len());
        Start { shape: Shape::Entries, entries, long_values, copied: self.copied.len() }
    }

    /// The entries of each drafted record.
    pub(in crate::lsm) fn drafted_entries(&self) -> impl Iterator<Item = &[u8]> {
        let ends = self.starts.iter().skip(1).copied().chain([self.next_start()]);
        self.starts
            .iter()
            .zip(ends)
            .map(|(start, end)| &self.draft.entries[start.entries..end.entries])
    }

    /// Appends its records as they are stored, and becomes empty.
    pub(in crate::lsm) fn drain_into(
        &mut self,
        encoder: &mut Encoder,
        table: Option<&Table>,
        out: &mut Vec<u8>,
    ) {
        self.starts.push(self.next_start());
        let Self { draft, starts, copied, ends, .. } = self;
        ends.clear();
        ends.extend(starts[1..].iter().map(|next| next.entries));
        out.extend_from_slice(&copied[..starts[0].copied]);
        let mut number = 0;
        encoder.compress_pieces((&draft.entries, ends), table, |entries| {
            let (start, next) = (starts[number], starts[number + 1]);
            let long_values = &draft.long_values[start.long_values..next.long_values];
            StoredRecord::new(start.shape, entries, long_values).put(out);
            if start.copied < next.copied {
                out.extend_from_slice(&copied[start.copied..next.copied]);
            }
            number += 1;
        });
        draft.entries.clear();
        draft.entries.shrink_to(2 * LONG_FIELD_BYTES);
        draft.long_values.clear();
        starts.clear();
        copied.clear();
        (self.last_copied, self.last_start) = (None, 0);
    }
}

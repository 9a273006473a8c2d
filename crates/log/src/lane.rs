//! One thread's records, between their getting a position and their being sealed.

use crate::{Position, Record};

/// A lane keeps this much memory after a burst, or a large record.
const KEEP_BYTES: usize = 1 << 20;

/// Records in order of position, with gaps where other lanes have theirs.
#[derive(Debug, Default)]
pub(crate) struct Lane {
    bytes: Vec<u8>,
    /// Each record's position and size.
    records: Vec<(Position, usize)>,
}

impl Lane {
    #[inline]
    pub(crate) fn push(&mut self, position: Position, record: Record<'_>) {
        self.bytes.extend_from_slice(record.0);
        self.records.push((position, record.size()));
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = (Position, Record<'_>)> {
        let mut rest = &self.bytes[..];
        self.records.iter().map(move |&(position, size)| {
            let record;
            (record, rest) = rest.split_at(size);
            (position, Record(record))
        })
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(KEEP_BYTES);
        self.records.clear();
        self.records.shrink_to(KEEP_BYTES / 64);
    }
}

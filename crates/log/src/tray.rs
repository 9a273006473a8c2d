//! One thread's records, between their getting a position and their being sealed.

use crate::{Position, Record};

/// A tray keeps this much memory after a burst, or a large record.
const KEEP_BYTES: usize = 1 << 20;
/// The sealer has had this memory in its cache, and taking it back costs as much for several records
/// at once as for one. So it is written to this far ahead.
const STRIDE: usize = 2 << 10;

/// Records in order of position, with gaps where other trays have theirs.
#[derive(Debug, Default)]
pub(crate) struct Tray {
    /// The records, and then zeros.
    bytes: Vec<u8>,
    /// Each record's position, and where it ends. With these among the bytes, the sealer would wait
    /// for each record's memory before it could ask for the next's.
    ends: Vec<(Position, usize)>,
}

impl Tray {
    #[inline]
    pub(crate) fn push(&mut self, position: Position, record: Record<'_>) {
        let start = self.ends.last().map_or(0, |(_, end)| *end);
        let end = start + record.size();
        if end > self.bytes.len() {
            self.bytes.resize(end + STRIDE, 0);
        }
        self.bytes[start..end].copy_from_slice(record.0);
        self.ends.push((position, end));
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = (Position, Record<'_>)> {
        self.ends.iter().scan(0, |start, &(position, end)| {
            Some((position, Record(&self.bytes[std::mem::replace(start, end)..end])))
        })
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(KEEP_BYTES);
        self.ends.clear();
        self.ends.shrink_to(KEEP_BYTES / 64);
    }
}

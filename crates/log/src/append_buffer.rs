//! One thread's records, between their getting a position and their being sealed.

use crate::{Position, Record};

/// An append buffer keeps at most this much memory after a burst, or a large record.
const KEEP_BYTES: usize = 1 << 20;
/// It forgets a burst by this share each time that it is emptied, which halves it in a few seconds.
/// Sooner, and a steady load would keep paying for fresh memory.
const FORGET: usize = 256;
/// The sealer has had this memory in its cache, and taking it back costs as much for several records
/// at once as for one. So it is written to this far ahead.
const STRIDE: usize = 2 << 10;

/// Records in order of position, with gaps where other append buffers have theirs.
#[derive(Debug, Default)]
pub(crate) struct AppendBuffer {
    /// The records, and then zeros.
    bytes: Vec<u8>,
    /// Each record's position, and where it ends. With these among the bytes, the sealer would wait
    /// for each record's memory before it could ask for the next's.
    ends: Vec<(Position, usize)>,
    /// The most bytes that it has held lately.
    lately: usize,
}

impl AppendBuffer {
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

    /// Empties it, and gives back memory that it has not needed for a while.
    pub(crate) fn clear(&mut self) {
        self.lately -= self.lately.div_ceil(FORGET);
        self.lately = self.lately.max(self.bytes.len()).min(KEEP_BYTES);
        self.bytes.clear();
        self.ends.clear();
        if self.bytes.capacity() > KEEP_BYTES.min(4 * self.lately) {
            let keep = KEEP_BYTES.min(2 * self.lately);
            self.bytes.shrink_to(keep);
            self.ends.shrink_to(keep / 64);
        }
    }

    /// The bytes of memory that it takes.
    #[cfg(test)]
    pub(crate) fn memory(&self) -> usize {
        self.bytes.capacity() + self.ends.capacity() * size_of::<(Position, usize)>()
    }
}

//! One thread's records, between their getting a position and their being sealed.

use bytes::Buf;

use crate::{Position, Record};

/// A lane keeps this much memory after a burst, or a large record.
const KEEP_BYTES: usize = 1 << 20;
/// The sealer has had this memory in its cache, and taking it back costs as much for several records
/// at once as for one. So it is written to this far ahead.
const STRIDE: usize = 2 << 10;
/// A record's position and its size.
const FRONT: usize = 2 * size_of::<u64>();

/// Records in order of position, with gaps where other lanes have theirs.
#[derive(Debug, Default)]
pub(crate) struct Lane {
    /// Each record behind its [`FRONT`], and then zeros.
    bytes: Vec<u8>,
    used: usize,
}

impl Lane {
    #[inline]
    pub(crate) fn push(&mut self, position: Position, record: Record<'_>) {
        let end = self.used + FRONT + record.size();
        if end > self.bytes.len() {
            self.bytes.resize(end + STRIDE, 0);
        }
        let (front, rest) = self.bytes[self.used..end].split_at_mut(FRONT);
        front.copy_from_slice(
            [position.0, record.size() as u64].map(u64::to_le_bytes).as_flattened(),
        );
        rest.copy_from_slice(record.0);
        self.used = end;
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = (Position, Record<'_>)> {
        let mut rest = &self.bytes[..self.used];
        std::iter::from_fn(move || {
            let (position, size) = (rest.try_get_u64_le().ok()?, rest.get_u64_le());
            Some((Position(position), Record(rest.split_off(..size as usize)?)))
        })
    }

    pub(crate) fn clear(&mut self) {
        self.used = 0;
        self.bytes.clear();
        self.bytes.shrink_to(KEEP_BYTES);
    }
}

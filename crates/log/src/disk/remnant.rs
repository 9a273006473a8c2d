//! Damaged stretches of a segment, and where batches begin in them once their headers are gone.

use bytes::Bytes;

use super::file::BLOCK;
use super::format::{GROUP_HEADER_SIZE, Layout};
use super::trailer::{self, CHECK_SIZE, HEADER_SEED};
use crate::{Batch, BatchHeader, Position};

/// Bytes of a segment that may be damaged batches, with their trailers. Nothing vouches for them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remnant {
    /// The position before its first batch, and the last that it can have.
    pub span: (Position, Position),
    /// Where it lies in its file.
    pub offset: usize,
    /// Zeros at the end are left out.
    pub bytes: Bytes,
}

impl Remnant {
    /// None has more bytes: the largest batch, and its trailer.
    pub const MAX_SIZE: usize = Layout::WithTrailers.stored_size(Batch::MAX_SIZE);

    /// What may follow its first batch, which ends at `through` and has `size` bytes, likeliest first.
    pub(super) fn rests(&self, (through, size): (Position, usize)) -> impl Iterator<Item = Self> {
        let starts = next_starts(&self.bytes, self.offset, Layout::WithTrailers.stored_size(size));
        starts.into_iter().filter_map(move |start| self.suffix(start, through))
    }

    /// Its own copy of the batch whose sound header `other` begins with. A trailer begins with that
    /// header's check, so the copy is found however much is lost before it.
    pub(super) fn locate(&self, other: &Self) -> Option<Self> {
        let (before, header) = (other.span.0, BatchHeader::decode(&other.bytes).ok()?);
        if !(self.span.0..self.span.1).contains(&before) {
            return None;
        }
        let check = trailer::check(&other.bytes[..BatchHeader::SIZE], HEADER_SEED).to_le_bytes();
        let trailer = memchr::memmem::find(&self.bytes, &check)?;
        self.suffix(trailer.checked_sub(header.encoded_size())?, before)
    }

    /// Where it may have the batch that `other` begins with, if that header is damaged too. Two
    /// hashes tell the batch from others, and lie far apart: of its body, and of its header.
    pub(super) fn locate_unchecked(&self, other: &Self) -> impl Iterator<Item = Self> {
        let length = other.bytes.get(BatchHeader::BODY_LEN).and_then(|it| it.try_into().ok());
        let trailer = length.map(|length| BatchHeader::SIZE + u32::from_le_bytes(length) as usize);
        let hashes = [Some(BatchHeader::BODY_CHECKSUM), trailer.map(|at| at..at + CHECK_SIZE)];
        let before = other.span.0;
        let may_have_it = (self.span.0..self.span.1).contains(&before);
        hashes.into_iter().flatten().filter(move |_| may_have_it).filter_map(move |place| {
            let found = memchr::memmem::find(&self.bytes, other.bytes.get(place.clone())?)?;
            self.suffix(found.checked_sub(place.start)?, before)
        })
    }

    /// Its bytes from `start` on, taken for the batches after `before`.
    fn suffix(&self, start: usize, before: Position) -> Option<Self> {
        let (span, offset) = ((before, self.span.1), self.offset + start);
        (before < self.span.1).then(|| Self { span, offset, bytes: self.bytes.slice(start..) })
    }
}

/// Where in `bytes` the batch after one that ends at `end` may begin, likeliest first: right there, or
/// in the next group. `bytes` lie at `offset` in their file. Padding alone is no proof, since a bad
/// sector looks like it, and garbage may have replaced it.
pub(super) fn next_starts(bytes: &[u8], offset: usize, end: usize) -> Vec<usize> {
    let block = (offset + end).next_multiple_of(BLOCK);
    let group = block - offset;
    let is_padded = bytes.get(end..group).is_some_and(|it| it.iter().all(|byte| *byte == 0));
    let is_group = bytes.get(group + 8..group + 16) == Some(&(block as u64).to_le_bytes());
    let mut starts = match (is_padded, is_group) {
        (true, true) => vec![group + GROUP_HEADER_SIZE],
        (false, false) => vec![end, group + GROUP_HEADER_SIZE],
        _ => vec![group + GROUP_HEADER_SIZE, end],
    };
    starts.retain(|start| *start < bytes.len());
    starts
}

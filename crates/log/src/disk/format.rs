//! The bytes of a segment's header and of its groups. `docs/formats.md` has the tables.

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::file::BLOCK;
use crate::{Batch, BatchHeader, Mark};

const MAGIC: u64 = u64::from_le_bytes(*b"abrstlog");
pub(super) const VERSION: u32 = 3;
const GROUP_HEADER_SIZE: usize = 32;

/// The first block of a segment.
pub(super) struct SegmentHeader {
    pub(super) version: u32,
    pub(super) salt: u64,
    pub(super) start: Mark,
}

impl SegmentHeader {
    pub(super) fn encode(&self, block: &mut [u8]) {
        let (checksum, fields) = block[..BLOCK].split_at_mut(8);
        let mut rest = &mut *fields;
        rest.put_u64_le(MAGIC);
        rest.put_u32_le(self.version);
        rest.put_u64_le(self.salt);
        self.start.encode(&mut rest);
        rest.fill(0);
        checksum.copy_from_slice(&xxh3_64(fields).to_le_bytes());
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let mut rest = bytes.get(..BLOCK)?;
        if rest.get_u64_le() != xxh3_64(rest) || rest.get_u64_le() != MAGIC {
            return None;
        }
        let (version, salt) = (rest.get_u32_le(), rest.get_u64_le());
        Some(Self { version, salt, start: Mark::decode(&mut rest) })
    }

    /// What a damaged header has in the salt's place. A group's checksum shows whether it is right.
    pub(super) fn unchecked_salt(bytes: &[u8]) -> Option<u64> {
        bytes.get(20..)?.try_get_u64_le().ok()
    }
}

/// How many bytes a group of `batches` takes, with its header and padding.
pub(super) fn group_size(batches: &[Batch]) -> usize {
    (GROUP_HEADER_SIZE + body_size(batches)).next_multiple_of(BLOCK)
}

fn body_size(batches: &[Batch]) -> usize {
    batches.iter().map(|batch| batch.bytes().len()).sum()
}

/// Ties batches to their group, so that a torn write cannot pass off older ones as its own.
/// A batch's header covers its records, so they need not be hashed again.
fn fingerprint(batches: &[Batch]) -> u64 {
    batches.iter().fold(0, |sum, b| xxh3_64_with_seed(&b.bytes()[..BatchHeader::SIZE], sum))
}

/// Fills `out` with the group's bytes from `start` on, and then with zeros.
pub(super) fn encode_group(
    batches: &[Batch],
    (salt, offset): (u64, u64),
    mut start: usize,
    mut out: &mut [u8],
) {
    let mut header = [0; GROUP_HEADER_SIZE];
    let (checksum, fields) = header.split_at_mut(8);
    let mut rest = &mut *fields;
    rest.put_u64_le(offset);
    rest.put_u64_le(body_size(batches) as u64);
    rest.put_u64_le(fingerprint(batches));
    checksum.copy_from_slice(&xxh3_64_with_seed(fields, salt).to_le_bytes());
    for part in std::iter::once(&header[..]).chain(batches.iter().map(|batch| &batch.bytes()[..])) {
        let wanted = part.get(start..).unwrap_or_default();
        out.put_slice(&wanted[..wanted.len().min(out.len())]);
        start = start.saturating_sub(part.len());
    }
    out.fill(0);
}

/// The body's size and fingerprint, if a group was begun here in this use of the file.
pub(super) fn decode_group_header(bytes: &[u8], salt: u64, offset: u64) -> Option<(usize, u64)> {
    let mut rest = bytes.get(..GROUP_HEADER_SIZE)?;
    let sound = rest.get_u64_le() == xxh3_64_with_seed(rest, salt) && rest.get_u64_le() == offset;
    sound.then(|| (rest.get_u64_le() as usize, rest.get_u64_le()))
}

/// The batches of the group at the front of `bytes`, and its size, if it is whole.
pub(super) fn decode_group(bytes: &Bytes, salt: u64, offset: u64) -> Option<(Vec<Batch>, usize)> {
    decode_group_body(bytes, decode_group_header(bytes, salt, offset)?)
}

/// The same, of whichever use of the file.
pub(super) fn decode_unsalted_group(bytes: &Bytes, offset: usize) -> Option<(Vec<Batch>, usize)> {
    let mut rest = bytes.get(8..GROUP_HEADER_SIZE)?;
    let is_in_place = rest.get_u64_le() == offset as u64;
    decode_group_body(bytes, is_in_place.then(|| (rest.get_u64_le() as usize, rest.get_u64_le()))?)
}

fn decode_group_body(bytes: &Bytes, header: (usize, u64)) -> Option<(Vec<Batch>, usize)> {
    let (body_size, expected) = header;
    let end = GROUP_HEADER_SIZE.checked_add(body_size).filter(|end| *end <= bytes.len())?;
    let batches = Batch::decode_all(bytes.slice(GROUP_HEADER_SIZE..end)).ok()?;
    (fingerprint(&batches) == expected).then(|| (batches, end.next_multiple_of(BLOCK)))
}

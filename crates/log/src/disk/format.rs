//! The bytes of a segment's header and of its groups. Numbers are little-endian, and checksums are XXH3.
//!
//! A segment is a file of 64 MiB in blocks of 4 KiB. Its first block is a header:
//!
//! | bytes | holds |
//! | --- | --- |
//! | 8 | checksum of the rest of the block |
//! | 8 | `abrstlog` |
//! | 4 | version, now 4 |
//! | 8 | salt, which is random for each use of the file |
//! | 7 × 8 + 2 | the mark before its first record |
//!
//! A mark has the position, the time, the numbers of keys and of expiring keys, the epoch, the epoch's id,
//! the clock offset, and the scrub's cursor plus 4,096 for each format level after 8. The log's time is the
//! milliseconds since 1970 plus that offset, which is 0 until `abreast reset-clock` raises it.
//!
//! Then come groups. Each holds the batches of one write and one sync, padded with zeros to a whole block:
//!
//! | bytes | holds |
//! | --- | --- |
//! | 8 | checksum of the next 24 bytes, seeded with the salt |
//! | 8 | the group's own offset |
//! | 8 | the size of its batches, with their trailers |
//! | 8 | a hash of their headers, which in turn cover their records |
//! | the rest | the batches, each followed by its trailer |
//!
//! Segments of version 3, from 0.2, have no trailers. They are read as they are, and the log goes on in a
//! new segment.

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::file::BLOCK;
use super::trailer;
use crate::{Batch, BatchHeader, Mark};

const MAGIC: u64 = u64::from_le_bytes(*b"abrstlog");
pub(super) const VERSION: u32 = 4;
pub(super) const GROUP_HEADER_SIZE: usize = 32;
/// A group takes no more batches once it is this large. It bounds the buffers of writer and readers.
pub(super) const GROUP_SIZE: usize = 4 << 20;
/// So many bytes of a group's checksum still vouch for it, by odds of more than 2^34 to one.
const TELLING_BYTES: usize = 5;

/// How batches lie in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Layout {
    /// Each is followed by its [`trailer`].
    WithTrailers,
    /// End to end, as in segments of version 3, which are read but never appended to.
    Bare,
}

impl Layout {
    /// None if segments of that version cannot be read.
    pub(super) fn of_version(version: u32) -> Option<Self> {
        match version {
            3 => Some(Self::Bare),
            VERSION => Some(Self::WithTrailers),
            _ => None,
        }
    }

    /// The bytes from the start of a batch of `batch_size` to that of the next in its group.
    pub(super) const fn stored_size(self, batch_size: usize) -> usize {
        match self {
            Self::WithTrailers => batch_size + trailer::size(batch_size),
            Self::Bare => batch_size,
        }
    }
}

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
    batches.iter().map(|batch| Layout::WithTrailers.stored_size(batch.bytes().len())).sum()
}

/// Ties batches to their group, so that a torn write cannot pass off older ones as its own.
/// A batch's header covers its records, so they need not be hashed again.
fn fingerprint(batches: &[Batch]) -> u64 {
    batches.iter().fold(0, |sum, b| xxh3_64_with_seed(&b.bytes()[..BatchHeader::SIZE], sum))
}

fn group_header((salt, offset): (u64, u64), body: (usize, u64)) -> [u8; GROUP_HEADER_SIZE] {
    let (mut header, (body_size, fingerprint)) = ([0; GROUP_HEADER_SIZE], body);
    let (checksum, fields) = header.split_at_mut(8);
    let mut rest = &mut *fields;
    rest.put_u64_le(offset);
    rest.put_u64_le(body_size as u64);
    rest.put_u64_le(fingerprint);
    checksum.copy_from_slice(&xxh3_64_with_seed(fields, salt).to_le_bytes());
    header
}

/// A group's bytes, without its padding.
pub(super) fn encode_group(batches: &[Batch], place: (u64, u64)) -> Vec<Bytes> {
    let header = group_header(place, (body_size(batches), fingerprint(batches)));
    let body = batches.iter().flat_map(|it| [it.bytes().clone(), trailer::encode(it).into()]);
    std::iter::once(Bytes::copy_from_slice(&header)).chain(body).collect()
}

/// Fills `out` with the bytes of `parts` from `start` on, and then with zeros.
pub(super) fn copy_parts(parts: &[Bytes], mut start: usize, mut out: &mut [u8]) {
    for part in parts {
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

/// The batches of the group at the front of `bytes`, and its size, if they are all sound.
pub(super) fn decode_group(bytes: &Bytes, salt: u64, offset: u64) -> Option<(Vec<Batch>, usize)> {
    let expected = decode_group_header(bytes, salt, offset)?;
    decode_group_body(bytes, |body| body == expected)
}

/// As [`decode_group`], but the group may be left from an earlier use of the file.
pub(super) fn decode_unsalted_group(bytes: &Bytes, offset: usize) -> Option<(Vec<Batch>, usize)> {
    let mut rest = bytes.get(8..GROUP_HEADER_SIZE)?;
    let is_in_place = rest.get_u64_le() == offset as u64;
    let expected = is_in_place.then(|| (rest.get_u64_le() as usize, rest.get_u64_le()))?;
    decode_group_body(bytes, |body| body == expected)
}

/// As [`decode_group`], for a group whose header is damaged. The batches say what the header
/// was, and what is left of its checksum must bear that out.
pub(super) fn decode_mended_group(
    bytes: &Bytes,
    salt: u64,
    offset: u64,
) -> Option<(Vec<Batch>, usize)> {
    decode_group_body(bytes, |body| {
        let checksum = &group_header((salt, offset), body)[..8];
        checksum.iter().zip(bytes).filter(|(ours, found)| ours == found).count() >= TELLING_BYTES
    })
}

/// The ends of the batches of the group at the front of `bytes`, though their records are damaged.
pub(super) fn decode_group_marks(bytes: &[u8], salt: u64, offset: u64) -> Option<Vec<Mark>> {
    let expected = decode_group_header(bytes, salt, offset)?;
    let (headers, _) = batch_headers(bytes, |body| body == expected)?;
    Some(headers.iter().map(|(_, header)| header.end).collect())
}

/// The offset and header of each batch of a group, and where the group's body ends. `is_body` is
/// given sizes and fingerprints, and says which are the group's.
///
/// The segment's header may be lost, so it is not asked for the layout. Only one gives the right size.
fn batch_headers(
    bytes: &[u8],
    is_body: impl Fn((usize, u64)) -> bool,
) -> Option<(Vec<(usize, BatchHeader)>, usize)> {
    [Layout::WithTrailers, Layout::Bare].into_iter().find_map(|layout| {
        let (mut headers, mut end, mut sum) = (Vec::new(), GROUP_HEADER_SIZE, 0);
        loop {
            let rest = bytes.get(end..)?;
            let header = BatchHeader::decode(rest).ok()?;
            headers.push((end, header));
            end += layout.stored_size(header.encoded_size());
            sum = xxh3_64_with_seed(&rest[..BatchHeader::SIZE], sum);
            if is_body((end - GROUP_HEADER_SIZE, sum)) {
                return Some((headers, end));
            }
        }
    })
}

fn decode_group_body(
    bytes: &Bytes,
    is_body: impl Fn((usize, u64)) -> bool,
) -> Option<(Vec<Batch>, usize)> {
    let (headers, end) = batch_headers(bytes, is_body).filter(|(_, end)| *end <= bytes.len())?;
    let batch = |&(at, header): &(usize, BatchHeader)| {
        Batch::decode(bytes.slice(at..at + header.encoded_size())).ok()
    };
    Some((headers.iter().map(batch).collect::<Option<_>>()?, end.next_multiple_of(BLOCK)))
}

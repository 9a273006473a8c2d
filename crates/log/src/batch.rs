//! Consecutive records of one epoch under one checksum: the unit of syncing, shipping and commit.
//!
//! The bytes are the same in memory, on the wire and on disk. Numbers are little-endian.
//!
//! | bytes | holds |
//! | --- | --- |
//! | 4 | checksum of the rest of the header |
//! | 4 | length of the body |
//! | 8 | checksum of the body |
//! | 4 | length of the body when it is unpacked |
//! | 4 | number of records |
//! | 1 | the [`Point`] |
//! | 1 | the [`Codec`] in the high four bits; the lowest bit is set if any record has an [`Event`], and the next in a leap |
//! | 2 × 2 | the start and end of the point's [`Slice`] |
//! | 7 × 8 + 2 | the end's [`Mark`] |
//! | the body | each record after its length; if it is shorter than that, packed by the codec |
//!
//! A [leap](BatchHeader::is_leap) has one record and no slice. The places of those two hold the low and
//! the high half of the number of positions that it passes over.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::buffer_pool::Arena;
use crate::{
    BufferPool, Codec, Event, FormatLevel, MAX_RECORD_BYTES, Mark, Position, Record, Slice, varint,
};

/// In the header's byte of flags.
const HAS_EVENTS: u8 = 1;
const IS_LEAP: u8 = 2;
const CODEC_SHIFT: u8 = 4;

thread_local! {
    /// Where this thread unpacks batches.
    static UNPACKED: RefCell<Arena> = RefCell::default();
}

/// What every node does at the end of a batch. Being in the log, it happens at the same position
/// everywhere, which is what makes digests comparable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Point {
    /// Nothing.
    #[default]
    Plain,
    /// Take a checkpoint, and digest what changed since the last one.
    Checkpoint,
    /// Take a checkpoint, and then digest this slice of the state, slowly.
    Scrub(Slice),
    /// Take a checkpoint, and then digest the whole state, at full speed.
    Verify,
}

impl Point {
    fn encode(self) -> (u8, [u16; 2]) {
        match self {
            Self::Plain => (0, [0, 0]),
            Self::Checkpoint => (1, [0, 0]),
            Self::Verify => (2, [0, 0]),
            Self::Scrub(Slice { start, end }) => (3, [start, end]),
        }
    }

    fn decode(kind: u8, slice: [u16; 2]) -> Option<Self> {
        match (kind, slice) {
            (0, [0, 0]) => Some(Self::Plain),
            (1, [0, 0]) => Some(Self::Checkpoint),
            (2, [0, 0]) => Some(Self::Verify),
            (3, [start, end]) if start < end && end <= Slice::BUCKETS => {
                Some(Self::Scrub(Slice { start, end }))
            }
            _ => None,
        }
    }
}

/// Why bytes are not a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// There are too few or too many of them.
    #[error("a batch is not as long as its header says")]
    Length,
    /// The header fails its checksum or makes no sense.
    #[error("a batch's header is damaged")]
    Header,
    /// The records fail their checksum.
    #[error("a batch's records are damaged")]
    Body,
    /// The header is sound, but names a codec, a flag or a level that only a later version knows.
    #[error("a batch uses a codec, a flag or a format level that this version does not know")]
    Unsupported,
}

/// What can be known of a batch without reading its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHeader {
    /// The state of the log after the last record.
    pub end: Mark,
    /// What to do there.
    pub point: Point,
    /// At least one.
    pub records: u32,
    /// How many positions before the first record have none.
    skipped: u64,
    codec: Codec,
    has_events: bool,
    body_len: u32,
    body_checksum: u64,
    unpacked_len: u32,
}

impl BatchHeader {
    /// The encoded size in bytes.
    pub const SIZE: usize = 88;
    /// Where the length of the body lies in that.
    pub(crate) const BODY_LEN: Range<usize> = 4..8;
    /// Where the checksum of the body lies.
    pub(crate) const BODY_CHECKSUM: Range<usize> = 8..16;
    /// Where its unpacked length lies.
    const UNPACKED_LEN_OFFSET: usize = 16;
    /// Where the id of its epoch lies.
    pub(crate) const EPOCH_ID_OFFSET: usize = 70;

    /// Reads and checks the header at the front of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, BatchError> {
        let mut rest = bytes.get(..Self::SIZE).ok_or(BatchError::Length)?;
        if rest.get_u32_le() != xxh3_64(rest) as u32 {
            return Err(BatchError::Header);
        }
        let (body_len, body_checksum) = (rest.get_u32_le(), rest.get_u64_le());
        let (unpacked_len, mut records) = (rest.get_u32_le(), rest.get_u32_le());
        let (kind, flags) = (rest.get_u8(), rest.get_u8());
        let (mut slice, end, mut skipped) = (rest.get_u32_le(), Mark::decode(&mut rest), 0);
        if flags & IS_LEAP != 0 && end.level >= FormatLevel::LEAPS {
            (skipped, records, slice) = (u64::from(slice) << 32 | u64::from(records), 1, 0);
        }
        let slice = [slice as u16, (slice >> 16) as u16];
        let point = Point::decode(kind, slice).ok_or(BatchError::Header)?;
        let codec = Codec::from_number(flags >> CODEC_SHIFT).ok_or(BatchError::Unsupported)?;
        let has_events = flags & HAS_EVENTS != 0;
        let header = Self {
            end,
            point,
            records,
            skipped,
            codec,
            has_events,
            body_len,
            body_checksum,
            unpacked_len,
        };
        if header.flags() != flags || end.level > FormatLevel::NEWEST {
            return Err(BatchError::Unsupported);
        }
        let sensible = (1..=end.position.0.saturating_sub(skipped)).contains(&u64::from(records))
            && body_len <= unpacked_len
            && header.batch_size() <= Batch::MAX_SIZE;
        sensible.then_some(header).ok_or(BatchError::Header)
    }

    /// The first sound header in `bytes`, which may hold anything, and its offset.
    pub(crate) fn find(bytes: &[u8]) -> Option<(usize, Self)> {
        // Zeros and nearly all garbage fail this, which costs far less than the checksum.
        let is_plausible = |(_, bytes): &(usize, &[u8])| {
            let unpacked_len = (&bytes[Self::UNPACKED_LEN_OFFSET..]).get_u32_le();
            (1..Batch::MAX_SIZE).contains(&(unpacked_len as usize))
        };
        let mut plausible = bytes.windows(Self::SIZE).enumerate().filter(is_plausible);
        plausible.find_map(|(offset, bytes)| Some((offset, Self::decode(bytes).ok()?)))
    }

    fn encode(&self, out: &mut [u8]) {
        let (checksum, fields) = out[..Self::SIZE].split_at_mut(4);
        let mut rest = &mut *fields;
        rest.put_u32_le(self.body_len);
        rest.put_u64_le(self.body_checksum);
        rest.put_u32_le(self.unpacked_len);
        let (kind, [start, end]) = self.point.encode();
        let (records, slice) = match self.is_leap() {
            true => (self.skipped as u32, (self.skipped >> 32) as u32),
            false => (self.records, u32::from(end) << 16 | u32::from(start)),
        };
        rest.put_u32_le(records);
        rest.put_slice(&[kind, self.flags()]);
        rest.put_u32_le(slice);
        self.end.encode(&mut rest);
        checksum.copy_from_slice(&(xxh3_64(fields) as u32).to_le_bytes());
    }

    fn flags(&self) -> u8 {
        let flag = |flag, is_set| if is_set { flag } else { 0 };
        (self.codec as u8) << CODEC_SHIFT
            | flag(HAS_EVENTS, self.has_events)
            | flag(IS_LEAP, self.is_leap())
    }

    /// The first position that it takes up. That is its first record's, unless it is a leap.
    pub fn first(&self) -> Position {
        Position(self.end.position.0 - u64::from(self.records) - self.skipped + 1)
    }

    /// Whether it takes up positions that a lost history may have used, so that this one never does.
    /// It has one empty record, at the last of them. To a reader from before, any key may have changed.
    pub fn is_leap(&self) -> bool {
        self.skipped > 0
    }

    /// The size of the whole batch in bytes, with this header, when it is not packed. This is what
    /// bounds on memory must count: a few packed bytes can stand for very many.
    pub fn batch_size(&self) -> usize {
        Self::SIZE + self.unpacked_len as usize
    }

    /// Whether any record does more than move the time on. One that does not is a length of 0.
    pub fn has_writes(&self) -> bool {
        self.unpacked_len > self.records
    }

    /// Whether any record has an [`Event`].
    pub fn has_events(&self) -> bool {
        self.has_events
    }

    /// Whether the records are compressed.
    pub fn is_packed(&self) -> bool {
        self.body_len < self.unpacked_len
    }

    pub(crate) fn body_checksum(&self) -> u64 {
        self.body_checksum
    }

    pub(crate) fn encoded_size(&self) -> usize {
        Self::SIZE + self.body_len as usize
    }
}

/// A whole batch whose checksums hold. Cheap to clone.
///
/// A packed one is unpacked by the first thread that asks for its records. So it is received,
/// synced and passed on as it came, and replay's workers share out the unpacking.
#[derive(Clone, Debug)]
pub struct Batch {
    header: BatchHeader,
    bytes: Bytes,
    /// Not shared with earlier clones, so it is freed as soon as its reader has finished.
    unpacked: OnceLock<Bytes>,
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Batch {}

impl Batch {
    /// A batch takes no more records once it is this large, so that replay has pieces to share out.
    pub const FULL_SIZE: usize = 256 << 10;
    /// No batch is larger: a nearly full one, and then the largest record.
    pub const MAX_SIZE: usize = Self::FULL_SIZE + MAX_RECORD_BYTES + 16;

    /// Checks that `bytes` are exactly one batch.
    pub fn decode(bytes: Bytes) -> Result<Self, BatchError> {
        let header = BatchHeader::decode(&bytes)?;
        if bytes.len() != header.encoded_size() {
            return Err(BatchError::Length);
        }
        if xxh3_64(&bytes[BatchHeader::SIZE..]) != header.body_checksum {
            return Err(BatchError::Body);
        }
        Ok(Self { header, bytes, unpacked: OnceLock::new() })
    }

    /// Checks that `bytes` are whole batches, one after another.
    pub fn decode_all(mut bytes: Bytes) -> Result<Vec<Self>, BatchError> {
        let mut batches = Vec::new();
        while !bytes.is_empty() {
            let size = BatchHeader::decode(&bytes)?.encoded_size();
            batches.push(Self::decode(bytes.split_to(size.min(bytes.len())))?);
        }
        Ok(batches)
    }

    /// Makes a batch of `records`, the last of which is at `end`.
    pub fn new<'a>(records: impl IntoIterator<Item = Record<'a>>, end: Mark, point: Point) -> Self {
        let mut open = OpenBatch::default();
        records.into_iter().for_each(|record| open.push(record));
        open.seal(end, point)
    }

    /// Makes the [leap](BatchHeader::is_leap) from `after` to `end`. It ends in a checkpoint.
    pub fn leap(after: Position, end: Mark) -> Self {
        assert!(
            end.level >= FormatLevel::LEAPS && end.position > after.next(),
            "{end:?} after {after}"
        );
        let Self { header, bytes, .. } = Self::new([Record::default()], end, Point::Checkpoint);
        Self::encode(
            BatchHeader { skipped: end.position.0 - after.next().0, ..header },
            bytes.into(),
        )
    }

    /// The same records as `codec` packs them, which `bytes` holds behind room for a header.
    pub(crate) fn with_body(&self, codec: Codec, bytes: BytesMut) -> Self {
        Self::encode(BatchHeader { codec, ..self.header }, bytes)
    }

    /// Fills in what `header` says of the body, and puts it at the front of `bytes`.
    fn encode(header: BatchHeader, mut bytes: BytesMut) -> Self {
        let body = &bytes[BatchHeader::SIZE..];
        let (body_len, body_checksum) = (body.len() as u32, xxh3_64(body));
        let header = BatchHeader { body_len, body_checksum, ..header };
        header.encode(&mut bytes);
        Self { header, bytes: bytes.into(), unpacked: OnceLock::new() }
    }

    /// The header.
    pub fn header(&self) -> &BatchHeader {
        &self.header
    }

    /// The state of the log after the last record.
    pub fn end(&self) -> Mark {
        self.header.end
    }

    /// Whether this batch can come next in a log that ends at `end`.
    pub fn follows(&self, end: Mark) -> bool {
        let Mark { epoch, epoch_id, .. } = self.header.end;
        self.header.first() == end.position.next()
            && (epoch > end.epoch || (epoch, epoch_id) == (end.epoch, end.epoch_id))
    }

    /// The encoded batch, with its header.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Each record after its length.
    fn plain_body(&self) -> &[u8] {
        let body = &self.bytes[BatchHeader::SIZE..];
        if !self.header.is_packed() {
            return body;
        }
        self.unpacked.get_or_init(|| {
            let size = self.header.unpacked_len as usize;
            let mut plain = UNPACKED.with_borrow_mut(|arena| arena.take(size));
            plain.resize(size, 0);
            self.header.codec.unpack(body, &mut plain).expect("a checksummed batch is well formed");
            plain.freeze()
        })
    }

    /// Each record with its position. Panics as [`Record::writes`] does.
    pub fn records(&self) -> impl Iterator<Item = (Position, Record<'_>)> {
        let mut rest = self.plain_body();
        (self.header.first().0 + self.header.skipped..=self.header.end.position.0).map(
            move |position| {
                let record =
                    varint::take_bytes(&mut rest).expect("a checksummed batch is well formed");
                (Position(position), Record(record))
            },
        )
    }

    /// Each event with its record's position, in the log's order. A batch that has none is not unpacked.
    pub fn events(&self) -> impl Iterator<Item = (Position, Event<'_>)> {
        let records = self.header.has_events.then(|| self.records()).into_iter().flatten();
        records.flat_map(|(position, record)| record.events().map(move |event| (position, event)))
    }

    /// Where each record starts, for a reader that wants them out of order.
    pub fn offsets(&self) -> impl Iterator<Item = usize> {
        let body = self.plain_body();
        let mut rest = body;
        std::iter::from_fn(move || {
            let offset = body.len() - rest.len();
            varint::take_bytes(&mut rest).map(|_| offset)
        })
    }

    /// The record that starts at one of the [`offsets`](Self::offsets).
    pub fn record_at(&self, offset: usize) -> Record<'_> {
        Record(
            varint::take_bytes(&mut &self.plain_body()[offset..]).expect("a record starts there"),
        )
    }
}

/// A batch that is still taking records.
#[derive(Debug, Default)]
pub(crate) struct OpenBatch {
    /// From the first record on: room for the header, then the body.
    bytes: BytesMut,
    records: u32,
    has_events: bool,
}

impl OpenBatch {
    /// Sees to it that a record of `size` bytes will lie in one of `blocks`.
    pub(crate) fn make_room(&mut self, size: usize, blocks: &mut BufferPool) {
        blocks.make_room(&mut self.bytes, BatchHeader::SIZE + varint::MAX_SIZE + size);
    }

    pub(crate) fn push(&mut self, record: Record<'_>) {
        self.push_after(Record::default(), record);
    }

    /// Adds one record, which has the entries of `events` and then those of `record`.
    #[inline]
    pub(crate) fn push_after(&mut self, events: Record<'_>, record: Record<'_>) {
        if self.records == 0 {
            self.bytes.resize(BatchHeader::SIZE, 0);
        }
        varint::encode((events.size() + record.size()) as u64, |byte| self.bytes.put_u8(byte));
        if events.has_events() {
            self.bytes.put_slice(events.0);
            self.has_events = true;
        }
        self.bytes.put_slice(record.0);
        self.records += 1;
        self.has_events |= record.has_events();
    }

    pub(crate) fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Takes the records so far. Later ones will lie behind them in the same memory.
    pub(crate) fn take(&mut self) -> Self {
        let (bytes, records) = (self.bytes.split(), std::mem::take(&mut self.records));
        Self { bytes, records, has_events: std::mem::take(&mut self.has_events) }
    }

    pub(crate) fn seal(self, end: Mark, point: Point) -> Batch {
        assert!(self.records > 0, "a batch has at least one record");
        let header = BatchHeader {
            end,
            point,
            records: self.records,
            skipped: 0,
            codec: Codec::default(),
            has_events: self.has_events,
            body_len: 0,
            body_checksum: 0,
            unpacked_len: (self.bytes.len() - BatchHeader::SIZE) as u32,
        };
        Batch::encode(header, self.bytes)
    }
}

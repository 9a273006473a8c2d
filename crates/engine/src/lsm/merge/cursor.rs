//! Reads one run from front to back, for a [merge](super).

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;

use abreast_log::varint;

use super::{LoneRecord, StoredValue};
use crate::lsm::block::{Shape, StoredRecord};
use crate::lsm::codec::Frame;
use crate::lsm::dictionary::Part;
use crate::lsm::pool::OnMiss;
use crate::lsm::record::{Entry, Offsets, Record, ValuePlace, malformed};
use crate::lsm::run::Run;
use crate::lsm::table::Table;
use crate::{Error, Hasher, Key, Result};

/// A cursor reads little at first, since most scans are short, and twice as much each time.
const READ_BYTES: Range<u64> = 2 << 10..256 << 10;

/// Where a cursor stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum At {
    /// Before the objects of its key.
    Key,
    Object,
    End,
}

pub(super) struct Cursor<'a> {
    run: &'a Run,
    hasher: &'a Hasher,
    table: Option<&'a Table>,
    /// Shared by all the cursors of a merge.
    bytes_read: Rc<Cell<u64>>,
    /// What the file holds of some blocks. The first of them is the next to be decoded.
    stored: Vec<u8>,
    stored_from: u64,
    ahead: Range<usize>,
    readahead_bytes: u64,
    /// Where `record` lies in `stored`, unless it was read by itself, and where its block ends there.
    place: Range<usize>,
    block_end: usize,
    record: Record,
    /// Where in `record` the next entry starts.
    next: Offsets,
    pub(super) at: At,
    /// Orders the cursors that are at a key, or those at an object, but for ties. It is the key's hash,
    /// or the start of the field.
    pub(super) rank: u64,
    pub(super) hash: u64,
    /// Its record is compact, and the block goes on with another key. So the run has only this key's header.
    /// Only the key has been decoded then, and `record` is stale.
    pub(super) is_lone: bool,
    /// Ends with its key, which may go on in the next block.
    key: Vec<u8>,
    key_start: usize,
    pub(super) is_cleared: bool,
    /// Only the start of a [long](super::bulk) one, which has `long_field_bytes`. That is 0 for others.
    pub(super) field: Vec<u8>,
    pub(super) long_field_bytes: usize,
    pub(super) value: Option<ValuePlace>,
}

impl<'a> Cursor<'a> {
    /// At the first key whose hash is at least `hash`. It sees no block before `first`, if that is given.
    pub(super) fn new(
        run: &'a Run,
        hasher: &'a Hasher,
        bytes_read: Rc<Cell<u64>>,
        (hash, first): (u64, Option<usize>),
    ) -> Result<Self> {
        let first = first.unwrap_or_else(|| run.index.blocks_of(hash).start);
        let (stored, record, key, field) = Default::default();
        let mut cursor = Self {
            run,
            hasher,
            table: run.tables(Part::Entries).table,
            bytes_read,
            stored,
            stored_from: 0,
            ahead: first..first,
            readahead_bytes: READ_BYTES.start,
            place: 0..0,
            block_end: 0,
            record,
            next: Offsets::default(),
            at: At::End,
            rank: 0,
            hash: 0,
            is_lone: false,
            key,
            key_start: 0,
            is_cleared: false,
            field,
            long_field_bytes: 0,
            value: None,
        };
        cursor.advance()?;
        while cursor.at == At::Object || cursor.at == At::Key && cursor.hash < hash {
            cursor.enter_key()?;
        }
        Ok(cursor)
    }

    /// It must be lone.
    #[inline(always)]
    pub(super) fn lone_record(&self) -> LoneRecord<'_> {
        LoneRecord { key: self.key(), stored: &self.stored[self.place.clone()], run: self.run }
    }

    /// It must be lone. Returns its key, and that key's header.
    #[inline]
    pub(super) fn lone_header(&mut self) -> Result<(Key<'_>, StoredValue<'_>)> {
        self.load_lone_record()?;
        let (_, compressed) = self.record.as_compact().ok_or_else(malformed)?;
        let LoneRecord { key, stored, run } = self.lone_record();
        Ok((key, StoredValue { compressed, record: Some(stored), run }))
    }

    fn load_lone_record(&mut self) -> Result<()> {
        self.record.load(StoredRecord::take(&mut &self.stored[self.place.start..])?, self.table)
    }

    #[inline]
    pub(super) fn key(&self) -> Key<'_> {
        Key { hash: self.hash, bytes: &self.key[self.key_start..] }
    }

    /// Its object's value, unless that is deleted. One that is out of line is read into `large_value`.
    #[inline(always)]
    pub(super) fn stored_value<'v>(
        &'v self,
        large_value: &'v mut Vec<u8>,
    ) -> Result<Option<StoredValue<'v>>> {
        let (run, number) = (self.run, self.ahead.start - 1);
        let value = if run.index.has_value_out_of_line(number) {
            self.bytes_read.update(|bytes| bytes + run.index.bytes_in(number..number + 1));
            Some(run.read_compressed_value(number, large_value)?)
        } else {
            self.value.map(|place| self.record.value(place))
        };
        let record = self.record.is_compact().then(|| &self.stored[self.place.clone()]);
        let record = record.filter(|stored| !stored.is_empty());
        Ok(value.map(|compressed| StoredValue { compressed, record, run }))
    }

    /// How much of its run lies ahead.
    pub(super) fn bytes_left(&self) -> u64 {
        self.run.index.bytes_in(self.ahead.start..self.run.index.len())
    }

    /// Loads the next record of the same block, if there is one.
    #[inline]
    fn next_record(&mut self) -> Result<bool> {
        let mut rest = &self.stored[self.place.end..self.block_end];
        if rest.is_empty() {
            return Ok(false);
        }
        self.record.load(StoredRecord::take(&mut rest)?, self.table)?;
        (self.next, self.place) = (Offsets::default(), self.place.end..self.block_end - rest.len());
        Ok(true)
    }

    /// Loads the first record of the next block, if there is one.
    fn next_block(&mut self) -> Result<bool> {
        let (index, number) = (&self.run.index, self.ahead.start);
        if number == index.len() {
            return Ok(false);
        }
        (self.next, self.ahead.start) = (Offsets::default(), number + 1);
        let (offset, size) = (index.offset(number), index.bytes_in(number..number + 1));
        // Such a block has only one object.
        if index.has_value_out_of_line(number) || size > READ_BYTES.end {
            self.run.read_first(number, OnMiss::Wait, &mut self.record)?;
            (self.place, self.block_end) = (0..0, 0);
            self.bytes_read.update(|bytes| bytes + self.record.bytes.len() as u64);
            self.long_field_bytes = self.record.cut_long_field()?;
            return Ok(true);
        }
        if self.ahead.end <= number {
            let fits = |end: &usize| index.bytes_in(number..*end) <= self.readahead_bytes;
            self.ahead.end =
                (number + 2..=index.len()).take_while(fits).last().unwrap_or(number + 1);
            self.stored_from = index.offset(number);
            self.stored.resize(index.bytes_in(number..self.ahead.end) as usize, 0);
            self.readahead_bytes = READ_BYTES.end.min(2 * self.readahead_bytes);
            match self.run.file.read(&mut self.stored, offset, OnMiss::Wait) {
                // Nothing may ever need the bytes that were to be read ahead.
                Err(Error::Corrupt(_)) if self.ahead.end > number + 1 => {
                    (self.ahead.end, self.readahead_bytes) = (number + 1, READ_BYTES.start);
                    self.stored.truncate(size as usize);
                    self.run.file.read(&mut self.stored, offset, OnMiss::Wait)
                }
                outcome => outcome,
            }?;
        }
        self.bytes_read.update(|bytes| bytes + size);
        let start = (offset - self.stored_from) as usize;
        self.block_end = start + size as usize;
        let frame = self.run.verify(&self.stored[start..self.block_end], offset)?;
        let (first, rest) = StoredRecord::first_of(frame)?;
        let all = if let Frame::Block(records) = frame { records } else { rest };
        self.place = self.block_end - all.len()..self.block_end - rest.len();
        self.record.load(first, self.table)?;
        self.long_field_bytes = self.record.cut_long_field()?;
        Ok(true)
    }

    pub(super) fn read_long_field(&self) -> Result<Vec<u8>> {
        let mut record = Record::default();
        self.run.read_first(self.ahead.start - 1, OnMiss::Wait, &mut record)?;
        record.into_long_field()
    }

    /// What its block leaves out of its object: a long field, and a value that is out of line.
    pub(super) fn bytes_elsewhere(&self) -> usize {
        let size =
            self.value.filter(|_| self.run.index.has_value_out_of_line(self.ahead.start - 1));
        let size = size.and_then(|place| varint::take(&mut self.record.value(place).data));
        self.long_field_bytes + size.unwrap_or(0) as usize
    }

    /// Moves from a key to its first object, or else to the next key.
    #[inline]
    pub(super) fn enter_key(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_lone) {
            self.load_lone_record()?;
            self.next = Offsets::default();
            self.record.take(&mut self.next)?;
        }
        self.advance()
    }

    /// It must not be lone. Moves to the next object of its key, or else to the next key.
    pub(super) fn advance(&mut self) -> Result<()> {
        let mut starts_block = false;
        loop {
            match self.record.take(&mut self.next)? {
                None if self.next_lone_key()? => {}
                None if self.next_record()? => continue,
                None if self.next_block()? => {
                    starts_block = true;
                    continue;
                }
                None => self.at = At::End,
                Some(Entry::Object { shared, suffix, value }) => {
                    self.field.truncate(shared);
                    if !suffix.is_empty() {
                        self.field.extend_from_slice(&self.record.bytes[suffix]);
                    }
                    (self.at, self.rank, self.value) = (At::Object, rank_of(&self.field), value);
                }
                Some(Entry::Key { bytes, is_cleared }) => {
                    let is_same = || self.record.bytes[bytes.clone()] == *self.key().bytes;
                    if starts_block && self.at != At::End && is_same() {
                        continue;
                    }
                    self.stand_at_key(bytes, is_cleared);
                }
            }
            return Ok(());
        }
    }

    /// The key lies at `place` in the record.
    #[inline(always)]
    fn stand_at_key(&mut self, place: Range<usize>, is_cleared: bool) {
        self.record.bytes[place].clone_into(&mut self.key);
        self.is_lone = self.record.is_compact() && self.place.end < self.block_end;
        self.note_key(0, is_cleared);
    }

    #[inline(always)]
    fn note_key(&mut self, start: usize, is_cleared: bool) {
        (self.key_start, self.hash) = (start, (self.hasher)(&self.key[start..]));
        (self.at, self.rank, self.is_cleared) = (At::Key, self.hash, is_cleared);
    }

    /// Moves to the next record of the same block, if there is one and it is lone.
    #[inline(always)]
    fn next_lone_key(&mut self) -> Result<bool> {
        let mut rest = &self.stored[self.place.end..self.block_end];
        if rest.is_empty() {
            return Ok(false);
        }
        let record = StoredRecord::take(&mut rest)?;
        if record.shape == Shape::Entries || rest.is_empty() {
            return Ok(false);
        }
        let start = record.decode_key(self.table, &mut self.key)?;
        (self.is_lone, self.place) = (true, self.place.end..self.block_end - rest.len());
        self.note_key(start, false);
        Ok(true)
    }

    /// Moves from a lone key to the next key.
    #[inline]
    pub(super) fn pass_lone_key(&mut self) -> Result<()> {
        if self.next_lone_key()? {
            return Ok(());
        }
        self.next_record()?;
        self.advance()
    }

    /// Moves past its key's objects below `field`, and reads few of the blocks that they fill.
    pub(super) fn skip_to(&mut self, field: &[u8]) -> Result<()> {
        let index = &self.run.index;
        if self.at == At::Object {
            // Where the index cannot tell, it starts too early.
            let blocks = index.blocks_of(self.hash);
            let Ok(block) =
                index.locate(blocks, (self.hash, field), |_| Ok::<_, Infallible>(false));
            self.jump_to(block);
        }
        while self.at == At::Object && *self.field < *field {
            self.advance()?;
        }
        Ok(())
    }

    /// Goes on with `block`, which starts with its key, unless that is no further than the next.
    fn jump_to(&mut self, block: usize) {
        if block > self.ahead.start {
            self.record.clear();
            (self.place, self.block_end) = (0..0, 0);
            (self.ahead, self.next) = (block..block, Offsets::default());
        }
    }

    /// Moves past its key's objects, and reads none of the blocks that they fill.
    pub(super) fn skip_objects(&mut self) -> Result<()> {
        let index = &self.run.index;
        if self.at == At::Object && !index.has_collision(self.hash) {
            self.jump_to(index.blocks_of(self.hash).end - 1);
        }
        while self.at == At::Object {
            self.advance()?;
        }
        Ok(())
    }
}

/// The first eight bytes of `field`, as a number that sorts as they do.
#[inline]
fn rank_of(field: &[u8]) -> u64 {
    match field.first_chunk() {
        Some(start) => u64::from_be_bytes(*start),
        None => field.iter().rfold(0, |rank, byte| rank >> 8 | u64::from(*byte) << 56),
    }
}

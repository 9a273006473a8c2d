//! Reads several runs in step, key by key, for compactions and for scans of a snapshot.

use std::cell::Cell;
use std::cmp::Ordering;
use std::convert::Infallible;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use abreast_log::varint;

use super::block::StoredRecord;
use super::bulk::{Turn, settle, turn_to_merge};
use super::codec::{Compressed, Frame};
use super::dictionary::Part;
use super::pool::OnMiss;
use super::record::{Entry, Offsets, Record, ValuePlace, malformed};
use super::run::Run;
use crate::{Hasher, Key, Result};

/// A cursor reads little at first, since most scans are short, and twice as much each time.
const READ_BYTES: Range<u64> = 2 << 10..256 << 10;

/// Where a cursor stands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum At {
    /// Before the objects of its key.
    Key,
    Object,
    End,
}

/// Reads one run from front to back.
struct Cursor<'a> {
    run: &'a Run,
    hasher: &'a Hasher,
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
    at: At,
    /// Orders the cursors that are at a key, or those at an object, but for ties. It is the key's hash,
    /// or the start of the field.
    rank: u64,
    hash: u64,
    /// Its record is compact, and the block goes on with another key. So the run has only this key's header.
    is_lone: bool,
    /// Unless it is lone, a copy of its key, which may go on in the next block.
    key: Vec<u8>,
    is_cleared: bool,
    /// Only the start of a [long](super::bulk) one, which has `long_field_bytes`. That is 0 for others.
    field: Vec<u8>,
    long_field_bytes: usize,
    value: Option<ValuePlace>,
}

impl<'a> Cursor<'a> {
    /// At the first key whose hash is at least `hash`. It sees no block before `first`, if that is given.
    fn new(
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
            is_cleared: false,
            field,
            long_field_bytes: 0,
            value: None,
        };
        cursor.advance()?;
        while cursor.at == At::Object || cursor.at == At::Key && cursor.hash < hash {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    /// If it is lone: its key, and that key's header.
    #[inline(always)]
    fn lone_header(&self) -> Option<(Key<'_>, StoredValue<'_>)> {
        let (bytes, compressed) = self.record.as_compact().filter(|_| self.is_lone)?;
        let (record, run) = (Some(&self.stored[self.place.clone()]), self.run);
        Some((Key { hash: self.hash, bytes }, StoredValue { compressed, record, run }))
    }

    #[inline]
    fn key(&self) -> Key<'_> {
        self.lone_header().map_or(Key { hash: self.hash, bytes: &self.key }, |(key, _)| key)
    }

    /// Loads the next record of the same block, if there is one.
    #[inline]
    fn next_record(&mut self) -> Result<bool> {
        let mut rest = &self.stored[self.place.end..self.block_end];
        if rest.is_empty() {
            return Ok(false);
        }
        self.record.load(StoredRecord::take(&mut rest)?, self.run.tables(Part::Entries).table)?;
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
            self.run.file.read(&mut self.stored, self.stored_from, OnMiss::Wait)?;
            self.readahead_bytes = READ_BYTES.end.min(2 * self.readahead_bytes);
        }
        self.bytes_read.update(|bytes| bytes + size);
        let start = (offset - self.stored_from) as usize;
        self.block_end = start + size as usize;
        let frame = self.run.verify(&self.stored[start..self.block_end], offset)?;
        let (first, rest) = StoredRecord::first_of(frame)?;
        let all = if let Frame::Block(records) = frame { records } else { rest };
        self.place = self.block_end - all.len()..self.block_end - rest.len();
        self.record.load(first, self.run.tables(Part::Entries).table)?;
        self.long_field_bytes = self.record.cut_long_field()?;
        Ok(true)
    }

    fn read_long_field(&self) -> Result<Vec<u8>> {
        let mut record = Record::default();
        self.run.read_first(self.ahead.start - 1, OnMiss::Wait, &mut record)?;
        record.into_long_field()
    }

    /// What its block leaves out of its object: a long field, and a value that is out of line.
    fn bytes_elsewhere(&self) -> usize {
        let size =
            self.value.filter(|_| self.run.index.has_value_out_of_line(self.ahead.start - 1));
        let size = size.and_then(|place| varint::take(&mut self.record.value(place).data));
        self.long_field_bytes + size.unwrap_or(0) as usize
    }

    /// Moves to the next object of its key, or else to the next key.
    fn advance(&mut self) -> Result<()> {
        let mut starts_block = false;
        loop {
            match self.record.take(&mut self.next)? {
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
                    let is_same = || self.record.bytes[bytes.clone()] == *self.key;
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
        let bytes = &self.record.bytes[place];
        self.is_lone = self.record.is_compact() && self.place.end < self.block_end;
        if !self.is_lone {
            bytes.clone_into(&mut self.key);
        }
        self.hash = (self.hasher)(bytes);
        (self.at, self.rank, self.is_cleared) = (At::Key, self.hash, is_cleared);
    }

    /// Moves from a lone key to the next key.
    #[inline]
    fn pass_lone_key(&mut self) -> Result<()> {
        self.next_record()?;
        let Some(Entry::Key { bytes, is_cleared }) = self.record.take(&mut self.next)? else {
            return Err(malformed());
        };
        self.stand_at_key(bytes, is_cleared);
        Ok(())
    }

    /// Moves past its key's objects below `field`, and reads few of the blocks that they fill.
    fn skip_to(&mut self, field: &[u8]) -> Result<()> {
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
    fn skip_objects(&mut self) -> Result<()> {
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

/// The newest version of each object in some runs, tombstones included.
pub(super) struct Merge<'a> {
    /// Newest first.
    cursors: Vec<Cursor<'a>>,
    /// The cursors that have the current key.
    holders: Vec<usize>,
    /// If they are all lone, as for most keys, they stay before its header. This then says whether
    /// that is still to be returned, and `key` is not used.
    owes_lone_header: Option<bool>,
    hash: u64,
    key: Vec<u8>,
    /// The first of them that clears it. The members of the later ones do not count.
    clearer: Option<usize>,
    /// The cursors that have the object that was returned last.
    used: Vec<usize>,
    /// Its value as it is stored, if that was out of line.
    large_value: Vec<u8>,
    /// Its field, if that is long, and the turn to hold those two.
    long_field: Vec<u8>,
    turn: Option<Turn>,
    bytes_read: Rc<Cell<u64>>,
}

impl<'a> Merge<'a> {
    /// Before the first key whose hash is at least `hash`, which lies in the runs' partition.
    pub(super) fn new(runs: &'a [Arc<Run>], hasher: &'a Hasher, hash: u64) -> Result<Self> {
        Self::starting(runs, hasher, hash, None)
    }

    /// Before the key with which the last run's `block` starts, as if that run began there.
    pub(super) fn from_block(
        runs: &'a [Arc<Run>],
        hasher: &'a Hasher,
        block: usize,
    ) -> Result<Self> {
        Self::starting(runs, hasher, runs[runs.len() - 1].index.fence(block), Some(block))
    }

    fn starting(
        runs: &'a [Arc<Run>],
        hasher: &'a Hasher,
        hash: u64,
        block_of_last: Option<usize>,
    ) -> Result<Self> {
        let (key, holders, used, large_value, long_field, turn, bytes_read) = Default::default();
        let cursors = (1..).zip(runs).map(|(count, run)| {
            let first = block_of_last.filter(|_| count == runs.len());
            Cursor::new(run, hasher, Rc::clone(&bytes_read), (hash, first))
        });
        let cursors = cursors.collect::<Result<_>>()?;
        Ok(Self {
            cursors,
            hash,
            key,
            holders,
            owes_lone_header: None,
            clearer: None,
            used,
            large_value,
            long_field,
            turn,
            bytes_read,
        })
    }

    pub(super) fn key(&self) -> Key<'_> {
        match self.owes_lone_header {
            Some(_) => self.cursors[self.holders[0]].key(),
            None => Key { hash: self.hash, bytes: &self.key },
        }
    }

    #[inline]
    pub(super) fn hash(&self) -> u64 {
        self.hash
    }

    /// Whether the key's members in any older runs than these are deleted.
    pub(super) fn is_cleared(&self) -> bool {
        self.clearer.is_some()
    }

    /// Whether the run at `at` is the newest that clears them.
    pub(super) fn is_cleared_by(&self, at: usize) -> bool {
        self.clearer == Some(at)
    }

    /// Whether nothing more will come from the run at `at`.
    pub(super) fn has_finished(&self, at: usize) -> bool {
        self.cursors[at].at == At::End
    }

    /// How much of the runs it has read, which leaves out what it has skipped.
    pub(super) fn bytes_read(&self) -> u64 {
        self.bytes_read.get()
    }

    /// How much of the runs lies ahead.
    pub(super) fn bytes_left(&self) -> u64 {
        self.cursors
            .iter()
            .map(|it| it.run.index.bytes_in(it.ahead.start..it.run.index.len()))
            .sum()
    }

    /// Moves to the next key, and says whether there is one.
    pub(super) fn next_key(&mut self) -> Result<bool> {
        if self.owes_lone_header.take().is_some() {
            self.holders.iter().try_for_each(|&at| self.cursors[at].pass_lone_key())?;
        } else {
            self.advance_used()?;
            self.holders.iter().try_for_each(|&at| self.cursors[at].skip_objects())?;
        }
        let all = 0..self.cursors.len();
        find_least((&self.cursors, all), At::Key, Cursor::key, &mut self.holders);
        let Some(&first) = self.holders.first() else { return Ok(false) };
        self.hash = self.cursors[first].hash;
        if self.holders.iter().all(|&at| self.cursors[at].is_lone) {
            (self.owes_lone_header, self.clearer) = (Some(true), None);
            return Ok(true);
        }
        self.cursors[first].key().bytes.clone_into(&mut self.key);
        self.clearer = self.holders.iter().copied().find(|&at| self.cursors[at].is_cleared);
        self.holders.iter().try_for_each(|&at| self.cursors[at].advance())?;
        Ok(true)
    }

    /// Passes over the key's header, and its members below `field`. It must come before its objects.
    pub(super) fn skip_to(&mut self, field: &[u8]) -> Result<()> {
        if let Some(owes) = &mut self.owes_lone_header {
            *owes = false;
            return Ok(());
        }
        self.holders.iter().try_for_each(|&at| match self.clearer {
            Some(by) if at > by => self.cursors[at].skip_objects(),
            _ => self.cursors[at].skip_to(field),
        })
    }

    /// The key with its next field, and that object's value unless it is deleted.
    #[inline]
    pub(super) fn next_object(&mut self) -> Result<Option<Object<'_>>> {
        Ok(self.next_object_with_run()?.map(|(_, object)| object))
    }

    /// The same, after the place of the run that it comes from.
    #[inline(always)]
    pub(super) fn next_object_with_run(&mut self) -> Result<Option<(usize, Object<'_>)>> {
        let Some(owes) = &mut self.owes_lone_header else { return self.next_merged_object() };
        let newest = self.holders[0];
        let header = std::mem::take(owes).then(|| self.cursors[newest].lone_header()).flatten();
        Ok(header.map(|(key, value)| (newest, (key, &[][..], Some(value)))))
    }

    fn next_merged_object(&mut self) -> Result<Option<(usize, Object<'_>)>> {
        self.advance_used()?;
        for &at in self.holders.iter().filter(|&&at| self.clearer.is_some_and(|by| at > by)) {
            if !self.cursors[at].field.is_empty() {
                self.cursors[at].skip_objects()?;
            }
        }
        let holders = self.holders.iter().copied();
        find_least((&self.cursors, holders), At::Object, |it| &it.field, &mut self.used);
        let Some(&first) = self.used.first() else { return Ok(None) };
        let bytes = self.used.iter().map(|&at| self.cursors[at].bytes_elsewhere()).max();
        self.turn = bytes.and_then(turn_to_merge);
        let is_long = self.cursors[first].long_field_bytes > 0;
        if is_long {
            let read_field = |at: usize| self.cursors[at].read_long_field();
            self.long_field = settle(&mut self.used, Ordering::Less, read_field)?;
        }
        let newest = &self.cursors[self.used[0]];
        let field = if is_long { &self.long_field } else { &newest.field };
        let number = newest.ahead.start - 1;
        let value = if newest.run.index.has_value_out_of_line(number) {
            self.bytes_read.update(|bytes| bytes + newest.run.index.bytes_in(number..number + 1));
            Some(newest.run.read_compressed_value(number, &mut self.large_value)?)
        } else {
            newest.value.map(|place| newest.record.value(place))
        };
        let record = newest.record.as_compact().map(|_| &newest.stored[newest.place.clone()]);
        let record = record.filter(|stored| !stored.is_empty());
        let value = value.map(|compressed| StoredValue { compressed, record, run: newest.run });
        Ok(Some((self.used[0], (Key { hash: self.hash, bytes: &self.key }, field, value))))
    }

    /// Whether the key has a header. It must come before [`Self::next_object`], and reads no value.
    pub(super) fn has_header(&self) -> bool {
        let mut holders = self.holders.iter().map(|&at| &self.cursors[at]);
        self.owes_lone_header.is_some()
            || holders
                .find(|it| it.at == At::Object && it.field.is_empty())
                .is_some_and(|it| it.value.is_some())
    }

    /// Frees the object that was returned last, if it is bulky, and lets other threads hold one.
    #[inline]
    pub(super) fn let_go(&mut self) {
        if self.turn.is_some() {
            (self.long_field, self.large_value, self.turn) = Default::default();
        }
    }

    fn advance_used(&mut self) -> Result<()> {
        self.let_go();
        self.used.drain(..).try_for_each(|at| self.cursors[at].advance())
    }
}

pub(super) type Object<'a> = (Key<'a>, &'a [u8], Option<StoredValue<'a>>);

/// A value as it lies in a run.
#[derive(Clone, Copy)]
pub(super) struct StoredValue<'a> {
    pub(super) compressed: Compressed<'a>,
    /// The stored bytes of its record, if that is compact and so holds nothing but it and its key.
    pub(super) record: Option<&'a [u8]>,
    pub(super) run: &'a Run,
}

impl<'a> StoredValue<'a> {
    /// See [`Compressed::decode`].
    #[inline]
    pub(super) fn decode(self, buffer: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        self.compressed.decode(self.run.tables(Part::LongValues), buffer)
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

/// Of the cursors at `places` that stand `at` a key or an object, puts in `least` all those that come
/// first by `order`. A pass over their ranks nearly always decides. It has no branch to mispredict, so
/// for a partition's few dozen runs it is quicker than a heap.
#[inline(always)]
fn find_least<'c, 'a, T: Ord>(
    (cursors, places): (&'c [Cursor<'a>], impl Iterator<Item = usize> + Clone),
    at: At,
    order: impl Fn(&'c Cursor<'a>) -> T,
    least: &mut Vec<usize>,
) {
    least.clear();
    let (mut first, mut lowest, mut second_lowest, mut count) = (0, u64::MAX, u64::MAX, 0);
    for place in places.clone() {
        let takes_part = cursors[place].at == at;
        let rank = select_unpredictable(takes_part, cursors[place].rank, u64::MAX);
        first = select_unpredictable(rank < lowest, place, first);
        (lowest, second_lowest) = (lowest.min(rank), second_lowest.min(lowest.max(rank)));
        count += usize::from(takes_part);
    }
    if lowest < second_lowest {
        return least.push(first);
    } else if count == 0 {
        return;
    }
    for place in places.filter(|&it| (cursors[it].rank == lowest) & (cursors[it].at == at)) {
        let compare = |first: &usize| order(&cursors[place]).cmp(&order(&cursors[*first]));
        match least.first().map_or(Ordering::Equal, compare) {
            Ordering::Greater => continue,
            Ordering::Less => least.clear(),
            Ordering::Equal => {}
        }
        least.push(place);
    }
}

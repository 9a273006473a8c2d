//! Reads several runs in step, key by key, for compactions and for scans of a snapshot.

use std::cell::Cell;
use std::cmp::Ordering;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use abreast_log::varint;

use super::block::{Block, Entry, Offsets, ValuePlace};
use super::bulk::{Turn, settle, turn_to_merge};
use super::codec::Compressed;
use super::dictionary::Part;
use super::pool::OnMiss;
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
    block: Block,
    /// Where in `block` the next entry starts.
    next: Offsets,
    at: At,
    hash: u64,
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
        let (stored, block, key, field) = Default::default();
        let mut cursor = Self {
            run,
            hasher,
            bytes_read,
            stored,
            stored_from: 0,
            ahead: first..first,
            readahead_bytes: READ_BYTES.start,
            block,
            next: Offsets::default(),
            at: At::End,
            hash: 0,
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

    fn key(&self) -> Key<'_> {
        Key { hash: self.hash, bytes: &self.key }
    }

    fn next_block(&mut self) -> Result<bool> {
        let (index, number) = (&self.run.index, self.ahead.start);
        if number == index.len() {
            return Ok(false);
        }
        (self.next, self.ahead.start) = (Offsets::default(), number + 1);
        let (offset, size) = (index.offset(number), index.bytes_in(number..number + 1));
        if index.has_value_out_of_line(number) || size > READ_BYTES.end {
            self.run.read(number, OnMiss::Wait, &mut self.block)?;
            self.bytes_read.update(|bytes| bytes + self.block.bytes.len() as u64);
            self.long_field_bytes = self.block.cut_long_field()?;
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
        let stored = &self.stored[(offset - self.stored_from) as usize..][..size as usize];
        self.block.load(self.run.verify(stored, offset)?, self.run.table(Part::Entries))?;
        self.long_field_bytes = self.block.cut_long_field()?;
        Ok(true)
    }

    fn read_long_field(&self) -> Result<Vec<u8>> {
        let mut block = Block::default();
        self.run.read(self.ahead.start - 1, OnMiss::Wait, &mut block)?;
        block.into_long_field()
    }

    /// What its block leaves out of its object: a long field, and a value that is out of line.
    fn bytes_elsewhere(&self) -> usize {
        let size =
            self.value.filter(|_| self.run.index.has_value_out_of_line(self.ahead.start - 1));
        let size = size.and_then(|place| varint::take(&mut self.block.value(place).data));
        self.long_field_bytes + size.unwrap_or(0) as usize
    }

    /// Moves to the next object of its key, or else to the next key.
    fn advance(&mut self) -> Result<()> {
        loop {
            let starts_block = self.next == Offsets::default();
            match self.block.take(&mut self.next)? {
                None if self.next_block()? => continue,
                None => self.at = At::End,
                Some(Entry::Object { shared, suffix, value }) => {
                    self.field.truncate(shared);
                    self.field.extend_from_slice(&self.block.bytes[suffix]);
                    (self.at, self.value) = (At::Object, value);
                }
                Some(Entry::Key { bytes, is_cleared }) => {
                    let bytes = &self.block.bytes[bytes];
                    if starts_block && self.at != At::End && *bytes == *self.key {
                        continue;
                    }
                    bytes.clone_into(&mut self.key);
                    (self.at, self.hash, self.is_cleared) =
                        (At::Key, (self.hasher)(bytes), is_cleared);
                }
            }
            return Ok(());
        }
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
            self.block.clear();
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
    hash: u64,
    key: Vec<u8>,
    /// The cursors that have the current key.
    holders: Vec<usize>,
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
            clearer: None,
            used,
            large_value,
            long_field,
            turn,
            bytes_read,
        })
    }

    pub(super) fn key(&self) -> Key<'_> {
        Key { hash: self.hash, bytes: &self.key }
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
        self.advance_used()?;
        self.holders.iter().try_for_each(|&at| self.cursors[at].skip_objects())?;
        let waiting = (0..self.cursors.len()).filter(|&at| self.cursors[at].at == At::Key);
        find_least(waiting, |at| self.cursors[at].key(), &mut self.holders);
        let Some(&first) = self.holders.first() else { return Ok(false) };
        self.hash = self.cursors[first].hash;
        self.key.clone_from(&self.cursors[first].key);
        self.clearer = self.holders.iter().copied().find(|&at| self.cursors[at].is_cleared);
        self.holders.iter().try_for_each(|&at| self.cursors[at].advance())?;
        Ok(true)
    }

    /// Passes over the key's header, and its members below `field`. It must come before its objects.
    pub(super) fn skip_to(&mut self, field: &[u8]) -> Result<()> {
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
    pub(super) fn next_object_with_run(&mut self) -> Result<Option<(usize, Object<'_>)>> {
        self.advance_used()?;
        for &at in self.holders.iter().filter(|&&at| self.clearer.is_some_and(|by| at > by)) {
            if !self.cursors[at].field.is_empty() {
                self.cursors[at].skip_objects()?;
            }
        }
        let waiting = self.holders.iter().copied().filter(|&at| self.cursors[at].at == At::Object);
        find_least(waiting, |at| &self.cursors[at].field, &mut self.used);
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
            newest.value.map(|place| newest.block.value(place))
        };
        let value = value.map(|compressed| StoredValue { compressed, run: newest.run });
        Ok(Some((self.used[0], (Key { hash: self.hash, bytes: &self.key }, field, value))))
    }

    /// Whether the key has a header. It must come before [`Self::next_object`], and reads no value.
    pub(super) fn has_header(&self) -> bool {
        let mut holders = self.holders.iter().map(|&at| &self.cursors[at]);
        holders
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
    pub(super) run: &'a Run,
}

impl<'a> StoredValue<'a> {
    /// See [`Compressed::decode`].
    #[inline]
    pub(super) fn decode(self, buffer: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        self.compressed.decode(self.run.table(Part::LongValues), buffer)
    }
}

/// Puts all of `places` that have the least `rank` in `least`, in order. There are too few runs for a
/// heap to be quicker.
#[inline]
fn find_least<T: Ord>(
    places: impl Iterator<Item = usize>,
    rank: impl Fn(usize) -> T,
    least: &mut Vec<usize>,
) {
    least.clear();
    for at in places {
        match least.first().map_or(Ordering::Equal, |&first| rank(at).cmp(&rank(first))) {
            Ordering::Greater => continue,
            Ordering::Less => least.clear(),
            Ordering::Equal => {}
        }
        least.push(at);
    }
}

//! Reads several runs in step, key by key, for compactions and for scans of a snapshot.
//!
//! It works in stages. Each [cursor] decodes the [keys] of a block together, and a [tournament] of their
//! hashes picks the next. A key that has only a header is then copied as it is stored, and nothing
//! else of it is decoded. journal/decisions/merge-in-stages.md has the figures.

mod cursor;
mod keys;
mod tournament;

use std::cell::Cell;
use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::rc::Rc;
use std::sync::Arc;

use self::cursor::{At, Cursor};
use self::tournament::Tournament;
use super::bulk::{Turn, settle, turn_to_merge};
use super::codec::Compressed;
use super::compare::{are_equal, compare};
use super::dictionary::Part;
use super::run::Run;
use crate::{Hasher, Key, Result};

/// The newest version of each object in some runs, tombstones included.
pub(super) struct Merge<'a> {
    /// Newest first.
    cursors: Vec<Cursor<'a>>,
    /// Has the place of each cursor but the `holders`.
    tournament: Tournament,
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
        let cursors = cursors.collect::<Result<Vec<_>>>()?;
        let mut tournament = Tournament::new(runs.len());
        (0..).zip(&cursors).for_each(|(at, cursor)| tournament.place(at, next_hash(cursor)));
        Ok(Self {
            cursors,
            tournament,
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
        self.cursors.iter().map(Cursor::bytes_left).sum()
    }

    /// Moves to the next key, and says whether there is one.
    #[inline(always)]
    pub(super) fn next_key(&mut self) -> Result<bool> {
        if self.owes_lone_header.take().is_some() {
            for &at in &self.holders {
                let cursor = &mut self.cursors[at];
                cursor.pass_lone_key()?;
                self.tournament.place(at, next_hash(cursor));
            }
        } else {
            self.leave_key()?;
        }
        self.tournament.winners(&mut self.holders);
        let Some((&first, others)) = self.holders.split_first() else { return Ok(false) };
        let newest = &self.cursors[first];
        let is_alike = |at: &usize| {
            self.cursors[*at].is_lone
                && are_equal(self.cursors[*at].key().bytes, newest.key().bytes)
        };
        self.hash = newest.hash();
        if newest.is_lone && others.iter().all(is_alike) {
            (self.owes_lone_header, self.clearer) = (Some(true), None);
            return Ok(true);
        }
        self.enter_key().map(|()| true)
    }

    /// Takes the `holders` to their key's first objects. So far they may have other keys with its hash.
    fn enter_key(&mut self) -> Result<()> {
        let Self { cursors, holders, key, .. } = self;
        cursors[holders[0]].key().bytes.clone_into(key);
        if !holders[1..].iter().all(|&at| are_equal(cursors[at].key().bytes, key)) {
            let least = holders.iter().map(|&at| cursors[at].key()).min().expect("it has holders");
            holders.retain(|&at| cursors[at].key() == least);
            least.bytes.clone_into(key);
        }
        self.clearer = holders.iter().copied().find(|&at| cursors[at].is_cleared());
        holders.iter().try_for_each(|&at| cursors[at].enter_key())
    }

    fn leave_key(&mut self) -> Result<()> {
        self.advance_used()?;
        for &at in &self.holders {
            let cursor = &mut self.cursors[at];
            cursor.skip_objects()?;
            self.tournament.place(at, next_hash(cursor));
        }
        Ok(())
    }

    /// The key's newest record, if that is all that the key has. It must come before the key's objects.
    #[inline(always)]
    pub(super) fn lone_record(&self) -> Option<LoneRecord<'_>> {
        self.owes_lone_header?.then(|| self.cursors[self.holders[0]].lone_record())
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
    #[inline(always)]
    pub(super) fn next_object(&mut self) -> Result<Option<Object<'_>>> {
        Ok(self.next_object_with_run()?.map(|(_, object)| object))
    }

    /// The same, after the place of the run that it comes from.
    #[inline(always)]
    pub(super) fn next_object_with_run(&mut self) -> Result<Option<(usize, Object<'_>)>> {
        let Some(owes) = &mut self.owes_lone_header else {
            return if self.find_next_object()? { self.found_object().map(Some) } else { Ok(None) };
        };
        let newest = self.holders[0];
        let header =
            std::mem::take(owes).then(|| self.cursors[newest].lone_header()).transpose()?;
        Ok(header.map(|(key, value)| (newest, (key, &[][..], Some(value)))))
    }

    /// Puts in `used` the cursors that have the key's next object, and says whether there is one.
    fn find_next_object(&mut self) -> Result<bool> {
        self.advance_used()?;
        if let Some(clearer) = self.clearer {
            for &at in self.holders.iter().filter(|&&at| at > clearer) {
                if !self.cursors[at].field.is_empty() {
                    self.cursors[at].skip_objects()?;
                }
            }
        }
        find_least(&self.cursors, &self.holders, &mut self.used);
        let Some(&first) = self.used.first() else { return Ok(false) };
        let bytes = self.used.iter().map(|&at| self.cursors[at].bytes_elsewhere()).max();
        self.turn = bytes.and_then(turn_to_merge);
        if self.cursors[first].long_field_bytes > 0 {
            let read_field = |at: usize| self.cursors[at].read_long_field();
            self.long_field = settle(&mut self.used, Ordering::Less, read_field)?;
        }
        Ok(true)
    }

    #[inline(always)]
    fn found_object(&mut self) -> Result<(usize, Object<'_>)> {
        let newest = &self.cursors[self.used[0]];
        let field = if newest.long_field_bytes > 0 { &self.long_field } else { &newest.field };
        let value = newest.stored_value(&mut self.large_value)?;
        Ok((self.used[0], (Key { hash: self.hash, bytes: &self.key }, field, value)))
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

    #[inline(always)]
    fn advance_used(&mut self) -> Result<()> {
        self.let_go();
        let outcome = self.used.iter().try_for_each(|&at| self.cursors[at].advance());
        self.used.clear();
        outcome
    }
}

pub(super) type Object<'a> = (Key<'a>, &'a [u8], Option<StoredValue<'a>>);

/// The stored record of a key that has only a header.
#[derive(Clone, Copy)]
pub(super) struct LoneRecord<'a> {
    pub(super) key: Key<'a>,
    pub(super) stored: &'a [u8],
    pub(super) run: &'a Run,
}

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

/// The hash of the key that `cursor` stands before, unless it has ended.
#[inline(always)]
fn next_hash(cursor: &Cursor<'_>) -> Option<u64> {
    (cursor.at == At::Key).then_some(cursor.hash())
}

/// Of the cursors at `places` that stand at an object, puts in `least` all those whose field comes first.
/// A pass over their ranks nearly always decides. It has no branch to mispredict, so for a key's few
/// holders it is quicker than a heap.
#[inline(always)]
fn find_least(cursors: &[Cursor<'_>], places: &[usize], least: &mut Vec<usize>) {
    if let [only] = *places {
        return least.extend((cursors[only].at == At::Object).then_some(only));
    }
    let (mut first, mut lowest, mut second_lowest) = (0, u64::MAX, u64::MAX);
    for &place in places {
        let cursor = &cursors[place];
        let rank = select_unpredictable(cursor.at == At::Object, cursor.rank, u64::MAX);
        first = select_unpredictable(rank < lowest, place, first);
        (lowest, second_lowest) = (lowest.min(rank), second_lowest.min(lowest.max(rank)));
    }
    if lowest < second_lowest {
        return least.push(first);
    }
    let is_tied = |at: &&usize| (cursors[**at].rank == lowest) & (cursors[**at].at == At::Object);
    for &place in places.iter().filter(is_tied) {
        let compare = |first: &usize| compare(&cursors[place].field, &cursors[*first].field).1;
        match least.first().map_or(Ordering::Equal, compare) {
            Ordering::Greater => continue,
            Ordering::Less => least.clear(),
            Ordering::Equal => {}
        }
        least.push(place);
    }
}

//! What is worth keeping in memory.
//!
//! An object is worth the reads of the engine that it will save, as far as its past [`Demand`]
//! tells, and costs its size. So a counter is kept sooner than a text that is read as often, and
//! what was only written, or read once by a passing scan, pushes out nothing that is read again.

use abreast_log::Position;

use crate::cache::demand::Demand;
use crate::key::{Key, SHARDS, Tag};
use crate::mvcc::chunks::Version;
use crate::mvcc::collection::Collection;
use crate::mvcc::filter::Filter;
use crate::mvcc::headers::Judge;
use crate::mvcc::rows::Rows;

/// A key's first read says little, since everything that is fetched has had one.
const FIRST_READ: f64 = 0.8;
/// What a header takes in its index.
const SLOT_BYTES: usize = 12;
/// How many blocks a scan reads from the engine: one of each file that has any of its collection.
const SCAN_BLOCKS: f64 = 5.0;
/// The price while as much is on trial as is kept. See [`Market::price`].
const EVEN_PRICE: f64 = 1.0 / 25_000.0;

/// Sets the price of memory, so that what is worth it comes to fill most of it.
#[derive(Default)]
pub(crate) struct Market {
    /// The bytes of headers on trial, in the average shard.
    on_trial: f64,
    /// The bytes there that stay for their worth, pages too. Any that were left out could outgrow
    /// the budget without raising the price.
    kept: f64,
}

impl Market {
    pub(crate) fn note_shard(&mut self, on_trial: usize, kept: usize) {
        self.on_trial += (on_trial as f64 - self.on_trial) / SHARDS as f64;
        self.kept += (kept as f64 - self.kept) / SHARDS as f64;
    }

    /// The reads that a byte has to be worth. It rises as what is kept squeezes out what is on
    /// trial: with a tenth left, 200 bytes take two reads, and with a twentieth four.
    pub(crate) fn price(&self) -> f64 {
        EVEN_PRICE * (self.kept / (self.on_trial + f64::EPSILON)).powi(2)
    }
}

/// Judges some of one shard's objects, and leaves word of those that go.
pub(crate) struct Sieve<'a> {
    pub(crate) demand: &'a mut Demand,
    pub(crate) price: f64,
    pub(crate) on_disk: &'a mut Filter,
    pub(crate) evicted_newest: &'a mut Position,
    /// How many headers have gone.
    pub(crate) evicted: u64,
    /// The size of the pages that have stayed only for their worth.
    pub(crate) kept_bytes: usize,
}

impl Sieve<'_> {
    fn is_worth(&self, tag: Tag, blocks: f64, bytes: usize) -> bool {
        (self.demand.count(tag) as f64 - FIRST_READ) * blocks > self.price * bytes as f64
    }

    /// Empties some pages into `garbage`, starting at `from`, and returns where to go on.
    ///
    /// A page stays if it has been read since the last time. Those that scans have read also stay
    /// if the whole collection is worth it. Pages come and go and divide, so they have no demand of
    /// their own, and this way a huge collection is never held by a part of it.
    pub(crate) fn sift_pages(
        &mut self,
        collection: &mut Collection,
        (from, checkpointed): (&[u8], Position),
        garbage: &mut Vec<Rows>,
    ) -> Option<Vec<u8>> {
        let tag = collection.tag.for_members();
        let bytes = size_of::<Collection>() + collection.bytes();
        let mut is_noted = !from.is_empty();
        collection.at_mut(checkpointed).pages.sweep(from, |page| {
            let (used, scanned) = (std::mem::take(page.used.get_mut()), *page.scanned.get_mut());
            if used && scanned && !std::mem::replace(&mut is_noted, true) {
                self.demand.note(tag);
            }
            if used || page.newest > checkpointed {
                return;
            }
            if scanned && self.is_worth(tag, SCAN_BLOCKS, bytes) {
                self.kept_bytes += page.bytes();
            } else {
                garbage.extend(page.forget());
            }
        })
    }

    /// Notes that something has gone, which was last written at `position`.
    pub(crate) fn note_gone(&mut self, position: Position) {
        *self.evicted_newest = position.max(*self.evicted_newest);
    }
}

impl Judge for Sieve<'_> {
    fn prefetch(&self, key: Key<'_>) {
        self.demand.prefetch(key.tag());
        self.on_disk.prefetch(key.tag());
    }

    fn is_worth_keeping(&mut self, key: Key<'_>, version: Version<'_>, was_read: bool) -> bool {
        if was_read {
            self.demand.note(key.tag());
        }
        self.is_worth(key.tag(), 1.0, version.size() + SLOT_BYTES)
    }

    fn note_eviction(&mut self, key: Key<'_>, version: Version<'_>) {
        // Where the version is a deletion, the engine has nothing.
        if version.value.is_some() {
            self.on_disk.add_header(key.tag());
        }
        self.note_gone(version.links.position);
        self.evicted += 1;
    }
}

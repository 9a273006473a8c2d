//! One shard's headers: an [`Index`] that points at each key's newest version, and the versions in
//! [`Chunks`].
//!
//! A key's versions are linked both ways, in order of position. Nobody reads or writes before the
//! shard's checkpoint, so a version that was replaced by then is dead, and may be dropped without
//! unlinking it. That leaves links that lead nowhere, and two rules keep them from being followed:
//!
//! - `older` is followed only from a version that is after the checkpoint.
//! - A version after the checkpoint is never moved, so `newer` holds for as long as it is needed.
//!
//! A version after the checkpoint that nobody can read is unlinked now and then, and goes with its chunk.
//!
//! Links are bounds-checked addresses, and are followed only under the shard's lock. The index holds
//! pointers, which [readers without the lock](super::lock_free) follow too. So it must point at
//! exactly the versions that are not replaced, and memory that it has led to is [`Retired`], not freed.

use std::mem::ManuallyDrop;

use abreast_log::Position;
use abreast_view::HashSecret;
use abreast_view::prefetch::Intent;

use crate::key::{Key, Tag, are_equal};
use crate::mvcc::burst::Burst;
use crate::mvcc::chunks::{Chunk, Chunks, Kind};
use crate::mvcc::index::{Bucket, Buckets, Index, Place};
use crate::mvcc::prefix::Prefix;
use crate::mvcc::steps;
use crate::mvcc::versions::{Address, Links, Stored, Version};

#[cfg(test)]
mod tests;

/// About how many versions a small chunk holds.
const USUAL_VERSIONS: usize = 64;

#[derive(Debug)]
#[repr(C)]
pub(crate) struct Headers {
    retired: Option<Box<Retired>>,
    index: Index,
    chunks: Chunks,
}

/// Memory that is out of use, but that a reader without the lock may still be reading.
#[derive(Debug, Default)]
pub(crate) struct Retired {
    chunks: Vec<Chunk>,
    buckets: Vec<Vec<Bucket>>,
}

impl Retired {
    pub(crate) fn bytes(&self) -> usize {
        let buckets = self.buckets.iter().map(|buckets| size_of_val(&buckets[..]));
        self.chunks.iter().map(Chunk::capacity).chain(buckets).sum()
    }
}

/// Decides which keys stay in memory.
pub(crate) trait Judge {
    /// Is told of a key that it may soon be asked about.
    fn prefetch(&self, key: Key<'_>, was_read: bool, burst: &mut Burst);
    /// Is asked about a key that has been read, and either `is_kept` or is on probation.
    fn keeps(&mut self, key: Key<'_>, is_kept: bool) -> bool;
    /// Is shown each version that goes while it is still the one that the engine has.
    fn note_eviction(&mut self, key: Key<'_>, version: Stored<'_>);
}

/// A version in a chunk that is being cleaned, which somebody may still read.
struct Candidate<'a> {
    key: Key<'a>,
    version: Stored<'a>,
    /// In the index, if it is its key's newest.
    place: Option<Place>,
    was_read: bool,
}

/// Where among a key's versions a position falls.
struct Gap {
    /// The key's place in the index, if it has any version.
    place: Option<Place>,
    /// The last version at or before the position, and the first after it, with their positions.
    older: Option<(Address, Position)>,
    newer: Option<(Address, Position)>,
}

impl Headers {
    pub(crate) fn new(chunk_bytes: usize) -> Self {
        Self { index: Index::default(), chunks: Chunks::new(chunk_bytes), retired: None }
    }

    #[inline(always)]
    pub(crate) fn bytes(&self) -> usize {
        self.index.bytes() + self.chunks.bytes()
    }

    #[inline(always)]
    pub(crate) fn buckets(&self) -> Buckets<'_> {
        self.index.buckets()
    }

    #[inline(always)]
    pub(crate) fn chunks(&self) -> &Chunks {
        &self.chunks
    }

    /// What has gone out of use since the last call. If there is any, the buckets may be new.
    #[inline(always)]
    pub(crate) fn take_retired(&mut self) -> Option<Box<Retired>> {
        // It is in the lock's cache line, which is left unwritten.
        self.retired.take_if(|_| true)
    }

    fn retire_buckets(&mut self, old: Option<Vec<Bucket>>) {
        if let Some(old) = old {
            self.retired.get_or_insert_default().buckets.push(old);
        }
    }

    /// The first newest version with `tag` that `accept` does.
    #[inline(always)]
    #[expect(unsafe_code, reason = "the index holds pointers")]
    fn search(&self, tag: Tag, accept: impl Fn(Stored<'_>) -> bool) -> Option<(Place, Stored<'_>)> {
        // SAFETY: the index points only into our chunks. `clean` alone lets one go, and first moves or
        // removes the entry of each of its versions that is not replaced.
        let version = |bits| unsafe { Stored::from_bits(bits) };
        self.buckets().find(tag, |bits| version(bits).filter(|it| accept(*it)))
    }

    #[inline(always)]
    fn find(&self, key: Key<'_>) -> Option<(Place, Stored<'_>)> {
        self.search(key.tag(), |version| are_equal(version.key(), key.bytes))
    }

    /// A guess at the newest version of a key with `tag`, which reads nothing but the index.
    #[inline(always)]
    pub(crate) fn likely(&self, tag: Tag) -> Option<Stored<'_>> {
        self.search(tag, |_| true).map(|(_, version)| version)
    }

    /// A key's last version, which does not count as read.
    pub(crate) fn newest(&self, key: Key<'_>) -> Option<Stored<'_>> {
        self.find(key).map(|(_, version)| version)
    }

    /// The version that a reader at `position` sees, if it is here.
    #[inline]
    pub(crate) fn get(&self, key: Key<'_>, position: Position) -> Option<Stored<'_>> {
        let (place, mut version) = self.find(key)?;
        self.buckets().touch(place);
        while version.position() > position {
            steps::take(1);
            version = self.chunks.read(version.links().older?);
        }
        Some(version)
    }

    #[inline(always)]
    fn gap(&self, key: Key<'_>, position: Position) -> Gap {
        let mut gap = Gap { place: None, older: None, newer: None };
        let Some((place, mut version)) = self.find(key) else { return gap };
        gap.place = Some(place);
        let mut at = self.chunks.address_of(version);
        steps::take(1);
        while version.position() > position {
            gap.newer = Some((at, version.position()));
            let Some(older) = version.links().older else { return gap };
            steps::take(1);
            (at, version) = (older, self.chunks.read(older));
        }
        gap.older = Some((at, version.position()));
        gap
    }

    /// Adds a version, in whatever order versions arrive. Nobody reads inside its `batch`, so of
    /// that batch's versions only the last stays.
    #[inline]
    #[expect(unsafe_code, reason = "a hot key's version is overwritten in place")]
    pub(crate) fn insert(
        &mut self,
        key: Key<'_>,
        (position, value): (Position, Option<&[u8]>),
        (first, last): (Position, Position),
    ) {
        let mut gap = self.gap(key, position);
        if gap.newer.is_some_and(|(_, newer)| newer <= last) {
            return;
        }
        if let Some((at, _)) = gap.older.filter(|(_, older)| *older >= first) {
            let outdone = self.chunks.read(at);
            // SAFETY: `&mut self` rules out readers with the lock. One without it takes a value only
            // from a batch whose writes to this shard are all installed, and this batch's are not.
            if unsafe { outdone.overwrite(position, value) } {
                return;
            }
            gap.older = outdone.links().older.map(|at| (at, self.chunks.read(at).position()));
            self.chunks.relink(at, |links| *links = Links::VOID);
        }
        self.link(key, (position, value), &gap, Kind::Written);
    }

    /// Unlinks the versions of `key` that nobody can read. A reader goes through all that are newer
    /// than its own, with the shard locked, and a hot key gains one with every batch.
    pub(crate) fn unlink_unread(&mut self, key: Key<'_>, checkpointed: Position, prefix: &Prefix) {
        let Some(newest) = self.newest(key) else { return };
        let (mut kept_at, mut kept) = (self.chunks.address_of(newest), newest.position());
        let mut next = newest.links().older;
        while kept > checkpointed
            && let Some(at) = next
        {
            steps::take(1);
            let version = self.chunks.read(at);
            let position = version.position();
            next = version.links().older;
            if position <= checkpointed || prefix.may_read(position, Some(kept)) {
                (kept_at, kept) = (at, position);
                continue;
            }
            self.chunks.relink(at, |links| *links = Links::VOID);
            self.chunks.relink(kept_at, |links| links.older = next);
            if let Some(older) = next {
                self.chunks
                    .relink(older, |links| (links.replaced, links.newer) = (kept, Some(kept_at)));
            }
        }
    }

    /// Adds the engine's version, as of the checkpoint, unless one that old is here already.
    pub(crate) fn insert_base(
        &mut self,
        key: Key<'_>,
        base: (Position, Option<&[u8]>),
        kind: Kind,
    ) {
        let gap = self.gap(key, base.0);
        if gap.older.is_none() {
            self.link(key, base, &gap, kind);
        }
    }

    #[inline(always)]
    fn link(
        &mut self,
        key: Key<'_>,
        (position, value): (Position, Option<&[u8]>),
        gap: &Gap,
        kind: Kind,
    ) {
        let (older, newer) = (gap.older.map(|(at, _)| at), gap.newer.map(|(at, _)| at));
        let replaced = gap.newer.map_or(Position::MAX, |(_, position)| position);
        let links = Links { replaced, older, newer };
        let (at, bits) =
            self.chunks.append(Version { key: key.bytes, value, position, links }, kind);
        if let Some(older) = older {
            self.chunks.relink(older, |links| (links.replaced, links.newer) = (position, Some(at)));
        }
        match (newer, gap.place) {
            (Some(newer), _) => self.chunks.relink(newer, |links| links.older = Some(at)),
            (None, Some(place)) => self.index.set(place, bits),
            (None, None) => {
                let old = self.index.insert(key.tag(), bits);
                self.retire_buckets(old);
            }
        }
    }

    fn shrink_index(&mut self) {
        let old = self.index.shrink();
        self.retire_buckets(old);
    }

    /// The versions that a reader at `through` sees, of those that were written `after` a position.
    pub(crate) fn written_between(
        &self,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = Stored<'_>> {
        let versions = self.chunks.newer_than(after).flat_map(|n| self.chunks.get(n).versions());
        versions.filter(move |version| {
            let (position, links) = (version.position(), version.links());
            (after < position && position <= through)
                && (!links.is_replaced() || links.replaced > through)
        })
    }

    /// Undoes everything after `position`.
    pub(crate) fn roll_back(&mut self, secret: &HashSecret, position: Position) {
        let undone = self.written_between(position, Position::MAX);
        let keys: Vec<_> = undone.map(|version| version.key().to_vec()).collect();
        for key in keys.iter().map(|key| Key::new(secret, key)) {
            let Gap { place, older, newer } = self.gap(key, position);
            let mut undone = newer.map(|(at, _)| at);
            while let Some(at) = undone {
                self.chunks
                    .relink(at, |links| undone = std::mem::replace(links, Links::VOID).newer);
            }
            let place = place.expect("it was just found");
            let Some((at, _)) = older else {
                self.index.remove(key.tag(), place);
                self.shrink_index();
                continue;
            };
            self.chunks.relink(at, |links| (links.replaced, links.newer) = (Position::MAX, None));
            self.index.set(place, self.chunks.read(at).to_bits());
        }
    }

    /// Empties a chunk and retires it, unless it has a version after `checkpointed`. What is still
    /// wanted moves to another. With a `judge`, a key is wanted only if it has been read since it was
    /// last judged, and the judge keeps it.
    pub(crate) fn clean(
        &mut self,
        secret: &HashSecret,
        number: usize,
        checkpointed: Position,
        mut judge: Option<&mut dyn Judge>,
    ) {
        let Some(chunk) = self.chunks.take(number, checkpointed) else { return };
        // A panic must not free it while the index points into it.
        let chunk = ManuallyDrop::new(chunk);
        let (mut wanted, mut count) = (Vec::with_capacity(USUAL_VERSIONS), 0);
        let mut burst = Burst::new();
        for version in chunk.versions().inspect(|_| count += 1) {
            if version.links().replaced > checkpointed {
                let key = Key::new(secret, version.key());
                match version.links().newer {
                    Some(newer) => self.chunks.prefetch_links(newer, &mut burst),
                    None => self.buckets().prefetch(key.tag(), Intent::Write, &mut burst),
                }
                wanted.push(Candidate { key, version, place: None, was_read: false });
            }
        }
        burst.issue();
        // No entry moves until the index is shrunk below.
        for it in wanted.iter_mut().filter(|it| !it.version.links().is_replaced()) {
            let place = self.index.place_of(it.key.tag(), it.version.to_bits());
            it.place = Some(place);
            if let Some(judge) = &judge {
                it.was_read = self.index.take_used(place);
                judge.prefetch(it.key, it.was_read, &mut burst);
            }
        }
        burst.issue();
        if let Some(judge) = &mut judge {
            wanted.retain(|&Candidate { key, version, place, was_read }| {
                if was_read && judge.keeps(key, chunk.is_kept()) {
                    return true;
                }
                // First, so that a reader who misses the entry finds the key in the filter.
                judge.note_eviction(key, version);
                place.inspect(|place| self.index.remove(key.tag(), *place));
                // Hardly anybody reads as far back as one that has been replaced, and they can refill it.
                let newer = version.links().newer;
                newer.inspect(|newer| self.chunks.relink(*newer, |links| links.older = None));
                false
            });
        }
        let kind = if judge.is_some() || chunk.is_kept() { Kind::Kept } else { Kind::Saved };
        if wanted.len() == count && chunk.is_full() {
            return self.chunks.put_back(number, ManuallyDrop::into_inner(chunk), kind);
        }
        for Candidate { key, version: old, place, .. } in wanted {
            let (value, position) = (old.value(), old.position());
            let links = Links { older: None, ..old.links() };
            let (to, bits) =
                self.chunks.append(Version { key: key.bytes, value, position, links }, kind);
            match links.newer {
                Some(newer) => self.chunks.relink(newer, |links| links.older = Some(to)),
                None => self.index.set(place.expect("it is the newest"), bits),
            }
        }
        self.shrink_index();
        self.chunks.release(number, &chunk);
        self.retired.get_or_insert_default().chunks.push(ManuallyDrop::into_inner(chunk));
    }
}

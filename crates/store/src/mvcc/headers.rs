//! One shard's headers: an [`Index`] of each key's newest version, and the versions in [`Chunks`].
//!
//! A key's versions are linked both ways, in order of position. Nobody reads or writes before the
//! shard's checkpoint, so a version that was replaced by then is dead, and may be dropped without
//! unlinking it. That leaves links that lead nowhere, and two rules keep them from being followed:
//!
//! - `older` is followed only from a version that is after the checkpoint.
//! - A version after the checkpoint is never moved, so `newer` holds for as long as it is needed.
//!
//! A version after the checkpoint that nobody can read is unlinked now and then, and goes with its chunk.

use abreast_log::Position;
use abreast_view::HashSecret;
use abreast_view::prefetch::Intent;

use crate::key::Key;
use crate::mvcc::chunks::{Address, Chunk, Chunks, Kind, Links, Version};
use crate::mvcc::index::{Index, Place};
use crate::mvcc::prefix::Prefix;
use crate::mvcc::steps;

#[cfg(test)]
mod tests;

/// About how many versions a small chunk holds.
const USUAL_VERSIONS: usize = 64;

#[derive(Debug)]
#[repr(C)]
pub(crate) struct Headers {
    pub(crate) index: Index,
    pub(crate) chunks: Chunks,
}

/// Decides which keys stay in memory.
pub(crate) trait Judge {
    /// Is told of a key that it may soon be asked about.
    fn prefetch(&self, key: Key<'_>);
    /// Is asked about a key that has been read, and either `is_kept` or is on probation.
    fn keeps(&mut self, key: Key<'_>, is_kept: bool) -> bool;
    /// Is shown each version that goes while it is still the one that the engine has.
    fn note_eviction(&mut self, key: Key<'_>, version: Version<'_>);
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
        Self { index: Index::default(), chunks: Chunks::new(chunk_bytes) }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.index.bytes() + self.chunks.bytes()
    }

    #[inline(always)]
    fn find(&self, key: Key<'_>) -> Option<(Place, Address, Version<'_>)> {
        self.index.candidates(key.tag()).find_map(|(place, at)| {
            let version = self.chunks.read(Address(at));
            (version.key == key.bytes).then_some((place, Address(at), version))
        })
    }

    /// A key's last version, which does not count as read.
    pub(crate) fn newest(&self, key: Key<'_>) -> Option<Version<'_>> {
        self.find(key).map(|(.., version)| version)
    }

    /// The version that a reader at `position` sees, if it is here.
    #[inline]
    pub(crate) fn get(&self, key: Key<'_>, position: Position) -> Option<Version<'_>> {
        let (place, _, mut version) = self.find(key)?;
        self.index.touch(place);
        while version.links.position > position {
            steps::take(1);
            version = self.chunks.read(version.links.older?);
        }
        Some(version)
    }

    #[inline]
    fn gap(&self, key: Key<'_>, position: Position) -> Gap {
        let found = self.find(key);
        let mut gap = Gap { place: found.map(|(place, ..)| place), older: None, newer: None };
        let mut next = found.map(|(_, at, version)| (at, version.links));
        while let Some((at, links)) = next {
            steps::take(1);
            if links.position <= position {
                gap.older = Some((at, links.position));
                break;
            }
            gap.newer = Some((at, links.position));
            next = links.older.map(|at| (at, self.chunks.read(at).links));
        }
        gap
    }

    /// Adds a version, in whatever order versions arrive. Nobody reads inside its `batch`, so of
    /// that batch's versions only the last stays.
    #[inline]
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
            if outdone.value.map(<[u8]>::len) == value.map(<[u8]>::len) {
                return self.chunks.overwrite(at, position, value.unwrap_or_default());
            }
            gap.older = outdone.links.older.map(|at| (at, self.chunks.read(at).links.position));
            self.chunks.relink(at, |links| *links = Links::VOID);
        }
        self.link(key, (position, value), &gap, Kind::Written);
    }

    /// Unlinks the versions of `key` that nobody can read. A reader goes through all that are newer
    /// than its own, with the shard locked, and a hot key gains one with every batch.
    pub(crate) fn unlink_unread(&mut self, key: Key<'_>, checkpointed: Position, prefix: &Prefix) {
        let Some((_, mut kept_at, Version { links: mut kept, .. })) = self.find(key) else {
            return;
        };
        while kept.position > checkpointed
            && let Some(at) = kept.older
        {
            steps::take(1);
            let links = self.chunks.read(at).links;
            if links.position <= checkpointed
                || prefix.may_read(links.position, Some(kept.position))
            {
                (kept_at, kept) = (at, links);
                continue;
            }
            self.chunks.relink(at, |links| *links = Links::VOID);
            kept.older = links.older;
            self.chunks.relink(kept_at, |links| links.older = kept.older);
            if let Some(older) = kept.older {
                self.chunks.relink(older, |links| {
                    (links.replaced, links.newer) = (kept.position, Some(kept_at))
                });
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

    #[inline]
    fn link(
        &mut self,
        key: Key<'_>,
        (position, value): (Position, Option<&[u8]>),
        gap: &Gap,
        kind: Kind,
    ) {
        let (older, newer) = (gap.older.map(|(at, _)| at), gap.newer.map(|(at, _)| at));
        let replaced = gap.newer.map_or(Position::MAX, |(_, position)| position);
        let links = Links { position, replaced, older, newer };
        let at = self.chunks.append(Version { key: key.bytes, value, links }, kind);
        if let Some(older) = older {
            self.chunks.relink(older, |links| (links.replaced, links.newer) = (position, Some(at)));
        }
        match (newer, gap.place) {
            (Some(newer), _) => self.chunks.relink(newer, |links| links.older = Some(at)),
            (None, Some(place)) => self.index.set(place, at.0),
            (None, None) => self.index.insert(key.tag(), at.0),
        }
    }

    /// The versions that a reader at `through` sees, of those that were written `after` a position.
    pub(crate) fn written_between(
        &self,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = Version<'_>> {
        let versions = self.chunks.newer_than(after).flat_map(|n| self.chunks.get(n).versions(n));
        versions.map(|(_, version)| version).filter(move |Version { links, .. }| {
            (after < links.position && links.position <= through)
                && (links.newer.is_none() || links.replaced > through)
        })
    }

    /// Undoes everything after `position`.
    pub(crate) fn roll_back(&mut self, secret: &HashSecret, position: Position) {
        let undone = self.written_between(position, Position::MAX);
        let keys: Vec<_> = undone.map(|version| version.key.to_vec()).collect();
        for key in keys.iter().map(|key| Key::new(secret, key)) {
            let Gap { place, older, newer } = self.gap(key, position);
            let mut undone = newer.map(|(at, _)| at);
            while let Some(at) = undone {
                self.chunks
                    .relink(at, |links| undone = std::mem::replace(links, Links::VOID).newer);
            }
            let place = place.expect("it was just found");
            let Some((at, _)) = older else {
                self.index.remove(place);
                continue;
            };
            self.chunks.relink(at, |links| (links.replaced, links.newer) = (Position::MAX, None));
            self.index.set(place, at.0);
        }
    }

    /// Empties a chunk, unless it has a version after `checkpointed`, and returns it to be freed.
    /// What is still wanted moves to another. With a `judge`, a key is wanted only if it
    /// has been read since it was last judged, and the judge keeps it.
    pub(crate) fn clean(
        &mut self,
        secret: &HashSecret,
        number: usize,
        checkpointed: Position,
        mut judge: Option<&mut dyn Judge>,
    ) -> Option<Chunk> {
        let chunk = self.chunks.take(number, checkpointed)?;
        chunk.prefetch();
        let (mut wanted, mut count) = (Vec::with_capacity(USUAL_VERSIONS), 0);
        for (at, version) in chunk.versions(number).inspect(|_| count += 1) {
            if version.links.replaced > checkpointed {
                let key = Key::new(secret, version.key);
                self.index.prefetch(key.tag(), Intent::Write);
                judge.iter().for_each(|judge| judge.prefetch(key));
                wanted.push((at, key, version));
            }
        }
        wanted.retain(|&(at, key, version)| {
            let Some(judge) = &mut judge else { return true };
            // Hardly anybody reads as far back as one that has been replaced, and they can refill it.
            if let Some(newer) = version.links.newer {
                self.chunks.relink(newer, |links| links.older = None);
            } else {
                let place = self.index.place_of(key.tag(), at.0);
                let was_read = self.index.take_used(place);
                if was_read && judge.keeps(key, chunk.is_kept()) {
                    return true;
                }
                self.index.remove(place);
            }
            judge.note_eviction(key, version);
            false
        });
        let kind = if judge.is_some() || chunk.is_kept() { Kind::Kept } else { Kind::Saved };
        if wanted.len() == count && chunk.is_full() {
            self.chunks.put_back(number, chunk, kind);
            return None;
        }
        for (from, key, version) in wanted {
            let links = Links { older: None, ..version.links };
            let to = self.chunks.append(Version { links, ..version }, kind);
            match links.newer {
                Some(newer) => self.chunks.relink(newer, |links| links.older = Some(to)),
                None => self.index.set(self.index.place_of(key.tag(), from.0), to.0),
            }
        }
        self.chunks.release(number, &chunk);
        Some(chunk)
    }
}

//! The second half of a group's prefetch: members, which are found under their shards' read locks.

use abreast_view::prefetch::Likely;
use arrayvec::ArrayVec;

use super::{ExpiryOf, List, MOST_OBJECTS, Missing, Name, append, is_recent};
use crate::key::{IndexShard, Key};
use crate::mvcc::lock::ReadGuard;
use crate::mvcc::memory::Memory;
use crate::mvcc::rows;
use crate::mvcc::shard::Shard;
use crate::mvcc::trail::{Goal, Trails};
use crate::{Shared, expiry};

/// Room for that many fields of the usual size.
const FIELD_BYTES: usize = 48 * MOST_OBJECTS;

/// What a guess at a member rests on.
#[derive(Clone, Copy)]
pub(super) struct Guess {
    pub(super) is_written: bool,
    /// If not, its key may well have no members.
    pub(super) has_seen_header: bool,
}

/// What is fetched under a shard's lock.
enum Wanted {
    /// A page, and the field that will be read there, if any.
    Page(Goal, Option<Name>, Guess),
    /// The pages of the expiry index that change when a key is given a deadline.
    IndexPages(ExpiryOf),
}

type Locked<'l> = (ReadGuard<'l, Shard>, &'l [(Key<'l>, Wanted)]);

/// What does not fit is left out.
pub(super) struct Members<'a> {
    of_usual_keys: List<(Key<'a>, Wanted)>,
    /// A key that comes up often is in a cache already, and its shard is wanted by others. Its
    /// members may be anywhere, so they are fetched, but with that shard held for no others.
    of_busy_keys: List<(Key<'a>, Wanted)>,
    fields: ArrayVec<u8, FIELD_BYTES>,
    /// The hash of the key of the last one that was added, and whether that key is busy.
    last_key: (u64, bool),
}

impl<'a> Members<'a> {
    #[inline(always)]
    pub(super) fn new() -> Self {
        Self {
            of_usual_keys: List::new(),
            of_busy_keys: List::new(),
            fields: ArrayVec::new(),
            last_key: (0, false),
        }
    }

    pub(super) fn add(&mut self, memory: &Memory, key: Key<'a>, likely: Likely, guess: Guess) {
        let (Likely::Member(field) | Likely::Place(field)) = likely;
        if self.last_key.0 != key.hash {
            self.last_key = (key.hash, is_recent(!key.hash));
            if !self.last_key.1 {
                memory.prefetch_whole(key.shard());
            }
        }
        let (is_busy, head) = (self.last_key.1, rows::head(field));
        if is_busy && is_recent(key.hash ^ head.rotate_left(32)) {
            return;
        }
        let goal = if guess.is_written { Goal::Insert(head) } else { Goal::Member(head) };
        let is_read = matches!(likely, Likely::Member(_));
        let field = if is_read { append(&mut self.fields, field) } else { None };
        let list = if is_busy { &mut self.of_busy_keys } else { &mut self.of_usual_keys };
        _ = list.try_push((key, Wanted::Page(goal, field, guess)));
    }

    /// Adds what changes when the keys with these hashes are given deadlines.
    #[inline]
    pub(super) fn add_index_pages(&mut self, keys: &[(u64, ExpiryOf)]) {
        for &(hash, expiry_of) in keys {
            let key = Key { bytes: &[], hash };
            _ = self.of_usual_keys.try_push((key, Wanted::IndexPages(expiry_of)));
        }
    }

    /// Fetches them, and adds to `missing` those that will have to be looked up in the engine.
    #[inline]
    pub(super) fn fetch<'s>(&'s self, store: &Shared, missing: &mut Missing<'s>) {
        for members in [&self.of_usual_keys, &self.of_busy_keys] {
            if !members.is_empty() {
                self.fetch_together(store, members, missing);
            }
        }
    }

    /// It leaves out the members whose shards are taken.
    #[inline(never)]
    fn fetch_together<'s>(
        &'s self,
        store: &Shared,
        members: &'s [(Key<'s>, Wanted)],
        missing: &mut Missing<'s>,
    ) {
        let mut locked = List::new();
        for of_one_key in members.chunk_by(|a, b| a.0.hash == b.0.hash) {
            if let Some(shard) = store.memory.try_read(of_one_key[0].0.shard()) {
                locked.push((shard, of_one_key));
            }
        }
        let mut trails = Trails::new();
        begin_trails(store, &locked, &mut trails);
        trails.finish();
        if !trails.may_miss {
            return;
        }
        for (shard, members) in &locked {
            for (key, wanted) in *members {
                let Wanted::Page(_, Some(field), guess) = wanted else { continue };
                let field = &self.fields[field.start.into()..field.end.into()];
                let has_members = guess.has_seen_header || shard.collections.find(*key).is_some();
                if has_members && shard.is_likely_to_miss(*key, field) {
                    _ = missing.try_push(((*key).into(), field));
                }
            }
        }
    }
}

fn begin_trails<'l>(store: &Shared, locked: &'l [Locked<'_>], trails: &mut Trails<'l>) {
    for (shard, members) in locked {
        for (key, wanted) in *members {
            match *wanted {
                Wanted::Page(goal, ..) => trails.add(shard, key.tag(), goal),
                Wanted::IndexPages(expiry_of) => {
                    let old = shard.headers.likely(key.tag()).and_then(|it| expiry_of(it.value()?));
                    let hash = store.expiry_bounds.key_hash(IndexShard(key.shard()));
                    let index = Key { hash, ..*key }.tag();
                    let pages = expiry::likely_goals(key.hash, old);
                    pages.for_each(|goal| trails.add(shard, index, goal));
                }
            }
        }
    }
    trails.burst.issue();
}

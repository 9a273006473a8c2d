//! `WATCH`, and the keys that a connection watches.

use std::collections::HashMap;
use std::hash::BuildHasher;

use abreast_commands::{Context, Key, stored_key};
use abreast_log::Position;
use abreast_resp::Reply;
use abreast_store::{LockSet, Store, Versioned};
use abreast_view::{Database, HEADER, Interrupted, Space};

use crate::exec::Job;

/// What a `WATCH` saw of a key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seen {
    pub(crate) position: Position,
    /// Expiry and `FLUSHALL` end a key without writing to it, so this is compared as well.
    pub(crate) life: Life,
    pub(crate) location: Location,
}

/// Where a database's keys are, and how often it has moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    space: Space,
    moves: u32,
}

impl Location {
    fn of(view: &mut dyn Versioned, database: Database) -> Result<Self, Interrupted> {
        let catalog = view.catalog()?;
        Ok(Self { space: catalog.space(database), moves: catalog.moves(database) })
    }

    fn key<'a>(self, name: &'a [u8], context: &Context) -> Key<'a> {
        Key::new(name, &Context { space: self.space, ..*context })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Life {
    Absent,
    Alive,
    /// Past its deadline, and not yet deleted.
    Expired,
}

impl Seen {
    fn has_changed(
        self,
        view: &mut dyn Versioned,
        (database, name): &WatchedKey,
        context: &Context,
    ) -> Result<bool, Interrupted> {
        // As in Redis, a flush or a swap changes a key that exists before it or after it.
        let location = Location::of(view, *database)?;
        if location != self.location {
            let key = &location.key(name, context);
            view.declare(key.hashed())?;
            let has_changed = match (self.life, life(view, key)?) {
                // What it was between two moves is not known.
                _ if location.moves.wrapping_sub(self.location.moves) > 1 => true,
                (Life::Alive, _) | (_, Life::Alive) => true,
                (_, Life::Absent) => view.came_and_went(key.hashed().bytes(), self.position)?,
                (_, Life::Expired) => view.changed_since(key.hashed().bytes(), self.position)?,
            };
            if has_changed {
                return Ok(true);
            }
        }
        let key = &self.location.key(name, context);
        let stored = key.hashed().bytes();
        Ok(match (self.life, life(view, key)?) {
            // Sweeping away what was watched is a write, but no change.
            (Life::Expired, Life::Absent) => view.came_and_went(stored, self.position)?,
            (then, now) => now != then || view.changed_since(stored, self.position)?,
        })
    }
}

/// How many different refusals of `WATCH` a connection remembers. The budget does not count them.
const MAX_REFUSED_WATCHES: usize = 64;

type WatchedKey = (Database, Vec<u8>);

/// The keys that a connection watches.
#[derive(Debug, Default)]
pub(crate) struct Watched {
    pub(super) keys: HashMap<WatchedKey, Seen>,
    size: usize,
    /// For each `WATCH` that was refused and has not succeeded since, the hash of its keys.
    /// There may have been no room for the keys themselves.
    refused: Vec<u64>,
    /// A refusal did not fit in `refused`, so no later success can make up for it.
    has_untold_refusal: bool,
}

impl Watched {
    /// The memory that watching `key` takes, in a table that may be half empty.
    pub(crate) fn size_of(key: &[u8]) -> usize {
        2 * size_of::<(WatchedKey, Seen)>() + key.len()
    }

    /// Watches a key, unless it is watched already.
    pub(crate) fn add(&mut self, database: Database, key: &[u8], seen: Seen) {
        self.keys.entry((database, key.to_vec())).or_insert_with(|| {
            self.size += Self::size_of(key);
            seen
        });
    }

    /// Notes how a `WATCH` of `keys` was answered.
    pub(crate) fn note_answer(&mut self, keys: &[&[u8]], succeeded: bool) {
        if succeeded && self.refused.is_empty() {
            return;
        }
        let hash = self.keys.hasher().hash_one(keys);
        self.refused.retain(|&it| it != hash);
        match succeeded {
            true => {}
            false if self.refused.len() < MAX_REFUSED_WATCHES => self.refused.push(hash),
            false => self.has_untold_refusal = true,
        }
    }

    /// Whether the client asked to watch keys that are not watched.
    pub(crate) fn is_incomplete(&self) -> bool {
        !self.refused.is_empty() || self.has_untold_refusal
    }

    /// Each key's name, and `context` with the space in which that key was watched.
    pub(crate) fn keys(&self, context: &Context) -> impl Iterator<Item = (&[u8], Context)> {
        let keys = self.keys.iter();
        keys.map(|((_, name), seen)| {
            (&name[..], Context { space: seen.location.space, ..*context })
        })
    }

    pub(super) fn stored_keys(&self, context: &Context, mut visit: impl FnMut(&[u8])) {
        self.keys(context).for_each(|(name, context)| visit(&stored_key(name, &context)));
    }

    /// Whether `EXEC` must fail. Its [stored keys](Self::stored_keys) must have been declared.
    #[inline]
    pub(super) fn has_changed(
        &self,
        view: &mut dyn Versioned,
        context: &Context,
    ) -> Result<bool, Interrupted> {
        for (key, seen) in &self.keys {
            if seen.has_changed(view, key, context)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The memory that it takes.
    pub(crate) fn size(&self) -> usize {
        self.size
    }

    pub(crate) fn clear(&mut self) {
        if !self.keys.is_empty() || self.is_incomplete() {
            *self = Self::default();
        }
    }
}

fn life(view: &mut dyn Versioned, key: &Key<'_>) -> Result<Life, Interrupted> {
    Ok(match abreast_commands::deadline(view, key.clone())? {
        Some(deadline) if view.has_passed(deadline) => Life::Expired,
        None if !view.read(key.hashed(), HEADER, &mut |_| {})? => Life::Absent,
        _ => Life::Alive,
    })
}

/// `WATCH`: looks at some keys, at the position that the client's next read will at least see.
pub(crate) struct Watch<'a> {
    pub(crate) keys: &'a [&'a [u8]],
    pub(crate) context: &'a Context,
}

impl Job for Watch<'_> {
    /// Where it looked, and what it found of each key.
    type Effect = (Location, Vec<Life>);

    fn writes(&self) -> bool {
        false
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.keys(&mut |key| lock_set.add(key));
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.keys.iter().for_each(|key| visit(&stored_key(key, self.context)));
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Result<Self::Effect, Interrupted> {
        // Of a key that it lacks, the table cannot always tell that it has not changed.
        view.read_ahead();
        let location = Location::of(view, self.context.database)?;
        let look_at = |name: &&[u8]| {
            let key = location.key(name, self.context);
            if location.space != self.context.space {
                view.declare(key.hashed())?;
            }
            life(view, &key)
        };
        let lives = self.keys.iter().map(look_at).collect::<Result<_, _>>()?;
        reply.ok();
        Ok((location, lives))
    }
}

//! `WATCH`, and the keys that a connection watches.
//!
//! `EXEC` may return nil although no watched key changed. That can happen if the node has evicted
//! from its cache since the `WATCH`, and a watched key is absent or was partly evicted.

use std::collections::HashMap;
use std::hash::BuildHasher;

use abreast_commands::{Context, Key, has_lost_field_since, stored_key};
use abreast_log::Position;
use abreast_resp::Reply;
use abreast_store::{LockSet, Store, Versioned};
use abreast_view::{Database, HEADER, Interrupted, Space};

use crate::exec::{Attempt, Job};

/// What a `WATCH` saw of a key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seen {
    pub(crate) position: Position,
    /// The time by which it judged deadlines.
    pub(crate) time_ms: u64,
    /// Expiry and `FLUSHALL` end a key without writing to it, so this is compared as well.
    pub(crate) life: Life,
    pub(crate) location: Location,
}

/// Where a database's keys are, and how often it has moved.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Location {
    space: Space,
    moves: u32,
    /// Another database has this one's home, to which a swap would then bring it as a wipe does.
    is_home_taken: bool,
}

impl Location {
    fn of(view: &mut dyn Versioned, database: Database) -> Result<Self, Interrupted> {
        let catalog = view.catalog()?;
        let is_home_taken = catalog.database_of(database.home()).is_some_and(|it| it != database);
        Ok(Self { space: catalog.space(database), moves: catalog.moves(database), is_home_taken })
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
        let has_moved = match location.moves.wrapping_sub(self.location.moves) {
            0 => false,
            1 => {
                self.life == Life::Alive
                    || self.may_have_lived(view, *database, &location.key(name, context))?
            }
            // What it was between two moves is not known.
            _ => true,
        };
        if has_moved {
            return Ok(true);
        }
        let key = &self.location.key(name, context);
        let stored = key.hashed().bytes();
        Ok(match (self.life, life(view, key)?) {
            // Sweeping away what was watched is a write, but no change.
            (Life::Expired, Life::Absent) => view.came_and_went(stored, self.position)?,
            (Life::Alive, Life::Alive) => {
                view.changed_since(stored, self.position)?
                    || has_lost_field_since(view, key.clone(), self.time_ms)?
            }
            (then, now) => now != then || view.changed_since(stored, self.position)?,
        })
    }

    /// Whether `key`, in the space that its `database` has moved to, may have been alive at any time
    /// since that move. It may have been written long before, in another database, so what counts
    /// is whether it can have ended since: by a write, by its deadline or by a wipe.
    fn may_have_lived(
        self,
        view: &mut dyn Versioned,
        database: Database,
        key: &Key<'_>,
    ) -> Result<bool, Interrupted> {
        view.declare(key.hashed())?;
        let stored = key.hashed().bytes();
        let moved_at = view.first_move_after(self.position, (database, self.location.moves));
        let before_move = moved_at.map_or(self.position, |it| Position(it.0 - 1));
        Ok(life(view, key)? == Life::Alive
            || view.changed_since(stored, before_move)?
            || abreast_commands::deadline(view, key.clone())?.is_some_and(|ms| ms > self.time_ms)
            // A wipe leaves every database at home, so after any other swap it is a second move.
            || self.location.is_home_taken && view.cleared_since(stored, moved_at.unwrap_or(self.position))?)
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

    /// Notes how a `WATCH` of `keys` in `database` was answered.
    pub(crate) fn note_answer<'a>(
        &mut self,
        database: Database,
        keys: impl Iterator<Item = &'a [u8]>,
        succeeded: bool,
    ) {
        if succeeded && self.refused.is_empty() {
            return;
        }
        let hash =
            keys.fold(0, |hash: u64, key| self.keys.hasher().hash_one((hash, database, key)));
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

    /// Whether it is as if there had been no `WATCH`.
    #[inline]
    pub(crate) fn is_unused(&self) -> bool {
        self.keys.is_empty() && !self.is_incomplete()
    }

    pub(crate) fn clear(&mut self) {
        if !self.is_unused() {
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
    /// Where and when it looked, and what it found of each key.
    type Effect = (Location, u64, Vec<Life>);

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
        _: &mut Attempt,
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
        Ok((location, view.expiry_time_ms(), lives))
    }
}

#[cfg(test)]
mod tests {
    use abreast_cluster::ClockTrust;
    use abreast_log::{Epoch, Point, Sequencer};
    use abreast_resp::Protocol;
    use abreast_store::{IoMode, Options};

    use super::*;
    use crate::exec::jobs::Single;
    use crate::exec::{Limits, Outcome, transact};

    #[test]
    fn a_key_that_is_swapped_in_and_expires_is_a_change_unless_it_had_expired_before() {
        for (watched_ms, is_change) in [(1050, true), (1150, false)] {
            let dir = tempfile::tempdir().unwrap();
            let store =
                Store::open(dir.path(), Options::with_public_secret(64 << 20), |_| {}).unwrap();
            let (sequencer, context) =
                (Sequencer::new(store.readable(), Epoch(1)), &Context::PUBLIC);
            let write = |request: &str, now_ms: u64| {
                let words = Vec::from_iter(request.split(' ').map(str::as_bytes));
                let (job, mut out) = (Single::of(&words), Vec::new());
                let limits = Limits { disks: None, clock: ClockTrust::held_back_from(0) };
                let reply = &mut Reply::new(&mut out, Protocol::Resp2);
                let outcome =
                    transact(&job, &store, &sequencer, || now_ms, IoMode::Blocking, limits, reply);
                assert!(matches!(outcome, Ok(Outcome::Tentative(..))), "{request}");
                sequencer.seal(Point::Plain).iter().for_each(|it| store.publish(it.header()));
            };
            write("SET job 1 PX 100", 1000);
            write("MOVE job 1", 1000);
            write("SET other 1", watched_ms);

            let (view, mut out) = (&mut store.snapshot(IoMode::Blocking), Vec::new());
            let reply = &mut Reply::new(&mut out, Protocol::Resp2);
            let (location, time_ms, lives) = Watch { keys: &[b"job"], context }
                .run(view, reply, &mut Default::default())
                .unwrap();
            let seen = Seen { position: view.end().position, time_ms, life: lives[0], location };
            write("SWAPDB 0 1", watched_ms);
            write("SET other 2", 1200);
            let (view, key) =
                (&mut store.snapshot(IoMode::Blocking), (Database::ZERO, b"job".into()));
            assert_eq!(seen.has_changed(view, &key, context), Ok(is_change));
        }
    }
}

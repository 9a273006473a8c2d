//! How many keys each space has.
//!
//! The log's totals are those of all spaces together. The counts of each space but 0 are members of
//! the shards' [reserved keys](crate::expiry), at the far end of the expiry index. A transaction that
//! has locked a key has therefore locked its count, and writes both in one record. Space 0 has what
//! is left of the totals, so its keys cost nothing more.
//!
//! A slow transaction runs with no locks, and others may change a count meanwhile. So it keeps its own
//! changes, and *settles* them just before it commits, by adding them to the newest counts.
//!
//! | key | field | value |
//! | --- | --- | --- |
//! | `0xff`, the shard's number | eight bytes of `0xff`, `0xfe`, the tag, 0, the space's number in four bytes | two varints: keys, and keys with deadlines |
//!
//! A space that has no keys in a shard has no member there.
//!
//! Adding up 4,096 shards takes milliseconds. So snapshots share their [last sum](LastSum) and a
//! [copy of the counts](super::count_cache), and the primary keeps a [running sum](NewestSum) for transactions.

use std::collections::BTreeMap;
use std::ops::Bound::Included;
use std::ops::ControlFlow;

use abreast_log::{Position, Sequencer, varint};
use abreast_view::{
    Borrower, Catalog, Database, Direction, HashSecret, HashedKey, Interrupted, SPACE_MARKER,
    Space, SpaceTotals, Totals, View,
};
use parking_lot::Mutex;

use crate::IoMode;
use crate::key::{Cursor, IndexShard, SHARDS, first_hash, shard_of};

/// It reads as an entry of the expiry index that is never due, for a key with the prefix of space 0.
/// No key has that prefix, so it is never a real entry.
fn field(secret: &HashSecret, space: Space) -> [u8; 22] {
    let mut field = [0xff; 22];
    (field[8], field[17]) = (SPACE_MARKER, 0);
    field[9..17].copy_from_slice(&secret.database_tag());
    field[18..].copy_from_slice(&space.0.to_be_bytes());
    field
}

/// Whether a member of the expiry index is a count, and not a key's entry.
pub(crate) fn is_count(secret: &HashSecret, member: &[u8]) -> bool {
    member.starts_with(&field(secret, Space::ZERO)[..18])
}

fn decode(mut value: &[u8]) -> Totals {
    let mut next = || varint::take(&mut value).expect("a count is two varints") as i64;
    Totals { keys: next(), expiring: next() }
}

/// A space whose counts come to zero is left out.
pub(super) fn add(sums: &mut SpaceTotals, space: Space, change: Totals) {
    let sum = sums.entry(space).or_default();
    *sum = *sum + change;
    if *sum == Totals::default() {
        sums.remove(&space);
    }
}

/// Gives space 0 what the other `sums` leave of the `totals`.
pub(crate) fn with_space_zero(mut sums: SpaceTotals, totals: Totals) -> SpaceTotals {
    let rest = sums
        .values()
        .fold(totals, |rest, it| rest + Totals { keys: -it.keys, expiring: -it.expiring });
    add(&mut sums, Space::ZERO, rest);
    sums
}

/// What a transaction has yet to add to the counts, by shard and space.
#[derive(Default)]
pub(crate) struct Uncounted(BTreeMap<(usize, Space), Totals>);

impl Uncounted {
    pub(crate) const NONE: Self = Self(BTreeMap::new());

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, shard: usize, space: Space, change: Totals) {
        let sum = self.0.entry((shard, space)).or_default();
        *sum = *sum + change;
    }

    /// Adds it to `sums`.
    pub(crate) fn add_to(&self, sums: &mut SpaceTotals) {
        self.0.iter().for_each(|((_, space), change)| add(sums, *space, *change));
    }

    /// Adds its shards to a sorted list.
    pub(crate) fn add_shards_to(&self, shards: &mut Vec<usize>) {
        for (shard, _) in self.0.keys() {
            if let Err(place) = shards.binary_search(shard) {
                shards.insert(place, *shard);
            }
        }
    }

    /// Moves all of `other` here.
    pub(crate) fn absorb(&mut self, other: Self) {
        other.0.into_iter().for_each(|((shard, space), change)| self.add(shard, space, change));
    }

    /// Shows `visit` the key of each of its counts.
    pub(crate) fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.0.keys().for_each(|(shard, _)| visit(&IndexShard(*shard).key()));
    }

    /// Writes the new counts, given how to `read` the old.
    pub(crate) fn save<V: View>(&self, view: &mut V, read: Read<V>) -> Result<(), Interrupted> {
        if !view.catalog()?.has_prefixed_keys {
            let mut catalog = view.catalog()?.clone();
            catalog.has_prefixed_keys = true;
            view.set_catalog(catalog)?;
        }
        let mut value = Vec::new();
        for (&(shard, space), &(mut sum)) in &self.0 {
            let (key, field) = (IndexShard(shard).key(), field(view.hash_secret(), space));
            let key = HashedKey::new(view.hash_secret(), &key);
            read(view, key, &field, &mut |old| sum = sum + decode(old))?;
            value.clear();
            [sum.keys, sum.expiring].into_iter().for_each(|it| varint::put(&mut value, it as u64));
            if sum.keys == 0 { view.erase(key, &field) } else { view.write(key, &field, &[&value]) }
        }
        Ok(())
    }
}

/// As [`read`](abreast_view::Objects::read).
type Read<V> = fn(&mut V, HashedKey<'_>, &[u8], &mut Borrower<'_>) -> Result<bool, Interrupted>;

/// Whether any shard may have a count.
pub(super) fn has_counts(view: &mut dyn View) -> Result<bool, Interrupted> {
    Ok(view.catalog()?.has_prefixed_keys && view.totals().keys > 0)
}

/// As [`space_totals`](abreast_view::Keyspace::space_totals). If any key has a prefix it reads every shard, which takes a thread.
pub(crate) fn sum(view: &mut dyn View, io_mode: IoMode) -> Result<SpaceTotals, Interrupted> {
    let (mut sums, totals) = (SpaceTotals::new(), view.totals());
    let shards = match has_counts(view)? {
        true if io_mode == IoMode::NonBlocking => return Err(Interrupted::TooMuchWork),
        true => SHARDS,
        false => 0,
    };
    for shard in 0..shards {
        read_shard(view, shard, |space, count| add(&mut sums, space, count))?;
    }
    Ok(with_space_zero(sums, totals))
}

/// As [`skip_to_spaces`](abreast_view::Keyspace::skip_to_spaces).
pub(crate) fn skip_to(
    view: &mut dyn View,
    spaces: &[Space],
    cursor: u64,
) -> Result<Option<u64>, Interrupted> {
    if spaces.first() == Some(&Space::ZERO) {
        return Ok(Some(cursor));
    }
    // Asking for the totals also makes a transaction depend on every key, as this answer does.
    if view.totals().keys == 0 || !view.catalog()?.has_prefixed_keys {
        return Ok(None);
    }
    for shard in shard_of(Cursor::of(cursor).hashes().start)..SHARDS {
        let mut has_any = false;
        read_shard(view, shard, |space, _| has_any |= spaces.binary_search(&space).is_ok())?;
        if has_any {
            return Ok(Some(cursor.max(Cursor::of(first_hash(shard)).hashes().start)));
        }
    }
    Ok(None)
}

/// Shows `visit` each count of one shard.
pub(super) fn read_shard(
    view: &mut dyn View,
    shard: usize,
    mut visit: impl FnMut(Space, Totals),
) -> Result<(), Interrupted> {
    let key = IndexShard(shard).key();
    let key = HashedKey::new(view.hash_secret(), &key);
    let [first, last] = [0, u32::MAX].map(|number| field(view.hash_secret(), Space(number)));
    let range = (Included(&first[..]), Included(&last[..]));
    view.read_members(key, range, Direction::Forward, &mut |field, value| {
        let number = field.last_chunk().expect("a count's field ends with its space");
        visit(Space(u32::from_be_bytes(*number)), decode(value));
        ControlFlow::Continue(())
    })
}

/// The newest [`sum`] that a snapshot has made, with its position.
#[derive(Default)]
pub(crate) struct LastSum(Mutex<(Position, SpaceTotals)>);

impl LastSum {
    /// The sum, if it is from `position`. With None, wherever it is from.
    pub(crate) fn get(&self, position: Option<Position>) -> Option<SpaceTotals> {
        let last = self.0.lock();
        position.is_none_or(|position| position == last.0).then(|| last.1.clone())
    }

    /// The sum, after a transaction's `own` changes to the spaces but 0, and its `change` to the totals.
    pub(crate) fn with(&self, own: &SpaceTotals, change: Totals) -> SpaceTotals {
        let mut sums = self.0.lock().1.clone();
        for (space, change) in with_space_zero(own.clone(), change) {
            add(&mut sums, space, change);
        }
        sums
    }

    pub(crate) fn offer(&self, position: Position, sums: &SpaceTotals) {
        let mut last = self.0.lock();
        if last.0 < position {
            *last = (position, sums.clone());
        }
    }
}

/// On the primary, the counts of all spaces but 0 as of the newest record, once they are known.
#[derive(Default)]
pub(crate) struct NewestSum(Mutex<Option<Sums>>);

#[derive(Clone, Default)]
struct Sums {
    by_space: SpaceTotals,
    /// Of all those spaces together.
    keys: i64,
}

impl Sums {
    /// Adds `changes`, times `sign`.
    fn add(&mut self, changes: &SpaceTotals, sign: i64) {
        for (space, Totals { keys, expiring }) in changes.range(Space(1)..) {
            add(
                &mut self.by_space,
                *space,
                Totals { keys: sign * keys, expiring: sign * expiring },
            );
            self.keys += sign * keys;
        }
    }
}

impl NewestSum {
    /// The [`sum`] for a transaction that has made these changes of its `own`, and sees these `totals`.
    pub(crate) fn get(&self, own: &SpaceTotals, totals: Totals) -> Option<SpaceTotals> {
        let mut sums = self.0.lock().clone()?;
        sums.add(own, 1);
        Some(with_space_zero(sums.by_space, totals))
    }

    /// As [`spare_space`](abreast_view::Writes::spare_space), for such a transaction.
    pub(crate) fn spare_space(
        &self,
        (own, totals): (&SpaceTotals, Totals),
        catalog: &Catalog,
        database: Database,
    ) -> Option<Space> {
        let sums = self.0.lock();
        let sums = sums.as_ref()?;
        let keys_in = |counts: &SpaceTotals, space| counts.get(&space).map_or(0, |it| it.keys);
        let has_keys = |space| match space {
            Space::ZERO => totals.keys != own.values().fold(sums.keys, |sum, it| sum + it.keys),
            _ => keys_in(&sums.by_space, space) + keys_in(own, space) != 0,
        };
        // If no other database has keys, a wipe frees the disk at once. And space 0 is the cheapest to use.
        let mut others = Database::all().filter(|other| *other != database);
        let is_worth_moving = others.any(|other| has_keys(catalog.space(other)))
            && (catalog.space(database) != Space::ZERO || has_keys(Space::ZERO));
        is_worth_moving.then(|| catalog.spare_space(database, has_keys))
    }

    /// Starts from a [`sum`] of the newest versions, which includes the transaction's `own` changes.
    /// No other transaction may be able to commit.
    pub(crate) fn start(&self, sum: &SpaceTotals, own: &SpaceTotals, sequencer: &Sequencer) {
        let mut known = self.0.lock();
        if !sequencer.is_closed() {
            let sums = known.insert(Sums::default());
            sums.add(sum, 1);
            sums.add(own, -1);
        }
    }

    /// Adds the changes of a transaction that has its position, and still has its locks.
    #[inline]
    pub(crate) fn commit(&self, own: &SpaceTotals, has_wiped: bool) {
        if has_wiped {
            self.0.lock().insert(Sums::default()).add(own, 1);
        } else if !own.is_empty()
            && let Some(sums) = &mut *self.0.lock()
        {
            sums.add(own, 1);
        }
    }

    /// Replay does not keep it, so a node that becomes primary must call this.
    pub(crate) fn forget(&self) {
        *self.0.lock() = None;
    }
}

//! The members of a spilled map, in the order of their hashes, and *incremental rehashing*.
//!
//! A deleted member leaves a tombstone, which a scan has to step over until a checkpoint and a
//! compaction have dropped it. A set of ten that a million members have passed through would take
//! a million steps to list, or to draw from. So fields start with a *generation*, and once the
//! deleted members far outnumber the living, those move to the next generation, whose range of
//! fields is clean. The tombstones stay behind, where no scan goes.
//!
//! As in Redis's hash tables, the move is spread over later commands. It goes in the order of
//! hashes, and the header says how far it has come, so a member is still found with one lookup:
//!
//! ```text
//! hashes          0 ................ moved_below ................ 2^31
//! live members    in generation + 1  |  in generation
//! ```
//!
//! It costs one move for [`DEAD_A_MEMBER`] deletions. Left out: a member of more than
//! [`MOST_MOVED_BYTES`] is never moved, and the rehashing waits at it.

use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use abreast_budget::Charge;
use abreast_view::{Direction, HashSecret, HashedKey, Interrupted, View};

use super::Rows;
use super::field::{Field, HASH_END, hashed_field, split_hashed_field};
use super::long_members::{self, Joiner, is_long, is_stand_in, stand_in};
use crate::failure::Outcome;
use crate::limits::{MOST_MOVED_BYTES, sizes};

/// Rehashing starts when there are this many tombstones for each member.
const DEAD_A_MEMBER: u64 = 8;
/// From then on, this many members are moved for each deletion.
const MOVES_A_DELETION: usize = 4;

pub(super) fn hash_of(secret: &HashSecret, member: &[u8]) -> u32 {
    secret.hash_member(member) as u32 % HASH_END
}

/// Where a map's members are. This much is in its header.
#[derive(Clone, Copy, Default)]
pub(super) struct Hashed {
    pub(super) generation: u64,
    /// Members with lower hashes are in the next generation. Zero unless rehashing has started.
    pub(super) moved_below: u32,
    /// The deletions since the last rehashing ended.
    pub(super) dead: u64,
}

/// The field of the object that holds a member's value.
#[inline(always)]
fn value_field(generation: u64, hash: u32, member: &[u8]) -> Field {
    if is_long(member) {
        return hashed_field(generation, hash, &stand_in(member));
    }
    hashed_field(generation, hash, member)
}

/// Sets the value of a member that has this [field](Hashed::field).
#[inline(always)]
pub(super) fn put_row(
    view: &mut dyn View,
    key: HashedKey<'_>,
    field: &[u8],
    (member, value): (&[u8], &[u8]),
) {
    if is_long(member) {
        long_members::put_pieces(view, key, field, member);
    }
    view.write(key, field, &[value]);
}

#[inline(always)]
fn delete_row(view: &mut dyn View, key: HashedKey<'_>, field: &[u8], member: &[u8]) {
    if is_long(member) {
        long_members::delete_pieces(view, key, field, member);
    }
    view.erase(key, field);
}

impl Hashed {
    #[inline(always)]
    pub(super) fn field(&self, secret: &HashSecret, member: &[u8]) -> Field {
        let hash = hash_of(secret, member);
        value_field(self.generation + u64::from(hash < self.moved_below), hash, member)
    }

    /// Visits the hash, the member and the value of each row whose hash is among `hashes`.
    pub(super) fn scan(
        &self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        hashes: Range<u32>,
        mut visit: impl FnMut(u32, &[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Interrupted> {
        let (mut flow, mut joiner, mut joined) = (Continue(()), Joiner::default(), Ok(()));
        for (generation, hashes) in [
            (self.generation + 1, hashes.start..hashes.end.min(self.moved_below)),
            (self.generation, hashes.start.max(self.moved_below)..hashes.end),
        ] {
            if hashes.is_empty() || flow.is_break() {
                continue;
            }
            let [start, end] = [hashes.start, hashes.end].map(|h| hashed_field(generation, h, &[]));
            let range = (Included(&start[..]), Excluded(&end[..]));
            view.read_members(key, range, Direction::Forward, &mut |field, value| {
                let (hash, name) = split_hashed_field(field, start.len());
                let member =
                    if is_stand_in(name) { joiner.add(name, value) } else { Ok(Some(name)) };
                match member {
                    Ok(Some(member)) => flow = visit(hash, member, value),
                    Ok(None) => {}
                    Err(why) => (flow, joined) = (Break(()), Err(why)),
                }
                flow
            })?;
        }
        Ok(joined?)
    }

    /// The same for about `count` rows. Returns the hash of the next, or 0 at the end.
    pub(super) fn scan_page(
        &self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        (hashes, count): (Range<u32>, usize),
        mut visit: impl FnMut(u32, &[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<u32, Interrupted> {
        let (mut seen, mut last, mut next) = (0, 0, 0);
        self.scan(view, key, hashes, |hash, member, value| {
            if seen >= count && hash != last {
                next = hash;
                return Break(());
            }
            (seen, last) = (seen + 1, hash);
            visit(hash, member, value)
        })?;
        Ok(next)
    }

    /// Writes distinct `rows` to a new map, in the order of their fields.
    pub(super) fn put_all(&self, view: &mut dyn View, key: HashedKey<'_>, rows: &Rows) -> Outcome {
        let (mut order, mut charge, secret) = (Vec::new(), Charge::default(), *view.hash_secret());
        charge.reserve(&mut order, rows.len())?;
        order.extend(rows.members().map(|member| hash_of(&secret, member)).zip(0_u32..));
        order.sort_unstable_by_key(|(hash, _)| *hash);
        for (hash, place) in order {
            abreast_budget::step()?;
            let row = rows.get(place as usize);
            put_row(view, key, &value_field(self.generation, hash, row.0), row);
        }
        Ok(())
    }

    /// Deletes a member that is present, which leaves `len` of them.
    pub(super) fn delete(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        member: &[u8],
        len: usize,
    ) -> Outcome {
        let field = self.field(view.hash_secret(), member);
        delete_row(view, key, &field, member);
        self.dead += 1;
        let step = sizes().rehash_step;
        let is_due = self.dead >= DEAD_A_MEMBER * len as u64 + 4 * step as u64;
        if (is_due || self.moved_below > 0) && self.dead.is_multiple_of(step as u64) {
            self.rehash(view, key, step * MOVES_A_DELETION)?;
        }
        Ok(())
    }

    /// Moves about `count` more members to the next generation.
    fn rehash(&mut self, view: &mut dyn View, key: HashedKey<'_>, count: usize) -> Outcome {
        let (mut rows, mut bytes, mut last, mut end) = (Rows::default(), 0, None, HASH_END);
        let mut pushed = Ok(());
        self.scan(view, key, self.moved_below..HASH_END, |hash, member, value| {
            bytes += member.len() + value.len();
            if bytes > MOST_MOVED_BYTES || rows.len() >= count && last != Some(hash) {
                end = hash;
                return Break(());
            }
            (last, pushed) = (Some(hash), rows.push(member, value));
            if pushed.is_ok() { Continue(()) } else { Break(()) }
        })?;
        pushed?;
        for (member, value) in rows.iter() {
            // Members that share a hash move together or not at all.
            let hash = hash_of(view.hash_secret(), member);
            if hash < end {
                delete_row(view, key, &value_field(self.generation, hash, member), member);
                put_row(
                    view,
                    key,
                    &value_field(self.generation + 1, hash, member),
                    (member, value),
                );
            }
        }
        self.moved_below = end;
        if end == HASH_END {
            *self = Self { generation: self.generation + 1, ..Self::default() };
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use abreast_view::{ByName, MapView, Objects};

    use super::*;

    /// A step that runs out of bytes between them must leave both behind.
    #[test]
    fn members_that_share_a_hash_are_still_found_after_a_step_of_rehashing() {
        let (mut view, mut seen) = (MapView::default(), HashMap::new());
        let secret = *view.hash_secret();
        let twins = (0_u32..)
            .map(u32::to_be_bytes)
            .find_map(|member| Some([seen.insert(hash_of(&secret, &member), member)?, member]))
            .unwrap();
        let mut hashed = Hashed::default();
        for member in twins {
            view.put(b"key", &hashed.field(&secret, &member), &[0; MOST_MOVED_BYTES * 2 / 3]);
        }
        hashed.rehash(&mut view, HashedKey::new(&secret, b"key"), 64).unwrap();
        for member in twins {
            assert!(view.get(b"key", &hashed.field(&secret, &member), &mut Vec::new()).unwrap());
        }
    }
}

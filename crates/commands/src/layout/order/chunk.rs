//! The tree's leaves: splitting a chunk that is full, and moving one away from its tombstones.

use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow::{self, Break, Continue};

use abreast_view::{Direction, HashedKey, Interrupted, View};

use super::{Editor, Subtree};
use crate::failure::Outcome;
use crate::layout::field::order_field;
use crate::limits::{MOST_MOVED_BYTES, sizes};

/// A chunk is moved when it has this many tombstones for each member.
const DEAD_A_MEMBER: usize = 4;
/// Of the members that move within a chunk, one in this many counts its tombstone, for them all.
const SHIFTS_A_SAMPLE: usize = 8;
/// A move may log this many bytes of members for each deletion that led to it.
const MOVED_BYTES_A_DELETION: usize = 512;
/// The longest start of a chunk. It is as long as what two neighbouring members have in common.
const LONGEST_START: usize = 1024;

/// Some of the objects of one chunk.
pub(super) struct Chunk<'a> {
    pub(super) key: HashedKey<'a>,
    pub(super) generation: u64,
    pub(super) from: &'a [u8],
    pub(super) to: &'a [u8],
}

impl Chunk<'_> {
    /// Visits their sort keys.
    pub(super) fn scan(
        &self,
        view: &mut dyn View,
        direction: Direction,
        mut visit: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<(), Interrupted> {
        let (from, to) =
            (order_field(self.generation, self.from), order_field(self.generation, self.to));
        let prefix = from.len() - self.from.len();
        let range = (Included(&from[..]), Excluded(&to[..]));
        view.read_members(self.key, range, direction, &mut |field, _| visit(&field[prefix..]))
    }

    pub(super) fn len(&self, view: &mut dyn View) -> Result<usize, Interrupted> {
        let mut len = 0;
        self.scan(view, Direction::Forward, |_| {
            len += 1;
            Continue(())
        })?;
        Ok(len)
    }
}

impl Editor<'_> {
    /// Splits off the last third of a full chunk. Both parts keep their fields. A new tail then
    /// has enough for a page of the newest members, and for those that come a little late.
    #[inline]
    pub(super) fn split_chunk(
        &mut self,
        tree: &mut Subtree,
        end: &[u8],
    ) -> Outcome<Option<Subtree>> {
        // If the chunk cannot be split, it is tried again when it has grown by as much.
        if tree.count < sizes().chunk || !tree.count.is_multiple_of(sizes().chunk) {
            return Ok(None);
        }
        let chunk = Chunk { key: self.key, generation: tree.id, from: &tree.start, to: end };
        let (count, mut seen) = (tree.count / 3, 0);
        let (mut start, mut shared) = (Vec::new(), 0);
        chunk.scan(self.view, Direction::Backward, |sort_key| {
            seen += 1;
            if seen == count {
                start.extend(sort_key.iter().take(LONGEST_START));
            } else if seen > count {
                shared = sort_key.iter().zip(&start).take_while(|(a, b)| a == b).count();
                return Break(());
            }
            Continue(())
        })?;
        assert!(seen > count, "a chunk has as many members as its count says");
        // The shortest key that is above the last of the lower part, and not above the next.
        let Some(start) = start.get(..=shared) else { return Ok(None) };
        tree.count -= count;
        Ok(Some(Subtree { id: tree.id, count, dead: tree.dead, ..Subtree::gap(start, 0) }))
    }

    /// Replaces a sort key by another of the same chunk. Its count stays, so mostly nothing else is
    /// written: the tombstone is only sampled, by a hash that no client can foresee.
    pub(super) fn shift_in_chunk(
        &mut self,
        tree: &mut Subtree,
        end: &[u8],
        (old, new): (&[u8], &[u8]),
    ) -> Outcome {
        self.view.erase(self.key, &order_field(tree.id, old));
        self.view.write(self.key, &order_field(tree.id, new), &[&[]]);
        if !(self.view.hash_secret().hash_member(old) as usize).is_multiple_of(SHIFTS_A_SAMPLE) {
            return Ok(());
        }
        tree.dead += SHIFTS_A_SAMPLE;
        self.clean_chunk(tree, end)
    }

    /// Moves a chunk's members to a new generation, if it has too many tombstones.
    #[inline]
    pub(super) fn clean_chunk(&mut self, tree: &mut Subtree, end: &[u8]) -> Outcome {
        if tree.count == 0 || tree.dead < DEAD_A_MEMBER * tree.count + sizes().chunk / 2 {
            return Ok(());
        }
        let chunk = Chunk { key: self.key, generation: tree.id, from: &tree.start, to: end };
        let allowance = MOST_MOVED_BYTES.min(MOVED_BYTES_A_DELETION * tree.dead);
        let (mut sort_keys, mut ends, mut bytes) = (Vec::new(), Vec::with_capacity(tree.count), 0);
        chunk.scan(self.view, Direction::Forward, |sort_key| {
            bytes += sort_key.len();
            if bytes > allowance {
                return Break(());
            }
            sort_keys.extend_from_slice(sort_key);
            ends.push(bytes);
            Continue(())
        })?;
        tree.dead = 0;
        if bytes > allowance {
            return Ok(());
        }
        assert_eq!(ends.len(), tree.count, "a chunk has as many members as its count says");
        let old = std::mem::replace(&mut tree.id, self.new_id());
        let mut start = 0;
        for end in ends {
            let sort_key = &sort_keys[std::mem::replace(&mut start, end)..end];
            self.view.erase(self.key, &order_field(old, sort_key));
            self.view.write(self.key, &order_field(tree.id, sort_key), &[&[]]);
        }
        Ok(())
    }
}

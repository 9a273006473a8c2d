//! Reading the tree: a visit to a range of members, which passes over whole subtrees by their counts.

use std::ops::ControlFlow::{self, Break, Continue};

use abreast_view::{Direction, HashedKey, Interrupted, View};
use smallvec::SmallVec;

use super::chunk::Chunk;
use super::{END, Order, Subtree, compare};
use crate::layout::Score;

/// A visit to the members from one sort key up to another.
pub(in crate::layout) struct Walk<'a, V> {
    pub(in crate::layout) from: &'a [u8],
    pub(in crate::layout) to: &'a [u8],
    pub(in crate::layout) direction: Direction,
    /// How many more to pass over before the first is visited. Whole subtrees are passed unread.
    pub(in crate::layout) skip: usize,
    /// Is given sort keys.
    pub(in crate::layout) visit: V,
}

/// Whether a walk leaves out the front of a subtree's range, and its back.
#[derive(Clone, Copy)]
struct Cuts {
    front: bool,
    back: bool,
}

type Flow = Result<ControlFlow<()>, Interrupted>;

impl Order {
    #[inline]
    pub(in crate::layout) fn walk(
        &self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        walk: &mut Walk<impl FnMut(&[u8]) -> ControlFlow<()>>,
    ) -> Result<(), Interrupted> {
        let mut parts = self.parts();
        if walk.direction == Direction::Backward {
            parts.reverse();
        }
        let possible = Cuts { front: !walk.from.is_empty(), back: walk.to != END };
        for part in parts {
            if part.0.count > 0 && walk.enter(view, key, part, possible)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl<V: FnMut(&[u8]) -> ControlFlow<()>> Walk<'_, V> {
    /// Goes through a subtree, which comes with where it ends. No other cuts are `possible` than those given.
    fn enter(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        (subtree, end): (&Subtree, &[u8]),
        possible: Cuts,
    ) -> Flow {
        let front = possible.front && compare(self.from, &subtree.start).is_gt();
        let back = possible.back && compare(self.to, end).is_lt();
        if subtree.count == 0 || subtree.count <= self.skip && !front && !back {
            self.skip -= subtree.count;
            return Ok(Continue(()));
        }
        let from = if front { self.from } else { &subtree.start };
        let to = if back { self.to } else { end };
        if (front || back) && compare(from, to).is_ge() {
            return Ok(Continue(()));
        }
        if subtree.height > 0 {
            return self.enter_node(view, key, (subtree, end), Cuts { front, back });
        }
        let chunk = Chunk { key, generation: subtree.id, from, to };
        if subtree.count <= self.skip && front != back {
            let rest = if front { (&subtree.start[..], from) } else { (to, end) };
            if is_narrower(rest, (from, to)) {
                self.skip -=
                    subtree.count - Chunk { from: rest.0, to: rest.1, ..chunk }.len(view)?;
                return Ok(Continue(()));
            }
        }
        let (mut flow, mut unseen) = (Continue(()), subtree.count);
        chunk.scan(view, self.direction, |sort_key| {
            match self.skip.checked_sub(1) {
                Some(fewer) => self.skip = fewer,
                None => flow = (self.visit)(sort_key),
            }
            unseen -= 1;
            if unseen == 0 { Break(()) } else { flow }
        })?;
        Ok(flow)
    }

    #[inline(never)]
    fn enter_node(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        (subtree, end): (&Subtree, &[u8]),
        cuts: Cuts,
    ) -> Flow {
        let node = subtree.node(view, key)?;
        let first = if cuts.front { node.place_of(self.from) } else { 0 };
        let last = if cuts.back { node.place_of(self.to) } else { node.len() - 1 };
        let mut counts = SmallVec::<[usize; 64]>::new();
        if self.skip > 0 {
            counts.extend(node.counts().take(last + 1));
        }
        for nth in 0..=last - first {
            let place = if self.direction == Direction::Forward { first + nth } else { last - nth };
            let (front, back) = (cuts.front && place == first, cuts.back && place == last);
            if let Some(count) = counts.get(place).filter(|it| **it <= self.skip && !front && !back)
            {
                self.skip -= count;
                continue;
            }
            let child = node.take(place);
            let flow =
                self.enter(view, key, (&child, node.end_of(place, end)), Cuts { front, back })?;
            node.put_unchanged(child);
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(Continue(()))
    }
}

/// Whether one part of a chunk probably has fewer members than the `other`, going by their scores.
/// Nothing is guessed of a part that is open at one end.
fn is_narrower(one: (&[u8], &[u8]), other: (&[u8], &[u8])) -> bool {
    let score =
        |edge: &[u8]| u64::from_be_bytes(*Score::decode(&edge[..edge.len().min(8)]).padded());
    let width = |(from, to): (&[u8], &[u8])| score(to) - score(from);
    !other.0.is_empty() && other.1 != END && width(one) < width(other)
}

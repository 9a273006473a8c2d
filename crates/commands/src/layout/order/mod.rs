//! The order of a spilled sorted set: a *counted B+ tree* (or order-statistic tree) over its
//! members, which finds a rank in a logarithm of the set's size, and skips deleted members.
//!
//! Each member has an object of its own whose field holds its [sort key](super::field::sort_key),
//! so the store already keeps them in order. The tree only divides that order into *chunks* of a
//! few dozen members, and counts them. Its nodes are objects too, so it works from disk, and
//! replay knows nothing of it. A change logs the counts of the nodes on its path.
//!
//! ```text
//! header:   root: 130 members                         tail: from "t", 40 members
//!           |
//! node:     from "": 0     from "f": 70    from "m": 60
//!           (a gap)        (a chunk)       (a chunk)
//! ```
//!
//! The last chunk, the *tail*, is described in the header and not in a node. So a small set has no
//! nodes, and a set that grows by time reads and writes none, except when a full tail is split.
//!
//! In a tall tree the last node of chunks hangs from the header too, as the *recent* node. It covers
//! the few thousand members before the tail. So a member that arrives late, or a rank near the top,
//! takes one node whatever the set's size. When it is full, its lower half joins the root.
//!
//! A deleted member leaves a tombstone, and a scan steps over those within its range. So each
//! chunk also counts its deletions, and its fields start with a *generation*. When the tombstones
//! far outnumber its members, the members move to a generation that was never used before. A chunk
//! or a subtree that has lost all its members becomes a *gap*, which no scan enters, and which
//! takes a new generation when it gets a member again.
//!
//! Invariants:
//!
//! - A subtree covers the sort keys from its `start` up to the next one's. Its `count` is exact.
//! - A chunk's range never grows, so its `dead` counts all the tombstones in it. Only gaps are merged.
//!   Those that members leave as they move within the chunk are counted by a sample.
//! - A gap has no objects, and no gap follows another in a node.
//!
//! Left out: nodes are freed when they are empty, and never merged, so the height follows the
//! largest size that the set has had. A chunk is not split or moved if that would take many bytes,
//! as with very long members. That costs time, and never a right answer.

mod chunk;
mod node;
#[cfg(test)]
mod tests;
mod walk;

use std::iter::Peekable;

use abreast_view::{FormatLevel, HashedKey, View};

pub(super) use self::node::Subtree;
pub(super) use self::walk::Walk;
use super::field::order_field;
use crate::failure::Outcome;
use crate::limits::sizes;

/// Above every sort key, since no score is all ones.
pub(super) const END: &[u8] = &[0xff; 8];

/// A sorted set's order. What is not in the header is read when it is first needed, and a change
/// to it is kept until it is saved.
#[derive(Default)]
pub(super) struct Order {
    /// Everything before the other two.
    pub(super) root: Subtree,
    /// One node of chunks, just before the tail. There is none if its start is empty.
    pub(super) recent: Subtree,
    pub(super) tail: Subtree,
    /// The last number that was given to a node or a generation.
    pub(super) last_id: u64,
}

impl Order {
    /// Adds a sort key that is absent.
    #[inline]
    pub(super) fn insert(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        sort_key: &[u8],
    ) -> Outcome {
        let editor = &mut Editor { view, key, last_id: &mut self.last_id };
        let Self { root, recent, tail, .. } = self;
        let upper = if compare(sort_key, &tail.start).is_ge() {
            let Some(upper) = editor.insert(tail, END, sort_key)? else { return Ok(()) };
            let full = std::mem::replace(tail, upper);
            if recent.start.is_empty() {
                return editor.place_chunk(root, recent, full);
            }
            editor.append(recent, full)?
        } else if !recent.start.is_empty() && compare(sort_key, &recent.start).is_ge() {
            editor.insert(recent, &tail.start, sort_key)?
        } else {
            let upper = editor.insert(root, end_of_root(recent, tail), sort_key)?;
            return editor.grow(root, upper);
        };
        upper.map_or(Ok(()), |upper| editor.add_to_root(root, std::mem::replace(recent, upper)))
    }

    /// Removes distinct sort keys that are present. Neighbours share one descent of the tree.
    #[inline]
    pub(super) fn remove(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        sort_keys: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> Outcome {
        let mut sort_keys = sort_keys.into_iter().peekable();
        while let Some(first) = sort_keys.peek() {
            let (part, end, last_id) = self.part_of(first.as_ref());
            Editor { view, key, last_id }.remove(part, end, &mut sort_keys)?;
            // An emptied root starts again as a chunk.
            if part.count == 0 && part.start.is_empty() && end != END {
                *part = Subtree::default();
            }
        }
        Ok(())
    }

    /// The one of its [`parts`](Self::parts) that covers `sort_key`, and `last_id`.
    #[inline]
    fn part_of(&mut self, sort_key: &[u8]) -> (&mut Subtree, &[u8], &mut u64) {
        let Self { root, recent, tail, last_id } = self;
        if compare(sort_key, &tail.start).is_ge() {
            (tail, END, last_id)
        } else if !recent.start.is_empty() && compare(sort_key, &recent.start).is_ge() {
            (recent, &tail.start, last_id)
        } else {
            (root, end_of_root(recent, tail), last_id)
        }
    }

    /// Puts a sort key that is absent in the place of one that is present.
    pub(super) fn replace(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        (old, new): (&[u8], &[u8]),
    ) -> Outcome {
        let (part, end, last_id) = self.part_of(old);
        if (Editor { view, key, last_id }).try_to_shift(part, end, (old, new))? {
            return Ok(());
        }
        self.remove(view, key, [old])?;
        self.insert(view, key, new)
    }

    /// Writes the nodes that have changed.
    #[inline]
    pub(super) fn save(&self, view: &mut dyn View, key: HashedKey<'_>) {
        self.root.save(view, key);
        self.recent.save(view, key);
    }

    /// The subtrees that the header describes, in order, and where each ends.
    #[inline]
    fn parts(&self) -> [(&Subtree, &[u8]); 3] {
        let Self { root, recent, tail, .. } = self;
        [(root, end_of_root(recent, tail)), (recent, &tail.start), (tail, END)]
    }
}

#[inline]
fn end_of_root<'a>(recent: &'a Subtree, tail: &'a Subtree) -> &'a [u8] {
    if recent.start.is_empty() { &tail.start } else { &recent.start }
}

#[inline]
fn covers(tree: &Subtree, end: &[u8], sort_key: &[u8]) -> bool {
    compare(sort_key, &tree.start).is_ge() && compare(sort_key, end).is_lt()
}

/// Compares sort keys. Most differ in their scores, and this then spares a call.
#[inline]
fn compare(a: &[u8], b: &[u8]) -> std::cmp::Ordering {
    match (a.first_chunk(), b.first_chunk()) {
        (Some(x), Some(y)) if x != y => u64::from_be_bytes(*x).cmp(&u64::from_be_bytes(*y)),
        (Some(_), Some(_)) => a.cmp(b),
        _ => a.iter().cmp(b),
    }
}

/// Changes a tree. Where a method returns a subtree, that has been split off the end of the one
/// that it was given, and must be placed after it.
struct Editor<'a> {
    view: &'a mut dyn View,
    key: HashedKey<'a>,
    last_id: &'a mut u64,
}

impl Editor<'_> {
    fn new_id(&mut self) -> u64 {
        *self.last_id += 1;
        *self.last_id
    }

    /// Makes a gap fit to take members.
    fn open_gap(&mut self, gap: &mut Subtree) -> Outcome {
        (gap.id, gap.dead) = (self.new_id(), 0);
        if gap.height > 0 {
            *gap = Subtree::above(gap.id, [Subtree::gap(&gap.start, gap.height - 1)])?;
        }
        Ok(())
    }

    fn insert(
        &mut self,
        tree: &mut Subtree,
        end: &[u8],
        sort_key: &[u8],
    ) -> Outcome<Option<Subtree>> {
        // A new set's first chunk is the one gap that is known to be clean.
        if tree.count == 0 && (tree.dead > 0 || end != END || !tree.start.is_empty()) {
            self.open_gap(tree)?;
        }
        tree.count += 1;
        if tree.height == 0 {
            self.view.write(self.key, &order_field(tree.id, sort_key), &[&[]]);
            return self.split_chunk(tree, end);
        }
        let node = tree.node_mut(self.view, self.key)?;
        let place = node.place_of(sort_key);
        let mut child = node.take(place);
        let upper = self.insert(&mut child, node.end_of(place, end), sort_key)?;
        node.put(place, child);
        self.adopt(tree, place + 1, upper)
    }

    /// Places a chunk that has left the tail of a set without a `recent` node. A tall set gets one.
    fn place_chunk(&mut self, root: &mut Subtree, recent: &mut Subtree, chunk: Subtree) -> Outcome {
        if chunk.start.is_empty() {
            *root = chunk;
        } else if root.height > 1 && self.view.level() >= FormatLevel::RECENT_NODES {
            *recent = Subtree::above(self.new_id(), [chunk])?;
        } else {
            self.add_to_root(root, chunk)?;
        }
        Ok(())
    }

    /// Adds a subtree after all that is in the root.
    fn add_to_root(&mut self, root: &mut Subtree, last: Subtree) -> Outcome {
        // A root that was emptied has started again as a chunk.
        while root.height < last.height {
            *root = match root.count {
                0 => Subtree::gap(&[], last.height),
                _ => Subtree::above(self.new_id(), [std::mem::take(root)])?,
            };
        }
        let upper = self.append(root, last)?;
        self.grow(root, upper)
    }

    /// Adds a subtree, which is no taller, after all the others.
    fn append(&mut self, tree: &mut Subtree, last: Subtree) -> Outcome<Option<Subtree>> {
        if tree.height == last.height {
            return Ok(Some(last));
        }
        if tree.count == 0 {
            self.open_gap(tree)?;
        }
        tree.count += last.count;
        let node = tree.node_mut(self.view, self.key)?;
        let place = node.len() - 1;
        let mut child = node.take(place);
        let upper = self.append(&mut child, last)?;
        node.put(place, child);
        self.adopt(tree, place + 1, upper)
    }

    /// Gives the node of `tree` another child, which its count includes already.
    fn adopt(
        &mut self,
        tree: &mut Subtree,
        place: usize,
        child: Option<Subtree>,
    ) -> Outcome<Option<Subtree>> {
        let Some(child) = child else { return Ok(None) };
        let node = tree.node_mut(self.view, self.key)?;
        node.insert(place, child)?;
        let is_full = node.len() >= sizes().fan_out;
        Ok(is_full.then(|| tree.split_node(self.new_id())).transpose()?)
    }

    /// Adds a level, if the root has been split.
    fn grow(&mut self, root: &mut Subtree, upper: Option<Subtree>) -> Outcome {
        if let Some(upper) = upper {
            *root = Subtree::above(self.new_id(), [std::mem::take(root), upper])?;
        }
        Ok(())
    }

    /// Replaces a sort key if the new one belongs in the same chunk, and says whether it does.
    fn try_to_shift(
        &mut self,
        tree: &mut Subtree,
        end: &[u8],
        (old, new): (&[u8], &[u8]),
    ) -> Outcome<bool> {
        if !covers(tree, end, new) {
            return Ok(false);
        }
        if tree.height == 0 {
            return self.shift_in_chunk(tree, end, (old, new)).map(|()| true);
        }
        let node = tree.node_mut(self.view, self.key)?;
        let place = node.place_of(old);
        let mut child = node.take(place);
        let before = (child.id, child.dead);
        let is_done = self.try_to_shift(&mut child, node.end_of(place, end), (old, new))?;
        if (child.id, child.dead) == before {
            node.put_unchanged(child);
        } else {
            node.put(place, child);
        }
        Ok(is_done)
    }

    /// Removes the next sort key, which it covers, and those after that for as long as it covers them.
    fn remove(
        &mut self,
        tree: &mut Subtree,
        end: &[u8],
        sort_keys: &mut Peekable<impl Iterator<Item: AsRef<[u8]>>>,
    ) -> Outcome {
        loop {
            let sort_key = sort_keys.peek().expect("there is a next").as_ref();
            if tree.height == 0 {
                self.view.erase(self.key, &order_field(tree.id, sort_key));
                (tree.count, tree.dead) = (tree.count - 1, tree.dead + 1);
                sort_keys.next();
            } else {
                let node = tree.node_mut(self.view, self.key)?;
                let place = node.place_of(sort_key);
                let mut child = node.take(place);
                let before = child.count;
                self.remove(&mut child, node.end_of(place, end), sort_keys)?;
                let after = child.count;
                node.put(place, child);
                if after == 0 {
                    node.merge_gaps_at(place);
                }
                tree.count -= before - after;
            }
            if !sort_keys.peek().is_some_and(|next| covers(tree, end, next.as_ref())) {
                break;
            }
        }
        if tree.height == 0 {
            return self.clean_chunk(tree, end);
        }
        if tree.count == 0 {
            tree.delete_node(self.view, self.key);
        }
        Ok(())
    }
}

//! The tree's nodes, which are searched and edited in their stored bytes.
//!
//! A node is two objects. Its *links* are each child's start and id, and change only when a chunk
//! is split, moved or emptied. Its *counts* are each child's count, and a chunk's tombstones too.
//! Those change with every member, and take a byte or two each. All the numbers are varints.
//!
//! Only the children that a command enters are decoded. It [takes](Node::take) one out as a
//! [`Subtree`], and [puts](Node::put) that back.

use std::cell::{OnceCell, RefCell};
use std::ops::Bound::Included;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use abreast_budget::{Charge, OverBudget};
use abreast_log::varint;
use abreast_view::{Direction, HashedKey, Interrupted, View};
use smallvec::SmallVec;

use crate::layout::field::node_field;

const LINKS: u8 = 0;
const COUNTS: u8 = 1;
const WHOLE: &str = "a node is whole";

/// A thread keeps the buffers of this many nodes for its next commands, unless their links are longer than this.
const SPARE_NODES: usize = 12;
const SPARE_LINK_BYTES: usize = 4 << 10;
/// About what a node takes besides its links.
const NODE_BYTES: usize = 1 << 10;

thread_local! {
    #[allow(clippy::vec_box, reason = "the boxes are what is reused")]
    static SPARE: RefCell<Vec<Box<Node>>> = const { RefCell::new(Vec::new()) };
}

/// A chunk, or a node with all that is below it, as its parent describes it.
#[derive(Default)]
pub(in crate::layout) struct Subtree {
    /// The least sort key that it covers.
    pub(in crate::layout) start: SmallVec<[u8; 16]>,
    /// Zero for a chunk.
    pub(in crate::layout) height: u8,
    /// A chunk's generation, or a node's number. It means nothing in a gap.
    pub(in crate::layout) id: u64,
    pub(in crate::layout) count: usize,
    /// About the most tombstones that a chunk may have.
    pub(in crate::layout) dead: usize,
    pub(super) node: Opened,
}

/// A subtree's node, once it has been read or made.
#[derive(Default)]
pub(super) struct Opened(OnceCell<Box<Node>>);

/// Its children are in order, and never none.
#[derive(Default)]
pub(super) struct Node {
    links: Vec<u8>,
    /// Where each child's link lies.
    offsets: Vec<u32>,
    counts: Vec<u8>,
    /// That of its children.
    height: u8,
    /// The children's nodes that have been opened, by their ids.
    below: RefCell<Vec<(u64, Opened)>>,
    links_changed: bool,
    /// It has been handed out to be changed.
    is_edited: bool,
    /// If so, as the view has them. A member that moves within a subtree leaves the counts above it alone.
    stored_counts: Vec<u8>,
    charge: Charge,
}

impl Subtree {
    #[inline]
    pub(super) fn gap(start: &[u8], height: u8) -> Self {
        Self { start: SmallVec::from_slice(start), height, ..Self::default() }
    }

    /// A new node over `children`.
    pub(super) fn above(
        id: u64,
        children: impl IntoIterator<Item = Self>,
    ) -> Result<Self, OverBudget> {
        let mut node = Node::empty()?;
        for child in children {
            node.height = child.height;
            node.insert(node.len(), child)?;
        }
        Ok(Self::of_new(id, node))
    }

    fn of_new(id: u64, mut node: Box<Node>) -> Self {
        (node.links_changed, node.is_edited) = (true, true);
        let (gap, count) = (Self::gap(node.link(0).0, node.height + 1), node.counts().sum());
        Self { id, count, node: Opened(node.into()), ..gap }
    }

    /// Its node, which is read if need be.
    #[inline]
    pub(super) fn node(
        &self,
        view: &mut dyn View,
        key: HashedKey<'_>,
    ) -> Result<&Node, Interrupted> {
        if let Some(node) = self.node.0.get() {
            return Ok(node);
        }
        let node = self.read_node(view, key)?;
        Ok(self.node.0.get_or_init(|| node))
    }

    #[inline]
    pub(super) fn node_mut(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
    ) -> Result<&mut Node, Interrupted> {
        self.node(view, key)?;
        let node = self.node.0.get_mut().expect("it has just been read");
        if !std::mem::replace(&mut node.is_edited, true) {
            node.stored_counts.extend_from_slice(&node.counts);
        }
        Ok(node)
    }

    fn read_node(&self, view: &mut dyn View, key: HashedKey<'_>) -> Result<Box<Node>, Interrupted> {
        let mut node = Node::empty()?;
        let (links, counts) = (node_field(self.id, LINKS), node_field(self.id, COUNTS));
        let range = (Included(&links[..]), Included(&counts[..]));
        view.read_members(key, range, Direction::Forward, &mut |field, value| {
            if field.last() == Some(&COUNTS) {
                node.counts.extend_from_slice(value);
                return Break(());
            }
            node.links.extend_from_slice(value);
            Continue(())
        })?;
        assert!(!node.links.is_empty() && !node.counts.is_empty(), "{WHOLE}");
        node.charge.add(node.links.len())?;
        node.height = self.height - 1;
        node.find_links();
        Ok(node)
    }

    /// Moves the upper half of its node's children to a new node.
    pub(super) fn split_node(&mut self, id: u64) -> Result<Self, OverBudget> {
        let (node, mut upper) =
            (self.node.0.get_mut().expect("it is being edited"), Node::empty()?);
        let half = node.len() / 2;
        upper.height = node.height;
        for place in half..node.len() {
            upper.insert(place - half, node.take(place))?;
        }
        node.remove(half..node.len());
        let upper = Self::of_new(id, upper);
        self.count -= upper.count;
        assert!(self.count > 0 && upper.count > 0, "no gap follows another");
        Ok(upper)
    }

    /// Writes what has changed in its node and below.
    #[inline]
    pub(super) fn save(&self, view: &mut dyn View, key: HashedKey<'_>) {
        if let Some(node) = self.node.0.get() {
            node.save(view, key, self.id);
        }
    }

    pub(super) fn delete_node(&mut self, view: &mut dyn View, key: HashedKey<'_>) {
        self.node = Opened::default();
        [LINKS, COUNTS].iter().for_each(|part| view.erase(key, &node_field(self.id, *part)));
    }
}

impl Drop for Opened {
    #[inline]
    fn drop(&mut self) {
        if let Some(node) = self.0.take() {
            node.keep_as_spare();
        }
    }
}

impl Node {
    fn empty() -> Result<Box<Self>, OverBudget> {
        let mut node = SPARE.with_borrow_mut(Vec::pop).unwrap_or_default();
        node.charge.add(NODE_BYTES)?;
        Ok(node)
    }

    #[inline(never)]
    fn keep_as_spare(mut self: Box<Self>) {
        self.below.get_mut().clear();
        self.links.clear();
        self.offsets.clear();
        self.counts.clear();
        self.stored_counts.clear();
        (self.links_changed, self.is_edited, self.charge) = Default::default();
        SPARE.with_borrow_mut(|spare| {
            if spare.len() < SPARE_NODES && self.links.capacity() <= SPARE_LINK_BYTES {
                spare.push(self);
            }
        });
    }

    fn save(&self, view: &mut dyn View, key: HashedKey<'_>, id: u64) {
        if !self.is_edited {
            return;
        }
        for (id, opened) in self.below.borrow().iter() {
            opened.0.get().expect("only open ones are listed").save(view, key, *id);
        }
        if self.links_changed {
            view.write(key, &node_field(id, LINKS), &[&self.links]);
        }
        if self.stored_counts.is_empty() || self.counts != self.stored_counts {
            view.write(key, &node_field(id, COUNTS), &[&self.counts]);
        }
    }

    fn find_links(&mut self) {
        let (links, mut at) = (&self.links[..], 0);
        self.offsets.clear();
        while let Some(&len) = links.get(at) {
            self.offsets.push(at as u32);
            at += match len {
                ..0x80 => 1 + usize::from(len),
                _ => {
                    let mut rest = &links[at..];
                    varint::take_bytes(&mut rest).expect(WHOLE);
                    links.len() - rest.len() - at
                }
            };
            while links[at] >= 0x80 {
                at += 1;
            }
            at += 1;
        }
    }

    /// The number of its children.
    #[inline]
    pub(super) fn len(&self) -> usize {
        self.offsets.len()
    }

    /// A child's start, and the links from its id on.
    #[inline]
    fn link(&self, place: usize) -> (&[u8], &[u8]) {
        self.link_at(self.offsets[place] as usize)
    }

    #[inline]
    fn link_at(&self, offset: usize) -> (&[u8], &[u8]) {
        let mut rest = &self.links[offset..];
        (varint::take_bytes(&mut rest).expect(WHOLE), rest)
    }

    /// Where a child's link lies, or would.
    fn link_offset(&self, place: usize) -> usize {
        self.offsets.get(place).map_or(self.links.len(), |offset| *offset as usize)
    }

    /// The same for its counts.
    #[inline]
    fn counts_offset(&self, place: usize) -> usize {
        past_varints(&self.counts, if self.height == 0 { 2 * place } else { place })
    }

    /// Takes a child's count and tombstones off the front of `counts`.
    #[inline(always)]
    fn take_counts(&self, counts: &mut &[u8]) -> Option<(usize, usize)> {
        let count = varint::take(counts)?;
        Some((count as usize, if self.height == 0 { varint::take(counts)? as usize } else { 0 }))
    }

    /// Each child's count.
    #[inline]
    pub(super) fn counts(&self) -> impl Iterator<Item = usize> {
        let mut rest = &self.counts[..];
        std::iter::from_fn(move || Some(self.take_counts(&mut rest)?.0))
    }

    /// The place of the child that covers `sort_key`.
    pub(super) fn place_of(&self, sort_key: &[u8]) -> usize {
        let head = sort_key.first_chunk().map(|head| u64::from_be_bytes(*head));
        self.offsets[1..].partition_point(|&offset| {
            // Most starts differ from it in the score, and end within that.
            if let Some((head, &[len @ ..0x80, ref word @ ..])) =
                head.zip(self.links[offset as usize..].first_chunk::<9>())
            {
                let beyond = u64::MAX.checked_shr(8 * u32::from(len)).unwrap_or(0);
                let other = u64::from_be_bytes(*word) & !beyond;
                if other != head {
                    return other < head;
                }
            }
            self.starts_by(offset as usize, sort_key)
        })
    }

    #[inline(never)]
    fn starts_by(&self, offset: usize, sort_key: &[u8]) -> bool {
        self.link_at(offset).0 <= sort_key
    }

    /// Where the child at `place` ends, given where the node does.
    #[inline]
    pub(super) fn end_of<'a>(&'a self, place: usize, end: &'a [u8]) -> &'a [u8] {
        if place + 1 < self.len() { self.link(place + 1).0 } else { end }
    }

    /// The child at `place`, with its node if that is open. It must be given back.
    #[inline]
    pub(super) fn take(&self, place: usize) -> Subtree {
        let (start, mut rest) = self.link(place);
        let id = varint::take(&mut rest).expect(WHOLE);
        let counts = self.take_counts(&mut &self.counts[self.counts_offset(place)..]);
        let ((count, dead), mut below) = (counts.expect(WHOLE), self.below.borrow_mut());
        let open = below.iter().position(|(other, _)| *other == id && count > 0);
        let node = open.map(|at| below.swap_remove(at).1).unwrap_or_default();
        // A copy of a fixed size spares a call.
        let start = match self.links[self.offsets[place] as usize + 1..].first_chunk() {
            Some(all) if start.len() <= all.len() => SmallVec::from_buf_and_len(*all, start.len()),
            _ => SmallVec::from_slice(start),
        };
        Subtree { start, height: self.height, id, count, dead, node }
    }

    /// Takes back a child that has not been changed.
    #[inline]
    pub(super) fn put_unchanged(&self, child: Subtree) {
        if child.node.0.get().is_some() {
            self.below.borrow_mut().push((child.id, child.node));
        }
    }

    /// Takes back the child at `place`, whose start is as it was.
    #[inline]
    pub(super) fn put(&mut self, place: usize, child: Subtree) {
        let at = self.counts_offset(place);
        let mut rest = &self.counts[at..];
        self.take_counts(&mut rest);
        let old = at..self.counts.len() - rest.len();
        self.set_counts(old, &child);
        let mut rest = self.link(place).1;
        if varint::take(&mut rest) != Some(child.id) {
            self.set_link(self.link_offset(place)..self.link_offset(place + 1), &child);
        }
        self.put_unchanged(child);
    }

    /// Adds a child.
    pub(super) fn insert(&mut self, place: usize, child: Subtree) -> Result<(), OverBudget> {
        self.charge.add(child.start.len())?;
        let (link, counts) = (self.link_offset(place), self.counts_offset(place));
        self.set_link(link..link, &child);
        self.set_counts(counts..counts, &child);
        self.put_unchanged(child);
        Ok(())
    }

    /// Drops children that are gaps, or have been taken.
    fn remove(&mut self, places: Range<usize>) {
        self.counts.drain(self.counts_offset(places.start)..self.counts_offset(places.end));
        self.links.drain(self.link_offset(places.start)..self.link_offset(places.end));
        self.links_changed = true;
        self.find_links();
    }

    /// Makes one gap of the one at `place` and those beside it.
    pub(super) fn merge_gaps_at(&mut self, place: usize) {
        for later in [place + 1, place] {
            if later > 0 && self.counts().skip(later - 1).take(2).eq([0, 0]) {
                self.remove(later..later + 1);
            }
        }
    }

    fn set_link(&mut self, old: Range<usize>, child: &Subtree) {
        let end = self.links.len();
        varint::put_bytes(&mut self.links, &child.start);
        varint::put(&mut self.links, child.id);
        move_end_to(&mut self.links, end, old);
        self.links_changed = true;
        self.find_links();
    }

    #[inline]
    fn set_counts(&mut self, old: Range<usize>, child: &Subtree) {
        let numbers = &[child.count as u64, child.dead as u64][..1 + usize::from(self.height == 0)];
        if numbers.iter().map(|number| varint::size(*number)).sum::<usize>() == old.len() {
            let mut bytes = self.counts[old].iter_mut();
            let mut push = |byte| *bytes.next().expect("they were measured") = byte;
            return numbers.iter().for_each(|number| varint::encode(*number, &mut push));
        }
        let end = self.counts.len();
        numbers.iter().for_each(|number| varint::put(&mut self.counts, *number));
        move_end_to(&mut self.counts, end, old);
    }
}

/// Puts the bytes from `end` on in the place of the `old` ones.
fn move_end_to(bytes: &mut Vec<u8>, end: usize, old: Range<usize>) {
    let len = bytes.len() - end;
    bytes[old.end..].rotate_right(len);
    bytes.drain(old);
}

/// Where the first `count` varints end. It counts their last bytes, eight bytes at a time.
#[inline]
fn past_varints(bytes: &[u8], mut count: usize) -> usize {
    const ONES: u64 = u64::from_ne_bytes([1; 8]);
    let mut at = 0;
    while let Some(word) = bytes[at..].first_chunk() {
        let ends = !u64::from_le_bytes(*word) >> 7 & ONES;
        // Each byte of this says how many have ended up to there.
        let sums = ends.wrapping_mul(ONES);
        if (sums >> 56) as usize >= count {
            let reached = ((sums | ONES << 7) - ONES * count as u64) & ONES << 7;
            return at + reached.trailing_zeros() as usize / 8 + usize::from(count > 0);
        }
        (at, count) = (at + 8, count - (sums >> 56) as usize);
    }
    while count > 0 {
        count -= usize::from(bytes[at] < 0x80);
        at += 1;
    }
    at
}

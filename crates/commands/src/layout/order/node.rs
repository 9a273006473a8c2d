//! The tree's nodes, in memory and as objects.
//!
//! A node is two objects. Its *links* are each child's start and id, and change only when a chunk
//! is split, moved or emptied. Its *counts* are each child's count, and a chunk's tombstones too.
//! Those change with every member, and take a byte or two each.

use std::cell::OnceCell;
use std::ops::Bound::Included;
use std::ops::ControlFlow::{Break, Continue};

use abreast_budget::{Charge, OverBudget};
use abreast_log::varint;
use abreast_view::{Direction, HashedKey, Interrupted, View};
use smallvec::SmallVec;

use super::compare;
use crate::layout::field::node_field;
use crate::limits::sizes;

const LINKS: u8 = 0;
const COUNTS: u8 = 1;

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
    /// The most tombstones that a chunk may have.
    pub(in crate::layout) dead: usize,
    pub(super) node: OnceCell<Box<Node>>,
}

pub(super) struct Node {
    /// In order, and never none.
    pub(super) children: Vec<Subtree>,
    pub(super) links_changed: bool,
    /// It has been handed out to be changed.
    is_edited: bool,
    /// As the view has them. A member that moves within a subtree leaves the counts above it alone.
    stored_counts: Vec<u8>,
    _charge: Charge,
}

impl Subtree {
    pub(super) fn gap(start: &[u8], height: u8) -> Self {
        Self { start: SmallVec::from_slice(start), height, ..Self::default() }
    }

    /// A new node over `children`.
    pub(super) fn above(id: u64, children: Vec<Self>) -> Result<Self, OverBudget> {
        let gap = Self::gap(&children[0].start, children[0].height + 1);
        let count = children.iter().map(|child| child.count).sum();
        Ok(Self { id, count, node: Node::new(children)?.into(), ..gap })
    }

    /// Its node, which is read if need be.
    pub(super) fn node(
        &self,
        view: &mut dyn View,
        key: HashedKey<'_>,
    ) -> Result<&Node, Interrupted> {
        if let Some(node) = self.node.get() {
            return Ok(node);
        }
        let node = self.read_node(view, key)?;
        Ok(self.node.get_or_init(|| node))
    }

    pub(super) fn node_mut(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
    ) -> Result<&mut Node, Interrupted> {
        self.node(view, key)?;
        let node = self.node.get_mut().expect("it has just been read");
        node.is_edited = true;
        Ok(node)
    }

    fn read_node(&self, view: &mut dyn View, key: HashedKey<'_>) -> Result<Box<Node>, Interrupted> {
        const WHOLE: &str = "a node is whole";
        let (mut children, mut counts) = (Vec::with_capacity(sizes().fan_out), Vec::new());
        let parts = [LINKS, COUNTS].map(|part| node_field(self.id, part));
        let range = (Included(&parts[0][..]), Included(&parts[1][..]));
        view.read_members(key, range, Direction::Forward, &mut |field, mut value| {
            if field.ends_with(&[COUNTS]) {
                counts = value.to_vec();
                return Break(());
            }
            while let Some(len) = varint::take(&mut value) {
                // It is filled in where it lies, and a copy of a fixed size spares a call.
                children.push(Self { height: self.height - 1, ..Self::default() });
                let (child, len) = (children.last_mut().expect("it was just added"), len as usize);
                child.start = match value.first_chunk() {
                    Some(inline) if len <= inline.len() => SmallVec::from_buf_and_len(*inline, len),
                    _ => SmallVec::from_slice(&value[..len]),
                };
                value = &value[len..];
                child.id = varint::take(&mut value).expect(WHOLE);
            }
            Continue(())
        })?;
        let mut rest = &counts[..];
        let mut next = || varint::take(&mut rest).expect(WHOLE) as usize;
        for child in &mut children {
            child.count = next();
            child.dead = if child.height == 0 { next() } else { 0 };
        }
        assert!(!children.is_empty() && rest.is_empty(), "{WHOLE}");
        let mut node = Node::new(children)?;
        (node.links_changed, node.is_edited, node.stored_counts) = (false, false, counts);
        Ok(node)
    }

    /// Writes what has changed in its node and below.
    pub(super) fn save(&self, view: &mut dyn View, key: HashedKey<'_>) {
        let Some(node) = self.node.get().filter(|node| node.is_edited) else { return };
        let mut bytes = Vec::with_capacity(node.stored_counts.len() + 8);
        for child in &node.children {
            varint::put(&mut bytes, child.count as u64);
            if child.height == 0 {
                varint::put(&mut bytes, child.dead as u64);
            } else {
                child.save(view, key);
            }
        }
        if bytes != node.stored_counts {
            view.write(key, &node_field(self.id, COUNTS), &[&bytes]);
        }
        if node.links_changed {
            bytes.clear();
            for child in &node.children {
                varint::put_bytes(&mut bytes, &child.start);
                varint::put(&mut bytes, child.id);
            }
            view.write(key, &node_field(self.id, LINKS), &[&bytes]);
        }
    }

    pub(super) fn delete_node(&mut self, view: &mut dyn View, key: HashedKey<'_>) {
        self.node.take();
        [LINKS, COUNTS].iter().for_each(|part| view.erase(key, &node_field(self.id, *part)));
    }
}

impl Node {
    pub(super) fn new(children: Vec<Subtree>) -> Result<Box<Self>, OverBudget> {
        let mut charge = Charge::default();
        let starts: usize = children.iter().map(|child| child.start.len()).sum();
        charge.add(sizes().fan_out * size_of::<Subtree>() + starts)?;
        let (links_changed, is_edited, stored_counts) = (true, true, Vec::new());
        Ok(Box::new(Self { children, links_changed, is_edited, stored_counts, _charge: charge }))
    }

    /// The place of the child that covers `sort_key`.
    pub(super) fn place_of(&self, sort_key: &[u8]) -> usize {
        self.children[1..].partition_point(|child| compare(&child.start, sort_key).is_le())
    }

    /// Where the child at `place` ends, given where the node does.
    pub(super) fn end_of<'a>(&'a self, place: usize, end: &'a [u8]) -> &'a [u8] {
        self.children.get(place + 1).map_or(end, |next| &next.start)
    }

    /// The child at `place` and where it ends, given where the node does.
    pub(super) fn child_mut<'a>(
        &'a mut self,
        place: usize,
        end: &'a [u8],
    ) -> (&'a mut Subtree, &'a [u8]) {
        let (child, later) = self.children[place..].split_first_mut().expect("it is there");
        (child, later.first().map_or(end, |next| &next.start))
    }

    /// Adds a child. If the node is then full, it gives up the upper half of its children.
    pub(super) fn insert(&mut self, place: usize, child: Subtree) -> Option<Vec<Subtree>> {
        self.children.insert(place, child);
        self.links_changed = true;
        let len = self.children.len();
        (len >= sizes().fan_out).then(|| self.children.split_off(len / 2))
    }

    /// If the child at `place` is a gap, makes one gap of it and those beside it.
    pub(super) fn merge_gaps_at(&mut self, place: usize) {
        if self.children[place].count == 0 {
            self.children.dedup_by(|later, earlier| later.count == 0 && earlier.count == 0);
            self.links_changed = true;
        }
    }
}

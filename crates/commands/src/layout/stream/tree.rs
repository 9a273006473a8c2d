//! A B+ tree of short rows, whose nodes are objects of one key.
//!
//! Nodes are read by number and never scanned, so no tombstone is ever stepped over. That matters
//! for pending entries, where one old row may be followed by millions of deleted ones. The root is
//! stored with the tree's owner, so a small tree takes no object of its own.
//!
//! A [`Tree`] keeps the path to the last row that it reached, and writes a changed node only when it
//! leaves it. So a run of nearby operations reads and writes each node once, in bounded memory.
//!
//! Nodes are deleted when they are empty, and never merged. The height is therefore logarithmic in
//! the number of insertions since the tree was last small.

use std::cmp::Ordering;
use std::ops::Range;

use abreast_log::varint;
use abreast_view::Direction::{self, Backward, Forward};
use abreast_view::View;
use smallvec::{SmallVec, smallvec};

use super::id::{SortKey, sort_key};
use super::{WELL_FORMED, take_number};
use crate::failure::Outcome;
use crate::layout::Key;
use crate::limits::sizes;

/// A node with fewer rows is not split, however long they are.
const FEWEST_ROWS_TO_SPLIT: usize = 4;

/// A key and its value.
pub(super) type Row<'a> = (&'a [u8], &'a [u8]);

/// In an inner node, a row's value is a child's number, and its key is the least that the child may
/// hold. The first row's key is ignored there.
#[derive(Default)]
struct Node {
    number: u64,
    /// Keys and values by turns, each after its length.
    rows: Vec<u8>,
    /// Where the current row starts.
    at: usize,
    changed: bool,
}

impl Node {
    /// The row that starts at `at`, and where it ends.
    #[inline]
    fn row_at(&self, at: usize) -> Option<(Row<'_>, usize)> {
        let mut rest = &self.rows[at..];
        let key = varint::take_bytes(&mut rest)?;
        let value = varint::take_bytes(&mut rest).expect(WELL_FORMED);
        Some(((key, value), self.rows.len() - rest.len()))
    }

    fn current(&self) -> Option<Row<'_>> {
        self.row_at(self.at).map(|(row, _)| row)
    }

    fn current_end(&self) -> usize {
        self.row_at(self.at).map_or(0, |(_, end)| end)
    }

    fn child(&self) -> u64 {
        take_number(&mut self.current().expect("an inner node has a child").1)
    }

    fn starts(&self) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(0), |at| Some(self.row_at(*at)?.1))
            .take_while(|at| *at < self.rows.len())
    }

    /// Goes to the last row whose key is at most `key`, or else to the first.
    fn seek(&mut self, key: &[u8]) {
        if self.current().is_some_and(|(current, _)| current > key) {
            self.at = 0;
        }
        let mut next = self.current_end();
        while let Some((_, end)) = self.row_at(next).filter(|((other, _), _)| *other <= key) {
            (self.at, next) = (next, end);
        }
    }

    /// Goes to the neighbouring row, if there is one.
    fn step(&mut self, direction: Direction) -> bool {
        let to = match direction {
            Forward => Some(self.current_end()).filter(|end| *end < self.rows.len()),
            Backward => self.starts().take_while(|at| *at < self.at).last(),
        };
        to.inspect(|to| self.at = *to).is_some()
    }

    /// Puts a row in the place of the bytes at `place`, and goes to it.
    fn splice(&mut self, place: Range<usize>, (key, value): Row<'_>) {
        self.rows.drain(place.clone());
        let end = self.rows.len();
        varint::put_bytes(&mut self.rows, key);
        varint::put_bytes(&mut self.rows, value);
        self.rows[place.start..].rotate_left(end - place.start);
        (self.at, self.changed) = (place.start, true);
    }

    /// Adds a child after the current one.
    fn add_child(&mut self, key: &[u8], number: u64) {
        let end = self.current_end();
        self.splice(end..end, (key, &super::number_bytes(number)));
    }

    fn remove_current(&mut self) {
        self.rows.drain(self.at..self.current_end());
        (self.at, self.changed) = (0, true);
    }

    /// Where to split it, if it is too large. A tree that grows at its end keeps its nodes full.
    fn split_point(&self, is_appending: bool) -> Option<usize> {
        let count = (self.rows.len() > sizes().stream_node).then(|| self.starts().count())?;
        let kept = if is_appending { count - 1 } else { count / 2 };
        self.starts().nth(kept).filter(|_| count >= FEWEST_ROWS_TO_SPLIT)
    }
}

/// An ordered map. After a change it must be [saved](Self::save) or [encoded](Self::encode).
pub(super) struct Tree<'k> {
    key: Key<'k>,
    /// A node's field is this and then its number.
    prefix: SortKey,
    len: usize,
    /// The number of levels below the root.
    height: usize,
    last_number: u64,
    /// The root, and then some levels of each node's current child.
    path: SmallVec<[Node; 2]>,
    changed: bool,
}

impl<'k> Tree<'k> {
    pub(super) fn empty(key: &Key<'k>, prefix: SortKey) -> Self {
        let path = smallvec![Node::default()];
        Self { key: key.clone(), prefix, len: 0, height: 0, last_number: 0, path, changed: false }
    }

    /// Gives an [empty](Self::empty) tree the contents that [`encode`](Self::encode) described.
    pub(super) fn decode(&mut self, mut bytes: &[u8]) {
        self.len = take_number(&mut bytes) as usize;
        self.height = take_number(&mut bytes) as usize;
        self.last_number = take_number(&mut bytes);
        self.path[0].rows = with_room(bytes);
    }

    /// Writes the changed nodes, and appends the root to `out`, where nothing may follow it.
    pub(super) fn encode(&mut self, view: &mut dyn View, out: &mut Vec<u8>) {
        self.leave_below(view, 0);
        for number in [self.len as u64, self.height as u64, self.last_number] {
            varint::put(out, number);
        }
        out.extend_from_slice(&self.path[0].rows);
    }

    /// Opens a tree whose root is an object by itself, with `prefix` for its field.
    pub(super) fn open(view: &mut dyn View, key: &Key<'k>, prefix: SortKey) -> Outcome<Self> {
        let mut tree = Self::empty(key, prefix.clone());
        view.read(key.hashed(), &prefix, &mut |bytes| tree.decode(bytes))?;
        Ok(tree)
    }

    /// Saves a tree that was [opened](Self::open). An empty one leaves no object.
    pub(super) fn save(mut self, view: &mut dyn View) {
        if self.changed && self.len == 0 {
            view.erase(self.key.hashed(), &self.prefix);
        } else if self.changed {
            let mut bytes = Vec::new();
            self.encode(view, &mut bytes);
            view.write(self.key.hashed(), &self.prefix, &[&bytes]);
        }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn has_changed(&self) -> bool {
        self.changed
    }

    pub(super) fn get(&mut self, view: &mut dyn View, key: &[u8]) -> Outcome<Option<&[u8]>> {
        let found = self.seek(view, key)? == Some(Ordering::Equal);
        Ok(self.path[self.height].current().filter(|_| found).map(|(_, value)| value))
    }

    /// The row of `key`, or else the nearest one in `direction`.
    pub(super) fn nearest(
        &mut self,
        view: &mut dyn View,
        key: &[u8],
        direction: Direction,
    ) -> Outcome<Option<Row<'_>>> {
        match (self.seek(view, key)?, direction) {
            (Some(Ordering::Less), Forward) | (Some(Ordering::Greater), Backward) => {
                self.step(view, direction)
            }
            _ => Ok(self.path[self.height].current()),
        }
    }

    /// The neighbour of the row that was returned last. Nothing may have been changed since.
    pub(super) fn step(
        &mut self,
        view: &mut dyn View,
        direction: Direction,
    ) -> Outcome<Option<Row<'_>>> {
        let Some(moved) = self.path.iter_mut().rposition(|node| node.step(direction)) else {
            return Ok(None);
        };
        for level in moved..self.height {
            let child = self.enter_child(view, level)?;
            child.at = if direction == Forward { 0 } else { child.starts().last().unwrap_or(0) };
        }
        Ok(self.path[self.height].current())
    }

    /// Adds a row, or replaces its value.
    pub(super) fn put(&mut self, view: &mut dyn View, key: &[u8], value: &[u8]) -> Outcome {
        let found = self.seek(view, key)?;
        let leaf = &mut self.path[self.height];
        let (start, end) = (leaf.at, leaf.current_end());
        let place = match found {
            Some(Ordering::Equal) => start..end,
            Some(Ordering::Less) => end..end,
            Some(Ordering::Greater) | None => start..start,
        };
        self.len += usize::from(place.is_empty());
        self.changed = true;
        leaf.splice(place, (key, value));
        self.split(view);
        Ok(())
    }

    /// Removes a row, if it is there.
    pub(super) fn remove(&mut self, view: &mut dyn View, key: &[u8]) -> Outcome {
        if self.seek(view, key)? != Some(Ordering::Equal) {
            return Ok(());
        }
        self.len -= 1;
        self.changed = true;
        self.path[self.height].remove_current();
        while let [.., parent, node] = &mut self.path[..]
            && node.rows.is_empty()
        {
            view.erase(self.key.hashed(), &sort_key(&self.prefix, &[node.number]));
            parent.remove_current();
            self.path.pop();
        }
        while self.height > 0 && self.path[0].starts().nth(1).is_none() {
            let only_child = self.enter_child(view, 0)?.number;
            view.erase(self.key.hashed(), &self.field(only_child));
            self.path.remove(0);
            self.height -= 1;
        }
        Ok(())
    }

    /// Removes every row, without reading the leaves.
    pub(super) fn clear(&mut self, view: &mut dyn View) -> Outcome {
        self.leave_below(view, 0);
        let root = std::mem::take(&mut self.path[0]);
        self.erase_below(view, root, self.height)?;
        self.changed |= self.len > 0;
        (self.len, self.height) = (0, 0);
        Ok(())
    }

    fn erase_below(&self, view: &mut dyn View, mut node: Node, height: usize) -> Outcome {
        node.at = 0;
        let mut has_child = height > 0;
        while has_child {
            if height > 1 {
                let child = self.read(view, node.child())?;
                self.erase_below(view, child, height - 1)?;
            }
            view.erase(self.key.hashed(), &self.field(node.child()));
            has_child = node.step(Forward);
        }
        Ok(())
    }

    /// Goes to the leaf where `key` belongs, and compares its current row, if it has one, with `key`.
    fn seek(&mut self, view: &mut dyn View, key: &[u8]) -> Outcome<Option<Ordering>> {
        abreast_budget::step()?;
        self.path[0].seek(key);
        for level in 0..self.height {
            self.enter_child(view, level)?.seek(key);
        }
        Ok(self.path[self.height].current().map(|(current, _)| current.cmp(key)))
    }

    /// Puts the current child of the node at `level` on the path.
    fn enter_child(&mut self, view: &mut dyn View, level: usize) -> Outcome<&mut Node> {
        let number = self.path[level].child();
        if self.path.get(level + 1).is_none_or(|child| child.number != number) {
            self.leave_below(view, level);
            self.path.push(self.read(view, number)?);
        }
        Ok(&mut self.path[level + 1])
    }

    fn leave_below(&mut self, view: &mut dyn View, level: usize) {
        let changed = self.path[level + 1..].iter().filter(|node| node.changed);
        changed.for_each(|node| self.write(view, node.number, &node.rows));
        self.path.truncate(level + 1);
    }

    /// Splits the leaf if it has grown too large, and then each parent that does.
    fn split(&mut self, view: &mut dyn View) {
        let is_appending = self.path.iter().all(|node| node.current_end() == node.rows.len());
        while let Some(at) = self.path.last().and_then(|node| node.split_point(is_appending)) {
            let mut node = self.path.pop().expect("it was just looked at");
            if self.path.is_empty() {
                node.number = self.new_number();
                self.path.push(Node::default());
                self.path[0].add_child(&[], node.number);
                self.height += 1;
            }
            let right = self.new_number();
            self.write(view, node.number, &node.rows[..at]);
            self.write(view, right, &node.rows[at..]);
            let ((least, _), _) = node.row_at(at).expect("a row starts there");
            self.path.last_mut().expect("it has a parent").add_child(least, right);
        }
    }

    fn new_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn field(&self, number: u64) -> SortKey {
        sort_key(&self.prefix, &[number])
    }

    fn read(&self, view: &mut dyn View, number: u64) -> Outcome<Node> {
        let mut node = Node { number, ..Node::default() };
        view.read(self.key.hashed(), &self.field(number), &mut |rows| node.rows = with_room(rows))?;
        assert!(!node.rows.is_empty(), "a node's children exist");
        Ok(node)
    }

    fn write(&self, view: &mut dyn View, number: u64, rows: &[u8]) {
        view.write(self.key.hashed(), &self.field(number), &[rows]);
    }
}

/// A copy that can take a usual row without growing.
fn with_room(rows: &[u8]) -> Vec<u8> {
    let mut copy = Vec::with_capacity(rows.len() + 64);
    copy.extend_from_slice(rows);
    copy
}

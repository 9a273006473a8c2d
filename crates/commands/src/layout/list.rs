//! Lists. Every change is a [`splice`](List::splice), which moves the elements on the shorter side
//! of it, and so at either end moves none.

use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use abreast_log::varint;
use abreast_view::{Direction, Interrupted, View};

use super::collection::Collection;
use super::number::sortable;
use super::packed::{self, Packed};
use super::{Entry, Kind, Rows};
use crate::failure::Outcome;
use crate::limits::MAX_SINGLE_DELETES;

/// A list. After a change it must be saved.
pub(crate) struct List<'k> {
    pub(super) collection: Collection<'k>,
    /// The index of a spilled list's first element. The header has it, unless it is zero.
    head: i64,
}

impl<'k> List<'k> {
    #[inline]
    pub(crate) fn open(view: &mut dyn View, key: &'k [u8]) -> Outcome<Self> {
        Ok(Self::new(Collection::new(Entry::load(view, key)?.of_kind(Kind::List)?)))
    }

    #[inline]
    pub(super) fn new(collection: Collection<'k>) -> Self {
        let zigzag = varint::take(&mut collection.details()).unwrap_or(0);
        Self { collection, head: (zigzag >> 1) as i64 ^ -(zigzag as i64 & 1) }
    }

    pub(crate) fn len(&self) -> usize {
        self.collection.len
    }

    #[inline]
    pub(crate) fn save(self, view: &mut dyn View) -> Outcome {
        let head = self.head;
        self.collection.save(view, |details| {
            if head != 0 {
                varint::put(details, (head << 1 ^ head >> 63) as u64);
            }
        });
        Ok(())
    }

    /// Visits the elements at `places`, each with its place.
    pub(crate) fn walk(
        &self,
        view: &mut dyn View,
        places: Range<usize>,
        direction: Direction,
        mut visit: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Interrupted> {
        if places.is_empty() {
            return Ok(());
        }
        let mut ahead = if self.collection.entry.spilled { places.clone() } else { 0..self.len() };
        let mut step = |element: &[u8]| {
            let next =
                if direction == Direction::Forward { ahead.next() } else { ahead.next_back() };
            let place = next.expect("a list has as many elements as its header says");
            if places.contains(&place) {
                visit(place, element)?;
            }
            if ahead.is_empty() { Break(()) } else { Continue(()) }
        };
        if let Some(rows) = self.collection.packed() {
            rows.walk(direction, |row| step(row.member));
            return Ok(());
        }
        let [from, to] = [places.start, places.end].map(|at| sortable(self.head + at as i64));
        let range = (Included(&from[..]), Excluded(&to[..]));
        view.scan(&self.collection.entry.key, range, direction, &mut |_, element| step(element))
    }

    /// The elements at `places`, as the members of rows.
    pub(crate) fn load(
        &self,
        view: &mut dyn View,
        places: Range<usize>,
        direction: Direction,
    ) -> Outcome<Rows> {
        Rows::collect(|visit| self.walk(view, places, direction, |_, element| visit(element, &[])))
    }

    /// Puts `new` elements in the place of those at `places`. If it fails, nothing has changed.
    pub(crate) fn splice<'a>(
        &mut self,
        view: &mut dyn View,
        places: Range<usize>,
        new: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
    ) -> Outcome {
        let (removed, added) = (places.len(), new.len());
        if removed == 0 && added == 0 {
            return Ok(());
        }
        if self.collection.entry.spilled {
            return self.splice_members(view, places, new);
        }
        let body = &mut self.collection.entry.body;
        let least = body.len() + new.clone().map(<[u8]>::len).sum::<usize>();
        body.charge(least)?;
        let [from, to] = [places.start, places.end].map(|place| {
            Packed::new(Kind::List, body).nth(place).map_or(body.len(), |row| row.place.start)
        });
        packed::splice(Kind::List, body, from..to, new.map(|element| (element, &[][..])));
        self.collection.len = self.collection.len - removed + added;
        self.collection.changed = true;
        if let Some(body) = self.collection.take_overflow() {
            self.put(view, &mut 0, Packed::new(Kind::List, &body).map(|row| row.member));
        }
        Ok(())
    }

    /// Removes all but the elements at `places`.
    pub(crate) fn trim(&mut self, view: &mut dyn View, places: Range<usize>) -> Outcome {
        if self.is_cheaper_to_rebuild(places.len()) {
            let kept = self.load(view, places, Direction::Forward)?;
            return self.splice(view, 0..self.len(), kept.members());
        }
        self.splice(view, places.end..self.len(), std::iter::empty())?;
        self.splice(view, 0..places.start, std::iter::empty())
    }

    /// Whether to clear all members and write `kept` back, rather than delete the others.
    fn is_cheaper_to_rebuild(&self, kept: usize) -> bool {
        self.len().saturating_sub(kept) > MAX_SINGLE_DELETES.max(kept)
    }

    fn splice_members<'a>(
        &mut self,
        view: &mut dyn View,
        places: Range<usize>,
        new: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Outcome {
        let (head, len) = (self.head, self.len());
        let (front, back) = (0..places.start, places.end..len);
        let new_len = front.len() + new.len() + back.len();
        let rebuild = self.is_cheaper_to_rebuild(new_len);
        let front_moves = front.len() <= back.len();
        let mut load = |side, moves: bool| match rebuild || (moves && new_len != len) {
            true => self.load(view, side, Direction::Forward),
            false => Ok(Rows::default()),
        };
        let (front, back) = (load(front, front_moves)?, load(back, !front_moves)?);

        let (key, tail) = (&self.collection.entry.key, head + len as i64);
        let new_head = if front_moves { tail - new_len as i64 } else { head };
        if rebuild {
            view.clear_members(key);
        } else {
            let vacated = (head..new_head).chain(new_head + new_len as i64..tail);
            vacated.for_each(|index| view.delete(key, &sortable(index)));
        }
        let mut next = new_head + (places.start - front.len()) as i64;
        self.put(view, &mut next, front.members());
        self.put(view, &mut next, new);
        self.put(view, &mut next, back.members());
        (self.head, self.collection.len) = (new_head, new_len);
        self.collection.changed |= new_len != len;
        Ok(())
    }

    fn put<'a>(
        &self,
        view: &mut dyn View,
        next: &mut i64,
        elements: impl Iterator<Item = &'a [u8]>,
    ) {
        for element in elements {
            view.put(&self.collection.entry.key, &sortable(*next), element);
            *next += 1;
        }
    }
}

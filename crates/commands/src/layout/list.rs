//! Lists. Every change is a [`splice`](List::splice). A spilled list's elements lie in
//! [runs](super::runs).

use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use abreast_budget::Charge;
use abreast_log::MAX_RECORD_BYTES;
use abreast_view::{Direction, Interrupted, View};

use super::collection::Collection;
use super::packed::{self, Packed};
use super::runs::{Clipper, Run, Runs};
use super::{Entry, Key, Kind, Rows};
use crate::failure::Outcome;
use crate::limits::{
    MAX_SINGLE_DELETES, MOST_CLOSED_UP_BYTES, MOST_MERGED_BYTES, MOST_REBUILT_BYTES,
};

/// About what a record takes for the field of an element that is deleted or put.
const FIELD_BYTES: usize = 8;
/// About the least that it takes for a deletion, in a long list.
const DELETION_BYTES: usize = 6;
/// A list is rebuilt, if it can be, rather than cut in more places than this at once.
const MANY_CUTS: usize = 1 << 20;
/// How many runs a merge may find too large, before it is left for later.
const MOST_RUNS_PASSED: usize = 8;

/// A list. After a change it must be saved.
pub(crate) struct List<'k> {
    pub(super) collection: Collection<'k>,
    /// None while it is packed.
    runs: Runs,
    had_table: bool,
    /// For the runs that cuts have added.
    charge: Charge,
}

impl<'k> List<'k> {
    #[inline]
    pub(crate) fn open(view: &mut dyn View, key: Key<'k>) -> Outcome<Self> {
        Ok(Self::new(Collection::new(Entry::load(view, key)?.of_kind(Kind::List)?)))
    }

    #[inline]
    pub(super) fn new(collection: Collection<'k>) -> Self {
        let runs = match collection.entry.spilled {
            true => Runs::from_details(collection.details(), collection.len),
            false => Runs::default(),
        };
        Self { had_table: runs.has_unread(), collection, runs, charge: Charge::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.collection.len
    }

    #[inline]
    pub(crate) fn save(mut self, view: &mut dyn View) -> Outcome {
        self.runs.save_table(view, self.collection.entry.key.hashed(), self.had_table);
        self.collection.save(view, |details| self.runs.put_details(details));
        Ok(())
    }

    /// Has it saved even if it is as it was, for a command that `WATCH` always notices.
    pub(crate) fn touch(&mut self) {
        self.collection.touched = self.len() > 0;
    }

    /// Visits the elements at `places`, each with its place.
    pub(crate) fn walk(
        &self,
        view: &mut dyn View,
        places: Range<usize>,
        direction: Direction,
        visit: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Interrupted> {
        self.walk_on(view, &mut Clipper::new(&self.runs), places, direction, visit)
    }

    /// The same, for places after any that `clipper` has been used for.
    fn walk_on(
        &self,
        view: &mut dyn View,
        clipper: &mut Clipper<'_>,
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
        let mut runs = clipper.clip(view, self.collection.entry.key.hashed(), places.clone())?.0;
        if direction == Direction::Backward {
            runs.reverse();
        }
        let mut flow = Continue(());
        for run in runs {
            let (from, to) = (run.field(0), run.field(run.len));
            let range = (Included(&from[..]), Excluded(&to[..]));
            view.read_members(
                self.collection.entry.key.hashed(),
                range,
                direction,
                &mut |_, element| {
                    flow = step(element);
                    flow
                },
            )?;
            if flow.is_break() {
                break;
            }
        }
        Ok(())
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

    /// The elements in `parts`, which are in order, unless putting them would take over `most_bytes`, or
    /// nearly fill the record, with what a block has written before. Says which place it reached, if so.
    /// They may always take as much as the deletions would that they have `spared`.
    fn load_within(
        &self,
        view: &mut dyn View,
        parts: impl IntoIterator<Item = Range<usize>>,
        most_bytes: usize,
        spared: usize,
    ) -> Outcome<Result<Rows, usize>> {
        // A packed list is small, and can only be written whole.
        let written = if self.collection.entry.spilled { view.written_bytes() } else { 0 };
        let most_bytes = most_bytes.min(MOST_REBUILT_BYTES.saturating_sub(written));
        let most_bytes = most_bytes.max(MAX_RECORD_BYTES.min(spared * DELETION_BYTES));
        let (mut bytes, mut reached, clipper) = (0, None, &mut Clipper::new(&self.runs));
        let rows = Rows::collect(|visit| {
            for places in parts {
                if reached.is_some() {
                    break;
                }
                self.walk_on(view, clipper, places, Direction::Forward, |place, element| {
                    bytes += FIELD_BYTES + element.len();
                    if bytes <= most_bytes {
                        return visit(element, &[]);
                    }
                    reached = Some(place);
                    Break(())
                })?;
            }
            Ok(())
        })?;
        Ok(reached.map_or(Ok(rows), Err))
    }

    /// Puts `new` elements in the place of those at `places`.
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
            self.put_all(view, Packed::new(Kind::List, &body).map(|row| row.member));
        }
        Ok(())
    }

    /// Removes the elements at `places`, which are in order.
    pub(crate) fn remove(&mut self, view: &mut dyn View, places: &[usize]) -> Outcome {
        let (Some(&first), Some(&last)) = (places.first(), places.last()) else { return Ok(()) };
        let (span, spilled) = (first..last + 1, self.collection.entry.spilled);
        // Each cut may lead to a merge of runs, so close ones are cheaper to close up all at once.
        let has_many_cuts = count_cuts(places) > MANY_CUTS;
        if spilled && !has_many_cuts && places.len() * self.most_runs() < last - first {
            return self.cut(view, places);
        }
        if span.len() == places.len() {
            return self.splice(view, span, std::iter::empty());
        }
        if spilled && (has_many_cuts || self.is_cheaper_to_rebuild(self.len() - places.len())) {
            let starts = [0].into_iter().chain(places.iter().map(|place| place + 1));
            let ends = places.iter().copied().chain([self.len()]);
            let gaps = starts.zip(ends).map(|(start, end)| start..end);
            return match self.load_within(view, gaps, MOST_REBUILT_BYTES, places.len())? {
                Ok(kept) => {
                    self.rebuild(view, kept.len(), kept.members());
                    Ok(())
                }
                Err(_) => self.cut(view, places),
            };
        }
        // What moves is deleted as well as put.
        let most_bytes = MOST_CLOSED_UP_BYTES.saturating_sub(FIELD_BYTES * span.len());
        let Ok(between) = self.load_within(view, [span], most_bytes, 0)? else {
            return self.cut(view, places);
        };
        let (mut kept, mut charge) = (Vec::new(), Charge::default());
        charge.reserve(&mut kept, between.len() - places.len())?;
        let stays = |(at, element)| places.binary_search(&at).is_err().then_some(element);
        kept.extend((first..).zip(between.members()).filter_map(stays));
        self.splice(view, first..last + 1, kept.into_iter())
    }

    /// Deletes the elements at `places`, which are in order and not all, and moves no others.
    fn cut(&mut self, view: &mut dyn View, places: &[usize]) -> Outcome {
        let key = self.collection.entry.key.hashed();
        let (mut runs, mut start, mut ahead) = (Runs::default(), 0, places);
        let (old, cuts) = (self.runs.read_all(view, key)?.0, count_cuts(places));
        // The runs and their table, and their copies if they are merged.
        let copies = if cuts > MANY_CUTS { 1 } else { 4 };
        self.charge.add((copies * size_of::<Run>() + FIELD_BYTES) * cuts)?;
        runs.0.reserve_exact(old.len() + cuts);
        for run in old {
            let (mut from, within) = (0, ahead.partition_point(|place| *place < start + run.len));
            for to in ahead[..within].iter().map(|place| place - start).chain([run.len]) {
                if from < to {
                    runs.0.push(Run { first: run.first + from as i64, len: to - from, ..run });
                }
                if to < run.len {
                    view.erase(key, &run.field(to));
                }
                from = to + 1;
            }
            (start, ahead) = (start + run.len, &ahead[within..]);
        }
        self.runs = runs;
        self.collection.len -= places.len();
        self.collection.changed = true;
        if cuts > MANY_CUTS { Ok(()) } else { self.merge_runs(view) }
    }

    /// If it has too many runs, writes the shortest stretch of them again as one, as far as that is cheap.
    fn merge_runs(&mut self, view: &mut dyn View) -> Outcome {
        let Some(excess @ 1..) = self.runs.0.len().checked_sub(self.most_runs()) else {
            return Ok(());
        };
        let bounds = self.runs.shortest_stretch(excess + 1);
        let mut bounds = &bounds[..];
        for _ in 0..MOST_RUNS_PASSED {
            let [start, _, .., end] = *bounds else { break };
            match self.load_within(view, std::iter::once(start..end), MOST_MERGED_BYTES, 0)? {
                Ok(elements) => return self.replace(view, start..end, elements.members()),
                // Either the runs that did fit, or those after the one that did not.
                Err(reached) => match bounds.partition_point(|bound| *bound <= reached) {
                    passed @ 3.. => bounds = &bounds[..passed],
                    passed => bounds = &bounds[passed..],
                },
            }
        }
        Ok(())
    }

    /// If a table of too many runs is to be written, also writes about as much of the list again as
    /// one run, from the end where a walk in `direction` begins. The next pops there then need no table.
    fn merge_end(&mut self, view: &mut dyn View, direction: Direction) -> Outcome {
        if self.runs.has_unread() || self.runs.0.len() <= self.most_runs() {
            return Ok(());
        }
        let most_bytes = MOST_MERGED_BYTES.min(FIELD_BYTES * self.runs.0.len());
        let (len, mut count, mut bytes) = (self.len(), 0, 0);
        self.walk(view, 0..len, direction, |_, element| {
            bytes += FIELD_BYTES + element.len();
            count += usize::from(bytes <= most_bytes);
            if bytes <= most_bytes { Continue(()) } else { Break(()) }
        })?;
        let places = if direction == Direction::Forward { 0..count } else { len - count..len };
        if self.runs.clip(places.clone()).0.len() > 1
            && let Ok(elements) = self.load_within(view, [places.clone()], most_bytes, 0)?
        {
            return self.replace(view, places, elements.members());
        }
        Ok(())
    }

    /// Removes all but the elements at `places`.
    pub(crate) fn trim(&mut self, view: &mut dyn View, places: Range<usize>) -> Outcome {
        if self.is_cheaper_to_rebuild(places.len())
            && let Ok(kept) = self.load_within(
                view,
                [places.clone()],
                MOST_REBUILT_BYTES,
                self.len() - places.len(),
            )?
        {
            return self.splice(view, 0..self.len(), kept.members());
        }
        self.splice(view, places.end..self.len(), std::iter::empty())?;
        self.splice(view, 0..places.start, std::iter::empty())
    }

    /// Whether to clear all members and write `kept` back, rather than delete the others.
    fn is_cheaper_to_rebuild(&self, kept: usize) -> bool {
        self.len().saturating_sub(kept) > MAX_SINGLE_DELETES.max(kept)
    }

    fn most_runs(&self) -> usize {
        self.len().isqrt() + 1
    }

    fn splice_members<'a>(
        &mut self,
        view: &mut dyn View,
        places: Range<usize>,
        new: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Outcome {
        let (len, new_len) = (self.len(), self.len() - places.len() + new.len());
        if new_len == len {
            let key = self.collection.entry.key.hashed();
            let runs = Clipper::new(&self.runs).clip(view, key, places)?;
            runs.fields().zip(new).for_each(|(field, element)| view.write(key, &field, &[element]));
            return Ok(());
        }
        self.collection.changed = true;
        if self.is_cheaper_to_rebuild(new_len)
            && let Ok(kept) = self.load_within(
                view,
                [0..places.start, places.end..len],
                MOST_REBUILT_BYTES,
                places.len(),
            )?
        {
            let (front, back) =
                (kept.members().take(places.start), kept.members().skip(places.start));
            self.rebuild(view, new_len, front.chain(new.map(|it| it as &[u8])).chain(back));
            return Ok(());
        }
        self.replace(view, places.clone(), new)?;
        match places.start {
            0 => self.merge_end(view, Direction::Forward),
            _ if places.end == len => self.merge_end(view, Direction::Backward),
            _ => self.merge_runs(view),
        }
    }

    /// Deletes the elements at `places`. The `new` ones join the run at an end of the list, or else
    /// make a run of their own.
    fn replace<'a>(
        &mut self,
        view: &mut dyn View,
        places: Range<usize>,
        new: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Outcome {
        let (key, len, added) = (self.collection.entry.key.hashed(), self.len(), new.len());
        let outlasts = |run: Option<&Run>| run.is_some_and(|run| run.len > places.len());
        let is_within_an_end = places.start == 0 && outlasts(self.runs.0.first())
            || places.end == len && outlasts(self.runs.0.last());
        if !is_within_an_end {
            self.runs = self.runs.read_all(view, key)?;
        }
        self.runs.clip(places.clone()).fields().for_each(|field| view.erase(key, &field));
        let (mut front, mut back) =
            (self.runs.clip(0..places.start), self.runs.clip(places.end..len));
        let target = match (front.0.last_mut(), back.0.first_mut()) {
            (None, Some(run)) => {
                (run.first, run.len) = (run.first - added as i64, run.len + added);
                Run { len: added, ..*run }
            }
            (Some(run), None) => {
                run.len += added;
                Run { first: run.first + (run.len - added) as i64, len: added, ..*run }
            }
            _ => {
                let run = Run { len: added, ..self.runs.new_run() };
                front.0.extend((added > 0).then_some(run));
                run
            }
        };
        new.enumerate()
            .for_each(|(offset, element)| view.write(key, &target.field(offset), &[element]));
        front.0.append(&mut back.0);
        (self.runs, self.collection.len) = (front, len - places.len() + added);
        Ok(())
    }

    /// Clears a spilled list, and gives it these `len` elements.
    fn rebuild<'a>(
        &mut self,
        view: &mut dyn View,
        len: usize,
        elements: impl Iterator<Item = &'a [u8]>,
    ) {
        view.erase_members(self.collection.entry.key.hashed());
        (self.collection.len, self.collection.changed, self.had_table) = (len, true, false);
        self.put_all(view, elements);
    }

    /// Writes all the elements, of a list that has no members yet, as one run.
    fn put_all<'a>(&mut self, view: &mut dyn View, elements: impl Iterator<Item = &'a [u8]>) {
        let (key, run) =
            (self.collection.entry.key.hashed(), Run { lane: 0, first: 0, len: self.len() });
        elements.enumerate().for_each(|(at, element)| view.write(key, &run.field(at), &[element]));
        self.runs = Runs((run.len > 0).then_some(run).into_iter().collect());
    }
}

/// In how many stretches these places lie, which are in order.
fn count_cuts(places: &[usize]) -> usize {
    places.chunk_by(|a, b| a + 1 == *b).count()
}

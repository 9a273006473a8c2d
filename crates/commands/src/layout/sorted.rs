//! A sorted set in its order: by score, and by member among equal scores.

use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow::{self, Break, Continue};

use abreast_view::Direction::{self, Backward, Forward};
use abreast_view::{Interrupted, View, Visitor};

use super::map::{score_field, split_score_field};
use super::{Map, Rows, Score};
use crate::args::span;
use crate::failure::Outcome;

/// A place in the order, just before where this score and member would be.
type Edge<'a> = (Score, &'a [u8]);

const FIRST: Edge = (Score::MIN, &[]);
const LAST: Edge = (Score::MAX, &[]);

/// A place among members that are ordered by their bytes alone.
pub(crate) enum LexEdge {
    /// Just before where this member would be.
    Before(Vec<u8>),
    /// After them all.
    End,
}

impl LexEdge {
    fn precedes(&self, member: &[u8]) -> bool {
        matches!(self, Self::Before(edge) if &edge[..] <= member)
    }

    fn at(&self, score: Score) -> Edge<'_> {
        match self {
            Self::Before(member) => (score, member),
            Self::End => LAST,
        }
    }
}

/// A part of a sorted set.
pub(crate) enum Interval {
    /// From one rank through another, counted in the direction of reading, or if negative against.
    Ranks(i64, i64),
    /// From one score up to, and without, another.
    Scores(Score, Score),
    /// From one place up to another.
    Members(LexEdge, LexEdge),
}

/// Rows of a sorted set, in the order they are wanted.
pub(crate) struct Selection {
    pub(crate) interval: Interval,
    pub(crate) direction: Direction,
    /// The rows to pass over. An interval of ranks has neither this nor a limit.
    pub(crate) offset: usize,
    pub(crate) limit: usize,
}

impl Selection {
    /// All of an interval.
    pub(crate) fn new(interval: Interval, direction: Direction) -> Self {
        Self { interval, direction, offset: 0, limit: usize::MAX }
    }
}

impl Map<'_> {
    /// Visits the selected members and their scores.
    pub(crate) fn select(
        &self,
        view: &mut dyn View,
        rows: &Selection,
        visit: &mut Visitor,
    ) -> Outcome {
        let Selection { direction, offset, limit, .. } = *rows;
        match &rows.interval {
            Interval::Ranks(start, stop) => {
                self.select_ranks(view, *start, *stop, direction, visit)
            }
            Interval::Scores(from, to) => {
                let edges = ((*from, &[][..]), (*to, &[][..]));
                Ok(self.walk(view, edges, direction, &mut page(offset, limit, visit))?)
            }
            Interval::Members(from, to) => {
                // With scores that differ, the members are not in order, and all must be tried.
                let score = self.common_score(view)?;
                let edges = score.map_or((FIRST, LAST), |score| (from.at(score), to.at(score)));
                let mut page = page(offset, limit, visit);
                Ok(self.walk(view, edges, direction, &mut |member, score| {
                    let inside = from.precedes(member) && !to.precedes(member);
                    if inside { page(member, score) } else { Continue(()) }
                })?)
            }
        }
    }

    pub(crate) fn load(&self, view: &mut dyn View, selection: &Selection) -> Outcome<Rows> {
        let mut outcome = Ok(());
        let rows = Rows::collect(|visit| {
            outcome = self.select(view, selection, visit);
            Ok(())
        });
        outcome.and(rows)
    }

    /// Whether an interval holds every member, as far as that can be told without reading any.
    pub(crate) fn is_covered_by(&self, interval: &Interval) -> bool {
        match interval {
            Interval::Ranks(start, stop) => span(*start, *stop, self.len()).len() == self.len(),
            Interval::Scores(from, to) => {
                *from <= Score::new(f64::NEG_INFINITY) && *to > Score::new(f64::INFINITY)
            }
            Interval::Members(from, to) => from.precedes(&[]) && matches!(to, LexEdge::End),
        }
    }

    /// How many members come before one that is present.
    pub(crate) fn rank(&self, view: &mut dyn View, member: &[u8], score: Score) -> Outcome<usize> {
        let here = (score, member);
        // Nothing says which end is nearer, so each is tried, further every time.
        let mut reach = 64;
        loop {
            if let Some(below) = self.count_up_to(view, (FIRST, here), reach)? {
                return Ok(below);
            }
            if let Some(others) = self.count_up_to(view, (here, LAST), reach)? {
                return Ok(self.len() - others);
            }
            reach *= 4;
        }
    }

    fn count_up_to(
        &self,
        view: &mut dyn View,
        edges: (Edge, Edge),
        max: usize,
    ) -> Outcome<Option<usize>> {
        let mut count = 0;
        self.walk(view, edges, Forward, &mut |_, _| {
            count += 1;
            if count > max { Break(()) } else { Continue(()) }
        })?;
        Ok((count <= max).then_some(count))
    }

    fn select_ranks(
        &self,
        view: &mut dyn View,
        start: i64,
        stop: i64,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Outcome {
        let ranks = span(start, stop, self.len());
        let (before, count, after) = (ranks.start, ranks.len(), self.len() - ranks.end);
        if count == 0 {
            return Ok(());
        }
        if before <= after + count {
            return Ok(self.walk(
                view,
                (FIRST, LAST),
                direction,
                &mut page(before, count, visit),
            )?);
        }
        let opposite = if direction == Forward { Backward } else { Forward };
        let rows = Rows::collect(|collect| {
            self.walk(view, (FIRST, LAST), opposite, &mut page(after, count, collect))
        })?;
        let _ = rows.iter().rev().try_for_each(|(member, score)| visit(member, score));
        Ok(())
    }

    /// The score of every member, if they all have the same.
    fn common_score(&self, view: &mut dyn View) -> Outcome<Option<Score>> {
        let mut ends = [None, None];
        for (end, direction) in ends.iter_mut().zip([Forward, Backward]) {
            self.walk(view, (FIRST, LAST), direction, &mut |_, score| {
                *end = Some(Score::decode(score));
                Break(())
            })?;
        }
        Ok(ends[0].filter(|_| ends[0] == ends[1]))
    }

    fn walk(
        &self,
        view: &mut dyn View,
        (from, to): (Edge, Edge),
        direction: Direction,
        visit: &mut impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Interrupted> {
        if let Some(rows) = self.0.packed() {
            rows.walk(direction, |row| {
                let inside = (from..to).contains(&(Score::decode(row.value), row.member));
                if inside { visit(row.member, row.value) } else { Continue(()) }
            });
            return Ok(());
        }
        if from >= to {
            return Ok(());
        }
        let (from, to) = (score_field(from.0, from.1), score_field(to.0, to.1));
        view.scan(
            &self.0.entry.key,
            (Included(&from), Excluded(&to)),
            direction,
            &mut |field, _| {
                let (member, score) = split_score_field(field);
                visit(member, score)
            },
        )
    }
}

/// Passes on `limit` rows after the first `offset`, and stops without asking for another.
fn page(
    mut offset: usize,
    mut limit: usize,
    visit: &mut Visitor,
) -> impl FnMut(&[u8], &[u8]) -> ControlFlow<()> {
    move |member, score| {
        if offset > 0 {
            offset -= 1;
        } else if limit > 0 {
            limit -= 1;
            visit(member, score)?;
        }
        if limit == 0 { Break(()) } else { Continue(()) }
    }
}

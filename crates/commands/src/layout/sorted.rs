//! A sorted set in its order: by score, and by member among equal scores.

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use abreast_budget::Charge;
use abreast_log::MAX_RECORD_BYTES;
use abreast_view::Direction::{self, Backward, Forward};
use abreast_view::{Interrupted, View, Visitor};

use super::field::{sort_key, split_sort_key};
use super::order::Walk;
use super::{Map, Rows, Score};
use crate::args::span;
use crate::failure::Outcome;
use crate::limits::{MOST_REBUILT_BYTES, sizes};

/// About what a record takes for a member's two objects, besides the member twice.
const ROW_BYTES: usize = 20;

/// A place in the order, just before where this score and member would be.
type Edge<'a> = (Score, &'a [u8]);

const FIRST: Edge = (Score::MIN, &[]);
const LAST: Edge = (Score::MAX, &[]);

/// On its way to the engine a bound is copied up to this often: into a sort key, a field, a window
/// and a lookup, among others.
const COPIES_OF_AN_EDGE: usize = 8;

/// A place among members that are ordered by their bytes alone.
pub(crate) enum LexEdge {
    /// Just before where this member would be.
    Before { member: Vec<u8>, _copies: Charge },
    /// After them all.
    End,
}

impl LexEdge {
    /// Just before the member that `parts` make up.
    pub(crate) fn before(parts: &[&[u8]]) -> Outcome<Self> {
        let mut copies = Charge::default();
        copies.add(COPIES_OF_AN_EDGE * parts.iter().map(|part| part.len()).sum::<usize>())?;
        Ok(Self::Before { member: parts.concat(), _copies: copies })
    }

    fn precedes(&self, member: &[u8]) -> bool {
        matches!(self, Self::Before { member: edge, .. } if &edge[..] <= member)
    }

    fn at(&self, score: Score) -> Edge<'_> {
        match self {
            Self::Before { member, .. } => (score, member),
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
        visit: &mut (impl FnMut(&[u8], &[u8]) -> ControlFlow<()> + ?Sized),
    ) -> Outcome {
        let Selection { direction, mut offset, mut limit, .. } = *rows;
        let edges = match &rows.interval {
            Interval::Ranks(start, stop) => {
                let ranks = span(*start, *stop, self.len());
                (offset, limit) = (ranks.start, ranks.len());
                (FIRST, LAST)
            }
            interval => match self.edges(view, interval)? {
                Some(edges) => edges,
                None => {
                    return self
                        .select_unordered(view, rows, &mut |member, score| visit(member, score));
                }
            },
        };
        if limit > 0 {
            self.walk(view, edges, direction, offset, &mut page(0, limit, visit))?;
        }
        Ok(())
    }

    /// How many members are in an interval of scores or of members.
    pub(crate) fn count(&self, view: &mut dyn View, interval: Interval) -> Outcome<usize> {
        if let Some(edges) = self.edges(view, &interval)? {
            return self.count_between(view, edges);
        }
        let mut count = 0;
        self.select_unordered(view, &Selection::new(interval, Forward), &mut |_, _| {
            count += 1;
            Continue(())
        })?;
        Ok(count)
    }

    pub(crate) fn load(&self, view: &mut dyn View, selection: &Selection) -> Outcome<Rows> {
        let mut outcome = Ok(());
        let rows = Rows::collect(|visit| {
            outcome = self.select(view, selection, visit);
            Ok(())
        });
        outcome.and(rows)
    }

    /// Removes an interval's members, saves the set, and says how many they were.
    ///
    /// Each deletion is logged with its member. So where far more go than stay, as in a trim to the
    /// top hundred, the set is cleared and rebuilt, and those that go are never read.
    pub(crate) fn remove_interval(self, view: &mut dyn View, interval: Interval) -> Outcome<usize> {
        let many = sizes().chunk * sizes().fan_out;
        let mut selection = Selection { limit: many, ..Selection::new(interval, Forward) };
        let few = match selection.interval {
            Interval::Ranks(start, stop) if span(start, stop, self.len()).len() >= many => None,
            _ => Some(self.load(view, &selection)?).filter(|rows| rows.len() < many),
        };
        if few.is_none()
            && let Some(ranks) = self.ranks_of(view, &selection.interval)?
            && ranks.len() > 2 * (self.len() - ranks.len())
            && let Some(kept) = self.load_outside(view, ranks.clone())?
        {
            return Self::new(self.collection.cleared(view))
                .fill(view, &kept)
                .map(|()| ranks.len());
        }
        selection.limit = usize::MAX;
        let rows = few.map_or_else(|| self.load(view, &selection), Ok)?;
        self.remove_rows(view, &rows).map(|()| rows.len())
    }

    /// The ranks of an interval's members, if those lie together.
    fn ranks_of(&self, view: &mut dyn View, interval: &Interval) -> Outcome<Option<Range<usize>>> {
        if let Interval::Ranks(start, stop) = interval {
            return Ok(Some(span(*start, *stop, self.len())));
        }
        let Some((from, to)) = self.edges(view, interval)? else { return Ok(None) };
        Ok(Some(self.count_between(view, (FIRST, from))?..self.count_between(view, (FIRST, to))?))
    }

    /// The rows before and after `ranks`, unless writing them again would nearly fill the record,
    /// with what a block has written before, and take more of it than deleting the others.
    fn load_outside(&self, view: &mut dyn View, ranks: Range<usize>) -> Outcome<Option<Rows>> {
        let walk = |view: &mut dyn View, part: Range<usize>, visit: &mut Visitor| {
            if part.is_empty() {
                return Ok(());
            }
            let visit = &mut page(0, part.len(), visit);
            self.walk(view, (FIRST, LAST), Forward, part.start, visit).map(drop)
        };
        let size = |member: &[u8]| ROW_BYTES + 2 * member.len();
        let load = |view: &mut dyn View, most_bytes: usize| {
            let mut bytes = 0;
            let rows = Rows::collect(|visit| {
                [0..ranks.start, ranks.end..self.len()].into_iter().try_for_each(|part| {
                    walk(view, part, &mut |member, score| {
                        bytes += size(member);
                        if bytes > most_bytes { Break(()) } else { visit(member, score) }
                    })
                })
            });
            rows.map(|rows| (bytes <= most_bytes).then_some(rows))
        };
        let room = MOST_REBUILT_BYTES.saturating_sub(view.written_bytes());
        if let Some(kept) = load(view, room)? {
            return Ok(Some(kept));
        }
        let mut spared = 0;
        walk(view, ranks.clone(), &mut |member, _| {
            spared += size(member);
            if spared > 2 * MAX_RECORD_BYTES { Break(()) } else { Continue(()) }
        })?;
        if spared > room { load(view, spared) } else { Ok(None) }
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
        self.count_between(view, (FIRST, (score, member)))
    }

    fn count_between(&self, view: &mut dyn View, edges: (Edge, Edge)) -> Outcome<usize> {
        Ok(self.walk(view, edges, Forward, usize::MAX, &mut |_, _| Continue(()))?)
    }

    /// Where an interval of scores or members lies. One of members has no such place if the scores
    /// differ, since the members are then not in order.
    fn edges<'a>(
        &self,
        view: &mut dyn View,
        interval: &'a Interval,
    ) -> Outcome<Option<(Edge<'a>, Edge<'a>)>> {
        Ok(match interval {
            Interval::Scores(from, to) => Some(((*from, &[]), (*to, &[]))),
            Interval::Members(from, to) => {
                self.common_score(view)?.map(|score| (from.at(score), to.at(score)))
            }
            Interval::Ranks(..) => unreachable!("ranks are counted, not looked up"),
        })
    }

    /// Selects from an interval of members by trying them all.
    fn select_unordered(
        &self,
        view: &mut dyn View,
        rows: &Selection,
        visit: &mut Visitor,
    ) -> Outcome {
        let Interval::Members(from, to) = &rows.interval else { unreachable!("it has edges") };
        let mut page = page(rows.offset, rows.limit, visit);
        self.walk(view, (FIRST, LAST), rows.direction, 0, &mut |member, score| {
            let inside = from.precedes(member) && !to.precedes(member);
            if inside { page(member, score) } else { Continue(()) }
        })?;
        Ok(())
    }

    /// The score of every member, if they all have the same.
    fn common_score(&self, view: &mut dyn View) -> Outcome<Option<Score>> {
        let mut ends = [None, None];
        for (end, direction) in ends.iter_mut().zip([Forward, Backward]) {
            self.walk(view, (FIRST, LAST), direction, 0, &mut |_, score| {
                *end = Some(Score::decode(score));
                Break(())
            })?;
        }
        Ok(ends[0].filter(|_| ends[0] == ends[1]))
    }

    /// Visits the rows between two edges, after the first `skip`. Returns how many it skipped.
    fn walk(
        &self,
        view: &mut dyn View,
        (from, to): (Edge, Edge),
        direction: Direction,
        skip: usize,
        visit: &mut impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<usize, Interrupted> {
        if let Some(rows) = self.collection.packed() {
            let mut seen = 0;
            rows.walk(direction, |row| {
                let inside = (from..to).contains(&(Score::decode(row.value), row.member));
                seen += usize::from(inside);
                if inside && seen > skip { visit(row.member, row.value) } else { Continue(()) }
            });
            return Ok(seen.min(skip));
        }
        let (lower, upper) = (sort_key(from.0, from.1), sort_key(to.0, to.1));
        let mut walk = Walk {
            // The first chunk starts here, and can be skipped only if the walk covers it.
            from: if from.0 == Score::MIN { &[] } else { &lower },
            to: &upper,
            direction,
            skip,
            visit: |sort_key: &[u8]| {
                let (member, score) = split_sort_key(sort_key);
                visit(member, score)
            },
        };
        self.order.walk(view, self.collection.entry.key.hashed(), &mut walk)?;
        Ok(skip - walk.skip)
    }
}

/// Passes on `limit` rows after the first `offset`, and stops without asking for another.
fn page(
    mut offset: usize,
    mut limit: usize,
    visit: &mut (impl FnMut(&[u8], &[u8]) -> ControlFlow<()> + ?Sized),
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

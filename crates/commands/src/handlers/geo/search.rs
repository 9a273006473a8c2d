//! The one search that `GEOSEARCH`, `GEORADIUS` and their relatives share.

use std::cmp::Ordering;
use std::ops::ControlFlow::{Break, Continue};

use abreast_budget::Charge;
use abreast_resp::Reply;
use abreast_view::{Direction, View};

use super::earth::{Point, Shape};
use super::query::{Form, Query};
use super::{show_distance, show_point};
use crate::failure::Outcome;
use crate::handlers::maps::{ZSET, open};
use crate::handlers::{answer, import};
use crate::layout::{Interval, Kind, Map, Rows, Score, Selection};
use crate::request::Args;

/// About what an allocation takes, besides its contents.
const ALLOCATION_BYTES: usize = 16;

pub(crate) fn geosearch(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    run(view, args, Form::Search, reply)
}

pub(crate) fn geosearchstore(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    run(view, args, Form::SearchStore, reply)
}

pub(crate) const POINT: bool = false;
pub(crate) const MEMBER: bool = true;

pub(crate) fn radius<const BY: bool>(
    view: &mut dyn View,
    args: &Args,
    reply: &mut Reply,
) -> Outcome {
    run(view, args, Form::Radius { by_member: BY, may_store: true }, reply)
}

pub(crate) fn radius_ro<const BY: bool>(
    view: &mut dyn View,
    args: &Args,
    reply: &mut Reply,
) -> Outcome {
    run(view, args, Form::Radius { by_member: BY, may_store: false }, reply)
}

fn run(view: &mut dyn View, args: &Args, form: Form, reply: &mut Reply) -> Outcome {
    let set = open::<ZSET>(view, args.key(if form == Form::SearchStore { 2 } else { 1 }))?;
    let query = Query::parse(view, &set, args, form)?;
    let mut found =
        Found { query: &query, hits: Vec::new(), tied_metres: None, charge: Charge::default() };
    if let Some(shape) = query.shape {
        found.search(view, &set, shape)?;
    }
    let Some(destination) = query.destination else { return found.show(reply) };
    let mut rows = Rows::default();
    for hit in &found.hits {
        let score = if query.stores_distances { hit.metres / query.unit } else { hit.score };
        rows.push(&hit.member, Score::new(score).as_ref())?;
    }
    let had_choice = found.had_choice();
    drop(found);
    Map::store(view, args.key(destination), Kind::SortedSet, &rows)?;
    import::doubt_if(view, had_choice)?;
    answer(reply, rows.len())
}

/// A member that is in the area.
struct Hit {
    member: Box<[u8]>,
    score: f64,
    metres: f64,
}

impl Hit {
    /// Those at the same distance keep the set's order.
    fn compare(&self, other: &Self, order: Option<Direction>) -> Ordering {
        let nearer = self.metres.total_cmp(&other.metres);
        (if order == Some(Direction::Backward) { nearer.reverse() } else { nearer })
            .then_with(|| self.score.total_cmp(&other.score))
            .then_with(|| self.member.cmp(&other.member))
    }
}

/// A query's results. With `COUNT` it never holds more than twice that many.
struct Found<'a> {
    query: &'a Query,
    hits: Vec<Hit>,
    /// The last distance at which one member was kept, and another dropped.
    tied_metres: Option<f64>,
    charge: Charge,
}

impl Found<'_> {
    fn search(&mut self, view: &mut dyn View, set: &Map, shape: Shape) -> Outcome {
        for range in shape.cover(self.query.centre) {
            let [from, to] = [range.start, range.end].map(|bound| Score::new(bound as f64));
            let selection = Selection::new(Interval::Scores(from, to), Direction::Forward);
            let mut outcome = Ok(());
            set.select(view, &selection, &mut |member, score| {
                outcome = self.consider(shape, member, Score::decode(score).value());
                if outcome.is_err() || self.has_enough() { Break(()) } else { Continue(()) }
            })?;
            outcome?;
            if self.has_enough() {
                break;
            }
        }
        self.keep_best();
        if let order @ Some(_) = self.query.order {
            self.hits.sort_unstable_by(|a, b| a.compare(b, order));
        }
        Ok(abreast_budget::long_step()?)
    }

    fn has_enough(&self) -> bool {
        self.query.any && self.query.count == Some(self.hits.len())
    }

    /// Whether other members would have suited the query as well.
    fn had_choice(&self) -> bool {
        self.has_enough() || self.hits.iter().any(|hit| Some(hit.metres) == self.tied_metres)
    }

    fn consider(&mut self, shape: Shape, member: &[u8], score: f64) -> Outcome {
        abreast_budget::step()?;
        if let Some(metres) = shape.distance_within(self.query.centre, Point::of_score(score)) {
            self.charge.reserve(&mut self.hits, 1)?;
            self.charge.add(ALLOCATION_BYTES + member.len())?;
            self.hits.push(Hit { member: member.into(), score, metres });
            if self.query.count == Some(self.hits.len() / 2) {
                self.keep_best();
            }
        }
        Ok(())
    }

    /// Drops all but the first `COUNT` in the query's order.
    fn keep_best(&mut self) {
        let Some(count) = self.query.count.filter(|count| *count < self.hits.len()) else { return };
        self.hits.select_nth_unstable_by(count, |a, b| a.compare(b, self.query.order));
        let metres = self.hits[count].metres;
        if self.hits[..count].iter().any(|hit| hit.metres.total_cmp(&metres).is_eq()) {
            self.tied_metres = Some(metres);
        }
        for hit in self.hits.drain(count..) {
            self.charge.release(ALLOCATION_BYTES + hit.member.len());
        }
    }

    fn show(&self, reply: &mut Reply) -> Outcome {
        let query = self.query;
        reply.array(self.hits.len());
        for hit in &self.hits {
            abreast_budget::step()?;
            if query.extras() > 0 {
                reply.array(1 + query.extras());
            }
            reply.bulk(&hit.member);
            if query.with_distance {
                show_distance(reply, hit.metres / query.unit);
            }
            if query.with_hash {
                reply.integer(hit.score as i64);
            }
            if query.with_point {
                show_point(reply, Point::of_score(hit.score));
            }
        }
        Ok(())
    }
}

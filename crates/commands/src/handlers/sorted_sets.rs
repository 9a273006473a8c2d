//! Sorted sets, a member at a time and from their ends.

use abreast_budget::Charge;
use abreast_resp::{Protocol, Reply};
use abreast_view::{Direction, View};
use smallvec::SmallVec;

use super::maps::{ZSET, open};
use super::{Shown, answer};
use crate::args::{self, Words, float, keyword, pop_count};
use crate::failure::{MEMBER_TOO_LONG, Outcome, SYNTAX, arity, error};
use crate::layout::{Interval, Key, Kind, Map, Rows, Score, Selection};
use crate::limits::sizes;
use crate::request::Args;

#[derive(Default)]
pub(super) struct AddOptions {
    pub(super) nx: bool,
    pub(super) xx: bool,
    gt: bool,
    lt: bool,
    pub(super) count_changed: bool,
    increment: bool,
}

impl AddOptions {
    /// Takes options for as long as there are some, which leaves the scores and members.
    fn parse<'a>(&mut self, rest: &mut impl Words<'a>) -> Outcome {
        while let Some(option) = rest.clone().next().filter(|option| option.len() <= 4) {
            match &keyword(option)[..] {
                b"nx" => self.nx = true,
                b"xx" => self.xx = true,
                b"gt" => self.gt = true,
                b"lt" => self.lt = true,
                b"ch" => self.count_changed = true,
                b"incr" => self.increment = true,
                _ => break,
            }
            rest.next();
        }
        if rest.len() == 0 || !rest.len().is_multiple_of(2) {
            return Err(SYNTAX);
        }
        if self.nx && self.xx {
            return Err(error("ERR XX and NX options at the same time are not compatible"));
        }
        if u8::from(self.nx) + u8::from(self.gt) + u8::from(self.lt) > 1 {
            return Err(error("ERR GT, LT, and/or NX options at the same time are not compatible"));
        }
        if self.increment && rest.len() > 2 {
            return Err(error("ERR INCR option supports a single increment-element pair"));
        }
        Ok(())
    }

    /// The score that a member is to have, unless the options say to leave it.
    fn apply(&self, old: Option<f64>, given: f64) -> Outcome<Option<f64>> {
        let Some(old) = old else { return Ok((!self.xx).then_some(given)) };
        if self.nx {
            return Ok(None);
        }
        let new = if self.increment { old + given } else { given };
        if new.is_nan() {
            return Err(error("ERR resulting score is not a number (NaN)"));
        }
        Ok((!(self.gt && new <= old || self.lt && new >= old)).then_some(new))
    }

    fn add(mut self, view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
        let mut rest = args.words_from(2);
        self.parse(&mut rest)?;
        let (count, mut charge) = (rest.len() / 2, Charge::default());
        charge.add(count * size_of::<f64>())?;
        let (pairs, mut scores) =
            (args::pairs(rest).ok_or(SYNTAX)?, SmallVec::<[f64; 4]>::with_capacity(count));
        for [score, _] in pairs.clone() {
            scores.push(float(score)?);
        }
        self.set_scores(view, args.key(1), pairs.map(|[_, member]| member), &scores, reply)
    }

    /// Gives each member its score, as far as the options allow, and replies as `ZADD` does.
    #[inline]
    pub(super) fn set_scores<'a>(
        &self,
        view: &mut dyn View,
        key: Key<'_>,
        members: impl Iterator<Item = &'a [u8]> + Clone,
        scores: &[f64],
        reply: &mut Reply,
    ) -> Outcome {
        let (mut added, mut changed, mut last) = (0, 0, None);
        Map::with(view, (key, Kind::SortedSet), |view, set| {
            for member in members.clone() {
                if member.len() > sizes().sorted_member
                    && !self.xx
                    && !set.contains(view, member)?
                {
                    return Err(MEMBER_TOO_LONG);
                }
            }
            for (member, &given) in members.zip(scores) {
                added += usize::from(set.update(view, member, |old| {
                    let old = old.map(|old| Score::decode(old).value());
                    last = self.apply(old, given)?;
                    changed += usize::from(last.is_some() && last != old);
                    Ok(last.map(Score::new))
                })?);
            }
            Ok(())
        })?;
        if self.increment {
            score_or_null(reply, last);
            return Ok(());
        }
        answer(reply, if self.count_changed { changed } else { added })
    }
}

pub(crate) fn zadd(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    AddOptions::default().add(view, args, reply)
}

pub(crate) fn zincrby(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    AddOptions { increment: true, ..AddOptions::default() }.add(view, args, reply)
}

fn score_or_null(reply: &mut Reply, score: Option<f64>) {
    match score {
        Some(score) => reply.double(score),
        None => reply.null(),
    }
}

pub(crate) fn zscore(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    Map::look_up(view, (args.key(1), Kind::SortedSet), &args[2..], |score| {
        score_or_null(reply, score.map(|score| Score::decode(score).value()));
    })
}

pub(crate) fn zmscore(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    reply.array(args.len() - 2);
    zscore(view, args, reply)
}

pub(crate) fn zrank(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    rank(view, args, Direction::Forward, reply)
}

pub(crate) fn zrevrank(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    rank(view, args, Direction::Backward, reply)
}

fn rank(view: &mut dyn View, args: &Args, direction: Direction, reply: &mut Reply) -> Outcome {
    let with_score = match args[3..] {
        [] => false,
        [option] if option.eq_ignore_ascii_case(b"withscore") => true,
        [_] => return Err(SYNTAX),
        _ => return Err(arity(&args::name(args))),
    };
    let set = open::<ZSET>(view, args.key(1))?;
    let Some(score) = set.get(view, args[2], |score| score.map(Score::decode))? else {
        if with_score {
            reply.null_array()
        } else {
            reply.null()
        }
        return Ok(());
    };
    let below = set.rank(view, args[2], score)?;
    let rank = if direction == Direction::Forward { below } else { set.len() - 1 - below };
    if !with_score {
        return answer(reply, rank);
    }
    reply.array(2);
    reply.integer(rank as i64);
    reply.double(score.value());
    Ok(())
}

pub(crate) fn zpopmin(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_one_key(view, args, Direction::Forward, reply)
}

pub(crate) fn zpopmax(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_one_key(view, args, Direction::Backward, reply)
}

fn pop_one_key(view: &mut dyn View, args: &Args, from: Direction, reply: &mut Reply) -> Outcome {
    let count = match args[2..] {
        [] => None,
        [count] => Some(pop_count(count)?),
        _ => return Err(SYNTAX),
    };
    let set = open::<ZSET>(view, args.key(1))?;
    let popped = pop(view, set, from, count.unwrap_or(1))?;
    // Without a count, the one pair is the whole reply, in either protocol.
    let shown = Shown::with_scores(true);
    match popped.iter().next() {
        Some((member, score)) if count.is_none() && reply.protocol() == Protocol::Resp3 => {
            shown.row(reply, member, score);
        }
        _ => shown.rows(reply, &popped),
    }
    Ok(())
}

pub(super) fn end(arg: &[u8]) -> Outcome<Direction> {
    match &keyword(arg)[..] {
        b"min" => Ok(Direction::Forward),
        b"max" => Ok(Direction::Backward),
        _ => Err(SYNTAX),
    }
}

pub(crate) fn zmpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    super::pop_from_first(view, args, reply, end, pop_named)
}

/// If the set has members, replies with its name and pops into an array. Says whether it had any.
pub(super) fn pop_named(
    view: &mut dyn View,
    key: Key,
    from: Direction,
    count: usize,
    reply: &mut Reply,
) -> Outcome<bool> {
    let (name, set) = (key.name(), open::<ZSET>(view, key)?);
    if set.len() == 0 {
        return Ok(false);
    }
    let popped = pop(view, set, from, count)?;
    reply.array(2);
    reply.bulk(name);
    reply.array(popped.len());
    for (member, score) in popped.iter() {
        reply.array(2);
        reply.bulk(member);
        reply.double(Score::decode(score).value());
    }
    Ok(true)
}

pub(super) fn pop(view: &mut dyn View, set: Map, from: Direction, count: usize) -> Outcome<Rows> {
    if count == 0 {
        return Ok(Rows::default());
    }
    let popped = set.load(view, &Selection::new(Interval::Ranks(0, count as i64 - 1), from))?;
    set.remove_rows(view, &popped)?;
    Ok(popped)
}

//! `SORT`. The keys that `BY` and `GET` lead to are declared as they are reached, as a script's are.

use std::cmp::Ordering;
use std::ops::Range;

use abreast_budget::Charge;
use abreast_resp::Reply;
use abreast_view::Direction::{self, Backward, Forward};
use abreast_view::View;

use super::{answer, import};
use crate::args::{Rest, before_nul, float, integer, keyword, value};
use crate::failure::{Outcome, SYNTAX, WRONG_TYPE, error};
use crate::key_spec::KeyPlaces;
use crate::layout::{Entry, Head, Interval, Key, Kind, List, Map, Rows, Selection};
use crate::limits::MAX_KEY_BYTES;
use crate::notifications::note_miss;
use crate::request::Args;

/// The source, and the word after the last `STORE`.
pub(crate) fn key_places(words: &[&[u8]]) -> KeyPlaces {
    let (mut at, mut target) = (2, 0..0);
    while let Some(word) = words.get(at) {
        at += match &keyword(word)[..] {
            b"store" => {
                target = at + 1..at + 2;
                2
            }
            b"limit" => 3,
            b"by" | b"get" => 2,
            _ => 1,
        };
    }
    [1..2, target]
}

/// Where to find a value for each element.
#[derive(Clone, Copy)]
enum Pattern<'a> {
    /// `#`.
    Element,
    /// It has no `*`.
    Nothing,
    /// In the string at `prefix*suffix`, or in the hash at `prefix*suffix->field`.
    Key { prefix: &'a [u8], suffix: &'a [u8], field: Option<&'a [u8]> },
}

impl<'a> Pattern<'a> {
    fn parse(pattern: &'a [u8]) -> Self {
        let text = before_nul(pattern);
        let Some(star) = text.iter().position(|byte| *byte == b'*') else {
            return if text == b"#" { Self::Element } else { Self::Nothing };
        };
        let (prefix, rest) = (&pattern[..star], &pattern[star + 1..]);
        match text[star + 1..].windows(3).position(|bytes| bytes.starts_with(b"->")) {
            Some(at) => Self::Key { prefix, suffix: &rest[..at], field: Some(&rest[at + 2..]) },
            None => Self::Key { prefix, suffix: rest, field: None },
        }
    }

    /// Lends `take` the value for `element`, and returns its result, if there is such a value.
    /// It clears `is_exact` if an import's source may have had another.
    fn look_up<T>(
        self,
        view: &mut dyn View,
        args: &Args,
        (element, is_exact): (&[u8], &mut bool),
        mut take: impl FnMut(&[u8]) -> Outcome<T>,
    ) -> Outcome<Option<T>> {
        abreast_budget::step()?;
        let (name, field) = match self {
            Self::Element => return take(element).map(Some),
            Self::Key { prefix, suffix, field }
                if prefix.len() + element.len() + suffix.len() <= MAX_KEY_BYTES =>
            {
                ([prefix, element, suffix].concat(), field)
            }
            _ => return Ok(None),
        };
        let (key, mut taken) = (Key::new(&name, args.context()), None);
        view.declare(key.hashed())?;
        *is_exact &= import::guard::is_as_at_source(view, &key)?;
        args.context().note_use(view.notes(), &key, false);
        match field {
            None => {
                let entry = Entry::load(view, key.clone())?;
                if !entry.exists() {
                    note_miss(view, args, &key)?;
                } else if entry.kind == Kind::String {
                    taken = Some(entry.read_string(view, 0..entry.string_len(), take)?);
                }
            }
            Some(field) => match Head::load(view, key.clone())?.kind() {
                Some(Kind::Hash) => {
                    let hash = (key, Kind::Hash);
                    Map::look_up(view, hash, &[field], |value| taken = value.map(&mut take))?;
                }
                Some(_) => {}
                None => note_miss(view, args, &key)?,
            },
        }
        taken.transpose()
    }
}

struct Sort<'a> {
    direction: Direction,
    is_alphabetic: bool,
    offset: usize,
    count: usize,
    by: Pattern<'a>,
    /// What to give for each element. There is at least one.
    gets: Vec<Pattern<'a>>,
    /// The place of the key to store the result in.
    target: Option<usize>,
    /// Whether the result depends on the order of elements with equal texts, which Redis leaves open.
    has_ties: bool,
    /// False if it is an import's, and has read what others wrote.
    is_exact: bool,
    charge: Charge,
}

/// An element's place in the source, and its weight unless the order is alphabetic.
type Item = (usize, f64);

impl<'a> Sort<'a> {
    fn parse(args: Rest<'a>, may_store: bool) -> Outcome<Self> {
        let mut sort = Self {
            direction: Forward,
            is_alphabetic: false,
            offset: 0,
            count: usize::MAX,
            by: Pattern::Element,
            gets: Vec::new(),
            target: None,
            has_ties: false,
            is_exact: true,
            charge: Charge::default(),
        };
        let mut rest = &args[2..];
        while let Some(option) = rest.split_off_first() {
            match (&keyword(option)[..], rest.len()) {
                (b"asc", _) => sort.direction = Forward,
                (b"desc", _) => sort.direction = Backward,
                (b"alpha", _) => sort.is_alphabetic = true,
                (b"limit", 2..) => {
                    sort.offset = integer(value(&mut rest)?)?.try_into().unwrap_or(0);
                    sort.count = integer(value(&mut rest)?)?.try_into().unwrap_or(usize::MAX);
                }
                (b"store", left) if may_store => {
                    value(&mut rest)?;
                    sort.target = Some(args.len() - left);
                }
                (b"by", _) => match Pattern::parse(value(&mut rest)?) {
                    Pattern::Element => sort.by = Pattern::Nothing,
                    _ if matches!(sort.by, Pattern::Nothing) => {}
                    pattern => sort.by = pattern,
                },
                (b"get", _) => {
                    sort.charge.reserve(&mut sort.gets, 1)?;
                    sort.gets.push(Pattern::parse(value(&mut rest)?));
                }
                _ => return Err(SYNTAX),
            }
        }
        if sort.gets.is_empty() {
            sort.gets.push(Pattern::Element);
        }
        Ok(sort)
    }

    /// The places that `LIMIT` leaves among `len`.
    fn limited(&self, len: usize) -> Range<usize> {
        self.offset.min(len)..self.offset.saturating_add(self.count).min(len)
    }

    /// The source's elements, and the places among them of those that are wanted, in order.
    fn select(&mut self, view: &mut dyn View, args: &Args) -> Outcome<(Rows, Vec<Item>)> {
        let entry = Entry::load(view, args.key(1))?;
        let kind = if entry.exists() { entry.kind } else { Kind::List };
        // Redis sorts a set in any case if the order would be stored, or shown to a script.
        if kind == Kind::Set && matches!(self.by, Pattern::Nothing) {
            (self.by, self.is_alphabetic) = (Pattern::Element, true);
        }
        let keeps_order = matches!(self.by, Pattern::Nothing);
        let direction = if keeps_order { self.direction } else { Forward };
        let wanted = |len| if keeps_order { self.limited(len) } else { 0..len };
        let elements = match kind {
            Kind::List => {
                let list = List::open(view, args.key(1))?;
                let (len, Range { start, end }) = (list.len(), wanted(list.len()));
                let places = if direction == Forward { start..end } else { len - end..len - start };
                list.load(view, places, direction)?
            }
            Kind::SortedSet => {
                let set = Map::from_entry(entry, kind)?;
                match wanted(set.len()) {
                    ranks if ranks.is_empty() => Rows::default(),
                    Range { start, end } => {
                        let ranks = Interval::Ranks(start as i64, end as i64 - 1);
                        set.load(view, &Selection::new(ranks, direction))?
                    }
                }
            }
            Kind::Set => {
                let set = Map::from_entry(entry, kind)?;
                Rows::collect(|visit| set.each(view, visit))?
            }
            _ => return Err(WRONG_TYPE),
        };
        let mut items = Vec::new();
        self.charge.reserve(&mut items, elements.len())?;
        items.extend((0..elements.len()).map(|place| (place, 0.0)));
        if !keeps_order {
            self.arrange(view, args, &elements, &mut items)?;
        }
        Ok((elements, items))
    }

    /// Sorts `items`, and keeps those that `LIMIT` leaves.
    fn arrange(
        &mut self,
        view: &mut dyn View,
        args: &Args,
        elements: &Rows,
        items: &mut Vec<Item>,
    ) -> Outcome {
        let has_texts = self.is_alphabetic && matches!(self.by, Pattern::Key { .. });
        let mut texts = Rows::default();
        for ((_, weight), element) in items.iter_mut().zip(elements.members()) {
            if !self.is_alphabetic {
                *weight = self
                    .by
                    .look_up(view, args, (element, &mut self.is_exact), parse_weight)?
                    .unwrap_or(0.0);
            } else if has_texts {
                match self.by.look_up(view, args, (element, &mut self.is_exact), |text| {
                    texts.push(text, &[])
                })? {
                    // An absent text comes before even an empty one.
                    Some(()) => *weight = 1.0,
                    None => texts.push(&[], &[])?,
                }
            }
        }
        let texts = if has_texts { &texts } else { elements };
        let compare = |a: &Item, b: &Item| {
            let by_weight = a.1.partial_cmp(&b.1).unwrap_or(Ordering::Equal);
            let order = by_weight.then_with(|| texts.get(a.0).0.cmp(texts.get(b.0).0));
            if self.direction == Forward { order } else { order.reverse() }.then(a.0.cmp(&b.0))
        };
        let kept = self.limited(items.len());
        if has_texts && view.holds_deadlines() {
            items.sort_unstable_by(compare);
            let mut places = 0..0;
            for tied in items.chunk_by(|a, b| a.1 == b.1 && texts.get(a.0).0 == texts.get(b.0).0) {
                places = places.end..places.end + tied.len();
                let is_kept = places.start.max(kept.start) < places.end.min(kept.end);
                let first = elements.get(tied[0].0).0;
                self.has_ties |= is_kept && tied.iter().any(|it| elements.get(it.0).0 != first);
            }
        }
        if kept.end < items.len() {
            items.select_nth_unstable_by(kept.end, compare);
            items.truncate(kept.end);
        }
        items.sort_unstable_by(compare);
        items.drain(..kept.start);
        Ok(())
    }

    fn run(mut self, view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
        let (elements, items) = self.select(view, args)?;
        let elements = items.iter().map(|(place, _)| elements.get(*place).0);
        let cells = elements.flat_map(|element| self.gets.iter().map(move |get| (element, get)));
        let Some(target) = self.target else {
            reply.array(items.len() * self.gets.len());
            for (element, get) in cells {
                let show = |value: &[u8]| {
                    reply.bulk(value);
                    Ok(())
                };
                get.look_up(view, args, (element, &mut self.is_exact), show)?
                    .unwrap_or_else(|| reply.null());
            }
            return Ok(());
        };
        let mut rows = Rows::default();
        for (element, get) in cells {
            if get
                .look_up(view, args, (element, &mut self.is_exact), |value| rows.push(value, &[]))?
                .is_none()
            {
                rows.push(&[], &[])?;
            }
        }
        Head::load(view, args.key(target))?.delete(view);
        let mut list = List::open(view, args.key(target))?;
        list.splice(view, 0..0, rows.members())?;
        list.save(view)?;
        import::doubt_if(view, self.has_ties)?;
        if !self.is_exact {
            return Err(error("ERR it has read what the cluster's clients wrote"));
        }
        answer(reply, rows.len())
    }
}

/// Laxer than a score: nothing is zero, and space may lead.
fn parse_weight(text: &[u8]) -> Outcome<f64> {
    let spaces = text.iter().take_while(|byte| matches!(byte, b' ' | b'\t'..=b'\r')).count();
    match before_nul(text) {
        b"" => Ok(0.0),
        text => float(&text[spaces..])
            .or(Err(error("ERR One or more scores can't be converted into double"))),
    }
}

pub(crate) fn sort(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    Sort::parse(args, true)?.run(view, args, reply)
}

pub(crate) fn sort_ro(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    Sort::parse(args, false)?.run(view, args, reply)
}

//! The arguments of the commands that search an area.

use abreast_view::{Direction, View};

use super::earth::{Point, Shape};
use super::{locate, metres_in, point};
use crate::args::{Rest, float, integer, keyword};
use crate::failure::{Outcome, SYNTAX, error, formatted};
use crate::key_spec::KeyPlaces;
use crate::layout::Map;

/// Which command is being read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    /// `GEORADIUS`, `GEORADIUSBYMEMBER` or one of their `_RO` forms.
    Radius {
        by_member: bool,
        may_store: bool,
    },
    Search,
    SearchStore,
}

/// What to search for, and what to do with it.
#[derive(Default)]
pub(super) struct Query {
    pub(super) centre: Point,
    /// None only if the set is empty.
    pub(super) shape: Option<Shape>,
    /// The metres in the unit of distances.
    pub(super) unit: f64,
    /// Forward is nearest first.
    pub(super) order: Option<Direction>,
    pub(super) count: Option<usize>,
    /// Whether the first `count` that are found will do.
    pub(super) any: bool,
    pub(super) with_distance: bool,
    pub(super) with_hash: bool,
    pub(super) with_point: bool,
    /// The place among the words of the key to store at.
    pub(super) destination: Option<usize>,
    pub(super) stores_distances: bool,
}

/// The keys of `GEORADIUS` or `GEORADIUSBYMEMBER`, whose options start at `OPTIONS`: the source,
/// and that of the last `STORE` or `STOREDIST`.
pub(crate) fn radius_keys<const OPTIONS: usize>(words: Rest) -> KeyPlaces {
    let (mut place, mut destination) = (OPTIONS, 0..0);
    while place + 1 < words.len() {
        if matches!(&keyword(words[place])[..], b"store" | b"storedist") {
            place += 1;
            destination = place..place + 1;
        }
        place += 1;
    }
    [1..2, destination]
}

impl Query {
    /// Reads a whole request. Members are looked up in `set` as they are met, as Redis does.
    pub(super) fn parse(view: &mut dyn View, set: &Map, words: Rest, form: Form) -> Outcome<Self> {
        let mut query = Self::default();
        let mut rest = match form {
            Form::Radius { by_member: false, .. } => {
                query.centre = point(words[2], words[3])?;
                query.set_circle(words[4], words[5])?;
                &words[6..]
            }
            Form::Radius { by_member: true, .. } => {
                if set.len() > 0 {
                    query.centre_on(view, set, words[2])?;
                    query.set_circle(words[3], words[4])?;
                }
                &words[5..]
            }
            Form::Search => &words[2..],
            Form::SearchStore => {
                query.destination = Some(1);
                &words[3..]
            }
        };
        let is_search = matches!(form, Form::Search | Form::SearchStore);
        let may_store = matches!(form, Form::Radius { may_store: true, .. });
        let (mut from_member, mut from_point) = (false, false);
        while let Some(option) = rest.split_off_first() {
            abreast_budget::step()?;
            match (&keyword(option)[..], rest) {
                (b"withdist", _) => query.with_distance = true,
                (b"withhash", _) => query.with_hash = true,
                (b"withcoord", _) => query.with_point = true,
                (b"any", _) => query.any = true,
                (b"asc", _) => query.order = Some(Direction::Forward),
                (b"desc", _) => query.order = Some(Direction::Backward),
                (b"count", [count, after @ ..]) => {
                    let count = usize::try_from(integer(count)?).ok().filter(|count| *count > 0);
                    query.count = Some(count.ok_or(error("ERR COUNT must be > 0"))?);
                    rest = after;
                }
                (name @ (b"store" | b"storedist"), [_, after @ ..]) if may_store => {
                    query.destination = Some(words.len() - rest.len());
                    (query.stores_distances, rest) = (name == b"storedist", after);
                }
                (b"storedist", _) if form == Form::SearchStore => query.stores_distances = true,
                (b"frommember", [member, after @ ..]) if is_search && !from_point => {
                    if set.len() > 0 {
                        query.centre_on(view, set, member)?;
                    }
                    (from_member, rest) = (true, after);
                }
                (b"fromlonlat", [longitude, latitude, after @ ..]) if is_search && !from_member => {
                    (query.centre, from_point, rest) = (point(longitude, latitude)?, true, after);
                }
                (b"byradius", [radius, unit, after @ ..])
                    if is_search && !matches!(query.shape, Some(Shape::Box { .. })) =>
                {
                    query.set_circle(radius, unit)?;
                    rest = after;
                }
                (b"bybox", [width, height, unit, after @ ..])
                    if is_search && !matches!(query.shape, Some(Shape::Circle { .. })) =>
                {
                    query.set_box(width, height, unit)?;
                    rest = after;
                }
                _ => return Err(SYNTAX),
            }
        }
        query.check(words[0], is_search, from_member || from_point)?;
        if query.count.is_some() && !query.any {
            query.order.get_or_insert(Direction::Forward);
        }
        Ok(query)
    }

    /// How many things are wanted of each member, besides its name.
    pub(super) fn extras(&self) -> usize {
        [self.with_distance, self.with_hash, self.with_point].map(usize::from).iter().sum()
    }

    /// Checks that the options go together.
    fn check(&self, command: &[u8], is_search: bool, has_centre: bool) -> Outcome {
        if self.destination.is_some() && self.extras() > 0 {
            let what = if is_search { "GEOSEARCHSTORE" } else { "STORE option in GEORADIUS" };
            return Err(formatted(format!(
                "ERR {what} is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
            )));
        }
        if is_search && !(has_centre && self.shape.is_some()) {
            let what = if has_centre { "BYRADIUS and BYBOX" } else { "FROMMEMBER or FROMLONLAT" };
            let command = String::from_utf8_lossy(command);
            let text = format!("ERR exactly one of {what} can be specified for {command}");
            return Err(formatted(text));
        }
        if self.any && self.count.is_none() {
            return Err(error("ERR the ANY argument requires COUNT argument"));
        }
        Ok(())
    }

    fn centre_on(&mut self, view: &mut dyn View, set: &Map, member: &[u8]) -> Outcome {
        let found = locate(view, set, member)?;
        self.centre = found.ok_or(error("ERR could not decode requested zset member"))?;
        Ok(())
    }

    fn set_circle(&mut self, radius: &[u8], unit: &[u8]) -> Outcome {
        let radius = float(radius).or(Err(error("ERR need numeric radius")))?;
        if radius < 0.0 {
            return Err(error("ERR radius cannot be negative"));
        }
        self.unit = metres_in(unit)?;
        self.shape = Some(Shape::Circle { radius: radius * self.unit });
        Ok(())
    }

    fn set_box(&mut self, width: &[u8], height: &[u8], unit: &[u8]) -> Outcome {
        let width = float(width).or(Err(error("ERR need numeric width")))?;
        let height = float(height).or(Err(error("ERR need numeric height")))?;
        if width < 0.0 || height < 0.0 {
            return Err(error("ERR height or width cannot be negative"));
        }
        self.unit = metres_in(unit)?;
        self.shape = Some(Shape::Box { width: width * self.unit, height: height * self.unit });
        Ok(())
    }
}

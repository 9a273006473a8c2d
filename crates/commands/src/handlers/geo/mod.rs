//! Geo commands. A geo index is a sorted set whose scores stand for points.

mod earth;
mod query;
pub(crate) mod search;

use abreast_budget::Charge;
use abreast_resp::{Protocol, Reply};
use abreast_view::View;

use super::maps::{ZSET, open};
use super::sorted_sets::AddOptions;
use crate::args::{float, keyword};
use crate::failure::{Outcome, SYNTAX, error, formatted};
use crate::layout::{Map, Score};
use crate::request::Args;
use earth::Point;
pub(crate) use query::radius_keys;

pub(crate) fn geoadd(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (mut options, mut rest) = (AddOptions::default(), &args[2..]);
    while let [option, after @ ..] = rest {
        match &keyword(option)[..] {
            b"nx" => options.nx = true,
            b"xx" => options.xx = true,
            b"ch" => options.count_changed = true,
            _ => break,
        }
        rest = after;
    }
    let (places, left_over) = rest.as_chunks::<3>();
    if places.is_empty() || !left_over.is_empty() || options.nx && options.xx {
        return Err(SYNTAX);
    }
    let (mut scores, mut charge) = (Vec::new(), Charge::default());
    charge.reserve(&mut scores, places.len())?;
    for [longitude, latitude, _] in places {
        abreast_budget::step()?;
        scores.push(point(longitude, latitude)?.score());
    }
    options.set_scores(view, args.key(1), places.iter().map(|place| place[2]), &scores, reply)
}

pub(crate) fn geopos(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    each_member(view, args, reply, |reply, point| match point {
        Some(point) => show_point(reply, point),
        None => reply.null_array(),
    })
}

pub(crate) fn geohash(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    each_member(view, args, reply, |reply, point| reply.bulk_or_null(point.map(Point::geohash)))
}

pub(crate) fn geodist(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let unit = match args[4..] {
        [] => 1.0,
        [name] => metres_in(name)?,
        _ => return Err(SYNTAX),
    };
    let set = open::<ZSET>(view, args.key(1))?;
    match locate(view, &set, args[2])?.zip(locate(view, &set, args[3])?) {
        Some((from, to)) => show_distance(reply, from.distance(to) / unit),
        None => reply.null(),
    }
    Ok(())
}

fn each_member(
    view: &mut dyn View,
    args: &Args,
    reply: &mut Reply,
    show: fn(&mut Reply, Option<Point>),
) -> Outcome {
    let set = open::<ZSET>(view, args.key(1))?;
    reply.array(args.len() - 2);
    for member in &args[2..] {
        abreast_budget::step()?;
        show(reply, locate(view, &set, member)?);
    }
    Ok(())
}

fn locate(view: &mut dyn View, set: &Map, member: &[u8]) -> Outcome<Option<Point>> {
    let score = set.get(view, member, |score| score.map(Score::decode))?;
    Ok(score.map(|score| Point::of_score(score.value())))
}

fn point(longitude: &[u8], latitude: &[u8]) -> Outcome<Point> {
    let (longitude, latitude) = (float(longitude)?, float(latitude)?);
    Some(Point { longitude, latitude }).filter(|point| point.is_valid()).ok_or_else(|| {
        formatted(format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}"))
    })
}

fn metres_in(unit: &[u8]) -> Outcome<f64> {
    match &keyword(unit)[..] {
        b"m" => Ok(1.0),
        b"km" => Ok(1000.0),
        b"ft" => Ok(0.3048),
        b"mi" => Ok(1609.34),
        _ => Err(error("ERR unsupported unit provided. please use M, KM, FT, MI")),
    }
}

fn show_distance(reply: &mut Reply, distance: f64) {
    reply.bulk(format!("{distance:.4}"));
}

/// Redis gives a coordinate 17 decimal places, less any zeros at the end.
fn show_point(reply: &mut Reply, point: Point) {
    reply.array(2);
    for degrees in [point.longitude, point.latitude] {
        let text = format!("{degrees:.17}");
        let text = text.trim_end_matches('0').trim_end_matches('.');
        match reply.protocol() {
            Protocol::Resp2 => reply.bulk(text),
            Protocol::Resp3 => reply.encoded(format!(",{text}\r\n").as_bytes()),
        }
    }
}

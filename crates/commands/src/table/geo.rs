//! Geo indexes, which are sorted sets.

use super::{Group, STORES, read, write};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::geo::search::{self, MEMBER, POINT};
use crate::handlers::geo::{self, radius_keys};
use crate::key_spec::{KeySpec, ONE, TWO};
use crate::layout::Hint::Member;

pub(super) const GROUP: Group =
    Group { title: "Geo", name: "geo", category: "@geo", commands: COMMANDS };

const RADIUS_KEYS: KeySpec = KeySpec::Found { find: radius_keys::<6>, has_first: true };
const BY_MEMBER_KEYS: KeySpec = KeySpec::Found { find: radius_keys::<5>, has_first: true };

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    write("geoadd", -5, ONE, geo::geoadd, "Adds members at points, or moves them. Takes NX, XX and CH."),
    read("geodist", -4, ONE, geo::geodist, "Gives the distance between two members.").at(Member(2)),
    read("geohash", -2, ONE, geo::geohash, "Gives members' geohashes."),
    read("geopos", -2, ONE, geo::geopos, "Gives members' longitudes and latitudes."),
    write("georadius", -6, RADIUS_KEYS, search::radius::<POINT>, "Lists or stores the members near a point.").costs(STORES).with(Flags::MAY_STORE),
    read("georadius_ro", -6, ONE, search::radius_ro::<POINT>, "Lists the members near a point."),
    write("georadiusbymember", -5, BY_MEMBER_KEYS, search::radius::<MEMBER>, "Lists or stores the members near a member.").costs(STORES).with(Flags::MAY_STORE),
    read("georadiusbymember_ro", -5, ONE, search::radius_ro::<MEMBER>, "Lists the members near a member."),
    read("geosearch", -7, ONE, search::geosearch, "Lists the members in a circle or a box."),
    write("geosearchstore", -8, TWO, search::geosearchstore, "Stores the members in a circle or a box.").costs(STORES),
];

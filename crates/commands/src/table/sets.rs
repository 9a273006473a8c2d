//! Sets.

use super::{DRAWS, Group, STORES, delete, read, write};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::algebra::{self, DIFF, INTER, UNION};
use crate::handlers::maps::{self, SET};
use crate::handlers::{scans, sets};
use crate::key_spec::{ALL, COUNTED, ONE, TWO};
use crate::layout::Hint::{Member, Members};

pub(super) const GROUP: Group =
    Group { title: "Sets", name: "set", category: "@set", commands: COMMANDS };

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    write("sadd", -3, ONE, sets::sadd, "Adds members.").at(Members).with(Flags::STREAMED),
    read("scard", 2, ONE, maps::len::<SET>, "Counts the members."),
    read("sdiff", -2, ALL, algebra::sets::<DIFF>, "Lists what is in the first set and no other."),
    write("sdiffstore", -3, ALL, algebra::sstore::<DIFF>, "Stores a difference.").costs(STORES),
    read("sinter", -2, ALL, algebra::sets::<INTER>, "Lists what is in every set."),
    read("sintercard", -3, COUNTED, algebra::sintercard, "Counts what is in every set."),
    write("sinterstore", -3, ALL, algebra::sstore::<INTER>, "Stores an intersection.").costs(STORES),
    read("sismember", 3, ONE, maps::has::<SET>, "Says whether something is a member.").at(Member(2)),
    read("smembers", 2, ONE, sets::smembers, "Lists the members."),
    read("smismember", -3, ONE, sets::smismember, "Says which of several are members.").at(Members),
    write("smove", 4, TWO, sets::smove, "Moves a member to another set."),
    delete("spop", -2, ONE, sets::spop, "Removes members at random."),
    read("srandmember", -2, ONE, maps::random::<SET>, "Draws members at random.").costs(DRAWS),
    delete("srem", -3, ONE, maps::remove::<SET>, "Removes members.").at(Members).with(Flags::STREAMED),
    read("sscan", -3, ONE, scans::sscan, "Reads some members, from a cursor."),
    read("sunion", -2, ALL, algebra::sets::<UNION>, "Lists what is in any of the sets."),
    write("sunionstore", -3, ALL, algebra::sstore::<UNION>, "Stores a union.").costs(STORES),
];

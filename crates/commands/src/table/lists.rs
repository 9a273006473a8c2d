//! Lists.

use super::{Group, delete, read, write};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::{blocking_pops, lists};
use crate::key_spec::{ALL_BUT_LAST, COUNTED, COUNTED_SECOND, ONE, TWO};
use crate::layout::Hint::{Back, Front, Indexed};

pub(super) const GROUP: Group =
    Group { title: "Lists", name: "list", category: "@list", commands: COMMANDS };

const CUTS: &str =
    "Each change in the middle may also log a few times the square root of the length.";

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    write("blmove", 6, TWO, blocking_pops::blmove, "As LMOVE, and waits for an element.").with(Flags::BLOCKING),
    delete("blmpop", -5, COUNTED_SECOND, blocking_pops::blmpop, "As LMPOP, and waits for an element.").with(Flags::BLOCKING).with(Flags::MAY_REWRITE),
    delete("blpop", -3, ALL_BUT_LAST, blocking_pops::blpop, "Removes the first element of the first list that has any, and waits for one.").at(Front).with(Flags::BLOCKING),
    delete("brpop", -3, ALL_BUT_LAST, blocking_pops::brpop, "Removes the last element of the first list that has any, and waits for one.").at(Back).with(Flags::BLOCKING),
    write("brpoplpush", 4, TWO, blocking_pops::blmove, "As RPOPLPUSH, and waits for an element.").with(Flags::BLOCKING),
    read("lindex", 3, ONE, lists::lindex, "Reads an element.").costs("The same at any index.").at(Indexed),
    write("linsert", 5, ONE, lists::linsert, "Adds an element beside another.").costs(CUTS).with(Flags::MAY_REWRITE),
    read("llen", 2, ONE, lists::llen, "Counts the elements."),
    write("lmove", 5, TWO, lists::lmove, "Moves an element from an end of one list to an end of another."),
    delete("lmpop", -4, COUNTED, lists::lmpop, "Pops from the first list that has elements.").with(Flags::MAY_REWRITE),
    delete("lpop", -2, ONE, lists::lpop, "Removes the first elements.").at(Front).with(Flags::MAY_REWRITE),
    read("lpos", -3, ONE, lists::lpos, "Finds where an element is."),
    write("lpush", -3, ONE, lists::lpush, "Adds elements at the front.").at(Front).with(Flags::STREAMED),
    write("lpushx", -3, ONE, lists::lpushx, "Adds elements at the front, if the list exists.").at(Front).with(Flags::STREAMED),
    read("lrange", 4, ONE, lists::lrange, "Reads a range.").costs("The same from any index.").at(Indexed),
    delete("lrem", 4, ONE, lists::lrem, "Removes elements equal to one.").costs(CUTS).with(Flags::MAY_REWRITE),
    write("lset", 4, ONE, lists::lset, "Replaces an element.").costs("The same at any index."),
    delete("ltrim", 4, ONE, lists::ltrim, "Keeps only a range.").costs("The lesser of what goes and what stays.").with(Flags::MAY_REWRITE),
    delete("rpop", -2, ONE, lists::rpop, "Removes the last elements.").at(Back).with(Flags::MAY_REWRITE),
    write("rpoplpush", 3, TWO, lists::lmove, "Moves the last element to the front of another list."),
    write("rpush", -3, ONE, lists::rpush, "Adds elements at the back.").at(Back).with(Flags::STREAMED),
    write("rpushx", -3, ONE, lists::rpushx, "Adds elements at the back, if the list exists.").at(Back).with(Flags::STREAMED),
];

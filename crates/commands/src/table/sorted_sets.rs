//! Sorted sets.

use super::{DRAWS, Group, STORES, delete, read, write};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::algebra::{self, DIFF, INTER, UNION};
use crate::handlers::maps::{self, ZSET};
use crate::handlers::ranges::{self, LEX, RANK, SCORE};
use crate::handlers::{blocking_pops, scans, sorted_sets};
use crate::key_spec::{ALL_BUT_LAST, COUNTED, COUNTED_SECOND, ONE, ONE_AND_COUNTED, TWO};
use crate::layout::Hint::{Highest, Lowest, Member, Members, Ranked, Scored};

pub(super) const GROUP: Group =
    Group { title: "Sorted sets", name: "sorted-set", category: "@sortedset", commands: COMMANDS };

const LEX_ORDER: &str = "Walks the whole set if its scores differ.";

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    delete("bzmpop", -5, COUNTED_SECOND, blocking_pops::bzmpop, "As ZMPOP, and waits for a member.").with(Flags::BLOCKING),
    delete("bzpopmax", -3, ALL_BUT_LAST, blocking_pops::bzpopmax, "Removes the highest member of the first set that has any, and waits for one.").with(Flags::BLOCKING),
    delete("bzpopmin", -3, ALL_BUT_LAST, blocking_pops::bzpopmin, "Removes the lowest member of the first set that has any, and waits for one.").with(Flags::BLOCKING),
    write("zadd", -4, ONE, sorted_sets::zadd, "Adds members or sets their scores. Takes NX, XX, GT, LT, CH and INCR.").at(Scored).with(Flags::STREAMED),
    read("zcard", 2, ONE, maps::len::<ZSET>, "Counts the members."),
    read("zcount", 4, ONE, ranges::count::<SCORE>, "Counts the members between two scores."),
    read("zdiff", -3, COUNTED, algebra::zsets::<DIFF>, "Lists what is in the first set and no other."),
    write("zdiffstore", -4, ONE_AND_COUNTED, algebra::zstore::<DIFF>, "Stores a difference.").costs(STORES),
    write("zincrby", 4, ONE, sorted_sets::zincrby, "Adds to a member's score.").at(Member(3)),
    read("zinter", -3, COUNTED, algebra::zsets::<INTER>, "Lists what is in every set."),
    read("zintercard", -3, COUNTED, algebra::zintercard, "Counts what is in every set."),
    write("zinterstore", -4, ONE_AND_COUNTED, algebra::zstore::<INTER>, "Stores an intersection.").costs(STORES),
    read("zlexcount", 4, ONE, ranges::count::<LEX>, "Counts the members between two strings.").costs(LEX_ORDER),
    delete("zmpop", -4, COUNTED, sorted_sets::zmpop, "Pops from the first set that has members."),
    read("zmscore", -3, ONE, sorted_sets::zmscore, "Reads several scores.").at(Members),
    delete("zpopmax", -2, ONE, sorted_sets::zpopmax, "Removes the highest members.").at(Highest),
    delete("zpopmin", -2, ONE, sorted_sets::zpopmin, "Removes the lowest members.").at(Lowest),
    read("zrandmember", -2, ONE, maps::random::<ZSET>, "Draws members at random.").costs(DRAWS),
    read("zrange", -4, ONE, ranges::zrange, "Reads a range. Takes BYSCORE, BYLEX, REV, LIMIT and WITHSCORES.").at(Ranked),
    read("zrangebylex", -4, ONE, ranges::up::<LEX>, "Reads the members between two strings.").costs(LEX_ORDER),
    read("zrangebyscore", -4, ONE, ranges::up::<SCORE>, "Reads the members between two scores."),
    write("zrangestore", -5, TWO, ranges::zrangestore, "Stores a range.").costs(STORES),
    read("zrank", -3, ONE, sorted_sets::zrank, "Gives a member's rank from the lowest.").at(Member(2)),
    delete("zrem", -3, ONE, maps::remove::<ZSET>, "Removes members.").at(Members).with(Flags::STREAMED),
    delete("zremrangebylex", 4, ONE, ranges::remove::<LEX>, "Removes the members between two strings.").costs(LEX_ORDER).with(Flags::MAY_REWRITE),
    delete("zremrangebyrank", 4, ONE, ranges::remove::<RANK>, "Removes the members between two ranks.").with(Flags::MAY_REWRITE),
    delete("zremrangebyscore", 4, ONE, ranges::remove::<SCORE>, "Removes the members between two scores.").with(Flags::MAY_REWRITE),
    read("zrevrange", -4, ONE, ranges::down::<RANK>, "Reads between two ranks, highest first.").at(Highest),
    read("zrevrangebylex", -4, ONE, ranges::down::<LEX>, "Reads between two strings, highest first.").costs(LEX_ORDER),
    read("zrevrangebyscore", -4, ONE, ranges::down::<SCORE>, "Reads between two scores, highest first."),
    read("zrevrank", -3, ONE, sorted_sets::zrevrank, "Gives a member's rank from the highest.").at(Member(2)),
    read("zscan", -3, ONE, scans::zscan, "Reads some members, from a cursor."),
    read("zscore", 3, ONE, sorted_sets::zscore, "Reads a score.").at(Member(2)),
    read("zunion", -3, COUNTED, algebra::zsets::<UNION>, "Lists what is in any of the sets."),
    write("zunionstore", -4, ONE_AND_COUNTED, algebra::zstore::<UNION>, "Stores a union.").costs(STORES),
];

//! Every command. Lookup, locking, `COMMAND` and the reference page all come from here.
//!
//! A row is a name, an arity (see [`Command::arity`]), the keys, a handler and a summary. It may
//! go on to say what the command costs, and where in a collection it starts (see [`Hint`]).

use crate::command::{Access, Command, Handler, Keys};
use crate::handlers::algebra::{self, DIFF, INTER, UNION};
use crate::handlers::maps::{self, HASH, SET, ZSET};
use crate::handlers::ranges::{self, LEX, RANK, SCORE};
use crate::handlers::{expiry, hashes, keys, lists, scans, sets, sorted_sets, strings};
use crate::layout::Hint::{self, Back, Front, Highest, Indexed, Lowest, Member, Ranked, Scored};

/// Commands that belong together.
pub(crate) struct Group {
    pub(crate) title: &'static str,
    /// Its name in `COMMAND DOCS`.
    pub(crate) name: &'static str,
    /// Its name among Redis's access categories.
    pub(crate) category: &'static str,
    pub(crate) commands: &'static [Command],
}

#[rustfmt::skip]
pub(crate) static GROUPS: [Group; 8] = [
    Group { title: "Strings", name: "string", category: "@string", commands: STRINGS },
    Group { title: "Hashes", name: "hash", category: "@hash", commands: HASHES },
    Group { title: "Sets", name: "set", category: "@set", commands: SETS },
    Group { title: "Sorted sets", name: "sorted-set", category: "@sortedset", commands: SORTED_SETS },
    Group { title: "Lists", name: "list", category: "@list", commands: LISTS },
    Group { title: "Keys", name: "generic", category: "@keyspace", commands: KEYS },
    Group { title: "Transactions and positions", name: "transactions", category: "@transaction", commands: TRANSACTIONS },
    Group { title: "The connection and the cluster", name: "connection", category: "@connection", commands: CONNECTION },
];

const ONE: Keys = Keys::Leading(1);
const TWO: Keys = Keys::Leading(2);
const ALL: Keys = Keys::Every(1);
const PAIRS: Keys = Keys::Every(2);
const COUNTED: Keys = Keys::CountedAt(1);
const ONE_AND_COUNTED: Keys = Keys::CountedAt(2);
const WHOLE: Keys = Keys::Whole;

const BLOCKS: &str = "Logs each 512-byte block that it touches or adds.";
const CONSTANT: &str = "The same for a collection of any size.";
const MEETS_DELETED: &str =
    "The first call after a mass deletion also steps over the deleted keys.";
const COPIES: &str = "Writes every member again, and must fit in one record.";
const RENAMES: &str = "Not constant: it copies every member, at 2 to 5 s for a million, and must fit in one \
    record and in the memory budget. To swap in a large key, keep its name in a small one.";
const STORES: &str = "The result must fit in one record.";
const LEX_ORDER: &str = "Walks the whole set if its scores differ.";
const WHOLE_VALUE: &str = "Reads the field's whole value.";
const DRAWS: &str = "A negative count draws at most 1,048,576.";
const CUTS: &str =
    "Each change in the middle may also log a few times the square root of the length.";

#[rustfmt::skip]
const STRINGS: &[Command] = &[
    write("append", 3, ONE, strings::append, "Adds to the end of a string.").costs(BLOCKS),
    write("decr", 2, ONE, strings::decrby, "Subtracts one from an integer."),
    write("decrby", 3, ONE, strings::decrby, "Subtracts from an integer."),
    read("get", 2, ONE, strings::get, "Reads a string."),
    delete("getdel", 2, ONE, strings::getdel, "Reads a string and deletes it."),
    write("getex", -2, ONE, strings::getex, "Reads a string and changes its deadline.").sets_deadline_with(4),
    read("getrange", 4, ONE, strings::getrange, "Reads part of a string."),
    write("getset", 3, ONE, strings::getset, "Sets a string and gives its old value."),
    write("incr", 2, ONE, strings::incrby, "Adds one to an integer."),
    write("incrby", 3, ONE, strings::incrby, "Adds to an integer."),
    write("incrbyfloat", 3, ONE, strings::incrbyfloat, "Adds to a decimal number."),
    read("mget", -2, ALL, strings::mget, "Reads several strings."),
    write("mset", -3, PAIRS, strings::mset, "Sets several strings."),
    write("msetnx", -3, PAIRS, strings::msetnx, "Sets several strings, if none of the keys exists."),
    write("psetex", 4, ONE, strings::psetex, "Sets a string that lasts some milliseconds.").sets_deadline_with(4),
    write("set", -3, ONE, strings::set, "Sets a string. Takes NX, XX, GET, EX, PX, EXAT, PXAT and KEEPTTL.").sets_deadline_with(5),
    write("setex", 4, ONE, strings::setex, "Sets a string that lasts some seconds.").sets_deadline_with(4),
    write("setnx", 3, ONE, strings::msetnx, "Sets a string, if the key does not exist."),
    write("setrange", 4, ONE, strings::setrange, "Overwrites part of a string.").costs(BLOCKS),
    read("strlen", 2, ONE, strings::strlen, "Gives a string's length."),
    read("substr", 4, ONE, strings::getrange, "The old name of GETRANGE."),
];

#[rustfmt::skip]
const HASHES: &[Command] = &[
    delete("hdel", -3, ONE, maps::remove::<HASH>, "Removes fields.").at(Member(2)),
    read("hexists", 3, ONE, maps::has::<HASH>, "Says whether a field exists.").costs(WHOLE_VALUE).at(Member(2)),
    read("hget", 3, ONE, hashes::hget, "Reads a field.").at(Member(2)),
    read("hgetall", 2, ONE, hashes::hgetall, "Reads every field and value."),
    write("hincrby", 4, ONE, hashes::hincrby, "Adds to an integer in a field.").at(Member(2)),
    write("hincrbyfloat", 4, ONE, hashes::hincrbyfloat, "Adds to a decimal number in a field.").at(Member(2)),
    read("hkeys", 2, ONE, hashes::hkeys, "Lists the fields."),
    read("hlen", 2, ONE, maps::len::<HASH>, "Counts the fields."),
    read("hmget", -3, ONE, hashes::hmget, "Reads several fields.").at(Member(2)),
    write("hmset", -4, ONE, hashes::hmset, "Sets fields, and answers OK.").at(Member(2)),
    read("hrandfield", -2, ONE, maps::random::<HASH>, "Draws fields at random.").costs(DRAWS),
    read("hscan", -3, ONE, scans::hscan, "Reads some fields, from a cursor."),
    write("hset", -4, ONE, hashes::hset, "Sets fields.").at(Member(2)),
    write("hsetnx", 4, ONE, hashes::hsetnx, "Sets a field, if it does not exist.").at(Member(2)),
    read("hstrlen", 3, ONE, hashes::hstrlen, "Gives the length of a field's value.").costs(WHOLE_VALUE).at(Member(2)),
    read("hvals", 2, ONE, hashes::hvals, "Lists the values."),
];

#[rustfmt::skip]
const SETS: &[Command] = &[
    write("sadd", -3, ONE, sets::sadd, "Adds members.").at(Member(2)),
    read("scard", 2, ONE, maps::len::<SET>, "Counts the members."),
    read("sdiff", -2, ALL, algebra::sets::<DIFF>, "Lists what is in the first set and no other."),
    write("sdiffstore", -3, ALL, algebra::sstore::<DIFF>, "Stores a difference.").costs(STORES),
    read("sinter", -2, ALL, algebra::sets::<INTER>, "Lists what is in every set."),
    read("sintercard", -3, COUNTED, algebra::sintercard, "Counts what is in every set."),
    write("sinterstore", -3, ALL, algebra::sstore::<INTER>, "Stores an intersection.").costs(STORES),
    read("sismember", 3, ONE, maps::has::<SET>, "Says whether something is a member.").at(Member(2)),
    read("smembers", 2, ONE, sets::smembers, "Lists the members."),
    read("smismember", -3, ONE, sets::smismember, "Says which of several are members.").at(Member(2)),
    write("smove", 4, TWO, sets::smove, "Moves a member to another set."),
    delete("spop", -2, ONE, sets::spop, "Removes members at random."),
    read("srandmember", -2, ONE, maps::random::<SET>, "Draws members at random.").costs(DRAWS),
    delete("srem", -3, ONE, maps::remove::<SET>, "Removes members.").at(Member(2)),
    read("sscan", -3, ONE, scans::sscan, "Reads some members, from a cursor."),
    read("sunion", -2, ALL, algebra::sets::<UNION>, "Lists what is in any of the sets."),
    write("sunionstore", -3, ALL, algebra::sstore::<UNION>, "Stores a union.").costs(STORES),
];

#[rustfmt::skip]
const SORTED_SETS: &[Command] = &[
    write("zadd", -4, ONE, sorted_sets::zadd, "Adds members or sets their scores. Takes NX, XX, GT, LT, CH and INCR.").at(Scored),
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
    read("zmscore", -3, ONE, sorted_sets::zmscore, "Reads several scores.").at(Member(2)),
    delete("zpopmax", -2, ONE, sorted_sets::zpopmax, "Removes the highest members.").at(Highest),
    delete("zpopmin", -2, ONE, sorted_sets::zpopmin, "Removes the lowest members.").at(Lowest),
    read("zrandmember", -2, ONE, maps::random::<ZSET>, "Draws members at random.").costs(DRAWS),
    read("zrange", -4, ONE, ranges::zrange, "Reads a range. Takes BYSCORE, BYLEX, REV, LIMIT and WITHSCORES.").at(Ranked),
    read("zrangebylex", -4, ONE, ranges::up::<LEX>, "Reads the members between two strings.").costs(LEX_ORDER),
    read("zrangebyscore", -4, ONE, ranges::up::<SCORE>, "Reads the members between two scores."),
    write("zrangestore", -5, TWO, ranges::zrangestore, "Stores a range.").costs(STORES),
    read("zrank", -3, ONE, sorted_sets::zrank, "Gives a member's rank from the lowest.").at(Member(2)),
    delete("zrem", -3, ONE, maps::remove::<ZSET>, "Removes members.").at(Member(2)),
    delete("zremrangebylex", 4, ONE, ranges::remove::<LEX>, "Removes the members between two strings.").costs(LEX_ORDER),
    delete("zremrangebyrank", 4, ONE, ranges::remove::<RANK>, "Removes the members between two ranks."),
    delete("zremrangebyscore", 4, ONE, ranges::remove::<SCORE>, "Removes the members between two scores."),
    read("zrevrange", -4, ONE, ranges::down::<RANK>, "Reads between two ranks, highest first.").at(Highest),
    read("zrevrangebylex", -4, ONE, ranges::down::<LEX>, "Reads between two strings, highest first.").costs(LEX_ORDER),
    read("zrevrangebyscore", -4, ONE, ranges::down::<SCORE>, "Reads between two scores, highest first."),
    read("zrevrank", -3, ONE, sorted_sets::zrevrank, "Gives a member's rank from the highest.").at(Member(2)),
    read("zscan", -3, ONE, scans::zscan, "Reads some members, from a cursor."),
    read("zscore", 3, ONE, sorted_sets::zscore, "Reads a score.").at(Member(2)),
    read("zunion", -3, COUNTED, algebra::zsets::<UNION>, "Lists what is in any of the sets."),
    write("zunionstore", -4, ONE_AND_COUNTED, algebra::zstore::<UNION>, "Stores a union.").costs(STORES),
];

#[rustfmt::skip]
const LISTS: &[Command] = &[
    read("lindex", 3, ONE, lists::lindex, "Reads an element.").costs("The same at any index.").at(Indexed),
    write("linsert", 5, ONE, lists::linsert, "Adds an element beside another.").costs(CUTS),
    read("llen", 2, ONE, lists::llen, "Counts the elements."),
    write("lmove", 5, TWO, lists::lmove, "Moves an element from an end of one list to an end of another."),
    delete("lmpop", -4, COUNTED, lists::lmpop, "Pops from the first list that has elements."),
    delete("lpop", -2, ONE, lists::lpop, "Removes the first elements.").at(Front),
    read("lpos", -3, ONE, lists::lpos, "Finds where an element is."),
    write("lpush", -3, ONE, lists::lpush, "Adds elements at the front.").at(Front),
    write("lpushx", -3, ONE, lists::lpushx, "Adds elements at the front, if the list exists.").at(Front),
    read("lrange", 4, ONE, lists::lrange, "Reads a range.").costs("The same from any index.").at(Indexed),
    delete("lrem", 4, ONE, lists::lrem, "Removes elements equal to one.").costs(CUTS),
    write("lset", 4, ONE, lists::lset, "Replaces an element.").costs("The same at any index."),
    delete("ltrim", 4, ONE, lists::ltrim, "Keeps only a range.").costs("The lesser of what goes and what stays."),
    delete("rpop", -2, ONE, lists::rpop, "Removes the last elements.").at(Back),
    write("rpoplpush", 3, TWO, lists::lmove, "Moves the last element to the front of another list."),
    write("rpush", -3, ONE, lists::rpush, "Adds elements at the back.").at(Back),
    write("rpushx", -3, ONE, lists::rpushx, "Adds elements at the back, if the list exists.").at(Back),
];

#[rustfmt::skip]
const KEYS: &[Command] = &[
    write("copy", -3, TWO, keys::copy, "Copies a key.").costs(COPIES),
    read("dbsize", 1, WHOLE, keys::dbsize, "Counts the keys, with expired ones that are not yet deleted."),
    delete("del", -2, ALL, keys::del, "Deletes keys.").costs(CONSTANT),
    read("exists", -2, ALL, keys::exists, "Counts the given keys that exist."),
    write("expire", -3, ONE, expiry::expire, "Sets a deadline, in seconds from now.").sets_deadline_with(3),
    write("expireat", -3, ONE, expiry::expireat, "Sets a deadline, in seconds since 1970.").sets_deadline_with(3),
    read("expiretime", 2, ONE, expiry::expiretime, "Reads a deadline, in seconds since 1970."),
    delete("flushall", -1, WHOLE, keys::flushall, "Deletes everything.").costs("One small record."),
    delete("flushdb", -1, WHOLE, keys::flushall, "The same as FLUSHALL: there is one database.").costs("One small record."),
    read("keys", 2, WHOLE, scans::keys, "Lists the keys that match a pattern.").costs("Reads every key, from disk if need be."),
    write("persist", 2, ONE, expiry::persist, "Removes a deadline."),
    write("pexpire", -3, ONE, expiry::pexpire, "Sets a deadline, in milliseconds from now.").sets_deadline_with(3),
    write("pexpireat", -3, ONE, expiry::pexpireat, "Sets a deadline, in milliseconds since 1970.").sets_deadline_with(3),
    read("pexpiretime", 2, ONE, expiry::pexpiretime, "Reads a deadline, in milliseconds since 1970."),
    read("pttl", 2, ONE, expiry::pttl, "Reads a deadline, in milliseconds from now."),
    read("randomkey", 1, WHOLE, scans::randomkey, "Draws a key at random.").costs(MEETS_DELETED),
    write("rename", 3, TWO, keys::rename, "Renames a key.").costs(RENAMES),
    write("renamenx", 3, TWO, keys::renamenx, "Renames a key, if the new name is free.").costs(RENAMES),
    read("scan", -2, WHOLE, scans::scan, "Lists some keys, from a cursor.").costs(MEETS_DELETED),
    read("touch", -2, ALL, keys::exists, "The same as EXISTS."),
    read("ttl", 2, ONE, expiry::ttl, "Reads a deadline, in seconds from now."),
    read("type", 2, ONE, keys::kind, "Gives a key's type."),
    delete("unlink", -2, ALL, keys::del, "The same as DEL.").costs(CONSTANT),
];

#[rustfmt::skip]
const TRANSACTIONS: &[Command] = &[
    server("at", -4, "Runs a command at a position of at least some number, and gives the position with its reply."),
    server("discard", 1, "Drops the queued commands."),
    server("exec", 1, "Runs the queued commands as one."),
    server("multi", 1, "Starts to queue commands."),
    server("position", 1, "Gives the position of this connection's last data command."),
    server("unwatch", 1, "Stops watching keys."),
    server("wait", 3, "Counts the backups that have this connection's writes."),
    server("waitaof", 4, "Counts the nodes that have this connection's writes on disk."),
    Command { keys: ALL, ..server("watch", -2, "Makes the next EXEC fail if any of these keys changes first.") },
];

#[rustfmt::skip]
const CONNECTION: &[Command] = &[
    server("abreast", -2, "Administers the cluster."),
    server("auth", -2, "Signs in."),
    server("client", -2, "Names, lists and closes connections."),
    server("command", -1, "Describes commands. Has COUNT, DOCS, GETKEYS, INFO and LIST."),
    server("config", -2, "Reads settings."),
    server("echo", 2, "Answers with its argument."),
    server("hello", -1, "Chooses RESP2 or RESP3, and may sign in."),
    server("info", -1, "Describes the node."),
    server("ping", -1, "Answers PONG."),
    server("psubscribe", -2, "Listens for Sentinel's news on channels that match a pattern."),
    server("punsubscribe", -1, "Stops listening by pattern."),
    server("quit", -1, "Closes the connection."),
    server("readonly", 1, "Does nothing: a backup always serves reads."),
    server("readwrite", 1, "Does nothing."),
    server("reset", 1, "Makes the connection as new."),
    server("role", 1, "Says whether the node is the primary."),
    server("select", 2, "Chooses database 0, the only one."),
    server("sentinel", -2, "Finds the primary and the backups, as Redis Sentinel does."),
    server("subscribe", -2, "Listens for Sentinel's news of a failover."),
    server("time", 1, "Gives the time of day by the cluster clock."),
    server("unsubscribe", -1, "Stops listening."),
];

type Text = &'static str;

const fn server(name: Text, arity: i8, summary: Text) -> Command {
    let (access, keys) = (Access::Server, Keys::None);
    Command {
        name,
        access,
        arity,
        keys,
        hint: None,
        deadline_argc: None,
        summary,
        cost: None,
        handler: None,
        only_deletes: false,
    }
}

const fn read(name: Text, arity: i8, keys: Keys, handler: Handler, summary: Text) -> Command {
    Command { access: Access::Read, keys, handler: Some(handler), ..server(name, arity, summary) }
}

const fn write(name: Text, arity: i8, keys: Keys, handler: Handler, summary: Text) -> Command {
    Command { access: Access::Write, ..read(name, arity, keys, handler, summary) }
}

const fn delete(name: Text, arity: i8, keys: Keys, handler: Handler, summary: Text) -> Command {
    Command { only_deletes: true, ..write(name, arity, keys, handler, summary) }
}

impl Command {
    const fn at(self, hint: Hint) -> Self {
        Self { hint: Some(hint), ..self }
    }

    const fn sets_deadline_with(self, argc: u8) -> Self {
        Self { deadline_argc: Some(argc), ..self }
    }

    const fn costs(self, cost: Text) -> Self {
        Self { cost: Some(cost), ..self }
    }
}

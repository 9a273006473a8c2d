//! What is timed, and the keys that it is timed on.
//!
//! A request is a line of words, with `;` between commands. In it, `KEY` is the key, `OLD` a random
//! member, `RANK` a random index, and `NEW` a number above all before it. Commands that grow a
//! collection are paired with others that shrink it, so it keeps its size while it is timed.

use serde::Serialize;

/// How large a key is, and what it has been through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(super) enum Shape {
    /// A hundred members, or bytes
    Small,
    /// --size members, or bytes
    Large,
    /// A hundred members, after --size were added and deleted; or --size bytes written in parts
    Churned,
}

/// One type of key.
pub(super) struct Family {
    pub(super) name: &'static str,
    /// Comes before the first member.
    pub(super) create: Option<&'static str>,
    /// Adds the member `NEW`, and takes the member `NEW` away again.
    pub(super) add: &'static str,
    pub(super) remove: &'static str,
    pub(super) cases: &'static [Case],
}

pub(super) struct Case {
    pub(super) request: &'static str,
    pub(super) writes: bool,
    /// Redis takes time for each member, so on a large key it is not pipelined.
    pub(super) is_linear: bool,
}

const fn read(request: &'static str) -> Case {
    Case { request, writes: false, is_linear: false }
}

const fn write(request: &'static str) -> Case {
    Case { writes: true, ..read(request) }
}

const fn linear(case: Case) -> Case {
    Case { is_linear: true, ..case }
}

/// Its keys are not made a member at a time.
pub(super) const STRING: &str = "string";

/// In each, the cases after which `OLD` is no longer a member come last.
pub(super) const FAMILIES: [Family; 8] = [
    Family {
        name: STRING,
        create: None,
        add: "",
        remove: "",
        cases: &[
            read("GET KEY"),
            read("STRLEN KEY"),
            read("GETRANGE KEY RANK RANK"),
            read("EXISTS KEY; TYPE KEY; TTL KEY"),
            write("SETRANGE KEY RANK x"),
            write("EXPIRE KEY 3600; PERSIST KEY"),
            write("APPEND KEY 0123456789"),
            write("SET KEY NEW; INCR KEY"),
        ],
    },
    Family {
        name: "hash",
        create: None,
        add: "HSET KEY NEW 1",
        remove: "HDEL KEY NEW",
        cases: &[
            read("HGET KEY OLD"),
            read("HRANDFIELD KEY"),
            read("HSCAN KEY 0 COUNT 100"),
            linear(read("HGETALL KEY")),
            write("HINCRBY KEY OLD 1"),
            write("HSET KEY NEW 1; HDEL KEY NEW"),
        ],
    },
    Family {
        name: "set",
        create: None,
        add: "SADD KEY NEW; SADD KEY:2 NEW",
        remove: "SREM KEY NEW; SREM KEY:2 NEW",
        cases: &[
            read("SISMEMBER KEY OLD"),
            read("SRANDMEMBER KEY"),
            read("SINTERCARD 2 KEY KEY:2 LIMIT 10"),
            // Redis notices that the sets are the same, and looks nothing up.
            read("SINTERCARD 2 KEY KEY LIMIT 10"),
            linear(read("SMEMBERS KEY")),
            write("SADD KEY NEW; SREM KEY NEW"),
            write("SADD KEY NEW; SPOP KEY"),
        ],
    },
    Family {
        name: "zset",
        create: None,
        add: "ZADD KEY NEW NEW",
        remove: "ZREM KEY NEW",
        cases: &[
            read("ZSCORE KEY OLD"),
            read("ZREVRANK KEY OLD"),
            read("ZRANGE KEY 0 0"),
            read("ZREVRANGE KEY 0 9 WITHSCORES"),
            read("ZRANGE KEY RANK RANK"),
            read("ZRANGEBYSCORE KEY OLD +inf LIMIT 0 10"),
            read("ZCOUNT KEY OLD +inf"),
            read("ZRANDMEMBER KEY"),
            write("ZINCRBY KEY RANK OLD"),
            write("ZADD KEY NEW NEW; ZPOPMIN KEY"),
            write("ZADD KEY NEW NEW; ZREMRANGEBYRANK KEY RANK RANK"),
            linear(write("COPY KEY KEY:2; DEL KEY:2")),
        ],
    },
    Family {
        name: "lex",
        create: None,
        add: "ZADD KEY 0 NEW",
        remove: "ZREM KEY NEW",
        cases: &[read("ZRANGEBYLEX KEY [OLD + LIMIT 0 10"), read("ZLEXCOUNT KEY [OLD +")],
    },
    Family {
        name: "list",
        create: None,
        add: "RPUSH KEY NEW",
        remove: "LPOP KEY",
        cases: &[
            read("LINDEX KEY RANK"),
            read("LRANGE KEY 0 9"),
            linear(read("LPOS KEY OLD")),
            linear(read("SORT_RO KEY DESC LIMIT 0 10")),
            linear(read("SORT_RO KEY BY weight:* LIMIT 0 10 GET row:*->name")),
            linear(write("SORT KEY ALPHA STORE KEY:2")),
            linear(write("LINSERT KEY BEFORE OLD NEW; LREM KEY 1 NEW")),
            write("LSET KEY RANK NEW"),
            write("RPUSH KEY NEW; LPOP KEY"),
            write("LPUSH KEY NEW; LTRIM KEY 0 -2"),
        ],
    },
    Family {
        name: "stream",
        create: None,
        add: "XADD KEY NEW event added job NEW",
        remove: "XDEL KEY NEW",
        cases: &[
            read("XLEN KEY"),
            read("XRANGE KEY OLD OLD"),
            read("XREVRANGE KEY + - COUNT 10"),
            read("XREAD COUNT 10 STREAMS KEY OLD"),
            write("XADD KEY * event added job NEW"),
            write("XDEL KEY OLD"),
            write("XADD KEY MAXLEN ~ 10000 * event added job NEW"),
            write("XADD KEY MAXLEN 10000 * event added job NEW"),
        ],
    },
    Family {
        name: "group",
        create: Some("XGROUP CREATE KEY g 0 MKSTREAM"),
        add: "XADD KEY NEW job NEW; XREADGROUP GROUP g ann STREAMS KEY >",
        remove: "XACK KEY g NEW; XDEL KEY NEW",
        cases: &[
            read("XPENDING KEY g"),
            read("XPENDING KEY g OLD + 10"),
            read("XINFO GROUPS KEY"),
            write("XCLAIM KEY g bob 0 OLD"),
            write("XAUTOCLAIM KEY g ann 0 OLD COUNT 10"),
            write("XACK KEY g OLD; XCLAIM KEY g ann 0 OLD FORCE"),
            write("XADD KEY * job NEW; XREADGROUP GROUP g ann STREAMS KEY >"),
        ],
    },
];

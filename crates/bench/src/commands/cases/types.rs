//! The commands of each type of key, all on one key.

use super::{Family, ONE_KEY, STRING, UNCHURNED, linear, read, write};

/// In each, the cases after which `OLD` is no longer a member come last.
pub(super) const FAMILIES: &[Family] = &[
    Family {
        name: STRING,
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
        ..ONE_KEY
    },
    Family {
        name: "hash",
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
        ..ONE_KEY
    },
    Family {
        name: "set",
        add: "SADD KEY NEW; SADD KEY:2 NEW",
        remove: "SREM KEY NEW; SREM KEY:2 NEW",
        cases: &[
            read("SISMEMBER KEY OLD"),
            read("SRANDMEMBER KEY"),
            read("SINTERCARD 2 KEY KEY:2 LIMIT 10"),
            // Redis notices that the sets are the same, and looks nothing up.
            read("SINTERCARD 2 KEY KEY LIMIT 10"),
            linear(read("SMEMBERS KEY")),
            linear(read("SINTER KEY KEY:2")),
            linear(write("SUNIONSTORE KEY:3 KEY KEY:2")),
            write("SADD KEY NEW; SREM KEY NEW"),
            write("SADD KEY NEW; SPOP KEY"),
        ],
        ..ONE_KEY
    },
    Family {
        name: "zset",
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
            linear(write("ZUNIONSTORE KEY:3 1 KEY WEIGHTS 2")),
            linear(read("DUMP KEY")),
            write("ZINCRBY KEY RANK OLD"),
            write("ZADD KEY NEW NEW; ZPOPMIN KEY"),
            write("ZADD KEY NEW NEW; ZREMRANGEBYRANK KEY RANK RANK"),
            linear(write("COPY KEY KEY:2; DEL KEY:2")),
        ],
        ..ONE_KEY
    },
    Family {
        name: "lex",
        add: "ZADD KEY 0 NEW",
        remove: "ZREM KEY NEW",
        cases: &[read("ZRANGEBYLEX KEY [OLD + LIMIT 0 10"), read("ZLEXCOUNT KEY [OLD +")],
        ..ONE_KEY
    },
    Family {
        name: "list",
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
        ..ONE_KEY
    },
    Family {
        name: "stream",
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
        ..ONE_KEY
    },
    Family {
        name: "group",
        create: "XGROUP CREATE KEY g 0 MKSTREAM",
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
        ..ONE_KEY
    },
    Family {
        name: "bits",
        shapes: UNCHURNED,
        add: "SETRANGE KEY RANK x",
        cases: &[
            read("GETBIT KEY RANK"),
            linear(read("BITCOUNT KEY")),
            write("SETBIT KEY RANK 1; SETBIT KEY RANK 0"),
            write("BITFIELD KEY INCRBY u8 #RANK 1"),
            linear(write("BITOP NOT KEY:2 KEY")),
        ],
        ..ONE_KEY
    },
    Family {
        name: "hll",
        shapes: UNCHURNED,
        add: "PFADD KEY NEW; PFADD KEY:2 -NEW",
        cases: &[
            read("PFCOUNT KEY"),
            read("PFCOUNT KEY KEY:2"),
            write("PFMERGE KEY:3 KEY KEY:2"),
            write("PFADD KEY OLD"),
            write("PFADD KEY NEW"),
        ],
        ..ONE_KEY
    },
    Family {
        name: "geo",
        shapes: UNCHURNED,
        add: "GEOADD KEY 13.RANK 52.5 NEW",
        cases: &[
            read("GEOPOS KEY OLD; GEODIST KEY OLD OTHER"),
            read("GEOSEARCH KEY FROMMEMBER OLD BYRADIUS 20 m ASC COUNT 10"),
            write("GEOADD KEY 13.RANK 52.5 OLD"),
        ],
        ..ONE_KEY
    },
];

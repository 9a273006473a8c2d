//! What applications do with many keys: caches, transactions, scripts, queues and messages.
//!
//! Where a family has many keys, its small shape has a hundred, which are all hot.

use super::{Case, Family, ONE_KEY, Shape, UNCHURNED, read, write};

const fn named(name: &'static str, case: Case) -> Case {
    Case { name, ..case }
}

const fn bulky(name: &'static str, case: Case) -> Case {
    Case { name, is_bulky: true, ..case }
}

const fn attempt(name: &'static str, request: &'static str) -> Case {
    Case { name, may_fail: true, ..write(request) }
}

const fn script(name: &'static str, script: &'static str, case: Case) -> Case {
    Case { name, script, ..case }
}

const fn heard_by(name: &'static str, listener: &'static str, request: &'static str) -> Case {
    Case { name, listener, ..write(request) }
}

const MANY_KEYS: Family = Family {
    shapes: UNCHURNED,
    create: "SET KEY BLOB",
    add: "SET KEY:NEW TEXT; HSET KEY:h:NEW name TEXT visits 0",
    remove: "DEL KEY:NEW KEY:h:NEW KEY:n:NEW KEY:t:NEW KEY:z:NEW job0KEY:n:NEW job1KEY:n:NEW waitKEY:n:NEW",
    has_many_keys: true,
    ..ONE_KEY
};
const NO_MEMBERS: Family = Family { shapes: &[Shape::Small], ..ONE_KEY };

const LIMITER: &str =
    "local n = redis.call('incr', KEYS[1]) redis.call('pexpire', KEYS[1], 60000) return n";
const UNLOCK: &str =
    "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end";
const ADD_JOB: &str = "local id = redis.call('incr', KEYS[1]) \
    redis.call('hset', 'job' .. id % 2 .. KEYS[1], 'data', cjson.encode(cjson.decode(ARGV[1])), 'at', redis.call('time')[1]) \
    return redis.call('lpush', 'wait' .. KEYS[1], id)";
const ARITHMETIC: &str = "local n = 0 for i = 1, 10000 do n = (n + i * i) % 1000 end return n";
const PATTERNS: &str = "local n = 0 \
    for word in ('some words, '):rep(100):gmatch('%a+') do n = n + #word:gsub('o', '0') end return n";

#[rustfmt::skip]
pub(super) const FAMILIES: &[Family] = &[
    Family {
        name: "keys",
        cases: &[
            read("PING"),
            read("GET KEY:OLD"),
            read("GET KEY:absent:OLD"),
            named("GET of 64 KiB", read("GET KEY")),
            named("MGET of 8", read("MGET KEY:OTHER KEY:OTHER KEY:OTHER KEY:OTHER KEY:OTHER KEY:OTHER KEY:OTHER KEY:OTHER")),
            read("HGETALL KEY:h:OLD"),
            read("SCAN 0 COUNT 100"),
            read("RANDOMKEY"),
            write("SET KEY:OLD TEXT"),
            write("INCR KEY:n:OLD"),
            write("HINCRBY KEY:h:OLD visits 1"),
            named("MSET of 4", write("MSET KEY:OTHER TEXT KEY:OTHER TEXT KEY:OTHER TEXT KEY:OTHER TEXT")),
            write("SET KEY:OLD TEXT; GET KEY:OTHER"),
            named("SET of 64 KiB, and DEL", write("SET KEY:t:OLD BLOB; DEL KEY:t:OLD")),
            write("SET KEY:OLD TEXT EX 3600"),
            write("GETEX KEY:OLD EX 3600"),
        ],
        ..MANY_KEYS
    },
    Family {
        name: "bulk",
        create: "SET KEY HUGE",
        cases: &[
            bulky("KEYS", read("KEYS KEY:h:*0000")),
            bulky("MGET of 1,000", read("MGET« KEY:OTHER»")),
            bulky("MULTI of 1,000 HGETALLs", read("MULTI«; HGETALL KEY:h:OTHER»; EXEC")),
            bulky("MSET of 1,000", write("MSET« KEY:OTHER TEXT»")),
            bulky("MULTI of 1,000 SETs", write("MULTI«; SET KEY:OTHER TEXT»; EXEC")),
            bulky("HSET of 1,000, on one key", write("HSET KEY:2« OTHER NEW»")),
            bulky("ZADD of 1,000, on one key", write("ZADD KEY:3« OTHER OTHER»")),
            bulky("SADD of 1,000, and DEL", write("SADD KEY:z:OLD« OTHER»; DEL KEY:z:OLD")),
            bulky("RPUSH of 1,000, and DEL", write("RPUSH KEY:z:OLD« TEXT»; DEL KEY:z:OLD")),
            bulky("SET of 1 MiB", write("SET KEY HUGE")),
            bulky("GET of 1 MiB", read("GET KEY")),
        ],
        ..MANY_KEYS
    },
    Family {
        name: "transactions",
        cases: &[
            named("MULTI on 3 keys", write("MULTI; INCR KEY:n:OTHER; DECR KEY:n:OTHER; HINCRBY KEY:h:OTHER visits 1; EXEC")),
            named("MULTI on 1 key and 2 hot ones", write("MULTI; INCR KEY:n:OLD; INCR KEY:2; ZINCRBY KEY:3 1 OLD; EXEC")),
            named("MULTI of a sliding window", write("MULTI; ZADD KEY:z:OLD NEW NEW; ZREMRANGEBYRANK KEY:z:OLD 0 -11; ZCARD KEY:z:OLD; EXPIRE KEY:z:OLD 60; EXEC")),
            attempt("WATCH of any key", "WATCH KEY:OLD; GET KEY:OLD | MULTI; SET KEY:OLD TEXT; EXEC"),
            attempt("WATCH of one hot key", "WATCH KEY:2; GET KEY:2 | MULTI; SET KEY:2 NEW; EXEC"),
        ],
        ..MANY_KEYS
    },
    Family {
        name: "scripts",
        cases: &[
            script("Lua: return 1", "return 1", read("EVALSHA SHA 0")),
            script("Lua: GET", "return redis.call('get', KEYS[1])", read("EVALSHA SHA 1 KEY:OLD")),
            script("Lua: INCR", "return redis.call('incr', KEYS[1])", write("EVALSHA SHA 1 KEY:n:OLD")),
            script("Lua: INCR of one hot key", "return redis.call('incr', KEYS[1])", write("EVALSHA SHA 1 KEY:2")),
            script("Lua: a lock taken and released", UNLOCK, write("SET KEY:t:OLD NEW NX PX 60000; EVALSHA SHA 1 KEY:t:OLD NEW")),
            script("Lua: INCR and PEXPIRE", LIMITER, write("EVALSHA SHA 1 KEY:t:OLD")),
            script("Lua: a job with JSON and undeclared keys", ADD_JOB, write(r#"EVALSHA SHA 1 KEY:n:OLD {"to":"ann@example.org","attempts":3,"tags":["a","b"]}"#)),
            script("Lua: 100 HSETs", "for i = 1, 100 do redis.call('hset', KEYS[1], i, ARGV[1]) end", write("EVALSHA SHA 1 KEY:h:OLD NEW")),
            script("Lua: 10,000 steps of arithmetic", ARITHMETIC, read("EVALSHA SHA 0")),
            script("Lua: 200 each of gmatch and gsub", PATTERNS, read("EVALSHA SHA 0")),
        ],
        ..MANY_KEYS
    },
    Family {
        name: "queues",
        create: "XGROUP CREATE KEY:3 g 0 MKSTREAM",
        cases: &[
            attempt("LPUSH to BRPOP", "LPUSH KEY TEXT & BRPOP KEY:high KEY KEY:low 0.05"),
            attempt("LPUSH to BLMOVE and LREM", "LPUSH KEY job & BLMOVE KEY KEY:4 RIGHT LEFT 0.05; LREM KEY:4 1 job"),
            attempt("LPUSH to BRPOP, of 64 KiB", "LPUSH KEY:5 BLOB & BRPOP KEY:5 0.05"),
            attempt("ZADD to BZPOPMIN", "ZADD KEY:2 NEW NEW & BZPOPMIN KEY:2 0.05"),
            attempt("XADD to XREADGROUP", "XADD KEY:3 * job TEXT & XREADGROUP GROUP g ann COUNT 1 BLOCK 50 STREAMS KEY:3 >"),
        ],
        delete: "DEL KEY KEY:2 KEY:3 KEY:4 KEY:5",
        ..NO_MEMBERS
    },
    Family {
        name: "pubsub",
        cases: &[
            heard_by("PUBLISH to a subscriber", "SUBSCRIBE KEY", "PUBLISH KEY TEXT"),
            heard_by("PUBLISH to a pattern", "PSUBSCRIBE KEY:*", "PUBLISH KEY:OLD TEXT"),
            heard_by("SET, with BCAST tracking", "CLIENT TRACKING ON REDIRECT NEW BCAST; SUBSCRIBE __redis__:invalidate", "SET KEY:OLD TEXT"),
        ],
        ..MANY_KEYS
    },
    Family {
        name: "server",
        cases: &[
            named("SET and DEL in another database", write("SELECT 15; SET KEY:OLD TEXT; DEL KEY:OTHER; SELECT 0")),
            named("SET and DBSIZE, with two databases", write("SET KEY:OLD TEXT | DBSIZE")),
            write("SWAPDB 14 15"),
            named("SET and FLUSHDB", write("SELECT 15; SET KEY:OLD TEXT; FLUSHDB; SELECT 0")),
            heard_by("SET, with notifications", "CONFIG SET notify-keyspace-events KEA; PSUBSCRIBE __key*", "SET KEY:OLD TEXT"),
        ],
        delete: "CONFIG SET notify-keyspace-events ; SELECT 14; FLUSHDB; SELECT 15; FLUSHDB; SELECT 0; DEL KEY",
        is_destructive: true,
        ..MANY_KEYS
    },
];

//! What a comparison with Redis cannot show: time, cost, chance, cursors and bounds.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crate::common::{Cost, Local, Target};
use abreast_budget::{Account, Budget, OverBudget};
use abreast_commands::limits::Sizes;
use abreast_commands::{Args, Command, Context, Key, deadline, stored_key};
use abreast_resp::{Protocol, Reply};
use abreast_view::prefetch::Likely;
use abreast_view::{RESERVED_PREFIX, Totals, is_reserved};

/// A hash, a set, a sorted set and a list, of the members `0..len`.
fn collections(len: usize) -> Local {
    let mut local = Local::default();
    for n in 0..len {
        for request in ["hset h # v", "sadd s #", "zadd z # #", "rpush l #"] {
            local.line(&request.replace('#', &n.to_string()));
        }
    }
    local
}

fn check(local: &mut Local, script: &[(&str, &str)]) {
    for (request, reply) in script {
        assert_eq!(local.line(request), *reply, "{request}");
    }
    local.audit();
}

#[test]
fn deadlines_are_set_kept_and_dropped() {
    let mut local = Local::default();
    local.map.now_ms = 1_000_000;
    check(
        &mut local,
        &[
            ("setex k 10 1", "OK"),
            ("pexpiretime k", "1010000"),
            ("incr k", "2"),
            ("set k v keepttl", "OK"),
            ("ttl k", "10"),
            ("getex k px 1499", "v"),
            ("ttl k", "1"),
            ("pexpire k 1500 gt", "1"),
            ("ttl k", "2"),
            ("rename k other", "OK"),
            ("pttl other", "1500"),
            ("set other v", "OK"),
            ("ttl other", "-1"),
            ("set other v pxat 1000000", "OK"),
            ("dbsize", "0"),
        ],
    );
}

#[test]
fn a_clock_offset_moves_times_of_day_and_not_times_to_live() {
    let mut local = Local::default();
    local.map.now_ms = 1_000_000;
    check(&mut local, &[("set old v px 500", "OK")]);
    local.map.clock_offset_ms = 900_000;
    check(&mut local, &[("pttl old", "500"), ("pexpiretime old", "100500")]);
    check(&mut local, &[("set new v exat 103", "OK"), ("ttl new", "3"), ("expiretime new", "103")]);
    check(&mut local, &[("pexpireat new 100000", "1"), ("exists new", "0")]);
}

#[test]
fn a_clock_offset_revives_no_key_that_is_expired_and_still_stored() {
    let mut local = Local::default();
    check(&mut local, &[("set k v px 500", "OK")]);
    (local.map.now_ms, local.map.clock_offset_ms) = (1_000_000, 1_000_000);
    check(&mut local, &[("exists k", "0"), ("dbsize", "1")]);
}

#[test]
fn a_read_hides_an_expired_key_and_a_write_deletes_it() {
    let mut local = collections(100);
    for key in ["h", "s", "z", "l"] {
        local.call(&["pexpire", key, "10"]);
    }
    local.map.now_ms = 9;
    check(&mut local, &[("exists h s z l", "4")]);

    local.map.now_ms = 10;
    let absent = [("exists h s z l", "0"), ("sismember s 1", "0"), ("keys *", ""), ("scan 0", "0")];
    check(&mut local, &absent);
    check(&mut local, &[("randomkey", ""), ("dbsize", "4")]);
    assert_eq!(deadline(&mut local.map, Key::new(b"h", &Context::PUBLIC)), Ok(Some(10)));

    check(&mut local, &[("sadd s 1", "1"), ("smembers s", "1"), ("ttl s", "-1"), ("incr z", "1")]);
    local.reads_may_write = true;
    check(&mut local, &[("llen l", "0"), ("dbsize", "3")]);
    check(&mut local, &[("exists h s", "1")]);
    local.audit();
    assert_eq!(local.map.totals, Totals { keys: 2, expiring: 0 });
}

/// These pass through a sorted set's index, so their cost varies a little with its shape.
#[test]
fn the_usual_commands_on_a_ranking_cost_little_more_than_their_members() {
    for len in [300, 10_000] {
        let mut local = collections(len);
        for (request, most) in [
            ("zadd z 5 new", [4, 4, 5, 0]),
            ("zadd z 6 new", [4, 4, 3, 1]),
            ("zrange z -20 -1", [2, 80, 0, 0]),
            ("zrange z 100 inf byscore limit 0 20", [4, 24, 0, 0]),
            ("zrevrank z 3", [5, 7, 0, 0]),
        ] {
            local.line(request);
            let Cost { reads, rows, puts, deletes } = local.cost;
            let is_within =
                [reads, rows, puts, deletes].iter().zip(most).all(|(n, most)| *n <= most);
            assert!(is_within, "{request} on {len} members: {:?}", local.cost);
        }
    }
}

#[test]
fn the_usual_commands_cost_the_same_at_any_size() {
    let cost = |reads, rows, puts, deletes| Cost { reads, rows, puts, deletes };
    for len in [300, 10_000] {
        let mut local = collections(len);
        for (request, expected) in [
            ("sadd s new", cost(2, 0, 2, 0)),
            ("sadd s new", cost(2, 0, 0, 0)),
            ("srem s new", cost(2, 0, 1, 1)),
            ("scard s", cost(1, 0, 0, 0)),
            ("hset h 1 other", cost(2, 0, 1, 0)),
            ("zadd z 1e6 new", cost(2, 0, 3, 0)),
            ("zadd z 2e6 new", cost(2, 0, 2, 1)),
            ("zrevrange z 0 19", cost(2, 20, 0, 0)),
            ("lpush l new", cost(1, 0, 2, 0)),
            ("rpop l", cost(2, 1, 1, 1)),
            ("lrange l 100 119", cost(2, 20, 0, 0)),
            ("ltrim l 10 19", cost(2, 10, 11, 1)),
            ("del h s", cost(2, 0, 0, 4)),
            ("zremrangebyrank z 0 -1", cost(1, 0, 0, 2)),
        ] {
            local.line(request);
            assert_eq!(local.cost, expected, "{request} on {len} members");
        }
        local.audit();
    }
}

#[test]
fn a_small_collection_is_one_object() {
    let mut local = collections(5);
    for request in ["hset h a 1 b 2", "sadd s a", "zadd z 1 a", "lpush l a", "zrem z 1", "del s"] {
        local.line(request);
        let Cost { reads, puts, deletes, .. } = local.cost;
        assert_eq!((reads, puts + deletes), (1, 1), "{request}");
    }
}

#[test]
fn a_cursor_of_the_keyspace_has_32_bits_and_one_of_version_0_2_still_resumes() {
    let (mut local, mut cursor, mut seen) = (Local::default(), 0_u32, HashSet::new());
    (0..200).for_each(|key| _ = local.line(&format!("set {key} v")));
    loop {
        let page = local.line(&format!("scan {cursor} count 7"));
        assert_eq!(local.line(&format!("scan {} count 7", u64::from(cursor) << 32)), page);
        let mut words = page.split(' ');
        cursor = words.next().unwrap().parse().unwrap();
        assert!(words.all(|key| seen.insert(key.to_owned())));
        if cursor == 0 {
            break;
        }
    }
    assert_eq!(seen.len(), 200);
}

#[test]
fn a_scan_sees_once_each_member_that_stays() {
    let mut local = collections(1000);
    // These two share a hash, so a page must not end between them.
    let mut hashes = HashMap::new();
    let hash = |n: &u32| {
        abreast_view::HashSecret::PUBLIC.hash_member(format!("t{n}").as_bytes()) % (1 << 31)
    };
    let (a, b) = (0..).find_map(|n| Some((hashes.insert(hash(&n), n)?, n))).unwrap();
    local.line(&format!("sadd s t{a} t{b}"));

    let (mut cursor, mut seen, mut widest) = ("0".to_owned(), HashSet::new(), 0);
    for step in 0.. {
        let mut page = local.call(&["sscan", "s", &cursor, "count", "1"]).texts();
        cursor = page.remove(0);
        widest = widest.max(page.len());
        page.into_iter().for_each(|member| assert!(seen.insert(member)));
        local.line(&format!("sadd s new{step}"));
        local.line(&format!("srem s {}", 500 + step));
        if cursor == "0" {
            break;
        }
    }
    assert!((0..500).all(|n| seen.contains(&n.to_string())));
    assert!(seen.contains(&format!("t{a}")) && seen.contains(&format!("t{b}")) && widest == 2);
}

#[test]
fn draws_reach_every_member_and_pops_repeat_none() {
    for len in [10, 100, 300] {
        let mut local = collections(len);
        // Even at a fifth of its fair rate, a member would be missed once in 10^17 runs.
        let drawn: HashSet<_> = (0..200 * len).map(|_| local.line("srandmember s")).collect();
        assert_eq!(drawn.len(), len);

        let mut popped: Vec<_> =
            (0..len).flat_map(|_| local.call(&["spop", "s", "3"]).texts()).collect();
        popped.sort_by_key(|member| member.parse::<usize>().unwrap());
        assert_eq!(popped, (0..len).map(|n| n.to_string()).collect::<Vec<_>>());
        local.audit();
    }
}

#[test]
fn small_requests_cannot_ask_for_unbounded_work() {
    static BUDGET: Budget = Budget::new(1 << 30);
    let mut local = collections(3);
    local.call(&["set", &"a".repeat(60_000), "v"]);
    check(
        &mut local,
        &[
            (
                "setrange k 67108864 x",
                "ERR string exceeds maximum allowed size (proto-max-bulk-len)",
            ),
            ("srandmember s -9223372036854775807", "ERR value is out of range"),
            ("setrange k 1000000 x", "1000001"),
            (&format!("keys {}b", "a*".repeat(100)), ""),
        ],
    );
    let costly = format!("*{}b*", "a".repeat(5000));
    let outcome = Account::new(&BUDGET).track(1 << 20, || {
        abreast_budget::limit_cpu(Some(Duration::ZERO));
        (local.try_call(&["keys", &costly], usize::MAX), abreast_budget::check())
    });
    assert_eq!(outcome, (None, Err(OverBudget::Cpu)));
}

#[test]
fn a_long_key_is_not_confused_with_its_alias() {
    let (mut local, long) = (collections(100), "k".repeat(257));
    check(&mut local, &[(&format!("rename z {long}"), "OK"), (&format!("zcard {long}"), "100")]);
    let alias = stored_key(long.as_bytes(), &Context::PUBLIC);
    assert!(alias.len() < 40 && stored_key(&alias, &Context::PUBLIC) != alias);
    check(&mut local, &[("del h s l", "3"), ("randomkey", &long), (&format!("del {long}"), "1")]);
}

#[test]
fn no_name_reaches_a_key_of_the_stores_own() {
    let name = [RESERVED_PREFIX, 0, 7];
    assert!(is_reserved(&name) && !is_reserved(&stored_key(&name, &Context::PUBLIC)));
}

#[test]
fn a_command_that_needs_more_than_its_memory_budget_is_abandoned() {
    static BUDGET: Budget = Budget::new(1 << 30);
    let mut local = collections(20_000);
    local.call(&["sadd", "wide", &"w".repeat(50_000)]);
    local.line("setrange k 50000 x");
    let repeated = |name: &str, key: &str| format!("{name}{}", format!(" {key}").repeat(1000));
    let (mget, sinter) = (repeated("mget", "k"), repeated("sinter", "absent"));
    let greedy = [
        "srandmember wide -1000",
        "setrange new 60000000 x",
        "copy l new",
        "rename z new",
        "smembers s",
        "sunionstore new s",
        "zinter 1 z",
        "zrangestore new z 0 -1",
        "lpop l 20000",
        &mget,
        &sinter,
    ];
    for line in greedy {
        let args: Vec<_> = line.split(' ').collect();
        let outcome = Account::new(&BUDGET)
            .track(128 << 10, || (local.try_call(&args, usize::MAX), abreast_budget::check()));
        assert_eq!(outcome, (None, Err(OverBudget::Request)), "{line:.40}");
    }
}

#[test]
fn a_command_that_only_counts_or_trims_needs_no_copy_of_what_it_passes() {
    static BUDGET: Budget = Budget::new(1 << 30);
    let mut local = collections(40_000);
    local.line("expire z 100");
    let frugal = [
        ("sintercard 2 s s", "40000"),
        ("zintercard 2 z s", "40000"),
        ("zremrangebyscore z 2 (39990", "39988"),
        ("zrange z 0 3", "0 1 39990 39991"),
        ("zcard z", "12"),
        ("ttl z", "100"),
    ];
    for step in frugal {
        let reply = Account::new(&BUDGET).track(512 << 10, || local.line(step.0));
        assert_eq!(reply, step.1, "{}", step.0);
        assert!(local.cost.puts < 50, "{}", step.0);
    }
    local.audit();
}

#[test]
fn a_long_member_is_stored_in_pieces_and_not_confused_with_its_stand_in() {
    let mut local = Local::default();
    let long = "m".repeat(200_000);
    check(&mut local, &[(&format!("hset h {long} 1 {long}x 2 short 3"), "3")]);
    let objects = &local.map.objects[&b"h"[..]];
    assert!(objects.iter().all(|(field, value)| field.len() < 50 && value.len() <= 64 << 10));

    let (field, _) = objects.iter().find(|(_, value)| *value == b"1").unwrap();
    let stand_in = field[4..].to_vec();
    let mut run = |args: &[&[u8]]| {
        let mut out = Vec::new();
        let reply = &mut Reply::new(&mut out, Protocol::Resp2);
        Command::find(args[0])
            .unwrap()
            .run(&mut local.map, &Args::new(args, &Context::PUBLIC), reply)
            .unwrap();
        out
    };
    assert_eq!(run(&[b"hset", b"h", &stand_in, b"4"]), b":1\r\n");
    assert!(run(&[b"hkeys", b"h"]).windows(stand_in.len()).any(|name| name == stand_in));
    assert_eq!(run(&[b"hdel", b"h", &stand_in]), b":1\r\n");
    check(&mut local, &[(&format!("hget h {long}"), "1"), (&format!("hdel h {long} short"), "2")]);
    check(&mut local, &[("hgetall h", &format!("{long}x 2"))]);
}

#[test]
fn a_member_of_hundreds_of_pieces_comes_back_whole() {
    Sizes::TINY.use_on_this_thread();
    let member: String = (0..500).map(|n| n.to_string()).collect();
    check(&mut Local::default(), &[(&format!("sadd s {member}"), "1"), ("smembers s", &member)]);
}

/// Otherwise two members whose hashes collide would overwrite each other.
#[test]
fn long_members_that_differ_only_at_the_end_have_different_stand_ins() {
    let (mut local, long) = (Local::default(), "m".repeat(200_000));
    local.line(&format!("hset h {long}a 1 {long}b 1"));
    let values = local.map.objects[&b"h"[..]].iter().filter(|(_, value)| *value == b"1");
    assert_eq!(values.map(|(field, _)| &field[4..]).collect::<HashSet<_>>().len(), 2);
}

/// Each reply is that of Redis 7.0.15.
#[test]
fn odd_arguments_are_read_as_redis_reads_them() {
    let mut local = Local::default();
    for key in ["", "b", &"a".repeat(2000)] {
        local.call(&["set", key, "1"]);
    }
    assert_eq!(local.call(&["keys", "*"]).texts().len(), 3);
    assert_eq!(local.call(&["keys", "**"]).texts().len(), 2);
    check(&mut local, &[(&format!("keys *{}b", "a".repeat(400)), "")]);
    // The range ends at the first byte of `é`, which is negative.
    check(&mut local, &[("keys [*-é]", "")]);
    check(&mut local, &[("hset h f v", "1"), ("zadd z 1 m", "1"), ("rpush l a b a c", "4")]);
    for cursor in ["", "-0", "+0", "-1", "0\0x"] {
        assert_eq!(local.call(&["hscan", "h", cursor]).texts(), ["0", "f", "v"], "{cursor}");
    }
    for cursor in [" 0", "0 ", "-", "-+0", "18446744073709551616"] {
        assert!(local.call(&["hscan", "h", cursor]).is_error(), "{cursor}");
    }
    for (bound, count) in [(" 1", "1"), ("(\t1", "0"), ("1\0x", "1"), ("\0", "1")] {
        assert_eq!(local.call(&["zcount", "z", bound, "2"]).texts(), [count], "{bound}");
    }
    assert!(local.call(&["zcount", "z", " ", "2"]).is_error());
    let lowest = format!("lpos l a rank {}", i64::MIN);
    check(&mut local, &[(&lowest, "2"), (&format!("{lowest} count 1"), "2 0")]);
}

#[test]
fn the_latest_deadline_can_be_set_whatever_the_clock_offset() {
    let (mut local, max) = (Local::default(), i64::MAX.to_string());
    (local.map.now_ms, local.map.clock_offset_ms) = (1_000_000, 900_000);
    let left = (i64::MAX - 100_000).to_string();
    check(&mut local, &[("set k v", "OK"), (&format!("pexpireat k {max}"), "1")]);
    check(&mut local, &[("pexpiretime k", &max), ("pttl k", &left), ("pexpire k 5 gt", "0")]);
    check(&mut local, &[(&format!("set k v px {left}"), "OK"), ("pexpiretime k", &max)]);
    assert!(local.call(&["pexpire", "k", &max]).is_error());
}

#[test]
fn long_bounds_are_drawn_from_the_budget_and_a_long_option_is_not_quoted_whole() {
    static BUDGET: Budget = Budget::new(1 << 30);
    let (mut local, long) = (collections(100), format!("[{}", "x".repeat(100_000)));
    for command in ["zlexcount", "zrangebylex", "zremrangebylex"] {
        let run = || local.try_call(&[command, "z", &long, &long], usize::MAX);
        assert_eq!(Account::new(&BUDGET).track(1 << 20, run), None, "{command}");
    }
    assert!(local.line(&format!("expire z 1 {long}")).len() < 200);
    let zadd = Command::find(b"zadd").unwrap();
    let args = [b"zadd", &b"z"[..], b"1", long.as_bytes()];
    let hint = zadd.member_hint(args.len(), |at| args[at]).unwrap();
    (hint.fields)(&[], &Context::PUBLIC.secret, hint.words, &mut |likely| {
        assert!(matches!(likely, Likely::Member(field) if field.len() < 100));
    });
}

#[test]
fn a_sorted_set_takes_no_new_member_of_over_8_mib_and_keeps_those_that_it_has() {
    let (mut local, longest) = (Local::default(), "m".repeat(8 << 20));
    let mut ask = |request: &str| local.line(&request.replace('#', &longest));
    Sizes { sorted_member: usize::MAX, ..Sizes::USUAL }.use_on_this_thread();
    assert_eq!([ask("zadd z 1 #old"), ask("sadd s #new")], ["1", "1"]);
    Sizes::USUAL.use_on_this_thread();
    for request in ["zadd z 1 a 2 #new", "zincrby z 1 #new", "zunionstore z 1 s"] {
        assert!(ask(request).contains("8 MiB at most"), "{request}");
    }
    for request in ["zcard z", "zadd z 1 #", "zadd z ch 2 #old", "copy z y", "zrem z #old"] {
        assert_eq!(ask(request), "1", "{request}");
    }
    local.audit();
}

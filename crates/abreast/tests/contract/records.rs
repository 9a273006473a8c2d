//! A record may hold up to 64 MiB, however small its entries, on a node of any size.

use rand::prelude::*;

use crate::common::{Cluster, Connection, Value};
use crate::{after, write};

/// Busy machines are slow, and that is not what these tests are about.
const SMALL: [&str; 4] = ["--memory", "256MiB", "--max-cpu-ms", "600000"];

fn numbered(start: &str, count: usize) -> Vec<String> {
    start.split(' ').map(str::to_owned).chain((0..count).map(|n| n.to_string())).collect()
}

fn ask(primary: &mut Connection, request: &str) -> Value {
    write(primary, &request.split(' ').collect::<Vec<_>>())
}

/// The reply to the `EXEC` of the commands that `queue` adds, which says how many they are.
fn block(primary: &mut Connection, queue: impl Fn(&mut Connection) -> usize) -> Value {
    loop {
        let count = queue(primary.queue("MULTI"));
        primary.queue("EXEC");
        let reply = (0..count + 2).map(|_| primary.receive()).last().unwrap();
        if reply.code() != "TRYAGAIN" {
            return reply;
        }
    }
}

#[test]
fn a_set_of_millions_is_written_copied_and_combined() {
    let mut cluster = Cluster::start_with(2, &SMALL);
    let mut primary = cluster.connect_primary();
    assert_eq!(write(&mut primary, &numbered("SADD s", 2_400_000)), "2400000");
    assert_eq!(ask(&mut primary, "RENAME s t"), "OK");
    assert_eq!(ask(&mut primary, "SUNIONSTORE u t t"), "2400000");
    assert_eq!(ask(&mut primary, "SPOP u 200000").list().len(), 200_000);
    let reply = write(&mut primary, &numbered("AT 0 0 SREM t", 100_000));
    assert_eq!(reply.list()[1], "100000");
    let read = "SMISMEMBER t 99999 100000 2399999 2400000";
    assert_eq!(after(&mut primary, &mut cluster.connect_backup(), read), "[0 1 1 0]");
    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_all();
    assert_eq!(ask(&mut cluster.connect_primary(), "SCARD u"), "2200000");
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_list_of_millions_is_written_copied_and_thinned() {
    let cluster = Cluster::start_with(2, &SMALL);
    let mut primary = cluster.connect_primary();
    let words = [vec!["LPUSH", "l"], ["c", "b", "a"].repeat(1_100_000)].concat();
    assert_eq!(write(&mut primary, &words), "3300000");
    assert_eq!(ask(&mut primary, "COPY l m"), "1");
    assert_eq!(ask(&mut primary, "LREM m 0 b"), "1100000");
    assert_eq!(ask(&mut primary, "LTRIM l 1600000 -1"), "OK");
    let mut backup = cluster.connect_backup();
    assert_eq!(after(&mut primary, &mut backup, "LRANGE m -3 -1"), "[c a c]");
    assert_eq!(after(&mut primary, &mut backup, "LRANGE l 0 2"), "[b c a]");
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_million_keys_are_set_in_a_block_and_deleted_at_once() {
    const KEYS: usize = 1_000_000;
    let cluster = Cluster::start_with(2, &SMALL);
    let mut primary = cluster.connect_primary();
    let reply = block(&mut primary, |primary| {
        (0..KEYS).for_each(|key| _ = primary.queue(&format!("SET {key} {key}")));
        // It reads its own writes, and its commands of any length are packed.
        primary.queue("INCR 7").queue("ECHO later").queue("SET soon 1 EX 1000");
        primary.queue_words(&numbered("HSET h", 200_000)).queue_words(&numbered("EXISTS", 100_000));
        primary.queue("HGET h 199998").queue("TTL soon");
        KEYS + 7
    });
    let last: Vec<_> = reply.list()[KEYS..].iter().map(Value::to_string).collect();
    assert_eq!(last, ["8", "later", "OK", "100000", "100000", "199999", "1000"]);
    assert_eq!(after(&mut primary, &mut cluster.connect_backup(), "DBSIZE"), "1000002");
    assert_eq!(write(&mut primary, &numbered("DEL", 2 * KEYS)), "1000000");
    assert_eq!(write(&mut primary, &numbered("MSET", 3 * KEYS)), "OK");
    assert_eq!(
        after(&mut primary, &mut cluster.connect_backup(), "MGET 0 1 2999998"),
        "[1 nil 2999999]"
    );
    cluster.admin("verify", &[]).success();
}

/// `LTRIM` would rather write the 40 MB that stay than delete 200 elements.
#[test]
fn what_a_command_writes_again_by_choice_leaves_room_for_the_rest_of_its_block() {
    let cluster = Cluster::start_with(2, &SMALL);
    let mut primary = cluster.connect_primary();
    let (large, filler) = ("v".repeat(1_000_000), "f".repeat(30_000_000));
    write(&mut primary, &[vec!["RPUSH", "l"], vec![&large; 40], vec!["x"; 200]].concat());
    let reply = block(&mut primary, |primary| {
        primary.queue("LTRIM l 0 39").queue_words(&["SET", "filler", &filler]);
        2
    });
    assert_eq!(reply, "[OK OK]");
    assert_eq!(primary.pipeline(&["LLEN l", "STRLEN filler"]), "[40 30000000]");
    assert!(primary.ask("LINDEX l -1").bytes() == large.as_bytes());

    // So would `ZREMRANGEBYRANK`, even if they do not fit in a record at all.
    write(&mut primary, &numbered("ZADD z", 20_000));
    for n in 0..40 {
        write(&mut primary, &["ZADD", "z", "inf", &format!("{n}{large}")]);
    }
    assert_eq!(ask(&mut primary, "ZREMRANGEBYRANK z 0 9999"), "10000");
    assert_eq!(primary.ask("ZCARD z"), "40");
}

/// `K` is a key of the kind that the command's line starts with, `A` any key, `M` a member, `N` a
/// number, and `+` repeats a word.
const SHAPES: &str = "\
k SET K M|SET K M EXAT 4000000000|APPEND K M|SETRANGE K N000 M|INCR K|GETDEL K|MSET K,M+|MSETNX K,M+|STRLEN A
s SADD K M+|SREM K M+|SMOVE K K M|SUNIONSTORE K K K|SINTERSTORE K K K|SDIFFSTORE K K K|SMISMEMBER K M+|SCARD A
h HSET K M,N+|HMSET K M,M+|HDEL K M+|HINCRBY K M N|HSETNX K M M|HMGET K M+|HLEN A
z ZADD K N,M+|ZADD K GT CH N,M+|ZREM K M+|ZPOPMIN K N|ZREMRANGEBYRANK K N -N|ZUNIONSTORE K 2 K K|ZRANK K M|ZRANGE K N -N REV
l LPUSH K M+|RPUSH K M+|RPUSHX K M+|LPOP K N|LREM K 0 M|LTRIM K N -1|LINSERT K BEFORE M M|LMOVE K K LEFT RIGHT|LSET K N M
k DEL A|RENAME A A|COPY A A REPLACE|EXPIREAT A 4000000N00|EXPIREAT A 1|PERSIST A|EXPIRETIME A|TYPE A";

/// A command of any kind, with `@` in front of each key.
fn random_command(rng: &mut StdRng) -> String {
    let (kind, shapes) = SHAPES.lines().choose(rng).unwrap().split_once(' ').unwrap();
    let mut words = Vec::new();
    for word in shapes.split('|').choose(rng).unwrap().split(' ') {
        let times = if word.ends_with('+') { rng.random_range(1..100) } else { 1 };
        for part in (0..times).flat_map(|_| word.trim_end_matches('+').split(',')) {
            let (key, digit) = (rng.random_range(0..3), rng.random_range(0..10).to_string());
            words.push(match part {
                "K" => format!("@{kind}{key}"),
                "A" => format!("@{}{key}", ["k", "s", "h", "z", "l"].choose(rng).unwrap()),
                "M" => format!("m{}", rng.random_range(0..300)),
                "N" | "-N" | "N000" | "4000000N00" => part.replace('N', &digit),
                _ => part.to_owned(),
            });
        }
    }
    words.join(" ")
}

/// The one block runs as any does. In the other, a command of very many arguments has all that
/// follow it packed, and all the writes kept in the compact form.
#[test]
fn commands_of_every_kind_do_the_same_in_a_long_block_as_in_a_short_one() {
    let cluster = Cluster::start_with(2, &SMALL);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    let (rng, padding) = (&mut StdRng::seed_from_u64(75), numbered("RPUSH padding", 70_000));
    for _ in 0..20 {
        let commands: Vec<_> = (0..100).map(|_| random_command(rng)).collect();
        let (front, back) = commands.split_at(rng.random_range(0..50));
        let [short, long] =
            [("short:", &padding[..3]), ("long:", &padding)].map(|(name, words)| {
                let reply = block(&mut primary, |primary| {
                    front.iter().for_each(|command| _ = primary.queue(&command.replace('@', name)));
                    primary.queue_words(words).queue("DEL padding");
                    back.iter().for_each(|command| _ = primary.queue(&command.replace('@', name)));
                    commands.len() + 2
                });
                let mut seen: Vec<_> = reply.list().iter().map(Value::to_string).collect();
                seen.remove(front.len());
                for key in
                    "kshzl".chars().flat_map(|kind| (0..3).map(move |n| format!("{kind}{n}")))
                {
                    let read = match &*primary.ask(&format!("TYPE {name}{key}")).to_string() {
                        "set" => "SMEMBERS @",
                        "hash" => "HGETALL @",
                        "zset" => "ZRANGE @ 0 -1 WITHSCORES",
                        "list" => "LRANGE @ 0 -1",
                        _ => "GET @",
                    };
                    let read = read.replace('@', &format!("{name}{key}"));
                    let reply = primary.ask(&read).to_string();
                    assert_eq!(after(&mut primary, &mut backup, &read).to_string(), reply);
                    seen.push(reply);
                }
                seen
            });
        assert_eq!(short, long);
    }
    cluster.admin("verify", &[]).success();
}

//! Imports of one snapshot.

use std::fs;

use crate::common::redis::Redis;
use crate::common::{Cluster, cli, wait_until};
use crate::valve::Valve;
use crate::{LIBRARY, Running, assert_has, assert_same, fill, import, source, write};

#[test]
fn every_way_of_reading_a_server_brings_all_its_data() {
    let cluster = Cluster::start(2);
    let redis = source(&cluster, &[]);
    let (mut client, mut primary) = (redis.connect(), cluster.connect_primary());
    fill(&mut client);
    write(&mut client, ["SELECT 15", "RPUSH l1 elsewhere", "EXPIRE l1 9000", "SELECT 0"]);
    let has_functions = client.queue_words(&["FUNCTION", "LOAD", LIBRARY]).receive() == "greetings";
    for (setting, is_key_by_key) in [
        ("CONFIG SET repl-diskless-sync yes", false),
        ("CONFIG SET repl-diskless-sync no", false),
        ("ACL SETUSER default -sync -psync -replconf", true),
        ("ACL SETUSER default -dump", true),
    ] {
        assert_eq!(client.ask(setting), "OK");
        if setting.ends_with("-dump") {
            let complaint = import(redis.url(), &cluster, &["--flush"]).failure();
            assert_has(&complaint, &["\"events\" in database 0: it has the type stream"]);
            write(&mut client, ["DEL events empty"]);
        }
        let finished = import(redis.url(), &cluster, &["--flush"]);
        assert_eq!(finished.stderr.contains("key by key"), is_key_by_key, "{finished:?}");
        finished.success();
        assert_same(&redis, &cluster);
        assert_eq!(primary.ask("FCALL hello 0") == "7", has_functions);
        write(&mut primary, ["SET stale 1", "DEL l40"]);
    }
}

#[test]
fn a_cluster_can_be_read_by_snapshot_and_key_by_key_with_values_larger_than_a_record() {
    let users = tempfile::NamedTempFile::new().unwrap();
    fs::write(&users, "admin admin sesame\nreader read-only sesame\n").unwrap();
    let (mut old, new) = (Cluster::create(2), Cluster::start(2));
    old.options = vec!["--users-file".into(), users.path().display().to_string()];
    old.login = Some(vec!["admin".into(), "sesame".into()]);
    old.start_all();
    let (mut before, mut after) = (old.connect_primary(), new.connect_primary());
    for request in ["HSET h # v#", "SADD s #", "ZADD z #.1 m#", "RPUSH l #"] {
        write(&mut before, (0..1200).map(|n| request.replace('#', &n.to_string())));
    }
    write(&mut before, ["SET text abc EX 1000", "EXPIRE l 2000", "ZADD z inf top"]);
    write(&mut before, ["SETRANGE sparse 9000000 end", "EXPIRE sparse 3000"]);
    // More than one write may have, in fewer members than a page.
    for _ in 0..9 {
        write(&mut before, [format!("RPUSH wide {}", "w".repeat(8 << 20))]);
    }
    for user in ["admin", "reader"] {
        write(&mut after, ["FLUSHALL", "RPUSH l from-an-earlier-attempt"]);
        let url = format!("redis://{user}:sesame@{}", old.address(old.primary()));
        let finished = import(url, &new, &["--replace"]);
        assert_eq!(finished.stderr.contains("key by key"), user == "reader", "{finished:?}");
        finished.success();
        let reads = "DBSIZE; GET text; PEXPIRETIME text; PEXPIRETIME l; TTL s; LRANGE l 0 -1; \
            ZRANGE z 0 -1 WITHSCORES; HLEN h; HGET h 1199; SCARD s; SISMEMBER s 1199; LLEN wide; \
            LINDEX wide 8; GET sparse; PEXPIRETIME sparse";
        for read in reads.split("; ") {
            assert_eq!(after.ask(read), before.ask(read), "{read}");
        }
    }
}

#[test]
fn the_clusters_own_keys_stay_unless_it_is_told_otherwise() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    write(&mut redis.connect(), ["RPUSH shared a b", "SET theirs 1"]);
    write(&mut primary, ["SET ours 1", "RPUSH shared mine"]);
    let file = redis.save();

    assert_has(&import(&file, &cluster, &[]).failure(), &["\"shared\" in database 0", "--replace"]);
    assert_eq!(primary.pipeline(&["DBSIZE", "LRANGE shared 0 -1"]), "[2 [mine]]");
    import(&file, &cluster, &["--replace"]).success();
    assert_eq!(primary.pipeline(&["DBSIZE", "LRANGE shared 0 -1"]), "[3 [a b]]");
    write(&mut primary, ["DEL shared theirs"]);
    import(&file, &cluster, &[]).success();
    assert_eq!(primary.pipeline(&["DBSIZE", "LRANGE shared 0 -1"]), "[3 [a b]]");
    import(&file, &cluster, &["--flush"]).success();
    assert_same(&redis, &cluster);
}

#[test]
fn a_database_that_a_cluster_lacks_is_named_and_can_be_copied_into_another() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) =
        (source(&cluster, &["--databases", "32"]), cluster.connect_primary());
    write(&mut redis.connect(), ["SET a 0", "SELECT 20", "SET a 20"]);
    assert_has(&import(redis.url(), &cluster, &[]).failure(), &["\"a\" in database 20"]);
    import(redis.url(), &cluster, &["--database", "20:3"]).success();
    assert_eq!(primary.pipeline(&["GET a", "SELECT 3", "GET a"]), "[0 OK 20]");
}

#[test]
fn a_damaged_file_gets_a_clear_error_before_anything_is_written() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) =
        (source(&cluster, &["--rdbcompression", "no"]), cluster.connect_primary());
    fill(&mut redis.connect());
    write(&mut primary, ["SET ours 1"]);
    let sound = fs::read(redis.save()).unwrap();
    let mut flipped = sound.clone();
    flipped[sound.windows(8).position(|it| it == b"longlong").unwrap()] ^= 1;
    for (bytes, complaint) in [
        (&sound[..sound.len() / 2], "ends early"),
        (&sound[..sound.len() - 1], "ends early"),
        (&flipped, "checksum is wrong"),
        (b"", "not an RDB file"),
        (b"*2\r\n$6\r\nSELECT\r\n$1\r\n0\r\n", "not an RDB file"),
        (&[b"REDIS0050", &sound[9..]].concat(), "RDB version 50"),
        (&[&sound[..], b"*1\r\n$8\r\nFLUSHALL\r\n"].concat(), "append-only file"),
    ] {
        let file = cluster.dir().join("damaged.rdb");
        fs::write(&file, bytes).unwrap();
        assert_has(&import(&file, &cluster, &["--flush"]).failure(), &["damaged.rdb", complaint]);
        assert_eq!(primary.ask("KEYS *"), "[ours]");
    }
    assert_has(&import("absent.rdb", &cluster, &[]).failure(), &["cannot read", "absent.rdb"]);
    let complaint = cli(&["import", &redis.url(), &redis.address.to_string()]).failure();
    assert_has(&complaint, &["cannot take an import"]);
}

#[test]
fn the_start_of_an_append_only_log_is_refused_unless_it_is_all_that_is_wanted() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    write(&mut redis.connect(), ["SET key old"]);
    let plain = redis.save();
    write(&mut redis.connect(), ["CONFIG SET appendonly yes"]);
    let base = plain.with_file_name("appendonlydir/appendonly.aof.1.base.rdb");
    crate::common::wait_until("Redis has written its base", || base.exists());
    // As Redis 6 writes it.
    let preamble = b"REDIS0009\xfa\x0caof-preamble\xc0\x01\x00\x03key\x03old\xff\0\0\0\0\0\0\0\0";
    for (name, bytes) in [
        ("renamed.rdb", fs::read(&base).unwrap()),
        ("reused.aof.2.base.rdb", fs::read(&plain).unwrap()),
        ("rewritten.aof", preamble.to_vec()),
        ("grown.aof", [&preamble[..], b"*1\r\n$8\r\nFLUSHALL\r\n"].concat()),
    ] {
        let file = cluster.dir().join(name);
        fs::write(&file, bytes).unwrap();
        write(&mut primary, ["SET key ours"]);
        let complaint = import(&file, &cluster, &["--flush"]).failure();
        assert_has(&complaint, &["append-only", "SAVE", "--snapshot-only"]);
        assert_eq!(primary.ask("GET key"), "ours");
        import(&file, &cluster, &["--flush", "--snapshot-only"]).success();
        assert_eq!(primary.ask("GET key"), "old");
    }
    write(&mut redis.connect(), ["SET key new"]);
    for whole in [redis.save(), redis.url().into()] {
        import(whole, &cluster, &["--flush"]).success();
        assert_eq!(primary.ask("GET key"), "new");
    }
}

/// Lists, which show any element that is written twice, among many other keys.
pub(crate) fn large_source(cluster: &Cluster) -> Redis {
    let redis = source(cluster, &[]);
    let elements = Vec::from_iter((0..1000).map(|n| n.to_string())).join(" ");
    write(&mut redis.connect(), (0..600).map(|n| format!("RPUSH list{} {elements}", n % 30)));
    write(&mut redis.connect(), (0..30).map(|n| format!("EXPIRE list{n} 9000")));
    write(&mut redis.connect(), ["DEBUG POPULATE 300000"]);
    redis
}

/// Starts an import that sends about a tenth of the large source, and then gets no more replies.
pub(crate) fn stalled_import(source: &str, cluster: &Cluster) -> Running {
    stalled_import_with(source, cluster, &[])
}

pub(crate) fn stalled_import_with(source: &str, cluster: &Cluster, options: &[&str]) -> Running {
    let valve = Valve::before(cluster.ports.client(cluster.primary()), 3 << 20);
    let import = Running::start(source, &valve.address, options);
    wait_until("the import stalls", || valve.is_shut());
    import
}

/// Kills an import, and waits until the cluster has done all that it was sent.
pub(crate) fn kill(import: Running, cluster: &Cluster) {
    let mut primary = cluster.connect_primary();
    assert!(primary.ask("CLIENT LIST").to_string().contains("lib-name=redis-rs"));
    drop(import);
    wait_until("its connections have closed", || {
        !primary.ask("CLIENT LIST").to_string().contains("lib-name=redis-rs")
    });
    write(&mut primary, ["PUBLISH barrier 1"]);
    (0..30).for_each(|n| assert_ne!(primary.ask(&format!("TTL list{n}")), "-1"));
}

#[test]
fn a_load_writes_nothing_twice_through_a_restart_and_a_failover() {
    let mut cluster = Cluster::start(3);
    let redis = large_source(&cluster);
    let file = redis.save().display().to_string();
    kill(stalled_import(&file, &cluster), &cluster);
    let written = cluster.connect_primary().ask("DBSIZE").int();
    let mut import = stalled_import(&file, &cluster);
    let mut primary = cluster.connect_primary();
    wait_until("it has written more", || primary.ask("DBSIZE").int() > written);
    assert!(written > 0 && primary.ask("DBSIZE").int() < 300_000);
    cluster.kill(cluster.primary());
    assert_has(&import.wait().success(), &[&format!("Going on after the {written} keys")]);
    assert_same(&redis, &cluster);
}

/// The importer pipelines its blocks, so one may follow a block or a `SELECT` that was refused.
#[test]
fn a_block_runs_only_in_its_turn_and_in_its_database() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    write(&mut primary, ["MULTI", "IMPORT END name 0 a", "EXEC"]);
    for (before, after, database, count) in [
        ("a", "b", 0, "1"),
        ("a", "b", 0, "1"),
        ("c", "d", 0, "1"),
        ("b", "c", 1, "1"),
        ("b", "c", 0, "2"),
    ] {
        let begin = format!("IMPORT BEGIN name 0 {before} {database}");
        primary.pipeline(&[
            "MULTI",
            &begin,
            "INCR n",
            &format!("IMPORT END name 0 {after}"),
            "EXEC",
        ]);
        assert_eq!(primary.ask("GET n"), count, "{begin}");
    }
}

/// Release 0.3's importer sends a source's commands so.
#[test]
fn a_block_that_does_not_say_that_it_follows_deletes_nothing_by_itself() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    write(
        &mut primary,
        ["IMPORT CLAIM name", "IMPORT HOLD name 600000", "HSET h ours 1", "SET t ours"],
    );
    write(
        &mut primary,
        ["MULTI", "IMPORT BEGIN name 0  0", "HSET h theirs 1", "SETNX t theirs", "EXEC"],
    );
    assert_eq!(primary.pipeline(&["HLEN h", "GET t"]), "[2 ours]");
}

#[test]
fn a_library_whose_name_the_cluster_has_is_named_and_left_out() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    crate::resume::load_library(&mut primary, "price", 1);
    crate::resume::load_library(&mut redis.connect(), "price", 2);
    assert_has(&import(redis.url(), &cluster, &[]).failure(), &["name=price", "own libraries"]);
    assert_eq!(primary.ask("FCALL price 0"), "1");
}

#[test]
fn an_unfinished_copy_of_a_server_is_replaced_only_if_nobody_else_has_written() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (large_source(&cluster), cluster.connect_primary());
    kill(stalled_import(&redis.url(), &cluster), &cluster);
    write(&mut redis.connect(), [format!("DEL {}", primary.ask("RANDOMKEY"))]);

    assert_has(&import(redis.url(), &cluster, &[]).success(), &["starting again"]);
    assert_same(&redis, &cluster);

    for is_new_key in [true, false] {
        write(&mut primary, ["FLUSHALL"]);
        kill(stalled_import(&redis.url(), &cluster), &cluster);
        write(&mut redis.connect(), [format!("DEL {}", primary.ask("RANDOMKEY"))]);
        let key = if is_new_key { "ours".into() } else { primary.ask("RANDOMKEY").to_string() };
        write(&mut primary, [format!("SET {key} kept")]);
        let complaint = import(redis.url(), &cluster, &[]).failure();
        assert_has(&complaint, &["nothing was written", "--flush"]);
        assert_eq!(primary.ask(&format!("GET {key}")), "kept");
    }
}

#[test]
fn a_second_run_keeps_a_key_that_was_created_after_the_first() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (large_source(&cluster), cluster.connect_primary());
    for source in [redis.save().display().to_string(), redis.url()] {
        write(&mut primary, ["FLUSHALL"]);
        kill(stalled_import(&source, &cluster), &cluster);
        write(&mut redis.connect(), ["INCR changes"]);
        let mut names = (0..).map(|n| format!("key:{n}"));
        let ours = names.find(|name| primary.ask(&format!("EXISTS {name}")) == "0").unwrap();
        // The number of keys stays the same.
        let imported = primary.ask("RANDOMKEY");
        write(&mut primary, [format!("DEL {imported}"), format!("SET {ours} mine")]);
        assert_has(&import(&source, &cluster, &[]).failure(), &["nothing was written"]);
        assert_eq!(primary.ask(&format!("GET {ours}")), "mine");
    }
}

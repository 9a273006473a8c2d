//! A run goes on from an earlier one only if the cluster is known to be as that left it.

use rustix::process::Signal;

use crate::common::{Cluster, Connection, wait_until};
use crate::follow::{follow, wait_saved};
use crate::import::{kill, stalled_import, stalled_import_with};
use crate::{Running, assert_has, assert_same, import, source, write};

/// Loads a library with one function, both of this name.
pub(crate) fn load_library(server: &mut Connection, name: &str, result: u8) {
    let source = format!(
        "#!lua name={name}\nredis.register_function('{name}', function() return {result} end)"
    );
    assert_eq!(server.queue_words(&["FUNCTION", "LOAD", "REPLACE", &source]).receive(), name);
}

/// What a following import says as it refuses to start.
#[track_caller]
fn refusal(url: &str, cluster: &Cluster, options: &[&str]) -> String {
    let mut run = Running::start(url, &cluster.address(0), &[&["--follow"], options].concat());
    let line = std::io::BufRead::lines(&mut run.stdout).next();
    assert!(line.is_none(), "it has started: {line:?}");
    run.wait().failure()
}

#[test]
fn following_does_not_go_on_after_a_client_has_changed_the_copy() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    write(&mut redis.connect(), ["HSET h f 1", "SET t 1", "SELECT 3", "SET t 3"]);
    load_library(&mut redis.connect(), "price", 1);
    for change in [
        "DEL t",
        "HSET h g 2",
        "DEL t;SET t 1",
        "SET new 1;RENAME new t",
        "SET new 1;COPY new t DB 3 REPLACE",
        "EXPIRE t 9000",
        "EVAL redis.call('incr','t') 0",
        "FLUSHDB",
        "SWAPDB 0 3",
        "FUNCTION DELETE price",
        "FUNCTION FLUSH",
    ] {
        for is_killed in [true, false] {
            let mut first = follow(&redis, &cluster, &["--flush"]);
            first.signal(if is_killed { Signal::KILL } else { Signal::TERM }).wait();
            write(&mut primary, change.split(';'));
            for options in [&[][..], &["--replace"]] {
                assert_has(&refusal(&redis.url(), &cluster, options), &["cannot go on", "--flush"]);
            }
        }
    }
    // The other way out that the refusal names.
    let forget = ["IMPORT", "END", &redis.address.to_string(), "0", ""].map(String::from);
    assert_eq!(primary.queue_words(&forget).receive(), "OK");
    follow(&redis, &cluster, &["--replace"]).signal(Signal::TERM).wait().success();
    assert_same(&redis, &cluster);
}

#[test]
fn following_goes_on_beside_clients_that_write_their_own_keys_and_spares_those() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let mut client = redis.connect();
    for (command, replaced) in [
        ("DEL t old", "[[nil nil 2] OK 1 OK]"),
        ("INCR old;INCRBY old 10", "[[6 11 2] OK 1 OK]"),
        ("RENAMENX t old", "[[nil 6 2] OK 1 OK]"),
        ("MOVE t 3", "[[nil 2 2] OK 6 OK]"),
        ("COPY t t DB 3", "[[6 2 2] OK 6 OK]"),
        ("MULTI;SELECT 3;DECR t;SELECT 0;EXEC", "[[6 2 2] OK -1 OK]"),
        ("BITOP OR old t", "[[6 6 2] OK 1 OK]"),
    ] {
        write(&mut primary, ["FLUSHALL", "SELECT 3", "INCR t", "SELECT 0", "INCR old"]);
        write(&mut client, ["FLUSHALL", "SET t 5"]);
        drop(follow(&redis, &cluster, &[]));
        write(&mut primary, ["INCR old", "INCR new", "INCR new"]);
        write(&mut client, ["INCR t"]);
        follow(&redis, &cluster, &[]).signal(Signal::TERM).wait().success();

        let mut running = follow(&redis, &cluster, &[]);
        write(&mut client, command.split(';'));
        assert_has(&running.signal(Signal::TERM).wait().failure(), &["own keys", "--replace"]);
        let reads = ["MGET t old new", "SELECT 3", "GET t", "SELECT 0"];
        assert_eq!(primary.pipeline(&reads), "[[6 2 2] OK 1 OK]", "{command}");
        follow(&redis, &cluster, &["--replace"]).signal(Signal::TERM).wait().success();
        assert_eq!(primary.pipeline(&reads), replaced, "{command}");
    }
}

#[test]
fn a_key_that_has_been_replaced_is_a_part_of_the_copy() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    write(&mut primary, ["RPUSH early ours", "RPUSH late ours"]);
    write(&mut redis.connect(), ["RPUSH early 1"]);
    for options in [&["--replace"][..], &["--replace"], &[]] {
        let (_running, mut client) = (follow(&redis, &cluster, options), redis.connect());
        write(&mut client, ["RPUSH early 2", "RPUSH late 2"]);
        wait_saved(&mut client);
    }
    assert_same(&redis, &cluster);
    write(&mut primary, ["LPOP late"]);
    assert_has(&refusal(&redis.url(), &cluster, &[]), &["a client has written \"late\""]);
}

#[test]
fn replace_does_not_make_up_for_a_backlog_that_has_run_out() {
    let cluster = Cluster::start(2);
    let redis = source(&cluster, &[]);
    write(&mut redis.connect(), ["SET token 1"]);
    drop(follow(&redis, &cluster, &["--replace"]));
    write(&mut redis.connect(), ["DEL token", "DEBUG CHANGE-REPL-ID"]);
    assert_has(&refusal(&redis.url(), &cluster, &["--replace"]), &["repl-backlog-size", "--flush"]);
}

#[test]
fn a_flush_that_was_killed_before_its_snapshot_came_is_not_forgotten() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let mut client = redis.connect();
    write(&mut primary, ["SET rehearsed 1"]);
    write(&mut client, ["CONFIG SET repl-diskless-sync-delay 3600"]);
    let first = Running::start(redis.url(), &cluster.address(0), &["--follow", "--flush"]);
    wait_until("it waits", || client.ask("INFO replication").to_string().contains("wait_bgsave"));
    drop(first);
    write(&mut client, ["CONFIG SET repl-diskless-sync-delay 0"]);
    assert_has(&refusal(&redis.url(), &cluster, &[]), &["Give --flush again"]);
    drop(follow(&redis, &cluster, &["--flush"]));
    follow(&redis, &cluster, &[]).signal(Signal::TERM).wait().success();
    assert_same(&redis, &cluster);
}

#[test]
fn after_a_stop_commands_are_doubted_exactly_if_the_cluster_has_deleted_an_expired_key() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let mut client = redis.connect();
    let run = || follow(&redis, &cluster, &[]).signal(Signal::TERM).wait();
    write(&mut client, ["DEBUG SET-ACTIVE-EXPIRE 0", "SET lasting 1 EX 9000", "RPUSH inbox 1"]);
    run().success();
    write(&mut client, ["INCR lasting", "SET brief 1 PX 1"]);
    run().success();
    wait_until("the key is deleted", || primary.ask("DBSIZE") == "2");

    let doubted = ["INCR rate", "RPOPLPUSH inbox jobs", "PERSIST lasting", "HSET h f 1"];
    write(&mut client, doubted.into_iter().chain(["SET blind 1", "DEL blind", "INCR lasting"]));
    // A run that fails once it has taken a new hold does not hide that the old one was broken.
    write(&mut client, ["ACL SETUSER default -psync"]);
    assert_has(&refusal(&redis.url(), &cluster, &[]), &["refuses PSYNC"]);
    write(&mut client, ["ACL SETUSER default +psync"]);
    let mut running = follow(&redis, &cluster, &[]);
    write(&mut client, ["INCR later"]);
    wait_saved(&mut client);
    let complaint = running.signal(Signal::TERM).wait().failure();
    assert_has(&complaint, &["\"rate\"", "\"jobs\"", "\"lasting\"", "\"h\""]);
    assert_eq!(complaint.matches("not copied").count(), doubted.len(), "{complaint}");
    assert_has(&run().failure(), &["an earlier run named them"]);
}

#[test]
fn no_command_is_applied_once_the_hold_of_a_paused_import_has_been_broken() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let mut running = follow(&redis, &cluster, &[]);
    // This stands for ten minutes, and then a sweep.
    write(&mut primary, [format!("IMPORT HOLD {} 0", redis.address)]);
    write(&mut redis.connect(), ["INCR rate"]);
    assert_has(&running.signal(Signal::TERM).wait().failure(), &["paused for too long"]);
    assert_eq!(primary.ask("DBSIZE"), "0");
}

#[test]
fn no_guarded_block_runs_once_a_clients_write_has_ended_the_claim() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    for opening in ["IMPORT ADD", "IMPORT FOLLOW", "IMPORT FOLLOW REPLACE"] {
        // The renewal stands for ten minutes.
        write(
            &mut primary,
            ["IMPORT CLAIM name", "IMPORT HOLD name 600000", "IMPORT RENEW name 0"],
        );
        write(&mut primary, ["SET key ours"]);
        primary.pipeline(&["MULTI", "IMPORT BEGIN name 0  0", opening, "SET key theirs", "EXEC"]);
        assert_eq!(primary.ask("GET key"), "ours", "{opening}");
    }
}

#[test]
fn a_load_goes_on_only_if_no_client_has_touched_its_keys() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    write(&mut redis.connect(), ["DEBUG POPULATE 30000 key 1000"]);
    let (file, keys) = (redis.save().display().to_string(), redis.connect().ask("DBSIZE"));
    import(&file, &cluster, &["--database", "0:3"]).success();
    for change in ["SELECT 3;SET ours 1;DEL key:1;SELECT 0", "FLUSHDB", "DEL #"] {
        write(&mut primary, ["FLUSHDB"]);
        kill(stalled_import(&file, &cluster), &cluster);
        let key = primary.ask("RANDOMKEY").to_string();
        write(&mut primary, change.replace('#', &key).split(';'));
        let mut finished = import(&file, &cluster, &[]);
        assert_eq!(finished.stdout.contains("Going on"), change.contains("ours"), "{finished:?}");
        if change == "DEL #" {
            assert_has(&finished.failure(), &["nothing was written", "--replace"]);
            finished = import(&file, &cluster, &["--replace"]);
        }
        finished.success();
        assert_eq!(primary.ask("DBSIZE"), keys);
    }
}

#[test]
fn a_snapshot_that_is_taken_again_leaves_nothing_of_the_first_unless_it_says_so() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let mut client = redis.connect();
    write(&mut client, ["DEBUG POPULATE 30000 key 1000"]);
    load_library(&mut primary, "ours", 7);
    for (before, between, options) in [
        ("PING", "PING", &[][..]),
        ("SET ours 1", "INCR ours", &["--replace"]),
        ("SET ours 1", "SWAPDB 0 9;SWAPDB 0 9", &["--replace"]),
        ("PING", "SWAPDB 0 9;SWAPDB 0 9", &["--replace"]),
        // This stands for ten minutes.
        ("SET ours 1", &format!("IMPORT RENEW {} 0;INCR ours", redis.address), &["--replace"]),
    ] {
        write(&mut primary, ["FLUSHALL", before]);
        ["price", "retired"].iter().for_each(|name| load_library(&mut client, name, 1));
        kill(stalled_import_with(&redis.url(), &cluster, options), &cluster);
        let key = primary.ask("KEYS key:*").list()[0].to_string();
        write(&mut primary, between.split(';'));
        load_library(&mut client, "price", 2);
        write(&mut client, ["FUNCTION DELETE retired", &format!("DEL {key}")]);
        let finished = import(redis.url(), &cluster, options);
        assert_eq!(primary.pipeline(&["FCALL ours 0", "FCALL price 0"]), "[7 2]");
        if between.starts_with("IMPORT") {
            assert_has(&finished.failure(), &[&format!("\"{key}\""), "\"retired\""]);
        } else {
            finished.success();
            assert_eq!(primary.ask(&format!("EXISTS {key}")), "0");
            assert_eq!(primary.ask("FCALL retired 0").code(), "ERR");
        }
        assert_eq!(primary.ask("EXISTS ours") == "1", before != "PING");
    }
}

//! Scripts and functions among a cluster's other features.

use crate::common::{Cluster, Connection, Value, eventually};
use crate::eval;

const LIBRARY: &str = "#!lua name=lib
    redis.register_function('put', function(keys, args) return redis.call('set', keys[1], args[1]) end)
    redis.register_function{function_name = 'get', flags = {'no-writes'},
        callback = function(keys) return redis.call('get', keys[1]) end}";
const INCR_IF: &str =
    "if ARGV[1] == 'yes' then pcall(redis.call, 'incr', 'n') end return redis.call('get', 'n')";

/// Runs a request on `node` once it has all that `writer` has written.
pub(crate) fn after(writer: &mut Connection, node: &mut Connection, words: &[&str]) -> Value {
    let position = writer.ask("POSITION").to_string();
    let request = [&["AT", &position, "1000"], words].concat();
    let is_behind = |reply: &Value| matches!(reply.code(), "TRYAGAIN" | "MASTERDOWN");
    match eventually("it catches up", || {
        Some(node.queue_words(&request).receive()).filter(|it| !is_behind(it))
    }) {
        Value::List(pair) => pair[1].clone(),
        error => error,
    }
}

#[test]
fn a_script_is_one_record_and_one_that_only_reads_is_none() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    let first = primary.pipeline(&["SET a 1", "POSITION"]).list()[1].int();
    assert_eq!(eval(&mut primary, "for i = 1, 5000 do redis.call('set', i, i) end", "0"), "nil");
    assert_eq!(eval(&mut primary, "return redis.call('dbsize')", "0"), "5001");
    assert_eq!(primary.ask("POSITION").int(), first + 1);
}

#[test]
fn a_backup_runs_a_script_until_it_comes_to_a_write() {
    let cluster = Cluster::start(2);
    let (primary, backup) = (&mut cluster.connect_primary(), &mut cluster.connect_backup());
    assert_eq!(primary.queue_words(&["FUNCTION", "LOAD", LIBRARY]).receive(), "lib");
    assert_eq!(eval(primary, INCR_IF, "0 yes"), "1");
    for _ in 0..2 {
        assert_eq!(after(primary, backup, &["EVAL", INCR_IF, "0", "no"]), "1");
        assert_eq!(after(primary, backup, &["EVAL", INCR_IF, "0", "yes"]).code(), "READONLY");
    }
    assert_eq!(after(primary, backup, &["FCALL", "get", "1", "n"]), "1");
    for request in [
        &["FCALL", "put", "1", "n", "2"][..],
        &["EVAL", "#!lua\nreturn 1", "0"],
        &["FUNCTION", "FLUSH"],
    ] {
        assert_eq!(after(primary, backup, request).code(), "READONLY");
    }
    for (argument, reply) in [("no", "[1]"), ("yes", "-READONLY")] {
        backup.ask("MULTI");
        assert_eq!(eval(backup, INCR_IF, &format!("0 {argument}")), "QUEUED");
        assert!(backup.ask("EXEC").to_string().starts_with(reply));
    }
}

#[test]
fn a_script_keeps_its_place_in_a_block_and_its_writes_are_watched() {
    let cluster = Cluster::start(2);
    let (primary, other) = (&mut cluster.connect_primary(), &mut cluster.connect_primary());
    // Often enough to make `hot` a key that blocks lock last.
    for round in 1..=100 {
        primary.pipeline(&["MULTI", "INCR hot"]);
        eval(
            primary,
            "return redis.call('set', 'cold' .. ARGV[1], redis.call('get', 'hot'))",
            &format!("0 {round}"),
        );
        let replies = primary.pipeline(&[&format!("GET cold{round}"), "EXEC"]);
        assert_eq!(replies, format!("[QUEUED [{round} OK {round}]]"));
    }
    for (argument, reply) in [("no", "[1]"), ("yes", "nil")] {
        primary.pipeline(&["DEL n", "WATCH n", "MULTI"]);
        eval(primary, INCR_IF, "0 yes");
        eval(other, INCR_IF, &format!("0 {argument}"));
        assert_eq!(primary.ask("EXEC"), reply);
    }
}

#[test]
fn a_deadline_that_a_script_sets_agrees_with_its_time_and_ends_the_key() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    let script = "redis.call('set', 'long', 1, 'ex', 1000) redis.call('set', 'short', 1, 'px', 50)
        return redis.call('expiretime', 'long') - redis.call('time')[1]";
    assert!((990..=1001).contains(&eval(&mut primary, script, "0").int()));
    eventually("it is swept", || (primary.ask("DBSIZE") == "1").then_some(()));
}

#[test]
fn functions_and_loaded_scripts_outlast_a_flush_a_failover_and_a_restart() {
    let mut cluster = Cluster::start(3);
    let primary = &mut cluster.connect_primary();
    // The call does not wait for the reply to the load.
    primary.queue_words(&["FUNCTION", "LOAD", LIBRARY]).queue("FCALL put 1 a 1");
    assert_eq!([primary.receive(), primary.receive()], ["lib", "OK"]);
    let sha = primary.queue_words(&["SCRIPT", "LOAD", "return 7"]).receive().to_string();
    assert_eq!(primary.pipeline(&["FLUSHALL", "DBSIZE", "KEYS *", "RANDOMKEY"]), "[OK 0 [] nil]");
    assert_eq!(after(primary, &mut cluster.connect_backup(), &["EVALSHA", &sha, "0"]), "7");
    let calls = [&format!("EVALSHA {sha} 0"), "FCALL put 1 a 2", "FCALL get 1 a"];

    cluster.kill(cluster.primary());
    assert_eq!(cluster.connect_primary().pipeline(&calls), "[7 OK 2]");
    cluster.start_all();
    cluster.admin("verify", &[]).success();
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start_all();
    assert_eq!(cluster.connect_primary().pipeline(&calls), "[7 OK 2]");
}

#[test]
fn the_scripts_that_were_loaded_first_make_way_and_libraries_are_refused() {
    let cluster = Cluster::start(2);
    let primary = &mut cluster.connect_primary();
    let padding = " ".repeat(3 << 20);
    let shas = [0, 1, 2].map(|nth| {
        primary
            .queue_words(&["SCRIPT", "LOAD", &format!("return {nth}{padding}")])
            .receive()
            .to_string()
    });
    let exists = ["SCRIPT", "EXISTS", &shas[0], &shas[1], &shas[2]];
    assert_eq!(after(primary, &mut cluster.connect_backup(), &exists), "[0 1 1]");
    let replies = ["a", "b", "c"].map(|name| {
        let library = format!(
            "#!lua name={name}\nredis.register_function('{name}', function() end){padding}"
        );
        primary.queue_words(&["FUNCTION", "LOAD", &library]).receive()
    });
    assert_eq!(replies, ["a", "b", "-ERR all libraries together may have 8 MiB at most"]);
    assert_eq!(primary.pipeline(&["FLUSHALL", "FCALL b 0"]), "[OK nil]");
    assert!(eval(primary, &padding.repeat(2), "0").to_string().ends_with("4 MiB at most"));
}

#[test]
fn a_script_that_runs_twice_publishes_once_and_one_that_is_stopped_never() {
    let cluster = Cluster::start_with(2, &["--max-cpu-ms", "2000"]);
    let (primary, subscriber) = (&mut cluster.connect_primary(), &mut cluster.connect_backup());
    assert_eq!(subscriber.ask("SUBSCRIBE news"), "[subscribe news 1]");
    // The slow ones are started again on a thread of their own.
    for (message, steps) in [("slow", "1e7"), ("stopped", "1e99"), ("quick", "0")] {
        let script = "redis.call('publish', 'news', ARGV[1]) for _ = 1, ARGV[2] do end";
        eval(primary, script, &format!("0 {message} {steps}"));
    }
    assert_eq!(
        [subscriber.receive(), subscriber.receive()],
        ["[message news slow]", "[message news quick]"]
    );
}

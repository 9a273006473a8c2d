//! `INFO`'s counters, `SLOWLOG`, `LATENCY`, `MONITOR`, `CONFIG` and `CLIENT REPLY`.

use crate::common::{Cluster, Connection, wait_until};

/// Reads, works for long, and then writes.
const BUSY_SCRIPT: &str =
    "EVAL redis.call('get','n');for\ti=1,2e7\tdo\tend;return(redis.call('incr','n')) 0";

/// A command's calls, rejected calls and failed calls.
fn counts(client: &mut Connection, command: &str) -> [u64; 3] {
    let line = client.ask("INFO commandstats").field(&format!("cmdstat_{command}"));
    ["calls=", "rejected_calls=", "failed_calls="].map(|name| {
        line.split(',').find_map(|pair| pair.strip_prefix(name)).unwrap().parse().unwrap()
    })
}

/// A monitor's next line, without its time and its client's address.
fn next_line(monitor: &mut Connection) -> String {
    let line = monitor.receive().to_string();
    let [time, database, from, command] = line.splitn(4, ' ').collect::<Vec<_>>()[..] else {
        panic!("not a monitor's line: {line}")
    };
    assert!(time.parse::<f64>().unwrap() > 1e9);
    format!("{}{} {command}", &database[1..], if from == "lua]" { " lua" } else { "" })
}

#[test]
fn each_command_lookup_and_error_is_counted_once() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    client.pipeline(&["CONFIG RESETSTAT", "SET a 1", "GET a", "AT 0 0 GET b", "GET", "SADD a x"]);
    // One block comes whole, one in pieces, and one does not run.
    client.pipeline(&["MULTI", "INCR n", "GET a", "SADD a x", "EXEC"]);
    ["MULTI", "INCR n", "MGET a b c", "EXEC"].iter().for_each(|request| _ = client.ask(request));
    let watched = client.pipeline(&["WATCH a", "SET a 2", "MULTI", "INCR n", "EXEC"]);
    assert_eq!(watched.list()[4], "nil");
    // This one runs three times at least: it is too slow for a client thread, and then it writes.
    assert_eq!(client.ask(BUSY_SCRIPT), "3");
    client.pipeline(&["SCAN 0", "OBJECT ENCODING a", "NONESUCH"]);

    for (command, expected) in [
        ("get", [4, 1, 0]),
        ("incr", [3, 0, 0]),
        ("sadd", [2, 0, 2]),
        ("multi", [3, 0, 0]),
        ("exec", [3, 0, 0]),
        ("eval", [1, 0, 0]),
    ] {
        assert_eq!(counts(&mut client, command), expected, "{command}");
    }
    let info = client.ask("INFO");
    for (field, expected) in [
        ("keyspace_hits", "4"),
        ("keyspace_misses", "3"),
        ("errorstat_WRONGTYPE", "count=2"),
        ("errorstat_ERR", "count=2"),
        ("total_error_replies", "4"),
        ("write_requests", "7"),
    ] {
        assert_eq!(info.field(field), expected, "{field}");
    }
    assert!(!info.to_string().contains("cmdstat"));

    let mut backup = cluster.connect_backup();
    backup.pipeline(&["CONFIG RESETSTAT", "SET a 3"]);
    assert_eq!(counts(&mut backup, "set"), [0, 1, 0]);
    assert_eq!(backup.ask("INFO errorstats").field("errorstat_READONLY"), "count=1");

    assert_eq!(client.pipeline(&["SET x 1 PX 50", "SET y 1 PX 50"]), "[OK OK]");
    wait_until("both have expired", || client.ask("INFO stats").field("expired_keys") == "2");
}

#[test]
fn a_slow_request_is_logged_and_a_wait_that_was_asked_for_is_not() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    let settings =
        "CONFIG SET slowlog-log-slower-than 0 slowlog-max-len 3 latency-monitor-threshold 5";
    assert_eq!(client.pipeline(&["CLIENT SETNAME me", settings]), "[OK OK]");
    client.pipeline(&[BUSY_SCRIPT, "BLPOP none 2", "AUTH default sesame"]);
    let log = client.ask("SLOWLOG GET -1");
    let [auth, pop, script] = log.list() else { panic!("{log}") };
    assert_eq!(auth.list()[3], "[AUTH (redacted)]");
    assert!(pop.list()[2].int() < 2_000_000, "{pop}");
    let [id, _, micros, words, _, name] = script.list() else { panic!("{script}") };
    assert_eq!(id.int() + 2, auth.list()[0].int());
    assert!(micros.int() > 5000 && *name == "me", "{script}");
    assert_eq!(words.list()[3], "(ran 1 get, 1 incr)");

    let spikes = client.ask("LATENCY HISTORY command");
    assert!(spikes.list().iter().any(|spike| spike.list()[1].int() >= micros.int() / 1000));
    assert!(client.ask("LATENCY LATEST").to_string().contains("[command "));
    let bound = (micros.int() as u64 + 1).next_power_of_two();
    let expected = format!("[eval [calls 1 histogram_usec [{bound} 1]]]");
    assert_eq!(client.ask("LATENCY HISTOGRAM EVAL nonesuch"), expected);
    let off = "CONFIG SET slowlog-log-slower-than -1 latency-monitor-threshold 0";
    let requests = [off, "SLOWLOG RESET", "SLOWLOG LEN", "LATENCY RESET command"];
    assert_eq!(client.pipeline(&requests), "[OK OK 0 1]");
}

#[test]
fn any_node_sets_its_own_thresholds_and_confirms_what_is_already_so() {
    let cluster = Cluster::start(2);
    let mut backup = cluster.connect_backup();
    assert_eq!(backup.ask("CONFIG SET maxmemory-policy noeviction slowlog-max-len 7"), "OK");
    for refused in ["maxmemory-policy allkeys-lru", "slowlog-max-len 10001", "nonesuch 1", "save"] {
        assert_eq!(backup.ask(&format!("CONFIG SET slowlog-max-len 8 {refused}")).code(), "ERR");
    }
    assert_eq!(backup.ask("CONFIG GET slowlog-m*"), "[slowlog-max-len 7]");
    assert_eq!(cluster.connect_primary().ask("CONFIG GET slowlog-m*"), "[slowlog-max-len 128]");
}

#[test]
fn a_monitor_is_shown_each_command_once_and_in_order() {
    let cluster = Cluster::start(2);
    let (mut client, mut monitor) = (cluster.connect_primary(), cluster.connect_primary());
    assert_eq!(monitor.ask("MONITOR"), "OK");
    client.pipeline(&["SET k \"\r\n", "NONESUCH", "MULTI", "INCR n", "EXEC"]);
    client.pipeline(&["MULTI", "SELECT 2", BUSY_SCRIPT, "EXEC", "EVAL redis.call('ping') 0"]);
    for expected in [
        r#"0 "SET" "k" "\"\r\n""#,
        r#"0 "MULTI""#,
        r#"0 "INCR" "n""#,
        r#"0 "EXEC""#,
        r#"0 "MULTI""#,
        r#"0 "SELECT" "2""#,
        r#"2 "EVAL" "redis.call('get'"#,
        r#"2 lua "get" "n""#,
        r#"2 lua "incr" "n""#,
        r#"2 "EXEC""#,
        r#"2 "EVAL" "redis.call('ping')" "0""#,
        r#"2 lua "ping""#,
    ] {
        let line = next_line(&mut monitor);
        assert!(line.starts_with(expected), "{line} is not {expected}");
    }
    assert_eq!(monitor.ask("RESET"), "RESET");
    client.ask("PING");
    assert_eq!(monitor.ask("ECHO over"), "over");
}

#[test]
fn a_monitor_that_does_not_read_is_disconnected_and_holds_up_nobody() {
    let cluster = Cluster::start(2);
    let (mut client, mut monitor) = (cluster.connect_primary(), cluster.connect_primary());
    let is_listed = format!("CLIENT LIST ID {}", monitor.ask("CLIENT ID"));
    assert_eq!(monitor.ask("MONITOR"), "OK");
    let echoes = vec![format!("ECHO {}", "x".repeat(2000)); 1000];
    wait_until("the monitor is gone", || {
        client.pipeline(&echoes);
        client.ask(&is_listed) == ""
    });
}

#[test]
fn an_operators_commands_leave_one_line_each_in_the_log() {
    let cluster = Cluster::start(2);
    let (primary, mut client) = (cluster.primary(), cluster.connect_primary());
    client.pipeline(&["FLUSHALL", "FLUSHALL wrongly", "SET a 1", "MULTI", "SWAPDB 0 1", "EXEC"]);
    client.pipeline(&["EVAL redis.call('select',3);redis.call('flushdb') 0", "ABREAST STATUS"]);
    client.ask("ABREAST REBUILD nobody\nforged");
    let log = cluster.log(primary);
    let lines = log.lines().filter(|line| line.contains("an operator's command user=\"default\""));
    let logged = Vec::from_iter(lines.map(|line| line.split_once(" db=").unwrap().1));
    let expected = [
        r#"0 command="FLUSHALL""#,
        r#"0 command="SWAPDB" "0" "1""#,
        r#"3 command="flushdb""#,
        r#"0 command="ABREAST" "REBUILD" "nobody\nforged""#,
    ];
    assert_eq!(logged, expected);
}

#[test]
fn a_flood_of_one_command_is_counted_in_the_log_and_hides_no_other() {
    let cluster = Cluster::start(2);
    let (primary, mut client) = (cluster.primary(), cluster.connect_primary());
    client.pipeline(&[&["MULTI"][..], &["FLUSHDB"; 30], &["EXEC"]].concat().repeat(100));
    assert_eq!(client.ask("SWAPDB 0 1"), "OK");
    let mut sent = 3000;
    wait_until("a later flush is logged", || {
        sent += 1;
        assert_eq!(client.ask("FLUSHDB SYNC"), "OK");
        cluster.log(primary).contains(r#""FLUSHDB" "SYNC""#)
    });
    let log = cluster.log(primary);
    assert!(log.contains(r#"command="SWAPDB""#));
    let counts = log.split(' ').filter_map(|word| word.strip_prefix("dropped="));
    let dropped: usize = counts.map(|count| count.parse::<usize>().unwrap()).sum();
    assert!(dropped > 0);
    assert_eq!(log.matches(r#"command="FLUSHDB""#).count() + dropped, sent);
}

#[test]
fn replies_can_be_turned_off_and_the_writes_still_count() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    for silent in ["CLIENT REPLY OFF", "INCR n", "NONESUCH", "MULTI", "INCR n", "EXEC", "GET n"] {
        client.queue(silent);
    }
    (0..50_000).for_each(|_| _ = client.queue("INCR n"));
    assert_eq!(client.pipeline(&["CLIENT REPLY ON", "GET n"]), "[OK 50002]");
    client.queue("CLIENT REPLY SKIP").queue("SET n 0");
    assert_eq!(client.pipeline(&["GET n", "CLIENT REPLY x"]), "[0 -ERR syntax error]");
    assert_eq!(client.queue("CLIENT REPLY OFF").ask("RESET"), "RESET");
}

//! Requests that are small, and need little memory, but would work for very long.

use std::time::Duration;

use crate::common::{Cluster, Connection, Value};
use crate::write;

const TOO_MUCH: &str = "-ERR too much work for one request: do a part at a time";

fn block(node: &mut Connection, command: &str, times: usize) -> Value {
    let requests = [vec!["MULTI", "INCR counter"], vec![command; times], vec!["EXEC"]].concat();
    let replies = requests.chunks(10_000).map(|chunk| node.pipeline(chunk)).last();
    replies.unwrap().list().last().unwrap().clone()
}

/// Each of these would take from several seconds to an hour.
#[test]
fn a_request_that_uses_too_much_cpu_time_is_refused_and_writes_nothing() {
    let cluster = Cluster::start_with(2, &["--max-cpu-ms", "300"]);
    let mut primary = cluster.connect_primary();
    // A string this near the limit is one object, which a command on part of it has to copy.
    write(&mut primary, &["SETRANGE", "long", "67000000", "x"]);
    for (part, set) in ["many", "disjoint"].repeat(20).into_iter().enumerate() {
        let members: String = (0..1000).map(|n| format!(" {part}.{n}")).collect();
        assert_eq!(primary.ask(&format!("SADD {set}{members}")).int(), 1000);
    }
    let position = primary.ask("POSITION");
    for (command, key) in [
        ("SUNIONSTORE other", " many"),
        ("SINTERCARD 100000", " many"),
        ("SDIFF many", " disjoint"),
    ] {
        assert_eq!(
            primary.ask(&(command.to_owned() + &key.repeat(100_000))),
            TOO_MUCH,
            "{command}"
        );
    }
    let reads = [vec!["MULTI"], vec!["GETRANGE long 0 0"; 5_000], vec!["EXEC"]].concat();
    assert_eq!(*primary.pipeline(&reads).list().last().unwrap(), TOO_MUCH);
    for command in ["APPEND long x", "INCRBYFLOAT float 1e4900", "SCAN 0 MATCH none"] {
        assert_eq!(block(&mut primary, command, 50_000), TOO_MUCH, "{command}");
    }
    assert_eq!(primary.pipeline(&["POSITION", "DBSIZE"]), format!("[{position} 3]"));

    // Too long for a thread that has other clients, but within the limit.
    assert_eq!(block(&mut primary, "INCRBYFLOAT float 1e4900", 8).list().len(), 9);
    assert_eq!(primary.ask("GET counter"), "1");
}

/// These take the same short time for a key of any size, so only their number of keys can be too much.
#[test]
fn looking_at_very_many_keys_counts_as_work() {
    let cluster = Cluster::start_with(2, &["--max-cpu-ms", "2"]);
    let mut primary = cluster.connect_primary();
    write(&mut primary, &["SET", "k", "v"]);
    for command in ["EXISTS", "WATCH"] {
        assert_eq!(
            primary.ask(&(command.to_owned() + &" k".repeat(500_000))),
            TOO_MUCH,
            "{command}"
        );
    }
    assert_eq!(primary.pipeline(&["UNWATCH", "EXISTS k k"]), "[OK 2]");
}

#[test]
fn matching_a_pattern_counts_as_work_wherever_it_is_done() {
    let cluster = Cluster::start_with(2, &["--max-cpu-ms", "300"]);
    let mut primary = cluster.connect_primary();
    write(&mut primary, &["SADD", "s", &"a".repeat(3 << 20)]);
    assert_eq!(primary.ask(&format!("SSCAN s 0 MATCH *{}b*", "a".repeat(2500))), TOO_MUCH);

    // This one costs only as much as it is long.
    let cluster = Cluster::start_with(2, &["--max-cpu-ms", "2"]);
    let mut primary = cluster.connect_primary();
    let pattern = format!(" *[{}]", "#".repeat(4000));
    assert_eq!(primary.ask(&format!("CONFIG GET{}", pattern.repeat(8000))), TOO_MUCH);
    assert_eq!(primary.ask("CONFIG GET DATA*"), "[databases 16]");
}

#[test]
fn looking_for_expired_keys_among_large_values_does_not_keep_a_core_busy() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    for key in 0..8 {
        write(&mut primary, &["SETRANGE", &key.to_string(), "60000000", "x"]);
    }
    write(&mut primary, &["SET", "lock", "1", "EX", "1000"]);

    // In hundredths of a second.
    let sweeper_cpu = || -> u64 {
        let pid = cluster.pid(cluster.primary()).as_raw_nonzero();
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let mut stats =
            threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("stat")));
        let stat = stats.find(|stat| stat.contains("(expire)")).unwrap();
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
    };
    write(&mut primary, &["SET", "brief", "1", "PX", "1"]);
    crate::common::wait_until("the sweeper has worked", || primary.ask("DBSIZE") == "9");
    let (mut idle_spells, mut before) = (0, sweeper_cpu());
    crate::common::wait_until("the sweeper has rested for half a second", || {
        std::thread::sleep(Duration::from_millis(100));
        let now = sweeper_cpu();
        idle_spells = if now == std::mem::replace(&mut before, now) { idle_spells + 1 } else { 0 };
        idle_spells == 5
    });
}

/// Its counts are made as it commits, and it keeps no other writer waiting for them.
#[test]
fn a_slow_block_counts_the_keys_that_others_add_while_it_runs() {
    let cluster = Cluster::start(2);
    let (mut primary, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    let work = vec!["INCRBYFLOAT float 1e4900"; 500];
    let counts = ["DBSIZE", "SET mine 1", "DBSIZE", "FLUSHALL nonsense", "DBSIZE"];
    let requests = [&["MULTI"][..], &counts, &work, &["AT 0 0 EXEC"]].concat();
    let mut positions = Vec::new();
    let replies = std::thread::scope(|threads| {
        let slow = threads.spawn(|| primary.pipeline(&requests));
        while !slow.is_finished() {
            let added = other.ask(&format!("AT 0 0 SET other{} 1", positions.len()));
            positions.push(added.list()[0].int());
        }
        slow.join().unwrap()
    });
    let [position, replies] = replies.list().last().unwrap().list() else { panic!("{replies:?}") };
    let before = positions.iter().filter(|at| **at < position.int()).count() as i64;
    assert_eq!([0, 2, 4].map(|nth| replies.list()[nth].int()), [before, before + 1, before + 1]);
    assert_eq!(replies.list().len(), counts.len() + work.len());

    let wipe = ["MULTI", "DBSIZE", "FLUSHALL", "SET mine 1", "DBSIZE", "EXEC"];
    let expected = format!("[{} OK OK 1]", positions.len() + 2);
    assert_eq!(primary.pipeline(&wipe).list()[5], expected);
}

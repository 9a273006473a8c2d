//! A backup's current reads miss no write that was acknowledged before them.

use std::time::{Duration, Instant};

use crate::common::{Cluster, Connection, Value, wait_until};
use crate::write;

const ROUNDS: i64 = 200;

fn current(cluster: &Cluster, node: usize) -> Connection {
    let mut connection = cluster.connect(node);
    assert_eq!(connection.ask("CLIENT READS CURRENT"), "OK");
    connection
}

/// Reads each write at once, on each of the `readers` in turn.
#[track_caller]
pub(crate) fn reads_its_writes(writer: &mut Connection, readers: &mut [Connection]) {
    for round in 0..ROUNDS {
        let count = write(writer, &["INCR", "count"]).to_string();
        assert_eq!(readers[round as usize % readers.len()].ask("GET count"), count.as_str());
    }
}

#[test]
fn every_kind_of_read_sees_the_write_before_it() {
    let cluster = Cluster::start_with(4, &["--reads", "current"]);
    let mut writer = cluster.connect_primary();
    let mut readers = Vec::from_iter(cluster.backups().into_iter().map(|it| cluster.connect(it)));
    reads_its_writes(&mut writer, &mut readers);
    for round in 0..ROUNDS {
        let (key, before) = (format!("key{round}."), writer.ask("POSITION"));
        write(&mut writer, &["SET", &key, &key]);
        let requests = match round % 7 {
            0 => format!("MULTI; GET {key}; EXEC"),
            1 => format!("EVAL return(redis.call('get',KEYS[1])) 1 {key}"),
            2 => format!("SCAN 0 COUNT 10000 MATCH {key}"),
            3 => format!("KEYS {key}"),
            4 => format!("CHANGES {before}"),
            5 => format!("AT 0 1000 GET {key}"),
            _ => format!("WATCH {key}; MULTI; GET {key}; EXEC"),
        };
        let replies = readers[round as usize % 3].pipeline(&Vec::from_iter(requests.split("; ")));
        assert!(replies.to_string().contains(&key), "{requests}: {replies}");
    }
}

#[test]
fn a_connection_comes_before_its_user_and_a_user_before_the_node() {
    let mut cluster = Cluster::create(2);
    let users = cluster.dir().join("users");
    std::fs::write(&users, "ann admin a\nbob admin b reads=current\n").unwrap();
    cluster.options = vec!["--users-file".into(), users.display().to_string()];
    cluster.login = Some(vec!["ann".into(), "a".into()]);
    cluster.start_all();
    let (mut writer, mut reader) = (cluster.connect_primary(), cluster.connect_backup());
    for (request, reply, reads) in [
        ("CLIENT READS soon", "-ERR syntax error", "fresh"),
        ("CLIENT READS current fresh", "-ERR syntax error", "fresh"),
        ("CLIENT READS CURRENT", "OK", "current"),
        ("CLIENT READS DEFAULT", "OK", "fresh"),
        ("AUTH bob b", "OK", "current"),
        ("CLIENT READS fresh", "OK", "fresh"),
        ("CLIENT READS default", "OK", "current"),
        ("AUTH ann a", "OK", "fresh"),
    ] {
        assert_eq!([reader.ask(request), reader.ask("CLIENT READS")], [reply, reads]);
        if reads == "current" {
            reads_its_writes(&mut writer, std::slice::from_mut(&mut reader));
        }
    }
    std::fs::write(&users, "ann admin a reads=current\n").unwrap();
    wait_until("the users are reloaded", || reader.ask("CLIENT READS") == "current");
    reads_its_writes(&mut writer, &mut [reader]);
}

#[test]
fn a_read_waits_for_the_primary_or_its_successor_and_is_refused_without_one() {
    let mut cluster = Cluster::start(3);
    let mut readers = [1, 2].map(|node| current(&cluster, node));
    let mut fresh = cluster.connect(1);
    cluster.wait_acquainted();
    assert_eq!(cluster.connect_primary().pipeline(&["SET a 1", "WAIT 2 0"]), "[OK 2]");
    cluster.pause(0);
    readers.iter_mut().for_each(|it| it.queue("GET a").flush().unwrap());
    assert_eq!(fresh.ask("GET a"), "1");
    for (node, reader) in [1, 2].into_iter().zip(&mut readers) {
        // On a machine so busy that the election takes 2 s, any read is refused.
        let reply = reader.receive();
        if reply.code() != "MASTERDOWN" {
            assert_eq!(reply, "1");
            assert!(cluster.connect(node).ask("INFO").field("epoch").parse::<u64>().unwrap() > 1);
        }
    }

    let (primary, backup) = (cluster.primary(), cluster.backups()[0]);
    let mut reader = current(&cluster, backup);
    wait_until("it serves", || reader.ask("GET a") == "1");
    cluster.pause(primary);
    assert_eq!(reader.ask("GET a").code(), "MASTERDOWN");
}

#[test]
fn a_cache_is_invalidated_before_the_reply_to_any_later_read_or_ping() {
    let cluster = Cluster::start(3);
    let mut writer = cluster.connect_primary();
    for (node, options) in [(1, ""), (2, " BCAST"), (0, " BCAST")] {
        let mut reader = current(&cluster, node);
        reader.pipeline(&["HELLO 3", &format!("CLIENT TRACKING ON{options}")]);
        for round in 0..ROUNDS as usize {
            reader.ask("GET cached");
            write(&mut writer, &["INCR", "cached"]);
            let requests =
                [&["PING"][..], &["EXISTS other"], &["MULTI", "EXISTS other", "EXEC"]][round % 3];
            requests.iter().for_each(|request| _ = reader.queue(request));
            let replies = Vec::from_iter((0..requests.len()).map(|_| reader.receive()));
            let is_told = |it: &Value| *it == "[invalidate [cached]]";
            assert!(replies.iter().any(is_told), "n{node}{options}: {}", Value::List(replies));
            reader.receive();
        }
    }
}

/// B756: a key that is read while its write is under way is invalidated at a later write's position.
#[test]
fn a_ping_on_the_primary_follows_the_invalidation_of_a_key_that_was_read_as_it_was_written() {
    let cluster = Cluster::start(2);
    let (mut writer, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    let mut reader = current(&cluster, cluster.primary());
    reader.pipeline(&["HELLO 3", "CLIENT TRACKING ON"]);
    let mut ask = |request: &str| {
        reader.queue(request);
        let mut pushes = String::new();
        loop {
            match reader.receive() {
                push @ Value::List(_) => pushes += &push.to_string(),
                reply => return (reply, pushes),
            }
        }
    };
    for round in 0..5 * ROUNDS {
        let key = format!("key{round}.");
        writer.queue(&format!("SET {key} new")).flush().unwrap();
        // The next write should be in the next batch.
        std::thread::sleep(Duration::from_micros(10 * (round as u64 % 50)));
        other.queue("INCR other").flush().unwrap();
        let (value, _) = ask(&format!("GET {key}"));
        assert_eq!(writer.receive(), "OK");
        let (_, pushes) = ask("PING");
        assert!(value == "new" || pushes.contains(&key), "round {round}: only {pushes:?}");
        other.receive();
    }
}

/// The median of how long `step` takes.
fn median_time(mut step: impl FnMut()) -> Duration {
    let mut times = Vec::from_iter((0..101).map(|_| {
        let began = Instant::now();
        step();
        began.elapsed()
    }));
    times.sort();
    times[50]
}

/// Each would take a whole heartbeat of 50 ms, since the last has ended with one.
#[test]
fn neither_a_current_read_nor_wait_waits_for_a_heartbeat() {
    let mut cluster = Cluster::create_in("/dev/shm".as_ref(), 4);
    cluster.start_all();
    let (mut writer, mut reader) =
        (cluster.connect_primary(), current(&cluster, cluster.backups()[0]));
    let read = median_time(|| assert_eq!(reader.ask("GET a"), "nil"));
    let wait = median_time(|| assert_eq!(writer.pipeline(&["SET a 1", "WAIT 3 0"]), "[OK 3]"));
    assert!(read.max(wait) < Duration::from_millis(25), "{read:?} and {wait:?}");
}

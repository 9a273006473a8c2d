//! `ONCE`: a repeat writes nothing and gets the first reply, whatever has happened in between.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use crate::blocking::{blocked, wait_for_blocked};
use crate::common::{Cluster, Connection, RaiseOnDrop, Value, eventually, wait_until};
use crate::{noise, write};

/// The last reply to some requests, which are joined by `; `.
fn last(connection: &mut Connection, requests: &str) -> Value {
    connection.pipeline(&Vec::from_iter(requests.split("; "))).list().last().unwrap().clone()
}

#[test]
fn every_kind_of_write_runs_once_across_restarts_rebuilds_and_failovers() {
    let mut cluster = Cluster::start(3);
    let mut client = cluster.connect_primary();
    let library =
        "#!lua name=l\nredis.register_function('f', function() return redis.call('incr', 'n') end)";
    write(&mut client, &["FUNCTION", "LOAD", library]);
    let many = Vec::from_iter((0..100_000).map(|n| n.to_string())).join(" ");
    let (streamed, slow) = (
        format!("ONCE c 9 RPUSH long {many}"),
        format!("MULTI; RPUSH long {many}; DBSIZE; ONCE c 10 EXEC"),
    );
    let writes = [
        ("ONCE c 2 INCR n", "1"),
        ("MULTI; INCR n; GET n; ONCE c 1 EXEC", "[2 2]"),
        ("MULTI; INCR n; PING; ONCE c 3 EXEC", "[3 PONG]"),
        ("ONCE c 4 EVAL return(redis.call('incr','n')) 0", "4"),
        ("ONCE c 5 FCALL f 0", "5"),
        ("ONCE c 6 LPOP long", "nil"),
        ("ONCE c 7 RENAME long n", "-ERR no such key"),
        ("WATCH w; SET w 1; MULTI; INCR n; ONCE c 8 EXEC", "nil"),
        ("MULTI; INCR n; ONCE c 8 EXEC", "nil"),
        (&streamed, "100000"),
        (&slow, "[200000 3]"),
        ("SELECT 5; ONCE c 11 INCR n", "1"),
    ];
    let check = |cluster: &Cluster| {
        let mut client = cluster.connect_primary();
        for (requests, reply) in writes {
            let attempt = || Some(last(&mut client, requests)).filter(|it| it.code() != "TRYAGAIN");
            assert_eq!(eventually("it is answered", attempt), reply, "{requests:.50}");
        }
        let reads = client.pipeline(&["GET n", "SELECT 0", "GET n", "LLEN long"]);
        assert_eq!(reads, "[1 OK 5 200000]");
    };
    check(&cluster);
    check(&cluster);
    cluster.admin("verify", &[]).success();
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start_all();
    check(&cluster);

    let rebuilt = cluster.backups()[0];
    cluster.kill(rebuilt);
    std::fs::remove_dir_all(cluster.node_dir(rebuilt)).unwrap();
    cluster.start_all();
    cluster.wait_acquainted();
    cluster.admin("switchover", &["--to", &format!("n{rebuilt}")]).success();
    check(&cluster);
}

#[test]
fn the_latest_1024_numbers_are_remembered_and_a_flush_keeps_them() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    client.pipeline(&Vec::from_iter((1..=1025).map(|n| format!("ONCE c {n} INCR n"))));
    let value = noise(1, 3 << 20);
    for (flush, is_large) in [("FLUSHALL", false), ("FLUSHALL", true), ("FLUSHDB", true)] {
        let take = format!("ONCE {flush} 1 GETDEL large");
        if is_large {
            write(&mut client, &[&b"SET"[..], b"large", &value]);
            assert_eq!(client.ask(&take).bytes(), value);
        }
        let database = if flush == "FLUSHALL" { 3 } else { 0 };
        let flush = format!("ONCE {flush}-{is_large} 1 {flush}");
        last(&mut client, &format!("SET a 1; SELECT {database}; SET a 1; {flush}"));
        assert_eq!(client.pipeline(&["DBSIZE", "SELECT 0", "KEYS *", "GET a"]), "[0 OK [] nil]");
        assert_eq!(client.pipeline(&["SET b 1", &flush]), "[OK OK]");
        assert_eq!(client.ask("ONCE c 1 INCR n").code(), "TOOOLD");
        assert_eq!(client.pipeline(&["ONCE c 2 INCR n", "KEYS *"]), "[2 [b]]");
        assert!(!is_large || client.ask(&take).bytes() == value);
    }
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_repeat_may_differ_in_its_protocol_and_in_at() {
    let cluster = Cluster::start(2);
    let (mut resp2, mut resp3) = (cluster.connect_primary(), cluster.connect_primary());
    let block = "MULTI; ZINCRBY z 1.5 m; GET none; HGETALL none; AT 0 0 ONCE c 1 EXEC";
    let first = last(&mut resp3, &format!("HELLO 3; {block}"));
    let again = last(&mut resp3, block);
    assert!(first.list()[1] == "[1.5 nil []]" && again.list()[1] == first.list()[1]);
    assert!(again.list()[0].int() >= first.list()[0].int());
    let bytes = resp2.queue("MULTI").queue("ONCE c 1 EXEC").queue("QUIT").read_to_end().unwrap();
    assert_eq!(bytes, "+OK\r\n*3\r\n$3\r\n1.5\r\n$-1\r\n*0\r\n+OK\r\n");
}

#[test]
fn a_refusal_leaves_the_number_unused_and_ends_the_block() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    let too_long = format!("ONCE {} 1 INCR n", "c".repeat(65));
    for (requests, code) in [
        (&too_long[..], "ERR"),
        ("ONCE c 0 INCR n", "ERR"),
        ("ONCE c -1 INCR n", "ERR"),
        ("ONCE c 1", "ERR"),
        ("ONCE c 1 INCR", "ERR"),
        ("ONCE c 1 NOPE", "ERR"),
        ("ONCE c 1 EXEC", "ERR"),
        ("ONCE c 1 MULTI", "ERR"),
        ("ONCE c 1 CONFIG SET slowlog-max-len 1", "ERR"),
        ("ONCE c 1 ONCE c 1 INCR n", "ERR"),
        ("ONCE c 1 AT 0 0 INCR n", "ERR"),
        ("AT 0 0 ONCE c 1", "ERR"),
        ("AT 999999999 1 ONCE c 1 INCR n", "TRYAGAIN"),
        ("MULTI; INCR n; AT 999999999 1 ONCE c 1 EXEC", "TRYAGAIN"),
        ("MULTI; INCR n; ONCE c x EXEC", "ERR"),
        ("MULTI; INCR n; ONCE c 1 EXEC x", "EXECABORT"),
        ("MULTI; ONCE c 1 INCR n; ONCE c 1 EXEC", "EXECABORT"),
    ] {
        assert_eq!(last(&mut client, requests).code(), code, "{requests}");
        assert_eq!(client.ask("GET n"), "nil", "{requests}");
    }
    assert_eq!(client.ask("ONCE c 1 INCR n"), "1");
    assert_eq!(cluster.connect_backup().ask("ONCE c 1 INCR n").code(), "READONLY");
}

#[test]
fn copies_of_a_blocked_pop_take_one_element_and_none_after_a_timeout() {
    let cluster = Cluster::start(2);
    let pop = "ONCE c 1 BLPOP q 0";
    let [mut first, mut other, mut copy] = blocked(&cluster, [pop, "ONCE d 1 BLPOP q 0", pop]);
    let mut client = cluster.connect_primary();
    client.ask("RPUSH q a");
    assert_eq!([first.receive(), copy.receive(), client.ask(pop)], ["[q a]"; 3]);
    wait_for_blocked(&mut client, 1);
    assert_eq!(client.ask("ONCE c 2 BLPOP q 0.01"), "nil");
    client.ask("RPUSH q b c");
    assert_eq!(other.receive(), "[q b]");
    assert_eq!(client.pipeline(&["ONCE c 2 BLPOP q 0.01", "LRANGE q 0 -1"]), "[nil [c]]");
}

/// Sends requests to one node after another, until one answers them all.
fn insist(nodes: &[SocketAddr], link: &mut Option<Connection>, requests: &[String]) -> Vec<i64> {
    eventually("a primary answers", || {
        let another = || Connection::open(nodes[rand::random_range(..nodes.len())]).ok();
        let mut connection = link.take().or_else(another)?;
        requests.iter().for_each(|request| _ = connection.queue(request));
        let answer = |_| connection.try_receive().ok().filter(|it| it.code().is_empty());
        let replies = requests.iter().map(answer).collect::<Option<Vec<_>>>()?;
        *link = Some(connection);
        Some(replies.iter().map(Value::int).collect())
    })
}

#[test]
fn racing_copies_count_once_while_primaries_are_killed() {
    let mut cluster = Cluster::start(3);
    let nodes = [0, 1, 2].map(|node| cluster.ports.client(node));
    let (stop, rounds) = (AtomicBool::new(false), AtomicUsize::new(0));
    let count_up = |client: usize| {
        let ([mut a, mut b], mut counts) = ([None, None], Vec::new());
        while !stop.load(Relaxed) {
            let numbers = (1..=100).map(|n| counts.len() + n);
            let requests = Vec::from_iter(numbers.map(|n| format!("ONCE {client} {n} INCR n")));
            let backwards = Vec::from_iter(requests.iter().rev().cloned());
            std::thread::scope(|threads| {
                let copies = threads.spawn(|| insist(&nodes, &mut a, &backwards));
                let replies = insist(&nodes, &mut b, &requests);
                assert!(copies.join().unwrap().iter().rev().eq(&replies));
                counts.extend(replies);
            });
            rounds.fetch_add(1, Relaxed);
        }
        counts
    };
    let counts = std::thread::scope(|threads| {
        let clients = [0, 1, 2, 3].map(|client| threads.spawn(move || count_up(client)));
        let stop = RaiseOnDrop(&stop);
        for _ in 0..3 {
            let before = rounds.load(Relaxed);
            wait_until("the clients write", || rounds.load(Relaxed) > before + 50);
            cluster.kill(cluster.primary());
            cluster.start_all();
        }
        drop(stop);
        clients.map(|client| client.join().unwrap()).concat()
    });
    assert_eq!(HashSet::<&i64>::from_iter(&counts).len(), counts.len());
    assert_eq!(cluster.connect_primary().ask("GET n").int(), counts.len() as i64);
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_repeat_leaves_its_connection_as_its_reply_says() {
    let cluster = Cluster::start(2);
    let block = |number| {
        format!("MULTI; MGET a b; SELECT 3; CLIENT SETNAME ann; SELECT 99; ONCE c {number} EXEC")
    };
    let (ran, failed) = (block(1), block(2));
    let watched = format!("WATCH w; SET w 1; {failed}");
    last(&mut cluster.connect_primary(), "SELECT 3; SET here 3");
    for (requests, outcome) in [
        (&ran[..], "[3 ann]"),
        (&ran, "[3 ann]"),
        (&format!("HELLO 3; {ran}"), "[3 ann]"),
        ("MULTI; ONCE c 1 EXEC", "[nil nil]"),
        ("MULTI; SELECT 3; ONCE c 1 EXEC", "[nil nil]"),
        (&watched, "[nil nil]"),
        (&failed, "[nil nil]"),
    ] {
        let client = &mut cluster.connect_primary();
        last(client, requests);
        assert_eq!(client.pipeline(&["GET here", "CLIENT GETNAME"]), outcome, "{requests}");
    }
}

#[test]
fn wait_after_a_repeat_counts_only_the_backups_that_have_the_write() {
    let mut cluster = Cluster::start(3);
    let (primary, incr) = (cluster.primary(), "EVAL return(redis.call('incr','n')) 0");
    cluster.pause(cluster.backups()[0]);
    for requests in [format!("ONCE c 1 {incr}"), format!("MULTI; {incr}; ONCE c 2 EXEC")] {
        for _ in 0..2 {
            let client = &mut cluster.connect(primary);
            wait_until("it is answered", || last(client, &requests).code().is_empty());
            assert_eq!(client.pipeline(&["WAIT 2 10", "WAITAOF 1 2 10"]), "[1 [1 1]]");
        }
    }
}

#[test]
fn a_repeat_of_a_flush_leaves_no_line_in_the_log() {
    let cluster = Cluster::start(2);
    let flushes = "ONCE c 1 FLUSHALL; ONCE c 1 FLUSHALL; AT 0 0 ONCE c 1 FLUSHALL; FLUSHDB";
    assert_eq!(last(&mut cluster.connect_primary(), flushes), "OK");
    let log = || Some(cluster.log(cluster.primary())).filter(|log| log.contains("FLUSHDB"));
    assert_eq!(eventually("the last is logged", log).matches("FLUSHALL").count(), 1);
}

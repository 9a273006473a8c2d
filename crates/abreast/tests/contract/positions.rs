//! `POSITION`, `AT`, `INFO replication`, and the order of a connection's commands.

use std::time::{Duration, Instant};

use crate::after;
use crate::common::{Cluster, Value, wait_until};

#[test]
fn position_is_that_of_the_last_data_command() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    assert_eq!(primary.pipeline(&["POSITION", "PING", "POSITION"]), "[0 PONG 0]");
    let first = primary.pipeline(&["SET a 1", "POSITION"]).list()[1].int();
    assert!(first > 0);

    let mut other = cluster.connect_primary();
    let second =
        other.pipeline(&["MULTI", "SET a 2", "SET b 2", "EXEC", "POSITION"]).list()[4].int();
    assert!(second > first);
    assert_eq!(primary.pipeline(&["PING", "POSITION"]), format!("[PONG {first}]"));
    // A read, and a write that changes nothing, report what they read.
    for request in ["GET a", "SETNX a 3", "DEL nothing"] {
        let mut fresh = cluster.connect_primary();
        assert!(fresh.pipeline(&[request, "POSITION"]).list()[1].int() >= second, "{request}");
    }
}

#[test]
fn position_is_refused_in_a_block_and_nothing_is_written() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    let replies = primary.pipeline(&["MULTI", "INCR n", "POSITION", "EXEC", "EXISTS n"]);
    assert_eq!(replies.list()[2].code(), "ERR");
    assert_eq!(replies.list()[3].code(), "EXECABORT");
    assert_eq!(replies.list()[4].int(), 0);
}

#[test]
fn at_wraps_replies_and_not_errors() {
    let cluster = Cluster::start(2);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    let written = primary.ask("AT 0 0 SET a text");
    let position = written.list()[0].int();
    assert_eq!(written.list()[1], "OK");
    assert_eq!(primary.ask("POSITION").int(), position);

    let read = backup.ask(&format!("AT {position} 30000 MGET a b"));
    assert!(read.list()[0].int() >= position);
    assert_eq!(read.list()[1], "[text nil]");
    assert_eq!(backup.ask("POSITION").int(), read.list()[0].int());

    assert_eq!(backup.ask("AT 0 0 SCARD a").code(), "WRONGTYPE");
    assert_eq!(backup.ask("AT 0 0 SET a 1").code(), "READONLY");
    for wrong in ["0 0", "x 0 GET a", "-1 0 GET a", "0 -1 GET a", "0 0 GET", "0 0 NOPE", "0 0 EXEC"]
    {
        assert_eq!(primary.ask(&format!("AT {wrong}")).code(), "ERR", "{wrong}");
    }
    assert_eq!(primary.ask("AT 0 0 INCR a").code(), "ERR");
}

#[test]
fn at_waits_for_its_position_until_its_timeout() {
    let cluster = Cluster::start(2);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    for node in [&mut primary, &mut backup] {
        let started = Instant::now();
        assert_eq!(node.ask("AT 1000000 200 GET a").code(), "TRYAGAIN");
        assert!(started.elapsed() >= Duration::from_millis(200));
    }
    assert_eq!(primary.ask("AT 1000000 10 SET a 1").code(), "TRYAGAIN");
    assert_eq!(primary.ask("GET a"), "nil");

    backup.queue("PING").queue("AT 1000 60000 GET count").queue("ECHO behind");
    assert_eq!(backup.receive(), "PONG");
    primary.pipeline(&["INCR count"; 1000]);
    let read = backup.receive();
    assert!(read.list()[0].int() >= 1000 && read.list()[1].int() > 0, "{read}");
    assert_eq!(backup.receive(), "behind");
}

#[test]
fn at_runs_a_block_and_ends_it_even_when_refused() {
    let cluster = Cluster::start(2);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    let replies = primary.pipeline(&["MULTI", "INCR a", "INCR b", "AT 0 0 EXEC"]);
    let position = replies.list()[3].list()[0].int();
    assert_eq!(replies, format!("[OK QUEUED QUEUED [{position} [1 1]]]"));

    let exec = format!("AT {position} 30000 EXEC");
    assert_eq!(backup.pipeline(&["MULTI", "GET a", "GET b", &exec]).list()[3].list()[1], "[1 1]");

    for (exec, code) in [("AT 1000000 10 EXEC", "TRYAGAIN"), ("AT x 10 EXEC", "ERR")] {
        let replies = primary.pipeline(&["MULTI", "INCR a", exec, "GET a"]);
        assert_eq!((replies.list()[2].code(), replies.list()[3].int()), (code, 1));
    }
}

#[test]
fn a_deep_mixed_pipeline_runs_in_order_and_reads_its_own_writes() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    // Commands this wide, and those on every key, leave the connection's thread and come back.
    let wide = format!("EXISTS{}", " n".repeat(600));
    let mut script = Vec::new();
    for n in 1..=5000 {
        let mut expect = |request: &str, reply: &dyn ToString| {
            script.push((request.to_owned(), reply.to_string()));
        };
        expect("INCR n", &n);
        expect("GET n", &n);
        expect("MULTI", &"OK");
        expect(&format!("RPUSH list {n}"), &"QUEUED");
        expect("EXEC", &format!("[{n}]"));
        expect(&format!("ECHO {n}"), &n);
        expect("LRANGE list -1 -1", &format!("[{n}]"));
        if n % 250 == 0 {
            expect(&wide, &600);
            expect("DBSIZE", &2);
        }
    }
    for (request, _) in &script {
        primary.queue(request);
    }
    for (request, reply) in &script {
        assert_eq!(primary.receive(), reply, "{request:.20}");
    }

    let replies = primary.pipeline(&["INCR n", "POSITION", "GET n", "POSITION"].repeat(2000));
    let positions: Vec<_> = replies.list().iter().skip(1).step_by(2).map(Value::int).collect();
    assert!(positions.is_sorted());
    assert!(positions.iter().step_by(2).is_sorted_by(|write, next| write < next));
}

#[test]
fn info_shows_roles_and_positions() {
    let cluster = Cluster::start(3);
    cluster.wait_acquainted();
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    let position = primary.ask("AT 0 0 SET a 1").list()[0].int();
    assert_eq!(after(&mut primary, &mut backup, "GET a"), "1");
    let number = |info: &Value, name: &str| info.field(name).parse::<i64>().unwrap();
    for (node, role) in [(&mut primary, "master"), (&mut backup, "slave")] {
        // At once: a client that has just read at a position must not be told of an older one.
        let info = node.ask("INFO replication");
        assert_eq!(info.field("role"), role);
        assert_eq!(node.ask("ROLE").list()[0], role);
        assert!(number(&info, "epoch") > 0 && (0..2000).contains(&number(&info, "lag_ms")));
        assert!(number(&info, "readable_position") >= position, "{info}");
        assert!(number(&info, "committed_position") >= position, "{info}");
        wait_until("it is durable", || number(&node.ask("INFO"), "durable_position") >= position);
    }
    assert_eq!(primary.ask("INFO replication").field("connected_slaves"), "2");
}

#[test]
fn positions_grow_across_failovers_and_restarts() {
    let mut cluster = Cluster::start(3);
    let mut last = 0;
    for round in 1..=3 {
        let written = cluster.connect_primary().ask("AT 0 0 INCR n");
        assert!(written.list()[0].int() > last && written.list()[1].int() == round, "{written}");
        last = written.list()[0].int();
        let primary = cluster.primary();
        cluster.kill(primary);
        cluster.start_all();
        let read = cluster.connect(primary).ask("AT 0 0 GET n");
        assert!(read.list()[0].int() >= last && read.list()[1].int() == round, "{read}");
    }
}

#[test]
fn wait_counts_the_backups_that_have_the_writes_and_waits_for_more() {
    let mut cluster = Cluster::start(4);
    let mut client = cluster.connect(0);
    let replies = client.pipeline(&["SET a 1", "WAIT 3 0", "WAITAOF 1 3 0", "WAIT 4 20"]);
    assert_eq!(replies, "[OK 3 [1 3] 3]");
    for backup in 1..4 {
        assert_eq!(cluster.connect(backup).ask("GET a"), "1");
    }
    assert_eq!(client.pipeline(&["MULTI", "WAIT 4 0", "EXEC"]), "[OK QUEUED [3]]");
    assert_eq!(client.ask("WAIT 1 -1"), "-ERR timeout is negative");

    cluster.pause(3);
    let replies = client.pipeline(&["SET a 2", "WAIT 2 0", "WAIT 3 50", "WAITAOF 1 3 50"]);
    assert_eq!(replies, "[OK 2 2 [1 2]]");
    client.queue("WAIT 3 0").flush().unwrap();
    let mut other = cluster.connect(0);
    wait_until("it waits", || other.ask("CLIENT LIST").to_string().contains("flags=b"));
    cluster.resume(3);
    assert_eq!(client.receive(), "3");

    // The end of the primary's role ends the wait.
    client.queue("WAIT 4 0").flush().unwrap();
    wait_until("it waits", || other.ask("CLIENT LIST").to_string().contains("flags=b"));
    cluster.admin("switchover", &[]).success();
    assert!(client.receive().int() < 4);
}

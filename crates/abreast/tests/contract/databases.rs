//! Sixteen databases, on every node and through restarts.

use std::collections::HashSet;

use crate::after;
use crate::common::{Cluster, Connection, wait_until};

/// Sends requests that are divided by semicolons, and gives the last reply.
#[track_caller]
fn last(connection: &mut Connection, requests: &str) -> String {
    let replies = connection.pipeline(&Vec::from_iter(requests.split("; ")));
    replies.list().last().unwrap().to_string()
}

fn mset(prefix: &str, count: usize) -> String {
    (0..count).fold("MSET".to_owned(), |request, number| request + &format!(" {prefix}{number} v"))
}

#[test]
fn select_holds_in_pipelines_and_blocks_and_ends_with_a_script() {
    let cluster = Cluster::start(2);
    let client = &mut cluster.connect_primary();
    assert_eq!(last(client, "SET k 0; SELECT 1; SET k 1; SELECT 0; GET k"), "0");
    assert_eq!(
        last(client, "MULTI; GET k; SELECT 1; INCR k; SELECT 2; GET k; EXEC"),
        "[0 OK 2 OK nil]"
    );
    assert_eq!(last(client, "MULTI; SELECT 1; EXEC; GET k"), "2");
    assert_eq!(last(client, "MULTI; SELECT 0; DISCARD; GET k"), "2");
    assert!(client.ask("CLIENT INFO").to_string().contains(" db=1 "));
    let script = "redis.call('select',0);redis.call('ping');return(redis.call('incrby',KEYS[1],7))";
    assert_eq!(client.pipeline(&[&format!("EVAL {script} 1 k"), "GET k"]), "[7 2]");
    assert_eq!(
        last(client, "MULTI; MOVE k 0; MOVE k 3; SELECT 3; COPY k c DB 0; DBSIZE; EXEC"),
        "[0 1 OK 1 1]"
    );
    assert_eq!(last(client, "RESET; MGET k c"), "[7 2]");
}

#[test]
fn watch_follows_its_own_database_through_flushes_and_swaps() {
    let cluster = Cluster::start(2);
    let (watcher, other) = (&mut cluster.connect_primary(), &mut cluster.connect_primary());
    for (watched, meanwhile, outcome) in [
        ("a", "SELECT 2; SET a new; FLUSHDB; SWAPDB 2 3", "[PONG]"),
        ("a", "SET a new", "nil"),
        ("a", "FLUSHDB", "nil"),
        ("a", "SWAPDB 1 2; SWAPDB 1 2", "nil"),
        ("b", "FLUSHDB", "[PONG]"),
        ("b", "SET b new; FLUSHDB", "nil"),
        ("b", "FLUSHDB; SET b new; DEL b", "nil"),
        ("b", "FLUSHDB; SET b new; FLUSHDB", "nil"),
        ("b", "FLUSHDB; SET b new; FLUSHALL", "nil"),
        ("b", "MULTI; SET b new; FLUSHALL; EXEC", "nil"),
        ("b", "MULTI; SADD b m; DEL b; FLUSHALL; SET c 1; FLUSHDB; EXEC", "nil"),
        ("b", "MULTI; FLUSHALL; SET b new; FLUSHDB; EXEC", "nil"),
        ("b", "MULTI; SET c new; SELECT 3; SET b new; FLUSHALL; EXEC", "[PONG]"),
        ("b", "SWAPDB 1 2; FLUSHDB", "nil"),
        ("b", "SWAPDB 1 2", "nil"),
        ("b", "SWAPDB 1 2; DEL b", "nil"),
        ("b", "SWAPDB 1 2; RENAME b c", "nil"),
        ("b", "SWAPDB 1 3", "[PONG]"),
        ("b", "SELECT 2; MOVE b 1", "nil"),
    ] {
        last(other, "FLUSHALL; SELECT 2; SET b 2; SELECT 1; SET a 1");
        last(watcher, &format!("SELECT 1; WATCH {watched}; SELECT 0"));
        last(other, meanwhile);
        assert_eq!(last(watcher, "MULTI; PING; EXEC"), outcome, "{watched}: {meanwhile}");
    }
}

#[test]
fn watch_notices_a_key_that_was_swapped_in_and_then_wiped() {
    let cluster = Cluster::start(2);
    let (watcher, other) = (&mut cluster.connect_primary(), &mut cluster.connect_primary());
    last(other, "SET job 1; SWAPDB 0 1");
    last(watcher, "WATCH job");
    last(other, "SWAPDB 0 1; FLUSHALL");
    assert_eq!(last(watcher, "MULTI; PING; EXEC"), "nil");
}

#[test]
fn flushes_and_swaps_reach_backups_and_outlast_a_failover_a_restart_and_a_rebuild() {
    let mut cluster = Cluster::start(3);
    let writer = &mut cluster.connect_primary();
    for (database, keys) in [(0, 3000), (1, 2000), (2, 5)] {
        last(writer, &format!("SELECT {database}; {}", mset(&format!("{database}:"), keys)));
    }
    last(
        writer,
        "SET brief v PX 1; SET lasting v EX 9999; SWAPDB 1 2; SELECT 0; FLUSHDB; SET k new",
    );
    for node in cluster.backups() {
        assert_eq!(after(writer, &mut cluster.connect(node), "MGET k 0:0"), "[new nil]");
    }
    let check = |cluster: &Cluster| {
        for node in cluster.running() {
            let reader = &mut cluster.connect(node);
            let counts = "db0:keys=1,expires=0,avg_ttl=0\r\ndb1:keys=6,expires=1,avg_ttl=0\r\ndb2:keys=2000,";
            wait_until("it has counted", || last(reader, "INFO keyspace").contains(counts));
            let block =
                "MULTI; KEYS *; RANDOMKEY; SELECT 1; KEYS l*; SELECT 2; DBSIZE; SELECT 0; EXEC";
            wait_until("it serves", || last(reader, block) == "[[k] k OK [lasting] OK 2000 OK]");
        }
    };
    cluster.kill(cluster.primary());
    cluster.wait_ready();
    check(&cluster);

    // A backup counts every stored key, and takes a checkpoint.
    let mut folders = (0..).map(|number| cluster.dir().join(format!("copy{number}")));
    wait_until("the flushed keys are deleted", || {
        let said = cluster.admin("backup", &[folders.next().unwrap().to_str().unwrap()]).success();
        said.contains(" 2007 keys")
    });
    cluster.start_all();
    cluster.admin("verify", &[]).success();
    cluster.running().into_iter().for_each(|node| cluster.kill(node));
    cluster.start_all();
    cluster.admin("rebuild", &[&format!("n{}", cluster.backups()[0])]).success();
    cluster.wait_ready();
    check(&cluster);
}

/// Every increment lands in the same database as its key, whether its block is quick or slow.
#[test]
fn counts_stay_exact_while_writers_race_with_swaps() {
    const ROUNDS: usize = 40;
    const SIZES: [usize; 4] = [1, 3, 3000, 3000];
    let cluster = Cluster::start(2);
    let mut swapper = cluster.connect_primary();
    std::thread::scope(|threads| {
        let writers = Vec::from_iter(SIZES.into_iter().enumerate().map(|(name, size)| {
            let mut writer = cluster.connect_primary();
            threads.spawn(move || {
                for round in 0..ROUNDS {
                    let keys = mset(&format!("{name}:{round}:"), size);
                    let block =
                        format!("MULTI; SELECT {}; {keys}; INCRBY count {size}; EXEC", round % 3);
                    wait_until("it is written", || {
                        !last(&mut writer, &block).starts_with("-TRYAGAIN")
                    });
                }
            })
        }));
        for round in (0..).take_while(|_| !writers.iter().all(|it| it.is_finished())) {
            swapper.ask(&format!("SWAPDB 0 {}", 1 + round % 2));
            // A snapshot and a transaction count in different ways.
            let first = if round % 4 < 2 { "PING" } else { "DEL absent" };
            let replies = swapper.pipeline(&["MULTI", first, "GET count", "DBSIZE", "EXEC"]);
            if replies.list()[4].code().is_empty() {
                let [_, count, size] = replies.list()[4].list() else { panic!("{replies}") };
                assert_eq!(size.int(), if *count == "nil" { 0 } else { count.int() + 1 });
            }
        }
    });
    let sizes =
        (0..3).map(|number| last(&mut swapper, &format!("SELECT {number}; DEL count; DBSIZE")));
    let total: usize = sizes.map(|size| size.parse::<usize>().unwrap()).sum();
    assert_eq!(total, ROUNDS * SIZES.iter().sum::<usize>());

    // What a primary has counted is out of date once another has led.
    for (successor, size) in [("n1", 1), ("n0", 2), ("n1", 3)] {
        cluster.admin("switchover", &["--to", successor]).success();
        let writer = &mut cluster.connect_primary();
        writer.ask("SELECT 5");
        crate::write(writer, &["SET", &size.to_string(), "v"]);
        assert_eq!(last(writer, "MULTI; DEL absent; DBSIZE; EXEC"), format!("[0 {size}]"));
    }
    cluster.admin("verify", &[]).success();
}

#[test]
fn writes_that_race_with_flushes_and_swaps_take_effect_in_the_order_of_their_positions() {
    let cluster = Cluster::start(2);
    assert_eq!(cluster.connect_primary().pipeline(&["SELECT 9", "SET other 1"]), "[OK OK]");
    let clients = [(0, "INCR n"), (0, "INCR m"), (1, "INCR n"), (1, "INCR m")];
    let clients = [clients, [(0, "FLUSHDB"), (1, "FLUSHDB"), (0, "SWAPDB 0 1"), (0, "INCR n")]];
    let run = |(database, request): (usize, &'static str)| {
        let mut client = cluster.connect_primary();
        client.ask(&format!("SELECT {database}"));
        let wrapped =
            vec![format!("AT 0 0 {request}"); if request.contains("INCR") { 40 } else { 2 }];
        let replies = (0..150).flat_map(|_| client.pipeline(&wrapped).list().to_vec());
        Vec::from_iter(
            replies.map(|it| (it.list()[0].int(), database, request, it.list()[1].to_string())),
        )
    };
    let mut history = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(clients.concat().into_iter().map(|it| scope.spawn(move || run(it))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    // A flush that had nothing to do has the position of the write before it.
    history.sort_by_key(|&(position, _, request, _)| (position, request == "FLUSHDB"));
    let mut counters = [[0; 2]; 2];
    for (position, database, request, reply) in history {
        match request {
            "FLUSHDB" => counters[database] = [0; 2],
            "SWAPDB 0 1" => counters.reverse(),
            _ => {
                let counter = &mut counters[database][usize::from(request == "INCR m")];
                *counter += 1;
                assert_eq!(reply, counter.to_string(), "{request} in {database} at {position}");
            }
        }
    }
}

#[test]
fn a_scan_lists_every_name_that_stays_through_a_reload_of_its_database() {
    let cluster = Cluster::start(2);
    let (client, load) = (&mut cluster.connect_primary(), mset("k", 500));
    last(client, &format!("SELECT 1; {load}; SELECT 0; {load}"));
    let [flush, wipe] = ["FLUSHDB", "FLUSHALL"].map(|it| format!("MULTI; {it}; {load}; EXEC"));
    for reload in ["SWAPDB 0 1", &flush, &flush, &wipe] {
        let (mut cursor, mut seen) = ("0".to_owned(), HashSet::new());
        for step in 0..10 {
            let page = client.ask(&format!("SCAN {cursor} COUNT 50"));
            cursor = page.list()[0].to_string();
            seen.extend(page.list()[1].list().iter().map(ToString::to_string));
            match step {
                _ if cursor == "0" => break,
                4.. => assert!(last(client, reload).contains("OK")),
                _ => {}
            }
        }
        assert_eq!((seen.len(), &cursor[..]), (500, "0"), "{reload:.20}");
    }
}

#[test]
fn info_counts_the_keys_that_its_connection_has_written() {
    let cluster = Cluster::start(2);
    let client = &mut cluster.connect_primary();
    for (requests, counts) in [
        ("SET a 1; INFO", "db0:keys=1,"),
        ("SET b 1; INFO keyspace", "db0:keys=2,"),
        ("MULTI; SET c 1; INFO; DEL c; EXEC", "db0:keys=3,"),
        ("EVAL redis.call('del','b');return(redis.call('info','keyspace')) 0", "db0:keys=1,"),
        ("SELECT 5; SET a 1; INFO keyspace", "db5:keys=1,"),
        ("MULTI; SET b 1; DBSIZE; INFO keyspace; EXEC", "db5:keys=2,"),
        ("SET c 1; MULTI; INFO keyspace; EXEC", "db5:keys=3,"),
    ] {
        let reply = last(client, requests);
        assert!(reply.contains(counts), "{requests}: {reply}");
    }
}

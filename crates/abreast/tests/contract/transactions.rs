//! `MULTI`, `WATCH` and expiry, as Redis has them.

use std::thread::{scope, sleep};
use std::time::Duration;

use crate::common::{Cluster, Connection, cli, wait_until};
use crate::{after, noise, write};

#[test]
fn blocks_run_whole_or_not_at_all() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    assert_eq!(client.ask("EXEC"), "-ERR EXEC without MULTI");
    assert_eq!(client.ask("DISCARD"), "-ERR DISCARD without MULTI");
    assert_eq!(client.pipeline(&["MULTI", "EXEC"]), "[OK []]");
    assert_eq!(client.pipeline(&["MULTI", "SET a 1", "DISCARD", "GET a"]), "[OK QUEUED OK nil]");
    assert_eq!(client.pipeline(&["MULTI", "SET a 1", "RESET", "GET a"]), "[OK QUEUED RESET nil]");

    // A command that cannot be queued spoils the block. One that fails as it runs does not.
    for wrong in ["NOPE", "GET"] {
        let replies = client.pipeline(&["MULTI", "SET a 1", wrong, "SET b 1", "EXEC", "DBSIZE"]);
        let codes: Vec<_> = replies.list().iter().map(|reply| reply.code()).collect();
        assert_eq!(codes, ["", "", "ERR", "", "EXECABORT", ""]);
        assert_eq!(replies.list()[5], "0");
    }
    let replies =
        client.pipeline(&["MULTI", "SET a 1", "MULTI", "SADD a 1", "PING", "INCR a", "EXEC"]);
    assert_eq!(replies.list()[2], "-ERR MULTI calls can not be nested");
    let results = replies.list()[6].list();
    assert_eq!(results[1].code(), "WRONGTYPE");
    assert_eq!(format!("{} {} {}", results[0], results[2], results[3]), "OK PONG 2");

    let replies = client.pipeline(&["MULTI", "FLUSHALL", "SET b 1", "DBSIZE", "KEYS *", "EXEC"]);
    assert_eq!(replies.list()[5], "[OK OK 1 [b]]");
    let mut leaver = cluster.connect_primary();
    leaver.pipeline(&["MULTI", "SET c 1", "QUIT"]);
    assert_eq!(leaver.read_to_end().unwrap(), "");
    assert_eq!(client.ask("GET c"), "nil");
}

#[test]
fn a_malformed_exec_ends_its_block_and_a_bad_subcommand_spoils_one() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    let replies = client.pipeline(&["MULTI", "SET a 1", "EXEC x", "GET a"]);
    let refusal =
        "-EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command";
    assert_eq!(replies, format!("[OK QUEUED {refusal} nil]"));
    for wrong in
        ["CLIENT no", "CLIENT ID x", "CONFIG no", "CONFIG GET", "COMMAND no", "COMMAND GETKEYS"]
    {
        let alone = client.ask(wrong).to_string();
        let replies = client.pipeline(&["MULTI", "SET a 1", wrong, "EXEC", "GET a"]);
        assert_eq!(replies.list()[2].to_string(), alone);
        assert_eq!(replies.list()[3].code(), "EXECABORT", "{wrong}");
        assert_eq!(replies.list()[4], "nil");
    }
    let right =
        ["MULTI", "COMMAND", "command count", "CONFIG get port", "CLIENT LIST ID 1", "EXEC"];
    assert_eq!(client.pipeline(&right).list()[5].list().len(), 4);
}

/// Whether a block runs.
fn runs(client: &mut Connection) -> bool {
    let reply = client.pipeline(&["MULTI", "INCR runs", "EXEC"]).list()[2].clone();
    assert_eq!(reply.code(), "");
    reply != "nil"
}

#[test]
fn watch_notices_what_redis_notices() {
    let cluster = Cluster::start(2);
    let (mut watcher, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    let large = (0..100).fold("SADD k".to_owned(), |request, n| format!("{request} {n}"));
    let cases: [(&str, &[&str], bool); 21] = [
        ("SET k 1", &[], true),
        ("SET k 1", &["GET k", "SET other 1", "SETNX k 2", "SADD k 1"], true),
        ("SET k 1", &["SET k 1"], false),
        ("SET k 1", &["SET k 2", "SET k 1"], false),
        ("SET k 1", &["DEL k"], false),
        ("SET k 1", &["EXPIRE k 100"], false),
        ("SET k 1", &["RENAME k other"], false),
        ("SET k 1", &["FLUSHALL"], false),
        ("SET k 1", &["FLUSHALL", "SET k 1"], false),
        ("DEL k", &["FLUSHALL", "DEL k"], true),
        ("DEL k", &["SET k 1", "DEL k"], false),
        ("DEL k", &["SET k 1", "FLUSHALL"], false),
        (&large, &["SADD k 1", "SREM k none"], true),
        (&large, &["SREM k 1"], false),
        ("HSET k f 1", &["HSET k f 2"], false),
        ("ZADD k 1 m", &["ZINCRBY k 1 m"], false),
        ("ZADD k 1 m", &["ZINCRBY k 0 m"], true),
        ("HSET k f 1", &["HINCRBY k f 0"], false),
        ("HSET k f 1", &["HSET k f 1"], false),
        ("RPUSH k 1 2 3 4 5 6 7 8 9", &["LTRIM k 0 -1"], false),
        ("DEL k", &["SET k 1 PXAT 1"], false),
    ];
    for (setup, meanwhile, expected) in cases {
        other.pipeline(&["DEL k", setup]);
        assert_eq!(watcher.ask("WATCH k"), "OK");
        other.pipeline(meanwhile);
        assert_eq!(runs(&mut watcher), expected, "{setup:.12}, then {meanwhile:?}");
    }
    for ending in [&["UNWATCH"][..], &["MULTI", "DISCARD"], &["MULTI", "EXEC"], &["RESET"]] {
        watcher.ask("WATCH k");
        watcher.pipeline(ending);
        other.ask("SET k 1");
        assert!(runs(&mut watcher), "{ending:?}");
    }
    // The watcher's own writes count, but only those after the WATCH, committed or not.
    assert_eq!(watcher.pipeline(&["SET k 2", "WATCH k", "MULTI", "EXEC"]), "[OK OK OK []]");
    assert_eq!(watcher.pipeline(&["WATCH k", "SET k 2", "MULTI", "EXEC"]), "[OK OK OK nil]");
}

#[test]
fn watch_notices_expiry() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    assert_eq!(client.pipeline(&["SET k 1 PX 1000", "WATCH k", "EXISTS k"]), "[OK OK 1]");
    sleep(Duration::from_millis(1001));
    assert!(!runs(&mut client));

    // A key that had already expired does not change by being swept away.
    wait_until("it is watched before the sweeper comes", || {
        client.pipeline(&["UNWATCH", "SET k 1 PX 1"]);
        sleep(Duration::from_millis(25));
        client.pipeline(&["WATCH k", "EXISTS k", "DBSIZE"]) == "[OK 0 1]"
    });
    wait_until("it is swept", || client.ask("DBSIZE") == "0");
    assert!(runs(&mut client));
}

#[test]
fn watch_of_an_expired_key_notices_writes_that_are_gone_again() {
    let cluster = Cluster::start(2);
    let mut other = cluster.connect_primary();
    let cases: [(&[&str], bool); 8] = [
        (&["SET k token", "GETDEL k"], false),
        (&["MULTI", "SET k token", "DEL k", "EXEC"], false),
        (&["SET k token", "FLUSHALL"], false),
        (&["SET k token PX 1"], false),
        (&["SET k token PXAT 1"], false),
        (&["SADD k a b c d e f g h i j", "DEL k"], false),
        (&[], true),
        (&["DEL k"], true),
    ];
    for (meanwhile, expected) in cases {
        for on_primary in [true, false].into_iter().filter(|&primary| primary || !expected) {
            let mut watcher =
                if on_primary { cluster.connect_primary() } else { cluster.connect_backup() };
            wait_until("it is watched before the sweeper comes", || {
                other.ask("SET k 1 PX 1");
                after(&mut other, &mut watcher, "DBSIZE");
                sleep(Duration::from_millis(25));
                watcher.pipeline(&["UNWATCH", "WATCH k", "EXISTS k", "DBSIZE"]) == "[OK OK 0 1]"
            });
            other.pipeline(meanwhile);
            wait_until("it is gone", || other.ask("DBSIZE") == "0");
            after(&mut other, &mut watcher, "DBSIZE");
            let ran = watcher.pipeline(&["MULTI", "EXEC"]) == "[OK []]";
            assert_eq!(ran, expected, "{meanwhile:?}, on the primary: {on_primary}");
        }
    }
}

#[test]
fn watch_outlasts_checkpoints_and_eviction() {
    let cluster = Cluster::start_with(2, &["--memory", "32MiB"]);
    let [mut quiet, mut changed, mut other] = [(); 3].map(|()| cluster.connect_primary());
    other.ask("MSET quiet 1 changed 1");
    quiet.ask("WATCH quiet");
    changed.ask("WATCH changed");
    other.ask("SET changed 2");
    for n in 0..1000 {
        write(&mut other, &[b"SET".to_vec(), format!("filler:{n}").into(), noise(n, 64 << 10)]);
    }
    assert_ne!(other.ask("INFO").field("cache_evictions"), "0");
    assert!(!runs(&mut changed));
    // The store may have forgotten too much to let this one run, but then a second try does.
    assert!(runs(&mut quiet) || quiet.ask("WATCH quiet") == "OK" && runs(&mut quiet));
}

#[test]
fn contending_watchers_lose_no_update() {
    let cluster = Cluster::start(2);
    cluster.connect_primary().ask("SET n 0");
    let add_fifty = |mut client: Connection| {
        let mut added = 0;
        while added < 50 {
            let n = client.pipeline(&["WATCH n", "GET n"]).list()[1].int();
            let replies = client.pipeline(&["MULTI", &format!("SET n {}", n + 1), "EXEC"]);
            added += usize::from(replies.list()[2] == "[OK]");
        }
    };
    scope(|threads| {
        for client in [(); 4].map(|()| cluster.connect_primary()) {
            threads.spawn(|| add_fifty(client));
        }
    });
    assert_eq!(cluster.connect_primary().ask("GET n"), "200");
}

#[test]
fn keys_expire_on_every_node_and_are_swept() {
    let mut cluster = Cluster::start(3);
    let (mut primary, mut backup) = (cluster.connect(0), cluster.connect(1));
    primary.pipeline(&["SET lasting 1 EX 1000", "SADD set a b", "PEXPIRE set 300"]);
    primary.pipeline(&(0..2000).map(|n| format!("SET {n} 1 PX 300")).collect::<Vec<_>>());
    assert!((900..=1000).contains(&after(&mut primary, &mut backup, "TTL lasting").int()));
    wait_until("it expires on the backup", || backup.ask("SCARD set") == "0");
    assert_eq!(primary.ask("SCARD set"), "0");
    wait_until("they are swept", || backup.ask("DBSIZE") == "1");

    // The next primary takes the sweeping over.
    primary.ask("SET late 1 PX 300");
    cluster.kill(0);
    cluster.start_all();
    wait_until("it is swept", || cluster.connect_primary().ask("DBSIZE") == "1");
    cluster.admin("verify", &[]).success();
}

/// Replay does not tell a node's sweeper of new deadlines, so it must forget what it knew before.
#[test]
fn a_node_that_is_primary_again_sweeps_the_keys_that_were_set_in_between() {
    let cluster = Cluster::start(2);
    let mut first = cluster.connect(0);
    first.pipeline(&["SET lasting 1 EX 1000", "SET brief 1 PX 300"]);
    wait_until("every shard has been swept", || first.ask("DBSIZE") == "1");
    cluster.admin("switchover", &["--to", "n1"]).success();
    assert_eq!(cluster.connect_primary().ask("SET between 1 PX 3000"), "OK");
    cluster.admin("switchover", &["--to", "n0"]).success();
    wait_until("it is swept", || cluster.connect_primary().ask("DBSIZE") == "1");
}

#[test]
fn an_idle_cluster_logs_nothing_until_a_key_expires() {
    let cluster = Cluster::start(2);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    primary.ask("SET lasting 1 EX 1000");
    after(&mut primary, &mut backup, "EXISTS lasting");
    for node in [&mut primary, &mut backup] {
        wait_until("the time to live falls by 300 ms at one position", || {
            let before = node.pipeline(&["PTTL lasting", "POSITION"]);
            sleep(Duration::from_millis(310));
            let now = node.pipeline(&["PTTL lasting", "POSITION"]);
            let fall = |at: usize| before.list()[at].int() - now.list()[at].int();
            fall(0) >= 300 && fall(1) == 0
        });
    }
    primary.ask("SET brief 1 PX 300");
    after(&mut primary, &mut backup, "EXISTS brief");
    wait_until("it is swept", || backup.ask("DBSIZE") == "1");
}

#[test]
fn the_primary_never_shows_a_key_past_its_deadline() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    for _ in 0..20 {
        primary.ask("SET k 1 PX 5");
        sleep(Duration::from_millis(7));
        assert_eq!(primary.ask("GET k"), "nil");
    }
}

/// The load reads an album's counters and its collections in one block, and compares them.
#[test]
fn no_block_on_a_backup_sees_half_a_transaction_under_the_viral_load() {
    let cluster = Cluster::start(3);
    let options = "--workload viral --albums 50 --rate 4000 --seconds 3 --backups 2 --json";
    let address = cluster.address(0);
    let args = ["bench", "load", &address].into_iter().chain(options.split(' '));
    let output = cli(&args.collect::<Vec<_>>()).success();
    let report: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert!(report["reads_per_second"].as_u64().unwrap() > 0, "{output}");
    cluster.admin("verify", &[]).success();
}

/// The primary puts off the commands on keys that are written often, as `hot` and `queue` are here.
#[test]
fn a_block_with_hot_keys_runs_as_if_in_order() {
    const ROUNDS: i64 = 300;
    let cluster = Cluster::start(2);
    let work = |mut client: Connection, name: usize| {
        let one_round = |round| {
            let (a, b) = (format!("a{name}:{round}"), format!("b{name}:{round}"));
            let replies = client.pipeline(&[
                "MULTI",
                "INCR hot",
                &format!("SET {a} 7"),
                "RPUSH queue x",
                &format!("INCR {a}"),
                &format!("LMOVE queue {b} LEFT LEFT"),
                &format!("RPUSH {b} y"),
                "DECRBY hot 0",
                &format!("LRANGE {b} 0 -1"),
                "EXEC",
            ]);
            let results = &replies.list()[9];
            let count = results.list()[0].int();
            assert_eq!(results.to_string(), format!("[{count} OK 1 8 x 2 {count} [x y]]"));
            count
        };
        (0..ROUNDS).map(one_round).collect::<Vec<_>>()
    };
    let mut counts: Vec<_> = scope(|scope| {
        let clients = (0..4).map(|name| (cluster.connect_primary(), name));
        let threads: Vec<_> =
            clients.map(|(client, name)| scope.spawn(move || work(client, name))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    counts.sort_unstable();
    assert!(counts.into_iter().eq(1..=4 * ROUNDS));
}

#[test]
fn a_score_that_stays_the_same_is_no_write_however_its_set_was_built() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect_primary();
    for members in [3, 300] {
        let add = (0..members).fold("ZADD old".to_owned(), |add, n| add + &format!(" {n} m{n}"));
        for build in ["RENAME old z", "COPY old z", "ZRANGESTORE z old 0 -1", "ZUNIONSTORE z 1 old"]
        {
            client.pipeline(&["DEL old z", &add, build, "WATCH z"]);
            let requests = ["ZADD z CH 1 m1", "ZINCRBY z 0 m2", "MULTI", "EXEC"];
            assert_eq!(client.pipeline(&requests), "[0 2 OK []]", "{build}");
        }
    }
}

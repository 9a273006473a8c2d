//! `abreast import --follow`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rand::prelude::*;
use rustix::process::Signal;

use crate::common::redis::Redis;
use crate::common::{Cluster, Connection, RaiseOnDrop, wait_until};
use crate::{Running, assert_has, assert_same, fill, import, source, write};

pub(crate) fn follow(redis: &Redis, cluster: &Cluster, options: &[&str]) -> Running {
    let address = cluster.address(cluster.backups()[0]);
    let mut import = Running::start(redis.url(), &address, &[&["--follow"], options].concat());
    import.wait_for_line("following");
    import
}

/// Waits until the cluster has saved all that this connection has written at the source.
#[track_caller]
pub(crate) fn wait_saved(client: &mut Connection) {
    assert_eq!(client.ask("WAIT 1 50000"), "1");
}

/// Writes whose result shows if one is repeated, lost or out of order.
fn write_at_random(client: &mut Connection, rng: &mut StdRng, may_flush: bool) {
    const SHAPES: &[&str] = &[
        "INCR n#",
        "APPEND t# #",
        "RPUSH l# # #;LMOVE l# l# LEFT RIGHT",
        "SADD s# # # #;SPOP s#;SUNIONSTORE s# s# s#",
        "ZINCRBY z# 1.# m#;ZPOPMIN z#",
        "HINCRBYFLOAT h# f# 0.#",
        "MULTI;INCR credit;DECR debit;EXEC",
        "EVAL redis.call('incr','credit')redis.call('decr','debit') 0",
        "XADD events MAXLEN ~ 500 * f #;XREADGROUP GROUP h c# STREAMS events >;XAUTOCLAIM events h c# 0 0 COUNT #",
        "SELECT #;INCR n#;RPUSH moved #;MOVE moved 1;SELECT 0",
        "MULTI;SELECT #;INCR n#;SELECT 0;INCR n#;EXEC",
        "SWAPDB 1 #",
        "SELECT #;FLUSHDB;SELECT 0",
        "INCR brief#;PEXPIRE brief# 1#;PERSIST brief#",
    ];
    let mut allowed = SHAPES.to_vec();
    allowed.retain(|shape| may_flush || !shape.contains("FLUSHDB"));
    let shapes = Vec::from_iter((0..20).map(|_| *allowed.choose(rng).unwrap())).join(";");
    let digit = |c| if c == '#' { rng.random_range('2'..='9') } else { c };
    write(client, String::from_iter(shapes.chars().map(digit)).split(';'));
}

#[test]
fn a_busy_source_is_copied_exactly_through_failovers_restarts_and_lost_links() {
    follow_through_faults(false);
}

/// This cannot replace the test above: its flushes would erase a wrong write in any database but 0.
#[test]
fn a_busy_source_that_flushes_often_is_copied_exactly_through_the_same_faults() {
    follow_through_faults(true);
}

#[test]
fn an_approximate_trim_with_a_limit_removes_what_it_removed_at_the_source() {
    let cluster = Cluster::start(2);
    let redis = source(&cluster, &[]);
    let (mut import, mut client) = (follow(&redis, &cluster, &[]), redis.connect());
    write(&mut client, ["XADD s * f v"].repeat(450));
    write(&mut client, ["XADD s MAXLEN ~ 1 LIMIT 100 * f v", "XTRIM s MAXLEN ~ 1 LIMIT 200"]);
    assert_has(&import.signal(Signal::INT).wait().success(), &["caught up"]);
    assert_eq!(cluster.connect_primary().ask("XLEN s"), "151");
    assert_same(&redis, &cluster);
}

fn follow_through_faults(flushes_often: bool) {
    let mut cluster = Cluster::start(3);
    let (redis, stop) =
        (source(&cluster, &["--repl-backlog-size", "512mb"]), AtomicBool::new(false));
    fill(&mut redis.connect());
    let mut import = std::thread::scope(|scope| {
        scope.spawn(|| {
            let (mut client, mut rng) = (redis.connect(), StdRng::seed_from_u64(1));
            while !stop.load(Relaxed) {
                write_at_random(&mut client, &mut rng, flushes_often);
                // This leaves a starved machine able to catch up.
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            write(&mut client, (2..=9).map(|n| format!("PERSIST brief{n}")));
        });
        let _stop = RaiseOnDrop(&stop);
        let mut import = follow(&redis, &cluster, &[]);
        for fault in 0..6 {
            // The fault falls into a burst of these.
            write(&mut redis.connect(), ["SELECT 2", "INCR n", "FLUSHDB", "SWAPDB 2 3"].repeat(50));
            match fault % 3 {
                0 => {
                    let primary = cluster.primary();
                    cluster.kill(primary);
                    cluster.primary();
                    cluster.start_all();
                }
                1 => {
                    drop(import);
                    import = Running::start(redis.url(), &cluster.address(0), &["--follow"]);
                    import.wait_for_line("Going on from offset");
                }
                _ => assert_eq!(redis.connect().ask("CLIENT KILL TYPE replica"), "1"),
            }
            let goal = redis.connect().ask("INCRBY credit 0").int() + 100;
            wait_until("the cluster has newer writes", || {
                let pair = cluster.connect_primary().ask("MGET credit debit").to_string();
                let pair = Vec::from_iter(
                    pair.trim_matches(['[', ']']).split(' ').flat_map(str::parse::<i64>),
                );
                assert_eq!(pair.iter().sum::<i64>(), 0, "a transaction was divided");
                pair.first() > Some(&goal)
            });
        }
        import
    });
    assert_has(&import.signal(Signal::INT).wait().success(), &["caught up"]);
    assert_same(&redis, &cluster);
}

#[test]
fn a_key_that_the_source_renewed_outlives_its_old_deadline_however_late_the_renewal_comes() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let (mut client, mut import) = (redis.connect(), follow(&redis, &cluster, &[]));
    let now_ms = |server: &mut Connection| server.ask("TIME").list()[0].int() * 1000;
    // On a slow machine the deadline may pass before the renewal. Then this allows more time.
    let deadline = (1..).map(|attempt| 2000 * attempt).find_map(|allowed| {
        let deadline = now_ms(&mut client) + allowed;
        import.signal(Signal::CONT);
        write(
            &mut client,
            ["DEL session", "RPUSH session a", &format!("PEXPIREAT session {deadline}")],
        );
        wait_saved(&mut client);
        import.signal(Signal::STOP);
        let replies = client.pipeline(&["RPUSH session b", "PEXPIREAT session 4000000000000"]);
        (replies == "[2 1]").then_some(deadline)
    });
    wait_until("the sweeper would have come", || Some(now_ms(&mut primary) - 1000) > deadline);
    assert_eq!(primary.ask("DBSIZE"), "1");
    wait_until("clients see it as expired", || {
        cluster.connect_backup().ask("EXISTS session") == "0"
    });
    import.signal(Signal::CONT);
    wait_saved(&mut client);
    assert_eq!(primary.ask("LRANGE session 0 -1"), "[a b]");

    // After the cut-over the cluster deletes expired keys by itself.
    write(&mut client, ["DEBUG SET-ACTIVE-EXPIRE 0", "SET brief 1 PX 1"]);
    import.signal(Signal::TERM).wait().success();
    wait_until("the key is deleted", || primary.ask("DBSIZE") == "1");

    // So another run cannot vouch for the renewals that it has missed.
    write(&mut client, ["EXPIRE session 5000"]);
    let complaint = follow(&redis, &cluster, &[]).signal(Signal::INT).wait().failure();
    assert_has(&complaint, &["\"session\"", "may have expired"]);
}

#[test]
fn reading_a_key_on_the_primary_as_it_expires_does_not_lose_its_renewal() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    let block = |commands: &str| format!("MULTI;IMPORT BEGIN name 0  0;{commands};EXEC");
    write(&mut primary, block("IMPORT CLAIM name;IMPORT HOLD name 600000").split(';'));
    for read in ["EXISTS session", "MULTI;EXISTS session;EXEC"].repeat(10) {
        write(&mut primary, block("SET session 1 PX 30").split(';'));
        while primary.pipeline(&Vec::from_iter(read.split(';'))).to_string().contains('1') {}
        write(&mut primary, block("PERSIST session").split(';'));
        assert_eq!(primary.ask("GET session"), "1", "{read}");
    }
}

/// The source's clients never pause, so the import falls behind unless it is the faster.
#[test]
fn a_source_that_writes_at_its_full_rate_is_caught_up_with() {
    const BURST: &str =
        "for i = 1, 500 do redis.call('RPUSH', 'r' .. i, redis.call('INCR', 'all')) end";
    let cluster = Cluster::start(2);
    let redis = source(&cluster, &[]);
    fill(&mut redis.connect());
    let mut import = follow(&redis, &cluster, &[]);
    std::thread::scope(|scope| {
        for (seed, mut client) in (0..4).map(|seed| (seed, redis.connect())) {
            scope.spawn(move || {
                let mut rng = StdRng::seed_from_u64(seed);
                for _ in 0..250 {
                    write_at_random(&mut client, &mut rng, false);
                    assert_eq!(client.queue_words(&["EVAL", BURST, "0"]).receive(), "nil");
                }
            });
        }
    });
    write(&mut redis.connect(), (2..=9).map(|n| format!("PERSIST brief{n}")));
    assert_has(&import.signal(Signal::INT).wait().success(), &["caught up"]);
    assert_same(&redis, &cluster);
}

#[test]
fn a_source_that_has_restarted_does_not_empty_the_cluster() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    write(&mut redis.connect(), ["SET old 1"]);
    let mut running = follow(&redis, &cluster, &["--flush"]);
    drop(redis);
    let redis = source(&cluster, &[]);
    write(&mut redis.connect(), ["SET new 1"]);
    assert_has(&running.wait().failure(), &["cannot go on", "--flush"]);
    assert_has(
        &import(redis.url(), &cluster, &["--follow"]).failure(),
        &["cannot go on", "--flush"],
    );
    assert_eq!(primary.ask("KEYS *"), "[old]");

    let mut running = follow(&redis, &cluster, &["--flush"]);
    assert_eq!(primary.ask("KEYS *"), "[new]");
    drop(redis);
    assert_has(&running.signal(Signal::INT).wait().failure(), &["lacks any later ones"]);
}

#[test]
fn a_flush_at_the_source_is_followed_only_if_the_cluster_has_no_keys_of_its_own() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let (mut client, mut import) = (redis.connect(), follow(&redis, &cluster, &[]));
    write(&mut client, ["SET a 1", "FLUSHALL", "SET b 1"]);
    wait_saved(&mut client);
    write(&mut client, ["FLUSHDB", "SET c 1"]);
    import.signal(Signal::INT).wait().success();
    assert_eq!(primary.ask("KEYS *"), "[c]");

    write(&mut primary, ["FLUSHALL", "SET ours 1"]);
    let mut import = follow(&redis, &cluster, &[]);
    write(&mut client, ["FLUSHALL"]);
    assert_has(&import.wait().failure(), &["FLUSHALL", "keys of its own"]);
    assert_eq!(primary.ask("EXISTS ours c"), "2");
}

#[test]
fn a_flush_at_the_source_spares_whatever_others_have_written_since_the_import_began() {
    let mut cluster = Cluster::start(3);
    let redis = source(&cluster, &[]);
    for (ours, theirs) in [
        ("HSET copied ours 1", "FLUSHDB"),
        ("EVAL redis.call('hset','copied','ours',1) 0", "SWAPDB 0 1"),
    ] {
        let mut client = redis.connect();
        write(&mut client, ["HSET copied theirs 1"]);
        let mut import = follow(&redis, &cluster, &["--flush"]);
        // None of these writes a key.
        cluster.connect_primary().pipeline(&[
            "HLEN copied",
            "PUBLISH news 1",
            "INCR copied",
            "DEL absent",
        ]);
        write(&mut client, ["FLUSHALL", "HSET copied theirs 2"]);
        wait_saved(&mut client);

        write(&mut cluster.connect_primary(), [ours]);
        cluster.kill(cluster.primary());
        cluster.primary();
        cluster.start_all();
        write(&mut client, [theirs]);
        assert_has(
            &import.signal(Signal::INT).wait().failure(),
            &[&theirs[..6], "others have written"],
        );
        assert_eq!(cluster.connect_primary().ask("HMGET copied ours theirs"), "[1 2]");
    }
}

#[test]
fn a_write_that_fails_is_named_and_is_not_forgotten_by_the_next_run() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    let (mut client, mut first) = (redis.connect(), follow(&redis, &cluster, &[]));
    write(&mut client, ["RPUSH queue job"]);
    wait_saved(&mut client);
    write(&mut primary, ["SET queue text"]);
    write(&mut client, ["RPUSH queue job", "INCR after"]);
    wait_saved(&mut client);

    let mut second = follow(&redis, &cluster, &[]);
    write(&mut client, ["INCR after"]);
    assert_has(&first.wait().failure(), &["RPUSH \"queue\" in database 0", "taken over"]);
    assert_has(&second.signal(Signal::INT).wait().failure(), &["at least 1 more writes"]);
    assert_eq!(primary.ask("GET after"), "2");
}

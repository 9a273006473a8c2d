//! Expiry on nodes whose wall clocks are wrong.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value as Json;

use crate::after;
use crate::common::{Cluster, RaiseOnDrop, Value, eventually, wait_until};
use crate::losses::{UNHEARD, confirm};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
/// Far more than any test takes, and far less than any clock is wrong by.
const SLACK: i64 = 600;

/// A cluster in which each node's wall clock can be set.
struct Skewed(Cluster);

impl Skewed {
    /// Starts a node for each error, which is in seconds.
    fn start(errors: &[i64]) -> Self {
        let mut this = Self(Cluster::create(errors.len()));
        crate::build_shim(&["wrong_clock.c", "idle_sweeper.c"], &this.path("shim.so"));
        for (node, error) in errors.iter().enumerate() {
            this.set(node, *error);
            this.start_node(node);
        }
        this.0.wait_ready();
        this
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.dir().join(name)
    }

    fn start_node(&mut self, node: usize) {
        let error = format!("error{node}");
        let variables =
            [("LD_PRELOAD", "shim.so"), ("CLOCK_ERROR", &error), ("IDLE_SWEEPER", "idle")];
        let variables =
            variables.map(|(name, file)| (name.into(), self.path(file).display().to_string()));
        self.0.environment = variables.into();
        self.0.start_node(node);
        self.0.environment.clear();
    }

    fn restart_all(&mut self) {
        let nodes = self.0.running();
        nodes.iter().for_each(|&node| self.0.kill(node));
        nodes.iter().for_each(|&node| self.start_node(node));
        self.0.wait_ready();
    }

    fn set(&self, node: usize, error: i64) {
        std::os::unix::fs::symlink(error.to_string(), self.path("error.new")).unwrap();
        std::fs::rename(self.path("error.new"), self.path(&format!("error{node}"))).unwrap();
    }

    fn status(&self) -> Json {
        serde_json::from_str(&self.0.admin("status", &["--json"]).success()).unwrap()
    }

    /// Returns the first `abreast status` that shows these skews, in seconds.
    #[track_caller]
    fn await_skews(&self, expected: &[i64]) -> Json {
        let shows_all = |status: &Json| {
            expected.iter().enumerate().all(|(node, expected)| {
                let skew = status["members"][node]["clock_skew_ms"].as_i64();
                skew.is_some_and(|skew| (skew - expected * 1000).abs() < 1000)
            })
        };
        eventually(&format!("the skews are {expected:?}"), || Some(self.status()).filter(shows_all))
    }

    /// Sets right three clocks that are a day ahead, upon which `status` advises a reset.
    #[track_caller]
    fn leave_cluster_a_day_ahead(&self) {
        self.await_skews(&[0; 3]);
        (0..3).for_each(|node| self.set(node, 0));
        let status = self.await_skews(&[-DAY; 3]);
        assert!(status["troubles"].to_string().contains("abreast reset-clock"), "{status}");
    }

    fn switch_to(&self, node: usize) {
        self.0.wait_acquainted();
        self.0.admin("switchover", &["--to", &format!("n{node}")]).success();
        self.0.wait_ready();
    }

    /// On every node, a lock expires and a deadline an hour from now is an hour away.
    #[track_caller]
    fn check_expiry(&self) {
        let (mut primary, deadline) = (self.0.connect_primary(), true_time() + HOUR);
        crate::write(&mut primary, &["SET", "lock", "v", "PX", "200"]);
        crate::write(&mut primary, &["SET", "login", "v", "EXAT", &deadline.to_string()]);
        for node in self.0.running() {
            let node = &mut self.0.connect(node);
            assert_near(after(&mut primary, node, "TTL login").int(), HOUR);
            assert_eq!(after(&mut primary, node, "EXPIRETIME login").int(), deadline);
            assert_near(node.ask("TIME").list()[0].int(), true_time());
            wait_until("the lock expires", || node.ask("EXISTS lock") == "0");
        }
    }

    /// Whatever would set a deadline or read the time is refused whole, and other writes go on.
    #[track_caller]
    fn check_refusals(&self) {
        let mut primary = self.0.connect_primary();
        crate::write(&mut primary, &["SET", "plain", "old"]);
        let at = format!("EXPIREAT plain {}", true_time() + 7 * DAY);
        for write in ["SET lock v NX EX 10", "SETEX lock 10 v", "GETEX plain PX 500", &at] {
            let refusal = primary.ask(write).to_string();
            assert!(refusal.contains("TRYAGAIN the nodes' clocks disagree"), "{write}: {refusal}");
        }
        let block = ["MULTI", "SET plain new", "EXPIRE plain 10", "EXEC"].map(String::from);
        assert_eq!(primary.pipeline(&block).list()[3].code(), "TRYAGAIN");
        assert_eq!(primary.ask("GET plain"), "old");
        assert_eq!(primary.ask("TTL plain").int(), -1);
        assert_eq!(primary.ask("EXISTS lock"), "0");

        let fill = ["DEL jobs", "XADD jobs 1-1 a b", "XGROUP CREATE jobs g 0"];
        assert_eq!(primary.pipeline(&fill).list()[2], "OK");
        for request in [
            "XADD jobs * a b",
            "XREADGROUP GROUP g c STREAMS jobs >",
            "XREADGROUP GROUP g c STREAMS jobs 0",
            "XGROUP CREATECONSUMER jobs g c",
            "XCLAIM jobs g c 0 1-1 FORCE",
            "XAUTOCLAIM jobs g c 1000 0",
            "XPENDING jobs g - + 1",
            "XINFO CONSUMERS jobs g",
            "EVAL return(redis.call('time')) 0",
        ] {
            let refusal = primary.ask(request).to_string();
            assert!(
                refusal.contains("TRYAGAIN the nodes' clocks disagree"),
                "{request}: {refusal}"
            );
        }
    }

    #[track_caller]
    fn await_deadlines(&self) {
        let mut primary = self.0.connect_primary();
        wait_until("deadlines are taken", || primary.ask("EXPIREAT nothing 1") == "0");
    }

    fn on_every_node(&self, request: &str) -> Vec<i64> {
        let ask = |node| {
            let mut node = self.0.connect(node);
            eventually("it answers", || Some(node.ask(request)).filter(|r| r.code().is_empty()))
        };
        self.0.running().into_iter().map(|node| ask(node).int()).collect()
    }
}

fn true_time() -> i64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

#[track_caller]
fn assert_near(seconds: i64, expected: i64) {
    assert!((seconds - expected).abs() < SLACK, "{seconds} and not about {expected}");
}

/// The first node's clock steps while it is primary, and stays wrong through an election.
fn survives_one_wrong_clock(size: usize, error: i64) {
    let cluster = Skewed::start(&vec![0; size]);
    let wrong = cluster.0.primary();
    assert_eq!(cluster.0.connect(wrong).ask(&format!("SET session v EX {HOUR}")), "OK");
    cluster.set(wrong, error);
    let skews: Vec<i64> = (0..size).map(|node| if node == wrong { error } else { 0 }).collect();
    cluster.await_skews(&skews);
    assert!(
        cluster.0.admin("status", &[]).success().contains(&format!("the clock of n{wrong} is"))
    );
    assert!(cluster.0.admin("reset-clock", &[]).success().starts_with("Nothing was done"));
    cluster.check_expiry();

    cluster.switch_to((wrong + 1) % size);
    cluster.check_expiry();

    let mut cluster = cluster;
    cluster.0.kill(wrong);
    cluster.start_node(wrong);
    cluster.0.wait_ready();
    if cluster.0.primary() != wrong {
        cluster.switch_to(wrong);
    }
    cluster.check_expiry();

    cluster.set(wrong, 0);
    cluster.await_skews(&vec![0; size]);
    cluster.check_expiry();
    cluster.on_every_node("TTL session").into_iter().for_each(|ttl| assert_near(ttl, HOUR));
}

/// To a node, a step of its time of day is all that shows of a pause. With its only peer stopped, it
/// has no way to learn that there was none.
#[test]
fn after_its_time_of_day_has_jumped_a_node_serves_nothing_until_it_hears_from_another() {
    let mut cluster = Skewed::start(&[0, 0]);
    for node in [1, 0] {
        let mut reader = cluster.0.connect(node);
        wait_until("it serves", || reader.ask("EXISTS k") == "0");
        cluster.0.pause(1 - node);
        cluster.set(node, 6);
        assert_eq!(reader.ask("EXISTS k").code(), "MASTERDOWN");
        cluster.0.resume(1 - node);
        wait_until("it serves again", || reader.ask("EXISTS k") == "0");
    }
}

/// Each step looks like a pause, so this primary is hardly ever sure of its lease.
#[test]
fn a_primary_whose_time_of_day_keeps_jumping_hands_over() {
    let (cluster, done) = (Skewed::start(&[0, 0, 0]), AtomicBool::new(false));
    cluster.switch_to(1);
    std::thread::scope(|scope| {
        let _done = RaiseOnDrop(&done);
        scope.spawn(|| {
            for error in (1..).take_while(|_| !done.load(Ordering::Relaxed)) {
                cluster.set(1, error);
                sleep(Duration::from_millis(5));
            }
        });
        let takes_writes =
            |node| cluster.0.connect(node).try_ask("SET k v").is_ok_and(|r| r == "OK");
        wait_until("another node takes writes", || takes_writes(0) || takes_writes(2));
    });
}

#[test]
fn one_clock_of_three_is_ahead() {
    survives_one_wrong_clock(3, DAY);
}

#[test]
fn one_clock_of_three_is_behind() {
    survives_one_wrong_clock(3, -DAY);
}

#[test]
fn one_clock_of_two_is_ahead() {
    survives_one_wrong_clock(2, DAY);
}

#[test]
fn one_clock_of_two_is_behind() {
    survives_one_wrong_clock(2, -DAY);
}

#[test]
fn a_cluster_starts_with_a_wrong_clock_on_its_first_primary() {
    for errors in [[DAY, 0, 0], [-DAY, 0, 0]] {
        let mut cluster = Skewed::start(&errors);
        cluster.await_skews(&errors);
        cluster.check_expiry();
        cluster.restart_all();
        cluster.check_expiry();
    }
}

/// Neither can know which is right: to them, `[DAY, 0]` looks like `[0, -DAY]` a day later.
#[test]
fn two_nodes_that_start_in_disagreement_refuse_deadlines_until_a_clock_is_mended() {
    let mut cluster = Skewed::start(&[DAY, 0]);
    cluster.await_skews(&[DAY, 0]);
    cluster.check_refusals();
    cluster.restart_all();
    cluster.check_refusals();
    cluster.set(0, 0);
    cluster.await_skews(&[0, 0]);
    cluster.await_deadlines();
    cluster.check_expiry();
}

/// A time to live would last longer by that second, which is within 5% only of a long one.
#[test]
fn two_nodes_that_start_a_second_apart_refuse_only_short_times_to_live() {
    let cluster = Skewed::start(&[1, 0]);
    let mut primary = cluster.0.connect_primary();
    let at = format!("SET login v EXAT {}", true_time() + HOUR);
    assert_eq!(primary.ask(&at), "OK");
    assert_eq!(primary.ask("SET session v EX 60"), "OK");
    wait_until("status says why", || {
        cluster.status()["troubles"].to_string().contains("no third node can outvote")
    });
    // The peer's clock is known only to within a round trip, which a stall can make long.
    wait_until("a lock is refused", || primary.ask("SET lock v PX 200").code() == "TRYAGAIN");
    let block = ["MULTI", "SET plain v", "SET session v PX 200", &at, "EXEC"].map(String::from);
    wait_until("a block is refused", || {
        primary.ask("DEL plain");
        primary.pipeline(&block).list()[4].code() == "TRYAGAIN"
    });
    assert_eq!(primary.ask("EXISTS plain"), "0");

    cluster.set(0, 0);
    wait_until("a lock is taken", || primary.ask("SET lock v PX 200") == "OK");
    cluster.check_expiry();
}

#[test]
fn no_lock_ends_early_when_a_third_node_settles_the_time() {
    let mut cluster = Skewed::start(&[0, 0, 0]);
    cluster.0.kill(2);
    wait_until("the sync set shrinks", || cluster.status()["members"][2]["in_sync_set"] == false);
    // An outage of an hour, which the second node's clock misses.
    (0..2).for_each(|node| cluster.0.kill(node));
    [0, 2].into_iter().for_each(|node| cluster.set(node, HOUR));
    (0..2).for_each(|node| cluster.start_node(node));
    confirm(&cluster.0, 0, UNHEARD);
    cluster.check_refusals();

    cluster.start_node(2);
    let (mut primary, lock) = (cluster.0.connect_primary(), format!("SET lock v NX EX {SLACK}"));
    wait_until("the lock is granted", || primary.ask(&lock) == "OK");
    cluster.await_skews(&[0, -HOUR, 0]);
    assert_eq!(primary.ask("EXISTS lock"), "1");
}

#[test]
fn no_node_shows_a_key_that_may_have_expired_while_two_restarted_nodes_disagree() {
    let mut cluster = Skewed::start(&[0, 0]);
    let mut primary = cluster.0.connect_primary();
    crate::write(&mut primary, &["SET", "plain", "v"]);
    crate::write(&mut primary, &["SET", "week", "v", "EX", &(7 * DAY).to_string()]);
    crate::write(&mut primary, &["SET", "due", "1", "EX", &SLACK.to_string()]);
    // An outage of an hour, which the second node's clock misses.
    (0..2).for_each(|node| cluster.0.kill(node));
    cluster.set(0, HOUR);
    (0..2).for_each(|node| cluster.start_node(node));

    let check_refused = |node: usize, request: &str| {
        let mut node = cluster.0.connect(node);
        let is_serving = |reply: &Value| !["LOADING", "MASTERDOWN"].contains(&reply.code());
        let reply = eventually("it serves", || Some(node.ask(request)).filter(is_serving));
        assert!(reply.to_string().contains("the nodes' clocks disagree"), "{request}: {reply}");
    };
    for read in ["GET due", "MGET plain due", "WATCH due", "KEYS *", "SCAN 0", "TTL week"] {
        (0..2).for_each(|node| check_refused(node, read));
    }
    for write in ["INCR due", "PERSIST due", "SETNX due 2", "RENAME due other"] {
        check_refused(cluster.0.primary(), write);
    }
    assert_eq!(cluster.on_every_node("EXISTS plain week"), [2, 2]);
    assert_eq!(cluster.on_every_node("TTL plain"), [-1, -1]);
    assert_eq!(cluster.0.connect_primary().ask("APPEND week v"), "2");

    // Whenever a node answers again, the key is gone.
    cluster.set(1, HOUR);
    assert_eq!(cluster.on_every_node("EXISTS due"), [0, 0]);
    cluster.on_every_node("TTL week").into_iter().for_each(|ttl| assert_near(ttl, 7 * DAY - HOUR));
}

#[test]
fn a_key_expires_while_every_node_is_down() {
    let mut cluster = Skewed::start(&[0, 0]);
    cluster.set(1, DAY);
    assert_eq!(cluster.0.connect_primary().ask("SET lock v PX 3000"), "OK");
    (0..2).for_each(|node| cluster.0.kill(node));
    sleep(Duration::from_secs(3));
    (0..2).for_each(|node| cluster.start_node(node));
    assert_eq!(cluster.0.connect_primary().ask("EXISTS lock"), "0");
}

#[test]
fn after_every_clock_was_ahead_a_reset_revives_no_key() {
    reset_the_clock(false);
}

#[test]
fn a_reset_revives_no_key_that_has_yet_to_be_swept() {
    reset_the_clock(true);
}

fn reset_the_clock(is_sweeper_idle: bool) {
    let mut cluster = Skewed::start(&[0, 0, 0]);
    if is_sweeper_idle {
        std::fs::write(cluster.path("idle"), "").unwrap();
    }
    let mut primary = cluster.0.connect_primary();
    let keys: Vec<String> = (0..100_000).map(|key| format!("k{key}")).collect();
    for keys in keys.chunks(1000) {
        primary.pipeline(&keys.iter().map(|k| format!("SET {k} v EX {HOUR}")).collect::<Vec<_>>());
    }
    assert_eq!(primary.ask(&format!("SET week v EX {}", 7 * DAY)), "OK");
    (0..3).for_each(|node| cluster.set(node, DAY));
    wait_until("the cluster follows", || primary.ask("TTL week").int() <= 6 * DAY);
    cluster.leave_cluster_a_day_ahead();
    assert!(cluster.0.admin("status", &[]).success().contains("abreast reset-clock"));
    assert_eq!(primary.ask("SET lock v PX 200"), "OK");
    wait_until("expiry goes on", || primary.ask("EXISTS lock") == "0");

    assert!(cluster.0.admin("reset-clock", &[]).success().contains("is back"));
    let exists = format!("EXISTS {}", keys.join(" "));
    let check = |cluster: &Skewed| {
        cluster.check_expiry();
        assert!(cluster.on_every_node(&exists).iter().all(|count| *count == 0));
        let are_stored = || cluster.on_every_node("DBSIZE").iter().all(|count| *count > 100_000);
        assert!(!is_sweeper_idle || are_stored());
        cluster.on_every_node("TTL week").into_iter().for_each(|ttl| assert_near(ttl, 6 * DAY));
    };
    check(&cluster);
    cluster.await_skews(&[0; 3]);
    let old = cluster.0.primary();
    cluster.0.kill(old);
    check(&cluster);
    cluster.start_node(old);
    cluster.0.wait_ready();
    cluster.0.admin("verify", &[]).success();
    cluster.restart_all();
    check(&cluster);
}

#[test]
fn pending_entries_go_on_ageing_through_a_reset() {
    let cluster = Skewed::start(&[0, 0, 0]);
    let mut primary = cluster.0.connect_primary();
    (0..3).for_each(|node| cluster.set(node, DAY));
    wait_until("the cluster follows", || {
        let id = crate::write(&mut primary, &["XADD", "other", "*", "a", "b"]).to_string();
        id.split('-').next().unwrap().parse::<i64>().is_ok_and(|ms| ms / 1000 > true_time() + HOUR)
    });
    cluster.leave_cluster_a_day_ahead();
    let mut ask = |request: &str| crate::write(&mut primary, &Vec::from_iter(request.split(' ')));
    ask("XGROUP CREATE jobs g 0 MKSTREAM");
    (1..=3).for_each(|id| _ = ask(&format!("XADD jobs {id} a b")));
    ask(&format!("XCLAIM jobs g c 0 1 FORCE IDLE {}", HOUR * 1000));

    assert!(cluster.0.admin("reset-clock", &[]).success().contains("is back"));
    cluster.await_skews(&[0; 3]);
    ask(&format!("XCLAIM jobs g c 0 2 FORCE TIME {}", (true_time() - 2 * HOUR) * 1000));
    ask("XCLAIM jobs g c 0 3 FORCE");
    let dump = ask("DUMP jobs");
    crate::write(&mut cluster.0.connect_primary(), &[b"RESTORE", &b"copy"[..], b"0", dump.bytes()]);
    for key in ["jobs", "copy"] {
        let (idle, full) =
            (ask(&format!("XPENDING {key} g - + 3")), ask(&format!("XINFO STREAM {key} FULL")));
        let group = full.list().last().unwrap().list()[0].list();
        let dated = group.iter().skip_while(|field| **field != "pending").nth(1).unwrap();
        for (nth, age) in [HOUR, 2 * HOUR, 0].into_iter().enumerate() {
            assert_near(idle.list()[nth].list()[2].int() / 1000, age);
            assert_near(dated.list()[nth].list()[2].int() / 1000, true_time() - age);
        }
    }
    assert_eq!(
        ask(&format!("XAUTOCLAIM jobs g d {} 0 JUSTID", SLACK * 1000)),
        "[0-0 [1-0 2-0] []]"
    );
    cluster.0.admin("verify", &[]).success();
}

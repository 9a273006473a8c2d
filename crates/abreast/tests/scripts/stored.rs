//! Scripts and libraries as data: each request sees them as of its own position.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::cluster::after;
use crate::common::{Cluster, Connection, Value};

fn sha(node: &mut Connection, script: &str) -> String {
    node.queue_words(&["EVAL", "return redis.sha1hex(ARGV[1])", "0", script]).receive().to_string()
}

fn load(node: &mut Connection, script: &str) -> String {
    node.queue_words(&["SCRIPT", "LOAD", script]).receive().to_string()
}

fn block(node: &mut Connection, commands: &[&[&str]]) -> Value {
    assert_eq!(node.ask("MULTI"), "OK");
    for command in commands {
        assert_eq!(node.queue_words(command).receive(), "QUEUED");
    }
    node.ask("EXEC")
}

#[test]
fn a_block_that_starts_again_or_is_refused_has_not_changed_the_cache() {
    const INCR: &str = "return redis.call('incr', 'n')";
    let cluster = Cluster::start(2);
    let (primary, backup) = (&mut cluster.connect_primary(), &mut cluster.connect_backup());
    let (incr, seven) = (&sha(primary, INCR), &sha(primary, "return 7"));
    let exists = |sha| ["SCRIPT", "EXISTS", sha];

    assert_eq!(
        block(primary, &[&exists(incr), &["EVAL", INCR, "0"], &exists(incr)]),
        "[[0] 1 [1]]"
    );
    let flush: [&[&str]; 4] =
        [&["EVALSHA", incr, "0"], &["SCRIPT", "FLUSH"], &exists(incr), &["KEYS", "*"]];
    assert_eq!(block(primary, &flush), "[2 OK [0] [n]]");

    assert_eq!(after(primary, backup, &["EVAL", "return 7", "0"]), "7");
    assert_eq!(block(backup, &[&["SCRIPT", "FLUSH"], &["EVAL", INCR, "0"]]).code(), "READONLY");
    assert_eq!(after(primary, backup, &["SCRIPT", "EXISTS", seven, incr]), "[1 0]");
}

#[test]
fn a_script_that_was_flushed_is_not_back_after_a_failover() {
    let mut cluster = Cluster::start(3);
    let primary = &mut cluster.connect_primary();
    let call = ["EVALSHA", &load(primary, "return 7"), "0"];
    (0..3).for_each(|node| assert_eq!(after(primary, &mut cluster.connect(node), &call), "7"));
    assert_eq!(primary.pipeline(&["SCRIPT FLUSH", "FLUSHALL"]), "[OK OK]");

    cluster.kill(cluster.primary());
    let primary = &mut cluster.connect_primary();
    assert_eq!(primary.queue_words(&call).receive().code(), "NOSCRIPT");
    assert_eq!(primary.queue_words(&["EVAL", "return 7", "0"]).receive(), "7");
    assert_eq!(primary.queue_words(&call).receive(), "7");
}

#[test]
fn scripts_make_way_in_the_order_of_their_last_loads() {
    let cluster = Cluster::start(2);
    let (primary, backup) = (&mut cluster.connect_primary(), &mut cluster.connect_backup());
    // Three fit.
    let script = |name: char| format!("return '{name}'{}", " ".repeat(5 << 19));
    for (loads, kept) in
        [("abcad", "[1 0 1 1 0]"), ("abcbcbade", "[1 0 0 1 1]"), ("abacde", "[0 0 1 1 1]")]
    {
        assert_eq!(
            [primary.ask("SCRIPT FLUSH"), after(primary, backup, &["SCRIPT", "FLUSH"])],
            ["OK", "OK"]
        );
        loads.chars().for_each(|name| drop(load(primary, &script(name))));
        let shas = ['a', 'b', 'c', 'd', 'e'].map(|name| sha(primary, &script(name)));
        let exists = [&["SCRIPT", "EXISTS"][..], &shas.each_ref().map(String::as_str)].concat();
        assert_eq!(after(primary, backup, &exists), kept, "{loads}");
    }
}

#[test]
fn no_call_runs_a_library_on_data_that_came_with_its_successor() {
    let cluster = Cluster::start(2);
    let admin = &mut cluster.connect_primary();
    let mut deploy = |version: u32| {
        let library = format!(
            "#!lua name=lib\nredis.register_function('lag', function(_, args)
                for _ = 1, args[1] do end
                redis.call('incr', 'calls')
                return redis.call('get', 'version') - {version}
            end)"
        );
        let set = ["SET", "version", &version.to_string()];
        assert_eq!(block(admin, &[&["FUNCTION", "LOAD", "REPLACE", &library], &set]), "[lib OK]");
    };
    deploy(0);
    for (steps, calls) in [(1000, 500), (10_000_000, 3)] {
        let (mut caller, is_done) = (cluster.connect_primary(), AtomicBool::new(false));
        let replies = std::thread::scope(|threads| {
            threads.spawn(|| (1..).take_while(|_| !is_done.load(SeqCst)).for_each(&mut deploy));
            let replies =
                Vec::from_iter((0..calls).map(|_| caller.ask(&format!("FCALL lag 0 {steps}"))));
            is_done.store(true, SeqCst);
            replies
        });
        replies.into_iter().for_each(|reply| assert_eq!(reply, "0"));
    }
}

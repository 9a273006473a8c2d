//! Texts that the primary has coded come back exactly, wherever their data goes.

use std::fs;
use std::process::Command;

use rand::prelude::*;
use rustix::process::Signal;

use crate::common::{Cluster, Connection, cli, run, wait_until};
use crate::log_archive::Archive;
use crate::rolling_upgrade::{builds, cluster_of, restart_as};
use crate::{after, write};

const LEARNT: &str = "learnt a vocabulary";

/// A text in one of many languages, which share no word.
fn text(language: char, seed: u64) -> String {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let word = |_| format!("{language}word{}", 300_f64.powf(rng.random()) as u32);
    Vec::from_iter((0..40).map(word)).join(" ")
}

/// Writes some more than a sample of texts.
fn write_many(primary: &mut Connection, language: char) {
    for round in 0..600 {
        let pairs = (0..30).flat_map(|key| [key.to_string(), text(language, round * 30 + key)]);
        primary.queue_words(&Vec::from_iter(["MSET".into()].into_iter().chain(pairs)));
    }
    // Only their words matter, so it does no harm if an overloaded primary refuses some.
    (0..600).for_each(|_| drop(primary.receive()));
}

fn learn(cluster: &Cluster, language: char) {
    let (node, mut primary) = (cluster.primary(), cluster.connect_primary());
    let before = cluster.log(node).matches(LEARNT).count();
    wait_until("it learns the language", || {
        write_many(&mut primary, language);
        cluster.log(node).matches(LEARNT).count() > before
    });
}

/// Whether a node's log has the start of `text` as it is. A record that comes alone is not packed.
fn is_logged_plain(cluster: &Cluster, node: usize, text: &str) -> bool {
    let log = cluster.node_dir(node).join("log");
    run(Command::new("grep").args(["-rqaF", &text[..100]]).arg(log)).status.success()
}

/// The seeds of [`write_some`]'s texts, which no other has.
fn own_text(language: char, number: u64) -> String {
    text(language, u64::MAX - number)
}

/// Writes a text in each way that has it coded, and checks that none is in the log as it is.
fn write_some(cluster: &Cluster, language: char, primary: &mut Connection) {
    let ([a, b, c, d, e], key) =
        ([0, 1, 2, 3, 4].map(|it| own_text(language, it)), |name| format!("{language}:{name}"));
    write(primary, &["SET", &key("string"), &a, "EX", "5000"]);
    write(primary, &["HSET", &key("hash"), "n", "1", "b", &b, "c", &c]);
    write(primary, &["HINCRBY", &key("hash"), "n", "1"]);
    write(primary, &["COPY", &key("hash"), &key("copy")]);
    write(primary, &["PERSIST", &key("string")]);
    write(primary, &["EVAL", "redis.call('SET', KEYS[1], ARGV[1])", "1", &key("script"), &d]);
    assert_eq!(primary.ask("MULTI"), "OK");
    write(primary, &["SETNX", &key("block"), &e]);
    assert_eq!(primary.ask("EXEC"), "[1]");
    for text in [a, b, c, d, e] {
        assert!(!is_logged_plain(cluster, cluster.primary(), &text), "{text}");
    }
}

#[track_caller]
fn all_have(cluster: &Cluster, language: char) {
    let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|it| own_text(language, it));
    for node in cluster.running() {
        let (primary, node) = (&mut cluster.connect_primary(), &mut cluster.connect(node));
        let mut ask = |request: &str| {
            after(primary, node, &request.replace('@', &format!("{language}:"))).to_string()
        };
        assert_eq!(ask("MGET @string @script @block"), format!("[{a} {d} {e}]"));
        assert_eq!(ask("STRLEN @string"), a.len().to_string());
        assert_eq!(ask("GETRANGE @string 50 99"), a[50..100]);
        assert_eq!(ask("HGETALL @hash"), format!("[n 2 b {b} c {c}]"));
        assert_eq!([ask("HGET @copy c"), ask("HLEN @copy")], [c.clone(), "3".into()]);
    }
}

#[test]
fn coded_texts_survive_a_failover_a_rebuild_and_the_loss_of_every_process() {
    let mut cluster = Cluster::start(3);
    learn(&cluster, 'a');
    write_some(&cluster, 'a', &mut cluster.connect_primary());
    all_have(&cluster, 'a');
    cluster.kill(cluster.primary());
    // The next primary has its vocabulary from the log.
    write(&mut cluster.connect_primary(), &["SET", "next", &own_text('a', 9)]);
    assert!(!is_logged_plain(&cluster, cluster.primary(), &own_text('a', 9)));
    cluster.start_all();
    // The first vocabulary is then in the checkpoint, and the second may be in the log alone.
    cluster.admin("verify", &[]).success();
    learn(&cluster, 'b');
    write_some(&cluster, 'b', &mut cluster.connect_primary());
    (0..3).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.node_dir(2)).unwrap();
    cluster.start_all();
    "ab".chars().for_each(|language| all_have(&cluster, language));
    cluster.admin("verify", &[]).success();
}

#[test]
fn commands_that_change_a_coded_text_see_its_plain_bytes() {
    let cluster = Cluster::start(2);
    learn(&cluster, 'a');
    let (primary, text) = (&mut cluster.connect_primary(), own_text('a', 0));
    let long_name = "k".repeat(300);
    for (change, key, expected) in [
        ("APPEND k !".into(), "k", format!("{text}!")),
        ("SETRANGE k 0 xy".into(), "k", format!("xy{}", &text[2..])),
        ("GETEX k EX 5000".into(), "k", text.clone()),
        ("RENAME k other".into(), "other", text.clone()),
        (format!("RENAME k {long_name}"), &long_name, text.clone()),
    ] {
        write(primary, &["SET", "k", &text]);
        write(primary, &Vec::from_iter(change.split(' ')));
        assert_eq!(primary.ask(&format!("GET {key}")), &*expected, "{change}");
    }
    write(primary, &["HSET", "hash", "text", &text]);
    let dump = primary.ask("DUMP hash");
    write(primary, &[b"RESTORE", &b"restored"[..], b"0", dump.bytes()]);
    (0..40).for_each(|field| drop(write(primary, &["HSET", "hash", &field.to_string(), "1"])));
    assert_eq!(primary.ask("OBJECT ENCODING hash"), "hashtable");
    for key in ["hash", "restored"] {
        assert_eq!(primary.ask(&format!("HGET {key} text")), &*text);
    }
}

#[test]
fn archives_exports_and_the_change_feed_have_coded_texts_on_both_sides_of_a_flush() {
    let cluster = Cluster::start(2);
    let (mut archive, primary) = (Archive::following(&cluster, 1), &mut cluster.connect_primary());
    let start = primary.ask("CHANGES $").list()[0].int();
    learn(&cluster, 'a');
    write_some(&cluster, 'a', primary);
    let (before_flush, file) = (primary.ask("POSITION"), cluster.dir().join("export.rdb"));
    let changes = primary.ask(&format!("CHANGES {start} COUNT 1000000 MATCH *[^0-9]"));
    let records = changes.list()[1].list().len();
    assert_eq!(records, 7, "only clients' keys are listed: {changes}");
    cli(&["export", &cluster.address(1), file.to_str().unwrap()]).success();

    write(primary, &["FLUSHALL"]);
    learn(&cluster, 'b');
    write_some(&cluster, 'b', primary);
    all_have(&cluster, 'b');
    archive.wait_for(primary.ask("POSITION").int());
    archive.end(Some(Signal::TERM));
    for (options, language) in [(&["--until", &before_flush.to_string()][..], 'a'), (&[], 'b')] {
        let (mut restored, finished) = archive.restore(options);
        finished.success();
        restored.start_all();
        all_have(&restored, language);
    }
    let other = Cluster::start(2);
    cli(&["import", file.to_str().unwrap(), &other.address(other.primary())]).success();
    all_have(&other, 'a');
}

#[test]
fn no_text_is_coded_until_an_upgrade_is_finished() {
    let (old, new) = builds();
    let mut cluster = cluster_of(&old);
    (0..2).for_each(|node| restart_as(&mut cluster, node, &new));
    if cluster.primary() == 2 {
        cluster.admin("switchover", &["--to", "n0"]).success();
    }
    let (mut primary, text) = (cluster.connect_primary(), own_text('a', 9));
    (0..4).for_each(|_| write_many(&mut primary, 'a'));
    cluster.admin("verify", &[]).success();
    write(&mut primary, &["SET", "plain", &text]);
    assert_eq!(after(&mut primary, &mut cluster.connect(2), "GET plain"), &*text);
    assert!(!cluster.log(cluster.primary()).contains(LEARNT));

    restart_as(&mut cluster, 2, &new);
    cluster.admin("finish-upgrade", &[]).success();
    learn(&cluster, 'a');
    write_some(&cluster, 'a', &mut cluster.connect_primary());
    all_have(&cluster, 'a');
    assert_eq!(cluster.connect_primary().ask("GET plain"), &*text);
}

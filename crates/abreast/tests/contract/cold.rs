//! Pipelines on data that is on the disk alone.

use std::fs::{self, File};

use rustix::fs::{Advice, fadvise};

use crate::common::{Cluster, Connection};
use crate::{after, noise, write};

const ALBUMS: u64 = 600;
const LIKES: u64 = 40;

/// Where the folder is on a disk, reads then wait for it.
fn empty_the_page_cache(cluster: &Cluster, node: usize) {
    for entry in fs::read_dir(cluster.node_dir(node).join("store")).unwrap() {
        if let Ok(file) = File::open(entry.unwrap().path()) {
            fadvise(file, 0, None, Advice::DontNeed).unwrap();
        }
    }
}

/// Sends every request before it reads any reply. Blocks' replies to `MULTI` and so on are skipped.
fn expect(node: &mut Connection, script: impl Iterator<Item = (String, Option<String>)>) {
    let script: Vec<_> = script.collect();
    script.iter().for_each(|(request, _)| _ = node.queue(request));
    for (request, expected) in script {
        let reply = node.receive();
        assert!(expected.is_none_or(|expected| reply == &*expected), "{request}: {reply}");
    }
}

#[test]
fn a_pipeline_that_is_read_ahead_takes_effect_once_and_in_order() {
    let mut cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    for album in 0..ALBUMS {
        let likes: Vec<_> = (0..LIKES).map(|user| user.to_string()).collect();
        primary.ask(&format!("SADD likes:{album} {}", likes.join(" ")));
        primary.ask(&format!("MSET count:{album} {LIKES} title:{album} t{album}"));
        // So that no two albums share a block.
        write(
            &mut primary,
            &[b"SET".into(), format!("photo:{album}").into(), noise(album, 20_000)],
        );
    }
    cluster.admin("verify", &[]).success();
    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_all();
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    (0..2).for_each(|node| empty_the_page_cache(&cluster, node));

    let likes = (0..ALBUMS).flat_map(|album| {
        [
            ("MULTI".into(), None),
            (format!("SADD likes:{album} 7 new"), None),
            (format!("INCR count:{album}"), None),
            ("EXEC".into(), Some(format!("[1 {}]", LIKES + 1))),
            (format!("SREM likes:{album} 8 absent"), Some("1".into())),
        ]
    });
    expect(&mut primary, likes);
    after(&mut primary, &mut backup, "DBSIZE");
    let reads = (0..ALBUMS).flat_map(|album| {
        [
            (format!("SMISMEMBER likes:{album} 7 8 new absent"), Some("[1 0 1 0]".into())),
            (
                format!("MGET title:{album} count:{album}"),
                Some(format!("[t{album} {}]", LIKES + 1)),
            ),
        ]
    });
    expect(&mut backup, reads);
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_script_cannot_catch_the_miss_that_starts_it_again() {
    let mut cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    for photo in 0..100 {
        write(
            &mut primary,
            &[b"SET".into(), format!("photo:{photo}").into(), noise(photo, 20_000)],
        );
    }
    cluster.admin("verify", &[]).success();
    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_all();
    let mut primary = cluster.connect_primary();
    (0..2).for_each(|node| empty_the_page_cache(&cluster, node));

    let script = "local runs, bytes = redis.call('incr', 'runs'), 0
        for photo = ARGV[1], ARGV[2] do
            local read = coroutine.create(function() return redis.pcall('strlen', 'photo:' .. photo) end)
            local _, _, len = pcall(coroutine.resume, read)
            bytes = bytes + (tonumber(len) or 0)
        end
        return {runs, bytes}";
    // The first is parked for each of its misses. The second has too many, and gets a thread.
    assert_eq!(write(&mut primary, &["EVAL", script, "0", "0", "2"]), "[1 60000]");
    assert_eq!(write(&mut primary, &["EVAL", script, "0", "3", "99"]), "[2 1940000]");
}

//! Records, collections and data sets at and beyond their limits.

use std::collections::HashSet;

use crate::common::{Cluster, Connection, Value, wait_until};
use crate::{after, noise, write};

const MAX_RECORD: usize = 64 << 20;
const MAX_KEY: usize = 64 << 10;

fn set(primary: &mut Connection, key: &str, value: &[u8]) -> Value {
    write(primary, &[b"SET", key.as_bytes(), value])
}

#[test]
fn a_record_holds_up_to_64_mib() {
    let mut cluster = Cluster::start_with(2, &["--memory", "1GiB"]);
    let mut primary = cluster.connect_primary();
    let (value, fits) = (noise(1, MAX_RECORD + 1), MAX_RECORD - 1024);
    assert_eq!(set(&mut primary, "over", &value).code(), "ERR");
    primary.ask("MULTI");
    for key in ["one", "two"] {
        assert_eq!(set(&mut primary, key, &value[..MAX_RECORD / 2 + 1]), "QUEUED");
    }
    assert_eq!(primary.ask("EXEC").code(), "ERR");
    assert_eq!(primary.ask("DBSIZE"), "0");

    assert_eq!(set(&mut primary, "under", &value[..fits]), "OK");
    assert_eq!(write(&mut primary, &[b"APPEND", &b"under"[..], &value[..2048]]).code(), "ERR");
    assert!(
        after(&mut primary, &mut cluster.connect_backup(), "GET under").bytes() == &value[..fits]
    );
    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_all();
    assert!(cluster.connect_primary().ask("GET under").bytes() == &value[..fits]);
}

#[test]
fn a_million_members_are_read_whole_and_deleted() {
    const MEMBERS: usize = 1_000_000;
    let cluster = Cluster::start(2);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    for first in (0..MEMBERS).step_by(10_000) {
        let members = (first..first + 10_000).map(|n| n.to_string());
        let words: Vec<_> = ["SADD".into(), "likes".into()].into_iter().chain(members).collect();
        assert_eq!(write(&mut primary, &words), "10000");
    }
    for reply in [primary.ask("SMEMBERS likes"), after(&mut primary, &mut backup, "SMEMBERS likes")]
    {
        let mut members: Vec<_> = reply.list().iter().map(Value::int).collect();
        members.sort_unstable();
        assert!(members.into_iter().eq(0..MEMBERS as i64));
    }
    assert_eq!(write(&mut primary, &["DEL", "likes"]), "1");
    assert_eq!(write(&mut primary, &["SADD", "likes", "7"]), "1");
    assert_eq!(after(&mut primary, &mut backup, "SMEMBERS likes"), "[7]");
    cluster.admin("verify", &[]).success();
}

#[test]
fn data_may_be_many_times_the_memory() {
    const MEMORY: u64 = 64 << 20;
    const VALUE: usize = 4096;
    const BATCHES: u64 = 6 * MEMORY / (100 * VALUE as u64);
    let cluster = Cluster::start_with(2, &["--memory", &MEMORY.to_string()]);
    let (mut primary, mut backup) = (cluster.connect_primary(), cluster.connect_backup());
    let at_rest = [0, 1].map(|node| cluster.peak_memory(node));
    let keys = |batch| (0..100).map(move |n| format!("{batch}:{n}"));
    for batch in 0..BATCHES {
        let mut words = vec![b"MSET".to_vec()];
        for (key, value) in keys(batch).zip(noise(batch, 100 * VALUE).chunks(VALUE)) {
            words.extend([key.into(), value.to_vec()]);
        }
        assert_eq!(write(&mut primary, &words), "OK");
    }
    for batch in 0..BATCHES {
        let request = format!("MGET {}", keys(batch).collect::<Vec<_>>().join(" "));
        for reply in [primary.ask(&request), after(&mut primary, &mut backup, &request)] {
            let values: Vec<_> = reply.list().iter().map(Value::bytes).collect();
            assert!(values.concat() == noise(batch, 100 * VALUE), "batch {batch}");
        }
    }
    cluster.admin("verify", &[]).success();
    for (node, at_rest) in at_rest.into_iter().enumerate() {
        let grown = cluster.peak_memory(node) - at_rest;
        println!("n{node}: {} MiB at rest, and {} MiB more", at_rest >> 20, grown >> 20);
        // The allocator and the threads' stacks keep some that the bound does not count.
        assert!(grown < 3 * MEMORY);
    }
}

/// A scan returns everything that is there from its start to its end, on whichever nodes it runs.
#[test]
fn scans_miss_nothing_across_checkpoints_and_eviction() {
    const LASTING: usize = 3000;
    let cluster = Cluster::start_with(2, &["--memory", "32MiB"]);
    let mut primary = cluster.connect_primary();
    let mut nodes = [cluster.connect_primary(), cluster.connect_backup()];
    let fill = |n| [format!("SET lasting:{n} 1"), format!("SADD set lasting:{n}")];
    primary.pipeline(&(0..LASTING).flat_map(fill).collect::<Vec<_>>());

    let mut step = 0;
    for scan in ["SCAN", "SSCAN set"] {
        let (mut cursor, mut seen) = ("0".to_owned(), HashSet::new());
        loop {
            step += 1;
            set(&mut primary, &format!("passing:{step}"), &noise(step, 256 << 10));
            write(&mut primary, &["SADD", "set", &format!("passing:{step}")]);
            write(&mut primary, &["SREM", "set", &format!("passing:{}", step / 2)]);
            write(&mut primary, &["DEL", &format!("passing:{}", step / 2)]);
            let node = &mut nodes[step as usize % 2];
            let page =
                after(&mut primary, node, &format!("{scan} {cursor} MATCH lasting:* COUNT 20"));
            seen.extend(page.list()[1].list().iter().map(Value::to_string));
            cursor = page.list()[0].to_string();
            if cursor == "0" {
                break;
            }
        }
        assert_eq!(seen, (0..LASTING).map(|n| format!("lasting:{n}")).collect(), "{scan}");
    }
    for node in &mut nodes {
        assert_ne!(node.ask("INFO").field("cache_evictions"), "0");
    }
}

/// In 0.1 the key was stored again for each member, and this took 1.3 GB on every node.
#[test]
fn a_long_key_is_stored_once_however_many_members_it_has() {
    let mut cluster = Cluster::start(2);
    let (mut primary, key) = (cluster.connect_primary(), noise(1, MAX_KEY));
    let members = (0..20_000).map(|n: u32| n.to_string().into_bytes());
    let words: Vec<_> = [b"SADD".to_vec(), key.clone()].into_iter().chain(members).collect();
    assert_eq!(write(&mut primary, &words), "20000");
    cluster.admin("verify", &[]).success();
    assert!(cluster.store_bytes(0) < 4 << 20);

    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_all();
    let mut primary = cluster.connect_primary();
    assert_eq!(write(&mut primary, &[&b"SISMEMBER"[..], &key, b"19999"]), "1");
    assert!(primary.ask("KEYS *").list()[0].bytes() == key);
}

#[test]
fn a_long_key_can_be_watched_and_expires() {
    let cluster = Cluster::start(2);
    let (mut watcher, mut writer) = (cluster.connect_primary(), cluster.connect_primary());
    let (key, value) = ("k".repeat(300), "v".repeat(1000));
    assert_eq!(write(&mut writer, &["HSET", &key, "field", &value]), "1");
    assert_eq!(watcher.ask(&format!("WATCH {key}")), "OK");
    assert_eq!(write(&mut writer, &["HSET", &key, "field", "other"]), "0");
    watcher.ask("MULTI");
    watcher.ask("DBSIZE");
    assert_eq!(watcher.ask("EXEC"), "nil");
    assert_eq!(write(&mut writer, &["PEXPIRE", &key, "1"]), "1");
    wait_until("the sweep", || writer.ask("DBSIZE") == "0");
}

#[test]
fn a_key_over_64_kib_is_refused() {
    let cluster = Cluster::start(2);
    let (mut primary, key) = (cluster.connect_primary(), "k".repeat(MAX_KEY + 1));
    for request in ["SET # v", "MSET a 1 # 2", "GET #", "RENAME a #", "WATCH #"] {
        assert_eq!(primary.ask(&request.replace('#', &key)).code(), "ERR", "{request}");
    }
    assert_eq!(primary.ask("DBSIZE"), "0");
}

/// In 0.1 each member's deletion was logged, and together they did not fit in a record.
#[test]
fn a_few_huge_members_can_be_deleted_overwritten_and_expired() {
    let cluster = Cluster::start_with(2, &["--memory", "1GiB"]);
    let mut primary = cluster.connect_primary();
    for request in ["DEL z", "PEXPIRE z 1", "SET z v"] {
        for seed in 0..32 {
            assert_eq!(
                write(&mut primary, &[b"ZADD", &b"z"[..], b"1", &noise(seed, 1_100_000)]),
                "1"
            );
        }
        let reply = write(&mut primary, &request.split(' ').collect::<Vec<_>>());
        assert!(reply == "1" || reply == "OK", "{request}: {reply:?}");
        wait_until(request, || primary.ask("DBSIZE") == "0" || primary.ask("TYPE z") == "string");
    }
}

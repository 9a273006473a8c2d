//! Real connections, on nodes that keep next to nothing in memory and have half their keys at hand.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use crate::common::{Client, eventually, start};
use abreast_cluster::{Node, Storage};
use abreast_engine::InMemory;
use abreast_store::Store;

const KEYS: usize = 20;

fn evict_what_was_written(store: &Store, client: &mut Client) {
    evict(store, client, 20 * KEYS);
}

fn evict(store: &Store, client: &mut Client, objects: usize) {
    let (written, padding) = (store.readable().position, "x".repeat(30_000));
    let mut pads = 0..;
    eventually(|| {
        client.ask(&[&format!("SET pad{} {padding}", pads.next().unwrap())]);
        store.checkpointed().position >= written && store.stats().evictions > objects as u64
    });
}

/// These nodes take no write until they have checkpointed the last large one, which a busy machine makes slow.
fn wait_until_checkpointed(nodes: &[Arc<Node>; 2]) {
    let primary = nodes[0].service().unwrap();
    let written = primary.store.readable().position;
    for node in nodes {
        eventually(|| node.service().is_some_and(|it| it.store.checkpointed().position >= written));
    }
    eventually(|| primary.may_write().is_ok());
}

#[test]
fn parked_requests_are_answered_in_order_and_take_effect_once() {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let engine = Arc::new(InMemory::new(abreast_vfs::real()));
    let (nodes, mut client) =
        start(dir.path(), &free, 0, &Storage { engine, ..Storage::default() });
    let items: Vec<_> = (0..3000).map(|item| item.to_string()).collect();
    for key in 0..KEYS {
        client.ask_until(&format!("SET a{key} {key}"), "+OK");
        client.ask_until(&format!("SET b{key} {key}"), "+OK");
        client.ask_until(&format!("RPUSH list{key} {}", items.join(" ")), ":");
    }
    let store = nodes[0].service().unwrap().store.clone();
    evict_what_was_written(&store, &mut client);

    let fills = store.stats().fills;
    let (mut requests, mut replies) = (String::new(), Vec::new());
    for key in 0..KEYS {
        requests += &format!("INCR a{key}\r\nMULTI\r\nINCR b{key}\r\nINCR a{key}\r\nEXEC\r\n");
        replies.extend([format!(":{}", key + 1), "+OK".into(), "+QUEUED".into(), "+QUEUED".into()]);
        replies.extend(["*2".into(), format!(":{}", key + 1), format!(":{}", key + 2)]);
        // It scans more than a request may be parked for.
        requests += &format!("LREM list{key} 0 2999\r\n");
        replies.push(":1".into());
    }
    let mut answered = vec![client.ask(&[&requests])];
    answered.extend(replies[1..].iter().map(|_| client.ask(&[""])));
    assert_eq!(answered, replies);
    assert!(store.stats().fills > fills + KEYS as u64);
}

#[test]
fn an_attempt_at_a_block_that_is_given_up_leaves_the_connection_as_it_was() {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let (nodes, mut client) = start(dir.path(), &free, 0, &Storage::default());
    // Reading it is too much work for a first attempt, which is given up at that point.
    // A string this near the limit is one object, which every command on it has to read.
    client.ask_until("SETRANGE large 67000000 x", ":");
    for command in ["STRLEN large", "APPEND large x"] {
        wait_until_checkpointed(&nodes);
        client.ask(&["RESET", "MULTI", "CLIENT GETNAME", "CLIENT SETNAME later", "CLIENT GETNAME"]);
        assert_eq!(client.ask(&[command, "EXEC"]), "*4");
        assert_eq!([(); 5].map(|()| client.ask(&[""]))[..4], ["$-1", "+OK", "$5", "later"]);
        assert_eq!(client.ask(&["CLIENT GETNAME", ""]), "later");
    }
    wait_until_checkpointed(&nodes);
    // This block is refused in the end, since it needs too much memory.
    client.ask(&["MULTI", "CLIENT SETNAME never"]);
    (0..20).for_each(|key| _ = client.ask(&[&format!("SETRANGE {key} 60000000 x")]));
    assert!(client.ask(&["EXEC"]).starts_with("-ERR too much data"));
    assert_eq!(client.ask(&["CLIENT GETNAME", ""]), "later");
}

#[test]
fn keys_are_swept_although_their_part_of_the_expiry_index_is_not_at_hand() {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let engine = Arc::new(InMemory::new(abreast_vfs::real()));
    let (nodes, mut client) =
        start(dir.path(), &free, 0, &Storage { engine, ..Storage::default() });
    for key in 0..KEYS {
        client.ask_until(&format!("SET {key} v EX 1000"), "+OK");
    }
    let store = nodes[0].service().unwrap().store.clone();
    evict_what_was_written(&store, &mut client);
    for key in 0..KEYS {
        client.ask_until(&format!("PEXPIRE {key} 1"), ":1");
    }
    eventually(|| store.readable().totals.expiring == 0);
}

/// Gathering them all, each time that the client was parked, held up its thread's other clients.
#[test]
fn a_parked_request_does_not_look_up_a_great_many_watched_keys() {
    const WATCHED: usize = 2000;
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let engine = Arc::new(InMemory::new(abreast_vfs::real()));
    let (nodes, mut client) =
        start(dir.path(), &free, 0, &Storage { engine, ..Storage::default() });
    let keys: Vec<_> = (0..WATCHED + KEYS).map(|key| format!("key{key}")).collect();
    client.ask_until(&format!("MSET {} v", keys.join(" v ")), "+OK");
    assert_eq!(client.ask(&[&format!("WATCH {}", keys[..WATCHED].join(" "))]), "+OK");
    let store = nodes[0].service().unwrap().store.clone();
    evict(&store, &mut client, keys.len());

    let fills = store.stats().fills;
    for key in &keys[WATCHED..] {
        assert_eq!(client.ask(&[&format!("STRLEN {key}")]), ":1");
    }
    let fills = store.stats().fills - fills;
    assert!((1..=3 * KEYS as u64).contains(&fills), "{fills}");
}

/// Reads that follow each other share a snapshot, until one has to be parked, or needs its connection's state.
#[test]
fn a_run_of_reads_is_answered_in_order_whatever_interrupts_it() {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let engine = Arc::new(InMemory::new(abreast_vfs::real()));
    let (nodes, mut client) =
        start(dir.path(), &free, 0, &Storage { engine, ..Storage::default() });
    for key in 0..KEYS {
        client.ask_until(&format!("SET a{key} {}", "x".repeat(key + 1)), "+OK");
        client.ask_until(&format!("HSET b{key} field {}", "x".repeat(key + 2)), ":");
    }
    evict(&nodes[0].service().unwrap().store, &mut client, 2 * KEYS);
    assert_eq!(client.ask(&["WATCH watched"]), "+OK");
    client.ask_until("SET watched 1", "+OK");

    let mut requests = "EXISTS watched\r\nMULTI\r\nEXISTS watched\r\nEXEC\r\n".to_owned();
    let mut replies = Vec::from([":1", "+OK", "+QUEUED", "*-1"].map(String::from));
    for key in 0..KEYS {
        requests +=
            &format!("EXISTS watched\r\nMULTI\r\nEXISTS watched\r\nSTRLEN a{key}\r\nEXEC\r\n");
        replies.extend([":1", "+OK", "+QUEUED", "+QUEUED", "*2", ":1"].map(String::from));
        requests += &format!("LLEN watched\r\nHSTRLEN b{key} field\r\n");
        replies.extend([format!(":{}", key + 1), "-WRONGTYPE".into(), format!(":{}", key + 2)]);
    }
    requests += "DEL watched\r\nEXISTS watched\r\nEXISTS watched";
    replies.extend([":1", ":0", ":0"].map(String::from));
    for (at, expected) in replies.iter().enumerate() {
        let reply = client.ask(&[if at == 0 { &requests } else { "" }]);
        assert_eq!(reply.split(' ').next(), Some(&expected[..]), "line {at}");
    }
}

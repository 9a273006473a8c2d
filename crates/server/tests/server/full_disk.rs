//! An operator frees room on nearly full disks, with the commands of any client.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::common::{eventually, start};
use abreast_cluster::{Node, Storage};

/// With segments of 1 MiB and little data, this is too little for writes and enough for deletions.
const SHORT: u64 = (8 << 20) - 1;
const REFUSED: &str = "-TRYAGAIN a disk is nearly full";

#[test]
fn deletions_are_taken_when_other_writes_are_not_and_free_their_room() {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let (nodes, mut client) = start(dir.path(), &free, 64 << 20, &Storage::default());
    let on_disk = |node: &Arc<Node>| node.service().map(|it| it.store.stats().disk_bytes);
    let all_hold = |bytes: std::ops::Range<u64>| {
        eventually(|| nodes.iter().all(|node| on_disk(node).is_some_and(|it| bytes.contains(&it))));
    };
    let noise = || (0..1000).map(|_| format!("{:x}", rand::random::<u64>())).collect::<String>();
    for key in 0..32 {
        client.ask_until(&format!("SET string-{key} {}", noise()), "+OK");
        client.ask_until(&format!("SADD set-{key} {} {}", noise(), noise()), ":");
    }
    free.store(SHORT, Ordering::Relaxed);
    client.ask_until("SET more 1", REFUSED);
    // The engine stores a random hexadecimal digit in about half a byte.
    all_hold(700_000..u64::MAX);

    assert!(client.ask(&["MULTI", "DEL string-0", "SET more 2", "EXEC"]).starts_with(REFUSED));
    assert_eq!(client.ask(&["MULTI", "EXISTS string-0", "DEL string-0", "EXEC"]), "*2");
    assert_eq!([(); 2].map(|()| client.ask(&[""])), [":1", ":1"]);
    (0..32).for_each(|key| assert_eq!(client.ask(&[&format!("UNLINK set-{key}")]), ":1"));
    all_hold(200_000..300_000);
    assert_eq!(client.ask(&["FLUSHALL"]), "+OK");
    all_hold(0..10_000);

    // Deletions go on into the reserve, but not into its last sixteenth, which is for elections.
    // `FLUSHALL` is the last to be refused.
    const LAST_SIXTEENTH: u64 = (1 << 20) / 2 / 16;
    free.store(LAST_SIXTEENTH - 1, Ordering::Relaxed);
    client.ask_until("DEL none", REFUSED);
    assert!(client.ask(&["FLUSHALL"]).starts_with(REFUSED));
    free.store(LAST_SIXTEENTH, Ordering::Relaxed);
    client.ask_until("DEL none", ":0");
    assert_eq!(client.ask(&["FLUSHALL"]), "+OK");
    free.store(1 << 40, Ordering::Relaxed);
    client.ask_until("SET more 3", "+OK");
}

//! Requests that meet the lock of a slow one. It has a process to itself, since it counts threads.

mod common;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use abreast_cluster::Storage;
use abreast_store::IoMode;
use common::start;

fn blocking_threads() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.filter_map(|it| std::fs::read_to_string(it.path().join("comm")).ok());
    names.filter(|name| name == "patient\n").count()
}

#[test]
fn requests_behind_one_slow_holder_take_no_blocking_thread() {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let (nodes, mut client) = start(dir.path(), &free, 64 << 20, &Storage::default());
    client.ask_until("SET hot 0", "+OK");
    let service = nodes[0].service().unwrap();
    for (command, reply) in [("INCR hot", ":1"), ("EXISTS hot", ":1")] {
        let mut scope = service.store.lock_set();
        scope.add(b"hot");
        let sequencer = service.sequencer.as_deref().unwrap();
        let holder = service.store.begin(sequencer, scope, 0, IoMode::Blocking).unwrap();
        std::thread::scope(|threads| {
            let asker = threads.spawn(|| client.ask(&[command]));
            std::thread::sleep(Duration::from_millis(100));
            assert!(!asker.is_finished());
            drop(holder);
            assert_eq!(asker.join().unwrap(), reply);
        });
    }
    assert_eq!(blocking_threads(), 0);

    // A request that does need such a thread shows that they are counted by the right name.
    assert_eq!(client.ask(&["SETRANGE large 20000000 x"]), ":20000001");
    assert_ne!(blocking_threads(), 0);
}

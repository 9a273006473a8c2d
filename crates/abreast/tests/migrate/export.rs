//! `abreast export`, and `redis-cli --rdb`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use crate::common::{Cluster, RaiseOnDrop, cli, run, wait_until};
use crate::{assert_has, export, fill, loaded, source, state, write};

#[test]
fn redis_cli_gets_the_same_data_and_a_redis_replica_is_refused() {
    let cluster = Cluster::start(2);
    let (redis, mut primary) = (source(&cluster, &[]), cluster.connect_primary());
    fill(&mut redis.connect());
    fill(&mut primary);
    let (file, port) = (cluster.dir().join("cli.rdb"), cluster.ports.client(1).port().to_string());
    run(Command::new("redis-cli").args(["-p", &port, "--rdb"]).arg(&file)).success();
    assert_eq!(state(&loaded(&cluster, &file)), state(&redis));
    assert_has(&primary.ask("SYNC").to_string(), &["takes no Redis replicas"]);
}

#[test]
fn an_export_under_load_is_one_prefix_with_every_acknowledged_write() {
    const KEYS: i64 = 20_000;
    let cluster = Cluster::start(3);
    let (stop, saved) = (AtomicBool::new(false), AtomicI64::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut client = cluster.connect_primary();
            while !stop.load(Relaxed) {
                let first = saved.load(Relaxed);
                let block = |n| {
                    [
                        "MULTI".into(),
                        format!("INCR k{}", n % KEYS),
                        format!("RPUSH all {n}"),
                        "EXEC".into(),
                    ]
                };
                write(&mut client, (first..first + 250).flat_map(block));
                saved.store(first + 250, Relaxed);
            }
        });
        let _stop = RaiseOnDrop(&stop);
        wait_until("every key exists", || saved.load(Relaxed) > KEYS);
        for node in 0..3 {
            let acknowledged = saved.load(Relaxed);
            let redis = loaded(&cluster, &export(&cluster, node));
            let all = redis.connect().ask("LRANGE all 0 -1");
            let blocks = all.list().len() as i64;
            assert!(blocks >= acknowledged && all.list().iter().map(|it| it.int()).eq(0..blocks));
            let counts =
                redis.connect().pipeline(&Vec::from_iter((0..KEYS).map(|n| format!("GET k{n}"))));
            for (count, n) in counts.list().iter().zip(0..) {
                assert_eq!(count.int(), blocks / KEYS + i64::from(n < blocks % KEYS));
            }
        }
    });
}

#[test]
fn a_client_that_leaves_frees_its_export() {
    let cluster = Cluster::start(2);
    // More than the sockets hold, so that the exports are still under way.
    write(&mut cluster.connect_primary(), ["SETRANGE large 30000000 x"]);
    let begin = |_| {
        let mut client = cluster.connect(1);
        assert_eq!(client.ask("REPLCONF rdb-only 1"), "OK");
        client.queue("SYNC").flush().unwrap();
        client.socket().read_exact(&mut [0; 1000]).unwrap();
        client
    };
    let (clients, file) = ([0, 1].map(begin), cluster.dir().join("late.rdb"));
    let export = || cli(&["export", &cluster.address(1), file.to_str().unwrap()]);
    assert_has(&export().failure(), &["two snapshots"]);
    drop(clients);
    wait_until("an export succeeds", || export().status.success());
}

#[test]
fn a_snapshot_that_is_cut_short_or_damaged_leaves_the_old_file() {
    let (folder, mark) = (tempfile::tempdir().unwrap(), "m".repeat(40));
    let file = folder.path().join("data.rdb");
    fs::write(&file, "old").unwrap();
    for (snapshot, complaint) in
        [("REDIS0010", "before the snapshot's end"), (&format!("REDIS0010{mark}"), "ends early")]
    {
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut socket = node.accept().unwrap().0;
                write!(socket, "+OK\r\n\n\n$EOF:{mark}\r\n{snapshot}").unwrap();
                socket.shutdown(std::net::Shutdown::Write).unwrap();
                socket.read_to_end(&mut Vec::new()).unwrap();
            });
            let address = node.local_addr().unwrap().to_string();
            assert_has(&cli(&["export", &address, file.to_str().unwrap()]).failure(), &[complaint]);
        });
        assert_eq!(fs::read_to_string(&file).unwrap(), "old");
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}

//! `abreast export`, and `redis-cli --rdb`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use crate::common::{Cluster, RaiseOnDrop, cli, run, wait_until};
use crate::{assert_has, export, fill, import, loaded, source, state, write};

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
fn a_library_with_no_room_to_declare_server_is_named() {
    let cluster = Cluster::start(2);
    let (mut primary, file) = (cluster.connect_primary(), cluster.dir().join("crowded.rdb"));
    for (locals, upvalues) in [(199, 1), (60, 60)] {
        let names = |count| Vec::from_iter((0..count).map(|n| format!("v{n}"))).join(", ");
        let library = format!(
            "#!lua name=crowded\nlocal {}\nserver.register_function('f', function() return server.call({}) end)",
            names(locals),
            names(upvalues)
        );
        assert_eq!(
            primary.queue_words(&["FUNCTION", "LOAD", "REPLACE", &library]).receive(),
            "crowded"
        );
        let complaint = cli(&["export", &cluster.address(0), file.to_str().unwrap()]).failure();
        assert_has(&complaint, &["only Abreast can load it", "\"crowded\""]);
        import(&file, &cluster, &["--flush"]).success();
    }
}

#[test]
fn a_library_that_says_server_runs_in_redis_and_comes_back_as_it_was() {
    const LIBRARY: &str = "#!lua name=both\nserver.log(server.LOG_DEBUG, server.REDIS_VERSION)
        local function count(key) return server.call('INCR', key) + redis.call('INCR', key) end
        server.register_function('a', function(keys) return count(keys[1]) end)
        redis.register_function{function_name = 'b', flags = {'no-writes'},
            callback = function(keys) return server.call('GET', keys[1]) end}";
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    assert_eq!(primary.queue_words(&["FUNCTION", "LOAD", LIBRARY]).receive(), "both");
    let (file, listed) = (export(&cluster, 0), primary.ask("FUNCTION LIST WITHCODE"));
    let calls = ["FCALL a 1 n", "FCALL_RO b 1 n"];
    assert_eq!(loaded(&cluster, &file).connect().pipeline(&calls), "[3 2]");
    import(&file, &cluster, &["--flush"]).success();
    assert_eq!(primary.ask("FUNCTION LIST WITHCODE"), listed);
}

#[test]
fn a_stream_that_some_releases_misread_is_named_and_the_others_load_the_file() {
    let cluster = Cluster::start(2);
    let (mut primary, file) = (cluster.connect_primary(), cluster.dir().join("disputed.rdb"));
    let lengths = [63, 64, 125, 126, 4095, 4096, 16_377, 16_379, 2_097_145, 2_097_147];
    let add = |key, len| format!("XADD {key} * f {} g 300", "x".repeat(len));
    write(&mut primary, lengths.map(|len| add("usual", len)));
    export(&cluster, 0);
    write(&mut primary, [add("long", 16_378), add("longer", 2_097_146)]);
    write(&mut primary, [format!("XADD field * {} v", "x".repeat(16_378))]);
    let complaint = cli(&["export", &cluster.address(0), file.to_str().unwrap()]).failure();
    assert_has(&complaint, &["8.8.0", "\"long\"", "\"longer\"", "\"field\""]);
    assert!(!complaint.contains("usual"));
    let reads = ["usual", "long", "longer", "field"].map(|key| format!("XREVRANGE {key} + -"));
    assert!(loaded(&cluster, &file).connect().pipeline(&reads) == primary.pipeline(&reads));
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

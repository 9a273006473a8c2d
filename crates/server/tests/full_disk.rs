//! An operator frees room on nearly full disks, with the commands of any client.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use abreast_cluster::{Node, Tuning, Url};

/// With segments of 1 MiB and little data, this is too little for writes and enough for deletions.
const SHORT: u64 = (8 << 20) - 1;
const REFUSED: &str = "-TRYAGAIN a disk is nearly full";

struct Client(BufReader<TcpStream>);

impl Client {
    /// Sends inline commands, each of which has one line for a reply, and returns the last.
    fn ask(&mut self, commands: &[&str]) -> String {
        let mut reply = String::new();
        for command in commands {
            self.0.get_mut().write_all(format!("{command}\r\n").as_bytes()).unwrap();
            reply.clear();
            self.0.read_line(&mut reply).unwrap();
        }
        reply.trim_end().to_owned()
    }

    #[track_caller]
    fn ask_until(&mut self, command: &str, reply: &str) {
        eventually(|| self.ask(&[command]).starts_with(reply));
    }
}

#[track_caller]
fn eventually(mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < Duration::from_secs(60), "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Two nodes that take their disks to have `free` bytes, and a client of the primary.
fn start(dir: &Path, free: &Arc<AtomicU64>) -> ([Arc<Node>; 2], Client) {
    let listen = || TcpListener::bind("127.0.0.1:0").unwrap();
    let address = |listener: &TcpListener| listener.local_addr().unwrap().to_string();
    let (listener, memory) = (listen(), 64 << 20);
    let members = [("a", listen()), ("b", listen())].map(|(name, at)| (name.into(), address(&at)));
    let coordinator = Url::File(dir.join("coordinator"));
    abreast_cluster::init(coordinator.clone(), members.to_vec()).unwrap();
    let nodes = members.map(|(name, peer_listen)| {
        Node::start(abreast_cluster::Options {
            dir: dir.join(&name),
            name,
            peer_listen,
            client_address: address(&listener),
            sentinel_address: None,
            coordinator: coordinator.clone(),
            memory,
            replay: Default::default(),
            peer_secret: None,
            peer_tls: None,
            storage: Default::default(),
            free_bytes: Some(Arc::clone(free)),
            tuning: Tuning { segment_bytes: 1 << 20, ..Tuning::default() },
        })
        .unwrap()
    });
    let client = Client(BufReader::new(TcpStream::connect(address(&listener)).unwrap()));
    let options = abreast_server::Options {
        listener,
        sentinel_listener: None,
        threads: 1,
        memory,
        max_clients: 10,
        max_delay: None,
        max_cpu: None,
        users: Default::default(),
        tls: None,
    };
    abreast_server::start(Arc::clone(&nodes[0]), options).unwrap();
    (nodes, client)
}

#[test]
fn deletions_are_taken_when_other_writes_are_not_and_free_their_room() {
    let (dir, free) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1 << 40)));
    let (nodes, mut client) = start(dir.path(), &free);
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
    all_hold(1_400_000..u64::MAX);

    assert!(client.ask(&["MULTI", "DEL string-0", "SET more 2", "EXEC"]).starts_with(REFUSED));
    assert_eq!(client.ask(&["MULTI", "EXISTS string-0", "DEL string-0", "EXEC"]), "*2");
    assert_eq!([(); 2].map(|()| client.ask(&[""])), [":1", ":1"]);
    (0..32).for_each(|key| assert_eq!(client.ask(&[&format!("UNLINK set-{key}")]), ":1"));
    all_hold(400_000..600_000);
    assert_eq!(client.ask(&["FLUSHALL"]), "+OK");
    all_hold(0..10_000);

    free.store(5 << 20, Ordering::Relaxed);
    client.ask_until("DEL none", REFUSED);
    free.store(1 << 40, Ordering::Relaxed);
    client.ask_until("SET more 3", "+OK");
}

//! The wire itself, and clients that behave badly on it.

use std::fs::{self, File};
use std::net::Shutdown;
use std::process::Command;
use std::time::Duration;

use crate::common::{Cluster, Connection, run, wait_until};
use crate::noise;

/// The bytes that come back for some inline requests.
fn exchange(mut client: Connection, requests: &str) -> String {
    client.queue_raw(requests).flush().unwrap();
    client.socket().shutdown(Shutdown::Write).unwrap();
    client.read_to_end().unwrap()
}

#[test]
fn replies_have_each_protocols_types() {
    let cluster = Cluster::start(2);
    cluster.connect_primary().pipeline(&["HSET h f v", "SADD s m", "ZADD z 1.5 m"]);
    let requests = "GET none\nHGETALL h\nSMEMBERS s\nZSCORE z m\nMULTI\nGET none\nEXEC\n";
    let replies = |hello: &str| {
        let mut client = cluster.connect_primary();
        assert_eq!(client.ask(hello).code(), "");
        exchange(client, requests).replace("\r\n", " ")
    };
    assert_eq!(replies("HELLO 2"), "$-1 *2 $1 f $1 v *1 $1 m $3 1.5 +OK +QUEUED *1 $-1 ");
    assert_eq!(replies("HELLO 3"), "_ %1 $1 f $1 v ~1 $1 m ,1.5 +OK +QUEUED *1 _ ");
    let mut client = cluster.connect_primary();
    assert_eq!(client.ask("HELLO 4").code(), "NOPROTO");
    client.ask("HELLO 3");
    assert!(exchange(client, "AT 0 0 HGETALL h\n").ends_with("\r\n%1\r\n$1\r\nf\r\n$1\r\nv\r\n"));
}

#[test]
fn a_malformed_request_ends_only_its_own_connection() {
    let cluster = Cluster::start(2);
    let mut bystander = cluster.connect_primary();
    let endless_line = "x".repeat(100_000);
    let malformed = [
        "*x\r\n",
        "*1\r\n+A\r\n",
        "*1\r\n$-2\r\n",
        "*1\r\n$1\r\nab\r\n",
        "*1\r\n$999999999999\r\n",
    ];
    let malformed = malformed.into_iter().chain(["*99999999999\r\n", "GET \"a\n", &endless_line]);
    for (earlier, request) in malformed.enumerate() {
        let mut client = cluster.connect_primary();
        let said = client.queue("INCR n").queue_raw(request).read_to_end().unwrap();
        assert!(said.starts_with(&format!(":{}\r\n-ERR Protocol error", earlier + 1)), "{said}");
        assert_eq!(said.lines().count(), 2);
    }
    for seed in 0..50 {
        // It may well be cut off before it has finished.
        let _ = cluster.connect_primary().queue_raw(noise(seed, 10_000)).flush();
    }
    assert_eq!(exchange(cluster.connect_primary(), "\r\n*0\r\n*-1\r\nPING\r\n"), "+PONG\r\n");
    assert_eq!(bystander.ask("GET n"), "8");
}

#[test]
fn a_request_may_arrive_a_byte_at_a_time() {
    let cluster = Cluster::start_with(2, &["--threads", "1"]);
    let (mut slow, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    for byte in b"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$2\r\n\r\n\r\n" {
        assert_eq!(other.ask("GET a"), "nil");
        slow.queue_raw([*byte]).flush().unwrap();
    }
    assert_eq!(slow.receive(), "OK");
    assert_eq!(other.ask("GET a"), "\r\n");
}

#[test]
fn a_client_that_has_stopped_sending_gets_its_replies_and_is_let_go() {
    let cluster = Cluster::start(2);
    let requests = "INCR n\r\n".repeat(10_000) + "*3\r\n$3\r\nSET\r\n$1\r\nn\r\n$5\r\nhal";
    let replies = exchange(cluster.connect_primary(), &requests);
    assert_eq!(replies, (1..=10_000).map(|n| format!(":{n}\r\n")).collect::<String>());
    assert_eq!(cluster.connect_primary().ask("GET n"), "10000");
    let reply = exchange(cluster.connect_primary(), "AT 1000000 3600000 GET n\r\n");
    assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
}

#[test]
fn clients_that_do_not_read_hold_up_nobody_and_lose_nothing() {
    let cluster = Cluster::start(2);
    let mut other = cluster.connect_primary();
    let value = noise(1, 100_000);
    other.queue_words(&[b"SET", &b"a"[..], &value]).receive();
    // Together they ask for 4 GB.
    let mut idlers = [(); 8].map(|()| cluster.connect_primary());
    for idler in &mut idlers {
        idler.queue_raw("GET a\r\n".repeat(5000)).flush().unwrap();
    }
    wait_until("replies pile up", || cluster.peak_memory(0) > 100 << 20);
    assert_eq!(other.queue_words(&[b"SET", &b"b"[..], &noise(2, 8 << 20)]).receive(), "OK");
    for _ in 0..5000 {
        assert!(idlers[7].receive().bytes() == value);
    }
    assert!(cluster.peak_memory(0) < 1 << 30, "{} MiB", cluster.peak_memory(0) >> 20);
    drop(idlers);
    wait_until("they are gone", || other.ask("INFO").field("connected_clients") == "1");
}

/// The large write comes only after their connections have read ahead.
#[test]
fn clients_with_few_requests_and_many_unread_replies_keep_nobody_from_the_reserve() {
    let cluster = Cluster::start(2);
    let mut other = cluster.connect_primary();
    other.queue_words(&[b"SET", &b"a"[..], &noise(1, 100_000)]).receive();
    let mut idlers = [(); 8].map(|()| cluster.connect_primary());
    for part in [4000, 4000] {
        for idler in &mut idlers {
            idler.queue_raw("GET a\r\n".repeat(part)).flush().unwrap();
        }
        std::thread::sleep(Duration::from_millis(500));
    }
    assert_eq!(other.queue_words(&[b"SET", &b"b"[..], &noise(2, 8 << 20)]).receive(), "OK");
    assert!(!cluster.log(0).contains("evicting") && !cluster.log(1).contains("evicting"));
}

#[test]
fn an_unfinished_request_gives_way_to_one_that_needs_its_memory() {
    let cluster = Cluster::start(2);
    let part = vec![b'x'; 150 << 20];
    let mut clients = [(); 2].map(|()| cluster.connect_primary());
    for client in &mut clients {
        client.queue_raw("*2\r\n$3\r\nGET\r\n$200000000\r\n").queue_raw(&part).flush().unwrap();
    }
    assert_eq!(clients[0].receive().code(), "TRYAGAIN");
    assert!(clients[0].try_receive().is_err());
    assert_eq!(cluster.connect_primary().ask("SET a 1"), "OK");
    let reply = clients[1].queue_raw(&part[..200_000_000 - part.len()]).queue_raw("\r\n").receive();
    assert_eq!(reply, "-ERR a key may have 64 KiB at most");
}

#[test]
fn clients_beyond_the_limit_are_turned_away() {
    let cluster = Cluster::start_with(2, &["--max-clients", "20"]);
    let mut admitted = Vec::new();
    let refusal = loop {
        let mut client = cluster.connect(0);
        let reply = client.ask("PING");
        if reply != "PONG" {
            break reply;
        }
        admitted.push(client);
        assert!(admitted.len() <= 20);
    };
    assert_eq!(refusal, "-ERR max number of clients reached");
    drop(admitted);
    cluster.wait_ready();
}

#[test]
fn only_a_client_that_asks_has_requests_refused_for_waiting() {
    const BLOCKS: i64 = 100_000;
    let cluster = Cluster::start(2);
    let flood = |max_delay_ms: u32| {
        let mut client = cluster.connect_primary();
        assert_eq!(client.ask(&format!("CLIENT MAX-DELAY {max_delay_ms}")), "OK");
        let blocks = "MULTI\nINCR a\nINCR b\nEXEC\n".repeat(BLOCKS as usize);
        exchange(client, &blocks).matches("-TRYAGAIN").count() as i64
    };
    assert_eq!(flood(0), 0);
    let refused = flood(1);
    assert!(refused > 0);
    let mut client = cluster.connect_primary();
    assert_eq!(["GET a", "GET b"].map(|get| client.ask(get).int()), [2 * BLOCKS - refused; 2]);
}

#[test]
fn a_node_can_refuse_for_waiting_all_clients_but_those_that_decline() {
    let cluster = Cluster::start_with(2, &["--max-delay-ms", "1"]);
    let refusals = |first: &str| {
        let requests = first.to_owned() + &"INCR a\n".repeat(200_000);
        exchange(cluster.connect_primary(), &requests).matches("-TRYAGAIN").count()
    };
    assert!(refusals("") > 0);
    assert_eq!(refusals("CLIENT MAX-DELAY 0\n"), 0);
}

#[test]
fn redis_benchmark_works() {
    let cluster = Cluster::start(2);
    let port = cluster.ports.client(0).port().to_string();
    let mut benchmark = Command::new("redis-benchmark");
    let finished = run(benchmark.args(["-p", &port, "-n", "2000", "-P", "8", "--csv"]));
    assert_eq!(finished.stderr, "");
    assert!(finished.success().contains("MSET"));
    assert!(cluster.connect_primary().ask("GET counter:__rand_int__").int() >= 2000);
}

/// It retries nothing, and sends faster than so small a node can save.
#[test]
fn redis_cli_pipe_loads_everything() {
    let cluster = Cluster::start_with(2, &["--memory", "32MiB"]);
    let (path, value) = (cluster.dir().join("requests"), "v".repeat(500));
    fs::write(&path, (0..200_000).map(|n| format!("SET {n} {value}\r\n")).collect::<String>())
        .unwrap();
    let port = cluster.ports.client(0).port().to_string();
    let mut pipe = Command::new("redis-cli");
    let output = run(pipe.args(["-p", &port, "--pipe"]).stdin(File::open(path).unwrap()));
    assert!(output.stdout.ends_with("errors: 0, replies: 200000\n"), "{:.300}", output.stderr);
    assert_eq!(cluster.connect_primary().ask("DBSIZE"), "200000");
}

//! Strangers on the peer port.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::process::Stdio;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::common::{Connection, PATIENCE, eventually, wait_until};
use crate::tls::Running;
use crate::{start_guarded, write};

fn frame(payload: &[u8]) -> Vec<u8> {
    let header = [payload.len() as u32, 0, xxhash_rust::xxh3::xxh3_64(payload) as u32];
    [header.map(u32::to_le_bytes).as_flattened(), payload].concat()
}

/// Sends `bytes`, and gives all that comes back.
fn exchange(address: SocketAddr, bytes: &[u8]) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    // The node may hang up at any point.
    let _ = socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write));
    let mut said = Vec::new();
    let _ = socket.read_to_end(&mut said);
    String::from_utf8_lossy(&said).into_owned()
}

#[test]
fn the_peer_secret_is_changed_without_a_restart() {
    let mut cluster = start_guarded(3, &[]);
    let (old, new) = ("sesame-for-the-peers", "a new secret\nof two lines");
    let change_to = |text: &str, outcome: &str, times| {
        write(cluster.dir(), "peer-secret", text);
        wait_until(outcome, || (0..3).all(|it| cluster.log(it).matches(outcome).count() == times));
    };
    change_to(new, "--peer-secret-file has none of them", 1);
    change_to(&format!("{old}\n\nshort"), "at least 16 characters", 1);
    change_to(&format!("\u{feff}{old}\r\n\r\n{new}\r\n"), "reloaded the peer secrets", 1);
    change_to(new, "reloaded the peer secrets", 2);

    let late = cluster.backups()[0];
    cluster.kill(late);
    let its_file = write(cluster.dir(), "late", old);
    cluster.options.push(format!("--peer-secret-file={its_file}"));
    cluster.start_node(late);
    wait_until("it is turned away", || cluster.log(late).contains("the peer secrets differ"));
    write(cluster.dir(), "late", &format!("{old}\n\n{new}\n"));
    cluster.wait_ready();
}

#[test]
fn a_node_with_the_wrong_secret_gets_none_of_the_log() {
    let mut cluster = start_guarded(3, &[]);
    let impostor = cluster.backups()[0];
    cluster.kill(impostor);
    let right = cluster.options.clone();
    let guess = write(cluster.dir(), "guess", "a guess that is long enough");
    cluster.options.push(format!("--peer-secret-file={guess}"));
    cluster.start_node(impostor);
    wait_until("it is turned away", || cluster.log(impostor).contains("the peer secrets differ"));

    let mut primary = None;
    wait_until("the others go on", || {
        let client = primary.insert(cluster.connect_primary());
        client.try_ask("SET a private").is_ok_and(|reply| reply == "OK")
    });
    let position = primary.unwrap().ask("POSITION").int();
    let held = cluster.connect(impostor).ask("INFO").field("durable_position");
    assert!(held.parse::<i64>().unwrap() < position);

    cluster.kill(impostor);
    cluster.options = right;
    cluster.start_all();
    assert_eq!(
        cluster.connect(impostor).ask(&format!("AT {position} 60000 GET a")).list()[1],
        "private"
    );
}

#[test]
fn noise_and_forged_handshakes_learn_nothing_and_move_nothing() {
    let cluster = start_guarded(2, &[]);
    let mut client = cluster.connect_primary();
    assert_eq!(client.ask("SET a private"), "OK");
    let epoch = client.ask("INFO").field("epoch");
    let (mut rng, mut challenged) = (StdRng::seed_from_u64(1), 0);
    for round in 0..1000 {
        // The version; the cluster, its hash secret's fingerprint, from n1, to n0, the purpose and a
        // nonce; a proof; anything.
        let hello = [&[7, 7][..], b"\x02n1\x02n0", &[rng.random_range(0..4), 7]].concat();
        let (proof, more): ([u8; 32], [u8; 32]) = rng.random();
        let mut payloads = [vec![11], hello, proof.to_vec(), more.to_vec()];
        let altered = &mut payloads[rng.random_range(0..4)];
        let at = rng.random_range(0..altered.len());
        altered[at] = rng.random();
        let mut bytes = payloads.map(|payload| frame(&payload)).concat();
        if rng.random_bool(0.3) {
            let at = rng.random_range(0..bytes.len());
            bytes.splice(at..=at, more[..rng.random_range(0..4)].iter().copied());
        }
        let said = exchange(cluster.ports.peer(round % 2), &bytes);
        assert!(said.chars().count() < 100 && !said.contains("private"), "round {round}: {said}");
        challenged += u32::from(said.contains("the peer secrets differ"));
    }
    assert!(challenged > 100, "only {challenged} got as far as the proof");
    assert_eq!(client.ask("SET a still"), "OK");
    assert_eq!(client.ask("INFO").field("epoch"), epoch);
    cluster.admin("verify", &[]).success();
}

#[test]
fn silent_callers_cannot_keep_others_out() {
    let cluster = start_guarded(2, &[]);
    let address = cluster.ports.peer(0);
    let _silent: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
    assert!(exchange(address, &frame(&[99])).contains("peer protocol"));
}

#[test]
fn callers_on_every_port_cannot_use_up_a_nodes_file_descriptors() {
    // This process needs more of them than the node is given.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let mut cluster = start_guarded(2, &[]);
    cluster.kill(0);
    let node = cluster.node_command(0);
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", "ulimit -n 1024 && exec \"$0\" \"$@\""]).arg(node.get_program());
    limited.args(node.get_args()).envs(node.get_envs().filter_map(|(name, to)| Some((name, to?))));
    let mut node = Running(limited.stderr(Stdio::null()).spawn().unwrap());
    let signed_in = || {
        let mut client = Connection::open(cluster.ports.client(0)).ok()?;
        (client.try_ask("AUTH sesame-d").ok()? == "OK").then_some(client)
    };
    let mut admin = eventually("it listens", signed_in);
    wait_until("it serves", || admin.ask("EXISTS a") == "0");

    // These say that they are leaving, and stay.
    let leave = |mut client: Connection| client.try_ask("QUIT").map(|_| client);
    let _lingering: Vec<_> = (0..1000).map_while(|_| leave(signed_in()?).ok()).collect();
    let call = |address| (0..300).flat_map(move |_| TcpStream::connect(address));
    let _silent: Vec<_> =
        call(cluster.ports.http(0)).take(128).chain(call(cluster.ports.peer(0))).collect();
    assert!(exchange(cluster.ports.peer(0), &frame(&[99])).contains("peer protocol"));
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap().count();
    assert!(descriptors < 900, "{descriptors}");
    assert_eq!(admin.ask("PING"), "PONG");
    assert_eq!(node.0.try_wait().unwrap(), None);
}

//! Seeded nonsense on the client port of a real node, which aborts on any panic.

use std::net::Shutdown;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::Duration;

use abreast_commands::Command;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::common::Connection;
use crate::common::{Cluster, RaiseOnDrop};
use crate::start_guarded;

const KEYS: &[&str] = &["a", "b", "c", "d", "e", "f", "g", ""];
const SMALL: &[&str] = &["0", "1", "2", "3", "-1", "-2", "1.5", "x"];
const EXTREME: &str = "9223372036854775807 -9223372036854775808 -9223372036854775807 \
    18446744073709551615 4611686018427387904 -4611686018427387904 4294967296 1e308 -1e308 1e4000 \
    inf -inf nan -0 (1 ( [ [a (a - + * [^ \\ [a-";
const WORDS: &str = "nx xx gt lt ch incr get ex px exat pxat keepttl persist match count type \
    limit rev byscore bylex withscores withvalues withscore weights aggregate min max sum left \
    right before after rank maxlen replace db id setname info docs getkeys list masters replicas \
    bit byte and or xor not set incrby overflow sat fail i64 u8";

/// A request of any command that gets exactly one reply, at once, and leaves the user signed in.
fn request(rng: &mut StdRng, commands: &[&Command]) -> Vec<&'static str> {
    let command = commands.choose(rng).unwrap();
    let mut words =
        if rng.random_bool(0.05) { vec!["at", pick(rng, EXTREME), "0"] } else { vec![] };
    let least = (1..).find(|&count| command.accepts(count)).unwrap();
    let count = least + [0, 0, 1, 2, 3, 5].choose(rng).unwrap();
    let count = if command.accepts(count) || rng.random_bool(0.02) { count } else { least };
    words.push(command.name);
    words.extend((1..count).map(|index| match rng.random_range(0..10) {
        ..8 if index == 1 => KEYS.choose(rng).unwrap(),
        0 => KEYS.choose(rng).unwrap(),
        1..6 => SMALL.choose(rng).unwrap(),
        6..8 => pick(rng, EXTREME),
        _ => pick(rng, WORDS),
    }));
    words
}

fn pick(rng: &mut StdRng, words: &'static str) -> &'static str {
    words.split(' ').collect::<Vec<_>>().choose(rng).unwrap()
}

fn commands() -> Vec<&'static Command> {
    // Subscribing and unsubscribing give a reply for each name.
    let is_excluded =
        |name: &str| ["at", "quit", "reset"].contains(&name) || name.ends_with("subscribe");
    Command::all().filter(|command| !is_excluded(command.name)).collect()
}

#[test]
fn each_senseless_command_gets_one_reply_and_the_nodes_stay_identical() {
    let cluster = start_guarded(2, &[]);
    let (client_id, is_done) = (AtomicI64::new(0), AtomicBool::new(false));
    let mut admins = [0, 1].map(|node| cluster.connect(node));
    std::thread::scope(|threads| {
        // A blocking command may rightly wait for ever. This ends such waits, and no others.
        threads.spawn(|| {
            while !is_done.load(Relaxed) {
                let request = format!("CLIENT UNBLOCK {}", client_id.load(Relaxed));
                admins.iter_mut().for_each(|admin| _ = admin.ask(&request).int());
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        let _done = RaiseOnDrop(&is_done);
        send_senseless_commands(&cluster, &client_id);
    });
    cluster.admin("verify", &[]).success();
}

fn send_senseless_commands(cluster: &Cluster, client_id: &AtomicI64) {
    let (commands, mut accepted) = (commands(), 0);
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut client = cluster.connect(seed as usize % 5 / 4);
        assert_eq!(client.ask("AUTH wes sesame-w"), "OK");
        client_id.store(client.ask("CLIENT ID").int(), Relaxed);
        // A key of each kind, so that commands get past the check of its type.
        let kinds = ["SET a 1", "HSET b 1 1 x 2", "SADD c 1 x", "ZADD d 1 x 2 1", "RPUSH e 1 x 2"];
        client.pipeline(&["DEL a b c d e"]);
        client.pipeline(&kinds);
        let requests: Vec<_> = (0..300).map(|_| request(&mut rng, &commands)).collect();
        for words in &requests {
            client.queue_words(words);
        }
        client.queue("DISCARD").queue("ECHO done");
        for words in &requests {
            let reply = client.try_receive();
            let reply = reply.unwrap_or_else(|error| panic!("seed {seed}, {words:?}: {error}"));
            accepted += u32::from(reply.code().is_empty());
        }
        client.receive();
        assert_eq!(client.receive(), "done", "seed {seed}");
    }
    assert!(accepted > 10_000, "only {accepted} made sense");
}

/// Requests in either form, and then cut, spliced and scribbled on.
fn mangled(rng: &mut StdRng, commands: &[&Command]) -> Vec<u8> {
    let mut text = String::new();
    for _ in 0..rng.random_range(1..20) {
        let words = request(rng, commands);
        if words[0] == "at" {
            continue; // Its timeout could grow.
        } else if rng.random_bool(0.3) {
            text += &(words.join(" ") + "\r\n");
        } else {
            text += &format!("*{}\r\n", words.len());
            text.extend(words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())));
        }
    }
    let mut bytes = text.into_bytes();
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(0..=bytes.len());
        let end = (at + rng.random_range(0..4)).min(bytes.len());
        let scribble = match rng.random_range(0..3) {
            0 => rng.random::<[u8; 2]>().to_vec(),
            1 => pick(rng, EXTREME).into(),
            _ => {
                pick(rng, "\r \n \r\n * $ $-1\r\n *-1\r\n *0\r\n \" ' \"\\x subscribe\ta\n").into()
            }
        };
        bytes.splice(at..end, scribble);
    }
    bytes
}

#[test]
fn mangled_bytes_hurt_only_their_own_connection_and_a_stranger_changes_nothing() {
    let cluster = start_guarded(2, &[]);
    let (commands, address) = (commands(), cluster.ports.client(cluster.primary()));
    let mut bystander = cluster.connect_primary();
    for greeting in ["", "AUTH wes sesame-w\r\n"] {
        for seed in 0..1500 {
            let mut client = Connection::open(address).unwrap();
            let bytes = mangled(&mut StdRng::seed_from_u64(seed), &commands);
            client.queue_raw(greeting).queue_raw(bytes).flush().unwrap();
            client.socket().shutdown(Shutdown::Write).unwrap();
            let said = client.read_to_end().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
            let refused = said.lines().all(|line| line.starts_with('-'));
            assert!(refused || !greeting.is_empty(), "seed {seed}: {said}");
        }
        assert_eq!(bystander.ask("DBSIZE") == "0", greeting.is_empty());
    }
    cluster.admin("verify", &[]).success();
}

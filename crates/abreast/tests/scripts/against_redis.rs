//! Scripts get the same bytes from a cluster as from a real `redis-server`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;

use abreast_test_redis::RedisServer;
use rand::prelude::*;

use crate::common::Cluster;

const END: &[u8] = b"$7\r\nthe end\r\n";

/// A cluster and a Redis, each with one connection.
struct Pair {
    ours: TcpStream,
    theirs: UnixStream,
    differences: Vec<String>,
    _redis: RedisServer,
    _cluster: Cluster,
}

/// Sends one request, and returns the bytes of its reply.
fn exchange(socket: &mut (impl Read + Write), words: &[&[u8]]) -> Vec<u8> {
    let mut request = format!("*{}\r\n", words.len()).into_bytes();
    for word in words {
        request.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
    socket.write_all(&request).unwrap();
    let (mut reply, mut piece) = (Vec::new(), [0; 4096]);
    let mut read_more = |socket: &mut dyn Read, reply: &mut Vec<u8>| {
        let len = socket.read(&mut piece).unwrap();
        assert!(len > 0, "the server has gone");
        reply.extend(&piece[..len]);
    };
    read_more(socket, &mut reply);
    // Inside a block the marker would be queued.
    if reply != b"+OK\r\n" && reply != b"+QUEUED\r\n" {
        socket.write_all(&[b"*2\r\n$4\r\nECHO\r\n", END].concat()).unwrap();
        while !reply.ends_with(END) {
            read_more(socket, &mut reply);
        }
        reply.truncate(reply.len() - END.len());
    }
    reply
}

impl Pair {
    fn start() -> Self {
        let cluster = Cluster::start(2);
        let redis = RedisServer::start(None::<&str>, None).expect("Redis starts");
        let theirs = redis.connect();
        let ours = cluster.connect_primary().socket().try_clone().unwrap();
        Self { ours, theirs, differences: Vec::new(), _redis: redis, _cluster: cluster }
    }

    fn compare(&mut self, words: &[&[u8]]) {
        let replies = [exchange(&mut self.ours, words), exchange(&mut self.theirs, words)];
        if replies[0] != replies[1] {
            let [request, ours, theirs] = [&words.join(&b' '), &replies[0], &replies[1]]
                .map(|it| it.escape_ascii().to_string());
            self.differences
                .push(format!("{request}\n   ours: {ours:.400}\n  Redis: {theirs:.400}"));
        }
    }

    fn assert_same(&self) {
        let shown = &self.differences[..self.differences.len().min(80)];
        assert!(shown.is_empty(), "{} differ:\n{}", self.differences.len(), shown.join("\n"));
    }
}

#[test]
fn the_listed_cases_get_the_same_replies() {
    let mut pair = Pair::start();
    for protocol in [b"2", b"3"] {
        exchange(&mut pair.ours, &[b"HELLO", protocol]);
        exchange(&mut pair.theirs, &[b"HELLO", protocol]);
        let lines = include_str!("cases.txt").lines();
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with("# ")) {
            let line = line.replace("<NL>", "\n");
            let words = match line.strip_prefix("> ") {
                Some(request) => request.split(" | ").collect(),
                None => vec!["EVAL", &line, "2", "a", "b", "x", "12"],
            };
            pair.compare(&Vec::from_iter(words.into_iter().map(str::as_bytes)));
        }
    }
    pair.assert_same();
}

/// Up to `most` of the `pieces`, which lie between spaces, end to end.
fn jumble(rng: &mut StdRng, pieces: &str, most: usize) -> Vec<u8> {
    let (pieces, count) = (Vec::from_iter(pieces.split(' ')), rng.random_range(0..=most));
    (0..count).flat_map(|_| pieces.choose(rng).unwrap().bytes()).collect()
}

#[test]
fn random_input_to_the_libraries_gets_the_same_replies() {
    const PATTERNS: &str = "local text, pattern = unpack(ARGV)
        local function all() local t = {} for a, b in text:gmatch(pattern) do t[#t + 1] = {a, b} end return t end
        return {{pcall(string.find, text, pattern, 2)}, {pcall(string.match, text, pattern)},
            {pcall(string.gsub, text, pattern, '<%1>')}, (pcall(all)) and all()}";
    const JSON: &str =
        "local value = cjson.decode(ARGV[1]) return {cjson.encode(value), cmsgpack.pack(value)}";
    const PACKED: &str = "return cmsgpack.pack(cmsgpack.unpack(ARGV[1]))";
    const STRUCT: &str = "return cmsgpack.pack(struct.pack(ARGV[1], 7, -300, 1.5, 65, 3, 4), struct.unpack(ARGV[1], ARGV[2]))";
    const NUMBER: &str = "local n = struct.unpack('d', ARGV[1]) if n ~= n then return end
        return {cjson.encode(n), redis.call('echo', n), cmsgpack.pack(n), bit.tobit(n), n}";
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut pair, rng) = (Pair::start(), &mut StdRng::seed_from_u64(seed));
    for _ in 0..2000 {
        let pattern =
            "a b . %a %d %W %( [ab] [^a] [a-c%d] []] [ ] % * + - ? ( ) () ^ $ %1 %b() %f[%w]";
        let json =
            r#"{ } [ ] [1, {"a": : , "a" "\n\u00e9" "\x" " 1 -0.5e2 1e 01 0x - true null nan"#;
        let bytes = Vec::from_iter((0..rng.random_range(1..8)).map(|_| match rng.random() {
            true => rng.random_range(0..4),
            // A map's order would depend on where its keys lie in memory.
            false => rng.random_range(0x90..0xde),
        }));
        let scale = 10f64.powi(rng.random_range(-20..20));
        let number = f64::from(rng.random::<i32>() >> rng.random_range(0..32)) * scale;
        let format = "< > ! !2 b B h H i2 I3 l f d x c2 s";
        for (script, first, second) in [
            (PATTERNS, jumble(rng, "a b c 1 ( ) ]", 8), jumble(rng, pattern, 6)),
            (JSON, jumble(rng, json, 5), Vec::new()),
            (PACKED, bytes, Vec::new()),
            (STRUCT, jumble(rng, format, 5), jumble(rng, "a \x01 \0 ~ é", 40)),
            (NUMBER, number.to_le_bytes().into(), Vec::new()),
        ] {
            pair.compare(&[b"EVAL", script.as_bytes(), b"0", &first, &second]);
        }
    }
    pair.assert_same();
}

#[test]
fn each_restores_the_functions_that_the_other_dumps() {
    let mut pair = Pair::start();
    for name in ["one", "two"] {
        let comment = "compressible ".repeat(50);
        let body = format!("redis.register_function('{name}', function() return '{name}' end)");
        pair.compare(&[
            b"FUNCTION",
            b"LOAD",
            format!("#!lua name={name}\n{body} --{comment}").as_bytes(),
        ]);
    }
    let dump: [&[u8]; 2] = [b"FUNCTION", b"DUMP"];
    for reply in [exchange(&mut pair.ours, &dump), exchange(&mut pair.theirs, &dump)] {
        let payload =
            &reply[reply.iter().position(|&byte| byte == b'\n').unwrap() + 1..reply.len() - 2];
        pair.compare(&[b"FUNCTION", b"FLUSH"]);
        assert_eq!(exchange(&mut pair.ours, &[b"FUNCTION", b"RESTORE", payload]), b"+OK\r\n");
        assert_eq!(exchange(&mut pair.theirs, &[b"FUNCTION", b"RESTORE", payload]), b"+OK\r\n");
        assert!(
            exchange(&mut pair.ours, &[b"FUNCTION", b"RESTORE", payload])
                .starts_with(b"-ERR Library")
        );
        for policy in [&b"REPLACE"[..], b"FLUSH"] {
            pair.compare(&[b"FUNCTION", b"RESTORE", payload, policy]);
            pair.compare(&[b"FCALL", b"two", b"0"]);
            pair.compare(&[b"FUNCTION", b"LIST", b"WITHCODE", b"LIBRARYNAME", b"one"]);
        }
    }
    pair.assert_same();
}

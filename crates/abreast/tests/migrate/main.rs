//! `abreast import` and `abreast export`, between real clusters and real Redis servers.

mod commands;
#[path = "../common/mod.rs"]
mod common;
mod cut_over;
mod export;
mod follow;
mod import;
mod resume;
mod sources;
mod valve;
mod versions;

use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Stdio};

use common::redis::Redis;
use common::{Cluster, Connection, Finished, abreast, cli};
use rustix::process::{Pid, Signal, kill_process};

const LIBRARY: &str =
    "#!lua name=greetings\nredis.register_function('hello', function() return 7 end)";

/// A Redis to import from.
fn source(cluster: &Cluster, options: &[&str]) -> Redis {
    Redis::start(cluster, 8, None, options)
}

/// Runs requests, none of which may fail.
#[track_caller]
fn write(server: &mut Connection, requests: impl IntoIterator<Item = impl AsRef<str>>) {
    for batch in Vec::from_iter(requests).chunks(1000) {
        server
            .pipeline(batch)
            .list()
            .iter()
            .for_each(|reply| assert_eq!(reply.code(), "", "{reply:?}"));
    }
}

/// Makes values of every type, in each of Redis's encodings, with commands that Redis 6.2 has.
fn fill(server: &mut Connection) {
    let numbers = [0, 12, 13, -1, 127, 128, -4096, 4096, 40_000, -9_000_000, 1 << 31, i64::MIN];
    let word = |n: usize| match n % 3 {
        0 => numbers[n / 3 % numbers.len()].to_string(),
        _ => format!("{}{n}", "ab".repeat(n % 29)),
    };
    let shapes = [
        "SET t$:# @",
        "RPUSH l$ @",
        "SADD s$ @",
        "SADD i$ #000",
        "HSET h$ @ #",
        "ZADD z$ -#.1 @ inf top",
    ];
    for (shape, size) in shapes.iter().flat_map(|shape| [1, 40, 600].map(|size| (shape, size))) {
        let shape = shape.replace('$', &size.to_string());
        write(
            server,
            (1..=size).map(|n| shape.replace('@', &word(n)).replace('#', &n.to_string())),
        );
    }
    write(
        server,
        (1..600).map(|n| format!("XADD events {}-{n} f{} {} g 1", n / 4, n / 9 % 2, word(n))),
    );
    let streams = "XGROUP CREATE events g 0;XGROUP CREATE events h $;XGROUP CREATE empty g $ MKSTREAM;\
        XREADGROUP GROUP g ann COUNT 5 STREAMS events >;XREADGROUP GROUP g bob COUNT 300 STREAMS events >;\
        XGROUP CREATECONSUMER events h eve;XACK events g 0-2;XDEL events 0-1 1-7;XCLAIM events g ann 0 2-8";
    write(server, streams.split(';'));
    let long = "long".repeat(5000);
    write(server, [format!("SET {long} {long}"), format!("RPUSH l1 {} {long} x", &long[..300])]);
    write(server, ["SET  ", "SETBIT bits 999 1", "GEOADD places 13.4 52.5 Berlin"]);
    write(
        server,
        ["t1:1", "l600", "h40", "z600"].map(|key| format!("PEXPIREAT {key} 4000000000123")),
    );
    assert_eq!(
        server.queue_words(&[&b"SET"[..], b"\xff\x11\x00", b"\x00\r\n\xfe"]).receive(),
        "OK"
    );
}

/// Imports through a backup's address.
fn import(source: impl AsRef<Path>, cluster: &Cluster, options: &[&str]) -> Finished {
    let address = cluster.address(cluster.backups()[0]);
    cli(&[&["import", source.as_ref().to_str().unwrap(), &address], options].concat())
}

fn export(cluster: &Cluster, node: usize) -> PathBuf {
    let file = cluster.dir().join("export.rdb");
    cli(&["export", &cluster.address(node), file.to_str().unwrap()]).success();
    file
}

/// A Redis that has loaded a file, and has checked all of it.
fn loaded(cluster: &Cluster, file: &Path) -> Redis {
    Redis::start(cluster, 7, Some(file), &["--sanitize-dump-payload", "yes"])
}

/// Redis's digest of all the data, and what that leaves out.
fn state(redis: &Redis) -> String {
    const REST: &str = "local all = {}
        for db = 0, 15 do
            redis.call('SELECT', db)
            local keys = redis.call('KEYS', '*')
            table.sort(keys)
            for _, key in ipairs(keys) do
                local deadline = redis.pcall('PEXPIRETIME', key)
                if type(deadline) == 'number' and deadline > 0 then table.insert(all, {key, deadline}) end
                if redis.call('TYPE', key).ok == 'stream' then
                    table.insert(all, redis.call('XINFO', 'STREAM', key)[8])
                    for _, group in ipairs(redis.call('XINFO', 'GROUPS', key)) do
                        table.insert(all, {unpack(group, 1, 8)})
                        for _, entry in ipairs(redis.call('XPENDING', key, group[2], '-', '+', 1000000)) do
                            table.insert(all, {entry[1], entry[2], entry[4]})
                        end
                    end
                end
            end
        end
        return all";
    let mut client = redis.connect();
    let parts = [client.ask("DEBUG DIGEST"), client.queue_words(&["EVAL", REST, "0"]).receive()];
    parts.iter().for_each(|part| assert_eq!(part.code(), "", "{part:?}"));
    format!("{} {}", parts[0], parts[1])
}

/// Exports the cluster into another Redis, and compares that with this one.
#[track_caller]
fn assert_same(redis: &Redis, cluster: &Cluster) {
    assert_eq!(state(&loaded(cluster, &export(cluster, cluster.backups()[0]))), state(redis));
}

/// An import in the background. Dropping it kills it.
struct Running {
    process: Child,
    stdout: BufReader<ChildStdout>,
}

impl Running {
    fn start(source: impl AsRef<Path>, address: &str, options: &[&str]) -> Self {
        let mut command = abreast();
        command.arg("import").arg(source.as_ref()).arg(address).args(options);
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        Self { stdout: BufReader::new(process.stdout.take().unwrap()), process }
    }

    #[track_caller]
    fn wait_for_line(&mut self, start: &str) {
        let is_found = (&mut self.stdout).lines().any(|line| line.unwrap().starts_with(start));
        assert!(is_found, "no line starts with {start:?}: {:?}", self.wait());
    }

    fn signal(&mut self, signal: Signal) -> &mut Self {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        self
    }

    fn wait(&mut self) -> Finished {
        let (mut stdout, mut stderr) = (String::new(), String::new());
        self.process.stderr.take().unwrap().read_to_string(&mut stderr).unwrap();
        self.stdout.read_to_string(&mut stdout).unwrap();
        Finished { status: self.process.wait().unwrap(), stdout, stderr }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[track_caller]
fn assert_has(text: &str, parts: &[&str]) {
    for part in parts {
        assert!(text.contains(part), "{part:?} is not in: {text}");
    }
}

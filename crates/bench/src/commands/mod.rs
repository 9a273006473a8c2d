//! `abreast bench commands`: times every family of commands on small, large and churned keys.
//!
//! It is there to find cliffs: a command that is much slower on one shape of key than on another,
//! or on one server than on another. All connections work on the same key, in a closed loop. It
//! reports error replies, and does not otherwise check the answers.

mod cases;
mod client;

use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use abreast_security::{Credentials, SignIn};
use anstream::println;
use anyhow::{Context, Result};
use clap::value_parser;
use rand::Rng;
use serde::Serialize;

use self::cases::{Case, FAMILIES, Family, STRING, Shape};
use self::client::{Client, Template};
use crate::load::Wait;

/// The members of a small or a churned collection.
const FEW: u64 = 100;
/// Members are numbers from this on, so that they have as many digits and sort as text too.
const FIRST_MEMBER: u64 = 100_000_000;
/// The commands in a pipeline while a key is built.
const BUILD_PIPELINE: usize = 4096;

/// Times every family of commands on small, large and heavily churned keys, on Abreast or any
/// Redis-protocol server. It deletes its keys afterwards.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The primaries to time, one after the other. The first is compared with the last
    #[arg(value_name = "HOST:PORT", default_value = "127.0.0.1:7000", value_delimiter = ',')]
    servers: Vec<String>,
    #[command(flatten)]
    sign_in: SignIn,
    // The weaker waits are off by default, so that another server is timed at Abreast's durability.
    // Choose one to see what that durability costs it. The gain was not recorded.
    // journal/decisions/load-generator.md says how the default is made fair.
    /// What a pipeline of writes ends with [default: none on Abreast, aof elsewhere]
    #[arg(long)]
    wait: Option<Wait>,
    /// The members of a large collection, the bytes of a large string, and the members churned
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(FEW..=50_000_000))]
    size: u64,
    /// The shapes of key to try
    #[arg(long, value_delimiter = ',', default_value = "small,large,churned")]
    shapes: Vec<Shape>,
    /// Time only the requests that contain this text, such as ZREVRANK, or one family: string,
    /// hash, set, zset, lex, list, stream or group
    #[arg(long, default_value = "", hide_default_value = true)]
    only: String,
    /// How long to time each request
    #[arg(long, value_name = "MS", default_value_t = 500)]
    millis: u64,
    /// How many connections send at once
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// The requests that each sends together
    #[arg(long, default_value_t = 128, value_parser = value_parser!(u16).range(1..=4096))]
    pipeline: u16,
    // Off by default, since people read the usual output. Turn it on for a script. It has no gain
    // to measure, and no journal entry covers it.
    /// End with the results as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Serialize)]
struct Row {
    request: &'static str,
    shape: Shape,
    /// For each server. Zero if it gave an error.
    commands_per_second: Vec<u64>,
}

impl std::fmt::Display for Row {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:56} {:8}", self.request, format!("{:?}", self.shape).to_lowercase())?;
        self.commands_per_second.iter().try_for_each(|rate| write!(f, " {rate:>16}"))?;
        match self.commands_per_second[..] {
            [first, .., last] => write!(f, " {:>7.2}", first as f64 / last as f64),
            _ => Ok(()),
        }
    }
}

/// Prints a line for each request and shape.
pub fn run(args: &Args) -> Result<ExitCode> {
    let credentials = args.sign_in.credentials()?;
    let open = |address: &String| Server::open(address, credentials.as_ref(), args);
    let mut servers = args.servers.iter().map(open).collect::<Result<Vec<_>>>()?;
    let names: String = args.servers.iter().map(|address| format!(" {address:>16}")).collect();
    println!(
        "{:65}{names}{}",
        "commands a second",
        if servers.len() > 1 { "   ratio" } else { "" }
    );
    let mut rows = Vec::new();
    for family in &FAMILIES {
        for &shape in &args.shapes {
            let is_wanted =
                |case: &&Case| family.name == args.only || case.request.contains(&args.only);
            let cases: Vec<_> = family.cases.iter().filter(is_wanted).collect();
            if cases.is_empty() {
                continue;
            }
            let key = Key::new(family, shape, args.size);
            servers.iter_mut().try_for_each(|server| server.build(&key))?;
            for case in cases {
                let rate = |server: &mut Server| {
                    let rate = server.time(case, &key, args);
                    rate.inspect_err(|error| eprintln!("{}: {error:#}", case.request)).unwrap_or(0)
                };
                let commands_per_second = servers.iter_mut().map(rate).collect();
                let row = Row { request: case.request, shape, commands_per_second };
                println!("{row}");
                rows.push(row);
            }
            servers.iter_mut().try_for_each(|server| server.delete(&key))?;
        }
    }
    if args.json {
        println!("{}", serde_json::json!({ "servers": args.servers, "results": rows }));
    }
    Ok(ExitCode::SUCCESS)
}

/// The key that some cases are timed on.
struct Key {
    name: String,
    family: &'static Family,
    shape: Shape,
    /// Its members, or as many numbers as it has bytes. Those before them have been deleted.
    members: Range<u64>,
    next_new: AtomicU64,
}

impl Key {
    fn new(family: &'static Family, shape: Shape, size: u64) -> Self {
        let (deleted, len) = match shape {
            Shape::Small => (0, FEW),
            Shape::Churned if family.name != STRING => (size, FEW),
            Shape::Large | Shape::Churned => (0, size),
        };
        let members = FIRST_MEMBER + deleted..FIRST_MEMBER + deleted + len;
        let name = format!("{:06x}:{}", rand::random::<u32>() >> 8, family.name);
        Self { name, family, shape, next_new: members.end.into(), members }
    }

    fn len(&self) -> u64 {
        self.members.end - self.members.start
    }
}

struct Server {
    clients: Vec<Client>,
    wait: Wait,
}

impl Server {
    fn open(address: &str, credentials: Option<&Credentials>, args: &Args) -> Result<Self> {
        let clients = (0..args.connections).map(|_| Client::open(address, credentials));
        let mut clients = clients.collect::<Result<Vec<_>>>()?;
        clients[0].queue(&[b"POSITION"]);
        let is_abreast = clients[0].flush().is_ok();
        let wait = args.wait.unwrap_or(if is_abreast { Wait::None } else { Wait::Aof });
        Ok(Self { clients, wait })
    }

    fn build(&mut self, key: &Key) -> Result<()> {
        let Range { start, end } = key.members;
        if let Some(request) = key.family.create {
            self.repeat(request, key, 0..1)?;
        }
        if key.family.name != STRING {
            self.repeat(key.family.add, key, FIRST_MEMBER..end)?;
            return self.repeat(key.family.remove, key, FIRST_MEMBER..start);
        }
        if key.shape == Shape::Churned {
            // Each of these is ten bytes.
            return self.repeat("APPEND KEY -NEW", key, start..start + key.len().div_ceil(10));
        }
        let text: Vec<u8> = (0..key.len()).map(|_| rand::random_range(b'a'..=b'z')).collect();
        self.clients[0].queue(&[b"SET", key.name.as_bytes(), &text]);
        self.clients[0].flush()
    }

    /// Runs a request with each number as `NEW`.
    fn repeat(&mut self, request: &str, key: &Key, numbers: Range<u64>) -> Result<()> {
        let (client, template) = (&mut self.clients[0], Template::new(request, &key.name));
        for first in numbers.clone().step_by(BUILD_PIPELINE) {
            for new in (first..numbers.end).take(BUILD_PIPELINE) {
                client.queue_request(&template, [0, 0, new]);
            }
            client.flush().with_context(|| format!("building a key with {request}"))?;
        }
        Ok(())
    }

    fn delete(&mut self, key: &Key) -> Result<()> {
        self.repeat("DEL KEY KEY:2", key, 0..1)
    }

    /// Returns the commands answered in a second.
    fn time(&mut self, case: &Case, key: &Key, args: &Args) -> Result<u64> {
        let template = Template::new(case.request, &key.name);
        let wait = self.wait.command().filter(|_| case.writes);
        let pipeline = if case.is_linear && key.shape == Shape::Large { 1 } else { args.pipeline };
        let (began, length) = (Instant::now(), Duration::from_millis(args.millis));
        let send = |client: &mut Client| -> Result<usize> {
            let (mut commands, rng) = (0, &mut rand::rng());
            while commands == 0 || began.elapsed() < length {
                for _ in 0..pipeline {
                    let (old, rank) =
                        (rng.random_range(0..key.len()), rng.random_range(0..key.len()));
                    let new = key.next_new.fetch_add(1, Ordering::Relaxed);
                    commands +=
                        client.queue_request(&template, [key.members.start + old, rank, new]);
                }
                wait.inspect(|wait| client.queue(wait));
                client.flush()?;
            }
            Ok(commands)
        };
        let commands: Result<usize> = std::thread::scope(|scope| {
            let threads: Vec<_> =
                self.clients.iter_mut().map(|c| scope.spawn(|| send(c))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a client panicked")).sum()
        });
        Ok((commands? as f64 / began.elapsed().as_secs_f64()) as u64)
    }
}

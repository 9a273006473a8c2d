//! `abreast bench commands`: times every family of commands on small, large and churned keys.
//!
//! It is there to find cliffs: a command that is much slower on one shape of key than on another,
//! or on one server than on another. All connections work on the same keys, in a closed loop. It
//! reports error replies, and does not otherwise check the answers.

mod cases;
mod client;
mod server;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use abreast_security::{SignIn, read_pem};
use anstream::println;
use anyhow::{Result, ensure};
use clap::value_parser;
use serde::Serialize;

use self::cases::{Case, Family, Shape};
use self::client::Endpoint;
use self::server::{FEW, Key, Server, Timing, Traffic};
use crate::load::Wait;

/// Times every family of commands on small, large and heavily churned keys, on Abreast or any
/// Redis-protocol server. It deletes its keys afterwards.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The primaries to time, one after the other. The first is compared with the others
    #[arg(value_name = "HOST:PORT", default_value = "127.0.0.1:7000", value_delimiter = ',')]
    servers: Vec<String>,
    #[command(flatten)]
    sign_in: SignIn,
    /// Use TLS, and trust the authority in this PEM file
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    // The weaker waits are off by default, so that another server is timed at Abreast's durability.
    // Choose one to see what that durability costs it. The gain was not recorded.
    // journal/decisions/load-generator.md says how the default is made fair.
    /// What a pipeline of writes ends with, on other servers than Abreast. Each gets a column
    #[arg(long, value_delimiter = ',', default_value = "aof")]
    wait: Vec<Wait>,
    /// The members of a large collection, the bytes of a large string, and the members churned
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(FEW..=50_000_000))]
    size: u64,
    /// The shapes of key to try
    #[arg(long, value_delimiter = ',', default_value = "small,large,churned")]
    shapes: Vec<Shape>,
    /// Time only the requests that contain one of these texts, such as ZREVRANK, or these families:
    /// string, hash, set, zset, lex, list, stream, group, bits, hll, geo, keys, bulk, transactions, scripts,
    /// queues, pubsub and server
    #[arg(long, value_delimiter = ',', default_value = "", hide_default_value = true)]
    only: Vec<String>,
    // Off by default, since the server may have data. Turn it on for one that is only for benchmarks,
    // to time flushes and notifications too. See journal/decisions/switches.md.
    /// Also time the family "server", which empties databases 14 and 15 and resets notify-keyspace-events
    #[arg(long)]
    destructive: bool,
    /// How long to time each request
    #[arg(long, value_name = "MS", default_value_t = 500)]
    millis: u64,
    /// How many connections send at once. Several numbers are paired with those of --pipeline
    #[arg(long, value_delimiter = ',', default_value = "4", value_parser = value_parser!(u16).range(1..))]
    connections: Vec<u16>,
    /// The requests that each sends together
    #[arg(long, value_delimiter = ',', default_value = "128", value_parser = value_parser!(u16).range(1..=4096))]
    pipeline: Vec<u16>,
    // Off by default, since people read the usual output. Turn it on for a script. It has no gain
    // to measure. See journal/decisions/switches.md.
    /// End with the results as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Serialize)]
struct Row {
    family: &'static str,
    request: &'static str,
    shape: Shape,
    connections: u16,
    pipeline: u16,
    /// For each column. Zero if it gave an error.
    commands_per_second: Vec<u64>,
    /// For each column, the server's CPU time for a command.
    cpu_us: Vec<Option<f64>>,
}

impl std::fmt::Display for Row {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let shape = format!("{:?}", self.shape).to_lowercase();
        write!(
            f,
            "{:56.56} {shape:8} {:>4} x {:<4}",
            self.request, self.connections, self.pipeline
        )?;
        for (rate, cpu_us) in self.commands_per_second.iter().zip(&self.cpu_us) {
            let cpu = cpu_us.map(|us| format!("({us:.1})")).unwrap_or_default();
            write!(f, " {rate:>10} {cpu:>10}")?;
        }
        let (first, others) = self.commands_per_second.split_first().expect("there is a server");
        others.iter().try_for_each(|other| write!(f, " {:>7.2}", *first as f64 / *other as f64))
    }
}

/// The servers, and a column for each way in which each is timed.
struct Comparison<'a> {
    args: &'a Args,
    servers: Vec<Server>,
    /// The server's place, and what its writes wait for.
    columns: Vec<(usize, Wait)>,
    rows: Vec<Row>,
}

/// Prints a line for each request, shape and load.
pub fn run(args: &Args) -> Result<ExitCode> {
    ensure!(
        args.connections.len() == args.pipeline.len(),
        "give --connections and --pipeline equally many numbers"
    );
    let mut comparison = Comparison::open(args)?;
    let name = |&(server, wait): &(usize, Wait)| {
        format!(" {:>21}", format!("{} {wait:?}", args.servers[server]).to_lowercase())
    };
    let names = String::from_iter(comparison.columns.iter().map(name));
    let ratios = "   ratio".repeat(comparison.columns.len() - 1);
    println!("{:77}{names}{ratios}", "commands a second (the server's CPU µs for each)");
    for family in cases::families() {
        let is_wanted = |case: &&Case| {
            let is_named =
                |only: &String| family.name == only || case.label().contains(only.as_str());
            args.only.iter().any(is_named) && (args.destructive || !family.is_destructive)
        };
        let cases = Vec::from_iter(family.cases.iter().filter(is_wanted));
        let has_cases = |shape: &&Shape| family.shapes.contains(shape) && !cases.is_empty();
        for &shape in args.shapes.iter().filter(has_cases) {
            comparison.time(family, shape, &cases)?;
        }
    }
    if args.json {
        let servers = Vec::from_iter(comparison.columns.iter().map(|it| &args.servers[it.0]));
        println!("{}", serde_json::json!({ "servers": servers, "results": comparison.rows }));
    }
    Ok(ExitCode::SUCCESS)
}

impl<'a> Comparison<'a> {
    fn open(args: &'a Args) -> Result<Self> {
        let (mut servers, mut columns) = (Vec::new(), Vec::new());
        for address in args.servers.iter().cloned() {
            let authority = args.tls_ca.as_deref().map(read_pem).transpose()?;
            let credentials = args.sign_in.credentials()?;
            let mut server = Server::open(Endpoint { address, credentials, authority })?;
            let waits = if server.is_abreast() { &[Wait::None] } else { &args.wait[..] };
            columns.extend(waits.iter().map(|wait| (servers.len(), *wait)));
            servers.push(server);
        }
        Ok(Self { args, servers, columns, rows: Vec::new() })
    }

    fn time(&mut self, family: &'static Family, shape: Shape, cases: &[&Case]) -> Result<()> {
        let (args, key) = (self.args, Key::new(family, shape, self.args.size));
        self.servers.iter_mut().try_for_each(|server| server.build(&key))?;
        for case in cases {
            for (&connections, &pipeline) in args.connections.iter().zip(&args.pipeline) {
                let (mut timings, length) =
                    (Vec::<Timing>::new(), Duration::from_millis(args.millis));
                for (nth, &(server, wait)) in self.columns.iter().enumerate() {
                    // A read waits for nothing, so it is timed once on each server.
                    if !case.writes && nth > 0 && self.columns[nth - 1].0 == server {
                        timings.push(timings[nth - 1]);
                        continue;
                    }
                    let traffic = Traffic { connections, pipeline, wait, length };
                    let timing = self.servers[server].time(case, &key, traffic);
                    let report = |error: &anyhow::Error| eprintln!("{}: {error:#}", case.label());
                    timings.push(timing.inspect_err(report).unwrap_or_default());
                }
                let (commands_per_second, cpu_us) =
                    timings.iter().map(|it| (it.commands_per_second, it.cpu_us)).unzip();
                let (family, request) = (family.name, case.label());
                let row = Row {
                    family,
                    request,
                    shape,
                    connections,
                    pipeline,
                    commands_per_second,
                    cpu_us,
                };
                println!("{row}");
                self.rows.push(row);
            }
        }
        self.servers.iter_mut().try_for_each(|server| server.delete(&key))
    }
}

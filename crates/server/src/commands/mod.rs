//! Commands that are about the connection or the node, and not the data. They work whatever state
//! the node is in, since clients send them to find out.

pub(crate) mod admin;
pub(crate) mod auth;
pub(crate) mod client;
pub(crate) mod info;
pub(crate) mod pubsub;
pub(crate) mod sentinel;
pub(crate) mod subcommands;
pub(crate) mod wait;

use std::time::Duration;

use abreast_commands::{Command, describe, wrong_arity};
use abreast_resp::{Protocol, Reply, parse_integer};

use crate::client::{Client, Draft, changed};
use crate::commands::sentinel::Port;
use crate::commands::subcommands::keyword;
use crate::commands::wait::Question;
use crate::errors;

impl Client {
    /// Runs a command that needs no data. All but those for subscriptions give one reply.
    pub(crate) fn answer(&mut self, command: &Command, args: &[&[u8]], reply: &mut Reply<'_>) {
        match (client::name_of(command, args), &args[1..]) {
            ("auth", words) => self.auth(words, reply),
            ("hello", options) => self.hello(options, reply),
            ("client|kill", _) => self.client_kill(&args[2..], reply),
            (name @ ("subscribe" | "psubscribe"), to) => {
                self.subscriptions.add(name, to, self.server.primary_watch.published(), reply)
            }
            (name @ ("unsubscribe" | "punsubscribe"), from) => {
                self.subscriptions.remove(name, from, reply)
            }
            _ => {
                let mut draft = self.draft();
                self.answer_on(&mut draft, command, args, reply);
                if let Some(settings) = changed(draft) {
                    self.adopt(settings);
                }
            }
        }
    }

    /// Runs one of those commands that a block may have. They change nothing but `draft`.
    pub(crate) fn answer_on(
        &self,
        draft: &mut Draft<'_>,
        command: &Command,
        args: &[&[u8]],
        reply: &mut Reply<'_>,
    ) {
        match (command.name, &args[1..]) {
            ("position", _) => match self.position {
                Some(position) => reply.integer(position.0 as i64),
                None => reply.error(errors::UNCERTAIN),
            },
            ("ping", [] | [_]) if self.is_subscribed() && self.protocol == Protocol::Resp2 => {
                reply.array(2);
                reply.bulk("pong");
                reply.bulk(args.get(1).copied().unwrap_or_default());
            }
            ("ping", []) => reply.simple("PONG"),
            ("ping" | "echo", [message]) => reply.bulk(message),
            ("readonly" | "readwrite" | "unwatch", _) => reply.ok(),
            ("select", [index]) => match parse_integer(index) {
                Some(0) => reply.ok(),
                Some(_) => reply.error("ERR DB index is out of range"),
                None => reply.error(errors::NOT_AN_INTEGER),
            },
            ("time", _) => time(self.server.node.clock().time_of_day(), reply),
            ("wait" | "waitaof", numbers) => self.wait(numbers, reply),
            ("client", _) => self.client_command(draft, args, reply),
            ("command", _) => describe(args, reply),
            ("config", _) => info::config(&self.server, args, reply),
            ("info", sections) => reply.verbatim(&info::text(&self.server, sections)),
            ("role", _) => sentinel::role(&self.server.node.status(), self.port, false, reply),
            ("sentinel", _) => sentinel::answer(&self.server, self.port, args, reply),
            (name, _) => wrong_arity(name, reply),
        }
    }

    /// `WAIT` or `WAITAOF` in a block, where as in Redis it does not wait.
    fn wait(&self, words: &[&[u8]], reply: &mut Reply<'_>) {
        match Question::parse(words) {
            Err(error) => reply.error(error),
            Ok(_) if self.position.is_none() => reply.error(errors::UNCERTAIN),
            Ok(question) => {
                question.answer(question.count(&self.server.node.holdings(), self.written), reply);
            }
        }
    }

    fn hello(&mut self, args: &[&[u8]], reply: &mut Reply<'_>) {
        let protocol = match args.first().map(|version| parse_integer(version)) {
            None => self.protocol,
            Some(Some(2)) => Protocol::Resp2,
            Some(Some(3)) => Protocol::Resp3,
            Some(Some(_)) => return reply.error("NOPROTO unsupported protocol version"),
            Some(None) => {
                return reply.error("ERR Protocol version is not an integer or out of range");
            }
        };
        let mut options = args.get(1..).unwrap_or_default();
        while let [option, rest @ ..] = options {
            options = match (&keyword(option)[..], rest) {
                (b"auth", [name, password, rest @ ..]) => match self.sign_in(name, password) {
                    Ok(()) => rest,
                    Err(error) => return reply.error(error),
                },
                (b"setname", [name, rest @ ..]) => {
                    let mut settings = self.settings().clone();
                    if let Err(error) = settings.set_name(name) {
                        return reply.error(error);
                    }
                    self.adopt(settings);
                    rest
                }
                _ => return reply.error(errors::SYNTAX),
            };
        }
        if self.role.is_none() {
            return reply.error(auth::NO_AUTH_FOR_HELLO);
        }
        self.protocol = protocol;
        reply.set_protocol(protocol);
        let is_primary = self.server.node.service().is_some_and(|s| s.sequencer.is_some());
        reply.map(7);
        for text in ["server", "redis", "version", info::REDIS_VERSION, "proto"] {
            reply.bulk(text);
        }
        reply.integer(if protocol == Protocol::Resp3 { 3 } else { 2 });
        reply.bulk("id");
        reply.integer(self.entry.id as i64);
        let mode = if self.port == Port::Sentinel { "sentinel" } else { "standalone" };
        for text in ["mode", mode, "role", if is_primary { "master" } else { "replica" }, "modules"]
        {
            reply.bulk(text);
        }
        reply.array(0);
    }
}

/// `TIME` goes by the cluster clock, so that a deadline worked out from it means what it should.
fn time(now: Duration, reply: &mut Reply<'_>) {
    reply.array(2);
    reply.bulk(now.as_secs().to_string());
    reply.bulk(now.subsec_micros().to_string());
}

//! Commands that are about the connection or the node, and not the data. They work whatever state
//! the node is in, since clients send them to find out.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use abreast_commands::{Command, describe, unknown_subcommand, wrong_arity};
use abreast_resp::{Protocol, Reply, parse_integer};

use crate::client::Client;
use crate::sentinel::Port;
use crate::{auth, errors, info, sentinel};

/// Bounds what a connection can make the node remember.
const MAX_NAME_BYTES: usize = 1024;
const MAX_CHANNELS: usize = 64;

impl Client {
    /// Runs a command that needs no data. All but the two for subscriptions give one reply.
    pub(crate) fn answer(&mut self, command: &Command, args: &[&[u8]], reply: &mut Reply<'_>) {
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
            ("time", _) => time(reply),
            ("wait" | "waitaof", numbers) => self.wait(numbers, reply),
            ("auth", words) => self.auth(words, reply),
            ("hello", options) => self.hello(options, reply),
            ("client", _) => self.client(args, reply),
            ("command", _) => describe(args, reply),
            ("config", _) => info::config(&self.server, args, reply),
            ("info", sections) => reply.verbatim(&info::text(&self.server, sections)),
            ("role", _) => sentinel::role(&self.server.node.status(), self.port, reply),
            ("sentinel", _) => sentinel::answer(&self.server.node.status(), self.port, args, reply),
            ("subscribe", channels) => self.subscribe(channels, reply),
            ("unsubscribe", channels) => self.unsubscribe(channels, reply),
            (name, _) => wrong_arity(name, reply),
        }
    }

    /// Every write is on the primary's disk and a backup's before it is acknowledged, so that is
    /// what `WAIT` and `WAITAOF` report, and they have nothing more to wait for.
    fn wait(&self, numbers: &[&[u8]], reply: &mut Reply<'_>) {
        if numbers.iter().any(|number| parse_integer(number).is_none()) {
            return reply.error(errors::NOT_AN_INTEGER);
        }
        if self.position.is_none() {
            return reply.error(errors::UNCERTAIN);
        }
        if numbers.len() == 3 {
            reply.array(2);
            reply.integer(1);
        }
        reply.integer(1);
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
            options = match (&option.to_ascii_lowercase()[..], rest) {
                (b"auth", [name, password, rest @ ..]) => match self.sign_in(name, password) {
                    Ok(()) => rest,
                    Err(error) => return reply.error(error),
                },
                (b"setname", [name, rest @ ..]) => match self.set_name(name) {
                    Ok(()) => rest,
                    Err(error) => return reply.error(error),
                },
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
        reply.integer(self.id as i64);
        let mode = if self.port == Port::Sentinel { "sentinel" } else { "standalone" };
        for text in ["mode", mode, "role", if is_primary { "master" } else { "replica" }, "modules"]
        {
            reply.bulk(text);
        }
        reply.array(0);
    }

    fn set_name(&mut self, name: &[u8]) -> Result<(), &'static str> {
        if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
            return Err("ERR Client names cannot contain spaces, newlines or special characters.");
        }
        self.name = name.to_vec();
        Ok(())
    }

    fn client(&mut self, args: &[&[u8]], reply: &mut Reply<'_>) {
        match (&args[1].to_ascii_lowercase()[..], &args[2..]) {
            (b"id", []) => reply.integer(self.id as i64),
            (b"getname", []) if self.name.is_empty() => reply.null(),
            (b"getname", []) => reply.bulk(&self.name),
            (b"setname", [name]) => match self.set_name(name) {
                Ok(()) => reply.ok(),
                Err(error) => reply.error(error),
            },
            (b"max-delay", [ms]) => match parse_integer(ms).map(u64::try_from) {
                Some(Ok(ms)) => {
                    self.max_delay = (ms > 0).then(|| Duration::from_millis(ms));
                    reply.ok();
                }
                _ => reply.error(errors::NOT_AN_INTEGER),
            },
            (b"setinfo", [_, _]) | (b"no-evict" | b"no-touch", [_]) => reply.ok(),
            // Connections belong to their threads, so each can list only itself.
            (b"info" | b"list", _) => {
                let (id, address, name) = (self.id, self.address, self.name.escape_ascii());
                let resp = if self.protocol == Protocol::Resp3 { 3 } else { 2 };
                reply.verbatim(&format!("id={id} addr={address} name={name} db=0 resp={resp}\n"));
            }
            _ => unknown_subcommand(args, reply),
        }
    }

    pub(crate) fn is_subscribed(&self) -> bool {
        !self.channels.is_empty()
    }

    /// Any channel may be named, but only Sentinel's `+switch-master` ever has a message.
    fn subscribe(&mut self, channels: &[&[u8]], reply: &mut Reply<'_>) {
        for channel in channels {
            if self.channels.len() == MAX_CHANNELS || channel.len() > MAX_NAME_BYTES {
                return reply.error("ERR too many channels, or too long a name");
            }
            self.channels.insert(channel.to_vec());
            self.confirm("subscribe", Some(channel), reply);
        }
    }

    fn unsubscribe(&mut self, channels: &[&[u8]], reply: &mut Reply<'_>) {
        let channels: Vec<Vec<u8>> = match channels {
            [] if self.channels.is_empty() => return self.confirm("unsubscribe", None, reply),
            [] => self.channels.iter().cloned().collect(),
            named => named.iter().map(|channel| channel.to_vec()).collect(),
        };
        for channel in channels {
            self.channels.remove(&channel);
            self.confirm("unsubscribe", Some(&channel), reply);
        }
    }

    fn confirm(&self, what: &str, channel: Option<&[u8]>, reply: &mut Reply<'_>) {
        reply.push(3);
        reply.bulk(what);
        match channel {
            Some(channel) => reply.bulk(channel),
            None => reply.null(),
        }
        reply.integer(self.channels.len() as i64);
    }

    /// Passes on the news of a failover, if this client wants it.
    pub(crate) fn announce(&self, news: &str, reply: &mut Reply<'_>) {
        if self.channels.contains(sentinel::SWITCH_CHANNEL.as_bytes()) {
            reply.push(3);
            ["message", sentinel::SWITCH_CHANNEL, news].iter().for_each(|text| reply.bulk(text));
        }
    }
}

fn time(reply: &mut Reply<'_>) {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    reply.array(2);
    reply.bulk(now.as_secs().to_string());
    reply.bulk(now.subsec_micros().to_string());
}

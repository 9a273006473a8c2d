//! `CLIENT subcommand …`: naming, listing and closing connections.
//!
//! `CLIENT MAX-DELAY` counts only the time for which the node is behind with the connection.
//! Waiting for a clock check does not count, nor does a wait that the client asked for. A slow
//! request that has begun to run is finished.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use abreast_commands::{ClientCommand, keyword};
use abreast_resp::{Reply, parse_integer};
use abreast_security::Reads;

use crate::blocking::Ending;
use crate::client::registry::Entry;
use crate::client::{Client, Draft, MAX_NAME_BYTES, Settings};
use crate::errors;
use crate::refusal::Refusal;

impl Client {
    /// Any subcommand but `KILL` and `UNBLOCK`.
    pub(crate) fn client_command(
        &self,
        draft: &mut Draft<'_>,
        id: ClientCommand,
        args: &[&[u8]],
        reply: &mut Reply<'_>,
    ) {
        let outcome = match id {
            ClientCommand::Id => return reply.integer(self.entry.id as i64),
            ClientCommand::GetName => match draft.name.as_str() {
                "" => return reply.null(),
                name => return reply.bulk(name),
            },
            ClientCommand::Info => return reply.verbatim(&self.entry.describe(Some(draft))),
            ClientCommand::List => self.list(draft, &args[2..]).map(|lines| reply.verbatim(&lines)),
            ClientCommand::SetName => {
                draft.to_mut().set_name(args[2]).map(|()| reply.ok()).map_err(str::to_owned)
            }
            ClientCommand::SetInfo => {
                draft.to_mut().set_info(args[2], args[3]).map(|()| reply.ok())
            }
            // Off by default, since a bulk load is always behind and retries nothing. A client that
            // retries TRYAGAIN should set it: under overload, 500 held the longest wait at 0.5 to
            // 1.1 s, against 5 to 7 s and growing. See journal/decisions/request-path.md.
            ClientCommand::MaxDelay => unsigned(args[2]).map(|ms| {
                draft.to_mut().max_delay = (ms > 0).then(|| Duration::from_millis(ms));
                reply.ok();
            }),
            ClientCommand::Reads if args.len() == 2 => {
                let reads = self.server.reads_of(draft, &self.user());
                // The users may have just been reloaded, and what this says must be in force.
                self.entry.choose_reads(&self.server);
                return reply.bulk(reads.name());
            }
            ClientCommand::Reads => draft.to_mut().set_reads(&args[2..]).map(|()| reply.ok()),
            ClientCommand::IgnoredSwitch => {
                let is_valid =
                    [&b"on"[..], b"off"].iter().any(|it| it.eq_ignore_ascii_case(args[2]));
                is_valid.then(|| reply.ok()).ok_or_else(|| errors::SYNTAX.to_owned())
            }
        };
        outcome.unwrap_or_else(|error| reply.error(error));
    }

    /// `CLIENT KILL`, given the words after those two.
    pub(crate) fn client_kill(&mut self, words: &[&[u8]], reply: &mut Reply<'_>) {
        match words {
            [address] => match self.kill(&[b"addr", address, b"skipme", b"no"]) {
                Ok(1..) => reply.ok(),
                _ => reply.error("ERR No such client"),
            },
            filters => match self.kill(filters) {
                Ok(count) => reply.integer(count),
                Err(error) => reply.error(error),
            },
        }
    }

    /// `CLIENT UNBLOCK`, given the words after those two.
    pub(crate) fn client_unblock(&self, words: &[&[u8]], reply: &mut Reply<'_>) {
        let ending = match words.get(1).map(|reason| keyword(reason)).as_deref() {
            _ if words.len() > 2 => return reply.error(errors::SYNTAX),
            None | Some(b"timeout") => Ending::TimedOut,
            Some(b"error") => Ending::Refused(Refusal::Unblocked),
            Some(_) => return reply.error("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR"),
        };
        let Some(id) = parse_integer(words[0]) else { return reply.error(errors::NOT_AN_INTEGER) };
        reply.integer(self.server.blocked.lock().release(id as u64, ending).into());
    }

    /// `CLIENT LIST [TYPE type | ID id…]`.
    fn list(&self, draft: &Settings, filter: &[&[u8]]) -> Result<String, String> {
        let clients = &self.server.clients;
        let entries: Vec<Arc<Entry>> = match filter {
            [] => clients.entries(),
            [word, kind] if word.eq_ignore_ascii_case(b"type") => {
                let filter = Filter::Type(Type::parse(kind)?);
                clients.entries().into_iter().filter(|entry| filter.matches(entry)).collect()
            }
            [word, ids @ ..] if word.eq_ignore_ascii_case(b"id") && !ids.is_empty() => {
                let ids: Option<Vec<i64>> = ids.iter().map(|id| parse_integer(id)).collect();
                let mut ids = ids.ok_or("ERR Invalid client ID")?;
                // Otherwise a request could have one long line repeated millions of times.
                let mut seen = HashSet::new();
                ids.retain(|id| seen.insert(*id));
                ids.into_iter().filter_map(|id| clients.get(id as u64)).collect()
            }
            _ => return Err(errors::SYNTAX.to_owned()),
        };
        let describe =
            |entry: &Arc<Entry>| entry.describe((entry.id == self.entry.id).then_some(draft));
        Ok(entries.iter().map(describe).collect())
    }

    /// `CLIENT KILL filter value…`. Returns how many connections matched every filter.
    fn kill(&mut self, words: &[&[u8]]) -> Result<i64, String> {
        let (mut filters, mut skip_self) = (Vec::new(), true);
        for pair in words.chunks(2) {
            let [word, value] = *pair else { return Err(errors::SYNTAX.to_owned()) };
            match (&keyword(word)[..], &keyword(value)[..]) {
                (b"skipme", b"yes") => skip_self = true,
                (b"skipme", b"no") => skip_self = false,
                (word, _) => filters.push(Filter::parse(word, value)?),
            }
        }
        let mut killed = 0;
        for entry in self.server.clients.entries() {
            if !filters.iter().all(|filter| filter.matches(&entry)) {
                continue;
            }
            if entry.id != self.entry.id {
                killed += i64::from(self.server.clients.kill(entry.id));
            } else if !skip_self {
                self.killed_itself = true;
                killed += 1;
            }
        }
        Ok(killed)
    }
}

impl Settings {
    pub(crate) fn set_name(&mut self, name: &[u8]) -> Result<(), &'static str> {
        self.name = label(name)
            .ok_or("ERR Client names cannot contain spaces, newlines or special characters.")?;
        Ok(())
    }

    fn set_reads(&mut self, words: &[&[u8]]) -> Result<(), String> {
        self.reads = match words {
            [word] if word.eq_ignore_ascii_case(b"default") => None,
            [word] => Some(Reads::named(word).ok_or(errors::SYNTAX)?),
            _ => return Err(errors::SYNTAX.to_owned()),
        };
        Ok(())
    }

    fn set_info(&mut self, field: &[u8], value: &[u8]) -> Result<(), String> {
        let place = match &keyword(field)[..] {
            b"lib-name" => &mut self.library,
            b"lib-ver" => &mut self.library_version,
            _ => return Err(format!("ERR Unrecognized option '{}'", quoted(field))),
        };
        *place = label(value).ok_or_else(|| {
            format!("ERR {} cannot contain spaces, newlines or special characters.", quoted(field))
        })?;
        Ok(())
    }
}

/// Redis's classes of connection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Type {
    Normal,
    PubSub,
    /// `master` or `replica`. Nodes use a port of their own for that, so no client is one.
    Replication,
}

impl Type {
    fn parse(name: &[u8]) -> Result<Self, String> {
        match &keyword(name)[..] {
            b"normal" => Ok(Self::Normal),
            b"pubsub" => Ok(Self::PubSub),
            b"master" | b"replica" | b"slave" => Ok(Self::Replication),
            _ => Err(format!("ERR Unknown client type '{}'", quoted(name))),
        }
    }

    fn of(entry: &Entry) -> Self {
        if entry.details.lock().activity.is_subscribed() { Self::PubSub } else { Self::Normal }
    }
}

enum Filter<'a> {
    Id(u64),
    Type(Type),
    User(&'a [u8]),
    Address(&'a [u8]),
    LocalAddress(&'a [u8]),
    OlderThan(Duration),
}

impl<'a> Filter<'a> {
    fn parse(word: &[u8], value: &'a [u8]) -> Result<Self, String> {
        Ok(match word {
            b"id" => match unsigned(value) {
                Ok(id @ 1..) => Self::Id(id),
                _ => return Err("ERR client-id should be greater than 0".to_owned()),
            },
            b"type" => Self::Type(Type::parse(value)?),
            b"user" => Self::User(value),
            b"addr" => Self::Address(value),
            b"laddr" => Self::LocalAddress(value),
            b"maxage" => Self::OlderThan(Duration::from_secs(unsigned(value)?)),
            _ => return Err(errors::SYNTAX.to_owned()),
        })
    }

    fn matches(&self, entry: &Entry) -> bool {
        match *self {
            Self::Id(id) => entry.id == id,
            Self::Type(kind) => Type::of(entry) == kind,
            Self::User(name) => entry.details.lock().user.as_bytes() == name,
            Self::Address(text) => entry.address.to_string().as_bytes() == text,
            Self::LocalAddress(text) => entry.local_address.to_string().as_bytes() == text,
            Self::OlderThan(age) => entry.opened.elapsed() >= age,
        }
    }
}

/// `text`, if it can be a field of `CLIENT LIST` without posing as other fields or lines.
fn label(text: &[u8]) -> Option<String> {
    let is_fit = text.len() <= MAX_NAME_BYTES && text.iter().all(u8::is_ascii_graphic);
    is_fit.then(|| String::from_utf8_lossy(text).into_owned())
}

fn unsigned(text: &[u8]) -> Result<u64, String> {
    let number = parse_integer(text).and_then(|number| u64::try_from(number).ok());
    number.ok_or_else(|| errors::NOT_AN_INTEGER.to_owned())
}

/// The start of an argument, for an error.
fn quoted(text: &[u8]) -> impl std::fmt::Display {
    text[..text.len().min(128)].escape_ascii()
}

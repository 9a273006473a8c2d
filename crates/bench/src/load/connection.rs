//! One pipelined connection, which never blocks.
//!
//! On Valkey a write is saved only once a later `WAITAOF` on its connection has returned, and
//! nothing behind that command runs until it has. So a connection that waits has one batch out at
//! a time, with one `WAITAOF` for all of it, and gathers the next batch meanwhile: group commit,
//! done by the client.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read as _, Write as _};

use mio::net::TcpStream;

use super::clock::{Clock, Nanos};
use super::ledger::Owed;
use super::once::{Client, Ticket};
use super::wire::{self, Replies, Scanner, Stop};
use crate::workload::{Dataset, Read, Receipt, Write};

/// No more requests are taken while this much is unsent.
const MAX_OUTBOX: usize = 16 << 20;
/// No right answer is longer than this.
const MAX_INBOX: usize = 64 << 20;
/// Whatever is behind an `AT` on its connection waits too, so it soon gives up and asks again.
const AT_TIMEOUT_MS: &[u8] = b"100";
const ASK_ROLE: &[&[u8]] = &[b"INFO", b"replication"];

#[derive(Debug)]
pub(super) enum Request {
    /// If it is `probed`, its way to the backups is followed.
    Write { write: Write, probed: bool, ticket: Option<Ticket> },
    /// What is `owed` is the write that it looks for.
    Read { read: Read, owed: Owed },
    /// Looks on the primary for the comment with this id, which has just been acknowledged.
    ReadBack { id: u64, owed: Owed },
    /// Looks for a comment on a backup. With a position, it goes inside an `AT` that waits for that.
    Probe { id: u64, at: Option<u64> },
}

impl Request {
    /// Whether `INFO` goes before it and after it.
    pub(super) fn asks_role(&self) -> bool {
        matches!(self, Self::Read { owed, .. } | Self::ReadBack { owed, .. } if owed.asks_role())
    }
}

/// A request that has no answer yet.
pub(super) struct Pending {
    pub(super) request: Request,
    pub(super) due: Nanos,
    /// The writes with lower receipts had been acknowledged when it was made.
    pub(super) next_receipt: Receipt,
    /// Whether `POSITION` follows it.
    pub(super) with_position: bool,
}

/// The replies to one request.
pub(super) struct Answer<'a> {
    pub(super) replies: Replies<'a>,
    /// The last position that this connection reported.
    pub(super) position: &'a mut u64,
}

/// Takes a connection's answers, with the time at which each came.
pub(super) trait Recipient {
    /// Takes the answer at the front of `unscanned` if that is whole and right, and says how long it was.
    /// So the usual answer is parsed only once.
    fn take_if_right(&mut self, to: &Pending, unscanned: Answer<'_>, now: Nanos) -> Option<usize>;
    /// Takes any other answer, once it is whole.
    fn take(&mut self, to: Pending, answer: Answer<'_>, now: Nanos);
}

/// Why a connection is of no more use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Broken {
    Closed,
    Silent,
    Garbled,
}

pub(super) struct Connection {
    pub(super) socket: TcpStream,
    /// With `--once`, it numbers the writes that have no ticket yet.
    pub(super) client: Option<Client>,
    /// How many greetings the server has yet to accept. Until then it is sent no requests.
    greetings: usize,
    opened: Nanos,
    outbox: Vec<u8>,
    /// How much of `outbox` may be sent. The rest is the batch being gathered.
    released: usize,
    /// How many requests that batch has.
    gathered: usize,
    /// The start of an answer whose end has not come.
    inbox: Vec<u8>,
    /// Oldest first, each with the number of replies that it gets.
    pending: VecDeque<(Pending, usize)>,
    /// The command that follows each batch, if any.
    wait: Option<&'static [&'static [u8]]>,
    /// How many of `pending` are in front of a `wait` that has not returned.
    waiting: usize,
    position: u64,
}

impl Connection {
    pub(super) fn new(
        socket: TcpStream,
        greetings: &[Vec<&[u8]>],
        wait: Option<&'static [&'static [u8]]>,
        now: Nanos,
    ) -> Self {
        let mut outbox = Vec::new();
        greetings.iter().for_each(|greeting| wire::encode(&mut outbox, greeting));
        Self {
            socket,
            client: None,
            greetings: greetings.len(),
            opened: now,
            released: outbox.len(),
            outbox,
            gathered: 0,
            inbox: Vec::new(),
            pending: VecDeque::new(),
            wait,
            waiting: 0,
            position: 0,
        }
    }

    pub(super) fn takes_requests(&self) -> bool {
        self.greetings == 0 && self.outbox.len() < MAX_OUTBOX
    }

    /// Whether a request would leave at the next flush, in a batch of at most `pipeline`.
    pub(super) fn is_free(&self, pipeline: usize) -> bool {
        self.takes_requests() && self.waiting == 0 && self.gathered < pipeline
    }

    pub(super) fn has_unsent(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// Since when the server has owed an answer.
    pub(super) fn owed_since(&self) -> Option<Nanos> {
        if self.greetings == 0 {
            // Under `ONCE`, old writes would otherwise get each new connection closed and be sent again.
            let earliest = if self.client.is_some() { self.opened } else { 0 };
            self.pending.front().map(|(first, _)| first.due.max(earliest))
        } else {
            Some(self.opened)
        }
    }

    pub(super) fn push(&mut self, mut pending: Pending, data: &Dataset, now_ms: u64) {
        if let Request::Write { ticket: ticket @ None, .. } = &mut pending.request {
            *ticket = self.client.as_mut().map(Client::next_ticket);
        }
        let mut replies = 0;
        let mut out = |command: &[&[u8]]| {
            wire::encode(&mut self.outbox, command);
            replies += 1;
        };
        let asks_role = pending.request.asks_role();
        if asks_role {
            out(ASK_ROLE);
        }
        match &pending.request {
            Request::Write { write, ticket, .. } => {
                out(&[b"MULTI"]);
                write.commands(data, now_ms, &mut out);
                match ticket {
                    None => out(&[b"EXEC"]),
                    Some(ticket) => ticket.exec(&mut out),
                }
            }
            Request::Read { read, .. } if read.is_block() => {
                out(&[b"MULTI"]);
                read.commands(data, &mut out);
                out(&[b"EXEC"]);
            }
            Request::Read { read, .. } => read.commands(data, &mut out),
            Request::ReadBack { id, .. } => Read::Texts(vec![*id]).commands(data, &mut out),
            Request::Probe { id, at } => {
                let min = at.map(|position| position.to_string());
                let wrapper = min.as_ref().map(|min| [b"AT", min.as_bytes(), AT_TIMEOUT_MS]);
                Read::Texts(vec![*id]).commands(data, &mut |command: &[&[u8]]| {
                    out(&[wrapper.as_ref().map_or(&[][..], |wrapper| wrapper), command].concat());
                });
            }
        }
        if pending.with_position {
            out(&[b"POSITION"]);
        }
        if asks_role {
            out(ASK_ROLE);
        }
        self.pending.push_back((pending, replies));
        self.gathered += 1;
    }

    /// Sends what it may and the socket takes.
    pub(super) fn flush(&mut self) -> Result<(), Broken> {
        if self.gathered > 0 && self.waiting == 0 {
            if let Some(wait) = self.wait {
                wire::encode(&mut self.outbox, wait);
                self.waiting = self.gathered;
            }
            (self.released, self.gathered) = (self.outbox.len(), 0);
        }
        if self.released > 0 {
            let sent = unless_blocked(self.socket.write(&self.outbox[..self.released]))?;
            self.released -= self.outbox.drain(..sent.unwrap_or(0)).len();
        }
        Ok(())
    }

    /// Empties the socket, and hands over each request whose answer is complete, and when it was.
    pub(super) fn receive(
        &mut self,
        scratch: &mut [u8],
        clock: &Clock,
        to: &mut impl Recipient,
    ) -> Result<(), Broken> {
        while let Some(length) = unless_blocked(self.socket.read(scratch))? {
            if length == 0 {
                return Err(Broken::Closed);
            }
            // After each read: an answer timed before it came would make a backup look stale.
            let now = clock.now();
            let mut inbox = std::mem::take(&mut self.inbox);
            if inbox.is_empty() {
                let used = self.deliver(&scratch[..length], to, now)?;
                inbox.extend_from_slice(&scratch[used..length]);
            } else {
                inbox.extend_from_slice(&scratch[..length]);
                let used = self.deliver(&inbox, to, now)?;
                inbox.drain(..used);
            }
            self.inbox = inbox;
            // A short read shows that the socket is empty, which saves a system call.
            if length < scratch.len() {
                break;
            }
        }
        Ok(())
    }

    /// Says how many bytes it used.
    fn deliver(
        &mut self,
        bytes: &[u8],
        to: &mut impl Recipient,
        now: Nanos,
    ) -> Result<usize, Broken> {
        let mut rest = Scanner(bytes);
        match self.deliver_from(&mut rest, to, now) {
            Ok(false) => Err(Broken::Closed),
            Ok(true) if rest.0.is_empty() => Ok(bytes.len()),
            Err(Stop::Incomplete) if rest.0.len() <= MAX_INBOX => Ok(bytes.len() - rest.0.len()),
            _ => Err(Broken::Garbled),
        }
    }

    /// Leaves `rest` at the first reply not delivered. Says whether the server accepted us.
    fn deliver_from(
        &mut self,
        rest: &mut Scanner<'_>,
        to: &mut impl Recipient,
        now: Nanos,
    ) -> Result<bool, Stop> {
        let mut ahead = *rest;
        if self.greetings > 0 {
            if ahead.replies(self.greetings)?.error.is_some() {
                return Ok(false);
            }
            (*rest, self.greetings) = (ahead, 0);
            return Ok(true);
        }
        let (mut count, mut wait_error) = (self.pending.len() - self.gathered, None);
        if self.waiting > 0 {
            count = self.waiting;
            ahead.replies(self.pending.iter().take(count).map(|(_, replies)| replies).sum())?;
            wait_error = ahead.replies(1)?.error;
        }
        for _ in 0..count {
            let replies = Replies { bytes: rest.0, error: wait_error };
            let unscanned = Answer { replies, position: &mut self.position };
            if let Some(length) = to.take_if_right(&self.pending[0].0, unscanned, now) {
                rest.0 = &rest.0[length..];
                self.pending.pop_front();
                continue;
            }
            let mut next = *rest;
            let mut replies = next.replies(self.pending[0].1)?;
            *rest = next;
            replies.error = replies.error.or(wait_error);
            let (pending, _) = self.pending.pop_front().expect("it was counted");
            to.take(pending, Answer { replies, position: &mut self.position }, now);
        }
        if std::mem::take(&mut self.waiting) > 0 {
            *rest = ahead;
        }
        Ok(true)
    }

    /// Closes it, and gives the requests that will now never be answered.
    pub(super) fn abandon(self) -> impl Iterator<Item = Pending> {
        self.pending.into_iter().map(|(pending, _)| pending)
    }
}

fn unless_blocked(result: io::Result<usize>) -> Result<Option<usize>, Broken> {
    match result {
        Ok(length) => Ok(Some(length)),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(_) => Err(Broken::Closed),
    }
}

#[cfg(test)]
mod tests;

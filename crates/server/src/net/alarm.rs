//! Keeps a client's cache from going stale while its session is on an errand, and can send it nothing.
//!
//! The exact invalidations have to wait, since the slow reply may hold an older value, and would be cached after them.

use std::collections::VecDeque;
use std::io;
use std::time::Instant;

use abreast_resp::{Protocol, Reply};
use bytes::{Buf, Bytes};

use crate::client::mailbox::{Mailbox, PushKind};
use crate::net::stream::Stream;
use crate::session::Session;
use crate::tracking::ALARM_INTERVAL;

pub(super) struct Alarm {
    protocol: Protocol,
    /// How many of the mailbox's invalidations will have been sent along with `unsent`.
    covered: u64,
    /// The replies that must go first, since the socket may have taken a part of one.
    unsent: VecDeque<Bytes>,
    /// How many bytes of them have gone.
    pub(super) sent: usize,
    pub(super) due: Instant,
}

impl Alarm {
    /// For a session that is about to leave, if its client can take invalidations.
    pub(super) fn of(session: &mut Session) -> Option<Box<Self>> {
        let Session { client, output, .. } = session;
        (client.protocol == Protocol::Resp3 || client.is_subscribed()).then(|| {
            // Those behind a held reply are not sent until the session is back.
            let is_held = output.waiting_for().is_some();
            Box::new(Self {
                protocol: client.protocol,
                covered: if is_held { 0 } else { client.entry.mailbox.invalidations_taken() },
                unsent: output.share_unsent(),
                sent: 0,
                due: Instant::now() + ALARM_INTERVAL,
            })
        })
    }

    /// Invalidates everything if that is due and needed. Says when it next is, unless it waits for the socket.
    pub(super) fn ring(
        &mut self,
        stream: &mut Stream,
        mailbox: &Mailbox,
        now: Instant,
    ) -> io::Result<Option<Instant>> {
        // This sends what TLS still holds.
        stream.write(&[])?;
        if now >= self.due {
            let is_needed = mailbox.invalidations_put() > self.covered;
            if !self.send_replies(stream)? || is_needed && !self.send_push(stream)? {
                return Ok(None);
            }
            self.due = now + ALARM_INTERVAL;
        }
        Ok(Some(self.due))
    }

    /// Says whether all have gone.
    fn send_replies(&mut self, stream: &mut Stream) -> io::Result<bool> {
        while let Some(piece) = self.unsent.front_mut().filter(|_| stream.is_writable()) {
            let sent = stream.write(piece)?;
            piece.advance(sent);
            self.sent += sent;
            if piece.is_empty() {
                self.unsent.pop_front();
            }
        }
        Ok(self.unsent.is_empty())
    }

    /// Says whether the socket had room.
    fn send_push(&self, stream: &mut Stream) -> io::Result<bool> {
        let mut push = Vec::new();
        PushKind::ALARM.encode(&[], &mut Reply::new(&mut push, self.protocol), true);
        match stream.write(&push)? {
            0 => Ok(false),
            sent if sent == push.len() => Ok(true),
            // The session's next reply could not follow a part of a push.
            _ => Err(io::ErrorKind::WriteZero.into()),
        }
    }
}

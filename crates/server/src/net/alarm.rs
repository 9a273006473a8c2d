//! Keeps a client's cache from going stale while its session is on an errand, and can send it nothing.

use std::io;
use std::time::Instant;

use crate::net::stream::Stream;
use crate::session::Session;
use crate::tracking::ALARM_INTERVAL;

pub(super) struct Alarm {
    push: Vec<u8>,
    pub(super) due: Instant,
}

impl Alarm {
    /// For a session that is about to leave, if its client needs one.
    pub(super) fn of(session: &Session) -> Option<Box<Self>> {
        let push = session.spare_alarm()?;
        Some(Box::new(Self { push, due: Instant::now() + ALARM_INTERVAL }))
    }

    /// Invalidates everything if that is due, and says when it next is.
    pub(super) fn ring(&mut self, stream: &mut Stream, now: Instant) -> io::Result<Instant> {
        if now >= self.due {
            self.due = now + ALARM_INTERVAL;
            // The session's next reply could not follow a part of a push.
            if (1..self.push.len()).contains(&stream.write(&self.push)?) {
                return Err(io::ErrorKind::WriteZero.into());
            }
        }
        Ok(self.due)
    }
}

//! Notices that a client has gone, while its connection is not reading.
//!
//! A connection with requests waiting leaves the rest in the socket, and the end of the input or a
//! reset is behind those. So once a second it asks the kernel instead. The end of the input is not
//! departure: a client may close its sending side, and still wants its writes applied.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::client::registry::Entry;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// How many bytes have come and wait in the socket. Only the socket's owner may call it.
#[expect(unsafe_code, reason = "the socket is inside halves that do not show it")]
pub(crate) fn unread_bytes(entry: &Entry) -> usize {
    // SAFETY: the caller owns the socket, so the descriptor is open throughout.
    let socket = unsafe { BorrowedFd::borrow_raw(entry.fd) };
    rustix::io::ioctl_fionread(socket).map_or(0, |bytes| bytes as usize)
}

#[derive(Default)]
pub(crate) struct HangupDetector {
    next_look: Option<Instant>,
    has_seen_end: bool,
}

impl HangupDetector {
    /// Whether the client has closed its sending side, behind what has been read.
    pub(crate) fn has_seen_end(&self) -> bool {
        self.has_seen_end
    }

    /// Fails if the connection has been reset. Otherwise says when to call this again, unless the
    /// connection `is_reading`, and will notice by itself. Only the socket's owner may call it.
    #[inline]
    pub(crate) fn keep_watch(
        &mut self,
        entry: &Entry,
        is_reading: bool,
    ) -> io::Result<Option<Instant>> {
        if is_reading {
            self.next_look = None;
            return Ok(None);
        }
        let now = Instant::now();
        if self.next_look.take_if(|due| *due <= now).is_some() {
            self.look(entry)?;
        }
        Ok(Some(*self.next_look.get_or_insert(now + LOOK_INTERVAL)))
    }

    #[cold]
    #[expect(unsafe_code, reason = "the socket is inside halves that do not show it")]
    fn look(&mut self, entry: &Entry) -> io::Result<()> {
        // SAFETY: the caller owns the socket, so the descriptor is open throughout.
        let socket = unsafe { BorrowedFd::borrow_raw(entry.fd) };
        let mut asked = [PollFd::new(&socket, PollFlags::RDHUP)];
        // If it is interrupted, it reports nothing, and the next look will do.
        _ = poll(&mut asked, Some(&Timespec::default()));
        let found = asked[0].revents();
        if found.intersects(PollFlags::ERR | PollFlags::HUP) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        self.has_seen_end |= found.contains(PollFlags::RDHUP);
        Ok(())
    }
}

//! A client's socket, with or without TLS. Nothing here blocks.
//!
//! The socket is polled edge-triggered, so it remembers what the kernel last said about it, and makes
//! no system call that is sure to fail.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};

use abreast_lobby::Session;
use mio::event::Event;
use mio::net::TcpStream;
use rustix::net::RecvFlags;

pub(super) struct Stream {
    socket: Socket,
    tls: Option<Session>,
    /// TLS may hold input, or the end of it, that it has already taken from the socket.
    tls_has_input: bool,
}

struct Socket {
    tcp: TcpStream,
    is_readable: bool,
    is_writable: bool,
    has_seen_end: bool,
    is_reset: bool,
}

impl Stream {
    /// `socket` must not block.
    pub(super) fn new(socket: std::net::TcpStream, tls: Option<Session>) -> Self {
        let socket = Socket {
            tcp: TcpStream::from_std(socket),
            is_readable: true,
            is_writable: true,
            has_seen_end: false,
            is_reset: false,
        };
        Self { socket, tls_has_input: tls.is_some(), tls }
    }

    pub(super) fn into_parts(self) -> (std::net::TcpStream, Option<Session>) {
        (self.socket.tcp.into(), self.tls)
    }

    pub(super) fn source(&mut self) -> &mut TcpStream {
        &mut self.socket.tcp
    }

    pub(super) fn note_event(&mut self, event: &Event) {
        let socket = &mut self.socket;
        socket.is_reset |= event.is_error() || event.is_write_closed();
        socket.has_seen_end |= event.is_read_closed() || socket.is_reset;
        socket.is_readable |= event.is_readable() || socket.has_seen_end;
        socket.is_writable |= event.is_writable() || socket.is_reset;
    }

    pub(super) fn is_plain(&self) -> bool {
        self.tls.is_none()
    }

    pub(super) fn is_readable(&self) -> bool {
        self.socket.is_readable || self.tls_has_input
    }

    pub(super) fn is_writable(&self) -> bool {
        self.socket.is_writable
    }

    /// Whether the client has closed its sending side, perhaps behind input that is still unread.
    pub(super) fn has_seen_end(&self) -> bool {
        self.socket.has_seen_end
    }

    /// Has TLS decrypt what it has room for, while nothing is being read. A client may close its side
    /// in TLS alone, of which the socket says nothing.
    pub(super) fn look_for_end(&mut self) {
        let Some(session) = &mut self.tls else { return };
        while !self.socket.has_seen_end
            && session.connection().read_tls(&mut self.socket).is_ok_and(|len| len > 0)
        {
            self.socket.is_reset |= self.socket.decrypt(session).is_err();
            self.socket.has_seen_end |= self.socket.is_reset;
            self.tls_has_input = true;
        }
    }

    pub(super) fn is_reset(&self) -> bool {
        self.socket.is_reset
    }

    /// Appends up to `limit` bytes to `buffer`, within its capacity, which must not be full. Returns
    /// how many: 0 at the end of the input, and `None` if there are none yet.
    pub(super) fn read(&mut self, buffer: &mut Vec<u8>, limit: usize) -> io::Result<Option<usize>> {
        let limit = limit.min(buffer.capacity() - buffer.len());
        let Some(session) = &mut self.tls else {
            return unless_blocked(self.socket.append_to(buffer, limit));
        };
        let mut len = 0;
        self.tls_has_input = true;
        while len < limit {
            let tls = session.connection();
            match tls.reader().into_first_chunk() {
                Ok([]) => break,
                Ok(chunk) => {
                    let taken = chunk.len().min(limit - len);
                    buffer.extend_from_slice(&chunk[..taken]);
                    tls.reader().consume(taken);
                    len += taken;
                }
                // Some clients close their sending side without saying so in TLS. That is the end of
                // the input like any other, since a request that it cuts short is never run.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) => {
                    let read = unless_blocked(tls.read_tls(&mut self.socket))?;
                    // A failure that was met in looking for the end is repeated here.
                    self.socket.decrypt(session)?;
                    if read.is_none() {
                        self.tls_has_input = false;
                        return Ok((len > 0).then_some(len));
                    }
                }
            }
        }
        Ok(Some(len))
    }

    /// Sends what TLS still holds, and then as many of `bytes` as there is room for. Returns how many.
    pub(super) fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = self.tls.as_mut().map(Session::connection) else {
            let sent = if bytes.is_empty() { Ok(0) } else { self.socket.write(bytes) };
            return Ok(unless_blocked(sent)?.unwrap_or(0));
        };
        let taken = tls.writer().write(bytes)?;
        while tls.wants_write() && unless_blocked(tls.write_tls(&mut self.socket))?.is_some() {}
        Ok(taken)
    }
}

fn unless_blocked(outcome: io::Result<usize>) -> io::Result<Option<usize>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Makes a system call if the socket `is_ready` for it. It stays so only if `enough` bytes move.
#[inline]
fn attempt(
    is_ready: &mut bool,
    enough: usize,
    call: impl FnOnce() -> io::Result<usize>,
) -> io::Result<usize> {
    let outcome = if *is_ready { call() } else { Err(ErrorKind::WouldBlock.into()) };
    *is_ready = outcome.as_ref().is_ok_and(|len| *len >= enough);
    outcome
}

impl Socket {
    /// Decrypts what `session` has read from it.
    fn decrypt(&mut self, session: &mut Session) -> io::Result<()> {
        let tls = session.connection();
        let state = tls.process_new_packets().map_err(|error| {
            // This sends the alert, if the socket has room for it.
            _ = tls.write_tls(self);
            io::Error::new(ErrorKind::InvalidData, error)
        })?;
        self.has_seen_end |= state.peer_has_closed();
        Ok(())
    }

    /// A shorter read than was `asked` for has emptied the socket, unless the end is still to be read.
    fn full_read(&self, asked: usize) -> usize {
        if self.has_seen_end { 0 } else { asked }
    }

    #[expect(unsafe_code, reason = "zeroing a large buffer before each read would cost too much")]
    fn append_to(&mut self, buffer: &mut Vec<u8>, limit: usize) -> io::Result<usize> {
        let enough = self.full_read(limit);
        attempt(&mut self.is_readable, enough, || {
            let room = &mut buffer.spare_capacity_mut()[..limit];
            let ((filled, _), _) = rustix::net::recv(&self.tcp, room, RecvFlags::empty())?;
            let len = filled.len();
            // SAFETY: `filled` is initialized, and is the start of the buffer's spare capacity.
            unsafe { buffer.set_len(buffer.len() + len) };
            Ok(len)
        })
    }
}

impl Read for Socket {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let enough = self.full_read(bytes.len());
        attempt(&mut self.is_readable, enough, || self.tcp.read(bytes))
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        attempt(&mut self.is_writable, 1, || self.tcp.write(bytes))
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        attempt(&mut self.is_writable, 1, || self.tcp.write_vectored(parts))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

//! A guest's connection, which counts what passes over it, and its way out of the lobby.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConnection;
use tokio_rustls::server::TlsStream;

use crate::hall::Stage;
use crate::{Pass, Ticket};

/// A guest may send no more than this in all, TLS's handshake included.
const MAX_READ_BYTES: usize = 128 << 10;

/// A caller that has not proved who it is. It reads and writes plain text, whatever is beneath.
pub struct Guest(Stream);

enum Stream {
    Plain(Metered),
    Tls(Box<TlsStream<Metered>>),
}

/// A connection that has left the lobby, and belongs to no runtime.
pub struct Admitted {
    /// It does not block.
    pub socket: std::net::TcpStream,
    /// If the port speaks TLS.
    pub session: Option<Session>,
    /// Keep it for as long as the connection is to count towards the port's places.
    pub pass: Pass,
}

/// TLS whose handshake is over, with whatever it has read since.
pub struct Session(TlsAcceptor, Box<ServerConnection>);

impl Session {
    /// Its state, for a caller that moves the bytes itself.
    pub fn connection(&mut self) -> &mut ServerConnection {
        &mut self.1
    }

    /// Goes on with it over `socket`, which must be the connection that it came with.
    pub async fn resume<S>(self, socket: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        self.0.accept_with(socket, |fresh| *fresh = *self.1).await
    }
}

impl Guest {
    /// `session` is the TLS of one that has been admitted before.
    pub(crate) async fn open(socket: Metered, session: Option<Session>) -> io::Result<Self> {
        Ok(Self(match (session, socket.ticket.shared.tls.clone()) {
            (None, None) => Stream::Plain(socket),
            (None, Some(tls)) => Stream::Tls(Box::new(Box::pin(tls.accept(socket)).await?)),
            (Some(tls), _) => Stream::Tls(Box::new(Box::pin(tls.resume(socket)).await?)),
        }))
    }

    /// Its TLS, if the port speaks that.
    pub fn tls(&self) -> Option<&ServerConnection> {
        if let Stream::Tls(stream) = &self.0 { Some(stream.get_ref().1) } else { None }
    }

    /// Makes it one of the last to go, since it knows something that strangers do not.
    pub fn vouch(&self) {
        self.socket().note(Stage::Vouched);
    }

    /// Favours later callers from its address, as admitting it would.
    pub fn remember(&self) {
        let Ticket { shared, id } = &*self.socket().ticket;
        shared.hall.lock().remember(*id);
    }

    /// Lifts its limits. This fails if it has just been told to go.
    pub fn admit(self) -> io::Result<Admitted> {
        let ticket = Arc::clone(&self.socket().ticket);
        if !ticket.shared.hall.lock().admit(ticket.id) {
            return Err(io::Error::other("it had to make room"));
        }
        let (mut metered, state) = match self.0 {
            Stream::Plain(socket) => (socket, None),
            Stream::Tls(stream) => {
                let (socket, state) = stream.into_inner();
                (socket, Some(Box::new(state)))
            }
        };
        let socket = metered.socket.take().expect("it is admitted once").into_std()?;
        let session = ticket.shared.tls.clone().zip(state).map(|(tls, state)| Session(tls, state));
        Ok(Admitted { socket, session, pass: Pass(ticket) })
    }

    fn socket(&self) -> &Metered {
        match &self.0 {
            Stream::Plain(socket) => socket,
            Stream::Tls(stream) => stream.get_ref().0,
        }
    }

    fn stream(&mut self) -> Pin<&mut dyn Duplex> {
        match &mut self.0 {
            Stream::Plain(socket) => Pin::new(socket),
            Stream::Tls(stream) => Pin::new(&mut **stream),
        }
    }
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Duplex for S {}

impl AsyncRead for Guest {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream().poll_read(context, buffer)
    }
}

impl AsyncWrite for Guest {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(context)
    }
}

/// A guest's socket, beneath any TLS.
pub(crate) struct Metered {
    /// None once it is admitted.
    socket: Option<TcpStream>,
    ticket: Arc<Ticket>,
    read: usize,
    written: usize,
}

impl Metered {
    pub(crate) fn new(socket: std::net::TcpStream, ticket: Arc<Ticket>) -> io::Result<Self> {
        Ok(Self { socket: Some(TcpStream::from_std(socket)?), ticket, read: 0, written: 0 })
    }

    /// Waits until there is something to read.
    pub(crate) async fn first_word(&self) -> io::Result<()> {
        let socket = self.socket.as_ref().expect("it is a guest");
        let look = || self.ticket.shared.first_word(socket);
        self.note(socket.async_io(Interest::READABLE, look).await?);
        Ok(())
    }

    fn note(&self, stage: Stage) {
        let Ticket { shared, id } = &*self.ticket;
        let mut hall = shared.hall.lock();
        hall.note(*id, stage, (self.read, self.written), shared.opened.elapsed());
    }

    fn socket(&mut self) -> Pin<&mut TcpStream> {
        Pin::new(self.socket.as_mut().expect("it is a guest"))
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        let Ticket { shared, id } = &*self.ticket;
        if let Some(socket) = &self.socket
            && shared.hall.lock().is_leaving(*id)
        {
            shared.say_farewell(socket);
        }
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read >= MAX_READ_BYTES {
            return Poll::Ready(Err(io::Error::other("it has sent too much")));
        }
        let before = buffer.filled().len();
        ready!(self.socket().poll_read(context, buffer))?;
        self.read += buffer.filled().len() - before;
        self.note(Stage::Speaking);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(self.socket().poll_write_vectored(context, parts))?;
        self.written += written;
        self.note(Stage::Answered);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_shutdown(context)
    }
}

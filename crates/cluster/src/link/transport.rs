//! What a link's bytes travel on: TCP, or TLS over it.

use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use std::{fmt, io};

use abreast_lobby::Session;
use abreast_security::{Live, TlsSettings, host_of};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ConnectionCommon;
use tokio_rustls::rustls::pki_types::ServerName;

/// Left alone, TLS asks the socket for 4 KiB at a time.
const CIPHERTEXT_BUFFER_SIZE: usize = 256 << 10;
/// A link sends at most one buffer a round trip. This is enough for 300 MB/s to a node 80 ms away.
const SEND_BUFFER_SIZE: usize = 32 << 20;

pub(super) type Reading = Box<dyn AsyncRead + Send + Unpin>;
pub(super) type Writing = Box<dyn AsyncWrite + Send + Unpin>;
/// A value that only the two ends of one TLS session know. Zeroes without TLS.
pub(super) type Binding = [u8; 32];

/// How links are encrypted. Every node has this, or none has.
#[derive(Clone)]
pub struct PeerTls {
    /// Shows a certificate for the host in this member's peer address.
    pub(super) acceptor: TlsAcceptor,
    /// Checks the other members' certificates.
    settings: Live<TlsSettings>,
}

impl From<Live<TlsSettings>> for PeerTls {
    fn from(settings: Live<TlsSettings>) -> Self {
        Self { acceptor: settings.acceptor(), settings }
    }
}

impl fmt::Debug for PeerTls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PeerTls(..)")
    }
}

pub(super) struct Transport {
    pub(super) reading: Reading,
    pub(super) writing: Writing,
    pub(super) binding: Binding,
}

impl Transport {
    /// The caller's end of `stream`, which was made to `address`. TLS carries `badge` as the name of a
    /// protocol, which the other end's TLS ignores.
    pub(super) async fn call(
        stream: TcpStream,
        address: &str,
        tls: Option<&PeerTls>,
        badge: &[u8],
    ) -> io::Result<Self> {
        let Some(tls) = tls else { return Ok(Self::plain(stream)) };
        let connector = tls.settings.get().connector();
        let name = ServerName::try_from(host_of(address)).map_err(io::Error::other)?;
        let stream = BufReader::with_capacity(CIPHERTEXT_BUFFER_SIZE, stream);
        let stream =
            connector.with_alpn(vec![badge.into()]).connect(name.to_owned(), stream).await?;
        Ok(Self::encrypted(binding(stream.get_ref().1)?, stream))
    }

    /// The other end, which has come through the lobby.
    pub(super) async fn resume(stream: TcpStream, session: Option<Session>) -> io::Result<Self> {
        let Some(session) = session else { return Ok(Self::plain(stream)) };
        let stream = BufReader::with_capacity(CIPHERTEXT_BUFFER_SIZE, stream);
        let stream = session.resume(stream).await?;
        Ok(Self::encrypted(binding(stream.get_ref().1)?, stream))
    }

    pub(super) fn plain(stream: TcpStream) -> Self {
        let (reading, writing) = stream.into_split();
        Self { reading: Box::new(reading), writing: Box::new(writing), binding: [0; 32] }
    }

    fn encrypted(binding: Binding, stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let (reading, writing) = tokio::io::split(stream);
        Self { reading: Box::new(Greedy(reading)), writing: Box::new(writing), binding }
    }
}

pub(super) fn binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<Binding> {
    let label = b"EXPORTER-Channel-Binding";
    session.export_keying_material([0; 32], label, None).map_err(io::Error::other)
}

/// Reads all that has arrived, as a socket does, where TLS would give one record. A backup then
/// gathers many batches for a sync in few calls.
struct Greedy<R>(R);

impl<R: AsyncRead + Unpin> AsyncRead for Greedy<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut room = buffer.remaining();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        while (1..room).contains(&buffer.remaining()) {
            room = buffer.remaining();
            // A failed session goes on failing, so the next call will report it.
            let _ = Pin::new(&mut self.0).poll_read(context, buffer);
        }
        Poll::Ready(Ok(()))
    }
}

/// A second handle on a link's socket, since the first disappears into its [`Transport`].
pub(super) struct Socket {
    handle: OwnedFd,
    pub(super) is_loopback: bool,
}

impl Socket {
    pub(super) fn of(stream: &TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        if let Some(size) = send_buffer_to_ask_for() {
            sockopt::set_socket_send_buffer_size(stream, size)?;
        }
        let is_loopback = stream.peer_addr()?.ip().to_canonical().is_loopback();
        Ok(Self { handle: rustix::io::fcntl_dupfd_cloexec(stream, 0)?, is_loopback })
    }

    /// Breaks the link if the other end takes nothing for `patience`, busy or idle. Left alone, TCP
    /// backs off for minutes, and a healed partition would stay cut.
    pub(super) fn give_up_after(&self, patience: Duration) -> io::Result<()> {
        sockopt::set_socket_keepalive(&self.handle, true)?;
        sockopt::set_tcp_keepidle(&self.handle, Duration::from_secs(1))?;
        sockopt::set_tcp_keepintvl(&self.handle, Duration::from_secs(1))?;
        Ok(sockopt::set_tcp_user_timeout(&self.handle, patience.as_millis() as u32)?)
    }
}

/// Linux has one limit for a send buffer that it sizes itself, and another for one that is asked
/// for, which it doubles. By default the second is twice the first in new kernels, and a tenth in old.
fn send_buffer_to_ask_for() -> Option<usize> {
    let limit = |name: &str| -> Option<usize> {
        let text = std::fs::read_to_string(format!("/proc/sys/net/{name}")).ok()?;
        text.split_whitespace().last()?.parse().ok()
    };
    let size = limit("core/wmem_max")?.min(SEND_BUFFER_SIZE / 2);
    (2 * size > limit("ipv4/tcp_wmem")?).then_some(size)
}

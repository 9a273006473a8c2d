//! A connection's orderly end, after its last reply. It may take seconds, so it is left to a task.

use std::io;
use std::os::fd::RawFd;
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::client::Client;
use crate::client::registry::Entry;
use crate::net::stream::Stream;

/// How long a closing connection waits for its client to close, once the last reply has been delivered.
const LINGER: Duration = Duration::from_secs(2);
/// How long its client may take none of the last replies.
pub(super) const UNREAD_WAIT: Duration = Duration::from_secs(10);
pub(super) const DELIVERY_POLL: Duration = Duration::from_millis(20);

/// Closes `stream` in the background. Its client counts towards `--max-clients` until then. One that
/// `will_reconnect` to the primary is kept until no node would send it back here.
pub(super) fn spawn(stream: Stream, mut client: Client, will_reconnect: bool) {
    let (server, entry, id) = (client.server.clone(), client.entry.clone(), client.entry.id);
    show_undelivered(&entry);
    let task = tokio::spawn(async move {
        if will_reconnect {
            client.server.primary_watch.superseded().await;
        }
        client.stop_listening();
        let (socket, tls) = stream.into_parts();
        let ending = async {
            let socket = tokio::net::TcpStream::from_std(socket)?;
            match tls {
                None => shut_down(socket).await,
                Some(tls) => shut_down(tls.resume(socket).await?).await,
            }
        };
        tokio::select! {
            biased;
            _ = ending => {}
            () = wait_for_delivery(&entry) => {}
        }
    });
    server.clients.attach(id, task.abort_handle());
}

/// Closes a connection whose few replies are sure to have left.
pub(super) async fn close(stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    tokio::time::timeout(LINGER, shut_down(stream)).await?
}

/// Waits for the client to close. A request that came to a closed socket would reset the connection, and
/// the kernel would drop the replies that it has yet to send.
async fn shut_down(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
}

/// Waits until the client has had time to close after its last reply, or has stopped taking them.
async fn wait_for_delivery(entry: &Entry) {
    let (mut last, mut moved) = (0, Instant::now());
    loop {
        let bytes = show_undelivered(entry);
        if std::mem::replace(&mut last, bytes) != bytes {
            moved = Instant::now();
        }
        let until = moved + if bytes == 0 { LINGER } else { UNREAD_WAIT };
        let Some(left) = until.checked_duration_since(Instant::now()) else { return };
        tokio::time::sleep(DELIVERY_POLL.max(moved.elapsed() / 4).min(left)).await;
    }
}

/// Has the `entry` of an open connection show what its client is owed, so that a node that is stopping
/// waits too. Returns that.
fn show_undelivered(entry: &Entry) -> usize {
    let bytes = undelivered_bytes(entry.fd);
    entry.details.lock().activity.output_bytes = bytes;
    bytes
}

/// How much of what was written to an open `socket` its peer has yet to acknowledge, apart from its end.
#[expect(unsafe_code, reason = "no safe library has this request")]
pub(super) fn undelivered_bytes(socket: RawFd) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `c_int`, or fails and leaves it as it is.
    unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut bytes) };
    (bytes as usize).saturating_sub(1)
}

//! A connection's orderly end, after its last reply. It may take seconds, so it is left to a task.

use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::client::Client;
use crate::client::registry::Entry;
use crate::net::patience::{LINGER, Patience};
use crate::net::stream::Stream;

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
        // Somebody who has logged out cannot stay by sending.
        let (dropped, may_stay) = (AtomicUsize::new(0), !client.has_logged_out());
        let note = |len| _ = dropped.fetch_add(usize::from(may_stay) * len, Relaxed);
        let ending = async {
            let socket = tokio::net::TcpStream::from_std(socket)?;
            match tls {
                None => shut_down(socket, note).await,
                Some(tls) => shut_down(tls.resume(socket).await?, note).await,
            }
        };
        tokio::select! {
            biased;
            _ = ending => {}
            () = wait_for_delivery(&entry, &dropped) => {}
        }
    });
    server.clients.attach(id, task.abort_handle());
}

/// Closes a connection whose few replies are sure to have left.
pub(super) async fn close(stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    tokio::time::timeout(LINGER, shut_down(stream, drop)).await?
}

/// Waits for the client to close. A request that came to a closed socket would reset the connection, and
/// the kernel would drop the replies that it has yet to send. `note` is told of the bytes that it drops.
async fn shut_down(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    note: impl Fn(usize),
) -> io::Result<()> {
    stream.shutdown().await?;
    let mut buffer = vec![0; 8 << 10];
    while let len @ 1.. = stream.read(&mut buffer).await? {
        note(len);
    }
    Ok(())
}

/// Waits until the client has had time to close after its last reply, or has stopped taking them.
async fn wait_for_delivery(entry: &Entry, dropped: &AtomicUsize) {
    let began = Instant::now();
    let mut patience = Patience::new(began);
    loop {
        let now = Instant::now();
        let until = patience.ends_at_last(show_undelivered(entry), dropped.load(Relaxed), now);
        let Some(left) = until.checked_duration_since(now) else { return };
        let poll = ((now - began) / 4).clamp(DELIVERY_POLL, LINGER / 4);
        tokio::time::sleep(poll.min(left)).await;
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

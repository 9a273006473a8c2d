//! A connection's orderly end, after its last reply. It may take seconds, so it is left to a task.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::client::Client;
use crate::net::stream::Stream;

/// How long a closing connection waits for its client to take the last replies.
const LINGER: Duration = Duration::from_secs(2);

/// Closes `stream` in the background. Its client counts towards `--max-clients` until then. One that
/// `will_reconnect` to the primary is kept until no node would send it back here.
pub(super) fn spawn(stream: Stream, client: Client, will_reconnect: bool) {
    let (server, id) = (client.server.clone(), client.entry.id);
    let task = tokio::spawn(async move {
        if will_reconnect {
            client.server.primary_watch.superseded().await;
        }
        let (socket, tls) = stream.into_parts();
        let socket = tokio::net::TcpStream::from_std(socket)?;
        match tls {
            None => close(socket).await,
            Some(tls) => close(tls.resume(socket).await?).await,
        }
    });
    server.clients.attach(id, task.abort_handle());
}

/// Closing with requests unread would reset the connection, and could destroy the last replies.
pub(super) async fn close(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    let linger = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    tokio::time::timeout(LINGER, linger).await?.map(drop)
}

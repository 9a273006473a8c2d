//! A connection's way in: TLS, then a password, each only if the node asks for it.
//!
//! Until it is through, a stranger has no session, one small request and one reply at a time, and
//! a few seconds in all. So the code that serves data is never reached without a password, and
//! pays nothing for these limits.

use std::io;
use std::time::{Duration, Instant};

use abreast_commands::{Command, wrong_arity};
use abreast_resp::{Limits, Reply};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::Client;
use crate::input::Input;
use crate::worker::Worker;
use crate::{REQUEST_LIMITS, Server, auth, connection};

const STRANGER_LIMITS: Limits = Limits { max_request_bytes: 16 << 10, max_args: 16 };
/// How long a stranger may take, and how long while the node is short of connections.
const PATIENCE: Duration = Duration::from_secs(10);
const CROWDED_PATIENCE: Duration = Duration::from_secs(1);

/// Serves a new connection, if it earns that.
pub(crate) async fn enter(
    worker: &Worker,
    mut socket: TcpStream,
    client: Client,
) -> io::Result<()> {
    let arrived = Instant::now();
    let Some(acceptor) = &client.server.tls else {
        let (reader, writer) = socket.split();
        return admit(worker, client, arrived, reader, writer).await;
    };
    // Boxed, so that plain connections do not carry room for TLS.
    let handshake = Box::pin(acceptor.accept(socket));
    Box::pin(async {
        let (reader, writer) = tokio::io::split(in_time(&client.server, arrived, handshake).await?);
        admit(worker, client, arrived, reader, writer).await
    })
    .await
}

async fn admit(
    worker: &Worker,
    mut client: Client,
    arrived: Instant,
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut input = Input::new(STRANGER_LIMITS);
    if client.role.is_none() {
        let server = client.server.clone();
        let signing_in = sign_in(&mut client, &mut input, &mut reader, &mut writer);
        if !in_time(&server, arrived, signing_in).await? {
            return connection::close(reader, writer).await;
        }
    }
    // What was sent behind the password has not been parsed yet, and may be of any size.
    input.set_limits(REQUEST_LIMITS);
    connection::serve(worker, client, input, reader, writer).await
}

/// Answers requests until one signs in. Says whether one did.
async fn sign_in(
    client: &mut Client,
    input: &mut Input,
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
) -> io::Result<bool> {
    while client.role.is_none() {
        let mut bytes = Vec::new();
        let mut reply = Reply::new(&mut bytes, client.protocol);
        input.parse_next();
        let goes_on = match (input.peek(), input.error()) {
            (Some(request), _) => Some(request.with_args(|args| answer(client, args, &mut reply))),
            (None, Some(error)) => {
                reply.error(format!("ERR {error}"));
                Some(false)
            }
            (None, None) => None,
        };
        writer.write_all(&bytes).await?;
        writer.flush().await?;
        match goes_on {
            Some(true) => input.pop(),
            Some(false) => return Ok(false),
            None if reader.read_buf(input.buffer()).await? == 0 => return Ok(false),
            None => {}
        }
    }
    Ok(true)
}

/// Says whether the connection may go on.
fn answer(client: &mut Client, args: &[&[u8]], reply: &mut Reply<'_>) -> bool {
    let Some(name) = args.first() else { return true };
    if auth::is_http(args) {
        return false;
    }
    match Command::find(name).map(|command| (command, command.name)) {
        Some((command, name)) if !command.accepts(args.len()) => wrong_arity(name, reply),
        Some((command, "auth" | "hello")) => client.answer(command, args, reply),
        Some((_, "reset")) => reply.simple("RESET"),
        Some((_, "quit")) => {
            reply.ok();
            return false;
        }
        _ => reply.error(auth::NO_AUTH),
    }
    !client.is_locked_out()
}

/// Gives `step` what is left of a stranger's time.
async fn in_time<T>(
    server: &Server,
    arrived: Instant,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let time_is_up = async {
        tokio::time::sleep_until((arrived + CROWDED_PATIENCE).into()).await;
        while arrived.elapsed() < PATIENCE && !server.is_crowded() {
            tokio::time::sleep(CROWDED_PATIENCE).await;
        }
    };
    tokio::select! {
        biased;
        outcome = step => outcome,
        () = time_is_up => Err(io::Error::new(io::ErrorKind::TimedOut, "it did not sign in")),
    }
}

//! A connection's way in: TLS, then a password, each only if the node asks for it.
//!
//! Until it is through, a stranger is a guest of the [lobby](abreast_lobby), on the lobby's threads.
//! It has no session, one small request and one reply at a time, and a few seconds in all. So the
//! code that serves data is never reached without a password, and pays nothing for these limits.

use std::io;
use std::time::Duration;

use abreast_commands::{Command, Flags, ServerCommand, wrong_arity};
use abreast_lobby::{Admitted, Guest, Lobby};
use abreast_resp::{Limits, Reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::client::Client;
use crate::client::input::Input;
use crate::commands::auth;
use crate::net::connection;
use crate::net::worker::Arrival;
use crate::{NO_ROOM, Options, REQUEST_LIMITS};

const STRANGER_LIMITS: Limits = Limits { max_request_bytes: 16 << 10, max_args: 16 };
/// How many requests a stranger may make, and how long it may take.
const MAX_REQUESTS: usize = 1000;
const PATIENCE: Duration = Duration::from_secs(10);
/// Strangers share this much memory, or a hundredth of `--memory` if that is more.
const LOBBY_BYTES: usize = 64 << 20;

/// The lobby of both ports, unless a caller has nothing to do before it is in.
pub(crate) fn lobby(options: &Options) -> io::Result<Option<Lobby>> {
    let limits = abreast_lobby::Limits {
        places: options.max_clients,
        bytes: LOBBY_BYTES.max(options.memory as usize / 100),
        bytes_each: 8 << 10,
        patience: PATIENCE,
        threads: (options.threads / 2).max(2),
        farewell: NO_ROOM,
        badge: None,
    };
    let is_needed = options.tls.is_some() || options.users.anonymous().is_none();
    is_needed.then(|| Lobby::new("gate", limits, options.tls.clone())).transpose()
}

/// Sends a guest on to `worker`, if it earns that.
pub(crate) async fn enter(
    mut guest: Guest,
    mut client: Client,
    worker: mpsc::Sender<Arrival>,
) -> io::Result<()> {
    let mut input = Input::new(STRANGER_LIMITS);
    if !sign_in(&mut client, &mut input, &mut guest).await? {
        drop(input);
        let (reader, writer) = tokio::io::split(guest);
        return Box::pin(connection::close(reader, writer)).await;
    }
    // What was sent behind the password has not been parsed yet, and may be of any size.
    input.set_limits(REQUEST_LIMITS);
    let Admitted { socket, session, pass } = guest.admit()?;
    client.pass = Some(pass);
    let arrival = Arrival { socket, session, client, input };
    worker.send(arrival).await.map_err(|_| io::Error::other("no worker"))
}

/// Answers requests until one signs in. Says whether one did.
async fn sign_in(client: &mut Client, input: &mut Input, guest: &mut Guest) -> io::Result<bool> {
    let mut requests = 0;
    while client.role.is_none() {
        if requests == MAX_REQUESTS {
            return Ok(false);
        }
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
        guest.write_all(&bytes).await?;
        guest.flush().await?;
        match goes_on {
            Some(true) => {
                input.pop();
                requests += 1;
                if client.role.is_none() && !bytes.is_empty() {
                    // One reply a turn.
                    tokio::task::yield_now().await;
                }
            }
            Some(false) => return Ok(false),
            None if guest.read_buf(input.buffer()).await? == 0 => return Ok(false),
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
    match Command::find(name).map(|command| (command, command.server())) {
        Some((command, _)) if !command.accepts(args.len()) => wrong_arity(command.name, reply),
        Some((_, Some(ServerCommand::Reset))) => reply.simple("RESET"),
        Some((_, Some(ServerCommand::Quit))) => {
            reply.ok();
            return false;
        }
        Some((command, _)) if command.has(Flags::NO_AUTH) => client.answer(command, args, reply),
        _ => reply.error(auth::NO_AUTH),
    }
    !client.is_locked_out()
}

//! A connection's way in: TLS, then a password, each only if the node asks for it.
//!
//! Until it is through, a stranger is a guest of the [lobby](abreast_lobby), on the lobby's threads.
//! It has no session, one small request and one reply at a time, and a few seconds in all. So the
//! code that serves data is never reached without a password, and pays nothing for these limits.
//! A connection that logs out becomes a guest again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_commands::{Command, Flags, ServerCommand, wrong_arity};
use abreast_lobby::{Admitted, Guest, Lobby};
use abreast_resp::Reply;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::client::Client;
use crate::client::input::Input;
use crate::commands::auth::{self, STRANGER_LIMITS};
use crate::net::closing;
use crate::net::connection::Connection;
use crate::net::inbox::Inbox;
use crate::net::stream::Stream;
use crate::stats::counters::count_unsigned;
use crate::{Options, REQUEST_LIMITS};

pub(super) const NO_ROOM: &[u8] = b"-ERR max number of clients reached\r\n";
/// How long a stranger may take.
const PATIENCE: Duration = Duration::from_secs(10);
/// Strangers share a sixteenth of `--memory` within these bounds, or a hundredth if that is more.
/// The upper one holds 10,000 clients that are all in mid-handshake, as after a failover.
const LOBBY_BYTES: (usize, usize) = (64 << 20, 128 << 20);
/// Each thread takes some megabytes of the allocator's, so TLS gets one for each this much of `--memory`.
const MEMORY_A_TLS_THREAD: usize = 128 << 20;

/// The lobby of both ports, unless a caller has nothing to do before it is in.
pub(crate) fn lobby(options: &Options) -> io::Result<Option<Lobby>> {
    let (memory, cores) = (options.memory as usize, std::thread::available_parallelism()?.get());
    let for_tls = options.tls.as_ref().map_or(0, |_| (cores / 2).min(memory / MEMORY_A_TLS_THREAD));
    let limits = abreast_lobby::Limits {
        places: options.max_clients,
        bytes: (memory / 16).clamp(LOBBY_BYTES.0, LOBBY_BYTES.1).max(memory / 100),
        bytes_each: 8 << 10,
        patience: PATIENCE,
        threads: (options.threads / 2).max(for_tls).max(2),
        farewell: NO_ROOM,
        badge: None,
    };
    let is_needed = options.tls.is_some() || options.users.get().anonymous().is_none();
    is_needed.then(|| Lobby::new("gate", limits, options.tls.clone())).transpose()
}

/// Sends a client that has logged out back to the lobby, with the `unanswered` beginning of a request.
pub(super) fn send_back(stream: Stream, mut client: Client, unanswered: &[u8], worker: Arc<Inbox>) {
    let (server, entry) = (Arc::clone(&client.server), Arc::clone(&client.entry));
    let fits = unanswered.len() <= STRANGER_LIMITS.max_request_bytes;
    let (Some(lobby), Some(pass)) = (&server.lobby, client.pass.take_if(|_| fits)) else {
        return closing::spawn(stream, client, false);
    };
    let ((socket, session), unanswered) = (stream.into_parts(), unanswered.to_vec());
    let arrival = lobby.take_back(Admitted { socket, session, pass }, entry.address);
    let task = arrival.greet(|guest| enter(guest, client, unanswered, worker));
    server.clients.attach(entry.id, task);
}

/// Sends a guest on to `worker`, if it earns that. Its input begins with `unanswered`.
pub(super) async fn enter(
    mut guest: Guest,
    mut client: Client,
    unanswered: Vec<u8>,
    worker: Arc<Inbox>,
) -> io::Result<()> {
    let mut input = Input::new(STRANGER_LIMITS);
    if !unanswered.is_empty() {
        input.buffer().extend(unanswered);
    }
    if !sign_in(&mut client, &mut input, &mut guest).await? {
        drop(input);
        return Box::pin(closing::close(guest)).await;
    }
    // What was sent behind the password has not been parsed yet, and may be of any size.
    input.set_limits(REQUEST_LIMITS);
    let Admitted { socket, session, pass } = guest.admit()?;
    client.pass = Some(pass);
    worker.hand_over(Connection::new(Stream::new(socket, session), client, input));
    Ok(())
}

/// Answers requests until one signs in. Says whether one did.
async fn sign_in(client: &mut Client, input: &mut Input, guest: &mut Guest) -> io::Result<bool> {
    while client.role.is_none() {
        let mut bytes = Vec::new();
        let mut reply = Reply::new(&mut bytes, client.protocol);
        input.parse_next();
        let goes_on = match (input.peek(), input.error()) {
            (Some(request), _) => Some(
                request.with_args(|args| answer(client, args, &mut reply))
                    && client.count_strangers_request(),
            ),
            (None, Some(error)) => {
                reply.error(format!("ERR {error}"));
                Some(false)
            }
            (None, None) => None,
        };
        count_unsigned(input.peek().and_then(|request| request.command), &bytes);
        guest.write_all(&bytes).await?;
        guest.flush().await?;
        match goes_on {
            Some(true) => {
                input.pop();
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
    true
}

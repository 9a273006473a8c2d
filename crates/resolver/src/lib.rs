//! Finds peers and etcd by host name, without depending on a name server or on one address.
//!
//! A name's last answer is used whenever a new lookup is slow or fails (serve-stale, RFC 8767).
//! Its addresses are tried in a staggered race (Happy Eyeballs, RFC 8305).

mod address;

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

pub use self::address::{AddressError, parse_address};

/// How long a lookup or an address has, before the next best thing is tried.
const HEAD_START: Duration = Duration::from_millis(100);

/// Has an entry for each member and etcd endpoint that was given by name.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

struct Name {
    /// The last addresses found, or else why there have never been any.
    answer: Result<Vec<SocketAddr>, String>,
    /// When the lookup that is under way began.
    asked_at: Option<Instant>,
    /// Whether the last lookup failed, so that a run of failures is logged once.
    is_failing: bool,
}

impl Name {
    fn record(&mut self, address: &str, outcome: io::Result<Vec<SocketAddr>>) {
        let was_failing = std::mem::replace(&mut self.is_failing, outcome.is_err());
        self.asked_at = None;
        match outcome {
            Ok(found) => self.answer = Ok(found),
            Err(error) if self.answer.is_err() => self.answer = Err(format!("{address}: {error}")),
            Err(_) if was_failing => {}
            Err(error) => tracing::warn!("using the last known addresses of {address}: {error}"),
        }
    }
}

/// The addresses of `HOST:PORT`. Only a name's first lookup is waited for in full. It goes on if
/// the caller gives up, so a later call gets its answer.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(numeric) => Ok(vec![numeric]),
        Err(_) => resolve_with(address, |name| Ok(name.to_socket_addrs()?.collect())).await,
    }
}

async fn resolve_with(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let mut name = start_lookup(address, look_up)?;
    let stale_at = {
        let name = name.borrow();
        name.asked_at.filter(|_| name.answer.is_ok()).map(|asked_at| asked_at + HEAD_START)
    };
    let finished = async { drop(name.changed().await) };
    match stale_at {
        Some(deadline) => _ = timeout_at(deadline, finished).await,
        None => finished.await,
    }
    name.borrow().answer.clone().map_err(io::Error::other)
}

/// Starts a lookup, unless one is under way. The receiver sees a change when it ends.
fn start_lookup(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<watch::Receiver<Name>> {
    let mut names = NAMES.lock();
    let name = names.entry(address.to_owned()).or_insert_with(|| {
        watch::Sender::new(Name { answer: Err(String::new()), asked_at: None, is_failing: false })
    });
    if name.borrow().asked_at.is_none() {
        let (sender, address) = (name.clone(), address.to_owned());
        // Not one of a runtime's blocking threads, since its shutdown would wait for the lookup.
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let outcome = look_up(&address);
            let _names = NAMES.lock();
            sender.send_modify(|name| name.record(&address, outcome));
        })?;
        name.send_modify(|name| name.asked_at = Some(Instant::now()));
    }
    Ok(name.subscribe())
}

/// The addresses of several names, each with its name's index, in a stable order. A name that
/// cannot be resolved soon is left out, unless all are like that.
pub async fn resolve_all(addresses: &[String]) -> io::Result<Vec<(usize, SocketAddr)>> {
    gather(addresses.iter().cloned().map(|address| async move { resolve(&address).await })).await
}

async fn gather(
    lookups: impl Iterator<Item: Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static>,
) -> io::Result<Vec<(usize, SocketAddr)>> {
    let mut pending = JoinSet::new();
    for (index, lookup) in lookups.enumerate() {
        pending.spawn(async move { (index, lookup.await) });
    }
    let (mut found, mut failure) = (Vec::new(), no_address());
    loop {
        let next = tokio::select! {
            biased;
            next = pending.join_next() => next,
            () = sleep(HEAD_START), if !found.is_empty() => None,
        };
        match next.transpose()? {
            Some((index, Ok(more))) => found.extend(more.into_iter().map(|it| (index, it))),
            Some((_, Err(error))) => failure = error,
            None => break,
        }
    }
    found.sort_unstable();
    if found.is_empty() { Err(failure) } else { Ok(found) }
}

/// Connects to whichever address of `HOST:PORT` answers first.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    race(resolve(address).await?.into_iter().map(TcpStream::connect).collect()).await
}

/// Starts each attempt when the one before has failed or had its head start. The first success wins.
async fn race<T: Send + 'static>(
    attempts: Vec<impl Future<Output = io::Result<T>> + Send + 'static>,
) -> io::Result<T> {
    let (mut waiting, mut running) = (attempts.into_iter(), JoinSet::new());
    let mut failure = no_address();
    loop {
        running.extend(waiting.next());
        tokio::select! {
            outcome = running.join_next() => match outcome.transpose()? {
                Some(Ok(winner)) => return Ok(winner),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}

fn no_address() -> io::Error {
    io::Error::other("the name has no address")
}

#[cfg(test)]
mod tests;

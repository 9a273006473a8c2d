//! Loads the old store, in large transactions over a few blocking connections.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use abreast_security::Credentials;
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;

use super::control::{Control, Value};
use super::judge::is_retriable;
use crate::workload::{Chunk, Dataset};

const CONNECTIONS: usize = 12;
/// A transaction takes chunks until it has this many members.
const TRANSACTION_MEMBERS: u64 = 1000;
/// How long a transaction may wait, or go on being refused. Later checks rely on every member, so
/// the load fails rather than leave one out.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Returns how many members it loaded.
pub(super) fn load(
    primary: SocketAddr,
    credentials: Option<&Credentials>,
    data: &Dataset,
) -> Result<u64> {
    let chunks = Mutex::new(data.bulk_load());
    let next_transaction = || {
        let (mut chunks, mut taken, mut members) = (chunks.lock(), Vec::new(), 0);
        while members < TRANSACTION_MEMBERS
            && let Some(chunk) = chunks.next()
        {
            members += chunk.members();
            taken.push(chunk);
        }
        (members > 0).then_some((taken, members))
    };
    let send_all = || -> Result<u64> {
        let (mut control, mut loaded) = (Control::open(primary, credentials, PATIENCE)?, 0);
        while let Some((chunks, members)) = next_transaction() {
            send(&mut control, &chunks, data)?;
            loaded += members;
        }
        Ok(loaded)
    };
    thread::scope(|scope| {
        let senders: Vec<_> = (0..CONNECTIONS).map(|_| scope.spawn(send_all)).collect();
        senders.into_iter().map(|sender| sender.join().expect("it does not panic")).sum()
    })
}

/// Commits `chunks` in one transaction, and checks that all their members were new.
fn send(control: &mut Control, chunks: &[Chunk], data: &Dataset) -> Result<()> {
    let (mut request, mut commands, mut firsts) = (Vec::new(), 0, Vec::new());
    super::wire::encode(&mut request, &[b"MULTI"]);
    for chunk in chunks {
        firsts.push(commands);
        chunk.commands(data, &mut |command: &[&[u8]]| {
            super::wire::encode(&mut request, command);
            commands += 1;
        });
    }
    super::wire::encode(&mut request, &[b"EXEC"]);
    let began = Instant::now();
    let results = loop {
        let mut replies = control.pipeline(&request, commands + 2)?;
        match replies.iter().find_map(Value::error) {
            None => break replies.swap_remove(commands + 1),
            Some(error) if is_retriable(error.as_bytes()) && began.elapsed() < PATIENCE => {
                thread::sleep(RETRY_PAUSE);
            }
            Some(error) => bail!("the server refused it: {error}"),
        }
    };
    let results = results.list();
    let is_whole = results.len() == commands && results.iter().all(|it| it.error().is_none());
    ensure!(is_whole, "a transaction was answered with {results:?}");
    for (chunk, first) in chunks.iter().zip(firsts) {
        let added = results[first].text();
        ensure!(added == chunk.members().to_string(), "{chunk:?} added {added} members");
    }
    Ok(())
}

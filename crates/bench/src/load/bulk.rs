//! Loads the old store, in large transactions over a few blocking connections.
//!
//! Each album is loaded by one connection, since transactions on the same keys would run one at a time.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use abreast_security::Credentials;
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;

use super::control::{Control, Value};
use super::judge::is_retriable;
use crate::workload::{Chunk, Dataset};

const CONNECTIONS: usize = 24;
/// A transaction takes chunks until it has this share of the store, within these numbers of members.
/// The largest album is loaded one commit after another, which would take longest in a large store.
const TRANSACTIONS: u64 = 100_000;
const TRANSACTION_MEMBERS: [u64; 2] = [1000, 8000];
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
    let chunks = Mutex::new(data.bulk_load().peekable());
    let [least, most] = TRANSACTION_MEMBERS;
    let size = (data.shape().old_members / TRANSACTIONS).clamp(least, most);
    let next_albums = || {
        let mut chunks = chunks.lock();
        let mut taken = next_transaction(&mut *chunks, size)?;
        let album = taken.last()?.album();
        taken.extend(std::iter::from_fn(|| chunks.next_if(|chunk| chunk.album() == album)));
        Some(taken.into_iter())
    };
    let send_all = || -> Result<u64> {
        let (mut control, mut loaded) = (Control::open(primary, credentials, PATIENCE)?, 0);
        while let Some(mut albums) = next_albums() {
            while let Some(chunks) = next_transaction(&mut albums, size) {
                send(&mut control, &chunks, data)?;
                loaded += chunks.iter().map(Chunk::members).sum::<u64>();
            }
        }
        Ok(loaded)
    };
    thread::scope(|scope| {
        let senders: Vec<_> = (0..CONNECTIONS).map(|_| scope.spawn(send_all)).collect();
        senders.into_iter().map(|sender| sender.join().expect("it does not panic")).sum()
    })
}

fn next_transaction(chunks: &mut impl Iterator<Item = Chunk>, size: u64) -> Option<Vec<Chunk>> {
    let (mut taken, mut members) = (Vec::new(), 0);
    while members < size
        && let Some(chunk) = chunks.next()
    {
        members += chunk.members();
        taken.push(chunk);
    }
    (members > 0).then_some(taken)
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

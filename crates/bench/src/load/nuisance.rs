//! One ill-mannered client on every node, to show what it costs the others. Compare a run that has
//! it with one that has not.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use abreast_security::Credentials;
use anyhow::Result;

use super::control::Control;

/// The size of the set that the nuisance reads, and how many members are added at a time.
const MEMBERS: u64 = 200_000;
const MEMBERS_AT_ONCE: u64 = 1000;
/// A slow client asks for the whole set this often, and takes 4 KiB of the replies at a time.
const UNREAD_REQUESTS: usize = 200;
const SIP_PAUSE: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(100);

/// What the client does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Nuisance {
    /// Intersects a set of 200,000 with itself, again and again
    SlowCommand,
    /// Asks for 500 MB of replies, and reads 400 KB a second
    SlowClient,
}

/// The nuisance goes on until this is dropped.
pub(super) struct Running(Arc<AtomicU64>);

impl Running {
    /// How many commands have been answered, or how many sips taken.
    pub(super) fn rounds(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Nuisance {
    /// Makes the set, and starts a client for each node. After a failure it can be called again.
    pub(super) fn start(
        self,
        primary: SocketAddr,
        backups: &[SocketAddr],
        credentials: Option<&Credentials>,
        prefix: &str,
    ) -> Result<Running> {
        let key = format!("{prefix}nuisance").into_bytes();
        fill(&mut Control::open(primary, credentials, TIMEOUT)?, &key)?;
        let rounds = Arc::default();
        for &node in backups.iter().chain([&primary]) {
            let (credentials, key) = (credentials.cloned(), key.clone());
            let rounds = Arc::downgrade(&rounds);
            thread::spawn(move || {
                while self.pester(node, credentials.as_ref(), &key, &rounds).is_err()
                    && rounds.strong_count() > 0
                {
                    thread::sleep(RETRY);
                }
            });
        }
        Ok(Running(rounds))
    }

    fn pester(
        self,
        node: SocketAddr,
        credentials: Option<&Credentials>,
        key: &[u8],
        rounds: &Weak<AtomicU64>,
    ) -> Result<()> {
        let mut control = Control::open(node, credentials, TIMEOUT)?;
        if self == Self::SlowClient {
            (0..UNREAD_REQUESTS).try_for_each(|_| control.send(&[b"SMEMBERS", key]))?;
        }
        loop {
            match self {
                Self::SlowCommand => drop(control.call(&[b"SINTERCARD", b"2", key, key])?),
                Self::SlowClient => {
                    control.receive(&mut Vec::new())?;
                    thread::sleep(SIP_PAUSE);
                }
            }
            let Some(rounds) = rounds.upgrade() else { return Ok(()) };
            rounds.fetch_add(1, Ordering::Relaxed);
        }
    }
}

fn fill(primary: &mut Control, key: &[u8]) -> Result<()> {
    for first in (0..MEMBERS).step_by(MEMBERS_AT_ONCE as usize) {
        let members: Vec<_> = (first..first + MEMBERS_AT_ONCE).map(|n| format!("{n:07}")).collect();
        let command = [b"SADD", key].into_iter().chain(members.iter().map(String::as_bytes));
        primary.call(&command.collect::<Vec<_>>())?;
    }
    Ok(())
}

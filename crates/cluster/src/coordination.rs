//! The cluster's [`Config`] in the coordinator, as JSON that a person can read.

use std::collections::BTreeSet;
use std::time::Duration;

use abreast_coordinator::{Coordinator, Swap, Version, Versioned};
use abreast_replication::{Config, Input, Member};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::worker::block_on;
use crate::{Error, Url};

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Stored {
    format: u32,
    config: Config,
}

/// What the state machine asks of the coordinator.
#[derive(Debug)]
pub(crate) enum Call {
    Read,
    Swap(Config),
}

/// Creates a cluster of `members`, each a name and a peer address. The first starts as primary.
/// Blocks, and must not be called from a runtime's thread.
pub fn init(url: Url, members: Vec<(String, String)>) -> Result<(), Error> {
    create(url, first_config(members)?)
}

pub(crate) fn first_config(members: Vec<(String, String)>) -> Result<Config, Error> {
    let (names, addresses): (BTreeSet<_>, BTreeSet<_>) = members.iter().cloned().unzip();
    if members.len() < 2 || names.len().min(addresses.len()) < members.len() {
        return Err(Error::Members);
    }
    let members = members.into_iter().map(|(name, at)| Ok(Member::new(name.parse()?, at)));
    Ok(Config::new(rand::random(), members.collect::<Result<_, Error>>()?))
}

/// Finds out before any long work that [`create`] would fail.
pub(crate) fn ensure_vacant(url: &Url) -> Result<(), Error> {
    block_on(Coordinator::new(url.clone()).read())?.map_or(Ok(()), |_| Err(Error::AlreadyExists))
}

pub(crate) fn create(url: Url, config: Config) -> Result<(), Error> {
    match block_on(Coordinator::new(url).create(encode(config)))? {
        Swap::Done(_) => Ok(()),
        Swap::Conflict(_) => Err(Error::AlreadyExists),
    }
}

/// Reads the config, for as long as it takes the coordinator to answer.
pub(crate) async fn first_read(url: &Url) -> Result<Config, Error> {
    let coordinator = Coordinator::new(url.clone());
    loop {
        match coordinator.read().await {
            Ok(found) => return decode(url, found).map(|(_, config)| config),
            Err(error) => tracing::warn!("{error}; trying again"),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Gives each call exactly one answer.
pub(crate) async fn serve(
    url: Url,
    mut calls: mpsc::UnboundedReceiver<Call>,
    tell: impl Fn(Input),
) {
    let mut client = Client { coordinator: Coordinator::new(url.clone()), url, seen: None };
    let mut failing = false;
    while let Some(call) = calls.recv().await {
        let answer = match call {
            Call::Read => client.read().await.map(|(_, config)| Input::ConfigRead(config)),
            Call::Swap(config) => client.swap(config).await,
        };
        if let Err(error) = &answer
            && !failing
        {
            tracing::warn!("{error}");
        }
        failing = answer.is_err();
        tell(answer.unwrap_or(Input::CoordinatorFailed));
    }
}

struct Client {
    coordinator: Coordinator,
    url: Url,
    /// The last value seen, which saves a read before most swaps.
    seen: Option<(Version, Config)>,
}

impl Client {
    async fn read(&mut self) -> Result<(Version, Config), Error> {
        let found = decode(&self.url, self.coordinator.read().await?)?;
        Ok(self.seen.insert(found).clone())
    }

    async fn swap(&mut self, new: Config) -> Result<Input, Error> {
        let precedes = |old: &Config| (old.cluster, old.version + 1) == (new.cluster, new.version);
        let (expected, old) = match self.seen.take() {
            Some(seen) if precedes(&seen.1) => seen,
            _ => self.read().await?,
        };
        if !precedes(&old) {
            return Ok(Input::ConfigRead(old));
        }
        match self.coordinator.swap(expected, encode(new.clone())).await? {
            Swap::Done(version) => {
                self.seen = Some((version, new));
                Ok(Input::ConfigSwapped)
            }
            Swap::Conflict(found) => {
                Ok(Input::ConfigRead(self.seen.insert(decode(&self.url, found)?).1.clone()))
            }
        }
    }
}

fn encode(config: Config) -> Vec<u8> {
    serde_json::to_vec_pretty(&Stored { format: FORMAT, config }).expect("plain data")
}

fn decode(url: &Url, found: Option<Versioned>) -> Result<(Version, Config), Error> {
    let Versioned { version, value } = found.ok_or_else(|| Error::NoCluster(url.clone()))?;
    match serde_json::from_slice(&value) {
        Ok(Stored { format: FORMAT, config }) => Ok((version, config)),
        _ => Err(Error::Format(url.to_string())),
    }
}

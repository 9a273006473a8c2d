//! The cluster's [`Config`] and its [`HashSecret`] in the coordinator, as JSON that a person can read.

pub(crate) mod watermark;

use std::collections::BTreeSet;
use std::time::Duration;

use abreast_coordinator::{Coordinator, Swap, Version, Versioned, Watermark};
use abreast_log::{Epoch, Position};
use abreast_replication::{Config, Input, LogId, Member, SupportedLevels};
use abreast_view::HashSecret;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::data_dir::format;
use crate::runtime::worker::block_on;
use crate::{Error, Url};

const FORMAT: u32 = 2;

/// The coordinator's value.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stored {
    format: u32,
    /// Never changes. It is kept out of the config, which nodes send to each other.
    pub(crate) hash_secret: HashSecret,
    pub(crate) config: Config,
}

impl Stored {
    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("plain data")
    }
}

/// What the state machine asks of the coordinator.
#[derive(Debug)]
pub(crate) enum Call {
    Read,
    Swap(Box<Config>),
}

/// Creates a cluster of `members`, each a name and a peer address. The first starts as primary.
/// Blocks, and must not be called from a runtime's thread.
pub fn init(url: Url, members: Vec<(String, String)>) -> Result<(), Error> {
    create(url, first_config(members)?, HashSecret::random())
}

/// The name and the peer address of each member that the cluster has now. Blocks, as [`init`] does.
pub fn members(url: &Url) -> Result<Vec<(String, String)>, Error> {
    let (_, stored) = decode(url, block_on(Coordinator::new(url.clone()).read())?)?;
    Ok(stored.config.members.into_iter().map(|it| (it.name.to_string(), it.peer_address)).collect())
}

pub(crate) fn first_config(members: Vec<(String, String)>) -> Result<Config, Error> {
    let (names, addresses): (BTreeSet<_>, BTreeSet<_>) = members.iter().cloned().unzip();
    if members.len() < 2 || names.len().min(addresses.len()) < members.len() {
        return Err(Error::Members);
    }
    let members = members.into_iter().map(|(name, at)| Ok(Member::new(name.parse()?, at)));
    let config = Config::new(rand::random(), members.collect::<Result<_, Error>>()?);
    Ok(Config { level: SupportedLevels::THIS_BUILD.newest, ..config })
}

/// Finds out before any long work that [`create`] would fail.
pub(crate) fn ensure_vacant(url: &Url) -> Result<(), Error> {
    block_on(Coordinator::new(url.clone()).read())?.map_or(Ok(()), |_| Err(Error::AlreadyExists))
}

pub(crate) fn create(url: Url, config: Config, hash_secret: HashSecret) -> Result<(), Error> {
    let stored = Stored { format: FORMAT, hash_secret, config };
    match block_on(Coordinator::new(url.clone()).create(stored.encode()))? {
        Swap::Done(_) => Ok(()),
        Swap::Conflict(found) => match decode(&url, found) {
            Err(old @ Error::OldFormat(_)) => Err(old),
            _ => Err(Error::AlreadyExists),
        },
    }
}

/// Reads the value, for as long as it takes the coordinator to answer.
pub(crate) async fn first_read(url: &Url) -> Result<Stored, Error> {
    let coordinator = Coordinator::new(url.clone());
    loop {
        match coordinator.read().await {
            Ok(found) => return decode(url, found).map(|(_, stored)| stored),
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
    let (mut failing, mut is_starting) = (false, true);
    while let Some(call) = calls.recv().await {
        let mut answer = match call {
            Call::Read => client.read().await.map(|(_, read)| Input::ConfigRead(read.config)),
            Call::Swap(config) => client.swap(*config).await,
        };
        // After a read too, so that no swap is repeated for want of it.
        if is_starting && answer.is_ok() {
            match client.watermark().await {
                Ok(watermark) => tell(Input::Watermark(watermark)),
                Err(error) => answer = Err(error),
            }
            is_starting = !matches!(answer, Ok(Input::ConfigSwapped));
        }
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
    seen: Option<(Version, Stored)>,
}

impl Client {
    async fn read(&mut self) -> Result<(Version, Stored), Error> {
        let found = decode(&self.url, self.coordinator.read().await?)?;
        Ok(self.seen.insert(found).clone())
    }

    /// That of the cluster whose value was last seen.
    async fn watermark(&mut self) -> Result<LogId, Error> {
        let cluster = match &self.seen {
            Some((_, stored)) => stored.config.cluster,
            None => self.read().await?.1.config.cluster,
        };
        let Watermark(epoch, position) = self.coordinator.watermark(cluster).await?;
        Ok(LogId { epoch: Epoch(epoch), position: Position(position) })
    }

    async fn swap(&mut self, new: Config) -> Result<Input, Error> {
        let precedes = |Stored { config: old, .. }: &Stored| {
            (old.cluster, old.version + 1) == (new.cluster, new.version)
        };
        let (expected, old) = match self.seen.take() {
            Some(seen) if precedes(&seen.1) => seen,
            _ => self.read().await?,
        };
        if !precedes(&old) {
            return Ok(Input::ConfigRead(old.config));
        }
        let new = Stored { config: new, ..old };
        match self.coordinator.swap(expected, new.encode()).await? {
            Swap::Done(version) => {
                self.seen = Some((version, new));
                Ok(Input::ConfigSwapped)
            }
            Swap::Conflict(found) => {
                Ok(Input::ConfigRead(self.seen.insert(decode(&self.url, found)?).1.config.clone()))
            }
        }
    }
}

fn decode(url: &Url, found: Option<Versioned>) -> Result<(Version, Stored), Error> {
    let Versioned { version, value } = found.ok_or_else(|| Error::NoCluster(url.clone()))?;
    Ok((version, format::decode(&value, FORMAT..=FORMAT, url)?))
}

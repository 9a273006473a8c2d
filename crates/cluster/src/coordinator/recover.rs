//! `abreast recover`: rebuilds the coordinator's value from a member's data folder.
//!
//! Any member's folder will do. [`Recovery`](abreast_replication::Recovery) says why.

use std::path::Path;

use abreast_coordinator::{Coordinator, Swap, Version};
use abreast_replication::{Config, Incarnation};

use super::client::Client;
use super::{FORMAT, Stored, first_config};
use crate::data_dir::Remains;
use crate::runtime::worker::block_on;
use crate::{Error, Storage, Url};

/// What [`recover`] did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoverOutcome {
    /// It wrote a value with these members, all of whom must now start.
    Recovered(Vec<String>),
    /// It added the operator's confirmation to an earlier recovery, which has these members.
    Confirmed(Vec<String>),
    /// Nothing, since an earlier recovery is waiting for some of these members.
    UnderWay(Vec<String>),
    /// Nothing, since the value shows no sign of being out of date.
    NotNeeded,
}

/// What an operator tells [`recover`].
#[derive(Clone, Debug, Default)]
pub struct RecoverOptions {
    /// Used only if neither the folder nor the coordinator lists them.
    pub members: Vec<(String, String)>,
    /// Recover even a value that shows no sign of being out of date.
    pub force: bool,
    /// No node's disk was put back, so the members need not ask before they elect.
    pub is_confirmed: bool,
}

/// Rebuilds the value at `url`, if it is missing or out of date, from the data folder `dir`. That is
/// only read, and its node may be running. Blocks, as [`init`](super::init) does.
pub fn recover(
    storage: &Storage,
    dir: &Path,
    url: &Url,
    options: &RecoverOptions,
) -> Result<RecoverOutcome, Error> {
    let remains = Remains::read(&storage.vfs, dir)?;
    block_on(async {
        // Nodes that are starting swap the value too.
        loop {
            if let Some(outcome) = attempt(&remains, dir, url, options).await? {
                return Ok(outcome);
            }
        }
    })
}

/// None if the value has changed meanwhile.
async fn attempt(
    remains: &Remains,
    dir: &Path,
    url: &Url,
    &RecoverOptions { ref members, force, is_confirmed }: &RecoverOptions,
) -> Result<Option<RecoverOutcome>, Error> {
    let found = match Client::new(url).read().await {
        Err(Error::NoCluster(_)) => None,
        found => Some(found?),
    };
    let expected = found.as_ref().map_or(Version::ABSENT, |found| found.version);
    let (own, other): (Vec<_>, Vec<_>) =
        found.iter().partition(|found| found.stored.config.cluster == remains.cluster);
    // `init` is the first thing that an operator may try. Its value is no loss if it is unused.
    let is_used = |config: &Config| config.members.iter().any(|it| it.incarnation.is_some());
    if other.iter().any(|found| is_used(&found.stored.config)) {
        return Err(Error::WrongCluster(dir.to_owned()));
    }
    if let Some(name) = remains.cluster_name.clone().filter(|name| *name != url.cluster_name())
        && own.is_empty()
        && !force
    {
        return Err(Error::OtherName { dir: dir.to_owned(), name, given: url.cluster_name() });
    }
    let recovered = |config: Config| {
        let config = config.recovered_from(remains.name, &remains.seen, remains.config.as_ref());
        (RecoverOutcome::Recovered(names(&config)), config)
    };
    let (outcome, config) = match own.first() {
        Some(found) => {
            let config = &found.stored.config;
            let is_current = !found.inspection.is_restored
                && found.stored.hash_secret == remains.hash_secret
                && config.outdated_by.is_empty()
                && !remains.seen.outdates(config, remains.name)
                && !remains.config.as_ref().is_some_and(|copy| config.lacks_change_of(copy));
            match (is_current && !force, config.recovery) {
                (true, Some(recovery)) if is_confirmed && !recovery.is_confirmed => {
                    (RecoverOutcome::Confirmed(names(config)), config.clone())
                }
                (true, Some(_)) => return Ok(Some(RecoverOutcome::UnderWay(names(config)))),
                (true, None) => return Ok(Some(RecoverOutcome::NotNeeded)),
                (false, _) => recovered(config.clone()),
            }
        }
        None => {
            recovered(remains.config.clone().map_or_else(|| listed(remains, dir, members), Ok)?)
        }
    };
    let config = if is_confirmed { config.confirmed() } else { config };
    let coordinator = Coordinator::new(url.clone());
    let stamp = coordinator.inspect(None).await?.stamp;
    let stored = Stored { format: FORMAT, hash_secret: remains.hash_secret, stamp, config };
    Ok(match coordinator.swap(expected, stored.encode()).await? {
        Swap::Done(_) => Some(outcome),
        Swap::Conflict(_) => None,
    })
}

/// Stands in for the copy that a folder of release 0.2 lacks.
fn listed(remains: &Remains, dir: &Path, members: &[(String, String)]) -> Result<Config, Error> {
    if members.iter().all(|(name, _)| name != remains.name.as_str()) {
        return Err(Error::NoConfigCopy(dir.to_owned(), remains.name.to_string()));
    }
    let mut config = Config {
        cluster: remains.cluster,
        level: remains.level,
        ..first_config(members.to_vec())?
    };
    // Any of them may have started, and so may hold data.
    config.members.iter_mut().for_each(|it| it.incarnation = Some(Incarnation::DISMISSED));
    Ok(config)
}

fn names(config: &Config) -> Vec<String> {
    config.voters().map(|member| member.name.to_string()).collect()
}

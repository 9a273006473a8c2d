//! The cluster that an import writes to, whichever node is its primary.

pub(super) mod block;
pub(super) mod lane;

use std::time::{Duration, Instant};

use abreast_commands::Database;
use abreast_rdb::payload::Payload;
use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use redis::{Connection, InfoDict, RedisError, cmd};

use super::report::{self, Omissions, quoted};
use crate::access::{Access, explain};
use crate::target::Target;

/// A node that is silent for so long may have been replaced, so the others are asked.
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a cluster may take no writes before the user is told, and before the import gives up.
const MENTION_AFTER: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(5 * 60);
/// How long the cluster keeps expired keys for an importer that has fallen silent.
const HOLD: Duration = Duration::from_secs(10 * 60);

pub(super) struct Cluster {
    access: Access,
    /// Every node's client address. The first is the next to try.
    addresses: Mutex<Vec<String>>,
}

impl Cluster {
    /// Fails at once if the given node cannot be used.
    pub(super) fn find(node: &Target) -> anyhow::Result<Self> {
        ensure!(!node.address.contains("://"), "give the cluster as HOST:PORT, not as a URL");
        let addresses = vec![node.address.clone()].into();
        let cluster = Self { access: node.access()?, addresses };
        let probe = cluster.connect(&node.address).and_then(|mut node| {
            cmd("IMPORT").arg(("MARK", "probe", 0)).exec(&mut node).map_err(Into::into)
        });
        let probe = probe
            .or_else(|error| if is_transient(&error) { Ok(()) } else { Err(explained(error)) });
        probe.with_context(|| format!("{} cannot take an import", node.address))?;
        Ok(cluster)
    }

    /// Also learns of the other nodes.
    fn connect(&self, address: &str) -> anyhow::Result<Connection> {
        for member in self.access.report(address)?.cluster.members {
            let known = &mut *self.addresses.lock();
            known.extend(member.client_address.filter(|address| !known.contains(address)));
        }
        let connection = self.access.connect(address, Some(ANSWER_WITHIN))?;
        connection.set_write_timeout(Some(ANSWER_WITHIN))?;
        Ok(connection)
    }

    pub(super) fn primary(&self) -> Primary<'_> {
        Primary { cluster: self, connection: None }
    }
}

/// Whether the same request may succeed later, or on another node.
fn is_transient(error: &anyhow::Error) -> bool {
    const CODES: [&str; 6] =
        ["READONLY", "MASTERDOWN", "LOADING", "TRYAGAIN", "NOREPLICAS", "UNCERTAIN"];
    let error = error.downcast_ref::<RedisError>();
    error.is_some_and(|it| it.is_io_error() || it.code().is_some_and(|code| CODES.contains(&code)))
}

fn explained(error: anyhow::Error) -> anyhow::Error {
    error.downcast().map_or_else(|other| other, explain)
}

/// A connection that moves to each new primary.
pub(super) struct Primary<'a> {
    cluster: &'a Cluster,
    connection: Option<Connection>,
}

impl Primary<'_> {
    /// Calls `attempt` until it has an outcome that is not [transient](is_transient). After one that is, the
    /// next attempt gets a new connection. An attempt that failed may have taken effect.
    fn retry<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Connection) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (began, mut was_mentioned) = (Instant::now(), false);
        loop {
            let error = match self.connection.take().map_or_else(|| self.connect(), Ok) {
                Ok(mut connection) => match attempt(&mut connection) {
                    Err(error) if is_transient(&error) => error,
                    outcome => {
                        self.connection = Some(connection);
                        return outcome.map_err(explained);
                    }
                },
                Err(error) => error,
            };
            let error = explained(error);
            if began.elapsed() > PATIENCE {
                bail!("the cluster has taken no writes for {PATIENCE:?}: {error:#}");
            }
            if began.elapsed() > MENTION_AFTER && !std::mem::replace(&mut was_mentioned, true) {
                report::note(format!("Waiting for the cluster: {error:#}"));
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Tries one address, and moves it to the back unless it is the primary's.
    fn connect(&self) -> anyhow::Result<Connection> {
        let address = self.cluster.addresses.lock()[0].clone();
        let connected = self.cluster.connect(&address).and_then(|mut connection| {
            let info: InfoDict = cmd("INFO").arg("replication").query(&mut connection)?;
            let is_primary = info.get::<String>("role").is_some_and(|role| role == "master");
            is_primary.then_some(connection).context("no primary has been found")
        });
        let mut addresses = self.cluster.addresses.lock();
        if connected.is_err() && addresses[0] == address {
            addresses.rotate_left(1);
        }
        connected
    }

    /// Has the cluster keep expired keys for this import, and says whether it already did.
    pub(super) fn hold(&mut self, import: &str) -> anyhow::Result<bool> {
        let ms = HOLD.as_millis() as u64;
        self.retry(|node| Ok(cmd("IMPORT").arg(("HOLD", import, ms)).query(node)?))
    }

    pub(super) fn release_hold(&mut self, import: &str) -> anyhow::Result<()> {
        self.retry(|node| Ok(cmd("IMPORT").arg(("HOLD", import, 0)).exec(node)?))
    }

    /// Says whether nobody but this import has written since it claimed an empty cluster.
    pub(super) fn is_sole_writer(&mut self, import: &str) -> anyhow::Result<bool> {
        self.retry(|node| {
            match cmd("IMPORT").arg(("GUARD", import)).exec(node).map_err(Into::into) {
                Err(error) if is_transient(&error) => Err(error),
                answer => Ok(answer.is_ok()),
            }
        })
    }

    /// The cluster's time.
    pub(super) fn now_ms(&mut self) -> anyhow::Result<u64> {
        let (seconds, micros): (u64, u64) = self.retry(|node| Ok(cmd("TIME").query(node)?))?;
        Ok(1000 * seconds + micros / 1000)
    }

    /// The keys of all databases.
    pub(super) fn count_keys(&mut self) -> anyhow::Result<u64> {
        let mut requests = redis::pipe();
        for database in Database::all() {
            requests.cmd("SELECT").arg(database.number()).ignore().cmd("DBSIZE");
        }
        self.retry(|node| Ok(requests.query::<Vec<u64>>(node)?.into_iter().sum()))
    }

    /// Those of `keys` that exist. Each is a database and a name.
    pub(super) fn existing(
        &mut self,
        mut keys: Vec<(u8, Vec<u8>)>,
    ) -> anyhow::Result<Vec<(u8, Vec<u8>)>> {
        keys.sort_by_key(|(database, _)| *database);
        let mut requests = redis::pipe();
        for in_database in keys.chunk_by(|a, b| a.0 == b.0) {
            requests.cmd("SELECT").arg(in_database[0].0).ignore();
            in_database.iter().for_each(|(_, name)| _ = requests.exists(name));
        }
        let exist: Vec<bool> = self.retry(|node| Ok(requests.query(node)?))?;
        Ok(keys.into_iter().zip(exist).filter_map(|(key, exists)| exists.then_some(key)).collect())
    }

    /// The wrapping sum of `hash` over the database and the name of every key that has not expired.
    pub(super) fn sum_keys(&mut self, hash: fn(u8, &[u8]) -> u64) -> anyhow::Result<u64> {
        self.retry(|node| {
            let mut sum = 0_u64;
            for database in abreast_commands::Database::all().map(|it| it.number()) {
                cmd("SELECT").arg(database).exec(node)?;
                let mut next = Some(0_u64);
                while let Some(cursor) = next {
                    let (cursor, names): (u64, Vec<Vec<u8>>) =
                        cmd("SCAN").arg(cursor).arg("COUNT").arg(4096).query(node)?;
                    sum =
                        names.iter().fold(sum, |sum, name| sum.wrapping_add(hash(database, name)));
                    next = (cursor != 0).then_some(cursor);
                }
            }
            Ok(sum)
        })
    }

    /// Loads the libraries that the cluster lacks. With `replaces`, they replace others of their names.
    pub(super) fn add_libraries(
        &mut self,
        sources: &[Vec<u8>],
        replaces: bool,
        omissions: &Omissions,
    ) -> anyhow::Result<()> {
        let mut missing = Vec::from_iter(sources);
        self.retry(|node| {
            let loaded: Vec<u8> = cmd("FUNCTION").arg("DUMP").query(node)?;
            Payload::new(&loaded).context("FUNCTION DUMP gave a wrong checksum")?.read_libraries(
                |loaded| {
                    missing.retain(|source| *source != loaded);
                    Ok(())
                },
            )?;
            while let Some(source) = missing.last() {
                let load =
                    cmd("FUNCTION").arg(("LOAD", replaces.then_some("REPLACE"), source)).exec(node);
                match load.map_err(anyhow::Error::from) {
                    Ok(()) => {}
                    Err(error) if is_transient(&error) => return Err(error),
                    Err(error) => {
                        let first_line =
                            source.split(|byte| *byte == b'\n').next().unwrap_or_default();
                        omissions
                            .add(format!("the library {}", quoted(first_line)), explained(error));
                    }
                }
                missing.pop();
            }
            Ok(())
        })
    }
}

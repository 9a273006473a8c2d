//! The cluster that an import writes to, whichever node is its primary.

pub(super) mod block;
pub(super) mod lane;
pub(super) mod records;

use std::time::{Duration, Instant};

use abreast_cluster::Status;
use abreast_commands::Database;
use abreast_rdb::payload::Payload;
use abreast_server::Report;
use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use redis::{Connection, InfoDict, RedisError, cmd};

use self::records::KeyName;
use super::pipeline;
use super::report::{self, Omissions, quoted};
use super::survey::{KEYS_A_QUESTION, libraries_in};
use crate::access::{Access, explain};
use crate::target::Target;

/// A node that is silent for so long may have been replaced, so the others are asked.
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
const REPORT_WITHIN: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a cluster may take no writes before the user is told, and before the import gives up.
const MENTION_AFTER: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(5 * 60);

pub(super) struct Cluster {
    access: Access,
    /// What the node that the user named has said. Any address may come to lead to another cluster.
    first: Status,
    /// Every node's client address. The first is the next to try.
    addresses: Mutex<Vec<String>>,
}

impl Cluster {
    /// Fails at once if the given node cannot be used.
    pub(super) fn find(node: &Target) -> anyhow::Result<Self> {
        ensure!(!node.address.contains("://"), "give the cluster as HOST:PORT, not as a URL");
        let (access, addresses) = (node.access()?, vec![node.address.clone()].into());
        let cannot = || format!("{} cannot take an import", node.address);
        let first = access.report(&node.address).with_context(cannot)?.cluster;
        let cluster = Self { access, first, addresses };
        let probe = cluster.connect(&node.address).and_then(|mut node| {
            cmd("IMPORT").arg(("MARK", "probe", 0)).exec(&mut node).map_err(Into::into)
        });
        let probe = probe
            .or_else(|error| if is_transient(&error) { Ok(()) } else { Err(explained(error)) });
        probe.with_context(cannot).and(Ok(cluster))
    }

    /// A connection on which the node has said that it is of this cluster. Also learns of the other nodes.
    fn connect(&self, address: &str) -> anyhow::Result<Connection> {
        let mut connection = self.access.connect(address, Some(REPORT_WITHIN))?;
        let report: String =
            cmd("ABREAST").arg("STATUS").query(&mut connection).map_err(explain)?;
        let status = serde_json::from_str::<Report>(&report)?.cluster;
        ensure!(status.cluster_id == self.first.cluster_id, "{address} is of another cluster");
        for member in status.members {
            let known = &mut *self.addresses.lock();
            known.extend(member.client_address.filter(|address| !known.contains(address)));
        }
        connection.set_read_timeout(Some(ANSWER_WITHIN))?;
        connection.set_write_timeout(Some(ANSWER_WITHIN))?;
        Ok(connection)
    }

    /// Its epoch when it was found.
    pub(super) fn epoch(&self) -> String {
        self.first.epoch.to_string()
    }

    pub(super) fn primary(&self) -> Primary<'_> {
        Primary { cluster: self, connection: None }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a block was refused, and is to be sent again in another form")]
struct Reshaped;

/// Whether the same request may succeed later, or on another node.
fn is_transient(error: &anyhow::Error) -> bool {
    const CODES: [&str; 6] =
        ["READONLY", "MASTERDOWN", "LOADING", "TRYAGAIN", "NOREPLICAS", "UNCERTAIN"];
    if error.is::<Reshaped>() {
        return true;
    }
    let error = error.downcast_ref::<RedisError>();
    error.is_some_and(|it| it.is_io_error() || it.code().is_some_and(|code| CODES.contains(&code)))
}

fn explained(error: anyhow::Error) -> anyhow::Error {
    error.downcast().map_or_else(|other| other, explain)
}

fn libraries(node: &mut Connection) -> anyhow::Result<Vec<Vec<u8>>> {
    let dumped: Vec<u8> = cmd("FUNCTION").arg("DUMP").query(node)?;
    libraries_in(Payload::new(&dumped).context("FUNCTION DUMP gave a wrong checksum")?)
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
        self.retry(|node| Ok(pipeline::query::<Vec<u64>>(&requests, node)?.into_iter().sum()))
    }

    /// Those of `keys` that exist.
    pub(super) fn existing(&mut self, mut keys: Vec<KeyName>) -> anyhow::Result<Vec<KeyName>> {
        keys.sort_by_key(|(database, _)| *database);
        let mut requests = redis::pipe();
        for in_database in keys.chunk_by(|a, b| a.0 == b.0) {
            requests.cmd("SELECT").arg(in_database[0].0).ignore();
            in_database.iter().for_each(|(_, name)| _ = requests.exists(name));
        }
        let exist: Vec<bool> = self.retry(|node| Ok(pipeline::query(&requests, node)?))?;
        Ok(keys.into_iter().zip(exist).filter_map(|(key, exists)| exists.then_some(key)).collect())
    }

    /// Shows `visit` every key of the databases with these bits, a page at a time. A cursor means the same
    /// on every node.
    pub(super) fn each_key(
        &mut self,
        databases: u16,
        mut visit: impl FnMut(Vec<KeyName>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        for database in Database::all().filter(|it| databases & it.bit() != 0).map(Database::number)
        {
            let mut next = Some(0_u64);
            while let Some(cursor) = next {
                let (cursor, names): (u64, Vec<Vec<u8>>) = self.retry(|node| {
                    let mut scan = redis::pipe();
                    scan.cmd("SELECT").arg(database).ignore();
                    scan.cmd("SCAN").arg((cursor, "COUNT", KEYS_A_QUESTION));
                    Ok(pipeline::query::<(_,)>(&scan, node)?.0)
                })?;
                visit(names.into_iter().map(|name| (database, name)).collect())?;
                next = (cursor != 0).then_some(cursor);
            }
        }
        Ok(())
    }

    /// The source of each library.
    pub(super) fn libraries(&mut self) -> anyhow::Result<Vec<Vec<u8>>> {
        self.retry(libraries)
    }

    /// Loads libraries as those of the `import` whose lane 0 has this `mark`. With `replaces`, they replace
    /// others of their names. Unless the import `has_claim`, those that are there already are not noted.
    pub(super) fn add_libraries(
        &mut self,
        (import, mark): (&str, &str),
        sources: &[Vec<u8>],
        (replaces, has_claim): (bool, bool),
        omissions: &Omissions,
    ) -> anyhow::Result<()> {
        let mut missing = Vec::from_iter(sources);
        self.retry(|node| {
            ensure!(lane::read_lanes(node, import)?[0].mark == mark, lane::SHUT_OUT);
            let loaded = libraries(node)?;
            missing.retain(|source| has_claim || !loaded.contains(source));
            while let Some(source) = missing.last() {
                let mut load = lane::open_block(node, import, mark)?;
                if has_claim && !replaces {
                    load.cmd("IMPORT").arg("FOLLOW");
                }
                load.cmd("FUNCTION").arg(("LOAD", replaces.then_some("REPLACE"), source));
                match lane::run_block(node, load) {
                    Ok(_) => {}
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

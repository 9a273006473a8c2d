//! Where the source's writes end. If it is itself a replica, it may lag, or be cut off unawares.
//!
//! Nothing that a replica knows shows that it has all of its master's writes: a link that delays everything
//! looks like a prompt one. So there are two proofs only, the master's own offset and the operator's marker.
//! Nor does a promotion show that it had them all.
//!
//! After a promotion with no marker, the cut-over fails if the old master is still a master and has
//! gone further, or answers and does not tell. A run with a marker on the new master accepts that
//! loss. If the old master cannot be reached, any write on the new one other than a deletion is
//! taken to show that the application has moved.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use redis::{InfoDict, cmd};
use serde::{Deserialize, Serialize};

use super::link::Link;
use super::{Offset, Server, ask_if_allowed, host_and_port};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a replica that is behind its master may stand still.
const LONGEST_STALL: Duration = Duration::from_secs(15);
const LONGEST_CHAIN: usize = 8;
/// One ping may have been on its way to a replica that left. Every write is longer.
const PING_BYTES: u64 = b"*1\r\n$4\r\nPING\r\n".len() as u64;
pub(in crate::migrate) const HIDDEN_MASTER: &str = "the source is a replica whose master cannot be \
    asked how far it is. Let the source's user run INFO there, or SET a new key there as the last write, \
    and name it with --marker";
const FAILED_OVER: &str = "the source was a replica, and nothing shows that it had its old master's last \
    write. If the new master has all that you need, SET a new key there, and name it with --marker. If not, \
    import from the old one";

/// The furthest offset that the source or any of its masters has told.
pub(in crate::migrate) struct End {
    pub(in crate::migrate) offset: Offset,
    /// Whether that of the master that takes the writes is among them.
    pub(in crate::migrate) is_proven: bool,
    /// The address of that master, or of the first on the way to it that does not tell.
    master: String,
    /// Where the history before this one was left.
    fork: Option<Offset>,
}

/// Whose writes a source that is a replica had when the import began. It is brief, since it is
/// part of a mark, which has at most 512 bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::migrate) struct Origin {
    /// None if it is too long to keep. That master then counts as one that cannot be asked.
    #[serde(rename = "m")]
    master: Option<String>,
    /// A hash of its replication id.
    #[serde(rename = "h")]
    history: u32,
    /// The offset after the first byte of the last write that has come, whoever took it, or 0.
    #[serde(rename = "w")]
    pub(in crate::migrate) last_write: u64,
}

impl Origin {
    const LONGEST_ADDRESS: usize = 64;

    pub(in crate::migrate) fn new(master: String, history: &str) -> Self {
        let master = Some(master).filter(|it| it.len() <= Self::LONGEST_ADDRESS);
        Self { master, history: Self::hash(history), last_write: 0 }
    }

    fn hash(history: &str) -> u32 {
        xxhash_rust::xxh3::xxh3_64(history.as_bytes()) as u32
    }

    fn has(&self, offset: &Offset) -> bool {
        self.history == Self::hash(&offset.history)
    }
}

impl End {
    pub(in crate::migrate) fn proven(self) -> anyhow::Result<Offset> {
        self.is_proven.then_some(self.offset).context(HIDDEN_MASTER)
    }
}

impl Server {
    /// The end of the writes that the source has, or has yet to get from its masters.
    pub(in crate::migrate) fn end_of_writes(&self) -> anyhow::Result<End> {
        let (mut offset, mut address) = (self.latest_offset()?, self.address.clone());
        let Some(mut info) = self.replication_info()? else {
            return Ok(End { offset, is_proven: true, master: address, fork: None });
        };
        for _ in 0..LONGEST_CHAIN {
            let Some(master) = master_of(&address, &info) else { break };
            let answer = self.ask_other::<InfoDict>(&master, cmd("INFO").arg("replication"));
            // From here that address may lead to another server, or to none.
            let told =
                answer.as_ref().and_then(Offset::of).filter(|it| it.history == offset.history);
            let Some(found) = answer.zip(told) else { break };
            ((info, offset), address) = (found, master);
        }
        let fork = (info.get("master_replid2").zip(info.get::<u64>("second_repl_offset")))
            .map(|(history, next)| Offset { history, bytes: next.saturating_sub(1) });
        let master = master_of(&address, &info).unwrap_or(address);
        Ok(End { offset, is_proven: !is_replica(&info), master, fork })
    }

    /// Its origin, if it is a replica that sends this history.
    pub(in crate::migrate) fn origin(&self, history: &str) -> Option<Origin> {
        let info = self.replica_info().ok()??;
        let master = self.end_of_writes().ok().map(|end| end.master);
        let master = master.or_else(|| master_of(&self.address, &info))?;
        Some(Origin::new(master, history))
    }

    /// Fails if the source has left its first master, which may have writes that `end` does not cover.
    pub(in crate::migrate) fn ensure_none_left_at(
        &self,
        origin: &Origin,
        end: &End,
    ) -> anyhow::Result<()> {
        if origin.has(&end.offset) {
            return Ok(());
        }
        let fork = end.fork.as_ref().context(FAILED_OVER)?;
        let ask = |master| self.ask_other::<InfoDict>(master, cmd("INFO").arg("replication"));
        let info = origin.master.as_deref().and_then(ask);
        let is_covered = match info.and_then(|it| Some((Offset::of(&it)?, is_replica(&it)))) {
            Some((old, false)) if origin.has(&old) => {
                old.history == fork.history && old.bytes <= fork.bytes + PING_BYTES
            }
            // It follows the new master, and has given up whatever that lacks.
            Some((old, true)) if old.history == end.offset.history => true,
            // It is there, and may be taking the application's writes.
            None if origin
                .master
                .as_deref()
                .is_some_and(|it| Link::is_answered(&self.access, it)) =>
            {
                false
            }
            // It is gone. That is a failover only if the application has gone on without it.
            _ => origin.last_write > fork.bytes,
        };
        is_covered.then_some(()).context(FAILED_OVER)
    }

    /// Whether only a marker could show where its writes end, as things stand.
    pub(in crate::migrate) fn needs_marker(&self) -> bool {
        self.replica_info().is_ok_and(|it| it.is_some())
            && self.end_of_writes().is_ok_and(|it| !it.is_proven)
    }

    /// Waits until a snapshot would have every write that has been acknowledged by now.
    pub(super) fn wait_for_masters_writes(&self) -> anyhow::Result<()> {
        // The snapshot of an Abreast backup has them anyway.
        if self.replica_info()?.is_none_or(|it| it.contains_key(&"committed_position")) {
            return Ok(());
        }
        let (goal, mut last) = (self.end_of_writes()?.proven()?, (Instant::now(), 0));
        loop {
            let Offset { history, bytes } = self.latest_offset()?;
            ensure!(history == goal.history, "the source has just failed over");
            if bytes >= goal.bytes {
                return Ok(());
            }
            if bytes > last.1 {
                last = (Instant::now(), bytes);
            }
            ensure!(
                last.0.elapsed() < LONGEST_STALL,
                "the source is a replica that stays {} bytes behind its master",
                goal.bytes - bytes
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// What `INFO` says of its replication, unless it is a master.
    fn replica_info(&self) -> anyhow::Result<Option<InfoDict>> {
        Ok(self.replication_info()?.filter(is_replica))
    }

    /// What `INFO` says of its replication. Only a master may keep that to itself.
    fn replication_info(&self) -> anyhow::Result<Option<InfoDict>> {
        let info = ask_if_allowed(&mut self.connect()?, cmd("INFO").arg("replication"))?;
        ensure!(
            info.is_some() || self.greets_with("role", "master")?,
            "the source is a replica, which may lag, and its user needs INFO to show that it does not"
        );
        Ok(info)
    }
}

pub(super) fn is_replica(info: &InfoDict) -> bool {
    info.get::<String>("role").is_some_and(|role| role != "master")
        || info.contains_key(&"master_host")
}

/// The address of the master of the server at `address`, whose `INFO` this is.
pub(super) fn master_of(address: &str, info: &InfoDict) -> Option<String> {
    let (host, port) = (info.get::<String>("master_host")?, info.get("master_port")?);
    let is_local =
        host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback());
    Some(match address.rsplit_once(':') {
        Some((own_host, _)) if is_local => format!("{own_host}:{port}"),
        _ => host_and_port(&host, port),
    })
}

//! Where the source's writes end. If it is itself a replica, it may lag, or be cut off unawares.
//!
//! Nothing that a replica knows shows that it has all of its master's writes: a link that delays everything
//! looks like a prompt one. So there are two proofs only, the master's own offset and the operator's marker.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use redis::{InfoDict, cmd};

use super::{Offset, Server, ask_if_allowed, host_and_port};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a replica that is behind its master may stand still.
const LONGEST_STALL: Duration = Duration::from_secs(15);
const LONGEST_CHAIN: usize = 8;
pub(in crate::migrate) const HIDDEN_MASTER: &str = "the source is a replica whose master cannot be \
    asked how far it is. Let the source's user run INFO there, or SET a new key there as the last write, \
    and name it with --marker";

/// The furthest offset that the source or any of its masters has told.
pub(in crate::migrate) struct End {
    pub(in crate::migrate) offset: Offset,
    /// Whether that of the master that takes the writes is among them.
    pub(in crate::migrate) is_proven: bool,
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
        let Some(mut info) = self.replica_info()? else {
            return Ok(End { offset, is_proven: true });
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
        Ok(End { offset, is_proven: !is_replica(&info) })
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
        let info = ask_if_allowed(&mut self.connect()?, cmd("INFO").arg("replication"))?;
        ensure!(
            info.is_some() || self.greets_with("role", "master")?,
            "the source is a replica, which may lag, and its user needs INFO to show that it does not"
        );
        Ok(info.filter(is_replica))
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

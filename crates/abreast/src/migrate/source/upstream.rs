//! How far a cut-over has to come if the source is itself a replica, which may lag, or be cut off unawares.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use redis::{InfoDict, cmd};

use super::lull::{Intake, Lull};
use super::{Offset, Server, ask_if_allowed, ensure_not_cut_off, host_and_port};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LONGEST_CHAIN: usize = 8;
const HIDDEN_MASTER: &str = "the source is a replica whose master cannot be asked";

impl Server {
    /// The end of all the writes that the source has, or has yet to get from its masters.
    pub(in crate::migrate) fn end_of_writes(&self) -> anyhow::Result<Offset> {
        let (mut goal, mut address) = (self.latest_offset()?, self.address.clone());
        let request = cmd("INFO").arg("replication").clone();
        let Some(mut info) = ask_if_allowed(&mut self.connect()?, &request)? else {
            ensure!(
                self.greets_with("role", "master")?,
                "the source is a replica, which may lag, and its user needs INFO to show that it does not"
            );
            return Ok(goal);
        };
        for _ in 0..LONGEST_CHAIN {
            let Some(master) = master_of(&address, &info) else { return Ok(goal) };
            let answer = self.ask_other::<InfoDict>(&master, &request);
            // From here that address may lead to another server, or to none.
            let offset =
                answer.as_ref().and_then(Offset::of).filter(|it| it.history == goal.history);
            let Some(found) = answer.zip(offset) else { break };
            ((info, goal), address) = (found, master);
        }
        // A lull can come too early, and a master that has answered may be known to have more.
        let in_lull = self.offset_in_lull()?;
        Ok(if in_lull.history == goal.history && in_lull.bytes < goal.bytes {
            goal
        } else {
            in_lull
        })
    }

    /// Whether it is known to be a replica that lets clients write. It passes on none of those writes.
    pub(in crate::migrate) fn is_writable_replica(&self) -> bool {
        let info = self.ask_other::<InfoDict>(&self.address, cmd("INFO").arg("replication"));
        info.is_some_and(|it| it.get("slave_read_only") == Some(0))
    }

    /// Waits for a [`Lull`] on the source's link to its master.
    fn offset_in_lull(&self) -> anyhow::Result<Offset> {
        let mut lull = Lull::new(self.intake()?, Instant::now());
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let (asked, intake) =
                (Instant::now(), self.intake().context("cannot watch the source")?);
            if let Some(offset) =
                lull.observe(intake, asked..Instant::now()).context(HIDDEN_MASTER)?
            {
                return Ok(offset);
            }
        }
    }

    fn intake(&self) -> anyhow::Result<Intake> {
        let info: InfoDict = cmd("INFO").query(&mut self.connect()?)?;
        ensure_not_cut_off(&info)?;
        Ok(Intake {
            applied: Offset::of(&info).context("its INFO has no offset")?,
            read: info.get("slave_read_repl_offset"),
            changes: info.get("rdb_changes_since_last_save"),
        })
    }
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

//! How far a cut-over has to come if the source is itself a replica, which may lag, or be cut off unawares.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use redis::{InfoDict, cmd};

use super::{Offset, Server, ask_if_allowed, host_and_port};

/// A master pings its replicas every 10 s, unless it is set up otherwise.
const NEWS_WITHIN: Duration = Duration::from_secs(15);
/// A replica that is catching up is never idle for so long.
const IDLE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MASTER_ANSWERS_WITHIN: Duration = Duration::from_secs(5);
const LONGEST_CHAIN: usize = 8;

impl Server {
    /// The end of all the writes that the source has, or has yet to get from its masters.
    pub(in crate::migrate) fn end_of_writes(&self) -> anyhow::Result<Offset> {
        let (mut goal, mut address) = (self.latest_offset()?, self.address.clone());
        let request = cmd("INFO").arg("replication").clone();
        let Some(mut info) = ask_if_allowed(&mut self.connect()?, &request)? else {
            return Ok(goal);
        };
        for _ in 0..LONGEST_CHAIN {
            let Some(master) = master_of(&address, &info) else { return Ok(goal) };
            let connection = self.access.connect(&master, Some(MASTER_ANSWERS_WITHIN)).ok();
            let answer = connection.and_then(|mut it| request.query::<InfoDict>(&mut it).ok());
            // From here that address may lead to another server, or to none.
            let offset =
                answer.as_ref().and_then(Offset::of).filter(|it| it.history == goal.history);
            let Some(found) = answer.zip(offset) else { break };
            ((info, goal), address) = (found, master);
        }
        self.offset_after_news()
    }

    /// Waits until the source has heard from its master, and has nothing more coming.
    fn offset_after_news(&self) -> anyhow::Result<Offset> {
        let (began, mut last, mut moved) = (Instant::now(), self.latest_offset()?, None::<Instant>);
        let (mut changes, _) = self.intake()?;
        while moved.is_none_or(|it| it.elapsed() < IDLE) {
            ensure!(
                began.elapsed() < NEWS_WITHIN,
                "the source is a replica whose master cannot be asked, and {}",
                if moved.is_some() { "is still sending writes" } else { "has fallen silent" }
            );
            std::thread::sleep(POLL_INTERVAL);
            let offset = self.latest_offset().context("cannot watch the source")?;
            let (count, is_within_command) = self.intake()?;
            // Pings and messages, such as Sentinels', are news but no writes.
            let may_be_write = moved.is_none() || count.is_none();
            if offset != last && may_be_write || count != changes || is_within_command {
                moved = Some(Instant::now());
            }
            (last, changes) = (offset, count);
        }
        Ok(last)
    }

    /// A count that moves with each write, and whether it has received only a part of a command.
    fn intake(&self) -> anyhow::Result<(Option<u64>, bool)> {
        let info: InfoDict = cmd("INFO").query(&mut self.connect()?)?;
        let [read, applied] =
            ["slave_read_repl_offset", "slave_repl_offset"].map(|it| info.get::<u64>(it));
        Ok((info.get("rdb_changes_since_last_save"), read > applied))
    }
}

/// The address of the master of the server at `address`, whose `INFO` this is.
fn master_of(address: &str, info: &InfoDict) -> Option<String> {
    let (host, port) = (info.get::<String>("master_host")?, info.get("master_port")?);
    let is_local =
        host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback());
    Some(match address.rsplit_once(':') {
        Some((own_host, _)) if is_local => format!("{own_host}:{port}"),
        _ => host_and_port(&host, port),
    })
}

//! Whether clients have written to a source that is a replica. It passes on none of those writes.
//!
//! It may be writable for any moment, even while no import runs, so to ask for its setting is not enough.
//! But it counts the calls of each command. It took no write of its own if its settings were never changed,
//! or if it ran just as many writes as it passed on.

use std::collections::HashSet;

use abreast_commands::{Access, Command};
use redis::{Connection, InfoDict, Value, cmd};
use serde::{Deserialize, Serialize};

use super::upstream::is_replica;
use super::{Server, ask_if_allowed};

pub(in crate::migrate) const OWN_WRITES: &str = "what clients write to the source itself";
const TOOK_WRITES: &str = "it is a replica whose settings were changed during the import, \
    and it has run other writes than it passed on, or has reset its statistics";
const OTHER_PROCESS: &str = "it was a replica, and has restarted or been replaced, \
    so nothing shows that it stayed read-only";
/// Commands that change no key, though Abreast lacks them or takes them for writes. The source's own flags
/// add to these, if its user may see them.
const HARMLESS: &str = "bgrewriteaof bgsave debug failover lastsave latency memory module monitor psync \
    publish replconf replicaof save slaveof slowlog spublish sync";

/// A replica's counters at one moment, and the writes that it has passed on since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::migrate) struct Tally {
    /// A hash of its `run_id`.
    process: u64,
    /// How many calls may have changed a setting, or reset these counters.
    reconfigured: u64,
    /// Its offset at that moment.
    pub(in crate::migrate) from: u64,
    writes: u64,
}

impl Tally {
    /// `reads` are further commands that change no key.
    fn of(info: &InfoDict, reads: &HashSet<String>) -> Option<Self> {
        // Some hosts hide these.
        info.keys().find(|field| field.starts_with("cmdstat_"))?;
        let process = xxhash_rust::xxh3::xxh3_64(info.get::<String>("run_id")?.as_bytes());
        let (from, mut reconfigured, mut writes) = (info.get("master_repl_offset")?, 0, 0);
        for field in info.keys() {
            let Some(name) = field.strip_prefix("cmdstat_") else { continue };
            let figures = info.get::<String>(field)?;
            let calls: u64 = figures.strip_prefix("calls=")?.split(',').next()?.parse().ok()?;
            if let "config" | "config|set" | "config|resetstat" = name {
                reconfigured += calls;
            } else if !reads.contains(name)
                && may_write(&Vec::from_iter(name.split('|').map(str::as_bytes)))
            {
                writes += calls;
            }
        }
        Some(Self { process, reconfigured, from, writes })
    }

    /// Counts a command that the replica has passed on, and that starts at `offset`.
    pub(in crate::migrate) fn count(&mut self, offset: u64, words: &[&[u8]]) {
        self.writes += u64::from(offset >= self.from && may_write(words));
    }

    /// Why the replica may have taken writes between this tally and a `later` one. Both must have counted
    /// its commands up to the same offset.
    pub(in crate::migrate) fn doubt(&self, later: &Self) -> Option<&'static str> {
        if self.process != later.process {
            return Some(OTHER_PROCESS);
        }
        let is_sound = self.reconfigured == later.reconfigured || self.writes == later.writes;
        (!is_sound).then_some(TOOK_WRITES)
    }
}

/// Gives the same answer for a command's words as for its name in the statistics. An unknown one may write.
fn may_write(words: &[&[u8]]) -> bool {
    let is_among = |word: &[u8], names: &str| {
        names.split(' ').any(|name| word.eq_ignore_ascii_case(name.as_bytes()))
    };
    match words {
        [name, verb, ..] if is_among(name, "function") => {
            is_among(verb, "delete flush load restore")
        }
        // Redis 6 counts all its subcommands as one.
        [name, ..] if is_among(name, "xgroup") => true,
        [name, ..] => {
            Command::find(name).is_none_or(|it| it.access == Access::Write)
                && !is_among(name, HARMLESS)
        }
        [] => false,
    }
}

impl Server {
    /// Whether it is known to be a replica that lets clients write now.
    pub(in crate::migrate) fn is_writable_replica(&self) -> bool {
        let info = self.ask_other::<InfoDict>(&self.address, cmd("INFO").arg("replication"));
        info.is_some_and(|it| it.get("slave_read_only") == Some(0))
    }

    /// Its counters, if it is a replica that tells them.
    pub(in crate::migrate) fn first_tally(&self) -> anyhow::Result<Option<Tally>> {
        self.tally_if(is_replica)
    }

    /// Its counters, if it tells them. It may have become a master.
    pub(in crate::migrate) fn last_tally(&self) -> anyhow::Result<Option<Tally>> {
        self.tally_if(|_| true)
    }

    fn tally_if(&self, is_wanted: fn(&InfoDict) -> bool) -> anyhow::Result<Option<Tally>> {
        let source = &mut self.connect()?;
        let Some(info) = ask_if_allowed(source, cmd("INFO").arg("all"))?.filter(is_wanted) else {
            return Ok(None);
        };
        Ok(Tally::of(&info, &foreign_reads(source, &info)?))
    }
}

/// The commands in these statistics that Abreast lacks, and that the source would neither take for writes nor
/// pass on.
fn foreign_reads(source: &mut Connection, info: &InfoDict) -> anyhow::Result<HashSet<String>> {
    let mut reads = HashSet::new();
    for name in info.keys().filter_map(|field| field.strip_prefix("cmdstat_")) {
        let words = Vec::from_iter(name.split('|').map(str::as_bytes));
        if Command::find(words[0]).is_some() || !may_write(&words) {
            continue;
        }
        let rows: Option<Vec<Option<Vec<Value>>>> =
            ask_if_allowed(source, cmd("COMMAND").arg("INFO").arg(name))?;
        let flags = rows.iter().flatten().flatten().find_map(|row| row.get(2));
        let flags = flags.and_then(|it| redis::from_redis_value::<Vec<String>>(it).ok());
        if flags.is_some_and(|it| !it.iter().any(|flag| flag == "write" || flag == "may_replicate"))
        {
            reads.insert(name.to_owned());
        }
    }
    Ok(reads)
}

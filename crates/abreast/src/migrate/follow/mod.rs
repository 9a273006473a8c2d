//! Applies the source's commands in their order, on one lane, until the import is stopped.
//!
//! A block holds whole transactions of the source, and its mark has the source's offset. So each state that
//! the cluster shows is one that the source had.

mod blocks;
mod translate;

use std::io::IsTerminal;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{anyhow, bail};
use bytesize::ByteSize;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::blocks::Blocks;
use super::cluster::lane::{Destination, Lane, PARCEL_BYTES};
use super::report::{self, quoted};
use super::source::backlog::{Backlog, Progress};
use super::source::own_writes::{OWN_WRITES, Tally};
use super::source::upstream::{End, HIDDEN_MASTER, Origin};
use super::source::{Offset, Server};

const IDLE_WAIT: Duration = Duration::from_millis(50);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stopping import waits for the source to tell its offset, or to send more.
const LAST_WRITES_WAIT: Duration = Duration::from_secs(5);
/// How long it waits for the marker.
const MARKER_WAIT: Duration = Duration::from_secs(30);

/// Lane 0's mark, once the snapshot has been loaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Following {
    /// Is new for each run of the program, which shuts out the earlier ones.
    pub(super) run: u32,
    /// The end of the commands that the cluster has.
    pub(super) offset: Offset,
    /// The database that the source has selected there.
    pub(super) database: u64,
    /// Whether nothing has been left behind.
    pub(super) is_whole: bool,
    /// A bit for each database that the import has written.
    #[serde(default = "all_databases")]
    pub(super) databases: u16,
    /// How many keys the cluster had, if the run ended in good order.
    #[serde(default)]
    pub(super) keys_at_stop: Option<u64>,
    /// The cluster's epoch when the run began.
    #[serde(default)]
    pub(super) epoch: String,
    /// The cluster may have deleted an expired key that the source's commands used before this offset.
    pub(super) doubtful_until: u64,
    /// Whether the snapshot came from a release before Redis 7.
    #[serde(default)]
    pub(super) is_redis_6: bool,
    /// What shows whether a source that is a replica has taken writes of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) tally: Option<Tally>,
    /// What shows whether such a source has left its master.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) origin: Option<Origin>,
}

pub(super) fn all_databases() -> u16 {
    u16::MAX
}

impl Following {
    /// For `doubtful_until`, while the source has not told its offset since the hold was taken.
    pub(super) const END_OF_DOUBT_UNKNOWN: u64 = u64::MAX;

    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }
}

/// Goes on until `stop` is set, and the cluster has all that the source had by then.
pub(super) fn follow(
    (server, backlog): (&Server, &Backlog),
    (lane, state): (&mut Lane<'_>, Following),
    (to, replaces): (Destination<'_>, bool),
    stop: &AtomicBool,
) -> anyhow::Result<Following> {
    let (progress, unsaved_since) = (&*backlog.progress, &Mutex::new(None));
    progress.saved.store(state.offset.bytes, Relaxed);
    lane.follow(replaces);
    let (sent, has_tally) = ((state.offset.bytes, None), state.tally.is_some());
    let mut follower = Follower {
        backlog,
        lane,
        blocks: Blocks::new(state, to, server.marker.as_deref()),
        sent,
        unsaved_since,
    };
    std::thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        scope.spawn(move || show_lag(progress, unsaved_since, &ended));
        while !stop.load(Relaxed) {
            follower.step()?;
        }
        let mut state = follower.finish(server, has_tally)?;
        if let Some(why) = follower.blocks.doubt_of_own_writes() {
            to.omissions.add(OWN_WRITES, why);
            state.is_whole = false;
        }
        Ok(state)
    })
}

struct Follower<'a, 'l> {
    backlog: &'a Backlog,
    lane: &'a mut Lane<'l>,
    blocks: Blocks<'a>,
    /// The end of the last parcel that was sent, and when its first command came from the source.
    sent: (u64, Option<Instant>),
    /// When the oldest command that is not known to be saved came.
    unsaved_since: &'a Mutex<Option<Instant>>,
}

impl Follower<'_, '_> {
    /// Sends what has come, up to a parcel, and waits until the parcel before is saved.
    fn step(&mut self) -> anyhow::Result<()> {
        let mut first_arrival = None;
        let mut wait = if self.sent.1.is_none() { IDLE_WAIT } else { Duration::ZERO };
        while self.blocks.closed_bytes < PARCEL_BYTES {
            let Some((arrival, history)) = self.backlog.read(&mut self.blocks.input, wait)? else {
                break;
            };
            self.unsaved_since.lock().get_or_insert(*first_arrival.get_or_insert(arrival));
            self.blocks.parse(&history)?;
            wait = Duration::ZERO;
        }
        match self.blocks.take() {
            parcel if parcel.is_empty() => self.lane.drain()?,
            parcel => self.lane.send(parcel)?,
        }
        self.backlog.progress.saved.store(self.sent.0, Relaxed);
        self.sent = (self.blocks.closed_offset, first_arrival);
        *self.unsaved_since.lock() = first_arrival;
        Ok(())
    }

    /// Succeeds only if the server that is at the source's address now has no write that the cluster lacks.
    fn finish(&mut self, server: &Server, has_tally: bool) -> anyhow::Result<Following> {
        let began = Instant::now();
        let outcome = loop {
            match server.end_of_writes() {
                Ok(end) => break self.reach(server, end, has_tally)?,
                Err(why) if began.elapsed() > LAST_WRITES_WAIT => break Err(why),
                Err(_) => self.step()?,
            }
        };
        self.lane.drain()?;
        let state: Following = serde_json::from_str(self.lane.saved_mark())?;
        if let (Err(why), saved) = (outcome, state.offset.bytes) {
            bail!(
                "the cluster has the source's writes up to offset {saved}, and lacks any later ones: \
                {why:#}. Run the import again to go on"
            );
        }
        Ok(state)
    }

    /// Applies the source's commands until they are proven to be all. The inner error says why they are not.
    fn reach(
        &mut self,
        server: &Server,
        end: End,
        has_tally: bool,
    ) -> anyhow::Result<anyhow::Result<()>> {
        let mut outcome = self.catch_up(&end.offset)?;
        if outcome.is_ok() {
            outcome = match (&server.marker, self.blocks.origin()) {
                (Some(marker), _) => self.wait_for_marker(marker)?,
                _ if !end.is_proven => Err(anyhow!(HIDDEN_MASTER)),
                (None, Some(origin)) => server.ensure_none_left_at(origin, &end),
                (None, None) => Ok(()),
            };
        }
        if outcome.is_ok() && has_tally {
            let Some(tally) = server.last_tally().ok().flatten() else {
                return Ok(Err(anyhow!("the source no longer tells its statistics")));
            };
            self.blocks.last_tally = Some(tally);
            outcome = self.catch_up(&Offset { bytes: tally.from, ..end.offset })?;
        }
        Ok(outcome)
    }

    fn wait_for_marker(&mut self, marker: &str) -> anyhow::Result<anyhow::Result<()>> {
        let (marker, began) = (quoted(marker.as_bytes()), Instant::now());
        while !self.blocks.ends_with_marker() {
            if began.elapsed() > MARKER_WAIT {
                return Ok(Err(anyhow!(
                    "the marker {marker} is not the last write that this run has had. Stop the \
                    master's writes, and SET it there again"
                )));
            }
            self.step()?;
        }
        Ok(Ok(()))
    }

    /// Applies the source's commands up to `goal`. The inner error says why they do not come.
    fn catch_up(&mut self, goal: &Offset) -> anyhow::Result<anyhow::Result<()>> {
        let progress = &self.backlog.progress;
        let (mut last_news, mut has_relinked) = ((Instant::now(), None), false);
        loop {
            self.step()?;
            // The bytes of another history do not count.
            let is_linked = *progress.history.lock() == goal.history;
            if is_linked && progress.saved.load(Relaxed) >= goal.bytes {
                return Ok(Ok(()));
            }
            let received = is_linked.then(|| progress.received.load(Relaxed));
            if received != last_news.1 || received >= Some(goal.bytes) {
                last_news = (Instant::now(), received);
            }
            let is_silent = last_news.0.elapsed() > LAST_WRITES_WAIT;
            if (is_silent || !is_linked) && !std::mem::replace(&mut has_relinked, true) {
                progress.wants_new_link.store(true, Relaxed);
                last_news.0 = Instant::now();
            } else if is_silent {
                let trouble = progress.trouble.lock().clone();
                return Ok(Err(anyhow!(trouble.unwrap_or("the source does not send them".into()))));
            }
        }
    }
}

/// Keeps one line up to date on a terminal. Elsewhere it prints a line each second, if that has changed.
fn show_lag(
    progress: &Progress,
    unsaved_since: &Mutex<Option<Instant>>,
    ended: &mpsc::Receiver<()>,
) {
    let bar = (std::io::stdout().is_terminal()).then(|| report::progress("{wide_msg}", 0));
    let mut last = String::new();
    loop {
        let saved = progress.saved.load(Relaxed);
        let behind = ByteSize(progress.received.load(Relaxed).saturating_sub(saved));
        let lag_ms = unsaved_since.lock().map_or(0, |since| since.elapsed().as_millis());
        let line = match &*progress.trouble.lock() {
            Some(why) => format!("offset {saved}, and the source is not connected: {why}"),
            None => format!("following: offset {saved}, lag {lag_ms} ms, {behind} behind"),
        };
        match &bar {
            Some(bar) if !bar.is_hidden() => bar.set_message(line.clone()),
            _ if line != last => println!("{line}"),
            _ => {}
        }
        last = line;
        if ended.recv_timeout(STATUS_INTERVAL) != Err(RecvTimeoutError::Timeout) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cluster refuses a longer one.
    #[test]
    fn the_longest_mark_has_at_most_512_bytes() {
        let (petabytes, calls, history) = (10_u64.pow(16) - 1, 10_u64.pow(14) - 1, "f".repeat(40));
        let tally = serde_json::json!({
            "process": u64::MAX, "reconfigured": u32::MAX, "from": petabytes, "writes": calls
        });
        for address_len in 1..300 {
            let mut origin = Origin::new("a".repeat(address_len), &history);
            origin.last_write = petabytes;
            let state = Following {
                run: u32::MAX,
                offset: Offset { history: history.clone(), bytes: petabytes },
                database: 9999,
                is_whole: false,
                databases: u16::MAX,
                keys_at_stop: Some(99_999_999_999),
                epoch: u64::MAX.to_string(),
                doubtful_until: Following::END_OF_DOUBT_UNKNOWN,
                is_redis_6: false,
                tally: serde_json::from_value(tally.clone()).unwrap(),
                origin: Some(origin),
            };
            assert!(state.encode().len() <= 512, "{}", state.encode());
        }
    }
}

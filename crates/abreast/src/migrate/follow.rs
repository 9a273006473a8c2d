//! Applies the source's commands in their order, on one lane, until the import is stopped.
//!
//! A block holds whole transactions of the source, and its mark has the source's offset. So each state that
//! the cluster shows is one that the source had.

use std::io::IsTerminal;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use abreast_commands::Database;
use abreast_resp::Parser;
use anstream::println;
use anyhow::bail;
use bytesize::ByteSize;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::cluster::block::{Block, NO_LIMITS};
use super::cluster::lane::{Destination, Lane, PARCEL_BYTES};
use super::report::{self, Omissions, command_in};
use super::source::backlog::{Backlog, Progress};
use super::source::{Offset, Server};
use super::survey::NO_SUCH_DATABASE;
use super::translate::{Step, renews_key, translate};

const IDLE_WAIT: Duration = Duration::from_millis(50);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stopping import waits for a source that has last writes for it, and is not connected.
const LAST_WRITES_WAIT: Duration = Duration::from_secs(5);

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
    /// How many keys the cluster had when the import was stopped, and let it delete expired ones again.
    pub(super) keys_at_stop: Option<u64>,
    /// The cluster may have deleted an expired key that the source renewed before this offset.
    pub(super) doubtful_until: u64,
}

impl Following {
    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }
}

/// Goes on until `stop` is set, and the cluster has all that the source had by then.
pub(super) fn follow(
    (server, backlog): (&Server, &Backlog),
    (lane, state): (&mut Lane<'_>, Following),
    to: Destination<'_>,
    stop: &AtomicBool,
) -> anyhow::Result<Following> {
    let (progress, unsaved_since) = (&*backlog.progress, &Mutex::new(None));
    progress.saved.store(state.offset.bytes, Relaxed);
    let sent = (state.offset.bytes, None);
    let mut follower =
        Follower { backlog, lane, blocks: Blocks::new(state, to), sent, unsaved_since };
    std::thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        scope.spawn(move || show_lag(progress, unsaved_since, &ended));
        while !stop.load(Relaxed) {
            follower.step()?;
        }
        follower.finish(server)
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

    fn finish(&mut self, server: &Server) -> anyhow::Result<Following> {
        let (progress, mut last_connected) = (&self.backlog.progress, Instant::now());
        // A user that may only replicate cannot ask. Then the link is given a moment to bring the last writes.
        let latest = server.latest_offset().inspect_err(|_| std::thread::sleep(STATUS_INTERVAL));
        let latest = latest.map_or(0, |offset| offset.bytes);
        let goal = latest.max(progress.received.load(Relaxed));
        loop {
            self.step()?;
            let saved = progress.saved.load(Relaxed);
            match &*progress.trouble.lock() {
                None if saved >= goal => break,
                Some(why)
                    if self.sent.1.is_none() && last_connected.elapsed() > LAST_WRITES_WAIT =>
                {
                    bail!(
                        "the cluster has the source's writes up to offset {saved}, and lacks any later ones: {why}"
                    )
                }
                Some(_) => {}
                None => last_connected = Instant::now(),
            }
        }
        self.lane.drain()?;
        Ok(serde_json::from_str(self.lane.saved_mark())?)
    }
}

/// Divides the source's commands into blocks.
struct Blocks<'a> {
    /// What has yet to be parsed.
    input: Vec<u8>,
    parser: Parser,
    /// As of the last command that was parsed.
    state: Following,
    in_transaction: bool,
    open: Block,
    /// The database that `open` ends in.
    open_database: u8,
    closed: Vec<Block>,
    closed_bytes: usize,
    /// The source's offset after the last block that was closed.
    closed_offset: u64,
    import: &'a str,
    omissions: &'a Omissions,
}

impl<'a> Blocks<'a> {
    fn new(state: Following, Destination { import, omissions, .. }: Destination<'a>) -> Self {
        let (input, in_transaction, open, open_database, closed, closed_bytes) = Default::default();
        let (parser, closed_offset) = (Parser::new(NO_LIMITS), state.offset.bytes);
        Self {
            input,
            parser,
            state,
            in_transaction,
            open,
            open_database,
            closed,
            closed_bytes,
            closed_offset,
            import,
            omissions,
        }
    }

    /// Takes the whole commands off the input.
    fn parse(&mut self, history: &str) -> anyhow::Result<()> {
        history.clone_into(&mut self.state.offset.history);
        let (mut input, mut used) = (std::mem::take(&mut self.input), 0);
        while let Some(len) = self.parser.parse(&mut input[used..])? {
            let command = &input[used..][..len];
            let words =
                Vec::from_iter(self.parser.args().iter().map(|word| &command[word.clone()]));
            self.parser.forget_args();
            if !words.is_empty() {
                self.add(&words)?;
            }
            used += len;
            self.state.offset.bytes += len as u64;
            if self.open.is_full() {
                self.close();
            }
        }
        input.drain(..used);
        self.input = input;
        Ok(())
    }

    fn add(&mut self, words: &[&[u8]]) -> anyhow::Result<()> {
        let is_doubtful = self.state.offset.bytes < self.state.doubtful_until && renews_key(words);
        let mut shortfall =
            is_doubtful.then_some("its key may have expired here while the import was stopped");
        match translate(words) {
            Step::Ignore => {}
            Step::Select(database) => {
                // A block runs fastest if it stays in one database.
                self.close();
                self.state.database = database;
            }
            Step::BeginTransaction => self.in_transaction = true,
            Step::EndTransaction => self.in_transaction = false,
            Step::PassOnToWholeDatabase => {
                // Only FLUSHDB depends on the selected database.
                match self.database() {
                    None if words[0].eq_ignore_ascii_case(b"FLUSHDB") => {}
                    database => {
                        let database = database.unwrap_or(0);
                        self.push(database, &[b"IMPORT", b"GUARD", self.import.as_bytes()]);
                        self.push(database, words);
                    }
                }
            }
            step @ (Step::PassOn | Step::Replace(..)) => match (self.database(), step) {
                (None, _) => shortfall = Some(NO_SUCH_DATABASE),
                (Some(database), Step::Replace(commands, why)) => {
                    commands.iter().for_each(|words| self.push(database, words));
                    shortfall = why;
                }
                (Some(database), _) => self.push(database, words),
            },
        }
        if let Some(why) = shortfall {
            self.state.is_whole = false;
            self.omissions.add(command_in(self.state.database, words), why);
        }
        Ok(())
    }

    /// The selected database, if the cluster has one of that number.
    fn database(&self) -> Option<u8> {
        u8::try_from(self.state.database).ok().filter(|number| *number < Database::COUNT as u8)
    }

    fn push(&mut self, database: u8, words: &[&[u8]]) {
        if self.open.count == 0 {
            self.open.database = database;
        } else if database != self.open_database {
            self.open.push(&[b"SELECT", database.to_string().as_bytes()]);
        }
        self.open_database = database;
        self.open.push(words);
    }

    /// Ends the open block, unless that would divide a transaction. An empty one still saves the offset.
    fn close(&mut self) {
        if !self.in_transaction && self.state.offset.bytes > self.closed_offset {
            self.closed_offset = self.state.offset.bytes;
            let block = Block { mark: self.state.encode(), ..std::mem::take(&mut self.open) };
            self.closed_bytes += block.commands.len() + block.mark.len();
            self.closed.push(block);
        }
    }

    /// All that can be sent.
    fn take(&mut self) -> Vec<Block> {
        self.close();
        self.closed_bytes = 0;
        std::mem::take(&mut self.closed)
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

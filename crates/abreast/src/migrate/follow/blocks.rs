//! Divides the source's commands into blocks.

use abreast_commands::{Database, is_blind};
use abreast_resp::Parser;

use super::Following;
use super::translate::{Step, is_any, of_redis_6, translate};
use crate::migrate::cluster::block::{Block, NO_LIMITS, named_keys};
use crate::migrate::cluster::lane::Destination;
use crate::migrate::report::command_in;
use crate::migrate::source::Offset;
use crate::migrate::source::own_writes::Tally;
use crate::migrate::source::upstream::Origin;
use crate::migrate::survey::NO_SUCH_DATABASE;

const MAY_HAVE_EXPIRED: &str =
    "its keys may have expired here while the import was stopped (--flush copies all again)";
/// After a broken hold these are named even if their keys are there: renewals, and what reads other keys.
const ALWAYS_DOUBTED: &[&str] = &["EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "PERSIST", "SORT"];
/// A master sends these even once its clients' writes have stopped: messages, the deletions of expired
/// keys, and the one read that Redis passes on.
const MAY_FOLLOW_MARKER: &[&str] = &["DEL", "UNLINK", "PUBLISH", "SPUBLISH", "PFCOUNT"];

pub(super) struct Blocks<'a> {
    /// What has yet to be parsed.
    pub(super) input: Vec<u8>,
    parser: Parser,
    /// As of the last command that was parsed.
    state: Following,
    in_transaction: bool,
    open: Block,
    /// The database that `open` ends in.
    open_database: u8,
    closed: Vec<Block>,
    pub(super) closed_bytes: usize,
    /// The source's offset after the last block that was closed.
    pub(super) closed_offset: u64,
    to: Destination<'a>,
    marker: Option<&'a str>,
    /// Where the last write starts, if it is the marker's.
    marker_offset: Option<u64>,
    /// The source's counters at the cut-over.
    pub(super) last_tally: Option<Tally>,
}

impl<'a> Blocks<'a> {
    pub(super) fn new(state: Following, to: Destination<'a>, marker: Option<&'a str>) -> Self {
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
            to,
            marker,
            marker_offset: None,
            last_tally: None,
        }
    }

    /// Whether the last write is the marker's, and is in a block that has been closed.
    pub(super) fn ends_with_marker(&self) -> bool {
        self.marker_offset.is_some_and(|it| it < self.closed_offset)
    }

    pub(super) fn origin(&self) -> Option<&Origin> {
        self.state.origin.as_ref()
    }

    /// Why the source may have taken writes of its own, once its commands have come up to `last_tally`.
    pub(super) fn doubt_of_own_writes(&self) -> Option<&'static str> {
        self.state.tally?.doubt(&self.last_tally?)
    }

    /// Takes the whole commands off the input.
    pub(super) fn parse(&mut self, history: &str) -> anyhow::Result<()> {
        history.clone_into(&mut self.state.offset.history);
        let (mut input, mut used) = (std::mem::take(&mut self.input), 0);
        while let Some(len) = self.parser.parse(&mut input[used..])? {
            let command = &input[used..][..len];
            let words =
                Vec::from_iter(self.parser.args().iter().map(|word| &command[word.clone()]));
            self.parser.forget_args();
            if !words.is_empty() {
                self.add(&words);
            }
            used += len;
            self.state.offset.bytes += len as u64;
            if self.open.is_full() {
                self.close();
            } else if !self.in_transaction {
                self.allow_cut();
            }
        }
        input.drain(..used);
        self.input = input;
        Ok(())
    }

    fn add(&mut self, words: &[&[u8]]) {
        let mut shortfall = None;
        let special = self.state.is_redis_6.then(|| of_redis_6(words)).flatten();
        let step = special.unwrap_or_else(|| translate(words));
        self.watch(words, &step);
        match step {
            Step::Ignore => {}
            Step::Select(database) => {
                // A block runs fastest if it stays in one database.
                self.close();
                self.state.database = database;
            }
            Step::BeginTransaction => self.in_transaction = true,
            Step::EndTransaction => self.in_transaction = false,
            Step::ChangeLibraries => {
                self.select(self.open_database);
                self.open.push(words);
            }
            Step::PassOnToWholeDatabase => {
                // Only FLUSHDB depends on the selected database.
                match self.database() {
                    None if words[0].eq_ignore_ascii_case(b"FLUSHDB") => {}
                    database => {
                        self.select(database.unwrap_or(0));
                        self.open.push(&[b"IMPORT", b"GUARD", self.to.import.as_bytes()]);
                        self.open.push(words);
                        if is_any(words[0], &["SWAPDB"]) {
                            self.state.databases = u16::MAX;
                        }
                    }
                }
            }
            step @ (Step::PassOn | Step::Replace(..)) => match (self.database(), step) {
                (None, _) => shortfall = Some(NO_SUCH_DATABASE),
                (Some(database), Step::Replace(commands, why)) => {
                    shortfall = why;
                    for words in &commands {
                        shortfall = shortfall.or(self.pass_on(database, words));
                    }
                }
                (Some(database), _) => shortfall = self.pass_on(database, words),
            },
        }
        if let Some(why) = shortfall {
            self.state.is_whole = false;
            self.to.omissions.add(command_in(self.state.database, words), why);
        }
    }

    /// Keeps up what a cut-over's proofs need.
    fn watch(&mut self, words: &[&[u8]], step: &Step<'_>) {
        let offset = self.state.offset.bytes;
        for tally in self.state.tally.iter_mut().chain(&mut self.last_tally) {
            tally.count(offset, words);
        }
        let is_framing = matches!(
            step,
            Step::Ignore | Step::Select(_) | Step::BeginTransaction | Step::EndTransaction
        );
        if is_framing || is_any(words[0], MAY_FOLLOW_MARKER) {
            return;
        }
        if let Some(origin) = &mut self.state.origin {
            origin.last_write = offset + 1;
        }
        if let Some(marker) = self.marker {
            self.marker_offset = (words.get(1) == Some(&marker.as_bytes())).then_some(offset);
        }
    }

    /// The selected database, if the cluster has one of that number.
    fn database(&self) -> Option<u8> {
        u8::try_from(self.state.database).ok().filter(|number| *number < Database::COUNT as u8)
    }

    /// Adds a command, and returns why it may have another result here than it had at the source.
    fn pass_on(&mut self, database: u8, words: &[&[u8]]) -> Option<&'static str> {
        self.select(database);
        self.state.databases |= 1 << database;
        if is_any(words[0], &["MOVE", "COPY"]) {
            for (place, _) in named_keys(database, words) {
                self.state.databases |= 1_u16.checked_shl(place.into()).unwrap_or(0);
            }
        }
        let is_doubtful = self.state.offset.bytes < self.state.doubtful_until && !is_blind(words);
        let is_named = is_doubtful && is_any(words[0], ALWAYS_DOUBTED);
        if is_doubtful && !is_named {
            // The target of `MOVE` or `COPY` in another database is not read.
            for (_, name) in named_keys(database, words).iter().filter(|key| key.0 == database) {
                self.open.push(&[b"IMPORT", b"EXPECT", name]);
            }
        }
        self.open.push(words);
        is_named.then_some(MAY_HAVE_EXPIRED)
    }

    fn select(&mut self, database: u8) {
        if self.open.count == 0 {
            self.open.database = database;
        } else if database != self.open_database {
            self.open.push(&[b"SELECT", database.to_string().as_bytes()]);
        }
        self.open_database = database;
    }

    fn allow_cut(&mut self) {
        let Following { offset: Offset { bytes, .. }, database, tally, .. } = self.state;
        let mark = move |later: &str| {
            let mut state: Following = serde_json::from_str(later).expect("it was encoded here");
            (state.offset.bytes, state.database, state.tally) = (bytes, database, tally);
            state.encode()
        };
        self.open.allow_cut(self.open_database, Box::new(mark));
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
    pub(super) fn take(&mut self) -> Vec<Block> {
        self.close();
        self.closed_bytes = 0;
        std::mem::take(&mut self.closed)
    }
}

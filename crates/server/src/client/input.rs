//! A connection's requests, on their way in. They are parsed a group at a time, so that the store
//! can be told what is coming, and then answered one by one.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use abreast_budget::OverBudget;
use abreast_commands::{Command, Flags, ServerCommand};
use abreast_log::varint;
use abreast_resp::{Limits, MOST_LISTED_ARGS, Parser, ProtocolError, take_unlisted};
use arrayvec::ArrayVec;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::REQUEST_LIMITS;
use crate::client::memory::{KEEP_BYTES, footprint, trim};

/// A read asks for at least this much.
const READ_BYTES: usize = 4 << 10;

/// A client that sent this much at once may have more, and only be waiting for room. So may one
/// whose next read is small, since that can be the rest of the same lot.
const BLOCKED_BYTES: usize = 32 << 10;

/// How far a sparing read may go beyond what the unfinished request has declared.
const SPARING_BYTES: usize = 16 << 10;

/// A client that has fewer bytes of requests waiting has most likely sent all that it means to.
const FEW_BYTES: usize = 1 << 10;

/// How many inputs a thread keeps for the connections that have none.
const MAX_SPARES: usize = 8;

thread_local!(static SPARES: RefCell<Vec<Input>> = const { RefCell::new(Vec::new()) });

/// A request with no more arguments than this has them listed on the stack.
const USUAL_ARGS: usize = 32;

/// The memory that an argument takes besides its bytes: its place, and its entry in such a list.
pub(crate) const ARG_BYTES: usize = size_of::<Range<usize>>() + size_of::<&[u8]>();

/// A whole request.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    /// The command or subcommand that it names, whether or not the arguments suit it.
    pub(crate) command: Option<&'static Command>,
    pub(crate) bytes: &'a [u8],
    /// Where its name and arguments lie in `bytes`.
    pub(crate) places: &'a [Range<usize>],
    /// How many more arguments come after those. With no places, each is in `bytes` after its length.
    /// Otherwise they are as on the wire.
    pub(crate) unlisted: usize,
}

/// A request's arguments, found one at a time.
#[derive(Clone)]
pub(crate) struct Args<'a> {
    /// What is left of it.
    request: Request<'a>,
    /// Where the arguments that have no places are.
    rest: &'a [u8],
    is_packed: bool,
}

impl<'a> Iterator for Args<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        if let Some(place) = self.request.places.split_off_first() {
            return Some(&self.request.bytes[place.clone()]);
        }
        self.request.unlisted = self.request.unlisted.checked_sub(1)?;
        let take = if self.is_packed { varint::take_bytes } else { take_unlisted };
        Some(take(&mut self.rest).expect("the request has been parsed"))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.request.count(), Some(self.request.count()))
    }
}

impl ExactSizeIterator for Args<'_> {}

/// The row of the table for a request whose words lie at `places`.
#[inline]
fn command_of(bytes: &[u8], places: &[Range<usize>]) -> Option<&'static Command> {
    Command::of(places.iter().map(|place| &bytes[place.clone()]))
}

/// Whether a request that starts with these arguments can do without a list of them all.
fn needs_no_list(bytes: &[u8], places: &[Range<usize>]) -> bool {
    let command = command_of(bytes, places);
    let request = Request { command, bytes, places, unlisted: 0 };
    request.inside_at().unwrap_or(request).command.is_some_and(|it| it.has(Flags::STREAMED))
}

impl<'a> Request<'a> {
    /// The memory that it takes.
    #[inline]
    pub(crate) fn size(&self) -> usize {
        self.bytes.len() + self.places.len() * ARG_BYTES
    }

    /// How many arguments it has, with its name.
    #[inline]
    pub(crate) fn count(&self) -> usize {
        self.places.len() + self.unlisted
    }

    /// Whether it has so many that it is [run](Command::run_streamed) with no list of them.
    #[inline]
    pub(crate) fn is_streamed(&self) -> bool {
        self.count() > MOST_LISTED_ARGS / 2
            && self.command.is_some_and(|it| it.has(Flags::STREAMED))
    }

    pub(crate) fn args(&self) -> Args<'a> {
        let rest = &self.bytes[self.places.last().map_or(0, |last| last.end)..];
        Args { request: *self, rest, is_packed: self.places.is_empty() }
    }

    /// Shows `take` a list of its arguments. That may lack the later ones, if it is streamed or
    /// [wraps](Self::inside_at) a request that is.
    #[inline(always)]
    pub(crate) fn with_args<T>(&self, take: impl FnOnce(&[&'a [u8]]) -> T) -> T {
        let (mut few, many): (ArrayVec<_, USUAL_ARGS>, Vec<_>);
        let args = self.places.iter().map(|place| &self.bytes[place.clone()]);
        take(if self.places.is_empty() && !self.is_streamed() {
            many = self.args().collect();
            &many
        } else if self.places.len() <= USUAL_ARGS {
            few = ArrayVec::new();
            args.for_each(|arg| few.push(arg));
            &few
        } else {
            many = args.collect();
            &many
        })
    }

    /// The request that this one wraps, if it is an `AT` with enough arguments.
    #[inline]
    pub(crate) fn inside_at(&self) -> Option<Self> {
        self.command.filter(|command| command.server() == Some(ServerCommand::At))?;
        let places = self.places.get(3..).filter(|places| !places.is_empty())?;
        Some(Self { command: command_of(self.bytes, places), places, ..*self })
    }
}

/// What is remembered of a request that has been parsed.
#[derive(Debug)]
struct Parsed {
    command: Option<&'static Command>,
    len: usize,
    /// Which of the parser's arguments are its own.
    args: Range<usize>,
    unlisted: usize,
}

#[derive(Debug)]
pub(crate) struct Input {
    bytes: Vec<u8>,
    /// Where the current request starts. It stays current until it has been answered.
    start: usize,
    /// Where the group ends. Never before `start`.
    parsed_to: usize,
    parser: Parser,
    group: Vec<Parsed>,
    /// How many of `group` have been answered.
    answered: usize,
    /// What comes after the group, if that is not a request.
    error: Option<ProtocolError>,
    /// When work began, if no read has reached the end of the requests since.
    behind_since: Option<Instant>,
    /// Whether the last read filled the buffer, or was of [`BLOCKED_BYTES`].
    read_much: bool,
}

impl Input {
    pub(crate) fn new(limits: Limits) -> Self {
        let (bytes, start, parsed_to, group, answered, error) = Default::default();
        let (parser, behind_since, read_much) =
            (Parser::new(limits).unlisting(needs_no_list), None, false);
        Self { bytes, start, parsed_to, parser, group, answered, error, behind_since, read_much }
    }

    /// Applies to the requests that have not been parsed yet.
    pub(crate) fn set_limits(&mut self, limits: Limits) {
        self.parser.set_limits(limits);
    }

    /// Adds the next request to the group, if all of it has arrived.
    #[inline]
    pub(crate) fn parse_next(&mut self) -> Option<Request<'_>> {
        if self.error.is_some() {
            return None;
        }
        let bytes = &mut self.bytes[self.parsed_to..];
        let len =
            self.parser.parse(bytes).inspect_err(|error| self.error = Some(*error)).ok()??;
        let args = self.group.last().map_or(0, |last| last.args.end)..self.parser.args().len();
        let places = &self.parser.args()[args.clone()];
        let command = command_of(bytes, places);
        let (start, unlisted) = (self.parsed_to, self.parser.unlisted());
        self.group.push(Parsed { command, len, args, unlisted });
        self.parsed_to += len;
        if unlisted > 0 {
            // Its record needs the room that the buffer grew by in vain.
            self.bytes.shrink_to(self.bytes.len() + READ_BYTES);
        }
        Some(Request { command, bytes: &self.bytes[start..][..len], places, unlisted })
    }

    /// Whether every request that has been parsed has been answered.
    pub(crate) fn needs_parsing(&self) -> bool {
        self.group.is_empty()
    }

    /// The requests that have been parsed and not answered.
    pub(crate) fn group(&self) -> impl Iterator<Item = Request<'_>> {
        let mut rest = &self.bytes[self.start..];
        self.group[self.answered..].iter().map(move |Parsed { command, len, args, unlisted }| {
            let bytes;
            (bytes, rest) = rest.split_at(*len);
            Request {
                command: *command,
                bytes,
                places: &self.parser.args()[args.clone()],
                unlisted: *unlisted,
            }
        })
    }

    /// The current request, if it has been parsed.
    #[inline]
    pub(crate) fn peek(&self) -> Option<Request<'_>> {
        let Parsed { command, len, args, unlisted } = self.group.get(self.answered)?;
        let (bytes, places) =
            (&self.bytes[self.start..][..*len], &self.parser.args()[args.clone()]);
        Some(Request { command: *command, bytes, places, unlisted: *unlisted })
    }

    /// Why no more requests can be parsed, if that is for ever.
    pub(crate) fn error(&self) -> Option<ProtocolError> {
        self.error
    }

    /// Goes on to the next request.
    #[inline]
    pub(crate) fn pop(&mut self) {
        self.start += self.group[self.answered].len;
        self.answered += 1;
        if self.answered == self.group.len() {
            self.answered = 0;
            self.group.clear();
            self.parser.forget_args();
        }
    }

    /// Reads more, for a client that has signed in. While there is nothing to read or to answer,
    /// the buffers go to the thread's other connections. So they are in the cache when next used,
    /// and an idle connection has none.
    ///
    /// A `sparing` read stops soon after the unfinished request, so that a large buffer can be
    /// freed once that is answered.
    pub(crate) async fn read_from(
        &mut self,
        reader: &mut (impl AsyncRead + Unpin),
        sparing: bool,
    ) -> io::Result<usize> {
        let lacking =
            (self.parsed_to + self.parser.declared_len()).saturating_sub(self.bytes.len());
        let mut reader =
            reader.take(if sparing { (lacking + SPARING_BYTES) as u64 } else { u64::MAX });
        poll_fn(|context| {
            if self.bytes.capacity() == 0
                && let Some(spare) = SPARES.with_borrow_mut(Vec::pop)
            {
                *self = spare;
            }
            let read = pin!(reader.read_buf(self.buffer())).poll(context);
            match read {
                Poll::Ready(Ok(len)) => self.note_read(len),
                _ => (self.behind_since, self.read_much) = (None, false),
            }
            if read.is_pending() && self.bytes.is_empty() {
                let spare = std::mem::replace(self, Self::new(REQUEST_LIMITS));
                SPARES.with_borrow_mut(|spares| {
                    spares.extend((spares.len() < MAX_SPARES).then_some(spare));
                });
            }
            read
        })
        .await
    }

    fn note_read(&mut self, len: usize) {
        let much = len >= BLOCKED_BYTES || self.bytes.len() == self.bytes.capacity();
        if !std::mem::replace(&mut self.read_much, much) && !much {
            self.behind_since = None;
        }
    }

    /// The memory that it holds.
    #[inline]
    pub(crate) fn footprint(&self) -> usize {
        footprint(&self.bytes) + self.parser.arg_count() * ARG_BYTES
    }

    /// Makes room for more, if `ask` grants the footprint that it will then have.
    #[inline]
    pub(crate) fn make_room(
        &mut self,
        ask: impl FnOnce(usize) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        self.drop_answered();
        let (len, capacity) = (self.bytes.len(), self.bytes.capacity());
        if len + READ_BYTES <= capacity.max(KEEP_BYTES) {
            return ask(self.footprint());
        }
        // Growing straight to the declared length spares copies. But declaring costs a client
        // nothing, so it must have sent a quarter.
        let declared = self.parsed_to + self.parser.declared_len() + READ_BYTES;
        let wanted = declared.clamp(capacity + capacity / 2, 4 * capacity);
        ask(wanted + self.parser.arg_count() * ARG_BYTES)?;
        self.bytes.reserve_exact(wanted - len);
        Ok(())
    }

    /// Frees the unused room of an unfinished request. With none, the buffer goes to the thread.
    pub(crate) fn trim(&mut self, keep_bytes: usize) {
        if !self.bytes.is_empty() && self.bytes.capacity() <= KEEP_BYTES {
            trim(&mut self.bytes, keep_bytes);
        }
    }

    /// Frees the room of large requests that have been answered.
    #[inline]
    pub(crate) fn shrink(&mut self) {
        if self.bytes.capacity() > KEEP_BYTES {
            self.drop_answered();
        }
    }

    fn drop_answered(&mut self) {
        // Moving the rest down costs no more than answering this much did.
        if self.start > 0 && self.backlog() <= self.start.max(KEEP_BYTES) {
            self.parsed_to -= self.start;
            self.bytes.drain(..std::mem::take(&mut self.start));
            trim(&mut self.bytes, KEEP_BYTES);
        }
    }

    /// The buffer to read more into.
    pub(crate) fn buffer(&mut self) -> &mut Vec<u8> {
        self.drop_answered();
        self.bytes.reserve(READ_BYTES);
        &mut self.bytes
    }

    /// Notes that a read filled the buffer, so that a busy connection gets to read more at a time.
    /// Says whether it did, in which case there is probably more.
    pub(crate) fn grow_if_full(&mut self) -> bool {
        let full = self.bytes.len() == self.bytes.capacity();
        if full && self.bytes.len() < KEEP_BYTES {
            self.bytes.reserve_exact(self.bytes.len().min(KEEP_BYTES - self.bytes.len()));
        }
        full
    }

    /// For how long there has been no end to the client's requests. Ask before working on them.
    pub(crate) fn behind_for(&mut self, now: Instant) -> Duration {
        now - *self.behind_since.get_or_insert(now)
    }

    /// Leaves a wait that has just ended out of [`Self::behind_for`].
    pub(crate) fn excuse(&mut self, wait: Duration) {
        self.behind_since = self.behind_since.map(|since| since + wait);
    }

    /// Whether the last read has probably left more in the socket.
    pub(crate) fn read_much(&self) -> bool {
        self.read_much
    }

    /// Whether the client seems to be in the middle of sending, and so may not read yet.
    pub(crate) fn is_mid_pipeline(&self) -> bool {
        self.backlog() >= FEW_BYTES || self.backlog() > 0 && self.read_much
    }

    /// The bytes that have been read and not yet answered.
    pub(crate) fn backlog(&self) -> usize {
        self.bytes.len() - self.start
    }
}

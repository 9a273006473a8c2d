//! A connection's requests, on their way in.

use std::ops::ControlFlow;

use abreast_resp::{Limits, Parser, ProtocolError};
use smallvec::SmallVec;

use crate::output::KEEP_BYTES;

/// A read asks for at least this much.
const READ_BYTES: usize = 4 << 10;

/// Larger requests are not looked at ahead of time.
const SCOUT_LIMITS: Limits = Limits { max_request_bytes: KEEP_BYTES, max_args: 256 };

/// One request's name and arguments.
pub(crate) type Args<'a> = SmallVec<[&'a [u8]; 6]>;

#[derive(Debug)]
pub(crate) struct Input {
    bytes: Vec<u8>,
    /// Where the current request starts.
    start: usize,
    /// Its length, once it is whole. It stays current until it has been answered.
    whole: Option<usize>,
    parser: Parser,
    /// How far [`look_ahead`](Self::look_ahead) has come, and its own parser.
    looked_to: usize,
    scout: Parser,
}

impl Input {
    pub(crate) fn new(limits: Limits) -> Self {
        let (parser, scout) = (Parser::new(limits), Parser::new(SCOUT_LIMITS));
        Self { bytes: Vec::new(), start: 0, whole: None, parser, looked_to: 0, scout }
    }

    /// Applies from the next request on.
    pub(crate) fn set_limits(&mut self, limits: Limits) {
        self.parser.set_limits(limits);
    }

    /// The current request, if all of it has arrived.
    #[inline]
    pub(crate) fn peek(&mut self) -> Result<Option<Args<'_>>, ProtocolError> {
        if self.whole.is_none() {
            self.whole = self.parser.parse(&mut self.bytes[self.start..])?;
        }
        let request = &self.bytes[self.start..];
        Ok(self.whole.map(|_| self.parser.args().iter().map(|at| &request[at.clone()]).collect()))
    }

    /// Whether [`look_ahead`](Self::look_ahead) has been past the current request.
    pub(crate) fn has_looked_ahead(&self) -> bool {
        self.looked_to > self.start || self.backlog() == 0
    }

    /// Shows `look` the requests from the current one on, until it has had enough.
    pub(crate) fn look_ahead(&mut self, mut look: impl FnMut(&[&[u8]]) -> ControlFlow<()>) {
        self.looked_to = self.start;
        // An inline request is changed by parsing it, so that is left to `peek`.
        while let request @ [b'*', ..] = &mut self.bytes[self.looked_to..] {
            let Ok(Some(len)) = self.scout.parse(request) else {
                self.scout = Parser::new(SCOUT_LIMITS);
                self.looked_to += 1;
                return;
            };
            self.looked_to += len;
            let args: Args<'_> = self.scout.args().iter().map(|at| &request[at.clone()]).collect();
            if look(&args).is_break() {
                return;
            }
        }
    }

    /// Goes on to the next request.
    pub(crate) fn pop(&mut self) {
        self.start += self.whole.take().expect("only a whole request is answered");
    }

    /// The buffer to read more into.
    pub(crate) fn buffer(&mut self) -> &mut Vec<u8> {
        self.looked_to = self.looked_to.saturating_sub(self.start);
        self.bytes.drain(..std::mem::take(&mut self.start));
        if self.bytes.is_empty() {
            self.bytes.shrink_to(KEEP_BYTES);
        }
        self.bytes.reserve(READ_BYTES);
        &mut self.bytes
    }

    /// Notes that a read filled the buffer, so that a busy connection gets to read more at a time.
    /// Says whether it did, in which case there is probably more.
    pub(crate) fn grow_if_full(&mut self) -> bool {
        let full = self.bytes.len() == self.bytes.capacity();
        if full && self.bytes.len() < KEEP_BYTES {
            self.bytes.reserve_exact(self.bytes.len());
        }
        full
    }

    /// The bytes that have been read and not yet answered.
    pub(crate) fn backlog(&self) -> usize {
        self.bytes.len() - self.start
    }
}

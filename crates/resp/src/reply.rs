//! Writes replies. The caller says what a value is, and the protocol decides how it looks.

use crate::Double;
use crate::number::as_whole;

/// A marker, a `u64` and the line's end.
const MAX_NUMBER_LINE_BYTES: usize = 23;

/// The version of the protocol that a connection speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// What every connection starts with: it has no maps, sets, doubles or null of their own.
    #[default]
    Resp2,
    /// What `HELLO 3` asks for.
    Resp3,
}

/// A kind of reply that holds others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregate {
    /// Values in order.
    Array,
    /// Keys and values by turns. Its length counts pairs.
    Map,
    /// Values in no order.
    Set,
    /// A message that answers no request.
    Push,
}

/// An aggregate that [`Reply::begin`] opened, and whose length is still to be given.
#[derive(Debug)]
#[must_use = "an aggregate has no header until it is passed to `Reply::end`"]
pub struct Pending {
    kind: Aggregate,
    start: usize,
}

/// Appends replies to a connection's output.
///
/// The output grows within the running request's memory budget. What does not fit is left out, so
/// a reply must be taken back unless [`abreast_budget::check`] passes afterwards.
#[derive(Debug)]
pub struct Reply<'a> {
    out: &'a mut Vec<u8>,
    protocol: Protocol,
    has_error: bool,
}

impl<'a> Reply<'a> {
    /// Writes after whatever `out` already holds.
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, protocol: Protocol) -> Self {
        Self { out, protocol, has_error: false }
    }

    /// The protocol, for the few replies whose shape depends on it.
    #[inline]
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// Changes the protocol, as `HELLO` does for its own reply.
    pub fn set_protocol(&mut self, protocol: Protocol) {
        self.protocol = protocol;
    }

    /// The length of the output so far.
    #[inline]
    pub fn mark(&self) -> usize {
        self.out.len()
    }

    /// All that was written since [`mark`](Self::mark).
    #[inline]
    pub fn since(&self, mark: usize) -> &[u8] {
        &self.out[mark..]
    }

    /// Takes back all that was written since [`mark`](Self::mark).
    pub fn rewind(&mut self, mark: usize) {
        self.out.truncate(mark);
    }

    /// What another `Reply` of the same protocol wrote.
    #[inline]
    pub fn encoded(&mut self, bytes: &[u8]) {
        if self.make_room(bytes.len()) {
            self.out.extend_from_slice(bytes);
        }
    }

    /// `+OK`.
    #[inline]
    pub fn ok(&mut self) {
        self.encoded(b"+OK\r\n");
    }

    /// `+QUEUED`.
    #[inline]
    pub fn queued(&mut self) {
        self.encoded(b"+QUEUED\r\n");
    }

    /// A status. Line breaks in it become spaces.
    pub fn simple(&mut self, text: impl AsRef<[u8]>) {
        self.line(b'+', text.as_ref());
    }

    /// An error that starts with its code, as `ERR syntax error`. Line breaks become spaces, so it
    /// may quote a client.
    pub fn error(&mut self, text: impl AsRef<[u8]>) {
        self.has_error = true;
        self.line(b'-', text.as_ref());
    }

    /// Whether it has written an error since this was last asked.
    pub fn take_has_error(&mut self) -> bool {
        std::mem::take(&mut self.has_error)
    }

    /// An integer.
    #[inline]
    pub fn integer(&mut self, value: i64) {
        match u64::try_from(value) {
            Ok(value) => self.number(b':', value),
            Err(_) => self.line(b':', itoa::Buffer::new().format(value).as_bytes()),
        }
    }

    /// Room for an integer that is not known yet.
    pub fn blank(&mut self) {
        self.encoded(&[b' '; MAX_NUMBER_LINE_BYTES]);
    }

    /// Puts integers into all the [blanks](Self::blank), each of which is given by the
    /// [`mark`](Self::mark) before it, in order. It takes no memory.
    pub fn fill_blanks(&mut self, integers: &[(usize, i64)]) {
        let Some(&(mut end, _)) = integers.first() else { return };
        for (nth, &(blank, value)) in integers.iter().enumerate() {
            for part in [":", itoa::Buffer::new().format(value), "\r\n"] {
                self.out[end..][..part.len()].copy_from_slice(part.as_bytes());
                end += part.len();
            }
            let next = integers.get(nth + 1).map_or(self.out.len(), |(next, _)| *next);
            let between = blank + MAX_NUMBER_LINE_BYTES..next;
            self.out.copy_within(between.clone(), end);
            end += between.len();
        }
        self.out.truncate(end);
    }

    /// Any bytes.
    #[inline]
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        if self.make_room(MAX_NUMBER_LINE_BYTES + bytes.len() + 2) {
            self.put_number(b'$', bytes.len() as u64);
            self.out.extend_from_slice(bytes);
            self.out.extend_from_slice(b"\r\n");
        }
    }

    /// A string of `len` zeros, for the caller to fill in. None if there is no room for it.
    pub fn bulk_of_zeros(&mut self, len: usize) -> Option<&mut [u8]> {
        self.make_room(MAX_NUMBER_LINE_BYTES + len + 2).then(|| {
            self.put_number(b'$', len as u64);
            let start = self.out.len();
            self.out.resize(start + len, 0);
            self.out.extend_from_slice(b"\r\n");
            &mut self.out[start..start + len]
        })
    }

    /// Any bytes, or null.
    #[inline]
    pub fn bulk_or_null(&mut self, bytes: Option<impl AsRef<[u8]>>) {
        match bytes {
            Some(bytes) => self.bulk(bytes),
            None => self.null(),
        }
    }

    /// No value, where there might have been a string.
    #[inline]
    pub fn null(&mut self) {
        self.encoded(self.choose(b"$-1\r\n", b"_\r\n"));
    }

    /// No value, where there might have been an array.
    pub fn null_array(&mut self) {
        self.encoded(self.choose(b"*-1\r\n", b"_\r\n"));
    }

    /// A double, which in RESP2 is a string.
    pub fn double(&mut self, value: f64) {
        let mut put = |text: &[u8]| match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => self.line(b',', text),
        };
        match as_whole(value) {
            Some(whole) => put(itoa::Buffer::new().format(whole).as_bytes()),
            None => put(Double::new(value).as_bytes()),
        }
    }

    /// Plain text for a person to read, as from `INFO`.
    pub fn verbatim(&mut self, text: &str) {
        if self.protocol == Protocol::Resp2 {
            return self.bulk(text);
        }
        self.number(b'=', text.len() as u64 + 4);
        for part in ["txt:", text, "\r\n"] {
            self.encoded(part.as_bytes());
        }
    }

    /// Opens an array of the next `len` values.
    #[inline]
    pub fn array(&mut self, len: usize) {
        self.aggregate(Aggregate::Array, len);
    }

    /// Opens a map of the next `pairs` keys and values.
    #[inline]
    pub fn map(&mut self, pairs: usize) {
        self.aggregate(Aggregate::Map, pairs);
    }

    /// Opens a set of the next `len` values.
    #[inline]
    pub fn set(&mut self, len: usize) {
        self.aggregate(Aggregate::Set, len);
    }

    /// Opens a pushed message of the next `len` values.
    pub fn push(&mut self, len: usize) {
        self.aggregate(Aggregate::Push, len);
    }

    /// Opens an aggregate whose length is not yet known. End inner ones before outer ones.
    pub fn begin(&mut self, kind: Aggregate) -> Pending {
        Pending { kind, start: self.out.len() }
    }

    /// Gives an aggregate its length, at the cost of moving its contents once.
    pub fn end(&mut self, pending: Pending, len: usize) {
        let end = self.out.len();
        self.aggregate(pending.kind, len);
        self.move_back(end, pending.start);
    }

    /// Moves the line or two that were written since the [`mark`](Self::mark) `from` to the earlier
    /// mark `to`, ahead of what lies between.
    pub fn move_back(&mut self, from: usize, to: usize) {
        // This is several times quicker than rotating.
        let lines = &mut [0; 2 * MAX_NUMBER_LINE_BYTES][..self.out.len() - from];
        lines.copy_from_slice(&self.out[from..]);
        self.out.copy_within(to..from, to + lines.len());
        self.out[to..][..lines.len()].copy_from_slice(lines);
    }

    #[inline]
    fn aggregate(&mut self, kind: Aggregate, len: usize) {
        let (marker, len) = match (self.protocol, kind) {
            (Protocol::Resp2, Aggregate::Map) => (b'*', len * 2),
            (Protocol::Resp2, _) | (_, Aggregate::Array) => (b'*', len),
            (Protocol::Resp3, Aggregate::Map) => (b'%', len),
            (Protocol::Resp3, Aggregate::Set) => (b'~', len),
            (Protocol::Resp3, Aggregate::Push) => (b'>', len),
        };
        self.number(marker, len as u64);
    }

    #[inline(always)]
    fn number(&mut self, marker: u8, value: u64) {
        if self.make_room(MAX_NUMBER_LINE_BYTES) {
            self.put_number(marker, value);
        }
    }

    #[inline(always)]
    fn put_number(&mut self, marker: u8, value: u64) {
        let digit = |value: u64| b'0' + value as u8;
        if value < 10 {
            self.out.extend_from_slice(&[marker, digit(value), b'\r', b'\n']);
        } else if value < 100 {
            let (tens, ones) = (digit(value / 10), digit(value % 10));
            self.out.extend_from_slice(&[marker, tens, ones, b'\r', b'\n']);
        } else if value < 1000 {
            let [hundreds, tens, ones] = [value / 100, value / 10 % 10, value % 10].map(digit);
            self.out.extend_from_slice(&[marker, hundreds, tens, ones, b'\r', b'\n']);
        } else {
            self.put_long_number(marker, value);
        }
    }

    #[inline(never)]
    fn put_long_number(&mut self, marker: u8, value: u64) {
        self.out.push(marker);
        self.out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        self.out.extend_from_slice(b"\r\n");
    }

    fn line(&mut self, marker: u8, text: &[u8]) {
        if !self.make_room(text.len() + 3) {
            return;
        }
        self.out.push(marker);
        self.out.extend(text.iter().map(|&b| if b == b'\r' || b == b'\n' { b' ' } else { b }));
        self.out.extend_from_slice(b"\r\n");
    }

    #[inline(always)]
    fn make_room(&mut self, bytes: usize) -> bool {
        abreast_budget::reserve(self.out, bytes).is_ok()
    }

    #[inline]
    fn choose(&self, resp2: &'static [u8], resp3: &'static [u8]) -> &'static [u8] {
        if self.protocol == Protocol::Resp2 { resp2 } else { resp3 }
    }
}

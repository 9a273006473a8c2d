//! Requests that are sent together, and the clients that send them.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use super::bounds::{ARGUMENT, Allowance, MAX_RECORD};
use super::words::{Word, word};
use crate::wire::encode;

/// A client that does not read gives up sending when the node has taken nothing for this long.
const STALLED: Duration = Duration::from_millis(200);

/// One that sends before it reads gives up after this long, since it has deadlocked with the node.
const DEADLOCKED: Duration = Duration::from_secs(40);

/// A command's name and arguments.
#[derive(Clone)]
pub(super) struct Request {
    pub(super) words: Vec<Word>,
    pub(super) writes: bool,
}

impl Request {
    /// One that only reads, from the words of `text`.
    pub(super) fn of(text: &str) -> Self {
        Self { words: text.split(' ').map(word).collect(), writes: false }
    }

    /// Its size, as [`bounds`](super::bounds) defines that.
    pub(super) fn size(&self) -> u64 {
        self.words.iter().map(|word| word.len() as u64 + ARGUMENT).sum()
    }

    /// If it is a `SETRANGE` that can succeed, its key and how long that will at least be.
    pub(super) fn padding(&self) -> Option<(&Word, u64)> {
        let command = self.words.iter().take(4).position(|word| **word == *b"setrange")?;
        let offset = str::from_utf8(self.words.get(command + 2)?).ok()?.parse().ok()?;
        (offset <= MAX_RECORD).then_some((&self.words[command + 1], offset))
    }
}

/// What a client does once it has its requests ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    /// It sends them, and reads every reply.
    Reads,
    /// The same, but it reads nothing until it has sent them all, as redis-py does.
    SendsFirst,
    /// The same, and it closes its sending side before it reads.
    HalfCloses,
    /// It sends them, reads nothing, and stays connected until the round ends.
    NeverReads,
    /// As that, but it also holds back the end of the last request.
    NeverFinishes,
    /// It sends them, and resets the connection.
    HangsUp,
}

impl Manner {
    /// Whether the client waits for its replies.
    pub(super) fn reads(self) -> bool {
        matches!(self, Self::Reads | Self::SendsFirst | Self::HalfCloses)
    }
}

/// Requests that each of some connections sends in one go.
pub(super) struct Burst {
    pub(super) requests: Vec<Request>,
    /// Whether they are one `MULTI` block, and otherwise a pipeline.
    pub(super) is_block: bool,
    /// How far from the primary the node is, in the order of the members. Zero is the primary.
    pub(super) node: usize,
    pub(super) user: &'static str,
    pub(super) resp3: bool,
    pub(super) manner: Manner,
    pub(super) connections: u32,
}

/// How often each kind of reply came. Errors are told apart by their first words.
pub(super) type Tally = BTreeMap<String, u64>;

/// Every user's password is its name and then this.
pub(super) fn password(user: &str) -> String {
    format!("{user}-password")
}

impl Burst {
    /// An administrator's pipeline to the primary.
    pub(super) fn plain(requests: Vec<Request>) -> Self {
        let (user, manner) = ("default", Manner::Reads);
        Self { requests, is_block: false, node: 0, user, resp3: false, manner, connections: 1 }
    }

    pub(super) fn size(&self) -> u64 {
        self.requests.iter().map(Request::size).sum()
    }

    /// What it can add to the size of the data: its writes, and the padding that those ask for.
    pub(super) fn data(&self) -> u64 {
        let mut longest = BTreeMap::new();
        for (key, len) in self.requests.iter().filter_map(Request::padding) {
            longest.entry(key).and_modify(|most| *most = len.max(*most)).or_insert(len);
        }
        let most = if self.is_block { MAX_RECORD } else { u64::MAX };
        let writes = self.requests.iter().filter(|request| request.writes).map(Request::size);
        u64::from(self.connections) * writes.sum::<u64>() + most.min(longest.values().sum())
    }

    /// What each of its connections may cost, when there is this much `data`.
    pub(super) fn allowance(&self, data: u64) -> Allowance {
        let most = if self.is_block { 1 } else { usize::MAX };
        let writes = self.requests.iter().filter(|request| request.writes).count();
        let counts = (self.requests.len().min(most) as u64, writes.min(most) as u64);
        Allowance::of(self.size(), counts, data)
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let (mut bytes, protocol) = (Vec::new(), if self.resp3 { "3" } else { "2" });
        encode(&["HELLO", protocol, "AUTH", self.user, &password(self.user)], &mut bytes);
        self.requests.iter().for_each(|request| encode(&request.words, &mut bytes));
        match self.manner {
            // It is answered in any state, so the end of the replies needs no counting.
            Manner::Reads | Manner::SendsFirst | Manner::HalfCloses => {
                encode(&["QUIT"], &mut bytes)
            }
            Manner::NeverFinishes => bytes.truncate(bytes.len() - 3),
            Manner::NeverReads | Manner::HangsUp => {}
        }
        bytes
    }

    /// Sends the encoded `bytes` on a new connection, and returns that if it is to stay open. The
    /// node may refuse anything, or close the connection, but what it sends must be RESP.
    pub(super) fn send(&self, to: SocketAddr, bytes: &[u8]) -> Result<(Tally, Option<TcpStream>)> {
        let stream = TcpStream::connect(to)?;
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        let mut tally = Tally::new();
        if !self.manner.reads() {
            stream.set_write_timeout(Some(STALLED))?;
            _ = (&stream).write_all(bytes);
            return Ok((tally, (self.manner != Manner::HangsUp).then_some(stream)));
        }
        let mut unsent = bytes;
        if self.manner != Manner::Reads {
            stream.set_write_timeout(Some(DEADLOCKED))?;
            let sent = (&stream).write_all(std::mem::take(&mut unsent));
            sent.with_context(|| format!("{to} did not take a whole pipeline"))?;
        }
        if self.manner == Manner::HalfCloses {
            stream.shutdown(std::net::Shutdown::Write)?;
        }
        let drained = std::thread::scope(|scope| {
            scope.spawn(|| (&stream).write_all(unsent));
            let drained = drain(&stream, &mut tally);
            _ = stream.shutdown(std::net::Shutdown::Both);
            drained
        });
        match drained {
            Err(error) if error.kind() == ErrorKind::InvalidData => bail!("{to}: {error}"),
            _ => Ok((tally, None)),
        }
    }
}

/// Reads RESP2 or RESP3 to the end, and keeps none of it, since there may be gigabytes.
fn drain(stream: &TcpStream, tally: &mut Tally) -> io::Result<()> {
    let (mut reader, mut line) = (BufReader::with_capacity(1 << 16, stream), Vec::new());
    // The values that the current reply still lacks.
    let mut missing = 0i64;
    while reader.read_until(b'\n', &mut line)? > 0 {
        let Some([kind, rest @ ..]) = line.strip_suffix(b"\r\n") else { break };
        let malformed = || {
            let quoted = line[..line.len().min(80)].escape_ascii();
            io::Error::new(ErrorKind::InvalidData, format!("a reply is not RESP: {quoted}"))
        };
        let number = || str::from_utf8(rest).ok()?.parse::<i64>().ok();
        if *kind == b'-' {
            // Its first four words are those of a refusal of memory.
            let count = if rest.starts_with(b"TRYAGAIN this node has not reached") { 6 } else { 4 };
            let words = rest.split(|byte| !byte.is_ascii_alphabetic()).take(count);
            let words: Vec<_> = words.map(|word| format!("{:.20}", word.escape_ascii())).collect();
            *tally.entry(words.join(" ")).or_default() += 1;
        }
        if missing == 0 {
            *tally.entry("replies".into()).or_default() += 1;
        }
        missing = (missing - 1).max(0);
        match kind {
            b'+' | b'-' | b':' | b',' | b'_' | b'#' | b'(' => {}
            b'*' | b'~' | b'>' => missing += number().ok_or_else(malformed)?.max(0),
            b'%' => missing += 2 * number().ok_or_else(malformed)?,
            b'$' | b'=' => {
                if let Ok(len) = u64::try_from(number().ok_or_else(malformed)?) {
                    io::copy(&mut (&mut reader).take(len + 2), &mut io::sink())?;
                }
            }
            _ => return Err(malformed()),
        }
        line.clear();
    }
    Ok(())
}

/// Writes the first and the last few of `items`, and how many lie between.
fn abridge<T>(
    f: &mut fmt::Formatter<'_>,
    items: &[T],
    separator: &str,
    show: impl Fn(&mut fmt::Formatter<'_>, &T) -> fmt::Result,
) -> fmt::Result {
    let (first, last) = if items.len() > 9 { (6, items.len() - 2) } else { (0, 0) };
    items[..first].iter().try_for_each(|item| f.write_str(separator).and(show(f, item)))?;
    if last > first {
        write!(f, "{separator}… {} more …", last - first)?;
    }
    items[last..].iter().try_for_each(|item| f.write_str(separator).and(show(f, item)))
}

impl fmt::Display for Burst {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { connections, user, node, manner, .. } = self;
        let node = if *node == 0 { "the primary".into() } else { format!("backup {node}") };
        write!(f, "{connections} of {user}'s connections to {node}, {manner:?}:")?;
        abridge(f, &self.requests, "\n   ", |f, request| {
            abridge(f, &request.words, " ", |f, word| match word.len() {
                len @ 25.. => {
                    let (start, end) = (word[..6].escape_ascii(), word[len - 6..].escape_ascii());
                    write!(f, "{start}<{len} bytes>{end}")
                }
                0 => f.write_str("\"\""),
                _ => write!(f, "{}", word.escape_ascii()),
            })
        })
    }
}

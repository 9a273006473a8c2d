//! A blocking RESP2 connection. It never retries or reconnects, as client libraries do, because
//! the record must show exactly what was sent.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Reply {
    Nil,
    Int(i64),
    Text(String),
    Error(String),
    List(Vec<Reply>),
}

impl Reply {
    /// An error's first word, such as `READONLY`.
    pub(crate) fn error_code(&self) -> Option<&str> {
        match self {
            Reply::Error(message) => message.split(' ').next(),
            _ => None,
        }
    }

    /// One `name:value` line of an `INFO` reply.
    pub(crate) fn info_field(&self, name: &str) -> Option<&str> {
        let Reply::Text(text) = self else { return None };
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Reply::Nil => f.write_str("(nil)"),
            Reply::Int(number) => write!(f, ":{number}"),
            Reply::Text(text) => f.write_str(text),
            Reply::Error(_) => write!(f, "-{}", self.error_code().unwrap_or_default()),
            Reply::List(items) => {
                f.write_str("[")?;
                items.iter().try_for_each(|item| write!(f, "{item} "))?;
                f.write_str("]")
            }
        }
    }
}

pub(crate) struct Connection {
    stream: BufReader<TcpStream>,
    unsent: Vec<u8>,
}

impl Connection {
    /// Connects. No later read or write blocks for longer than `patience`.
    pub(crate) fn open(address: SocketAddr, patience: Duration) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&address, patience.min(Duration::from_secs(1)))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.set_write_timeout(Some(patience))?;
        Ok(Self { stream: BufReader::new(stream), unsent: Vec::new() })
    }

    pub(crate) fn queue(&mut self, words: &[impl AsRef<[u8]>]) {
        encode(words, &mut self.unsent);
    }

    pub(crate) fn flush(&mut self) -> io::Result<()> {
        let unsent = std::mem::take(&mut self.unsent);
        self.stream.get_mut().write_all(&unsent)
    }

    pub(crate) fn call(&mut self, words: &[&str]) -> io::Result<Reply> {
        self.queue(words);
        self.flush()?;
        self.receive()
    }

    /// The next reply. Bytes that are not RESP give [`io::ErrorKind::InvalidData`].
    pub(crate) fn receive(&mut self) -> io::Result<Reply> {
        let mut line = String::new();
        self.stream.read_line(&mut line)?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, format!("not RESP: {line}"));
        let (kind, rest) = line.split_at_checked(1).ok_or_else(malformed)?;
        match (kind, rest.parse::<i64>()) {
            ("+", _) => Ok(Reply::Text(rest.to_owned())),
            ("-", _) => Ok(Reply::Error(rest.to_owned())),
            (":", Ok(number)) => Ok(Reply::Int(number)),
            ("$" | "*", Ok(-1)) => Ok(Reply::Nil),
            ("$", Ok(length @ 0..=0x2000_0000)) => {
                let mut bytes = vec![0; length as usize + 2];
                self.stream.read_exact(&mut bytes)?;
                Ok(Reply::Text(String::from_utf8_lossy(&bytes[..length as usize]).into_owned()))
            }
            ("*", Ok(length @ 0..)) => {
                (0..length).map(|_| self.receive()).collect::<io::Result<_>>().map(Reply::List)
            }
            _ => Err(malformed()),
        }
    }
}

/// Adds a request to `bytes`.
pub(crate) fn encode(words: &[impl AsRef<[u8]>], bytes: &mut Vec<u8>) {
    bytes.extend(format!("*{}\r\n", words.len()).bytes());
    for word in words.iter().map(AsRef::as_ref) {
        bytes.extend(format!("${}\r\n", word.len()).bytes());
        bytes.extend_from_slice(word);
        bytes.extend_from_slice(b"\r\n");
    }
}

/// One command on a connection of its own. `None` if the node did not answer.
pub(crate) fn ask(address: SocketAddr, patience: Duration, words: &[&str]) -> Option<Reply> {
    Connection::open(address, patience).ok()?.call(words).ok()
}

//! A blocking connection that shows exactly what the server said, in RESP2 or RESP3.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use super::PATIENCE;

/// A reply. It compares with a string as it prints: `OK`, `7`, `nil`, `-ERR …`, `[a b]`.
#[derive(Clone, PartialEq, Eq)]
pub enum Value {
    Nil,
    Int(i64),
    /// Any kind of string, or a double.
    Text(Vec<u8>),
    Error(String),
    /// An array, set or push, or a map's keys and values in turn.
    List(Vec<Value>),
}

impl Value {
    #[track_caller]
    pub fn int(&self) -> i64 {
        self.to_string().parse().unwrap_or_else(|_| panic!("not a number: {self:?}"))
    }

    #[track_caller]
    pub fn list(&self) -> &[Value] {
        let Value::List(items) = self else { panic!("not a list: {self:?}") };
        items
    }

    #[track_caller]
    pub fn bytes(&self) -> &[u8] {
        let Value::Text(bytes) = self else { panic!("not a string: {self:?}") };
        bytes
    }

    /// An error's first word, such as `READONLY`. Empty if it is no error.
    pub fn code(&self) -> &str {
        let Value::Error(message) = self else { return "" };
        message.split(' ').next().unwrap_or_default()
    }

    /// One `name:value` line of an `INFO` reply.
    #[track_caller]
    pub fn field(&self, name: &str) -> String {
        let text = self.to_string();
        let found = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        found.unwrap_or_else(|| panic!("no {name} in {text}")).to_owned()
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Nil => f.write_str("nil"),
            Value::Int(number) => write!(f, "{number}"),
            Value::Text(bytes) => f.write_str(&String::from_utf8_lossy(bytes)),
            Value::Error(message) => write!(f, "-{message}"),
            Value::List(items) => {
                write!(f, "[{}]", items.iter().map(Value::to_string).collect::<Vec<_>>().join(" "))
            }
        }
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{:.500}`", self.to_string())
    }
}

impl<T: AsRef<str>> PartialEq<T> for Value {
    fn eq(&self, text: &T) -> bool {
        let shown = self.to_string();
        shown == text.as_ref()
    }
}

/// It never retries or reconnects. Requests given as one string are split at spaces.
pub struct Connection {
    stream: BufReader<TcpStream>,
    unsent: Vec<u8>,
}

impl Connection {
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        Ok(Self { stream: BufReader::new(stream), unsent: Vec::new() })
    }

    pub fn socket(&self) -> &TcpStream {
        self.stream.get_ref()
    }

    /// Sends one request and reads its reply.
    #[track_caller]
    pub fn ask(&mut self, request: &str) -> Value {
        self.queue(request).receive()
    }

    pub fn try_ask(&mut self, request: &str) -> io::Result<Value> {
        self.queue(request).try_receive()
    }

    /// Sends all the requests at once, and reads all their replies.
    #[track_caller]
    pub fn pipeline(&mut self, requests: &[impl AsRef<str>]) -> Value {
        for request in requests {
            self.queue(request.as_ref());
        }
        Value::List(requests.iter().map(|_| self.receive()).collect())
    }

    /// Adds a request to what the next flush or receive sends.
    pub fn queue(&mut self, request: &str) -> &mut Self {
        self.queue_words(&request.split(' ').collect::<Vec<_>>())
    }

    pub fn queue_words(&mut self, words: &[impl AsRef<[u8]>]) -> &mut Self {
        self.queue_raw(format!("*{}\r\n", words.len()));
        for word in words.iter().map(AsRef::as_ref) {
            self.queue_raw(format!("${}\r\n", word.len())).queue_raw(word).queue_raw("\r\n");
        }
        self
    }

    pub fn queue_raw(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.unsent.extend_from_slice(bytes.as_ref());
        self
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.stream.get_mut().write_all(&std::mem::take(&mut self.unsent))
    }

    #[track_caller]
    pub fn receive(&mut self) -> Value {
        self.try_receive().expect("a reply")
    }

    pub fn try_receive(&mut self) -> io::Result<Value> {
        self.flush()?;
        let mut line = String::new();
        self.stream.read_line(&mut line)?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let (kind, rest) = line.split_at(1);
        Ok(match (kind, rest.parse::<i64>()) {
            ("+" | ",", _) => Value::Text(rest.into()),
            ("-", _) => Value::Error(rest.into()),
            (":", Ok(number)) => Value::Int(number),
            ("_", _) | ("$" | "*", Ok(-1)) => Value::Nil,
            ("$" | "=", Ok(length)) => {
                let mut bytes = vec![0; length as usize + 2];
                self.stream.read_exact(&mut bytes)?;
                assert_eq!(bytes.split_off(length as usize), b"\r\n");
                Value::Text(bytes)
            }
            ("*" | "~" | ">" | "%", Ok(length)) => {
                let items = 0..if kind == "%" { 2 * length } else { length };
                Value::List(items.map(|_| self.try_receive()).collect::<io::Result<_>>()?)
            }
            _ => panic!("not RESP: {line}"),
        })
    }

    /// All the bytes that come until the server closes the connection.
    pub fn read_to_end(&mut self) -> io::Result<String> {
        self.flush()?;
        let mut bytes = Vec::new();
        self.stream.read_to_end(&mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }
}

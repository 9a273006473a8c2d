//! A blocking connection, for the few commands that are not load.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use abreast_security::Credentials;
use anyhow::{Result, bail, ensure};

use super::wire::{self, Scanner, Stop, Token};

const MAX_REPLY: usize = 1 << 20;

/// A reply, with every scalar as text and nil as an empty list.
#[derive(Debug)]
pub(super) enum Value {
    Text(String),
    List(Vec<Value>),
    Error(String),
}

impl Value {
    /// The text, or nothing if it is something else.
    pub(super) fn text(&self) -> &str {
        if let Self::Text(text) = self { text } else { "" }
    }

    /// The elements, or none if it is something else.
    pub(super) fn list(&self) -> &[Value] {
        if let Self::List(list) = self { list } else { &[] }
    }

    /// The message, if it is an error.
    pub(super) fn error(&self) -> Option<&str> {
        if let Self::Error(message) = self { Some(message) } else { None }
    }

    /// Looks a name up in a list of names and values.
    pub(super) fn field(&self, name: &str) -> &str {
        let mut pairs = self.list().chunks_exact(2);
        pairs.find(|pair| pair[0].text() == name).map_or("", |pair| pair[1].text())
    }

    fn scan(scanner: &mut Scanner<'_>) -> Result<Self, Stop> {
        Ok(match scanner.token()? {
            Token::Status(text) | Token::Bulk(text) => {
                Self::Text(String::from_utf8_lossy(text).into())
            }
            Token::Integer(number) => Self::Text(number.to_string()),
            Token::Error(message) => Self::Error(String::from_utf8_lossy(message).into()),
            Token::Nil => Self::List(Vec::new()),
            Token::Array(length) => {
                Self::List((0..length).map(|_| Self::scan(scanner)).collect::<Result<_, _>>()?)
            }
        })
    }
}

pub(super) struct Control(TcpStream);

impl Control {
    pub(super) fn open(
        node: SocketAddr,
        credentials: Option<&Credentials>,
        timeout: Duration,
    ) -> Result<Self> {
        let socket = TcpStream::connect_timeout(&node, timeout)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let mut control = Self(socket);
        if let Some(credentials) = credentials {
            control.call(&credentials.command())?;
        }
        Ok(control)
    }

    /// Sends a command, and does not wait for its reply.
    pub(super) fn send(&mut self, command: &[&[u8]]) -> Result<()> {
        let mut bytes = Vec::new();
        wire::encode(&mut bytes, command);
        Ok(self.0.write_all(&bytes)?)
    }

    /// Waits for some bytes of replies, 4 KiB at most, and appends them.
    pub(super) fn receive(&mut self, bytes: &mut Vec<u8>) -> Result<()> {
        let mut chunk = [0; 4096];
        let length = self.0.read(&mut chunk)?;
        ensure!(length > 0, "the connection was closed");
        bytes.extend_from_slice(&chunk[..length]);
        Ok(())
    }

    /// Runs a command. An error reply is an error.
    pub(super) fn call(&mut self, command: &[&[u8]]) -> Result<Value> {
        self.send(command)?;
        match self.replies(1)?.swap_remove(0) {
            Value::Error(message) => bail!("{}: {message}", command[0].escape_ascii()),
            value => Ok(value),
        }
    }

    /// Sends `count` encoded commands, and returns their replies, errors included.
    pub(super) fn pipeline(&mut self, commands: &[u8], count: usize) -> Result<Vec<Value>> {
        self.0.write_all(commands)?;
        self.replies(count)
    }

    fn replies(&mut self, count: usize) -> Result<Vec<Value>> {
        let (mut bytes, mut used, mut replies) = (Vec::new(), 0, Vec::new());
        while replies.len() < count {
            let mut rest = Scanner(&bytes[used..]);
            match Value::scan(&mut rest) {
                Ok(value) => {
                    used = bytes.len() - rest.0.len();
                    replies.push(value);
                }
                Err(Stop::Incomplete) if bytes.len() < MAX_REPLY => self.receive(&mut bytes)?,
                Err(_) => bail!("it does not speak the Redis protocol"),
            }
        }
        Ok(replies)
    }
}

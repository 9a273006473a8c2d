//! A blocking connection that sends pipelines of the requests in [`cases`](super::cases).

use std::io::{Read, Write};
use std::net::TcpStream;

use abreast_security::Credentials;
use anyhow::{Context, Result, bail, ensure};

use crate::load::wire::{self, Scanner, Stop, Token};

/// A request, taken apart once so that it is quick to fill in.
pub(super) struct Template(Vec<Vec<Word>>);

/// An argument: some text, and then perhaps one of the [`Numbers`].
struct Word(Vec<u8>, Option<usize>);

/// What takes the places of `OLD`, `RANK` and `NEW`.
pub(super) type Numbers = [u64; 3];

impl Template {
    pub(super) fn new(request: &str, key: &str) -> Self {
        let argument = |word: &str| {
            let mut names = ["OLD", "RANK", "NEW"].into_iter().enumerate();
            match names.find_map(|(nth, name)| Some((nth, word.strip_suffix(name)?))) {
                Some((nth, text)) => Word(text.into(), Some(nth)),
                None => Word(word.replace("KEY", key).into(), None),
            }
        };
        let command = |line: &str| {
            let (name, arguments) = line.split_once(' ').expect("each command has arguments");
            [Word(name.into(), None)]
                .into_iter()
                .chain(arguments.split(' ').map(argument))
                .collect()
        };
        Self(request.split("; ").map(command).collect())
    }
}

pub(super) struct Client {
    socket: TcpStream,
    output: Vec<u8>,
    /// The replies that are to come, and the elements of those that have begun.
    queued: usize,
    input: Vec<u8>,
    words: Vec<Vec<u8>>,
}

impl Client {
    pub(super) fn open(address: &str, credentials: Option<&Credentials>) -> Result<Self> {
        let socket = TcpStream::connect(address).with_context(|| format!("calling {address}"))?;
        socket.set_nodelay(true)?;
        let (output, input, words) = (Vec::new(), vec![0; 64 << 10], Vec::new());
        let mut client = Self { socket, output, queued: 0, input, words };
        if let Some(credentials) = credentials {
            client.queue(&credentials.command());
            client.flush()?;
        }
        Ok(client)
    }

    pub(super) fn queue(&mut self, command: &[&[u8]]) {
        wire::encode(&mut self.output, command);
        self.queued += 1;
    }

    /// Queues a request, and says how many commands it has.
    pub(super) fn queue_request(&mut self, template: &Template, numbers: Numbers) -> usize {
        let mut words = std::mem::take(&mut self.words);
        for command in &template.0 {
            words.resize(words.len().max(command.len()), Vec::new());
            for (word, Word(text, number)) in words.iter_mut().zip(command) {
                word.clone_from(text);
                if let Some(nth) = number {
                    word.extend_from_slice(itoa::Buffer::new().format(numbers[*nth]).as_bytes());
                }
            }
            self.queue(&words[..command.len()].iter().map(Vec::as_slice).collect::<Vec<_>>());
        }
        self.words = words;
        template.0.len()
    }

    /// Sends what is queued and reads all its replies. It fails if any of them is an error.
    pub(super) fn flush(&mut self) -> Result<()> {
        self.socket.write_all(&self.output)?;
        self.output.clear();
        let (mut start, mut end, mut first_error) = (0, 0, None);
        while self.queued > 0 {
            let mut scanner = Scanner(&self.input[start..end]);
            match scanner.token() {
                Ok(token) => {
                    match token {
                        Token::Array(length) => self.queued += length,
                        Token::Error(text) => first_error = first_error.or(Some(text.to_vec())),
                        _ => {}
                    }
                    (start, self.queued) = (end - scanner.0.len(), self.queued - 1);
                }
                Err(Stop::Malformed) => bail!("it does not speak the Redis protocol"),
                Err(Stop::Incomplete) => {
                    if start > 0 {
                        self.input.copy_within(start..end, 0);
                        (start, end) = (0, end - start);
                    }
                    self.input.resize(self.input.len().max(2 * end), 0);
                    let length = self.socket.read(&mut self.input[end..])?;
                    ensure!(length > 0, "the connection was closed");
                    end += length;
                }
            }
        }
        first_error.map_or(Ok(()), |error| bail!("{}", error.escape_ascii()))
    }
}

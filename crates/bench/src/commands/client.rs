//! A blocking connection that sends pipelines of the requests in [`cases`](super::cases).

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use abreast_security::{Credentials, blocking_client, host_of};
use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::load::wire::{self, Scanner, Stop, Token};

/// Some commands, taken apart once so that they are quick to fill in.
pub(super) struct Template(Vec<Vec<Word>>);

/// An argument: some text, and then perhaps a number.
struct Word(Vec<u8>, Option<Number>);

/// The placeholders that stand for numbers.
#[derive(Clone, Copy)]
pub(super) enum Number {
    Old,
    Other,
    Rank,
    New,
}

const NUMBERS: [(&str, Number); 4] =
    [("OLD", Number::Old), ("OTHER", Number::Other), ("RANK", Number::Rank), ("NEW", Number::New)];

pub(super) fn random_text(bytes: u64) -> Vec<u8> {
    (0..bytes).map(|_| rand::random_range(b'a'..=b'z')).collect()
}

impl Template {
    pub(super) fn new(commands: &str, key: &str, sha: &[u8]) -> Self {
        let commands = match commands.split(['«', '»']).collect::<Vec<_>>()[..] {
            [before, repeated, after] => [before, &repeated.repeat(1000), after].concat(),
            _ => commands.to_owned(),
        };
        let argument = |word: &str| {
            let numbered =
                NUMBERS.iter().find_map(|(name, it)| Some((word.strip_suffix(name)?, *it)));
            match (word, numbered) {
                (_, Some((text, number))) => Word(text.replace("KEY", key).into(), Some(number)),
                ("SHA", _) => Word(sha.into(), None),
                ("TEXT", _) => Word(random_text(100), None),
                ("HUGE", _) => Word(random_text(1 << 20), None),
                ("BLOB", _) => Word(random_text(64 << 10), None),
                _ => Word(word.replace("KEY", key).into(), None),
            }
        };
        let command = |line: &str| {
            let mut words = line.split(' ');
            let name = words.next().map(|name| Word(name.into(), None));
            name.into_iter().chain(words.map(argument)).collect()
        };
        Self(commands.split_terminator("; ").map(command).collect())
    }
}

/// A server, and what it takes to connect to it.
pub(super) struct Endpoint {
    pub(super) address: String,
    pub(super) credentials: Option<Credentials>,
    /// The PEM of the authority to trust, if the server wants TLS.
    pub(super) authority: Option<Vec<u8>>,
}

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

pub(super) struct Client {
    stream: Box<dyn Stream>,
    socket: TcpStream,
    output: Vec<u8>,
    /// The replies that are to come.
    queued: usize,
    input: Vec<u8>,
    words: Vec<Vec<u8>>,
}

impl Client {
    pub(super) fn open(Endpoint { address, credentials, authority }: &Endpoint) -> Result<Self> {
        let socket = TcpStream::connect(address).with_context(|| format!("calling {address}"))?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match authority {
            None => Box::new(socket.try_clone()?),
            Some(pem) => Box::new(
                blocking_client(socket.try_clone()?, host_of(address), Some(pem), None)
                    .map_err(|error| anyhow!(error))?,
            ),
        };
        let (output, input, words) = (Vec::new(), vec![0; 64 << 10], Vec::new());
        let mut client = Self { stream, socket, output, queued: 0, input, words };
        client.ask(&credentials.as_ref().map_or(vec![&b"PING"[..]], |it| it.command().to_vec()))?;
        Ok(client)
    }

    pub(super) fn queue(&mut self, command: &[&[u8]]) {
        wire::encode(&mut self.output, command);
        self.queued += 1;
    }

    /// Queues a template's commands, and says how many they are.
    pub(super) fn queue_template(
        &mut self,
        template: &Template,
        mut fill: impl FnMut(Number) -> u64,
    ) -> usize {
        let mut words = std::mem::take(&mut self.words);
        for command in &template.0 {
            words.resize(words.len().max(command.len()), Vec::new());
            for (word, Word(text, number)) in words.iter_mut().zip(command) {
                word.clone_from(text);
                if let Some(number) = number {
                    word.extend_from_slice(itoa::Buffer::new().format(fill(*number)).as_bytes());
                }
            }
            self.queue(&words[..command.len()].iter().map(Vec::as_slice).collect::<Vec<_>>());
        }
        self.words = words;
        template.0.len()
    }

    /// Runs one command, and returns its reply if that is a string.
    pub(super) fn ask(&mut self, command: &[&[u8]]) -> Result<Vec<u8>> {
        let mut text = Vec::new();
        self.queue(command);
        self.flush(|reply| {
            if let Token::Bulk(bytes) = reply {
                text = bytes.to_vec();
            }
        })?;
        Ok(text)
    }

    /// Sends what is queued, and shows `visit` the start of each reply. It fails if any has an error.
    pub(super) fn flush(&mut self, mut visit: impl FnMut(Token<'_>)) -> Result<()> {
        self.stream.write_all(&self.output)?;
        self.output.clear();
        // How many elements the current reply still has.
        let (mut start, mut end, mut elements, mut first_error) = (0, 0, 0, None);
        while self.queued + elements > 0 {
            let mut scanner = Scanner(&self.input[start..end]);
            match scanner.token() {
                Ok(token) => {
                    if elements == 0 {
                        (self.queued, elements) = (self.queued - 1, 1);
                        visit(token);
                    }
                    match token {
                        Token::Array(length) => elements += length,
                        Token::Error(text) => first_error = first_error.or(Some(text.to_vec())),
                        _ => {}
                    }
                    (start, elements) = (end - scanner.0.len(), elements - 1);
                }
                Err(Stop::Malformed) => bail!("it does not speak the Redis protocol"),
                Err(Stop::Incomplete) => {
                    if start > 0 {
                        self.input.copy_within(start..end, 0);
                        (start, end) = (0, end - start);
                    }
                    self.input.resize(self.input.len().max(2 * end), 0);
                    let length = self.stream.read(&mut self.input[end..])?;
                    ensure!(length > 0, "the connection was closed");
                    end += length;
                }
            }
        }
        first_error.map_or(Ok(()), |error| bail!("{}", error.escape_ascii()))
    }

    /// Drops whatever comes while `work` runs. It fails if the server closes the connection meanwhile.
    pub(super) fn listen_during<T>(mut self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        std::thread::scope(|scope| {
            let reader =
                scope.spawn(|| while self.stream.read(&mut self.input).is_ok_and(|len| len > 0) {});
            let (result, was_closed) = (work(), reader.is_finished());
            _ = self.socket.shutdown(Shutdown::Both);
            ensure!(!was_closed, "the subscriber was disconnected");
            result
        })
    }
}

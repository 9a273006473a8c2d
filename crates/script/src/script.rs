//! A script's text, its name and its flags.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sha1::{Digest, Sha1};

use crate::{Failure, quoted};

/// The longest script or library.
pub const MAX_SOURCE_BYTES: usize = 4 << 20;

/// The SHA-1 digest of a script, which is its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sha(pub [u8; 20]);

impl Sha {
    /// Digests `text`.
    pub fn of(text: &[u8]) -> Self {
        Self(Sha1::digest(text).into())
    }

    /// Reads 40 hexadecimal digits, in either case.
    pub fn parse(hex: &[u8]) -> Option<Self> {
        let hex: &[u8; 40] = hex.try_into().ok()?;
        let digit = |at: usize| char::from(hex[at]).to_digit(16);
        let mut bytes = [0; 20];
        for (nth, byte) in bytes.iter_mut().enumerate() {
            *byte = (digit(2 * nth)? << 4 | digit(2 * nth + 1)?) as u8;
        }
        Some(Self(bytes))
    }
}

impl fmt::Display for Sha {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(out, "{byte:02x}"))
    }
}

/// What a script or a function declares about itself. Only `no-writes` has an effect here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flags(pub u8);

impl Flags {
    /// The name of each bit, from the lowest. Stored functions depend on this order.
    const NAMES: [&str; 5] =
        ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];

    /// These and the flag with this name, if there is one.
    pub(crate) fn with(self, name: &[u8]) -> Option<Self> {
        let bit = Self::NAMES.iter().position(|it| it.as_bytes().eq_ignore_ascii_case(name))?;
        Some(Self(self.0 | 1 << bit))
    }

    /// Whether `no-writes` is among them.
    pub fn is_read_only(self) -> bool {
        self.0 & 1 != 0
    }

    /// Their names.
    pub fn names(self) -> impl Iterator<Item = &'static str> + Clone {
        (0..).zip(Self::NAMES).filter(move |(bit, _)| self.0 >> bit & 1 != 0).map(|(_, name)| name)
    }
}

/// The text of a script or of a library.
#[derive(Debug)]
pub struct Script {
    sha: Sha,
    source: Box<[u8]>,
    flags: Option<Flags>,
    has_written: AtomicBool,
}

impl Script {
    /// A script for `EVAL`. `sha` is the digest of `source`.
    pub fn new(sha: Sha, source: &[u8]) -> Result<Self, Failure> {
        let mut script = Self::library(sha, source)?;
        if !source.starts_with(b"#!") {
            return Ok(script);
        }
        if !source.contains(&b'\n') {
            return Err("ERR Invalid script shebang".into());
        }
        let mut words = shebang(source).ok_or("ERR Invalid engine in script shebang")?;
        let engine = words.next().unwrap_or_default();
        if engine != b"#!lua" {
            return Err(
                format!("ERR Unexpected engine in script shebang: {}", quoted(&engine)).into()
            );
        }
        let mut flags = Flags::default();
        for option in words {
            let unknown = || format!("ERR Unknown lua shebang option: {}", quoted(&option));
            let names = option.strip_prefix(b"flags=").ok_or_else(unknown)?;
            for name in names.split(|&byte| byte == b',').filter(|_| !names.is_empty()) {
                let unexpected =
                    || format!("ERR Unexpected flag in script shebang: {}", quoted(name));
                flags = flags.with(name).ok_or_else(unexpected)?;
            }
        }
        script.flags = Some(flags);
        Ok(script)
    }

    /// A library of functions. `sha` is the digest of `source`.
    pub fn library(sha: Sha, source: &[u8]) -> Result<Self, Failure> {
        if source.len() > MAX_SOURCE_BYTES {
            return Err("ERR a script or a library may have 4 MiB at most".into());
        }
        Ok(Self { sha, source: source.into(), flags: None, has_written: false.into() })
    }

    /// Its digest.
    pub fn sha(&self) -> Sha {
        self.sha
    }

    /// All its text.
    pub fn source(&self) -> &[u8] {
        &self.source
    }

    /// The flags on its first line. None if it has no shebang.
    pub fn flags(&self) -> Option<Flags> {
        self.flags
    }

    /// Whether a run of it has tried to write, so that the next will probably do so too.
    pub fn has_written(&self) -> bool {
        self.has_written.load(Relaxed)
    }

    /// Notes that a run has tried to write.
    pub fn note_write(&self) {
        if !self.has_written() {
            self.has_written.store(true, Relaxed);
        }
    }

    /// Its Lua code. The shebang's line break stays, so that lines keep their numbers.
    pub(crate) fn code(&self) -> &[u8] {
        let end = self.source.starts_with(b"#!").then(|| memchr::memchr(b'\n', &self.source));
        &self.source[end.flatten().unwrap_or(0)..]
    }
}

/// The words of the first line, if it has an end. They may be quoted, as in an inline command.
pub(crate) fn shebang(source: &[u8]) -> Option<impl Iterator<Item = Vec<u8>>> {
    let (mut line, mut words) = (source[..memchr::memchr(b'\n', source)?].to_vec(), Vec::new());
    abreast_resp::split_inline(&mut line, &mut words).ok()?;
    Some(words.into_iter().map(move |word| line[word].to_vec()))
}

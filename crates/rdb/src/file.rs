//! Snapshot files: a header with the version, then keys and other records, then a CRC-64 of it all.

use std::io::{self, BufRead, Read, Write};

use crc_fast::CrcAlgorithm::Crc64Redis;
use crc_fast::Digest;

use crate::decoder::Decoder;
use crate::input::{Buffer, Input};
use crate::part::module_name;
use crate::payload::Payload;
use crate::{Error, Omission, Output, Part, Result, Type, Version, codes, ensure};

const BUFFER_BYTES: usize = 128 << 10;

/// One of the things that a file holds.
#[derive(Debug, PartialEq, Eq)]
pub enum Item<'a> {
    /// A key. Call [`FileReader::read_value`] next.
    Key(KeyInfo<'a>),
    /// The source of a library of functions.
    Library(&'a [u8]),
    /// Data of the module with this name that belongs to no key. It has been skipped.
    ModuleData(String),
    /// The name and the value of a fact about the file, or about the server that wrote it.
    Fact(&'a [u8], &'a [u8]),
}

/// What a file says of a key, besides its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyInfo<'a> {
    /// The number of its database.
    pub database: u64,
    /// Its name.
    pub name: &'a [u8],
    /// When it expires, in milliseconds since 1970.
    pub deadline_ms: Option<u64>,
}

/// A buffered reader that keeps the checksum of what has been consumed, a buffer at a time.
struct Checked<R> {
    source: R,
    buffer: Vec<u8>,
    consumed: usize,
    /// Of all that came before the buffer.
    digest: Digest,
}

impl<R: Read> Checked<R> {
    #[cold]
    fn refill(&mut self) -> io::Result<()> {
        self.digest.update(&self.buffer);
        self.buffer.clear();
        self.consumed = 0;
        self.source.by_ref().take(BUFFER_BYTES as u64).read_to_end(&mut self.buffer).map(drop)
    }

    fn checksum(&self) -> u64 {
        let mut digest = self.digest;
        digest.update(&self.buffer[..self.consumed]);
        digest.finalize()
    }
}

impl<R: Read> BufRead for Checked<R> {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed == self.buffer.len() {
            self.refill()?;
        }
        Ok(&self.buffer[self.consumed..])
    }

    #[inline]
    fn consume(&mut self, len: usize) {
        self.consumed += len;
    }
}

impl<R: Read> Read for Checked<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(out).inspect(|&len| self.consume(len))
    }
}

/// Reads a file from front to back.
pub struct FileReader<R> {
    decoder: Decoder<Checked<R>>,
    name: Buffer,
    fact: Buffer,
    database: u64,
    /// The type of the last key, until its value has been read.
    value_code: Option<u8>,
    /// That of the next key. Any other records may come between the two.
    deadline_ms: Option<u64>,
    key_has_metadata: bool,
    /// None until the end.
    checksum: Option<u64>,
}

impl<R: Read> FileReader<R> {
    /// Reads the header. It does its own buffering.
    pub fn new(source: R) -> Result<Self> {
        let (buffer, digest) = (Vec::with_capacity(BUFFER_BYTES), Digest::new(Crc64Redis));
        let mut input = Input::new(Checked { source, buffer, consumed: 0, digest });
        let header = *input.source.fill_buf()?.first_chunk::<9>().ok_or(Error::NotRdb)?;
        input.source.consume(header.len());
        let digits = header.strip_prefix(b"REDIS").or(header.strip_prefix(b"VALKEY"));
        let number = digits.and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
        let decoder = Decoder::new(input, Version::new(number.ok_or(Error::NotRdb)?)?);
        let (name, fact) = Default::default();
        Ok(Self {
            decoder,
            name,
            fact,
            database: 0,
            value_code: None,
            deadline_ms: None,
            key_has_metadata: false,
            checksum: None,
        })
    }

    /// How many bytes it has read.
    pub fn position(&self) -> u64 {
        let source = &self.decoder.input.source;
        source.digest.get_amount() + source.consumed as u64
    }

    /// The checksum of those bytes, as far as they come before the file's own.
    pub fn checksum(&self) -> u64 {
        self.checksum.unwrap_or_else(|| self.decoder.input.source.checksum())
    }

    /// The next thing in the file. It returns None at the end, once the checksum has been found right.
    ///
    /// # Panics
    /// If the last key's value has not been read.
    pub fn next_item(&mut self) -> Result<Option<Item<'_>>> {
        assert!(self.value_code.is_none(), "a key's value is read before the next item");
        let is_valkey = self.decoder.version.is_valkey();
        loop {
            let input = &mut self.decoder.input;
            match input.byte()? {
                codes::END => return self.check_sum().and(Ok(None)),
                codes::SELECT_DB => self.database = input.length()?,
                codes::DEADLINE_MS => self.deadline_ms = deadline(input.time()?),
                codes::DEADLINE_SECONDS => {
                    let seconds = i32::from_le_bytes(input.array()?);
                    self.deadline_ms = deadline(1000 * i64::from(seconds));
                }
                codes::LIBRARY => return Ok(Some(Item::Library(input.name(&mut self.name)?))),
                codes::AUX => {
                    let name = input.name(&mut self.name)?;
                    return Ok(Some(Item::Fact(name, input.name(&mut self.fact)?)));
                }
                codes::MODULE_AUX => {
                    let name = module_name(input.length()?);
                    return input.skip_module_data().and(Ok(Some(Item::ModuleData(name))));
                }
                codes::TEMPLATE if !is_valkey => self.decoder.add_template()?,
                codes::KEY_METADATA if !is_valkey => {
                    self.key_has_metadata = true;
                    for _ in 0..input.length()? {
                        input.skip(4)?;
                        input.skip_module_data()?;
                    }
                }
                // The rest are hints for eviction, and for Redis's own tables.
                codes::VALKEY_SLOT_IMPORT => {
                    input.skip_strings(1)?;
                    let ranges = input.length()?;
                    input.skip_lengths(ranges.saturating_mul(2))?;
                }
                codes::NO_EVICT if !is_valkey => {}
                codes::FREQUENCY => drop(input.byte()?),
                codes::IDLE_TIME => input.skip_lengths(1)?,
                codes::RESIZE_DB => input.skip_lengths(2)?,
                codes::SLOT_INFO => input.skip_lengths(3)?,
                code => {
                    self.value_code = Some(code);
                    let (database, name) = (self.database, input.name(&mut self.name)?);
                    let deadline_ms = self.deadline_ms.take();
                    return Ok(Some(Item::Key(KeyInfo { database, name, deadline_ms })));
                }
            }
        }
    }

    /// Shows `sink` the parts of the last key's value. An empty collection has none.
    ///
    /// # Panics
    /// Unless the last item was a key, whose value has not been read.
    pub fn read_value<E: From<Error>>(
        &mut self,
        mut sink: impl FnMut(Part<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let code = self.value_code.take().expect("a value follows its key");
        if std::mem::take(&mut self.key_has_metadata) {
            sink(Part::Omitted(Omission::KeyMetadata))?;
        }
        self.decoder.value(code, &mut sink)
    }

    fn check_sum(&mut self) -> Result<()> {
        if !self.decoder.version.has_checksum() {
            return Ok(());
        }
        let found = *self.checksum.insert(self.checksum());
        let stated = u64::from_le_bytes(self.decoder.input.array()?);
        // A server with `rdbchecksum no` writes zero.
        ensure(stated == found || stated == 0, "its checksum is wrong")
    }
}

/// Redis takes -1 for no deadline, and any other time before 1970 for one that has passed.
fn deadline(time_ms: i64) -> Option<u64> {
    (time_ms != -1).then_some(time_ms.max(0) as u64)
}

/// Writes a file. After [`begin_key`](Self::begin_key), write the value to it as an [`Output`].
pub struct FileWriter<W> {
    out: W,
    version: Version,
    buffer: Vec<u8>,
    digest: Digest,
    database: Option<u64>,
    /// The first error of `out`, after which nothing more is written.
    outcome: io::Result<()>,
}

impl<W: Write> FileWriter<W> {
    /// Starts a file. It does its own buffering.
    pub fn new(out: W, version: Version) -> Self {
        let buffer = match version.is_valkey() {
            true => format!("VALKEY{:03}", version.0).into(),
            false => format!("REDIS{:04}", version.0).into(),
        };
        Self {
            out,
            version,
            buffer,
            digest: Digest::new(Crc64Redis),
            database: None,
            outcome: Ok(()),
        }
    }

    /// Adds a fact about the file, which readers that do not know its name ignore.
    pub fn put_fact(&mut self, name: &str, value: &str) {
        self.put(&[codes::AUX]);
        self.put_string(name.as_bytes());
        self.put_string(value.as_bytes());
    }

    /// Starts a key. The keys of several databases may come in any order.
    pub fn begin_key(&mut self, key: KeyInfo<'_>, encoding: Type) {
        self.begin_key_with_code(key, encoding as u8);
    }

    /// Adds a key with the value in a `DUMP` payload, if that suits the file's version. Says whether it did.
    pub fn put_dumped(&mut self, key: KeyInfo<'_>, payload: Payload<'_>) -> bool {
        let suits = payload.version().is_ok_and(|version| self.version.includes(version));
        let Some((code, value)) = payload.body.split_first().filter(|_| suits) else {
            return false;
        };
        self.begin_key_with_code(key, *code);
        self.put(value);
        true
    }

    fn begin_key_with_code(&mut self, key: KeyInfo<'_>, code: u8) {
        if self.database.replace(key.database) != Some(key.database) {
            self.put(&[codes::SELECT_DB]);
            self.put_length(key.database);
        }
        if let Some(deadline_ms) = key.deadline_ms {
            self.put(&[codes::DEADLINE_MS]);
            self.put_time(deadline_ms);
        }
        self.put(&[code]);
        self.put_string(key.name);
    }

    /// Whether a write has failed, so that there is no use in going on.
    pub fn has_failed(&self) -> bool {
        self.outcome.is_err()
    }

    /// Ends the file, and fails if any write has.
    pub fn finish(mut self) -> io::Result<W> {
        self.put(&[codes::END]);
        self.flush();
        self.outcome?;
        self.out.write_all(&self.digest.finalize().to_le_bytes())?;
        Ok(self.out)
    }

    fn flush(&mut self) {
        self.digest.update(&self.buffer);
        if self.outcome.is_ok() {
            self.outcome = self.out.write_all(&self.buffer);
        }
        self.buffer.clear();
    }
}

impl<W: Write> Output for FileWriter<W> {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        for piece in bytes.chunks(BUFFER_BYTES) {
            self.buffer.extend_from_slice(piece);
            if self.buffer.len() >= BUFFER_BYTES {
                self.flush();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The deadlines of two keys, of which the first comes after `records`.
    fn deadlines(header: &str, records: &[&[u8]]) -> Vec<Option<u64>> {
        let keys = b"\x00\x01a\x01v\x00\x01b\x01v\xff";
        let bytes = [header.as_bytes(), &records.concat(), keys, &[0; 8]].concat();
        let (mut reader, mut found) = (FileReader::new(&bytes[..]).unwrap(), Vec::new());
        while let Some(item) = reader.next_item().unwrap() {
            if let Item::Key(key) = item {
                found.push(key.deadline_ms);
                reader.read_value(|_| Ok::<_, Error>(())).unwrap();
            }
        }
        found
    }

    #[test]
    fn a_deadline_belongs_to_the_next_key_whatever_comes_between() {
        let others: [(&str, &[u8]); 12] = [
            ("REDIS0009", &[codes::AUX, 1, b'n', 1, b'v']),
            ("REDIS0009", &[codes::MODULE_AUX, 1, 2, 2, 0]),
            ("REDIS0009", &[codes::IDLE_TIME, 9]),
            ("REDIS0009", &[codes::FREQUENCY, 9]),
            ("REDIS0009", &[codes::SELECT_DB, 1]),
            ("REDIS0009", &[codes::RESIZE_DB, 2, 1]),
            ("REDIS0010", &[codes::LIBRARY, 1, b'#']),
            ("REDIS0012", &[codes::SLOT_INFO, 0, 2, 1]),
            ("REDIS0017", &[codes::KEY_METADATA, 1, 0, 0, 0, 0, 0]),
            ("REDIS0017", &[codes::TEMPLATE, 0, 1, 1, b'f']),
            ("REDIS0017", &[codes::NO_EVICT]),
            ("VALKEY080", &[codes::VALKEY_SLOT_IMPORT, 1, b'j', 1, 0, 9]),
        ];
        let in_ms = [codes::DEADLINE_MS, 0xe8, 3, 0, 0, 0, 0, 0, 0];
        for deadline in [&in_ms[..], &[codes::DEADLINE_SECONDS, 1, 0, 0, 0]] {
            for (header, other) in others {
                let records = [other, deadline, other];
                assert_eq!(deadlines(header, &records[1..]), [Some(1000), None], "{other:?}");
                assert_eq!(deadlines(header, &records[..2]), [Some(1000), None], "{other:?}");
            }
        }
    }

    #[test]
    fn of_the_times_before_1970_only_minus_one_is_no_deadline() {
        let first = |code, time: &[u8]| deadlines("REDIS0009", &[&[code], time])[0];
        assert_eq!(first(codes::DEADLINE_MS, &(-1_i64).to_le_bytes()), None);
        assert_eq!(first(codes::DEADLINE_MS, &(-2_i64).to_le_bytes()), Some(0));
        assert_eq!(first(codes::DEADLINE_SECONDS, &(-1_i32).to_le_bytes()), Some(0));
    }
}

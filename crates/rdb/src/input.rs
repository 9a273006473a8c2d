//! Reads the format's lengths, numbers and strings.

use std::io::{self, BufRead, Read};

use abreast_budget::Charge;

use crate::codes::{INT_8, INT_16, INT_32, LENGTH_14, LENGTH_32, LENGTH_64, LZF};
use crate::{Error, MAX_STRING_BYTES, Result, ensure};

/// Three bytes of LZF stand for at most 264.
const MAX_LZF_RATIO: u64 = 88;

/// Holds one string at a time.
#[derive(Default)]
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    charge: Charge,
}

impl Buffer {
    fn push(&mut self, bytes: &[u8]) -> Result<&[u8]> {
        self.charge.reserve(&mut self.bytes, bytes.len())?;
        self.bytes.extend_from_slice(bytes);
        Ok(&self.bytes)
    }
}

pub(crate) struct Input<R> {
    pub(crate) source: R,
    compressed: Buffer,
}

impl<R: BufRead> Input<R> {
    pub(crate) fn new(source: R) -> Self {
        Self { source, compressed: Buffer::default() }
    }

    #[inline]
    pub(crate) fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        match self.source.fill_buf()?.first_chunk() {
            Some(first) => {
                bytes = *first;
                self.source.consume(N);
            }
            None => self.source.read_exact(&mut bytes)?,
        }
        Ok(bytes)
    }

    #[inline]
    pub(crate) fn byte(&mut self) -> Result<u8> {
        Ok(self.array::<1>()?[0])
    }

    /// Milliseconds since 1970.
    pub(crate) fn time(&mut self) -> Result<i64> {
        self.array().map(i64::from_le_bytes)
    }

    /// Any unsigned number is written as a length.
    pub(crate) fn length(&mut self) -> Result<u64> {
        let first = self.byte()?;
        self.rest_of_length(first)
    }

    fn rest_of_length(&mut self, first: u8) -> Result<u64> {
        match first {
            ..LENGTH_14 => Ok(first.into()),
            LENGTH_14..LENGTH_32 => {
                Ok(u16::from_be_bytes([first - LENGTH_14, self.byte()?]).into())
            }
            LENGTH_32 => Ok(u32::from_be_bytes(self.array()?).into()),
            LENGTH_64 => self.array().map(u64::from_be_bytes),
            _ => Err(Error::Damaged("a length is malformed")),
        }
    }

    pub(crate) fn skip_lengths(&mut self, count: u64) -> Result<()> {
        (0..count).try_for_each(|_| self.length().map(drop))
    }

    /// Reads a string, or skips it and returns None if it is [too long](MAX_STRING_BYTES).
    pub(crate) fn string<'b>(&mut self, buffer: &'b mut Buffer) -> Result<Option<&'b [u8]>> {
        abreast_budget::step()?;
        buffer.bytes.clear();
        let number = match self.byte()? {
            INT_8 => i8::from_le_bytes(self.array()?).into(),
            INT_16 => i16::from_le_bytes(self.array()?).into(),
            INT_32 => i32::from_le_bytes(self.array()?),
            LZF => return self.compressed_string(buffer),
            first => {
                let len = self.rest_of_length(first)?;
                if len > MAX_STRING_BYTES as u64 {
                    return self.skip(len).and(Ok(None));
                }
                return read_into(buffer, &mut self.source, len as usize).map(Some);
            }
        };
        buffer.push(itoa::Buffer::new().format(number).as_bytes()).map(Some)
    }

    /// Reads a string that what follows makes no sense without.
    pub(crate) fn name<'b>(&mut self, buffer: &'b mut Buffer) -> Result<&'b [u8]> {
        self.string(buffer)?.ok_or(Error::Damaged("a name has more than 64 MiB"))
    }

    pub(crate) fn skip_strings(&mut self, count: u64) -> Result<()> {
        let buffer = &mut Buffer::default();
        (0..count).try_for_each(|_| self.string(buffer).map(drop))
    }

    fn compressed_string<'b>(&mut self, buffer: &'b mut Buffer) -> Result<Option<&'b [u8]>> {
        const MALFORMED: &str = "a compressed string is malformed";
        let (stored_len, len) = (self.length()?, self.length()?);
        ensure(len <= stored_len.saturating_mul(MAX_LZF_RATIO), MALFORMED)?;
        if len.max(stored_len) > MAX_STRING_BYTES as u64 {
            return self.skip(stored_len).and(Ok(None));
        }
        abreast_budget::long_step()?;
        let stored = read_into(&mut self.compressed, &mut self.source, stored_len as usize)?;
        buffer.charge.reserve(&mut buffer.bytes, len as usize)?;
        buffer.bytes.resize(len as usize, 0);
        let written = lzf_rust::decompress(stored, &mut buffer.bytes);
        ensure(written.is_ok_and(|written| written as u64 == len), MALFORMED)?;
        Ok(Some(&buffer.bytes))
    }

    pub(crate) fn skip(&mut self, len: u64) -> Result<()> {
        let skipped = io::copy(&mut self.source.by_ref().take(len), &mut io::sink())?;
        if skipped == len { Ok(()) } else { Err(Error::Truncated) }
    }

    /// Skips what a module has saved, which is a series of tagged values.
    pub(crate) fn skip_module_data(&mut self) -> Result<()> {
        loop {
            match self.length()? {
                0 => return Ok(()),
                1 | 2 => self.skip_lengths(1)?,
                3 => self.skip(size_of::<f32>() as u64)?,
                4 => self.skip(size_of::<f64>() as u64)?,
                5 => self.skip_strings(1)?,
                _ => return Err(Error::Damaged("a module's data is malformed")),
            }
        }
    }
}

/// The buffer grows only as the bytes arrive, so a false `len` costs no memory.
fn read_into<'b>(
    buffer: &'b mut Buffer,
    source: &mut impl BufRead,
    len: usize,
) -> Result<&'b [u8]> {
    buffer.bytes.clear();
    while buffer.bytes.len() < len {
        let available = source.fill_buf()?;
        let taken = available.len().min(len - buffer.bytes.len());
        if taken == 0 {
            return Err(Error::Truncated);
        }
        buffer.push(&available[..taken])?;
        source.consume(taken);
    }
    Ok(&buffer.bytes)
}

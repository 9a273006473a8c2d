//! The payload of `FUNCTION DUMP` and `FUNCTION RESTORE`, in Redis's bytes.
//!
//! Each library is an opcode and its source, as a string of the RDB format. Then come the format's
//! version and a checksum, both little-endian.

use abreast_budget::Charge;
use abreast_view::Interrupted;
use crc_fast::CrcAlgorithm::Crc64Redis;
use crc_fast::checksum;

use crate::{Failure, MAX_SOURCE_BYTES};

const LIBRARY: u8 = 0xf5;
/// That of Redis 7.0. Later versions write libraries in the same way, so any is read.
const RDB_VERSION: u16 = 10;
const LENGTH_OF_32_BITS: u8 = 0x80;
const COMPRESSED: u8 = 0xc3;

/// Adds a library to a payload.
pub fn append(payload: &mut Vec<u8>, source: &[u8]) {
    payload.extend([LIBRARY, LENGTH_OF_32_BITS]);
    payload.extend((source.len() as u32).to_be_bytes());
    payload.extend(source);
}

/// Ends a payload.
pub fn finish(payload: &mut Vec<u8>) {
    payload.extend(RDB_VERSION.to_le_bytes());
    payload.extend(checksum(Crc64Redis, payload).to_le_bytes());
}

/// The source of each library in a payload. Their memory is added to `charge`.
pub fn parse(payload: &[u8], charge: &mut Charge) -> Result<Vec<Vec<u8>>, Failure> {
    let checked = payload.split_last_chunk().filter(|(checked, sum)| {
        checked.len() >= 2 && checksum(Crc64Redis, checked) == u64::from_le_bytes(**sum)
    });
    let (checked, _) = checked.ok_or("ERR DUMP payload version or checksum are wrong")?;
    let (mut rest, mut sources) = (&checked[..checked.len() - 2], Vec::new());
    while let Some(&opcode) = rest.split_off_first() {
        if opcode != LIBRARY {
            return Err("ERR given type is not a function".into());
        }
        let source = string(&mut rest).ok_or("ERR Failed loading library payload")?;
        charge.add(2 * size_of_val(&source) + source.len()).map_err(Interrupted::from)?;
        sources.push(source);
    }
    Ok(sources)
}

fn length(rest: &mut &[u8]) -> Option<usize> {
    match *rest.split_off_first()? {
        short @ 0..0x40 => Some(short.into()),
        high @ 0x40..0x80 => {
            Some(usize::from(high & 0x3f) << 8 | usize::from(*rest.split_off_first()?))
        }
        LENGTH_OF_32_BITS => {
            Some(u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?) as usize)
        }
        _ => None,
    }
}

fn string(rest: &mut &[u8]) -> Option<Vec<u8>> {
    let is_compressed = *rest.first()? == COMPRESSED;
    *rest = &rest[usize::from(is_compressed)..];
    let stored_len = length(rest)?;
    let len = if is_compressed { length(rest)? } else { stored_len };
    let stored = rest.split_off(..stored_len).filter(|_| len <= MAX_SOURCE_BYTES)?;
    if is_compressed { decompress_lzf(stored, len) } else { Some(stored.to_vec()) }
}

fn decompress_lzf(mut rest: &[u8], len: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(len);
    while out.len() < len {
        let control = usize::from(*rest.split_off_first()?);
        if control < 32 {
            out.extend(rest.split_off(..=control)?);
            continue;
        }
        let mut count = control >> 5;
        if count == 7 {
            count += usize::from(*rest.split_off_first()?);
        }
        let distance = (control & 0x1f) << 8 | usize::from(*rest.split_off_first()?);
        let start = out.len().checked_sub(distance + 1)?;
        // The copy may overlap what it adds.
        (start..start + count + 2).for_each(|from| out.push(out[from]));
    }
    (out.len() == len && rest.is_empty()).then_some(out)
}

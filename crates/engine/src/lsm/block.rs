//! A block: about a kibibyte of a run's entries, which is the unit of compression and of reading.
//!
//! A key is stored once and followed by its objects, each of which leaves out what its field shares
//! with the one before. Neither a hash nor a position is stored. Every number is a varint:
//!
//! | first number | then | means |
//! | --- | --- | --- |
//! | 0 | length, key | the objects that follow are this key's |
//! | 1 | length, key | the same, and its members in older runs are deleted |
//! | 2 + shared bytes | length, rest of field, value's length + 1, value | an object; a length of 0 is a tombstone |
//!
//! Every block starts with a key, so it can be read by itself. A large value is not in its
//! object's block, which has only its size, but [out of line](super::run).

use std::ops::Range;

use abreast_log::varint;

use crate::{Error, Result};

const KEY: u64 = 0;
const CLEARED_KEY: u64 = 1;
const OBJECT: u64 = 2;

pub(super) fn put_key(block: &mut Vec<u8>, key: &[u8], is_cleared: bool) {
    varint::put(block, if is_cleared { CLEARED_KEY } else { KEY });
    varint::put_bytes(block, key);
}

/// `shared` is how much of `field` is the same as in the key's previous object in this block.
pub(super) fn put_object(block: &mut Vec<u8>, field: &[u8], shared: usize, value: Option<&[u8]>) {
    varint::put(block, OBJECT + shared as u64);
    varint::put_bytes(block, &field[shared..]);
    varint::put(block, value.map_or(0, |value| value.len() as u64 + 1));
    block.extend_from_slice(value.unwrap_or_default());
}

/// One entry, as places in its block.
pub(super) enum Entry {
    Key { bytes: Range<usize>, is_cleared: bool },
    Object { shared: usize, suffix: Range<usize>, value: Option<Range<usize>> },
}

/// Parses the entry at `at` and moves past it, unless the block ends there.
#[inline]
pub(super) fn take(block: &[u8], at: &mut usize) -> Result<Option<Entry>> {
    if *at == block.len() {
        return Ok(None);
    }
    try_take(block, at).map(Some).ok_or_else(|| Error::corrupt("a block is malformed"))
}

#[inline]
fn try_take(block: &[u8], at: &mut usize) -> Option<Entry> {
    let rest = &mut &block[*at..];
    let skip = |rest: &mut &[u8], len: u64| {
        let start = block.len() - rest.len();
        rest.split_off(..len as usize).map(|bytes| start..start + bytes.len())
    };
    let (kind, len) = (varint::take(rest)?, varint::take(rest)?);
    let bytes = skip(rest, len)?;
    let entry = match kind.checked_sub(OBJECT) {
        None => Entry::Key { bytes, is_cleared: kind == CLEARED_KEY },
        Some(shared) => {
            let value = match varint::take(rest)?.checked_sub(1) {
                Some(len) => Some(skip(rest, len)?),
                None => None,
            };
            Entry::Object { shared: shared as usize, suffix: bytes, value }
        }
    };
    *at = block.len() - rest.len();
    Some(entry)
}

/// Turns the previous object's `field` into the next one's.
#[inline]
pub(super) fn next_field(field: &mut Vec<u8>, shared: usize, suffix: &[u8]) {
    field.truncate(shared);
    field.extend_from_slice(suffix);
}

/// Finds `key` in a block. Returns where its objects start, and whether it is cleared.
pub(super) fn find_key(block: &[u8], key: &[u8]) -> Result<Option<(usize, bool)>> {
    let mut at = 0;
    while let Some(entry) = take(block, &mut at)? {
        if let Entry::Key { bytes, is_cleared } = entry
            && block[bytes] == *key
        {
            return Ok(Some((at, is_cleared)));
        }
    }
    Ok(None)
}

/// Shows `visit` the field of each of `key`'s objects in a block, and where its value lies, for as
/// long as that returns true.
pub(super) fn each_object(
    block: &[u8],
    key: &[u8],
    mut visit: impl FnMut(&[u8], Option<Range<usize>>) -> bool,
) -> Result<()> {
    let Some((mut at, _)) = find_key(block, key)? else { return Ok(()) };
    // Not a `Vec`: an empty one points at no memory, and `memcmp` is many times slower on that.
    let mut field = crate::Bytes::new();
    while let Some(Entry::Object { shared, suffix, value }) = take(block, &mut at)? {
        field.truncate(shared);
        field.extend_from_slice(&block[suffix]);
        if !visit(&field, value) {
            break;
        }
    }
    Ok(())
}

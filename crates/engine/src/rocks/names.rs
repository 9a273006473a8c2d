//! An object's name in RocksDB: its key's hash, its key's length, its key and its field. Names sort
//! as objects do.

use std::ops::Range;

use crate::{Error, Key, Result};

pub(super) const HASH_BYTES: usize = 8;
/// In place of a length, this says that the length follows in four bytes.
const LONG: u8 = 0xff;

/// Appends an object's name.
pub(super) fn put_name(out: &mut Vec<u8>, key: Key<'_>, field: &[u8]) {
    out.extend_from_slice(&key.hash.to_be_bytes());
    out.push(key.bytes.len().try_into().unwrap_or(LONG));
    if key.bytes.len() >= LONG.into() {
        out.extend_from_slice(&(key.bytes.len() as u32).to_be_bytes());
    }
    out.extend_from_slice(key.bytes);
    out.extend_from_slice(field);
}

pub(super) fn name(key: Key<'_>, field: &[u8]) -> Vec<u8> {
    let mut name = Vec::with_capacity(HASH_BYTES + 5 + key.bytes.len() + field.len());
    put_name(&mut name, key, field);
    name
}

/// The names of all the members of `key`.
pub(super) fn member_names(key: Key<'_>) -> Range<Vec<u8>> {
    let mut end = name(key, &[]);
    // Some byte of the length is below 0xff, so this never reaches the hash.
    while end.pop_if(|byte| *byte == 0xff).is_some() {}
    *end.last_mut().expect("a name is not empty") += 1;
    name(key, &[0])..end
}

/// The names of all objects whose keys hash into `hashes`.
pub(super) fn hash_names(hashes: Range<u64>) -> Range<Vec<u8>> {
    hashes.start.to_be_bytes().to_vec()..hashes.end.to_be_bytes().to_vec()
}

pub(super) fn parse_name(name: &[u8]) -> Result<(Key<'_>, &[u8])> {
    split_name(name).ok_or_else(|| Error::corrupt("an object's name is malformed"))
}

/// RocksDB also asks about bounds, which need not be names.
pub(super) fn is_member(name: &[u8]) -> bool {
    split_name(name).is_some_and(|(_, field)| !field.is_empty())
}

fn split_name(name: &[u8]) -> Option<(Key<'_>, &[u8])> {
    let (hash, rest) = name.split_first_chunk()?;
    let (bytes, field) = match rest.split_first()? {
        (&LONG, rest) => {
            let (len, rest) = rest.split_first_chunk()?;
            rest.split_at_checked(u32::from_be_bytes(*len) as usize)?
        }
        (&len, rest) => rest.split_at_checked(len.into())?,
    };
    Some((Key { bytes, hash: u64::from_be_bytes(*hash) }, field))
}

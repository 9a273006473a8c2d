//! Aliases: short stand-ins for long keys.
//!
//! Everything below the commands handles an object together with its key: it hashes and compares
//! the key, and may store it again with each member. With a key of 64 KiB, adding 20,000 small
//! members would cost every node more than a gigabyte. So a long key is stored under its BLAKE3
//! digest, which is worked out once for each command, and only its header carries its real name.

use std::borrow::Cow;

use abreast_view::{HEADER, Interrupted, View, is_reserved};

/// A longer key gets an alias. So this bounds what a key adds to the cost of each of its members.
const LONGEST_PLAIN_KEY: usize = 256;
/// An alias is this byte, which UTF-8 never uses, and then the digest.
const MARKER: u8 = 0xff;

#[inline]
fn is_alias(key: &[u8]) -> bool {
    key.len() == 1 + blake3::OUT_LEN && key[0] == MARKER
}

/// The key under which the store knows the key that clients call `name`. A name that looks like an
/// alias, or like one of the store's own keys, gets one too, so two names never share a stored key.
#[inline]
pub fn stored_key(name: &[u8]) -> Cow<'_, [u8]> {
    if name.len() <= LONGEST_PLAIN_KEY && !is_alias(name) && !is_reserved(name) {
        return Cow::Borrowed(name);
    }
    Cow::Owned([&[MARKER][..], blake3::hash(name).as_bytes()].concat())
}

/// What clients call a key that [`View::keys`] has just returned.
pub fn key_name(view: &mut dyn View, stored: Vec<u8>) -> Result<Vec<u8>, Interrupted> {
    if !is_alias(&stored) {
        return Ok(stored);
    }
    let mut header = Vec::new();
    assert!(view.get(&stored, HEADER, &mut header)?, "a key that was listed has a header");
    Ok(split_name(&header).1.to_vec())
}

/// Ends the header of a key that has an alias with its name and the name's length.
pub(super) fn append_name(header: &mut Vec<u8>, name: &[u8]) {
    header.extend_from_slice(name);
    header.extend_from_slice(&(name.len() as u32).to_le_bytes());
}

/// Undoes [`append_name`]: returns the plain header, and the name.
pub(super) fn split_name(header: &[u8]) -> (&[u8], &[u8]) {
    let (rest, len) = header.split_last_chunk().expect("an alias's header ends with its name");
    rest.split_at(rest.len() - u32::from_le_bytes(*len) as usize)
}

//! The keyed hash of everything that clients name.
//!
//! A client that could predict hashes could choose keys that all collide, and make every lookup
//! walk all of them (*hash flooding*). So hashes come from SipHash-1-3, a pseudorandom function:
//! without its key, seeing the hashes of any inputs tells nothing of the key, or of other hashes.
//!
//! Hashes order the data on disk and are part of members' fields in the log, so all the nodes of a
//! cluster share one secret, for as long as the data lives.
//!
//! The cursors and the order of scans reveal parts of the stored names' hashes, which tells nothing
//! of the secret. But a client that can both write and scan may try names one by one, and keep
//! those that suit it:
//!
//! - For about 4,096 writes each, it can find keys in one shard. Those contend for one lock, as one
//!   hot key does, and fill that shard's Bloom filter, so that new keys there cost a disk read.
//! - For about 1,000 writes each, it can find members within a thousandth of the range of hashes.
//!   Those skew `SRANDMEMBER` and `SPOP` on a set that it can write anyway. Lookups use a B+ tree,
//!   and get no slower.
//!
//! It cannot find keys in one bucket of a table, filter or sketch. Those use the half of the hash
//! that cursors neither show nor depend on.
//!
//! That secret is three independent keys of 128 bits: for keys, members and digests. `abreast init` puts it
//! in the metadata, each node copies it to `node.json`, and an archive carries it to a restored cluster.
//! Each checkpoint and each handshake between peers has its fingerprint, and is refused if that differs.

use std::fmt;
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip128::{self, Hasher128};

/// The keys of a cluster's hash functions. Each use has its own, so that a hash that one use
/// reveals says nothing about another. Serializing exposes the secret; `Debug` does not.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct HashSecret {
    keys: u128,
    members: u128,
    digests: u128,
}

impl HashSecret {
    /// No secret at all: for tests and benchmarks, whose results must be repeatable.
    pub const PUBLIC: Self = Self { keys: 1, members: 2, digests: 3 };

    /// Draws a secret for a new cluster.
    pub fn random() -> Self {
        Self { keys: rand::random(), members: rand::random(), digests: rand::random() }
    }

    /// The hash of a key.
    #[inline]
    pub fn hash_key(&self, key: &[u8]) -> u64 {
        sip_hash(self.keys, key)
    }

    /// The hash of a member of a hash, a set or a sorted set.
    #[inline]
    pub fn hash_member(&self, member: &[u8]) -> u64 {
        sip_hash(self.members, member)
    }

    /// The hash of `parts`, laid end to end, for a digest of the data.
    #[inline]
    pub fn hash_for_digest(&self, parts: [&[u8]; 4]) -> u128 {
        let mut hasher = sip128::SipHasher13::new_with_key(&self.digests.to_le_bytes());
        parts.into_iter().for_each(|part| hasher.write(part));
        hasher.finish128().into()
    }

    /// Eight bytes that mark the stored keys of databases other than 0. No client could guess them,
    /// so no key that was stored before there were databases has them.
    pub fn database_tag(&self) -> [u8; 8] {
        sip_hash(self.digests, b"databases").to_be_bytes()
    }

    /// Tells this secret from any other, without revealing it.
    pub fn fingerprint(&self) -> u64 {
        sip_hash(self.digests, String::from(*self).as_bytes())
    }
}

/// A stored key with its hash. A request works the hash out once, and every layer below reuses it.
#[derive(Clone, Copy, Debug)]
pub struct HashedKey<'a> {
    bytes: &'a [u8],
    hash: u64,
}

impl<'a> HashedKey<'a> {
    /// Hashes a key.
    #[inline]
    pub fn new(secret: &HashSecret, bytes: &'a [u8]) -> Self {
        Self { bytes, hash: secret.hash_key(bytes) }
    }

    /// `hash` must be what [`Self::hash`] gave for the same bytes, under the store's secret.
    #[inline]
    pub fn with_known_hash(bytes: &'a [u8], hash: u64) -> Self {
        Self { bytes, hash }
    }

    /// The key as it is stored.
    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Its [keyed hash](HashSecret::hash_key).
    #[inline]
    pub fn hash(self) -> u64 {
        self.hash
    }
}

/// SipHash-1-3 of one string. The library's is made for streams, and takes nearly twice as long over a key:
/// it branches on the number of bytes after the last whole word, which here are loaded at once.
fn sip_hash(key: u128, bytes: &[u8]) -> u64 {
    let round = |[mut a, mut b, mut c, mut d]: [u64; 4]| {
        (a, c) = (a.wrapping_add(b), c.wrapping_add(d));
        (b, d) = (b.rotate_left(13) ^ a, d.rotate_left(16) ^ c);
        (a, c) = (a.rotate_left(32).wrapping_add(d), c.wrapping_add(b));
        [a, b.rotate_left(17) ^ c, c.rotate_left(32), d.rotate_left(21) ^ a]
    };
    let absorb = |[a, b, c, d]: [u64; 4], word: u64| {
        let [a, b, c, d] = round([a, b, c, d ^ word]);
        [a ^ word, b, c, d]
    };
    let (low, high) = (key as u64, (key >> u64::BITS) as u64);
    let word = |text: &[u8; 8]| u64::from_be_bytes(*text);
    let [a, b, c, d] = [word(b"somepseu"), word(b"dorandom"), word(b"lygenera"), word(b"tedbytes")];
    let (words, rest) = bytes.as_chunks();
    let last = match bytes.last_chunk() {
        Some(end) => u64::from_le_bytes(*end) >> 8 >> (56 - 8 * rest.len()),
        None => rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
    };
    let words = words.iter().map(|word| u64::from_le_bytes(*word));
    let state = words.fold([a ^ low, b ^ high, c ^ low, d ^ high], absorb);
    let [a, b, c, d] = absorb(state, (bytes.len() as u64) << 56 | last);
    let [a, b, c, d] = round(round(round([a, b, c ^ 0xff, d])));
    a ^ b ^ c ^ d
}

impl fmt::Debug for HashSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("HashSecret(..)")
    }
}

impl From<HashSecret> for String {
    fn from(HashSecret { keys, members, digests }: HashSecret) -> Self {
        format!("{keys:032x}-{members:032x}-{digests:032x}")
    }
}

impl TryFrom<String> for HashSecret {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parts: Vec<_> = text.split('-').map(|hex| u128::from_str_radix(hex, 16)).collect();
        match parts[..] {
            [Ok(keys), Ok(members), Ok(digests)] => Ok(Self { keys, members, digests }),
            _ => Err("a hash secret is three hexadecimal numbers, joined by dashes"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored data depends on these. They are also what CPython's own SipHash-1-3 gives.
    #[test]
    fn the_function_does_not_change() {
        let zero = HashSecret { keys: 0, members: 0, digests: 0 };
        assert_eq!(zero.hash_key(b"album:42:likes"), 0x8875_2414_6246_379f);
        assert_eq!(zero.hash_member(b"album:42:likes"), 0x8875_2414_6246_379f);
    }

    #[test]
    fn it_is_the_librarys_at_every_length() {
        let bytes: [u8; 600] = std::array::from_fn(|_| rand::random());
        for (bytes, key) in (0..=bytes.len()).map(|len| (&bytes[..len], rand::random::<u128>())) {
            let library = siphasher::sip::SipHasher13::new_with_key(&key.to_le_bytes());
            assert_eq!(sip_hash(key, bytes), library.hash(bytes), "{bytes:?} under {key}");
        }
    }

    #[test]
    fn each_secret_and_each_use_hashes_differently() {
        let hashes = |it: HashSecret| {
            let for_digest = it.hash_for_digest([b"a", b"", b"", b""]) as u64;
            [it.hash_key(b"a"), it.hash_member(b"a"), for_digest, it.fingerprint()]
        };
        let all = [HashSecret::random(), HashSecret::random()].into_iter().flat_map(hashes);
        assert_eq!(all.collect::<std::collections::HashSet<_>>().len(), 8);
    }

    #[test]
    fn only_serializing_exposes_the_secret() {
        let secret = HashSecret::random();
        assert_eq!(String::from(secret).try_into(), Ok(secret));
        assert_eq!(format!("{secret:?}"), "HashSecret(..)");
    }
}

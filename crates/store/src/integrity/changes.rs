//! The digest of a checkpoint's changes, which every node works out for every write.
//!
//! Like any [`Digest`] it is a sum of keyed pseudorandom hashes, one for each entry. SipHash takes long
//! over an entry of a few dozen bytes. So from [`FormatLevel::QUICK_DIGESTS`] on, a short entry is first
//! hashed to 128 bits with NH, as in UMAC and VMAC, and those are enciphered with AES.
//!
//! NH adds a secret word to each word of its input, multiplies them in pairs, and adds the products. Any
//! two entries give the same sum for at most one secret in 2^64. AES makes different sums unrelated, so
//! no two faults cancel out, and a digest tells nothing of the secret.
//! journal/decisions/quick-digests.md has the figures.

use abreast_engine::Key;
use abreast_log::FormatLevel;
use abreast_view::HashSecret;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use arrayvec::ArrayVec;

use crate::Digest;

/// NH takes this much at a step, and as much of its secret.
const STEP: usize = 16;
/// An entry with a longer key or field, or a longer value, is left to SipHash.
const MOST_NAME_BYTES: usize = 256;
const MOST_VALUE_BYTES: usize = 1024;
/// The processor enciphers many blocks in hardly more time than one.
const BLOCKS_AT_ONCE: usize = 64;

type Words = [u64; 2];

/// Adds up changes in the way of one format level.
pub(crate) struct ChangeDigester {
    secret: HashSecret,
    /// None at an earlier level.
    quick: Option<Box<QuickKeys>>,
    /// Sums that are yet to be enciphered and added.
    pending: ArrayVec<Block, BLOCKS_AT_ONCE>,
    total: Digest,
}

/// No two steps of an entry share a secret.
struct QuickKeys {
    head: Words,
    key: [Words; MOST_NAME_BYTES / STEP],
    field: [Words; MOST_NAME_BYTES / STEP],
    value: [Words; MOST_VALUE_BYTES / STEP],
    cipher: Aes128Enc,
}

impl QuickKeys {
    fn new(secret: &HashSecret) -> Self {
        let mut count = 0_u64;
        // An entry that is given to SipHash is longer than this.
        let mut draw = || {
            count += 1;
            secret.hash_for_digest([b"changes", &count.to_le_bytes(), b"", b""])
        };
        let cipher = Aes128Enc::new(&draw().to_le_bytes().into());
        let mut words = |_| {
            let bits = draw();
            [bits as u64, (bits >> u64::BITS) as u64]
        };
        let (head, key) = (words(0), std::array::from_fn(&mut words));
        let (field, value) = (std::array::from_fn(&mut words), std::array::from_fn(&mut words));
        Self { head, key, field, value, cipher }
    }
}

impl ChangeDigester {
    /// For a checkpoint whose last mark has `level`.
    pub(crate) fn new(secret: &HashSecret, level: FormatLevel) -> Self {
        let quick = (level >= FormatLevel::QUICK_DIGESTS).then(|| QuickKeys::new(secret).into());
        Self { secret: *secret, quick, pending: ArrayVec::new(), total: Digest::default() }
    }

    /// Adds an object's value, or its deletion.
    #[inline]
    pub(crate) fn add_object(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) {
        let bytes = value.unwrap_or_default();
        let is_short =
            key.bytes.len().max(field.len()) <= MOST_NAME_BYTES && bytes.len() <= MOST_VALUE_BYTES;
        let Some(keys) = self.quick.as_deref().filter(|_| is_short) else {
            return self.total.add_object(&self.secret, key, field, value);
        };
        let lengths = [key.bytes.len(), field.len(), bytes.len(), value.is_some().into()];
        let lengths = lengths.into_iter().fold(0, |all, len| all << 16 | len as u64);
        let sum = step([key.hash, lengths], keys.head)
            .wrapping_add(nh(key.bytes, &keys.key))
            .wrapping_add(nh(field, &keys.field))
            .wrapping_add(nh(bytes, &keys.value));
        self.pending.push(sum.to_le_bytes().into());
        if self.pending.is_full() {
            self.encipher();
        }
    }

    /// Adds the deletion of all the members of `key`.
    pub(crate) fn add_clear(&mut self, key: Key<'_>) {
        self.total.add_clear(&self.secret, key);
    }

    /// Adds the deletion of everything.
    pub(crate) fn add_wipe(&mut self) {
        self.total.add_wipe(&self.secret);
    }

    /// The digest of all that has been added since the last call.
    pub(crate) fn take(&mut self) -> Digest {
        self.encipher();
        std::mem::take(&mut self.total)
    }

    fn encipher(&mut self) {
        let Some(keys) = &self.quick else { return };
        keys.cipher.encrypt_blocks(&mut self.pending);
        self.total += self.pending.drain(..).map(|it| Digest(u128::from_le_bytes(it.0))).sum();
    }
}

#[inline(always)]
fn step(words: Words, secret: Words) -> u128 {
    u128::from(words[0].wrapping_add(secret[0])) * u128::from(words[1].wrapping_add(secret[1]))
}

/// The last step reads up to the end, and so may read some bytes again. That loses nothing, since the
/// length is hashed too.
#[inline(always)]
fn nh(bytes: &[u8], secret: &[Words]) -> u128 {
    let words_of = |bytes: &[u8; STEP]| {
        let bits = u128::from_le_bytes(*bytes);
        [bits as u64, (bits >> u64::BITS) as u64]
    };
    if let Some(last) = bytes.last_chunk() {
        let earlier = bytes[..bytes.len() - 1].as_chunks().0.iter().zip(&secret[1..]);
        let add =
            |sum: u128, (bytes, secret): (_, &_)| sum.wrapping_add(step(words_of(bytes), *secret));
        return earlier.fold(step(words_of(last), secret[0]), add);
    }
    let words = if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        [first, last].map(|it| u64::from_le_bytes(*it))
    } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        [first, last].map(|it| u32::from_le_bytes(*it).into())
    } else if let (Some(&first), Some(&last)) = (bytes.first(), bytes.last()) {
        [u16::from_le_bytes([first, bytes[bytes.len() / 2]]).into(), last.into()]
    } else {
        return 0;
    };
    step(words, secret[0])
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const KEY: Key<'static> = Key { hash: 1, bytes: b"album:42:likes" };

    fn quick() -> ChangeDigester {
        ChangeDigester::new(&HashSecret::PUBLIC, FormatLevel::QUICK_DIGESTS)
    }

    /// Nodes of different builds compare these.
    #[test]
    fn the_function_of_each_level_does_not_change() {
        let digests = [FormatLevel::FIRST, FormatLevel::QUICK_DIGESTS].map(|level| {
            let mut digester = ChangeDigester::new(&HashSecret::PUBLIC, level);
            (0..1100).for_each(|len| digester.add_object(KEY, b"field", Some(&vec![7; len])));
            digester.take()
        });
        let mut first = Digest::default();
        for len in 0..1100 {
            first.add_object(&HashSecret::PUBLIC, KEY, b"field", Some(&vec![7; len]));
        }
        assert_eq!(digests, [first, Digest(0x9d5c778017d57422df66aacfab3a3888)]);
    }

    #[test]
    fn every_byte_and_every_length_of_every_part_counts() {
        let (mut digester, mut seen) = (quick(), HashSet::new());
        let mut is_new = |key: Key<'_>, field: &[u8], value: Option<&[u8]>| {
            digester.add_object(key, field, value);
            seen.insert(digester.take())
        };
        assert!(is_new(KEY, b"", None) && is_new(KEY, b"", Some(b"")));
        assert!(is_new(Key { hash: 2, ..KEY }, b"", None));
        for len in (1..70).chain(255..258).chain(1023..1026) {
            for odd in 0..=len {
                let bytes = &Vec::from_iter((0..len).map(|at| u8::from(at == odd) << 7));
                assert!(is_new(Key { bytes, ..KEY }, b"", Some(b"")), "{len} {odd}");
                assert!(is_new(KEY, bytes, Some(b"")) && is_new(KEY, b"", Some(bytes)));
            }
        }
    }

    /// A sum of NH alone would be the same: each product would only have moved to another entry.
    #[test]
    fn values_that_have_changed_places_show() {
        let digests = [[b"1", b"2"], [b"2", b"1"]].map(|[first, second]| {
            let mut digester = quick();
            digester.add_object(KEY, b"a", Some(first));
            digester.add_object(KEY, b"b", Some(second));
            digester.take()
        });
        assert_ne!(digests[0], digests[1]);
    }

    #[test]
    fn it_depends_on_the_secret() {
        let digests = [HashSecret::random(), HashSecret::random()].map(|secret| {
            let mut digester = ChangeDigester::new(&secret, FormatLevel::QUICK_DIGESTS);
            digester.add_object(KEY, b"field", Some(b"value"));
            digester.take()
        });
        assert_ne!(digests[0], digests[1]);
    }
}

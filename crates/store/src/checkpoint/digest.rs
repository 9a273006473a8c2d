//! Digests of objects, for comparing nodes.

use std::fmt;

use abreast_engine::Key;
use abreast_view::HashSecret;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

/// The sum of the hashes of some objects. Being a sum, it can be taken in any order and by any
/// number of threads. It is meant to catch accidents, not an attacker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Digest(pub u128);

impl Digest {
    /// What one live object adds to the digest of a whole state, for checking a store against a
    /// model.
    pub fn of(secret: &HashSecret, key: &[u8], field: &[u8], value: &[u8]) -> Self {
        let mut digest = Self::default();
        digest.add_object(crate::key::Key::new(secret, key).into(), field, Some(value));
        digest
    }

    /// Adds an object's value, or its deletion.
    pub(crate) fn add_object(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) {
        let name = xxh3_64_with_seed(field, xxh3_64_with_seed(key.bytes, key.hash));
        let seed = if value.is_some() { name } else { !name };
        *self += Self(xxh3_128_with_seed(value.unwrap_or_default(), seed));
    }

    /// Adds the deletion of all the members of `key`.
    pub(crate) fn add_clear(&mut self, key: Key<'_>) {
        *self += Self(!xxh3_128_with_seed(key.bytes, key.hash));
    }

    /// Adds the deletion of everything.
    pub(crate) fn add_wipe(&mut self) {
        *self += Self(xxh3_128_with_seed(b"wipe", 0));
    }
}

impl std::ops::AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.fold(0, |total, digest| total.wrapping_add(digest.0)))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl From<Digest> for String {
    fn from(digest: Digest) -> Self {
        digest.to_string()
    }
}

impl TryFrom<String> for Digest {
    type Error = std::num::ParseIntError;

    fn try_from(hex: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&hex, 16).map(Self)
    }
}

//! Digests of objects, for comparing nodes.

use std::fmt;

use abreast_engine::Key;
use abreast_view::HashSecret;
use serde::{Deserialize, Serialize};

/// The sum of the hashes of some objects. Being a sum, it can be taken in any order and by any
/// number of threads. The hashes are keyed, so a client cannot choose values that would cancel
/// out, or whose differences would not show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Digest(pub u128);

impl Digest {
    /// What one live object adds to the digest of a whole state, for checking a store against a
    /// model.
    pub fn of(secret: &HashSecret, key: &[u8], field: &[u8], value: &[u8]) -> Self {
        let mut digest = Self::default();
        digest.add_object(secret, crate::key::Key::new(secret, key).into(), field, Some(value));
        digest
    }

    /// Adds an object's value, or its deletion.
    pub(crate) fn add_object(
        &mut self,
        secret: &HashSecret,
        key: Key<'_>,
        field: &[u8],
        value: Option<&[u8]>,
    ) {
        let kind = if value.is_some() { Kind::Value } else { Kind::Deletion };
        *self += Self::of_entry(secret, kind, key, field, value.unwrap_or_default());
    }

    /// Adds the deletion of all the members of `key`.
    pub(crate) fn add_clear(&mut self, secret: &HashSecret, key: Key<'_>) {
        *self += Self::of_entry(secret, Kind::Clear, key, &[], &[]);
    }

    /// Adds the deletion of everything.
    pub(crate) fn add_wipe(&mut self, secret: &HashSecret) {
        *self += Self::of_entry(secret, Kind::Wipe, Key { hash: 0, bytes: &[] }, &[], &[]);
    }

    /// The kind and the lengths come first, so that no two entries are the same bytes.
    fn of_entry(secret: &HashSecret, kind: Kind, key: Key<'_>, field: &[u8], value: &[u8]) -> Self {
        let header = [key.hash, (key.bytes.len() as u64) << 8 | kind as u64, field.len() as u64];
        let header = header.map(u64::to_le_bytes);
        Self(secret.hash_for_digest([header.as_flattened(), key.bytes, field, value]))
    }
}

enum Kind {
    Value,
    Deletion,
    Clear,
    Wipe,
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Under XXH3 with a seed that a client can learn, values can be made to collide.
    #[test]
    fn an_entry_is_hashed_with_the_secret_and_not_only_with_its_keys_hash() {
        let digests = [HashSecret::random(), HashSecret::random()].map(|secret| {
            let mut digest = Digest::default();
            digest.add_object(&secret, Key { hash: 1, bytes: b"key" }, b"field", Some(b"value"));
            digest
        });
        assert_ne!(digests[0], digests[1]);
    }

    #[test]
    fn where_the_field_ends_matters() {
        let of = |field, value| Digest::of(&HashSecret::PUBLIC, b"key", field, value);
        assert_ne!(of(b"ab", b"c"), of(b"a", b"bc"));
    }
}

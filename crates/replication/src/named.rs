//! Encodes one field of a peer message with the names of its own fields, for `#[serde(with)]`.
//!
//! Peer messages are postcard, which is compact because it is positional: a release that added a field
//! could not talk to the one before. The structs that often grow are therefore nested as MessagePack
//! maps. A reader skips the fields that it does not know, so a new field needs only `#[serde(default)]`.

use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Writes `value` as a string of bytes.
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    rmp_serde::to_vec_named(value).map_err(S::Error::custom)?.serialize(serializer)
}

/// Reads what [`serialize`] wrote, in this release or another.
pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    rmp_serde::from_slice(&Vec::deserialize(deserializer)?).map_err(D::Error::custom)
}

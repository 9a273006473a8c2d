//! The version that each JSON document carries: a data folder's, an archive's, the coordinator's.

use std::cmp::Ordering;
use std::fmt::Display;

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Error;

/// Refuses any format but `current`. `origin` names the document in the error.
pub(crate) fn check(found: u32, current: u32, origin: impl Display) -> Result<(), Error> {
    match found.cmp(&current) {
        Ordering::Less => Err(Error::OldFormat(origin.to_string())),
        Ordering::Equal => Ok(()),
        Ordering::Greater => Err(Error::Format(origin.to_string())),
    }
}

/// Parses a document whose `format` field must be `current`. That field is read first, since
/// another format may have none of the others.
pub(crate) fn decode<T: DeserializeOwned>(
    json: &[u8],
    current: u32,
    origin: impl Display,
) -> Result<T, Error> {
    #[derive(Deserialize)]
    struct Header {
        format: u32,
    }
    // The parser's own message could quote the hash secret.
    let unreadable = |_| Error::Format(origin.to_string());
    let Header { format } = serde_json::from_slice(json).map_err(unreadable)?;
    check(format, current, &origin)?;
    serde_json::from_slice(json).map_err(unreadable)
}

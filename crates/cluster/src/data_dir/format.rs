//! The version that each JSON document carries: a data folder's, an archive's, the coordinator's.

use std::fmt::Display;
use std::ops::RangeInclusive;

use abreast_replication::SupportedLevels;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Error;

/// The formats from `first` to this build's newest format level. Folders and archives carry their
/// level, and before there were levels each had lower numbers of its own.
pub(crate) const fn since(first: u32) -> RangeInclusive<u32> {
    first..=SupportedLevels::THIS_BUILD.newest.0
}

/// Refuses a format that is not `readable`. `origin` names the document in the error.
pub(crate) fn check(
    found: u32,
    readable: RangeInclusive<u32>,
    origin: impl Display,
) -> Result<(), Error> {
    if found < *readable.start() {
        Err(Error::OldFormat(origin.to_string()))
    } else if found > *readable.end() {
        Err(Error::NewFormat(origin.to_string()))
    } else {
        Ok(())
    }
}

/// Parses a document whose `format` field must be `readable`. That field is read first, since
/// another format may have none of the others.
pub(crate) fn decode<T: DeserializeOwned>(
    json: &[u8],
    readable: RangeInclusive<u32>,
    origin: impl Display,
) -> Result<T, Error> {
    #[derive(Deserialize)]
    struct Header {
        format: u32,
    }
    // The parser's own message could quote the hash secret.
    let unreadable = |_| Error::Format(origin.to_string());
    let Header { format } = serde_json::from_slice(json).map_err(unreadable)?;
    check(format, readable, &origin)?;
    serde_json::from_slice(json).map_err(unreadable)
}

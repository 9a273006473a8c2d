//! What an operator is shown before accepting a loss, and consents to.

use std::fmt;
use std::str::FromStr;

use abreast_log::{Epoch, EpochId, Position};
use serde::{Deserialize, Serialize};

use crate::LogId;

/// A loss as it was shown. Nothing worse is accepted in its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// No write through this position is given up.
    pub after: Position,
    /// None if the operator gave only the position.
    pub outlook: Option<Outlook>,
}

/// What the position of an [`Offer`] does not tell. That is the worst case, and is 0 whenever a second
/// history may be out of sight, however much is likely to be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// The end of the log that the cluster would go on with.
    pub kept: LogId,
    /// The id of its epoch, while the value cannot tell two histories with the same numbers apart.
    #[serde(default)]
    pub kept_id: Option<EpochId>,
    /// A member has shown that the coordinator went back.
    pub is_outdated: bool,
}

/// The text is no [`Offer`] or [`Outlook`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not what `abreast accept-loss` printed")]
pub struct OfferError;

const OUTDATED: &str = ",outdated";

impl From<Position> for Offer {
    fn from(after: Position) -> Self {
        Self { after, outlook: None }
    }
}

impl fmt::Display for Outlook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LogId { epoch, position } = self.kept;
        write!(f, "{position}@{epoch}")?;
        self.kept_id.map_or(Ok(()), |id| write!(f, ".{:x}", id.0))?;
        f.write_str(if self.is_outdated { OUTDATED } else { "" })
    }
}

impl FromStr for Outlook {
    type Err = OfferError;

    fn from_str(text: &str) -> Result<Self, OfferError> {
        let kept = text.strip_suffix(OUTDATED);
        let (position, epoch) = kept.unwrap_or(text).split_once('@').ok_or(OfferError)?;
        let (epoch, id) = epoch.split_once('.').map_or((epoch, None), |(it, id)| (it, Some(id)));
        let kept_id = id.map(|id| u64::from_str_radix(id, 16).map(EpochId).map_err(|_| OfferError));
        let (epoch, position) = (Epoch(number(epoch)?), Position(number(position)?));
        Ok(Self {
            kept: LogId { epoch, position },
            kept_id: kept_id.transpose()?,
            is_outdated: kept.is_some(),
        })
    }
}

impl fmt::Display for Offer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.after)?;
        self.outlook.map_or(Ok(()), |outlook| write!(f, "/{outlook}"))
    }
}

impl FromStr for Offer {
    type Err = OfferError;

    fn from_str(text: &str) -> Result<Self, OfferError> {
        let (after, outlook) = text.split_once('/').unzip();
        let after = Position(number(after.unwrap_or(text))?);
        Ok(Self { after, outlook: outlook.map(str::parse).transpose()? })
    }
}

fn number(text: &str) -> Result<u64, OfferError> {
    text.parse().map_err(|_| OfferError)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_is_read_as_it_was_written_or_not_at_all() {
        for text in ["7", "0/105@3", "9/105@3,outdated", "0/105@3.9f", "0/105@3.9f,outdated"] {
            assert_eq!(text.parse::<Offer>().unwrap().to_string(), text);
        }
        for text in [
            "",
            "-1",
            "0/",
            "/105@3",
            "0/105",
            "0/105@",
            "0/105@3,",
            "0/105@3.",
            "0/105@3.x",
            "0/105@3/1@1",
        ] {
            assert_eq!(text.parse::<Offer>(), Err(OfferError), "{text}");
        }
    }
}

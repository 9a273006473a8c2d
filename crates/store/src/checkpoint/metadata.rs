//! What the store saves with each checkpoint, in the same atomic step as the objects.

use abreast_engine::Engine;
use abreast_log::Mark;
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    /// The end of the prefix that the checkpoint holds.
    pub(crate) mark: Mark,
}

impl Metadata {
    /// That of the engine's last checkpoint, or the default if there has been none.
    pub(crate) fn load(engine: &dyn Engine) -> Result<Self, Error> {
        let Some(json) = engine.metadata()? else { return Ok(Self::default()) };
        let corrupt = |error| abreast_engine::Error::Corrupt(format!("its metadata: {error}"));
        Ok(serde_json::from_slice(&json).map_err(corrupt)?)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain numbers")
    }
}

//! Has the engine put back the files that other programs delete or rename.
//!
//! Until they are back, a crash costs the store. So this has a thread of its own: those that compact
//! may all be busy for minutes, and give way to any other work on the machine.

use std::time::Duration;

use abreast_engine::Engine;

use crate::{Error, Shared, Store};

/// A close waits for at most one pause.
const PAUSE: Duration = Duration::from_millis(50);
const PAUSES_A_LOOK: usize = 2;

/// Looks at the files until the store closes.
pub(crate) fn run(store: &Shared, engine: &dyn Engine) -> Result<(), Error> {
    loop {
        (0..PAUSES_A_LOOK).try_for_each(|_| store.pause(PAUSE))?;
        match engine.put_back_files().map_err(Error::from) {
            // Room may be made, and whatever deletes the files will end.
            Err(error) if error.is_no_space() || error.is_missing_file() => {}
            outcome => _ = outcome?,
        }
    }
}

impl Store {
    /// Writes again those of its files that have been deleted or renamed, as it soon would by itself.
    /// Says whether a start would find them all.
    pub fn put_back_files(&self) -> Result<bool, Error> {
        Ok(self.shared.engine.load_full().ok_or(Error::Closed)?.put_back_files()?)
    }
}

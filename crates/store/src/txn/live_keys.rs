//! The keys that a transaction has written and not deleted, in the order of their hashes.
//!
//! A script may take thousands of `SCAN` steps while it writes. Each step must add the transaction's
//! own keys in its range, and going through all the writes for each would take quadratic time.

use std::collections::BTreeSet;

use abreast_budget::{Charge, OverBudget};

use crate::key::Key;

/// What a key takes besides its bytes, in nodes that may be half empty.
const ENTRY_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct LiveKeys {
    keys: BTreeSet<(u64, Box<[u8]>)>,
    charge: Charge,
}

impl LiveKeys {
    /// Notes that the header of `key` has been written, or else deleted.
    #[cold]
    pub(super) fn note(&mut self, key: Key<'_>, exists: bool) -> Result<(), OverBudget> {
        let (entry, bytes) = ((key.hash, key.bytes.into()), ENTRY_BYTES + key.bytes.len());
        if exists && !self.keys.contains(&entry) {
            self.charge.add(bytes)?;
            self.keys.insert(entry);
        } else if !exists && self.keys.remove(&entry) {
            self.charge.release(bytes);
        }
        Ok(())
    }

    pub(super) fn starting_at(&self, hash: u64) -> impl Iterator<Item = Key<'_>> {
        self.keys.range((hash, Box::default())..).map(|(hash, bytes)| Key { bytes, hash: *hash })
    }
}

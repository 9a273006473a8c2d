//! The keys that a transaction turns out to need, besides those that it named beforehand.

use std::collections::BTreeSet;

use abreast_budget::{Charge, OverBudget};

use crate::LockSet;

/// What a key takes in the set, besides its bytes.
const ENTRY_BYTES: usize = 64;

/// Keys that were [declared](abreast_view::Objects::declare) while a transaction ran. The next attempt at
/// the same work should start with them.
#[derive(Debug, Default)]
pub struct Undeclared {
    /// Most transactions have none, and should not pay for making and dropping a set.
    keys: Option<Box<Keys>>,
    pub(crate) everything: bool,
}

#[derive(Debug, Default)]
struct Keys {
    names: BTreeSet<Box<[u8]>>,
    charge: Charge,
}

impl Undeclared {
    pub(crate) fn add(&mut self, key: &[u8]) -> Result<(), OverBudget> {
        let Keys { names, charge } = &mut **self.keys.get_or_insert_default();
        if !names.contains(key) {
            charge.add(ENTRY_BYTES + key.len())?;
            names.insert(key.into());
        }
        Ok(())
    }

    /// Whether it would [widen](Self::widen) no lock set.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_none() && !self.everything
    }

    /// Shows `visit` each key.
    #[inline]
    pub fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        if let Some(keys) = &self.keys {
            keys.names.iter().for_each(|key| visit(key));
        }
    }

    /// Returns `lock_set` with these keys too.
    #[inline]
    pub fn widen(&self, mut lock_set: LockSet) -> LockSet {
        self.keys(&mut |key| lock_set.add(key));
        if self.everything {
            lock_set.add_everything();
        }
        lock_set
    }
}

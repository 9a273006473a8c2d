//! The keys that a record of the log changed in one database, by the names that clients use.

use std::collections::HashMap;

use abreast_budget::{Charge, OverBudget};
use abreast_log::{Record, Write};
use abreast_view::{Database, DatabaseMap, HashSecret, LONG_NAME_EVENT, Space, is_reserved};

use crate::layout::{alias_of, is_alias, name_in_write};

/// What an entry takes in the table of long names, which may be half empty.
const NAME_ENTRY_BYTES: usize = 128;

/// What a record did to a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Changed {
    /// It changed the keys that were listed, which may be none.
    Listed,
    /// It flushed or swapped the database. Any keys that were listed are to be ignored.
    Everything,
}

/// Reads the records of one batch.
pub struct ChangedKeys<'a> {
    secret: &'a HashSecret,
    database: Database,
    /// The keys whose members the record writes, in order, and whether each has been listed. Only
    /// these can come twice, since a record writes a header at most once.
    with_members: Vec<(&'a [u8], bool)>,
    /// The record's long names, by their aliases.
    long_names: HashMap<Box<[u8]>, &'a [u8]>,
    charge: Charge,
}

impl<'a> ChangedKeys<'a> {
    /// A reader for the keys of `database`.
    pub fn new(secret: &'a HashSecret, database: Database) -> Self {
        let (with_members, long_names, charge) = Default::default();
        Self { secret, database, with_members, long_names, charge }
    }

    /// Shows `list` the name of each key that `record` wrote or deleted, once.
    pub fn of(
        &mut self,
        record: Record<'a>,
        mut list: impl FnMut(&'a [u8]) -> Result<(), OverBudget>,
    ) -> Result<Changed, OverBudget> {
        let map = DatabaseMap::of(record);
        let is_wipe = self.survey(record)?;
        if map.as_ref().map_or(is_wipe, |map| map.is_replaced(self.database)) {
            return Ok(Changed::Everything);
        }
        let own_space = map.map_or(self.database.home(), |map| map.space(self.database));
        // After a wipe there is nothing to delete, and the key's space may have been another database's.
        let is_void = |write: &Write| is_wipe && matches!(write, Write::Object { value: None, .. });
        for stored in record.writes().filter(|write| !is_void(write)).filter_map(Write::key) {
            let (space, local) = Space::of(self.secret, stored);
            if space != own_space || is_reserved(stored) || self.is_repeat(stored) {
                continue;
            }
            match is_alias(local).then(|| self.long_names.get(local)) {
                None => list(local)?,
                Some(Some(name)) => list(name)?,
                // Release 0.2 did not log the name of a long key that it deleted.
                Some(None) => return Ok(Changed::Everything),
            }
        }
        Ok(Changed::Listed)
    }

    /// Fills the tables in for `record`, and says whether it deletes everything.
    fn survey(&mut self, record: Record<'a>) -> Result<bool, OverBudget> {
        self.with_members.clear();
        self.long_names.clear();
        for event in record.events().filter(|event| event.kind == LONG_NAME_EVENT) {
            self.add_long_name(&alias_of(event.payload), event.payload)?;
        }
        let mut is_wipe = false;
        for write in record.writes() {
            match write {
                Write::ClearAll => is_wipe = true,
                Write::Object { key, field: [], .. } => {
                    let (_, local) = Space::of(self.secret, key);
                    if is_alias(local)
                        && let Some(name) = name_in_write(self.secret, write)
                    {
                        self.add_long_name(local, name)?;
                    }
                }
                Write::Object { key, .. } | Write::ClearMembers { key } => {
                    if self.with_members.last().is_none_or(|(last, _)| *last != key) {
                        self.charge.reserve(&mut self.with_members, 1)?;
                        self.with_members.push((key, false));
                    }
                }
            }
        }
        self.with_members.sort_unstable();
        self.with_members.dedup();
        Ok(is_wipe)
    }

    fn add_long_name(&mut self, alias: &[u8], name: &'a [u8]) -> Result<(), OverBudget> {
        self.charge.add(NAME_ENTRY_BYTES)?;
        self.long_names.insert(alias.into(), name);
        Ok(())
    }

    fn is_repeat(&mut self, stored: &[u8]) -> bool {
        let found = self.with_members.binary_search_by_key(&stored, |(key, _)| key);
        found.is_ok_and(|index| std::mem::replace(&mut self.with_members[index].1, true))
    }
}

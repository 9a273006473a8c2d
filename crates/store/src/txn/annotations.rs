//! Turns a transaction's [annotations](Annotation) into events, just before its record is made.

use std::collections::HashMap;

use abreast_budget::{Charge, OverBudget};
use abreast_log::Refusal;
use abreast_view::{
    Annotation, Catalog, DATABASE_MAP_EVENT, Database, DatabaseMap, LONG_NAME_EVENT,
};

use crate::databases::catalog::KnownCatalog;
use crate::txn::writes::Writes;

/// What an entry takes in the table of names, which may be half empty.
const ENTRY_BYTES: usize = 96;

/// None until there is any, as in most transactions.
#[derive(Default)]
pub(crate) struct Annotations(Option<Box<Noted>>);

#[derive(Default)]
struct Noted {
    /// By their stored keys.
    long_names: HashMap<Box<[u8]>, Box<[u8]>>,
    /// Whether each database has been flushed or swapped.
    replaced: [bool; Database::COUNT],
    charge: Charge,
}

impl Annotations {
    #[cold]
    pub(crate) fn add(&mut self, annotation: Annotation<'_>) {
        let Noted { long_names, replaced, charge } = &mut **self.0.get_or_insert_default();
        match annotation {
            Annotation::LongName(key, name) => {
                // If the memory is refused, so is the commit.
                if !long_names.contains_key(key.bytes())
                    && charge.add(ENTRY_BYTES + key.bytes().len() + name.len()).is_ok()
                {
                    long_names.insert(key.bytes().into(), name.into());
                }
            }
            Annotation::Replaced(database) => replaced[usize::from(database.number())] = true,
        }
    }

    /// No less than the names will add to the record.
    pub(crate) fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |noted| noted.charge.bytes())
    }

    /// Makes the record of `writes`, with the events that they need, unless it has been made already.
    #[inline]
    pub(crate) fn encode(
        &mut self,
        writes: &mut Writes,
        catalog: &KnownCatalog,
    ) -> Result<(), Refusal> {
        writes.delete_dropped_keys().map_err(|_| Refusal::TooLarge)?;
        self.log(writes, catalog).map_err(|_| Refusal::TooLarge)?;
        writes.encode()
    }

    #[inline]
    fn log(&mut self, writes: &mut Writes, catalog: &KnownCatalog) -> Result<(), OverBudget> {
        let catalogs = match catalog {
            KnownCatalog::Unread | KnownCatalog::Initial if self.0.is_none() => return Ok(()),
            KnownCatalog::Unread | KnownCatalog::Initial => [&Catalog::INITIAL; 2],
            KnownCatalog::Read(catalog) => [&**catalog; 2],
            KnownCatalog::Replaced(both) => both.each_ref(),
        };
        if writes.is_empty() || writes.is_encoded() {
            return Ok(());
        }
        let noted = self.0.take();
        log_databases(writes, catalogs, noted.as_ref().map(|it| it.replaced).unwrap_or_default())?;
        noted.map_or(Ok(()), |noted| noted.log_names(writes))
    }
}

fn log_databases(
    writes: &mut Writes,
    [old, new]: [&Catalog; 2],
    replaced: [bool; Database::COUNT],
) -> Result<(), OverBudget> {
    let is_replaced = |database: &Database| match writes.wiped {
        true => replaced[usize::from(database.number())],
        false => old.space(*database) != new.space(*database),
    };
    let map = DatabaseMap::new(new, Database::all().filter(is_replaced));
    if map == DatabaseMap::implied(writes.wiped) {
        return Ok(());
    }
    writes.events.push(DATABASE_MAP_EVENT, &[&map.encode()])
}

impl Noted {
    /// Logs the name of each long key that is written without its header, which would have the name.
    fn log_names(&self, writes: &mut Writes) -> Result<(), OverBudget> {
        let headless = writes.keys().filter(|(_, has_header)| *has_header != Some(true));
        let names = Vec::from_iter(headless.filter_map(|(key, _)| self.long_names.get(key.bytes)));
        names.into_iter().try_for_each(|name| writes.events.push(LONG_NAME_EVENT, &[name]))
    }
}

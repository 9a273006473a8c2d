//! Deletes every database's keys, and keeps the system tables and those of `ONCE`.
//!
//! The store can only delete everything, so what is kept is written again in the same record. The tables
//! of `ONCE` may be too large for that. Each database then moves to an empty space instead, and the
//! primary deletes the old keys in the background.

use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_view::{
    ByName, Database, Direction, Interrupted, ONCE_IN_USE, OnceTable, SYSTEM_TABLES, View,
};

use super::import;
use crate::failure::Outcome;

/// The most of `ONCE`'s tables that is written again. A nearly full disk must have room for it.
const MAX_ONCE_BYTES: usize = 256 << 10;

pub(super) fn delete_all_keys(view: &mut dyn View) -> Outcome {
    let (mut kept, mut uses_once, mut once_bytes) = (Kept::default(), false, 0);
    for table in SYSTEM_TABLES {
        uses_once |= kept.copy(view, table, usize::MAX)? > 0 && table == ONCE_IN_USE;
    }
    for table in OnceTable::all().take_while(|_| uses_once) {
        once_bytes += kept.copy(view, table.key(), MAX_ONCE_BYTES - once_bytes)?;
        if once_bytes > MAX_ONCE_BYTES {
            return move_every_database(view);
        }
    }
    view.clear_all();
    kept.members.iter().for_each(|[table, field, value]| view.put(table, field, value));
    Ok(())
}

fn move_every_database(view: &mut dyn View) -> Outcome {
    import::delete_marks(view)?;
    let (totals, mut catalog) = (view.space_totals()?, view.catalog()?.clone());
    for database in Database::all() {
        if totals.contains_key(&catalog.space(database)) {
            catalog.assign(database, catalog.spare_space(database, |it| totals.contains_key(&it)));
        }
    }
    Ok(view.set_catalog(catalog)?)
}

/// Copies of members, each as its key, field and value.
#[derive(Default)]
struct Kept {
    members: Vec<[Vec<u8>; 3]>,
    charge: Charge,
}

impl Kept {
    /// Adds a table's members, and returns their size. It stops once that is over `max_bytes`.
    fn copy(
        &mut self,
        view: &mut dyn View,
        table: &[u8],
        max_bytes: usize,
    ) -> Result<usize, Interrupted> {
        let mut bytes = 0;
        view.declare_name(table)?;
        view.scan(table, (Unbounded, Unbounded), Direction::Forward, &mut |field, value| {
            bytes += field.len() + value.len();
            if bytes > max_bytes || self.charge.add(field.len() + value.len()).is_err() {
                return ControlFlow::Break(());
            }
            self.members.push([table, field, value].map(<[u8]>::to_vec));
            ControlFlow::Continue(())
        })?;
        Ok(bytes)
    }
}

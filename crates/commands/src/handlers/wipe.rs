//! Deletes every database's keys, and keeps the system tables and those of `ONCE`.
//!
//! The store can only delete everything, so what is kept is written again in the same record. The tables
//! of `ONCE` may be too large for that. Each database then moves to an empty space instead, and the
//! primary deletes the old keys in the background.
//!
//! A full disk may have no room for those deletions. So there it deletes everything after all, and keeps
//! only each client's [head](OnceHead). That is enough to refuse every number that may have been used.

use std::ops::Bound::{self, Excluded, Unbounded};
use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_view::{
    ByName, Database, Direction, Interrupted, ONCE_IN_USE, OnceHead, OnceTable, SYSTEM_TABLES, View,
};

use super::import;
use crate::context::Context;
use crate::failure::Outcome;

/// The most of `ONCE`'s tables that is written again. A nearly full disk must have room for it.
const MAX_ONCE_BYTES: usize = 256 << 10;
/// The same for the heads alone, which take about 40 bytes each.
const MAX_HEAD_BYTES: usize = 2 << 20;

pub(super) fn delete_all_keys(view: &mut dyn View, context: &Context) -> Outcome {
    let (mut kept, mut once, mut uses_once) = (Kept::default(), Some(Kept::default()), false);
    for table in SYSTEM_TABLES {
        uses_once |= kept.copy(view, table, Unbounded, usize::MAX)? > 0 && table == ONCE_IN_USE;
    }
    if uses_once {
        once = Kept::of_once(view, Unbounded, MAX_ONCE_BYTES)?;
    }
    if once.is_none() && context.is_disk_full {
        once = Kept::of_once(view, Excluded(&[OnceHead::KIND + 1]), MAX_HEAD_BYTES)?;
        let heads = once.iter_mut().flat_map(|once| &mut once.members);
        heads.for_each(|[.., value]| *value = OnceHead::trim(value));
    }
    let Some(once) = once else { return move_every_database(view) };
    view.clear_all();
    for [table, field, value] in kept.members.iter().chain(&once.members) {
        view.put(table, field, value);
    }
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
    /// The members before `end` of all of `ONCE`'s tables, unless they take over `max_bytes`.
    fn of_once(
        view: &mut dyn View,
        end: Bound<&[u8]>,
        max_bytes: usize,
    ) -> Result<Option<Self>, Interrupted> {
        let (mut kept, mut bytes) = (Self::default(), 0);
        for table in OnceTable::all() {
            bytes += kept.copy(view, table.key(), end, max_bytes - bytes)?;
            if bytes > max_bytes {
                return Ok(None);
            }
        }
        Ok(Some(kept))
    }

    /// Adds a table's members before `end`, and returns their size. It stops once that is over `max_bytes`.
    fn copy(
        &mut self,
        view: &mut dyn View,
        table: &[u8],
        end: Bound<&[u8]>,
        max_bytes: usize,
    ) -> Result<usize, Interrupted> {
        let mut bytes = 0;
        view.declare_name(table)?;
        view.scan(table, (Unbounded, end), Direction::Forward, &mut |field, value| {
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

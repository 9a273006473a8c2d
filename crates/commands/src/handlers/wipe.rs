//! Deletes every database's keys, and keeps the system tables and those of `ONCE`.
//!
//! The store can only delete everything, so what is kept is written again in the same record. The tables
//! of `ONCE` may be too large for that. Each database then moves to an empty space instead, and the
//! primary deletes the old keys in the background.
//!
//! Those deletions take room before they give any, so on a nearly full disk much more is written again.
//! If another program has also taken the reserve, those of a large store may have no room at all. Then, and only if the
//! tables have none either, it keeps just each client's [head](OnceHead). That is enough to refuse every
//! number that may have been used.

use std::borrow::Cow;
use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_view::{
    ByName, Database, Direction, Interrupted, ONCE_IN_USE, OnceHead, OnceTable, SYSTEM_TABLES, View,
};

use super::import;
use crate::context::{Context, FullDisk};
use crate::failure::Outcome;

/// The most of `ONCE`'s tables that is written again while the disks have room. All writers wait for that.
const MAX_ONCE_BYTES: usize = 256 << 10;
/// The same on a nearly full disk, where the log's share of the reserve has to hold it twice: in the
/// log and in the store. A head takes about 30 bytes.
const MAX_ONCE_BYTES_IF_FULL: usize = 5 << 20;
/// And once that share is so nearly used up that no deletion is taken.
const MAX_ONCE_BYTES_AT_LAST: usize = 2 << 20;
/// With less room for deletions than this, the reserve is not whole.
const LEAST_ROOM_TO_DELETE: u32 = 1 << 20;
/// The log's share of it still holds the names in one partition of so many keys, which is what a merge needs.
const MOST_KEYS_WITHOUT_RESERVE: i64 = 2_000_000;

pub(super) fn delete_all_keys(view: &mut dyn View, context: &Context) -> Outcome {
    let (mut kept, mut uses_once) = (Kept::default(), false);
    for table in SYSTEM_TABLES {
        uses_once |= kept.copy(view, table, Keep::All, usize::MAX)? > 0 && table == ONCE_IN_USE;
    }
    let once = match context.full_disk {
        _ if !uses_once => Some(Kept::default()),
        None => Kept::of_once(view, Keep::All, MAX_ONCE_BYTES)?,
        Some(disk) => once_on_full_disk(view, disk)?,
    };
    let Some(once) = once else { return move_every_database(view) };
    view.clear_all();
    for [table, field, value] in kept.members.iter().chain(&once.members) {
        view.put(table, field, value);
    }
    Ok(())
}

fn once_on_full_disk(view: &mut dyn View, disk: FullDisk) -> Result<Option<Kept>, Interrupted> {
    let max_bytes =
        if disk.room_bytes > 1 { MAX_ONCE_BYTES_IF_FULL } else { MAX_ONCE_BYTES_AT_LAST };
    match Kept::of_once(view, Keep::All, max_bytes)? {
        None if disk.room_bytes < LEAST_ROOM_TO_DELETE => {
            let heads =
                Kept::of_once(view, Keep::Heads { idle_before: disk.once_idle_before }, max_bytes)?;
            let can_wait = disk.room_bytes > 1 && view.totals().keys <= MOST_KEYS_WITHOUT_RESERVE;
            Ok(heads.filter(|heads| !(heads.drops_replies && can_wait)))
        }
        whole => Ok(whole),
    }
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

/// Which of a table's members are written again.
#[derive(Clone, Copy)]
enum Keep {
    All,
    /// The [trimmed](OnceHead::trim) heads of the clients that are not [idle](OnceHead::is_idle).
    Heads {
        idle_before: u64,
    },
}

/// Copies of members, each as its key, field and value.
#[derive(Default)]
struct Kept {
    members: Vec<[Vec<u8>; 3]>,
    charge: Charge,
    /// Some reply that is still remembered is not among them.
    drops_replies: bool,
}

impl Kept {
    /// Members of all of `ONCE`'s tables, unless they take over `max_bytes`.
    fn of_once(
        view: &mut dyn View,
        keep: Keep,
        max_bytes: usize,
    ) -> Result<Option<Self>, Interrupted> {
        let (mut kept, mut bytes) = (Self::default(), 0);
        for table in OnceTable::all() {
            bytes += kept.copy(view, table.key(), keep, max_bytes - bytes)?;
            if bytes > max_bytes {
                return Ok(None);
            }
        }
        Ok(Some(kept))
    }

    /// Adds a table's members, and returns their size. It stops once that is over `max_bytes`.
    fn copy(
        &mut self,
        view: &mut dyn View,
        table: &[u8],
        keep: Keep,
        max_bytes: usize,
    ) -> Result<usize, Interrupted> {
        let mut bytes = 0;
        view.declare_name(table)?;
        view.scan(table, (Unbounded, Unbounded), Direction::Forward, &mut |field, value| {
            let value = match keep {
                Keep::All => Cow::Borrowed(value),
                Keep::Heads { .. } if field[0] > OnceHead::KIND => {
                    self.drops_replies = true;
                    return ControlFlow::Break(());
                }
                Keep::Heads { idle_before }
                    if OnceHead::take(&mut { value }).is_idle(idle_before) =>
                {
                    return ControlFlow::Continue(());
                }
                Keep::Heads { .. } => OnceHead::trim(value).into(),
            };
            bytes += field.len() + value.len();
            if bytes > max_bytes || self.charge.add(field.len() + value.len()).is_err() {
                return ControlFlow::Break(());
            }
            self.members.push([table.to_vec(), field.to_vec(), value.into_owned()]);
            ControlFlow::Continue(())
        })?;
        Ok(bytes)
    }
}

//! Deletes every database's keys, and keeps the system tables and those of `ONCE`.
//!
//! The store can only delete everything, so what is kept is written again in the same record. The tables
//! of `ONCE` may be too large for that. Each database then moves to an empty space instead, and the
//! primary deletes the old keys in the background.
//!
//! Those deletions take room before they give any, so on a nearly full disk much more is written again.
//! If another program has also taken the reserve, they may turn out to have no room at all. The primary then
//! [finishes](finish_flush) the flush. Only if the tables have no room either, it keeps just each client's
//! [head](OnceHead). That is enough to refuse every number that may have been used.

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
/// The same on a nearly full disk whose reserve is whole. Without that, only the room is the limit.
const MAX_ONCE_BYTES_IF_FULL: usize = 5 << 20;
/// About what the log adds to each member.
const FRAMING_BYTES: usize = 4;
/// With less room for deletions than this, the reserve is not whole.
const LEAST_ROOM_TO_DELETE: u32 = 1 << 20;

pub(super) fn delete_all_keys(view: &mut dyn View, context: &Context) -> Outcome {
    // With no keys and no room to delete, nothing but the replies can give any back.
    let may_forget =
        context.full_disk.is_some_and(|it| it.room_bytes <= 1 && view.totals().keys == 0);
    if wipe(view, context.full_disk, may_forget)? { Ok(()) } else { move_every_database(view) }
}

/// Deletes at once the keys that flushes have left to the background, which has found no room for that.
/// False if a database has keys, or what must be kept does not fit either. Unless it `may_forget`, that
/// is every saved reply.
pub fn finish_flush(
    view: &mut dyn View,
    disk: FullDisk,
    may_forget: bool,
) -> Result<bool, Interrupted> {
    let (totals, catalog) = (view.space_totals()?, view.catalog()?);
    let is_all_flushed = totals.keys().all(|space| catalog.database_of(*space).is_none());
    Ok(is_all_flushed && !totals.is_empty() && wipe(view, Some(disk), may_forget)?)
}

/// False if there is too much to write again. It has then written nothing.
fn wipe(
    view: &mut dyn View,
    full_disk: Option<FullDisk>,
    may_forget: bool,
) -> Result<bool, Interrupted> {
    let (mut kept, mut bytes, mut uses_once) = (Kept::default(), 0, false);
    for table in SYSTEM_TABLES {
        let its_bytes = kept.copy(view, table, Keep::All, usize::MAX)?;
        uses_once |= its_bytes > 0 && table == ONCE_IN_USE;
        bytes += its_bytes;
    }
    let room = full_disk.map_or(usize::MAX, |disk| disk.wipe_bytes.max(disk.room_bytes) as usize);
    let Some(room) = room.checked_sub(bytes) else { return Ok(false) };
    let once = match full_disk {
        _ if !uses_once => Some(Kept::default()),
        None => Kept::of_once(view, Keep::All, MAX_ONCE_BYTES)?,
        // Flush after flush would use up the room, and free nothing.
        Some(_) if !may_forget && view.totals().keys == 0 => {
            Kept::of_once(view, Keep::All, MAX_ONCE_BYTES.min(room))?
        }
        Some(disk) => {
            once_on_full_disk(view, disk, room)?.filter(|it| may_forget || !it.drops_replies)
        }
    };
    let Some(once) = once else { return Ok(false) };
    view.clear_all();
    for [table, field, value] in kept.members.iter().chain(&once.members) {
        view.put(table, field, value);
    }
    Ok(true)
}

fn once_on_full_disk(
    view: &mut dyn View,
    disk: FullDisk,
    room: usize,
) -> Result<Option<Kept>, Interrupted> {
    let has_reserve = disk.room_bytes >= LEAST_ROOM_TO_DELETE;
    let max_bytes = if has_reserve { room.min(MAX_ONCE_BYTES_IF_FULL) } else { room };
    match Kept::of_once(view, Keep::All, max_bytes)? {
        None if !has_reserve => {
            Kept::of_once(view, Keep::Heads { idle_before: disk.once_idle_before }, max_bytes)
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
            bytes += field.len() + value.len() + FRAMING_BYTES;
            if bytes > max_bytes || self.charge.add(field.len() + value.len()).is_err() {
                return ControlFlow::Break(());
            }
            self.members.push([table.to_vec(), field.to_vec(), value.into_owned()]);
            ControlFlow::Continue(())
        })?;
        Ok(bytes)
    }
}

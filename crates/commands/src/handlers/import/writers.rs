//! Who else has written since an import *claimed* the cluster.
//!
//! A claim starts a *watch*, which lies in the catalog, so every write sees it at no cost. While an import's
//! hold is in force, the keys that clients write are listed. A database's list is given up when it is full, or at
//! a flush or a swap. A change of a library ends the watch, and so does any write while no hold is in force.
//!
//! So an import can learn exactly what others have written, or else that this is unknown. It may flush the
//! cluster only as the *sole writer*: it claimed an empty cluster, and nobody else has written since.

use std::ops::Bound::{Excluded, Unbounded};
use std::ops::ControlFlow;

use abreast_resp::{Aggregate, Reply};
use abreast_view::{Abort, ByName, Database, Direction, Interrupted, View};

use super::holds::{ImportHolds, is_another_under_way};
use super::{NOTES, WRITTEN_KEYS, check_sizes};
use crate::failure::{Outcome, SYNTAX};
use crate::handlers::answer;
use crate::request::Args;

/// The list's fields are a database's number and a key's name. After them, this and a database's number has
/// the size of its names, or else one of the next two.
const LIST_SIZE: &[u8] = &[u8::MAX];
const FULL: u64 = u64::MAX - 1;
const FLUSHED: u64 = u64::MAX;
/// The list has this field if several imports have been under way during the watch.
const SHARED: &[u8] = &[u8::MAX, u8::MAX];
const MAX_LIST_BYTES: u64 = 1 << 20;
pub(super) const MAX_LISTED_NAME_BYTES: usize = 512;

/// The halves of the catalog's `sole_writer`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Watch {
    /// Tells it from earlier ones.
    id: u32,
    /// The import that has made every write since its claim: see [`Tags`]. Or else [`SEVERAL`].
    writer: u32,
}

const SEVERAL: u32 = 0;

/// What stands for an import as a watch's writer.
struct Tags {
    /// It claimed an empty cluster.
    sole: u32,
    /// It claimed one that had keys.
    alone: u32,
}

impl Tags {
    fn of(args: &Args) -> Self {
        let sole = (args.context().secret.hash_key(args[2]) as u32).max(2);
        Self { sole, alone: sole ^ 1 }
    }
}

impl Watch {
    fn read(view: &mut dyn View) -> Result<Option<Self>, Interrupted> {
        Ok(view.catalog()?.sole_writer.map(|it| Self { id: (it >> 32) as u32, writer: it as u32 }))
    }

    fn write(view: &mut dyn View, watch: Option<Self>) -> Result<(), Interrupted> {
        if Self::read(view)? == watch {
            return Ok(());
        }
        let mut catalog = view.catalog()?.clone();
        catalog.sole_writer = watch.map(|it| u64::from(it.id) << 32 | u64::from(it.writer));
        view.set_catalog(catalog)
    }

    /// Ends its writer's time alone, and notes which watch that one is in.
    fn share(self, view: &mut dyn View) -> Result<(), Interrupted> {
        if self.writer != SEVERAL {
            view.declare_name(&NOTES)?;
            view.put(&NOTES, &claim_field(self.writer), &self.id.to_le_bytes());
        }
        Self::write(view, Some(Self { writer: SEVERAL, ..self }))
    }
}

/// The field of that note, which is the same for both of an import's [`Tags`].
fn claim_field(tag: u32) -> [u8; 4] {
    (tag | 1).to_le_bytes()
}

fn list_size(view: &mut dyn View, database: Database) -> Result<u64, Interrupted> {
    let mut stored = Vec::new();
    view.get(&WRITTEN_KEYS, &[LIST_SIZE[0], database.number()], &mut stored)?;
    Ok(stored.try_into().map_or(0, u64::from_le_bytes))
}

fn set_list_size(view: &mut dyn View, database: Database, size: u64) {
    view.put(&WRITTEN_KEYS, &[LIST_SIZE[0], database.number()], &size.to_le_bytes());
}

/// Notes that an ordinary client has written, and says whether that is to be listed.
fn note_client(view: &mut dyn View) -> Result<bool, Interrupted> {
    let (Some(watch), now_ms) = (Watch::read(view)?, view.now_ms()) else { return Ok(false) };
    if ImportHolds::at(view, now_ms)? != ImportHolds::InForce {
        return note_unlisted_write(view).and(Ok(false));
    }
    view.declare_name(&WRITTEN_KEYS)?;
    watch.share(view).and(Ok(true))
}

/// Notes that an ordinary client has flushed or swapped these databases.
pub(crate) fn note_written_databases(
    view: &mut dyn View,
    databases: impl Iterator<Item = Database>,
) -> Result<(), Interrupted> {
    if note_client(view)? {
        databases.for_each(|database| set_list_size(view, database, FLUSHED));
    }
    Ok(())
}

pub(super) fn have_others_written(view: &mut dyn View) -> Result<bool, Interrupted> {
    Ok(Watch::read(view)?.is_none_or(|watch| watch.writer == SEVERAL))
}

/// A key's field in the list.
pub(super) fn list_field(database: u8, name: &[u8]) -> Vec<u8> {
    [&[database], name].concat()
}

/// Notes a write that has no list of keys, unless it is an import's.
pub fn note_unlisted_write(view: &mut dyn View) -> Result<(), Interrupted> {
    if view.holds_deadlines() { Ok(()) } else { Watch::write(view, None) }
}

/// Notes that an ordinary client has written a key, which `is_new` if that created it.
pub(crate) fn note_written_key(
    view: &mut dyn View,
    database: Database,
    name: &[u8],
    is_new: bool,
) -> Result<(), Interrupted> {
    if !note_client(view)? {
        return Ok(());
    }
    let (size, field) = (list_size(view, database)?, list_field(database.number(), name));
    let is_short = name.len() <= MAX_LISTED_NAME_BYTES;
    if size >= FULL || (is_short && view.get(&WRITTEN_KEYS, &field, &mut Vec::new())?) {
        return Ok(());
    }
    match size + field.len() as u64 {
        size @ ..=MAX_LIST_BYTES if is_short => {
            set_list_size(view, database, size);
            view.put(&WRITTEN_KEYS, &field, &[is_new.into()]);
        }
        _ => set_list_size(view, database, FULL),
    }
    Ok(())
}

/// Notes a block of the named import.
pub(super) fn note_block(view: &mut dyn View, args: &Args) -> Result<(), Interrupted> {
    let Tags { sole, alone } = Tags::of(args);
    match Watch::read(view)? {
        Some(watch) if watch.writer != sole && watch.writer != alone => watch.share(view),
        _ => Ok(()),
    }
}

/// `IMPORT CLAIM name [REPLACE]` answers whether there are no keys. It joins the watch of the imports that
/// are under way, unless it may replace their keys.
pub(crate) fn claim(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_sizes(args)?;
    let (now_ms, is_shared) = (view.now_ms(), is_another_under_way(view, args[2])?);
    let may_join = match &args[3..] {
        [] => is_shared,
        [word] if word.eq_ignore_ascii_case(b"replace") => false,
        _ => return Err(SYNTAX),
    };
    let id = match Watch::read(view)? {
        Some(watch) if may_join => watch.share(view).and(Ok(watch.id))?,
        _ => {
            view.declare_name(&WRITTEN_KEYS)?;
            view.clear_members(&WRITTEN_KEYS);
            args.context().secret.hash_key(&[args[2], &now_ms.to_le_bytes()].concat()) as u32
        }
    };
    if is_shared {
        view.declare_name(&WRITTEN_KEYS)?;
        view.put(&WRITTEN_KEYS, SHARED, &[1]);
    }
    let (totals, catalog) = (view.space_totals()?, view.catalog()?);
    let is_empty = totals.into_keys().all(|space| catalog.database_of(space).is_none());
    let tags = Tags::of(args);
    Watch::write(view, Some(Watch { id, writer: if is_empty { tags.sole } else { tags.alone } }))?;
    answer(reply, is_empty)
}

/// The catalog is checked again as the block commits, so no write can come between.
pub(crate) fn guard(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    if Watch::read(view)?.is_none_or(|watch| watch.writer != Tags::of(args).sole) {
        return Err(Interrupted::Aborted(Abort::NotSoleWriter).into());
    }
    reply.ok();
    Ok(())
}

/// `IMPORT WRITERS name` answers with `sole`, `alone`, `listed` or `unknown`, and the list. That has each
/// key's database and name, and whether a client created it. Last come a bit for each database whose list is
/// full, and one for each that was flushed or swapped. If another import may have written too, `shared` takes
/// the place of `listed`.
pub(crate) fn writers(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_sizes(args)?;
    let (tags, mut claimed) = (Tags::of(args), Vec::new());
    view.declare_name(&NOTES)?;
    view.declare_name(&WRITTEN_KEYS)?;
    view.get(&NOTES, &claim_field(tags.sole), &mut claimed)?;
    let (mut full, mut flushed) = (0, 0);
    for database in Database::all() {
        let size = list_size(view, database)?;
        full |= i64::from(size == FULL) << database.number();
        flushed |= i64::from(size == FLUSHED) << database.number();
    }
    let is_shared = view.get(&WRITTEN_KEYS, SHARED, &mut Vec::new())?;
    reply.array(4);
    reply.bulk(match Watch::read(view)? {
        Some(watch) if watch.writer == tags.sole => "sole",
        Some(watch) if watch.writer == tags.alone => "alone",
        Some(watch) if claimed == watch.id.to_le_bytes() && is_shared => "shared",
        Some(watch) if claimed == watch.id.to_le_bytes() => "listed",
        _ => "unknown",
    });
    let (array, mut count) = (reply.begin(Aggregate::Array), 0);
    let range = (Unbounded, Excluded(LIST_SIZE));
    view.scan(&WRITTEN_KEYS, range, Direction::Forward, &mut |field, is_new| {
        reply.array(3);
        reply.integer(field[0].into());
        reply.bulk(&field[1..]);
        reply.integer(is_new[0].into());
        count += 1;
        ControlFlow::Continue(())
    })?;
    reply.end(array, count);
    reply.integer(full);
    reply.integer(flushed);
    Ok(())
}

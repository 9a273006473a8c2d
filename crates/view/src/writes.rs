//! How a view is changed.

use crate::{
    Annotation, Catalog, Database, Expiry, FormatLevel, HashedKey, ImportBlock, Interrupted, Space,
    Totals,
};

/// Gathers writes, which the view's later reads see.
///
/// A write that is over the request's memory budget is dropped. Every later read is then
/// interrupted and the view cannot be committed, so no command sees that a write is missing.
pub trait Writes {
    /// Whether it may be written through. A command that only reads asks, before it deletes an expired key.
    fn is_writable(&self) -> bool;

    /// The newest forms that it may write. The log has reached this level, so every member can read them.
    fn level(&self) -> FormatLevel {
        FormatLevel::FIRST
    }

    /// About the size of its writes so far, if they have to fit in one record. A command writes more
    /// than it must, to spare later ones some work, only while this leaves room.
    fn written_bytes(&self) -> usize {
        0
    }

    /// Sets an object to the bytes of `parts`, laid end to end.
    fn write(&mut self, key: HashedKey<'_>, field: &[u8], parts: &[&[u8]]);

    /// Replaces `coded` with a shorter form of a header's `body`, if it knows one, and says whether it did.
    /// That may be written through this view alone.
    fn code_texts(&mut self, _body: &[u8], _coded: &mut Vec<u8>) -> bool {
        false
    }

    /// Deletes an object.
    fn erase(&mut self, key: HashedKey<'_>, field: &[u8]);

    /// Deletes all of a key's members, at a cost that does not depend on their number, and leaves
    /// its header. No scan has to step over them.
    fn erase_members(&mut self, key: HashedKey<'_>);

    /// Adds an [event](abreast_log::Event) to the record, whose payload is `parts` laid end to end.
    /// A view with no log drops it.
    fn log_event(&mut self, _kind: u8, _parts: &[&[u8]]) {}

    /// Whether it has written or deleted a client's key in another space than this.
    fn has_written_outside(&self, _space: Space) -> bool {
        false
    }

    /// Notes something that readers of the log will need, if the view goes on to write.
    fn annotate(&mut self, _annotation: Annotation<'_>) {}

    /// Deletes everything, and sets the totals to zero. Events stay, and the catalog is [emptied](Catalog::emptied).
    fn clear_all(&mut self);

    /// Records that keys, or their deadlines, came or went.
    fn add_to_totals(&mut self, change: Totals);

    /// As [`Self::add_to_totals`], for one key, which may lie outside space 0. If it does,
    /// [`save_counts`](Self::save_counts) must follow before anything is counted or committed.
    fn count_key(&mut self, _key: HashedKey<'_>, change: Totals) {
        self.add_to_totals(change);
    }

    /// Brings the counts of the spaces up to date.
    fn save_counts(&mut self) -> Result<(), Interrupted> {
        Ok(())
    }

    /// The [`Expiry::postponed_ms`] of a key that had the `old` expiry, and is about to be written with
    /// `deadline_ms`. It must be asked whenever the deadline or [`Expiry::has_members`] changes.
    fn postponement(&mut self, _old: Expiry, _deadline_ms: u64) -> u32 {
        0
    }

    /// Records that a key's expiry has changed. Every change must be recorded, the key's deletion
    /// included, since the store deletes the key once the last recorded deadline has passed.
    fn record_expiry(&mut self, key: HashedKey<'_>, old: Option<Expiry>, new: Option<Expiry>);

    /// Replaces the catalog, after it has been read.
    fn set_catalog(&mut self, catalog: Catalog) -> Result<(), Interrupted>;

    /// A [space](Catalog::spare_space) that `FLUSHDB` can move `database` to without stopping other
    /// writers. With None it has declared the whole keyspace, and the caller must go by the totals.
    fn spare_space(&mut self, _database: Database) -> Result<Option<Space>, Interrupted> {
        Ok(None)
    }

    /// Notes whose block it is running, and what the rest of that may do.
    fn set_import_block(&mut self, _block: ImportBlock) {}

    /// What has been [noted](Self::set_import_block), if anything.
    fn import_block(&self) -> Option<ImportBlock> {
        None
    }
}

/// A view that only reads. One handler serves both kinds of view, so this has [`Writes`] too. It is a bug to
/// give it a command that writes, and those calls panic.
pub trait ReadOnly {}

impl<T: ReadOnly> Writes for T {
    fn is_writable(&self) -> bool {
        false
    }

    fn write(&mut self, _: HashedKey<'_>, _: &[u8], _: &[&[u8]]) {
        only_reads()
    }

    fn erase(&mut self, _: HashedKey<'_>, _: &[u8]) {
        only_reads()
    }

    fn erase_members(&mut self, _: HashedKey<'_>) {
        only_reads()
    }

    fn clear_all(&mut self) {
        only_reads()
    }

    fn add_to_totals(&mut self, _: Totals) {
        only_reads()
    }

    fn record_expiry(&mut self, _: HashedKey<'_>, _: Option<Expiry>, _: Option<Expiry>) {
        only_reads()
    }

    fn set_catalog(&mut self, _: Catalog) -> Result<(), Interrupted> {
        only_reads()
    }
}

fn only_reads() -> ! {
    panic!("this view only reads")
}

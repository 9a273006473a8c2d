//! What a command sees of the data: the one interface between `commands` and `store`.
//!
//! Each key holds an ordered map from *fields* to values, all plain bytes. The empty field,
//! [`HEADER`], is special: a key exists exactly when it has one. The other fields are the key's
//! *members*. What the bytes mean is up to the commands.
//!
//! The interface leaves the store free to avoid work: keys arrive [hashed](HashedKey), values are
//! lent where they lie, and a new value is given in parts that the store joins in its own buffer.

mod annotations;
mod author;
mod by_name;
mod catalog;
mod claims;
mod clock;
mod hash;
mod map;
mod notes;
mod once;
pub mod prefetch;

use std::ops::{Bound, ControlFlow};

use abreast_budget::OverBudget;
pub use abreast_log::Totals;
pub use annotations::{Annotation, DATABASE_MAP_EVENT, DatabaseMap, LONG_NAME_EVENT};
pub use author::{Author, author_of, sign};
pub use by_name::ByName;
pub use catalog::{Catalog, Database, SPACE_MARKER, Space, SpaceTotals};
pub use claims::{Claim, Claims, ImportBlock, Owner};
pub use clock::{ClockUse, FORMER_OFFSET, former_offset_ms, note_former_offset};
pub use hash::{HashSecret, HashedKey};
pub use map::MapView;
pub use notes::{Counting, KeyMiss, Lookups, Notes, ReadKey, Reads};
pub use once::{ONCE_IN_USE, OnceHead, OnceTable};

/// The field that says what a key is. It is empty.
// `&[]` has no real address, and glibc's AVX-512 `memcmp` takes over 100 ns to compare with that.
pub const HEADER: &[u8] = b"\0".split_at(0).0;

/// The first byte of a [reserved](is_reserved) key. UTF-8 never uses it.
pub const RESERVED_PREFIX: u8 = 0xff;

/// Whether the store keeps `key` for objects of its own. No command may use such a key.
#[inline]
pub fn is_reserved(key: &[u8]) -> bool {
    matches!(key, [RESERVED_PREFIX, _, _])
}

/// The system table of function libraries.
pub const FUNCTIONS: &[u8] = &[RESERVED_PREFIX, 0x10, 0];
/// The system table of scripts that were loaded by `SCRIPT LOAD`.
pub const SCRIPTS: &[u8] = &[RESERVED_PREFIX, 0x10, 1];
/// The system table of the imports that have asked for expired keys to be kept.
pub const IMPORT_HOLDS: &[u8] = &[RESERVED_PREFIX, 0x10, 0x10];
/// The system table of the libraries that imports have loaded.
pub const IMPORT_LIBRARIES: &[u8] = &[RESERVED_PREFIX, 0x10, 0x11];
/// Reserved keys, numbered from 4,096, whose members are replicated like any others. They have no
/// header, so they are neither listed nor counted. `FLUSHALL` writes them again, so they must be small.
pub const SYSTEM_TABLES: [&[u8]; 5] =
    [FUNCTIONS, SCRIPTS, IMPORT_HOLDS, IMPORT_LIBRARIES, ONCE_IN_USE];

/// All that the store has to know in order to delete a key when it expires, without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// In the log's time.
    pub deadline_ms: u64,
    /// Whether the key may have members as well as a header.
    pub has_members: bool,
    /// How far the deadline has been put off since the key's entry in the expiry index was placed.
    pub postponed_ms: u32,
}

impl Expiry {
    /// For a key whose entry is placed at its deadline.
    pub fn new(deadline_ms: u64, has_members: bool) -> Self {
        Self { deadline_ms, has_members, postponed_ms: 0 }
    }

    /// The deadline that the key had when its entry was placed.
    #[inline]
    pub fn indexed_ms(self) -> u64 {
        self.deadline_ms - u64::from(self.postponed_ms)
    }
}

/// Why a view cannot go on. The command is abandoned and whatever it wrote is dropped. The reason
/// tells the caller whether to run it again, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interrupted {
    /// It would have to wait for the disk, on a thread that must not. The view knows for what.
    WouldBlock,
    /// It is too much work for a thread that has other clients.
    TooMuchWork,
    /// A checkpoint has overwritten what its snapshot needs.
    SnapshotTooOld,
    /// It lost a race, for a lock or with a key's deadline, that another attempt may win.
    Retry,
    /// A slow transaction has locked one of its keys, and this thread must not wait for that.
    Locked,
    /// It was refused memory, and [`abreast_budget::check`] says why.
    OverBudget,
    /// A script that was run as a read has come to a write.
    MustWrite,
    /// A script or an import's block was ended, and is not to be run again.
    Aborted(Abort),
    /// The store or the log has closed, or failed.
    Closed,
}

/// Why a script or a block was ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Abort {
    /// By `SCRIPT KILL` or `FUNCTION KILL`.
    Killed,
    /// The client of a blocking pop has closed its connection.
    ClientGone,
    /// It is a library that took too long to register its functions.
    LoadTimeout,
    /// It has asked for the time, which has come into doubt since it began.
    TimeUnknown,
    /// It is an import's block, and not the next one.
    OutOfTurn,
    /// It is an import's block, and would delete or move what others have written.
    NotSoleWriter,
    /// It is an import's block, and expired keys that it may need have been deleted.
    HoldBroken,
    /// It is an import's block, and would use somebody else's key.
    KeyExists,
    /// It is an import's block, and it is not known which keys are that import's.
    NoClaim,
}

impl From<OverBudget> for Interrupted {
    fn from(_: OverBudget) -> Self {
        Self::OverBudget
    }
}

/// Which end of a range a scan starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Lowest field first.
    Forward,
    /// Highest field first.
    Backward,
}

/// A range of fields, lower bound first. It is empty if the bounds are the wrong way round.
pub type FieldRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// Is lent a value. The value may be under a lock, so it should be quick, and must not block.
pub type Borrower<'a> = dyn FnMut(&[u8]) + 'a;

/// Is given each field and value that a scan finds, and says whether to go on.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

const READ_ONLY: &str = "this view only reads";

/// The data at one position of the log, and the writes made through this view on top of it.
///
/// A view that can write holds locks on the keys that its commands declared, and may touch no
/// others. [`keys`](Self::keys), [`totals`](Self::totals) and [`clear_all`](Self::clear_all)
/// need the whole keyspace to have been declared.
///
/// A write that is over the request's memory budget is dropped. Every later read is then
/// interrupted and the view cannot be committed, so no command sees that a write is missing.
pub trait View {
    /// What members are hashed with. It is the same on every node, and never changes.
    fn hash_secret(&self) -> &HashSecret;

    /// What its commands have noted so far. A view that serves no request keeps nothing.
    fn notes(&mut self) -> Option<&mut Notes> {
        None
    }

    /// A time that has come, in milliseconds. It is no earlier than the log's time, and stands still
    /// for the life of the view.
    fn now_ms(&self) -> u64;

    /// The time that times to live count from. It is later than that while it is not known which of
    /// the two is right, so that no key ends early.
    fn count_from_ms(&self) -> u64 {
        self.now_ms()
    }

    /// What to add to a time since 1970 to get the log's time. It is usually 0.
    fn clock_offset_ms(&self) -> u64;

    /// Notes a use that takes a trusted clock. Whatever tells, stores or compares the time must call
    /// this, so that its request is held or refused while the time is in doubt.
    fn require_clock(&mut self, _used: ClockUse) {}

    /// Whether the log has reached `deadline_ms`. Judge a key's expiry only by this: a transaction
    /// notes the answer, and is run again if it is no longer true when it takes its position.
    fn has_passed(&mut self, deadline_ms: u64) -> bool;

    /// The time that [`has_passed`](Self::has_passed) goes by, for a [`Borrower`], which cannot call that.
    fn expiry_time_ms(&self) -> u64 {
        self.now_ms()
    }

    /// From now on it takes no deadline to have passed, as a Redis replica does for its master's
    /// commands. Only a transaction does so.
    fn hold_deadlines(&mut self) {}

    /// Whether it [does](Self::hold_deadlines), and so is running an import's block.
    fn holds_deadlines(&self) -> bool {
        false
    }

    /// Notes whose block it is running, and what the rest of that may do.
    fn set_import_block(&mut self, _block: ImportBlock) {}

    /// What has been [noted](Self::set_import_block), if anything.
    fn import_block(&self) -> Option<ImportBlock> {
        None
    }

    /// Whether it may lack recent writes. Such a view is checked for them before it commits.
    fn is_provisional(&self) -> bool {
        false
    }

    /// Lends an object's value to `take`, if there is one, and says whether there is. It may be
    /// interrupted even after it has lent the value.
    fn read(
        &mut self,
        key: HashedKey<'_>,
        field: &[u8],
        take: &mut Borrower<'_>,
    ) -> Result<bool, Interrupted>;

    /// Reads an object without declaring its key. A transaction sees the newest version, which may be
    /// replaced before it commits. So many can read one object without waiting for each other.
    fn peek(
        &mut self,
        key: &[u8],
        field: &[u8],
        take: &mut Borrower<'_>,
    ) -> Result<bool, Interrupted> {
        self.read(HashedKey::new(self.hash_secret(), key), field, take)
    }

    /// Visits the members of `key` within `range`, in order. The header is not a member.
    fn read_members(
        &mut self,
        key: HashedKey<'_>,
        range: FieldRange<'_>,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Interrupted>;

    /// Adds about `count` keys that have a header to `keys`, from `cursor` on, and returns the
    /// next cursor, or 0 at the end. Keys are spread evenly over all of `u64`, so any number is a
    /// cursor, and it means the same on every node. Only its top half counts: the bottom half of one
    /// that is returned is zero.
    fn keys(
        &mut self,
        cursor: u64,
        count: usize,
        keys: &mut Vec<Vec<u8>>,
    ) -> Result<u64, Interrupted>;

    /// The counts that [`add_to_totals`](Self::add_to_totals) keeps.
    fn totals(&self) -> Totals;

    /// Where each database's keys are. It needs no key to have been declared, and no other
    /// client's write changes it during the life of the view.
    fn catalog(&mut self) -> Result<&Catalog, Interrupted> {
        Ok(&Catalog::INITIAL)
    }

    /// Replaces the catalog, after it has been read.
    fn set_catalog(&mut self, _catalog: Catalog) -> Result<(), Interrupted> {
        panic!("this view cannot change the catalog")
    }

    /// A [space](Catalog::spare_space) that `FLUSHDB` can move `database` to without stopping other
    /// writers. With None it has declared the whole keyspace, and the caller must go by the totals.
    fn spare_space(&mut self, _database: Database) -> Result<Option<Space>, Interrupted> {
        Ok(None)
    }

    /// The [`totals`](Self::totals), divided among the spaces.
    fn space_totals(&mut self) -> Result<SpaceTotals, Interrupted> {
        Ok([(Space::ZERO, self.totals())].into())
    }

    /// Moves a cursor for [`keys`](Self::keys) past keys that are known to be in none of `spaces`,
    /// which are in order. None if that is all of the rest.
    fn skip_to_spaces(
        &mut self,
        _spaces: &[Space],
        cursor: u64,
    ) -> Result<Option<u64>, Interrupted> {
        Ok(Some(cursor))
    }

    /// Lets it touch a key that was not declared beforehand.
    fn declare(&mut self, _key: HashedKey<'_>) -> Result<(), Interrupted> {
        Ok(())
    }

    /// Whether the methods below may be called. By default a view only reads, and they panic.
    fn is_writable(&self) -> bool {
        false
    }

    /// About the size of its writes so far, if they have to fit in one record. A command writes more
    /// than it must, to spare later ones some work, only while this leaves room.
    fn written_bytes(&self) -> usize {
        0
    }

    /// Sets an object to the bytes of `parts`, laid end to end.
    fn write(&mut self, _key: HashedKey<'_>, _field: &[u8], _parts: &[&[u8]]) {
        panic!("{READ_ONLY}")
    }

    /// Deletes an object.
    fn erase(&mut self, _key: HashedKey<'_>, _field: &[u8]) {
        panic!("{READ_ONLY}")
    }

    /// Deletes all of a key's members, at a cost that does not depend on their number, and leaves
    /// its header. No scan has to step over them.
    fn erase_members(&mut self, _key: HashedKey<'_>) {
        panic!("{READ_ONLY}")
    }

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
    fn clear_all(&mut self) {
        panic!("{READ_ONLY}")
    }

    /// Records that keys, or their deadlines, came or went.
    fn add_to_totals(&mut self, _change: Totals) {
        panic!("{READ_ONLY}")
    }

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
    fn record_expiry(&mut self, _key: HashedKey<'_>, _old: Option<Expiry>, _new: Option<Expiry>) {
        panic!("{READ_ONLY}")
    }
}

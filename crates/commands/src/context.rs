//! On whose behalf a request runs, and where.

use abreast_resp::parse_integer;
use abreast_view::{Author, Database, HashSecret, Interrupted, Notes, Space, View};

use crate::blocking::Attempt;
use crate::events::Audience;
use crate::flags::Permission;
use crate::layout::Key;

pub(crate) const NO_SUCH_DATABASE: &str = "ERR DB index is out of range";

/// The database that an argument of `SELECT`, `MOVE` or `COPY` names, or else Redis's error.
pub fn parse_database(word: &[u8]) -> Result<Database, &'static str> {
    let number = parse_integer(word).ok_or("ERR value is not an integer or out of range")?;
    if i32::try_from(number).is_err() {
        return Err("ERR value is out of range, value must between -2147483648 and 2147483647");
    }
    Database::new(number).ok_or(NO_SUCH_DATABASE)
}

/// A request of a client that caches what it reads.
#[derive(Clone, Copy, Debug)]
pub struct Tracked {
    /// Who that is.
    pub client: Author,
    /// Each key that it uses is [noted](abreast_view::Reads).
    pub notes_reads: bool,
    /// Its record is [signed](abreast_view::sign).
    pub signs_writes: bool,
}

/// How a scan starts again, the least first. The larger its page, the likelier it is to be the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ScanRestart {
    /// With a page that a script can `unpack`.
    SmallPage,
    /// With a page that has all of most databases.
    LargePage,
}

/// What a flush has to know while a disk is nearly full.
#[derive(Clone, Copy, Debug)]
pub struct FullDisk {
    /// How many bytes of deletions the log has room for at a time.
    pub room_bytes: u32,
    /// How many it has for a record that deletes everything.
    pub wipe_bytes: u32,
    /// Which clients of `ONCE` [are idle](abreast_view::OnceHead::is_idle). There may have been no room
    /// to delete them.
    pub once_idle_before: u64,
}

/// What a request knows besides its words. It reaches jobs and handlers inside
/// [`Args`](crate::Args), so a new field, such as a retry token, changes no signature.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// What its keys are hashed with. It must be the view's.
    pub secret: HashSecret,
    /// The database that it has selected.
    pub database: Database,
    /// Where that database's keys are. For a handler it is exact. Before that it is a guess, good for
    /// locking and prefetching, which [`Command::run`](crate::Command::run) corrects.
    pub space: Space,
    /// What its user may do.
    pub permission: Permission,
    /// Whether a blocking command may wait, and whether it has.
    pub attempt: Attempt,
    /// What client tracking needs of it, if its client has that on.
    pub tracked: Option<Tracked>,
    /// If the disks are so full that only deletions are taken.
    pub full_disk: Option<FullDisk>,
    /// What `SCAN` does with a cursor that lacks its space's mark.
    pub scan_restart: ScanRestart,
    /// Whether this process has seen its database move. If not, a cursor that seems to keep a place from
    /// before a move may be one of version 0.3.
    pub has_seen_move: bool,
    /// The node's other clients. None outside a node.
    pub audience: Option<&'static dyn Audience>,
}

impl Context {
    /// For tests and benchmarks: an administrator in database 0, with no secret.
    pub const PUBLIC: Self = Self {
        secret: HashSecret::PUBLIC,
        database: Database::ZERO,
        space: Space::ZERO,
        permission: Permission::Admin,
        attempt: Attempt::Only,
        tracked: None,
        full_disk: None,
        scan_restart: ScanRestart::LargePage,
        has_seen_move: false,
        audience: None,
    };

    /// Tells client tracking of a key that a command is about to read, or `writes`, if its client wants that.
    #[inline]
    pub fn note_use(&self, notes: Option<&mut Notes>, key: &Key<'_>, writes: bool) {
        if let Some(notes) = notes.filter(|_| self.tracked.is_some_and(|it| it.notes_reads)) {
            notes.reads().add(key.name(), key.hashed(), writes);
        }
    }

    /// The same in another database, with the space that `view` has for it.
    pub fn select(&self, view: &mut dyn View, database: Database) -> Result<Self, Interrupted> {
        Ok(Self { database, space: view.catalog()?.space(database), ..*self })
    }
}

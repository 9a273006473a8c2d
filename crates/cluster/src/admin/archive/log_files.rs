//! The files of an archive's log, in its folder `log/`.
//!
//! A *segment* is named for its first position, and ends where the next begins. It holds *groups*: a
//! size in four bytes, batches exactly as the cluster logged them, and zeros up to a whole block.
//! So no append touches a block that an earlier one has synced.
//!
//! `state.json` says where the log ends, and is replaced only once all up to there is durable. So
//! whatever is wrong before that end is damage, and whatever lies beyond it is ignored.
//!
//! A file in a bucket cannot grow, so there each commit has one segment of its own. A follower that has been
//! replaced can then do no harm, however late its requests come. Its segment has the name that its successor
//! chooses too, and only one is created. And its state is refused, since the successor's first act is to rewrite that.
//!
//! The state also has the format level, the cluster's id, the time up to which the log has every
//! acknowledged write, and the members' addresses. If only it is damaged, `restore --until POSITION` goes
//! by the batches' own checksums. The log may begin before the copy's position.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use abreast_log::{Mark, Position};
use abreast_vfs::{BLOCK, Vfs};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::BackupError;
use super::coverage::TimeOfDay;
use crate::Error;
use crate::data_dir::{format, write_json};

pub(super) const LOG_DIR: &str = "log";
pub(super) const STATE: &str = "state.json";
pub(super) const GROUP_HEADER_SIZE: usize = size_of::<u32>();
/// The first format level whose archives have a log.
const FIRST_FORMAT: u32 = 8;

/// What `state.json` holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LogState {
    /// A format level at least as new as any record's.
    pub(super) format: u32,
    /// The id of the cluster that is followed.
    pub(super) cluster: u64,
    pub(super) end: Mark,
    /// The log has every write that had been acknowledged by then.
    pub(super) complete_at: TimeOfDay,
    /// The members' client addresses, for a follower that starts while its own node is down.
    pub(super) addresses: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Checksummed {
    #[serde(flatten)]
    state: LogState,
    checksum: u64,
    /// A bucket tells one version of a file from another only by its bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    nonce: Option<u64>,
}

impl LogState {
    /// The state of the log in the archive `dir`, if it has a log.
    pub(super) fn read(vfs: &Arc<dyn Vfs>, dir: &Path) -> Result<Option<Self>, BackupError> {
        let damaged = |what| BackupError::Damaged(format!("{LOG_DIR}/{STATE} {what}"));
        // The state is written before the first segment.
        let has_segments = !segments(vfs, dir)?.is_empty();
        let json = match vfs.read_uncached(&dir.join(LOG_DIR).join(STATE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return if has_segments { Err(damaged("is missing")) } else { Ok(None) };
            }
            json => json?,
        };
        match format::decode(&json, format::since(FIRST_FORMAT), "the backup's log") {
            Ok(Checksummed { state, checksum, .. }) if checksum == state.checksum() => {
                Ok(Some(state))
            }
            Err(error @ Error::NewFormat(_)) => Err(error.into()),
            _ => Err(damaged("fails its checksum")),
        }
    }

    pub(super) fn write(&self, vfs: &Arc<dyn Vfs>, dir: &Path) -> io::Result<()> {
        let nonce = vfs.is_bucket().then(|| vfs.nonce());
        let file = Checksummed { state: self.clone(), checksum: self.checksum(), nonce };
        write_json(vfs, &dir.join(LOG_DIR).join(STATE), &file)
    }

    fn checksum(&self) -> u64 {
        xxh3_64(&serde_json::to_vec(self).expect("it is plain data"))
    }
}

/// The path of a segment within its archive.
pub(super) fn segment_path(first: Position) -> PathBuf {
    Path::new(LOG_DIR).join(format!("{:020}.log", first.0))
}

/// The first position of each segment in the archive `dir`, in order.
pub(super) fn segments(vfs: &Arc<dyn Vfs>, dir: &Path) -> io::Result<Vec<Position>> {
    let dir = dir.join(LOG_DIR);
    let names = if vfs.exists(&dir)? { vfs.list(&dir)? } else { Vec::new() };
    let numbers = names.iter().filter_map(|name| name.strip_suffix(".log"));
    Ok(numbers.filter(|it| it.len() == 20).flat_map(str::parse).map(Position).collect())
}

/// The bytes that a group takes whose batches take `size`.
pub(super) fn group_size(size: usize) -> usize {
    (GROUP_HEADER_SIZE + size).next_multiple_of(BLOCK)
}

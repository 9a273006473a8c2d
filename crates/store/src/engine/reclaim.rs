//! Frees the room of what has been deleted.
//!
//! A deletion is one more entry in a new file, and frees nothing until it is merged with the oldest.
//! RocksDB does that only when much has been written, which a full disk does not allow. So when the
//! disk is short of room, each part that holds deletions is merged whole, one after another.

use std::io;

use crossbeam_channel::Receiver;
use librocksdb_sys as ffi;
use rocksdb::AsRawPtr;

use super::{Engine, FAMILIES, PARTS};

/// How the disk stands, as far as merging for room goes.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    /// Whether room is wanted.
    pub is_short: bool,
    /// The bytes that a merge may take while it runs.
    pub spare: u64,
}

impl Engine {
    /// Goes on until the reports end. Once begun, it visits every part, or the disk would soon be
    /// short again.
    pub(crate) fn keep_reclaiming(&self, reports: &Receiver<Headroom>) {
        while reports.iter().any(|report| report.is_short) {
            for part in 0..PARTS {
                // Other merges need the same room. A report that comes after they end shows it.
                let is_quiet = |_: &_| self.passing_bytes().is_ok_and(|bytes| bytes == 0);
                let (_, Ok(report)) = (reports.iter().find(is_quiet), reports.recv()) else {
                    return;
                };
                self.reclaim(part, report.spare);
            }
        }
    }

    /// A failure shows in [`Self::is_overloaded`], as any merge's does.
    fn reclaim(&self, part: usize, spare: u64) {
        let mut files = self.db.live_files().unwrap_or_default();
        files.retain(|file| file.column_family_name == FAMILIES[part]);
        let bytes: u64 = files.iter().map(|file| file.size as u64).sum();
        if bytes <= spare && files.iter().any(|file| file.num_deletions > 0) {
            self.db.compact_range_cf::<&[u8], &[u8]>(self.family(part), None, None);
        }
    }

    /// Abandons the merge for room that may be under way, and allows no more.
    #[expect(unsafe_code, reason = "the bindings have no safe way to do this")]
    pub(crate) fn stop_reclaiming(&self) {
        // SAFETY: the database is open, and RocksDB allows this call on any thread.
        unsafe { ffi::rocksdb_disable_manual_compaction(self.db.as_raw_ptr()) }
    }

    /// The size of the tables that merges are writing, or have replaced and not yet deleted.
    pub(crate) fn passing_bytes(&self) -> io::Result<u64> {
        let mut all = 0;
        for entry in std::fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|end| end == "sst" || end == "trash") {
                // It may just have gone.
                all += path.metadata().map_or(0, |file| file.len());
            }
        }
        Ok(all.saturating_sub(self.disk_bytes()))
    }
}

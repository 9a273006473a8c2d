//! Tries out this node's disk, for a primary that would hand over to a quicker one.

use std::io;
use std::time::Duration;

use abreast_vfs::{BLOCK, Open};

use crate::clock;
use crate::runtime::shared::Shared;
use crate::wal::sync_times::SyncTimes;

/// Long enough to use up the burst that a throttled disk allows.
const PROBE_TIME: Duration = Duration::from_millis(300);

/// The latency of syncs that follow each other without a break, as a busy primary's do.
pub(crate) fn probe_disk(shared: &Shared) -> io::Result<Duration> {
    let scratch = shared.folder.scratch()?;
    let file = shared.options.storage.vfs.open(&scratch.path().join("probe"), Open::CreateNew)?;
    // Not crash-tested: it only measures the disk.
    let sync = || file.write_all_at(&[0; BLOCK], 0).and_then(|()| file.sync());
    // The first also saves the new file, as the log's syncs need not.
    sync()?;
    let (mut times, deadline) = (SyncTimes::default(), clock::now() + PROBE_TIME);
    loop {
        times.begin(clock::now());
        sync()?;
        let now = clock::now();
        times.end(now);
        if now >= deadline {
            return Ok(times.latency(now).unwrap_or_default());
        }
    }
}

//! Says which of the segments that its [guard](abreast_vfs::Guard) has found deleted or renamed are
//! worth their room, as after a job that rotates `*.log`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use abreast_vfs::{Lost, Vfs, is_no_room};

use super::file::BLOCK;
use super::{Log, Writer, segment_path};
use crate::Position;

impl Log {
    /// Whether a segment has been deleted that a start from the `checkpoint` would need.
    pub fn has_deleted_segment(&self, checkpoint: Position) -> bool {
        !self.deleted_segments(checkpoint).is_empty()
    }

    /// Each has the size of its groups.
    fn deleted_segments(&self, checkpoint: Position) -> Vec<(u64, Lost)> {
        let segments = self.segments.lock();
        let needed = segments.iter().filter(|segment| segment.end.position >= checkpoint);
        let sizes =
            BTreeMap::from_iter(needed.map(|it| (segment_path(&self.dir, it.start), it.size())));
        drop(segments);
        let lost = self.guard.lost(|path| sizes.contains_key(path));
        lost.into_iter().map(|lost| (sizes[&lost.path], lost)).collect()
    }
}

impl Writer {
    /// Writes [those segments](Log::has_deleted_segment) again through `vfs`, and goes on in the copies.
    pub fn put_back_segments(
        &mut self,
        vfs: &Arc<dyn Vfs>,
        checkpoint: Position,
    ) -> io::Result<()> {
        let log = Arc::clone(self.log());
        let _removing = log.removing.lock();
        for (size, lost) in log.deleted_segments(checkpoint) {
            let put_back = || log.guard.put_back_through(vfs, std::slice::from_ref(&lost));
            let Err(error) = put_back() else { continue };
            let size = size.min(lost.size()? / BLOCK as u64 * BLOCK as u64);
            // One with a huge record could take more memory than there is.
            if !is_no_room(&error) || size / 2 > self.segment_bytes || !lost.move_to_memory(size)? {
                return Err(error);
            }
            let is_last = self.with_last(|last| segment_path(&log.dir, last.start) == lost.path);
            // It takes no writes there.
            put_back().inspect_err(|_| self.must_begin_segment |= is_last)?;
        }
        Ok(())
    }
}

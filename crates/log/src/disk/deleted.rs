//! Writes segments again that were deleted or renamed while open, as by a job that rotates `*.log`.
//!
//! Such a file goes on taking writes and syncs, and all of it ends with the process.

use std::io;
use std::sync::Arc;

use abreast_vfs::Vfs;

use super::file::BlockFile;
use super::{Log, Writer, segment_path};
use crate::{Mark, Position};

impl Log {
    /// Whether a segment has been deleted that a start from the `checkpoint` would need.
    pub fn has_deleted_segment(&self, checkpoint: Position) -> bool {
        !self.deleted_segments(checkpoint).is_empty()
    }

    fn deleted_segments(&self, checkpoint: Position) -> Vec<(Mark, Arc<BlockFile>)> {
        let segments = self.segments.lock();
        let needed = segments.iter().filter(|segment| segment.end.position >= checkpoint);
        let mut files = Vec::from_iter(needed.map(|it| (it.start, Arc::clone(&it.file))));
        drop(segments);
        files.retain(|(start, file)| file.has_lost_name(&segment_path(&self.dir, *start)));
        files
    }
}

impl Writer {
    /// Writes [those segments](Log::has_deleted_segment) again through `vfs`, and goes on in the copies.
    pub fn put_back_segments(
        &mut self,
        vfs: &Arc<dyn Vfs>,
        checkpoint: Position,
    ) -> io::Result<()> {
        let log = self.log();
        let _removing = log.removing.lock();
        for (start, deleted) in log.deleted_segments(checkpoint) {
            let path = segment_path(&log.dir, start);
            deleted.put_back(&**vfs, &path)?;
            let copy = BlockFile::open(&*log.vfs, &path)?;
            let mut segments = log.segments.lock();
            let segment = segments.iter_mut().find(|segment| segment.start == start);
            segment.expect("none is added or removed meanwhile").file = copy.into();
        }
        Ok(())
    }
}

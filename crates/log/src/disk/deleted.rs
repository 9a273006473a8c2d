//! Writes segments again that were deleted or renamed while open, as by a job that rotates `*.log`.
//!
//! Such a file goes on taking writes and syncs, and all of it ends with the process. So nothing is risked by
//! keeping it in memory instead, and on a full disk that frees just the room which its copy needs.

use std::io;
use std::sync::Arc;

use abreast_vfs::{Vfs, is_no_room};

use super::file::BlockFile;
use super::{Log, Segment, Writer, segment_path};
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

    /// The caller holds the writer and `removing`.
    fn with_segment<T>(&self, start: Mark, work: impl FnOnce(&mut Segment) -> T) -> T {
        let mut segments = self.segments.lock();
        let segment = segments.iter_mut().find(|segment| segment.start == start);
        work(segment.expect("none is added or removed meanwhile"))
    }

    /// Closing the old one may wait for the disk, so it is not done under the lock.
    fn replace_file(&self, start: Mark, file: Arc<BlockFile>) {
        drop(self.with_segment(start, |segment| std::mem::replace(&mut segment.file, file)));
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
        for (start, mut lost) in log.deleted_segments(checkpoint) {
            let path = segment_path(&log.dir, start);
            if let Err(error) = lost.put_back(&**vfs, &path) {
                let size = log.with_segment(start, |segment| segment.size()).min(lost.size()?);
                // One with a huge record could take more memory than there is.
                if !is_no_room(&error) || !lost.is_deleted() || size / 2 > self.segment_bytes {
                    return Err(error);
                }
                lost = Arc::new(BlockFile::InMemory(lost.read(0, size as usize)?));
                log.replace_file(start, Arc::clone(&lost));
                lost.put_back(&**vfs, &path)?;
            }
            log.replace_file(start, BlockFile::open(&*log.vfs, &path)?.into());
        }
        Ok(())
    }
}

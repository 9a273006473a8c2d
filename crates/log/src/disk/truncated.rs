//! Notices segments that were cut short while open, as by logrotate's `copytruncate`.
//!
//! Their records are gone, and a start would find none that were appended behind the hole. So the log goes
//! on in a new segment, and is whole again once a checkpoint has passed the old one.

use std::io;
use std::sync::Arc;

use super::file::BLOCK;
use super::format::SegmentHeader;
use super::{DiskError, Log, Writer, segment_path};
use crate::Position;

impl Log {
    /// The end of the last such segment that a start from the `checkpoint` would need, if there is one.
    pub fn truncated_through(&self, checkpoint: Position) -> io::Result<Option<Position>> {
        let segments = self.segments.lock();
        let first =
            segments.partition_point(|it| it.end.position <= checkpoint).min(segments.len() - 1);
        let needed = segments.range(first..);
        let through = needed.clone().rfind(|it| it.is_truncated).map(|it| it.end.position);
        let unknown = needed.filter(|it| !it.is_truncated);
        let files = Vec::from_iter(unknown.map(|it| (it.start, it.size(), Arc::clone(&it.file))));
        drop(segments);
        files.into_iter().try_fold(through, |through, (start, size, file)| {
            // A write that came at the same moment has made it as long as it was.
            let has_lost_header = self.vfs.has_holes(&segment_path(&self.dir, start))
                && SegmentHeader::decode(&file.read(0, BLOCK)?).is_none();
            if !has_lost_header && !file.is_shorter_than(size) {
                return Ok(through);
            }
            let mut segments = self.segments.lock();
            let Some(segment) = segments.iter_mut().find(|it| Arc::ptr_eq(&it.file, &file)) else {
                return Ok(through);
            };
            segment.is_truncated = true;
            Ok(through.max(Some(segment.end.position)))
        })
    }

    /// Whether the segment that is being written is known to be one.
    pub fn ends_in_truncated_segment(&self) -> bool {
        self.segments.lock().back().is_some_and(|last| last.is_truncated)
    }
}

impl Writer {
    /// Begins a new segment if the last is [truncated](Log::ends_in_truncated_segment). An append does so too.
    pub fn leave_truncated_segment(&mut self) -> Result<(), DiskError> {
        self.change(|writer| writer.make_room().map(drop))
    }
}

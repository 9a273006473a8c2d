//! Finds out, on opening, what the files hold.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use abreast_vfs::Vfs;

use super::file::{BLOCK, BlockFile};
use super::format::{SegmentHeader, VERSION, decode_group, decode_group_header};
use super::{DiskError, Segment, segment_path};
use crate::{Mark, Position};

/// The files in `dir` whose names end in `extension`, in the order of their names.
pub(super) fn list(vfs: &dyn Vfs, dir: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let paths = vfs.list(dir)?.into_iter().map(|name| dir.join(name));
    Ok(paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect())
}

/// Checks every header, and every segment with records after `checkpoint`. It goes newest first,
/// since each segment says where the one before ends.
pub(super) fn scan(
    vfs: &dyn Vfs,
    dir: &Path,
    checkpoint: Position,
) -> Result<VecDeque<Segment>, DiskError> {
    let mut segments = VecDeque::<Segment>::new();
    for path in list(vfs, dir, "log")?.iter().rev() {
        let mut segment = open_segment(vfs, dir, path)?;
        match segments.front().map(|next| next.start) {
            // Only its groups tell where an epoch begins in a segment.
            Some(end) if end.position <= checkpoint && end.epoch == segment.start.epoch => {
                segment.end = end;
                segment.epochs.push((end.epoch, segment.start.position.next()));
                segment.unscanned = Some(segment.file.size()?);
            }
            end => segment = scan_groups(dir, segment, end)?,
        }
        segments.push_front(segment);
    }
    Ok(segments)
}

/// Reads only the header.
fn open_segment(vfs: &dyn Vfs, dir: &Path, path: &Path) -> Result<Segment, DiskError> {
    let damaged = || DiskError::Damaged { path: path.to_owned(), offset: 0 };
    let file = BlockFile::open(vfs, path)?;
    let block = file.read(0, BLOCK.min(file.size()? as usize))?;
    let SegmentHeader { version, salt, start } =
        SegmentHeader::decode(&block).ok_or_else(damaged)?;
    if version != VERSION {
        return Err(DiskError::Version(version));
    }
    if path != segment_path(dir, start) {
        return Err(damaged());
    }
    Ok(Segment::new(file.into(), salt, start))
}

/// Reads a segment that must reach `end`, or the last segment as far as it goes.
pub(super) fn scan_groups(
    dir: &Path,
    mut segment: Segment,
    end: Option<Mark>,
) -> Result<Segment, DiskError> {
    let (salt, path) = (segment.salt, segment_path(dir, segment.start));
    let bytes = segment.file.read(0, segment.file.size()? as usize)?;
    let mut offset = BLOCK.min(bytes.len());
    while let Some((batches, size)) = decode_group(&bytes.slice(offset..), salt, offset as u64) {
        segment.push_group(&batches, size);
        if let Some(end) = end.filter(|end| batches.iter().any(|batch| batch.end() == *end)) {
            segment.end_at(end);
            return Ok(segment);
        }
        offset += size;
    }

    // If a later group was begun, then this one had been synced.
    let begun = |at: usize| decode_group_header(&bytes[at..], salt, at as u64).is_some();
    if end.is_some() || (offset + BLOCK..bytes.len()).step_by(BLOCK).any(begun) {
        return Err(DiskError::Damaged { path, offset: offset as u64 });
    }
    // The last process may have died between its write and its sync.
    segment.file.sync()?;
    Ok(segment)
}

//! Finds out, on opening, what the files hold.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};

use super::file::{BLOCK, BlockFile};
use super::format::{SegmentHeader, VERSION, decode_group, decode_group_header};
use super::{DiskError, Segment, segment_path};
use crate::Mark;

/// The files in `dir` whose names end in `extension`, in the order of their names.
pub(super) fn list(dir: &Path, extension: &str) -> Result<Vec<PathBuf>, DiskError> {
    let mut paths =
        fs::read_dir(dir)?.map(|e| Ok(e?.path())).collect::<Result<Vec<_>, DiskError>>()?;
    paths.retain(|path| path.extension().is_some_and(|found| found == extension));
    paths.sort();
    Ok(paths)
}

/// Reads and checks every segment. It goes newest first, since each says where the one before ends.
pub(super) fn scan(dir: &Path) -> Result<VecDeque<Segment>, DiskError> {
    let mut segments = VecDeque::<Segment>::new();
    for path in list(dir, "log")?.iter().rev() {
        let end = segments.front().map(|next| next.start);
        segments.push_front(scan_segment(dir, path, end)?);
    }
    Ok(segments)
}

/// Reads a segment that must reach `end`, or the last segment as far as it goes.
fn scan_segment(dir: &Path, path: &Path, end: Option<Mark>) -> Result<Segment, DiskError> {
    let damaged = |offset| DiskError::Damaged { path: path.to_owned(), offset };
    let file = BlockFile::open(path)?;
    let bytes = file.read(0, file.size()? as usize)?;
    let SegmentHeader { version, salt, start } =
        SegmentHeader::decode(&bytes).ok_or_else(|| damaged(0))?;
    if version != VERSION {
        return Err(DiskError::Version(version));
    }
    if path != segment_path(dir, start) {
        return Err(damaged(0));
    }

    let mut segment = Segment::new(file, salt, start);
    let mut offset = BLOCK;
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
        return Err(damaged(offset as u64));
    }
    // The last process may have died between its write and its sync.
    segment.file.sync()?;
    Ok(segment)
}

//! Finds out, on opening, what the files hold.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use abreast_vfs::Vfs;
use bytes::Bytes;

use super::file::{BLOCK, BlockFile};
use super::format::{SegmentHeader, VERSION, decode_group, decode_group_header};
use super::{DiskError, Segment, segment_path};
use crate::{Batch, Mark, Position};

/// The files in `dir` whose names end in `extension`, in the order of their names.
pub(super) fn list(vfs: &dyn Vfs, dir: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let paths = vfs.list(dir)?.into_iter().map(|name| dir.join(name));
    Ok(paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect())
}

/// Checks every header, and every segment with records after `checkpoint`. It goes newest first,
/// since each segment says where the one before ends.
///
/// The log's last group is left out of its segment and returned apart, since it may not be durable.
pub(super) fn scan(
    vfs: &dyn Vfs,
    dir: &Path,
    checkpoint: Position,
) -> Result<(VecDeque<Segment>, Vec<Batch>), DiskError> {
    let (mut segments, mut last_group) = (VecDeque::<Segment>::new(), Vec::new());
    for path in list(vfs, dir, "log")?.iter().rev() {
        let mut segment = open_segment(vfs, dir, path)?;
        match segments.front().map(|next| next.start) {
            // Only its groups tell where an epoch begins in a segment.
            Some(end) if end.position <= checkpoint && end.epoch == segment.start.epoch => {
                segment.end = end;
                segment.epochs.push((end.epoch, segment.start.position.next()));
                segment.unscanned = Some(segment.file.size()?);
            }
            Some(end) => segment = scan_groups(dir, segment, end)?,
            None => last_group = scan_last_segment(dir, &mut segment)?,
        }
        segments.push_front(segment);
    }
    Ok((segments, last_group))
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

/// Reads a segment that must reach `end`.
pub(super) fn scan_groups(
    dir: &Path,
    mut segment: Segment,
    end: Mark,
) -> Result<Segment, DiskError> {
    let bytes = segment.file.read(0, segment.file.size()? as usize)?;
    for (batches, size) in whole_groups(&bytes, segment.salt) {
        segment.push_group(&batches, size);
        if batches.iter().any(|batch| batch.end() == end) {
            segment.end_at(end);
            return Ok(segment);
        }
    }
    Err(DiskError::Damaged { path: segment_path(dir, segment.start), offset: segment.size() })
}

/// Reads a segment as far as it goes. Adds every group but the last to it, and returns the last.
fn scan_last_segment(dir: &Path, segment: &mut Segment) -> Result<Vec<Batch>, DiskError> {
    let bytes = segment.file.read(0, segment.file.size()? as usize)?;
    let mut groups = whole_groups(&bytes, segment.salt);
    let mut last = groups.next().unwrap_or_default();
    for group in groups {
        let (batches, size) = std::mem::replace(&mut last, group);
        segment.push_group(&batches, size);
    }

    // If a group was begun behind the first bad one, then the bad one had been synced.
    let offset = segment.size() + last.1 as u64;
    let begun = |at: usize| decode_group_header(&bytes[at..], segment.salt, at as u64).is_some();
    if (offset as usize + BLOCK..bytes.len()).step_by(BLOCK).any(begun) {
        return Err(DiskError::Damaged { path: segment_path(dir, segment.start), offset });
    }
    Ok(last.0)
}

/// The batches and the size of each group in a segment's `bytes`, up to the first bad group.
fn whole_groups(bytes: &Bytes, salt: u64) -> impl Iterator<Item = (Vec<Batch>, usize)> {
    let mut offset = BLOCK.min(bytes.len());
    std::iter::from_fn(move || {
        decode_group(&bytes.slice(offset..), salt, offset as u64)
            .inspect(|(_, size)| offset += size)
    })
}

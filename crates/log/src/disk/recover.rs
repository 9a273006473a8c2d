//! Finds out, on opening, what the files hold.
//!
//! A start checks every group's header, and all of the log after the checkpoint. The last segment ends
//! before its first bad group. Only the last group can be torn, so a bad group is:
//!
//! | verdict | if |
//! | --- | --- |
//! | damaged | it has a bad sector, or a later group's header follows it, or the next segment starts beyond it |
//! | damaged | it is the last, the node has seen a committed record of its epoch beyond the log's end, and its header or its first batch's survives |
//! | kept | it is the last and only its header is bad: its batches give that again, and five of the checksum's eight bytes agree |
//! | torn | none of these holds. Its segment is kept until there is a primary, in case it can be joined with another node's copy. |
//!
//! The loss of the whole last segment shows nothing at all, which is one reason why a restarted node is not
//! trusted.
//!
//! Each change of the files is safe to interrupt. A new segment gets its name last. A cut removes segments
//! newest first and writes the one that marks it last, so a crash leaves a log that the node once had. A
//! trim removes them oldest first, and syncs each removal.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use abreast_vfs::{Open, Vfs};
use bytes::Bytes;

use super::file::{BLOCK, BlockFile};
use super::format::{
    GROUP_HEADER_SIZE, GROUP_SIZE, Layout, SegmentHeader, decode_group, decode_group_header,
    decode_mended_group,
};
use super::{DiskError, Segment, segment_path, spare_path};
use crate::{Batch, BatchHeader, Mark, Position};

/// The files in `dir` whose names end in `extension`, in the order of their names.
pub(super) fn list(vfs: &dyn Vfs, dir: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let paths = vfs.list(dir)?.into_iter().map(|name| dir.join(name));
    Ok(paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect())
}

/// What the files hold.
#[derive(Default)]
pub(super) struct Found {
    pub(super) segments: VecDeque<Segment>,
    /// The log starts here, past some damage.
    pub(super) given_up: Option<Mark>,
    /// The log's last group is left out of its segment, since it may not be durable.
    pub(super) last_group: Option<Vec<Batch>>,
    /// The record after which something is left of a group that passes for a torn write.
    pub(super) torn: Option<Mark>,
}

/// Records that were synced, and cannot be read.
pub(super) struct Gap {
    offset: u64,
    /// The last of them.
    through: Position,
    /// The first mark that is known from there on.
    next: Mark,
}

impl Gap {
    /// The gap that reaches from `offset` to the end of a segment.
    fn to(end: Mark, offset: u64) -> Self {
        Self { offset, through: end.position, next: end }
    }

    pub(super) fn error(&self, dir: &Path, segment_start: Mark) -> DiskError {
        DiskError::Damaged { path: segment_path(dir, segment_start), offset: self.offset }
    }

    /// Where the log can start instead, and still have all that follows `checkpoint`.
    fn passed(&self, checkpoint: Mark) -> Option<Mark> {
        if self.next.position <= checkpoint.position || checkpoint.position == Position::ZERO {
            return Some(self.next);
        }
        (self.through == checkpoint.position).then_some(checkpoint)
    }
}

/// Checks every header, and every segment with records after `checkpoint`. It goes newest first,
/// since each segment says where the one before ends. Damage is an error, unless it can be
/// [passed](Gap::passed) for the checkpoint `salvage`.
pub(super) fn scan(
    vfs: &dyn Vfs,
    dir: &Path,
    checkpoint: Position,
    salvage: Option<Mark>,
    synced: Option<Mark>,
) -> Result<Found, DiskError> {
    let mut found = Found::default();
    for path in list(vfs, dir, "log")?.iter().rev() {
        let end = found.segments.front().map(|next| next.start);
        let (mut segment, gap) = match (open_segment(vfs, dir, path), end) {
            (Err(DiskError::Damaged { .. }), Some(end)) if salvage.is_some() => {
                (unreadable_segment(vfs, dir, path, end)?, Some(Gap::to(end, 0)))
            }
            (Err(error), _) => return Err(error),
            // Only its groups tell where an epoch begins in a segment.
            (Ok(mut segment), Some(end))
                if found.given_up.is_some()
                    || (end.position <= checkpoint && end.epoch == segment.start.epoch) =>
            {
                segment.end = end;
                segment.epochs.push((end.epoch, end.epoch_id, segment.start.position.next()));
                segment.unscanned = Some(segment.file.size()?);
                (segment, None)
            }
            (Ok(segment), Some(end)) => scan_groups(segment, end)?,
            (Ok(mut segment), None) => {
                let gap = scan_last_segment(dir, &mut segment, synced, &mut found)?;
                (segment, gap)
            }
        };
        if let Some(gap) = gap.filter(|_| found.given_up.is_none()) {
            let start = salvage.and_then(|checkpoint| gap.passed(checkpoint));
            let start = start.ok_or_else(|| gap.error(dir, segment.start))?;
            if end.is_none() && segment.end.position <= start.position {
                // The last group follows the gap, and is copied from the new start on.
                let group = found.last_group.as_mut().expect("a group follows a gap");
                group.retain(|batch| batch.end().position > start.position);
                segment.end = start;
            }
            found.given_up = Some(start);
        }
        found.segments.push_front(segment);
    }
    Ok(found)
}

/// Ends a log that is not open where opening it found [damage](DiskError::Damaged). The folder
/// `aside` gets the files that this costs, as they were. Says whether there was anything to drop.
pub fn end_at_damage(
    vfs: &(dyn Vfs + 'static),
    path: &Path,
    offset: u64,
    aside: &Path,
) -> io::Result<bool> {
    let dir = path.parent().expect("a segment is in a folder");
    let mut files = list(vfs, dir, "log")?;
    files.retain(|file| **file >= *path);
    if files.is_empty() || (files == [path] && offset > 0 && vfs.size(path)? <= offset) {
        return Ok(false);
    }
    for file in &files {
        let link = aside.join(file.file_name().expect("it was listed"));
        if !vfs.exists(&link)? {
            vfs.hard_link(file, &link)?;
        }
    }
    vfs.sync_dir(aside)?;
    // The newest goes first, so that a crash leaves a prefix.
    for file in files.iter().rev() {
        if file == path && offset > 0 {
            let sound = BlockFile::open(vfs, path)?.read(0, offset as usize)?;
            let draft = spare_path(dir, vfs.nonce());
            let copy = vfs.open(&draft, Open::Write)?;
            copy.write_all_at(&sound, 0)?;
            copy.sync()?;
            vfs.rename(&draft, path)?;
        } else {
            vfs.remove_file(file)?;
        }
        vfs.sync_dir(dir)?;
    }
    Ok(true)
}

/// Stands for a segment whose header is damaged, until it is trimmed.
fn unreadable_segment(
    vfs: &dyn Vfs,
    dir: &Path,
    path: &Path,
    end: Mark,
) -> Result<Segment, DiskError> {
    let start = first_of(path).and_then(|first| first.0.checked_sub(1)).map(Position);
    let start = start.map(|position| Mark { position, ..Mark::default() });
    let start = start.filter(|start| segment_path(dir, *start) == path);
    let start = start.ok_or_else(|| DiskError::Damaged { path: path.to_owned(), offset: 0 })?;
    let file = BlockFile::open(vfs, path)?;
    let unscanned = Some(file.size()?);
    Ok(Segment { end, unscanned, ..Segment::new(file.into(), vfs.nonce(), start) })
}

/// The position that a segment is named for.
pub(super) fn first_of(path: &Path) -> Option<Position> {
    path.file_stem()?.to_str()?.parse().ok().map(Position)
}

/// Reads only the header.
fn open_segment(vfs: &dyn Vfs, dir: &Path, path: &Path) -> Result<Segment, DiskError> {
    let damaged = || DiskError::Damaged { path: path.to_owned(), offset: 0 };
    let file = BlockFile::open(vfs, path)?;
    let block = file.read(0, BLOCK.min(file.size()? as usize))?;
    let SegmentHeader { version, salt, start } =
        SegmentHeader::decode(&block).ok_or_else(damaged)?;
    let layout = Layout::of_version(version).ok_or(DiskError::Version(version))?;
    if path != segment_path(dir, start) {
        return Err(damaged());
    }
    Ok(Segment { layout, ..Segment::new(file.into(), salt, start) })
}

/// Reads a segment that must reach `end`, and gives its last gap too.
pub(super) fn scan_groups(mut segment: Segment, end: Mark) -> io::Result<(Segment, Option<Gap>)> {
    let bytes = segment.file.read(0, segment.file.size()? as usize)?;
    let mut gap = None;
    for (offset, batches, size) in whole_groups(&bytes, segment.salt) {
        if batches[0].end().position > end.position {
            break;
        }
        gap = skip_to(&mut segment, offset, &batches[0]).or(gap);
        segment.push_group(&batches, size);
        if batches.iter().any(|batch| batch.end() == end) {
            segment.end_at(end);
            return Ok((segment, gap));
        }
    }
    let gap = Gap::to(end, segment.size());
    segment.end_at(end);
    Ok((segment, Some(gap)))
}

/// Reads a segment as far as it goes. Adds every group but the last to it, and that one to
/// `found`. Returns the last gap.
fn scan_last_segment(
    dir: &Path,
    segment: &mut Segment,
    synced: Option<Mark>,
    found: &mut Found,
) -> Result<Option<Gap>, DiskError> {
    let (bytes, lost) = segment.file.read_with_losses(0, segment.file.size()? as usize)?;
    let (mut last, mut gap) = (None::<(Vec<Batch>, usize)>, None);
    for (offset, batches, size) in whole_groups(&bytes, segment.salt) {
        if let Some((batches, size)) = last {
            segment.push_group(&batches, size);
        }
        gap = skip_to(segment, offset, &batches[0]).or(gap);
        last = Some((batches, size));
    }

    // If a group was begun behind the first bad one, then the bad one had been synced.
    let offset = segment.size() + last.as_ref().map_or(0, |(_, size)| *size as u64);
    let begun = |at: usize| decode_group_header(&bytes[at..], segment.salt, at as u64).is_some();
    // So may one that has a bad sector have been. That is no sign of a torn write.
    let is_unreadable =
        lost.iter().any(|&at| at == offset || at > offset && begun(offset as usize));
    if is_unreadable || (offset as usize + BLOCK..bytes.len()).step_by(BLOCK).any(begun) {
        return Err(DiskError::Damaged { path: segment_path(dir, segment.start), offset });
    }
    let end = last.as_ref().and_then(|(batches, _)| batches.last()).map_or(segment.end, Batch::end);
    let (mended, next) = mended_groups(&bytes, segment.salt, offset as usize, end);
    let end = mended.last().map_or(end, Batch::end);
    // Only if something is left of the group. A log that has been ended here is not ended again.
    let is_left = is_group_left(&bytes, segment.salt, next, end);
    if is_left && synced.is_some_and(|synced| end.falls_short_of(synced)) {
        return Err(DiskError::Damaged { path: segment_path(dir, segment.start), offset });
    }
    found.torn = has_bad_group(&bytes, segment.salt, next, end).then_some(end);
    if mended.is_empty() {
        found.last_group = last.map(|(batches, _)| batches);
        return Ok(gap);
    }
    // As the last group they are copied, and so never read from here again.
    if let Some((batches, size)) = last {
        segment.push_group(&batches, size);
    }
    found.last_group = Some(mended);
    Ok(gap)
}

/// Whether a segment, whose sound groups end at `offset` with `end`, shows any trace of one more.
pub(super) fn has_bad_group(bytes: &[u8], salt: u64, offset: usize, end: Mark) -> bool {
    is_group_left(bytes, salt, offset, end)
        || has_later_batch(&bytes[offset.min(bytes.len())..], end)
}

/// Whether the group that follows `end` at `offset` still has its header, or that of its first batch.
fn is_group_left(bytes: &[u8], salt: u64, offset: usize, end: Mark) -> bool {
    let first = bytes.get(offset + GROUP_HEADER_SIZE..).and_then(|it| BatchHeader::decode(it).ok());
    decode_group_header(&bytes[offset..], salt, offset as u64).is_some()
        || first.is_some_and(|first| first.first() == end.position.next())
}

/// Whether the header of a later batch of `end`'s epoch lies within a group's reach of the front of `bytes`.
fn has_later_batch(bytes: &[u8], end: Mark) -> bool {
    let id = end.epoch_id.0.to_le_bytes();
    let blocks = bytes.chunks(BLOCK).enumerate().take(GROUP_SIZE / BLOCK + 1);
    // Most blocks are zeros.
    let blocks = blocks.filter(|(_, block)| block.contains(&id[0]));
    blocks.flat_map(|(index, block)| index * BLOCK..index * BLOCK + block.len()).any(|at| {
        let header =
            || BatchHeader::decode(&bytes[at.checked_sub(BatchHeader::EPOCH_ID_OFFSET)?..]).ok();
        bytes[at..].starts_with(&id) && header().is_some_and(|it| end.falls_short_of(it.end))
    })
}

/// The batches that follow `end` from `offset` on, in groups that are whole but for their headers,
/// and the offset after those. They would pass for a torn write, and may have been confirmed.
pub(super) fn mended_groups(
    bytes: &Bytes,
    salt: u64,
    mut offset: usize,
    end: Mark,
) -> (Vec<Batch>, usize) {
    let mut mended = Vec::new();
    while let Some((batches, size)) =
        decode_mended_group(&bytes.slice(offset..), salt, offset as u64)
        && batches[0].follows(mended.last().map_or(end, Batch::end))
    {
        mended.extend(batches);
        offset += size;
    }
    (mended, offset)
}

/// Has the segment's next group lie at `offset` and begin with `first`. What is skipped for that
/// counts as one group, which is never read.
fn skip_to(segment: &mut Segment, offset: u64, first: &Batch) -> Option<Gap> {
    let through = Position(first.header().first().0 - 1);
    let gap = Gap { offset: segment.size(), through, next: first.end() };
    (gap.offset < offset).then(|| segment.groups.push((through, offset))).map(|()| gap)
}

/// The offset, the batches and the size of each whole group in a segment's `bytes`.
pub(super) fn whole_groups(
    bytes: &Bytes,
    salt: u64,
) -> impl Iterator<Item = (u64, Vec<Batch>, usize)> {
    let mut next = BLOCK;
    std::iter::from_fn(move || {
        (next..bytes.len()).step_by(BLOCK).find_map(|offset| {
            let (batches, size) = decode_group(&bytes.slice(offset..), salt, offset as u64)?;
            next = offset + size;
            Some((offset as u64, batches, size))
        })
    })
}

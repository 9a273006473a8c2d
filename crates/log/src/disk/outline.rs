//! Works out which records a log had, from whatever its damaged segments still show.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use abreast_vfs::Vfs;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::file::{BLOCK, BlockFile};
use super::format::{
    SegmentHeader, decode_group_header, decode_group_marks, decode_unsalted_group,
};
use super::recover::{first_of, has_bad_group, list, mended_groups, whole_groups};
use super::segment_path;
use crate::{Batch, Epoch, EpochId, Mark, Position};

/// Records that one log is known to have had: of each epoch, all that there are through a position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline(BTreeMap<Epoch, (EpochId, Position)>);

/// What follows the last record that can be read of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Nothing that can be seen.
    Clean,
    /// Batches in no group of this log. They may be a tail that was cut in an earlier use of the
    /// file, a torn write, or a confirmed one whose group has lost its header.
    Stray,
    /// A group that cannot be read, or that is not known.
    Unread,
}

impl Outline {
    /// The outline of the segments in `dir`, however damaged, from about the record `after` on.
    pub fn read(vfs: &dyn Vfs, dir: &Path, after: Position) -> io::Result<(Self, Ending)> {
        Self::read_knowing(vfs, dir, after, None)
    }

    /// As [`Self::read`], for a caller who knows that a record is `committed`, and so was never cut.
    pub fn read_knowing(
        vfs: &dyn Vfs,
        dir: &Path,
        after: Position,
        committed: Option<Mark>,
    ) -> io::Result<(Self, Ending)> {
        let (mut outline, mut ending, mut next) = (Self::default(), None, Position::MAX);
        for path in segments_from(vfs, dir, after)?.iter().rev() {
            let (marks, its_ending) = marks_of(vfs, dir, path, after, committed)?;
            // From where the next segment begins, it may have a tail that was cut.
            let uncut = Self::of(marks.iter().copied().filter(|mark| mark.position < next));
            if ending.is_none_or(|it| it == Ending::Unread) && uncut.end() > outline.end() {
                outline = uncut;
            } else {
                outline.learn(&Self::of(marks));
            }
            ending.get_or_insert(its_ending);
            next = first_of(path).unwrap_or(next);
        }
        Ok((outline, ending.unwrap_or(Ending::Unread)))
    }

    /// Of a log that has these records.
    pub fn of(marks: impl IntoIterator<Item = Mark>) -> Self {
        let mut outline = Self::default();
        marks.into_iter().for_each(|mark| outline.note(mark));
        outline
    }

    fn note(&mut self, mark: Mark) {
        let (_, last) = self.0.entry(mark.epoch).or_insert((mark.epoch_id, mark.position));
        *last = mark.position.max(*last);
    }

    /// Goes on to `mark`, if that is a later record of the last epoch, and says whether it was.
    pub fn extend_to(&mut self, mark: Mark) -> bool {
        let is_short = self.0.last_key_value().is_some_and(|(&epoch, &(epoch_id, position))| {
            Mark { epoch, epoch_id, position, ..mark }.falls_short_of(mark)
        });
        if is_short {
            self.note(mark);
        }
        is_short
    }

    /// Takes in all of `epoch`, if that is the last, for a log whose end could not be read.
    pub fn leave_open(&mut self, epoch: Epoch) {
        if let Some(mut last) = self.0.last_entry().filter(|last| *last.key() == epoch) {
            last.get_mut().1 = Position::MAX;
        }
    }

    /// Adds what another log shows of this one. They agree on all before an epoch that both have.
    pub fn learn(&mut self, other: &Self) {
        let is_shared = |(epoch, (id, _)): &(&Epoch, &(EpochId, Position))| {
            self.0.get(epoch).is_some_and(|(ours, _)| ours == id)
        };
        let Some((shared, _)) = other.0.iter().rfind(is_shared) else { return };
        for (&epoch, &(epoch_id, position)) in other.0.range(..shared) {
            self.note(Mark { epoch, epoch_id, position, ..Mark::default() });
        }
    }

    /// Leaves out each epoch's records after its `limit`.
    pub fn limit(&mut self, limit: impl Fn(Epoch) -> Position) {
        self.0.iter_mut().for_each(|(epoch, (_, last))| *last = limit(*epoch).min(*last));
    }

    /// Leaves out the first epoch that `is_foreign`, and all later ones.
    pub fn end_before(&mut self, is_foreign: impl Fn(Epoch, EpochId) -> bool) {
        let first = self.0.iter().find(|(epoch, (id, _))| is_foreign(**epoch, *id));
        if let Some((&first, _)) = first {
            self.0.split_off(&first);
        }
    }

    /// Whether the log had this record. Every log has the empty one for a prefix.
    pub fn holds(&self, mark: Mark) -> bool {
        let has = |(id, last): &(EpochId, Position)| *id == mark.epoch_id && mark.position <= *last;
        mark.position == Position::ZERO || self.0.get(&mark.epoch).is_some_and(has)
    }

    /// The last record of each epoch, oldest first.
    pub fn ends(&self) -> impl Iterator<Item = Mark> {
        let ends = self.0.iter();
        ends.map(|(&epoch, &(epoch_id, position))| Mark {
            epoch,
            epoch_id,
            position,
            ..Mark::default()
        })
    }

    /// The last record.
    pub fn end(&self) -> (Epoch, Position) {
        self.0.last_key_value().map(|(epoch, (_, last))| (*epoch, *last)).unwrap_or_default()
    }
}

/// A segment's start and the ends of its batches, as far as they can be read.
fn marks_of(
    vfs: &dyn Vfs,
    dir: &Path,
    path: &Path,
    held: Position,
    committed: Option<Mark>,
) -> io::Result<(Vec<Mark>, Ending)> {
    let file = BlockFile::open_to_read(vfs, path)?;
    let (bytes, lost) = file.read_with_losses(0, file.size()? as usize)?;
    let (salt, mut marks) = match SegmentHeader::decode(&bytes) {
        Some(header) if segment_path(dir, header.start) != path => (None, vec![]),
        Some(header) => (Some(header.salt), vec![header.start]),
        None => (SegmentHeader::unchecked_salt(&bytes), vec![]),
    };
    let mut end = BLOCK;
    for (offset, batches, size) in salt.iter().flat_map(|salt| whole_groups(&bytes, *salt)) {
        // What lies before a whole group was synced, and may be the last that there is of an epoch.
        let damaged = |at: usize| decode_group_marks(&bytes[at..], salt?, at as u64);
        marks.extend((end..offset as usize).step_by(BLOCK).filter_map(damaged).flatten());
        marks.extend(batches.iter().map(Batch::end));
        end = offset as usize + size;
    }
    let Some(salt) = salt.filter(|_| !marks.is_empty()) else {
        return Ok((unsalted_marks(&bytes, first_of(path), held, committed), Ending::Unread));
    };
    let (mended, end) = mended_groups(&bytes, salt, end, marks[marks.len() - 1]);
    marks.extend(mended.iter().map(Batch::end));
    let begun = |at: usize| decode_group_header(&bytes[at..], salt, at as u64).is_some();
    let ending = if lost.contains(&(end as u64)) || (end..bytes.len()).step_by(BLOCK).any(begun) {
        Ending::Unread
    } else if has_bad_group(&bytes, salt, end, marks[marks.len() - 1]) {
        Ending::Stray
    } else {
        Ending::Clean
    };
    Ok((marks, ending))
}

/// Without the salt, only their marks tell a segment's groups from those of an earlier use of its
/// file. It begins with the record that the file is named for, or with the one at `held`, and then
/// takes what comes later in both epoch and position. What was trimmed or cut does not.
fn unsalted_marks(
    bytes: &Bytes,
    first: Option<Position>,
    held: Position,
    committed: Option<Mark>,
) -> Vec<Mark> {
    let name = |mark: Mark| (mark.epoch, mark.epoch_id, mark.position);
    let (mut marks, mut sure) = (Vec::<Mark>::new(), 0);
    let group_at = |offset| decode_unsalted_group(&bytes.slice(offset..), offset);
    for batch in (BLOCK..bytes.len()).step_by(BLOCK).filter_map(group_at).flat_map(|it| it.0) {
        let (header, last) = (batch.header(), marks.last().copied());
        let is_later = |last: Mark| {
            let position = Position(header.first().0 - 1);
            position >= last.position && batch.follows(Mark { position, ..last })
        };
        if last.map_or(Some(header.first()) == first || header.end.position == held, is_later) {
            marks.push(header.end);
            // A leader's first record may be one that was cut, and have followed other records.
            // So it counts only once a second of its epoch has come, or if it is committed.
            if header.records > 1
                || last.is_some_and(|last| last.epoch == header.end.epoch)
                || committed.map(name) == Some(name(header.end))
            {
                sure = marks.len();
            }
        }
    }
    marks.truncate(sure);
    marks
}

/// The segment that has the record after `after`, and the later ones. The one before it comes too,
/// since a start leaves there a last group that it has taken for torn.
pub(super) fn segments_from(
    vfs: &dyn Vfs,
    dir: &Path,
    after: Position,
) -> io::Result<Vec<PathBuf>> {
    let mut paths = list(vfs, dir, "log")?;
    let begun = paths.iter().filter(|path| first_of(path) <= Some(after.next())).count();
    Ok(paths.split_off(begun.saturating_sub(2)))
}

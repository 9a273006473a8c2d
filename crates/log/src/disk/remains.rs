//! What can be had from damaged segments.
//!
//! One process writes all the records of an epoch, so an epoch, its id and a position name one record
//! wherever it is found, and two logs that share a record are the same up to it. An [`Outline`] says
//! which records a log had. [`Finds`] then takes them from any bytes at all, of any node, by their own
//! checksums. A tail that was cut is in no later outline, so it is never taken.
//!
//! If no copy of a batch is sound, damaged ones may be [joined](Finds::join) into one that is.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use abreast_vfs::{Open, Vfs};
use bytes::Bytes;

use super::Log;
use super::file::{BLOCK, BlockFile};
use super::format::{GROUP_HEADER_SIZE, Layout, SegmentHeader};
use super::joining::join;
use super::outline::{Outline, segments_from};
use super::recover::{first_of, list};
use super::remnant::{Remnant, next_starts};
use crate::{Batch, BatchHeader, Position};

/// The extension of a file of batches that [`save_finds`] has written.
pub(super) const FOUND: &str = "found";
/// How much of other nodes' damaged bytes is kept, to be joined with those that come later.
const MAX_HELD_BYTES: usize = 16 << 20;
/// The most copies of one batch that are tried. In a long hole, guesses at where it begins multiply.
const MAX_COPIES: usize = 12;

impl Log {
    /// As far as it can be read, from about `after` on.
    pub fn outline(&self, after: Position) -> Outline {
        let history = self.history();
        let ends = history.epochs.iter().map(|(_, first)| Position(first.0 - 1));
        let ends = ends.filter(|end| *end >= after).filter_map(|end| self.mark_at(end).ok());
        Outline::of(ends.chain([history.start, history.end]))
    }
}

/// Where the sound batches of an outline lie.
#[derive(Debug, Default)]
pub struct Finds {
    files: Vec<BlockFile>,
    /// By the position before each.
    places: BTreeMap<Position, Place>,
    /// The last position and the size of each batch whose header has been seen, in the same way.
    sizes: BTreeMap<Position, (Position, usize)>,
    /// Bytes that may be damaged batches.
    damaged: Vec<(Span, Stretch)>,
    /// Damaged batches that other nodes have sent.
    held: Vec<Remnant>,
    /// Nothing up to here is wanted.
    after: Position,
}

#[derive(Debug)]
struct Place {
    through: Position,
    /// None if it has only been [noted](Finds::note).
    stretch: Option<Stretch>,
}

/// The position before some records, and their last.
type Span = (Position, Position);

fn overlap(one: Span, other: Span) -> bool {
    one.0.max(other.0) < one.1.min(other.1)
}

#[derive(Clone, Copy, Debug)]
struct Stretch {
    file: usize,
    offset: usize,
    size: usize,
}

impl Finds {
    /// Looks in the files of `dirs` for the batches that follow `after`. They may be in use.
    pub fn search(
        vfs: &dyn Vfs,
        dirs: &[PathBuf],
        outline: &Outline,
        after: Position,
    ) -> io::Result<Self> {
        let mut finds = Self { after, ..Self::default() };
        for dir in dirs {
            let mut paths = unless_gone(segments_from(vfs, dir, after))?.unwrap_or_default();
            paths.retain(|path| first_of(path) <= Some(outline.end().1));
            paths.extend(unless_gone(list(vfs, dir, FOUND))?.unwrap_or_default());
            for path in paths {
                if let Some(file) = unless_gone(BlockFile::open_to_read(vfs, &path))? {
                    finds.search_file(file, first_of(&path), outline, after)?;
                }
            }
        }
        Ok(finds)
    }

    fn search_file(
        &mut self,
        file: BlockFile,
        first: Option<Position>,
        outline: &Outline,
        after: Position,
    ) -> io::Result<()> {
        let (bytes, count) = (file.read(0, file.size()? as usize)?, self.places.len());
        let stretch = |offset, end: usize| {
            let size = end.min(bytes.len()).saturating_sub(offset).min(Remnant::MAX_SIZE);
            Stretch { file: self.files.len(), offset, size }
        };
        let layout = match SegmentHeader::decode(&bytes) {
            Some(header) => Layout::of_version(header.version).unwrap_or(Layout::WithTrailers),
            None if first.is_some() => Layout::WithTrailers,
            // It is from `save_finds`.
            None => Layout::Bare,
        };
        let (mut offset, mut damaged) = (0, Vec::new());
        // The position before the next batch, and where it may begin. If it has no header, that is all we know.
        let mut next =
            first.map(|it| (Position(it.0.saturating_sub(1)), vec![BLOCK + GROUP_HEADER_SIZE]));
        // Damage may have struck whatever says where the next batch begins. Bytes that only look like
        // one, in a client's value, would need the epoch's id, which clients are never told.
        while let Some((skipped, header)) = BatchHeader::find(&bytes[offset..]) {
            offset += skipped;
            let (before, end) = (Position(header.first().0 - 1), offset + header.encoded_size());
            if let Some((last, starts)) = next.filter(|(last, _)| *last != before) {
                // A header that does not come later is of an earlier use of the file.
                let span = (last, if before > last { before } else { Position::MAX });
                damaged.extend(starts.into_iter().map(|from| (span, stretch(from, offset))));
            }
            let stored_end = offset + layout.stored_size(header.encoded_size());
            next = Some((header.end.position, next_starts(&bytes, 0, stored_end)));
            let is_sound = end <= bytes.len() && Batch::decode(bytes.slice(offset..end)).is_ok();
            if outline.holds(header.end) {
                let through = header.end.position;
                self.sizes.insert(before, (through, header.encoded_size()));
                if !is_sound {
                    damaged.push(((before, through), stretch(offset, stored_end)));
                } else if before >= after {
                    let stretch = Some(stretch(offset, end));
                    self.places.entry(before).or_insert(Place { through, stretch });
                }
            }
            offset = if is_sound { end } else { offset + 1 };
        }
        if let Some((last, starts)) = next {
            let rest = |from| ((last, Position::MAX), stretch(from, bytes.len()));
            damaged.extend(starts.into_iter().map(rest));
        }
        damaged.retain_mut(|(span, it)| {
            let last = |bytes: &[u8]| bytes[..it.size].iter().rposition(|byte| *byte != 0);
            it.size = bytes.get(it.offset..).and_then(last).map_or(0, |last| last + 1);
            overlap(*span, (after, outline.end().1)) && it.size > 0
        });
        self.files.extend((self.places.len() > count || !damaged.is_empty()).then_some(file));
        self.damaged.extend(damaged);
        Ok(())
    }

    /// Counts a batch of the outline as found, though it cannot be [read](Self::read). Says whether it is new.
    pub fn note(&mut self, batch: &Batch) -> bool {
        let (before, through) = (Position(batch.header().first().0 - 1), batch.end().position);
        self.sizes.insert(before, (through, batch.bytes().len()));
        let is_new = !self.places.contains_key(&before);
        self.places.entry(before).or_insert(Place { through, stretch: None });
        is_new
    }

    /// How far a log that ends at `end` can go on.
    pub fn reach(&self, mut end: Position) -> Position {
        while let Some(place) = self.places.get(&end) {
            end = place.through;
        }
        end
    }

    /// What is missing from `after` to `end`: the position before each gap, and its last.
    pub fn gaps(&self, mut after: Position, end: Position) -> Vec<(Position, Position)> {
        let mut gaps = Vec::new();
        while self.reach(after) < end {
            let from = self.reach(after);
            after = self.places.range(from..).next().map_or(end, |(before, _)| *before);
            gaps.push((from, after));
        }
        gaps
    }

    /// The batches after `after`, through `through`, in order. Some may be missing, and more if a
    /// file has changed since the search.
    pub fn read<'a>(
        &'a self,
        outline: &'a Outline,
        (after, through): (Position, Position),
    ) -> impl Iterator<Item = io::Result<Batch>> {
        let places = self.places.range(after..).take_while(move |(_, it)| it.through <= through);
        places.filter_map(move |(_, &Place { through, stretch })| {
            let is_it =
                |batch: &Batch| batch.end().position == through && outline.holds(batch.end());
            self.bytes_of(stretch?).map(|it| Batch::decode(it).ok().filter(is_it)).transpose()
        })
    }

    /// What may be damaged copies of the batches in `gaps` that [`read`](Self::read) lacks.
    pub fn read_damaged(&self, gaps: &[Span]) -> impl Iterator<Item = io::Result<Remnant>> {
        let is_lacking = |span: Span, gap: &Span| {
            overlap(span, *gap) && self.reach(span.0.max(gap.0)) < span.1.min(gap.1)
        };
        let all = self.damaged.iter();
        all.filter(move |(span, _)| gaps.iter().any(|gap| is_lacking(*span, gap)))
            .map(|&(span, it)| Ok(Remnant { span, offset: it.offset, bytes: self.bytes_of(it)? }))
    }

    /// The outline's batches that can be made of another node's `remnant`, with ours and those that
    /// have come before. They count as [noted](Self::note).
    pub fn join(&mut self, outline: &Outline, remnant: Remnant) -> io::Result<Vec<Batch>> {
        let span = (remnant.span.0.max(self.after), remnant.span.1);
        let mut all: Vec<_> = self.read_damaged(&[span]).collect::<io::Result<_>>()?;
        all.extend(self.held.iter().filter(|it| overlap(it.span, span)).cloned());
        all.push(remnant.clone());
        let held: usize = self.held.iter().map(|it| it.bytes.len()).sum();
        self.held.extend((held + remnant.bytes.len() <= MAX_HELD_BYTES).then_some(remnant));

        let (whole, mut joined) = (all.clone(), Vec::new());
        // Only a batch's size tells where the next begins, if that has lost its header too.
        while let Some(before) = all.iter().map(|it| it.span.0).min() {
            let mut copies = Vec::<Remnant>::new();
            for copy in all.extract_if(.., |it| it.span.0 == before) {
                copies
                    .extend((copies.len() < MAX_COPIES && !copies.contains(&copy)).then_some(copy));
            }
            if before >= self.after && !self.places.contains_key(&before) {
                let is_wanted =
                    |it: &BatchHeader| it.first() == before.next() && outline.holds(it.end);
                let is_headed =
                    |it: &&Remnant| BatchHeader::decode(&it.bytes).is_ok_and(|it| is_wanted(&it));
                let headed = copies.iter().find(is_headed).cloned();
                if let Some(headed) = &headed {
                    let mut located: Vec<_> =
                        whole.iter().filter_map(|it| it.locate(headed)).collect();
                    located.retain(|it| !copies.contains(it));
                    copies.splice(..0, located);
                }
                let bytes: Vec<_> = copies.iter().map(|it| &it.bytes[..]).collect();
                let with_located = |copy: &Remnant| {
                    let located = whole.iter().flat_map(|it| it.locate_unchecked(copy));
                    let mut new = located.filter(|it| !copies.contains(it));
                    new.find_map(|it| join(&[&copy.bytes, &it.bytes], is_wanted))
                };
                let batch = join(&bytes, is_wanted)
                    .or_else(|| copies.iter().filter(|_| headed.is_none()).find_map(with_located));
                joined.extend(batch.filter(|batch| self.note(batch)));
            }
            if let Some(&size) = self.sizes.get(&before) {
                let mut rests: Vec<_> =
                    copies.iter().flat_map(|it| it.rests(size).enumerate()).collect();
                rests.sort_by_key(|(rank, _)| *rank);
                all.extend(rests.into_iter().map(|(_, rest)| rest));
            }
        }
        Ok(joined)
    }

    fn bytes_of(&self, Stretch { file, offset, size }: Stretch) -> io::Result<Bytes> {
        let (from, skip) = (offset / BLOCK * BLOCK, offset % BLOCK);
        let blocks = self.files[file].read(from as u64, (skip + size).next_multiple_of(BLOCK))?;
        Ok(blocks.slice(skip..skip + size))
    }
}

/// Puts `batches` in a new file in `dir`, where [`Finds`] will find them.
pub fn save_finds(vfs: &(dyn Vfs + 'static), dir: &Path, batches: &[Batch]) -> io::Result<()> {
    let mut bytes = batches.iter().map(|batch| &batch.bytes()[..]).collect::<Vec<_>>().concat();
    bytes.resize(bytes.len().next_multiple_of(BLOCK), 0);
    // A crash may leave any part of it, which does no harm.
    let file = vfs.open(&dir.join(format!("{:016x}.{FOUND}", vfs.nonce())), Open::Write)?;
    file.write_all_at(&bytes, 0)?;
    file.sync()?;
    vfs.sync_dir(dir)
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

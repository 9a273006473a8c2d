//! Reads every byte of a run against its checksums.
//!
//! A scan cannot vouch for a run. It passes over the blocks of a cleared collection and over large
//! values that have been replaced, and it uses the index in memory. But a copy of the run has all of
//! those bytes, and the next start needs the index on disk.
//!
//! Nor can the page cache or an open handle vouch for it: the disk may have rotted under the one, and
//! the name may be gone from under the other. So a check opens the file anew, and reads the disk.

use std::ops::{ControlFlow, Range};

use abreast_vfs::File;
use xxhash_rust::xxh3::Xxh3;

use super::codec::{self, CHECKSUM_BYTES};
use super::pool::OnMiss;
use super::run::{Run, frame_seed};
use crate::{Error, Pacer, Result};

/// It holds no more than this, however large a block is.
const READ_BYTES: u64 = 256 << 10;

/// Why a check has ended early.
enum Stop {
    Asked,
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// Checks `blocks` of `run`, and what follows the last block if `has_index`. Breaks if `pacer` does.
pub(super) fn check(
    run: &Run,
    blocks: Range<usize>,
    has_index: bool,
    pacer: &mut Pacer<'_>,
) -> Result<ControlFlow<()>> {
    Reader::new(run, Some(run.file.open_on_disk()?), pacer).check(blocks, has_index)
}

/// The same, but damage only marks the run, since no object may depend on it.
pub(super) fn check_or_mark(
    run: &Run,
    blocks: Range<usize>,
    has_index: bool,
    pacer: &mut Pacer<'_>,
) -> Result<ControlFlow<()>> {
    if run.file.note_if_stranded() {
        return Reader::new(run, None, pacer).check(blocks, has_index);
    }
    match check(run, blocks.clone(), has_index, pacer) {
        Err(Error::Corrupt(what)) => {
            tracing::warn!(run = run.about.file_name(), "a run is damaged: {what}");
            let as_read = Reader::new(run, None, pacer).check(blocks, has_index);
            run.file.mark_damaged(as_read.is_ok());
            Ok(as_read.unwrap_or(ControlFlow::Continue(())))
        }
        outcome => outcome,
    }
}

struct Reader<'a, 'p> {
    run: &'a Run,
    /// Without this it reads as a lookup or a merge does.
    on_disk: Option<Box<dyn File>>,
    pacer: &'a mut Pacer<'p>,
    /// What the file holds from `from` on. It reads ahead no further than `end`.
    bytes: Vec<u8>,
    from: u64,
    end: u64,
}

impl<'a, 'p> Reader<'a, 'p> {
    fn new(run: &'a Run, on_disk: Option<Box<dyn File>>, pacer: &'a mut Pacer<'p>) -> Self {
        Self { run, on_disk, pacer, bytes: Vec::new(), from: 0, end: 0 }
    }

    fn check(mut self, blocks: Range<usize>, has_index: bool) -> Result<ControlFlow<()>> {
        let outcome = self.check_blocks(blocks);
        match outcome.and_then(|()| if has_index { self.check_index() } else { Ok(()) }) {
            Ok(()) => Ok(ControlFlow::Continue(())),
            Err(Stop::Asked) => Ok(ControlFlow::Break(())),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    fn check_blocks(&mut self, blocks: Range<usize>) -> Result<(), Stop> {
        let run = self.run;
        self.end = run.index.offset(blocks.end);
        for block in blocks {
            let read = |size: &mut [u8], at| {
                size.copy_from_slice(self.read(at..at + size.len() as u64)?);
                Ok::<_, Stop>(true)
            };
            let [entries, value] = run.frames_by(block, read)?.expect("it has waited");
            self.check_frame(entries)?;
            if run.index.has_value_out_of_line(block) {
                self.check_frame(value)?;
            }
        }
        Ok(())
    }

    fn check_frame(&mut self, place: Range<u64>) -> Result<(), Stop> {
        let (run, body) = (self.run, place.start + CHECKSUM_BYTES as u64..place.end);
        if place.end - place.start <= READ_BYTES {
            return Ok(run.verify(self.read(place.clone())?, place.start).map(drop)?);
        }
        let found = *self.read(place.start..body.start)?.first_chunk().expect("it has read them");
        let hash = self.hash(body, frame_seed(run.about.id, place.start))?;
        Ok(codec::verify_hash(found, hash)?)
    }

    fn check_index(&mut self) -> Result<(), Stop> {
        let about = self.run.about;
        self.end = about.size;
        let hash = self.hash(about.index_offset..about.size, 0)?;
        Ok(about.verify_index(hash)?)
    }

    fn hash(&mut self, place: Range<u64>, seed: u64) -> Result<u64, Stop> {
        let mut hasher = Xxh3::with_seed(seed);
        for start in place.clone().step_by(READ_BYTES as usize) {
            hasher.update(self.read(start..place.end.min(start + READ_BYTES))?);
        }
        Ok(hasher.digest())
    }

    /// `place` has at most [`READ_BYTES`], and starts no earlier than the last.
    fn read(&mut self, place: Range<u64>) -> Result<&[u8], Stop> {
        if place.end > self.from + self.bytes.len() as u64 {
            let size = READ_BYTES.min(self.end - place.start);
            if (self.pacer)(size).is_break() {
                return Err(Stop::Asked);
            }
            self.bytes.resize(size as usize, 0);
            self.from = place.start;
            let (file, bytes) = (&self.run.file, &mut self.bytes);
            match &self.on_disk {
                Some(on_disk) => file.read_from(&**on_disk, bytes, self.from, OnMiss::Wait)?,
                None => file.read(bytes, self.from, OnMiss::Wait)?,
            };
        }
        Ok(&self.bytes[(place.start - self.from) as usize..(place.end - self.from) as usize])
    }
}

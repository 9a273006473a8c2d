//! Reads every byte of a run against its checksums.
//!
//! A scan cannot vouch for a run. It passes over the blocks of a cleared collection and over large
//! values that have been replaced, and it uses the index in memory. But a copy of the run has all of
//! those bytes, and the next start needs the index on disk.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering::Relaxed;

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
    let mut reader = Reader { run, pacer, bytes: Vec::new(), from: 0, end: 0 };
    let outcome = reader.check_blocks(blocks);
    match outcome.and_then(|()| if has_index { reader.check_index() } else { Ok(()) }) {
        Ok(()) => Ok(ControlFlow::Continue(())),
        Err(Stop::Asked) => Ok(ControlFlow::Break(())),
        Err(Stop::Failed(error)) => Err(error),
    }
}

/// The same, but damage only marks the run, since no object may depend on it.
pub(super) fn check_or_mark(
    run: &Run,
    blocks: Range<usize>,
    has_index: bool,
    pacer: &mut Pacer<'_>,
) -> Result<ControlFlow<()>> {
    match check(run, blocks, has_index, pacer) {
        Err(Error::Corrupt(what)) => {
            tracing::warn!(run = run.about.file_name(), "a run is damaged: {what}");
            run.file.is_damaged.store(true, Relaxed);
            Ok(ControlFlow::Continue(()))
        }
        outcome => outcome,
    }
}

struct Reader<'a, 'p> {
    run: &'a Run,
    pacer: &'a mut Pacer<'p>,
    /// What the file holds from `from` on. It reads ahead no further than `end`.
    bytes: Vec<u8>,
    from: u64,
    end: u64,
}

impl Reader<'_, '_> {
    fn check_blocks(&mut self, blocks: Range<usize>) -> Result<(), Stop> {
        let run = self.run;
        self.end = run.index.offset(blocks.end);
        for block in blocks {
            let [entries, value] = run.frames(block, OnMiss::Wait)?.expect("it has waited");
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
            self.run.file.read(&mut self.bytes, self.from, OnMiss::Wait)?;
        }
        Ok(&self.bytes[(place.start - self.from) as usize..(place.end - self.from) as usize])
    }
}

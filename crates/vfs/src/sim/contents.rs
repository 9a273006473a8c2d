//! The bytes of a simulated file, as readers see them and as a power loss would leave them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::BLOCK;

/// A block can be torn at multiples of this.
const SECTOR: usize = 512;

/// Clones share their bytes until they change, so forking a disk is cheap.
#[derive(Clone, Default)]
pub(super) struct Contents {
    visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced: Vec<Edit>,
    /// The numbers of the blocks that take no room: those that were punched, or that a write skipped.
    holes: BTreeSet<usize>,
    /// The bytes whose lowest bit has flipped in `durable` alone.
    rotten: BTreeSet<usize>,
}

#[derive(Clone)]
pub(super) enum Edit {
    Write { offset: usize, bytes: Arc<[u8]> },
    Resize(usize),
}

impl Contents {
    pub(super) fn visible(&self) -> &[u8] {
        &self.visible
    }

    pub(super) fn rot(&mut self, offset: usize) {
        assert!(self.rotten.insert(offset), "a byte rots once");
        Arc::make_mut(&mut self.durable)[offset] ^= 1;
    }

    /// Turns the visible `bytes` from `offset` on into those that the disk has.
    pub(super) fn show_rot(&self, bytes: &mut [u8], offset: usize) {
        self.rotten.range(offset..offset + bytes.len()).for_each(|at| bytes[at - offset] ^= 1);
    }

    /// The room that it takes on the disk.
    pub(super) fn allocated_bytes(&self) -> usize {
        self.visible.len() - BLOCK * self.holes.range(..self.visible.len() / BLOCK).count()
    }

    /// How much of a write to `range` succeeds, if the disk has `free` bytes.
    pub(super) fn writable(&self, range: Range<usize>, mut free: usize) -> usize {
        for block in range.start / BLOCK..range.end.div_ceil(BLOCK) {
            let (start, end) = (block * BLOCK, range.end.min((block + 1) * BLOCK));
            let allocated_to =
                if self.holes.contains(&block) { start } else { self.visible.len().max(start) };
            if end > allocated_to + free {
                return (allocated_to + free).saturating_sub(range.start);
            }
            free -= end.saturating_sub(allocated_to);
        }
        range.len()
    }

    pub(super) fn punch_hole(&mut self, range: Range<usize>) {
        let (offset, end) = (range.start, range.end.min(self.visible.len()));
        if offset < end {
            self.edit(Edit::Write { offset, bytes: vec![0; end - offset].into() });
            self.holes.extend(offset / BLOCK..end / BLOCK);
        }
    }

    pub(super) fn edit(&mut self, edit: Edit) {
        let filled = match &edit {
            Edit::Write { offset, bytes } => {
                self.holes.extend(self.visible.len().div_ceil(BLOCK)..offset / BLOCK);
                offset / BLOCK..(offset + bytes.len()).div_ceil(BLOCK)
            }
            Edit::Resize(size) => size / BLOCK..usize::MAX,
        };
        self.holes.retain(|block| !filled.contains(block));
        self.rotten.retain(|at| match &edit {
            Edit::Write { offset, bytes } => !(*offset..offset + bytes.len()).contains(at),
            Edit::Resize(size) => at < size,
        });
        edit.apply(Arc::make_mut(&mut self.visible));
        self.unsynced.push(edit);
    }

    pub(super) fn sync(&mut self) {
        for edit in self.unsynced.drain(..) {
            edit.apply(Arc::make_mut(&mut self.durable));
        }
    }

    /// Gives up on what is unsynced. The disk keeps about the share `survival` of it, and readers
    /// still see all of it. That is what Linux does when a sync fails.
    pub(super) fn drop_unsynced(&mut self, survival: f64, rng: &mut SmallRng) {
        for edit in self.unsynced.drain(..) {
            if survival > 0.0 {
                edit.apply_partly(Arc::make_mut(&mut self.durable), survival, rng);
            }
        }
    }

    /// From now on, readers see what the disk has.
    pub(super) fn drop_cache(&mut self) {
        self.visible = Arc::clone(&self.durable);
        self.rotten.clear();
        // A punch that was lost has freed nothing.
        self.holes.retain(|block| self.visible.chunks(BLOCK).nth(*block) == Some(&[0; BLOCK]));
    }
}

impl Edit {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write(file, *offset, bytes),
            Self::Resize(size) => file.resize(*size, 0),
        }
    }

    /// Each block meets its own fate, so a later write can survive where an earlier one does not.
    fn apply_partly(&self, file: &mut Vec<u8>, survival: f64, rng: &mut SmallRng) {
        let Self::Write { offset, bytes } = self else {
            if rng.random_bool(survival) {
                self.apply(file);
            }
            return;
        };
        let (start, end) = (*offset, offset + bytes.len());
        // The new size can reach the disk without the data.
        if rng.random_bool(survival) {
            file.resize(file.len().max(end), 0);
        }
        for block in (start / BLOCK * BLOCK..end).step_by(BLOCK) {
            let (arrived, torn) =
                (rng.random_bool(survival), rng.random_bool((1.0 - survival) / 2.0));
            for sector in (block..block + BLOCK).step_by(SECTOR) {
                let (from, to) = (sector.max(start), end.min(sector + SECTOR));
                if from < to && if torn { rng.random() } else { arrived } {
                    write(file, from, &bytes[from - start..to - start]);
                }
            }
            if torn && rng.random_ratio(1, 4) {
                let size = file.len();
                rng.fill(&mut file[block.min(size)..size.min(block + BLOCK)]);
            }
        }
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}

//! Writes a stretch of a run's blocks in memory, so that [another thread](crate::lsm::slices) can.

use super::{LONG_FIELD_BYTES, RunWriter};
use crate::lsm::codec::Frame;
use crate::lsm::filter::Item;
use crate::{Key, Result};

/// What the run's writer needs of a part, besides its blocks, its index and its sample.
#[derive(Default)]
pub(super) struct Contents {
    /// For the filter.
    pub(super) items: Vec<Item>,
    /// The key and the field that its first block starts with.
    first: Option<(Vec<u8>, Vec<u8>)>,
}

impl Contents {
    pub(super) fn note_block(&mut self, key: &[u8], field: &[u8]) {
        let start = &field[..field.len().min(LONG_FIELD_BYTES)];
        self.first.get_or_insert_with(|| (key.to_vec(), start.to_vec()));
    }
}

impl RunWriter<'_> {
    /// A writer for objects that will come after all that this one has by the time of [`Self::append`].
    /// They may go on with its last key's members, and then do not repeat that key's clear.
    pub(in crate::lsm) fn part(&self) -> Self {
        let writer = Self::new(self.tree, self.purpose, &[]).using(self.dictionary.clone());
        Self { part: Some(Contents::default()), older: self.older.clone(), ..writer }
    }

    /// Adds the blocks of `part` as they are.
    pub(in crate::lsm) fn append(&mut self, mut part: Self) -> Result<()> {
        part.store_lone_clear()?;
        part.end_block()?;
        let Self { part: contents, index, unwritten: blocks, sampler, last, has_clears, .. } = part;
        let Contents { items, first } = contents.expect("it is a part");
        let Some((key, field)) = first else { return Ok(()) };
        let is_new_key = self.move_to(Key { hash: index.fence(0), bytes: &key })?;
        assert!(is_new_key || self.last.field < field, "a key's objects come in order");
        self.store_lone_clear()?;
        self.end_block()?;
        self.begin_block(&field);
        self.index.begin_part(&index);
        for block in 0..index.len() {
            let (start, end) = (index.offset(block) as usize, index.offset(block + 1) as usize);
            let (mut stored, is_out_of_line) =
                (&blocks[start..end], index.has_value_out_of_line(block));
            if is_out_of_line {
                let (size, frames) = stored.split_first_chunk().expect("it starts with a size");
                let (entries, value) = frames.split_at(u32::from_le_bytes(*size) as usize);
                self.unwritten.extend_from_slice(size);
                self.copy_frame(entries);
                stored = value;
            }
            self.copy_frame(stored);
            self.index.push_block(index.fence(block), is_out_of_line, (end - start) as u64);
            self.write_some()?;
        }
        items.into_iter().for_each(|item| self.filter.add(item));
        // The part's sample is spread evenly over it, and so stands for it as one large block.
        (1..).zip(sampler.finish()).for_each(|(end, probe)| self.sampler.add_entry(end, probe));
        self.sampler.end_block(blocks.len() as u64);
        (self.last, self.has_clears) = (last, self.has_clears || has_clears);
        Ok(())
    }

    fn copy_frame(&mut self, stored: &[u8]) {
        let (start, seed) = (self.unwritten.len(), self.next_seed());
        self.unwritten.extend_from_slice(stored);
        Frame::reseed(&mut self.unwritten[start..], seed);
    }
}

//! Writes one run, for a checkpoint or a compaction.

use std::path::PathBuf;
use std::sync::Arc;

use abreast_vfs::{File, Open};
use xxhash_rust::xxh3::xxh3_64;

use super::codec::{Dictionary, Encoder};
use super::filter::{FilterBuilder, Item};
use super::index::{Index, OUT_OF_LINE, shared_prefix};
use super::run::{Descriptor, Run, path_in};
use super::{Tree, block};
use crate::{Key, Result};

/// A block ends once it has this much. A lookup decompresses all of it, and a smaller block would
/// spend more on its frame and its fence.
const BLOCK_BYTES: usize = 1 << 10;
/// A value of this size or more is stored out of line.
const LARGE_VALUE_BYTES: usize = 16 << 10;
/// How much is handed to the disk at a time. The log's syncs queue behind it.
const WRITE_BYTES: usize = 512 << 10;

/// A file that is removed again unless it is kept.
pub(super) struct Draft<'a> {
    tree: &'a Tree,
    path: Option<PathBuf>,
}

impl Draft<'_> {
    /// From now on a manifest may name it.
    pub(super) fn keep(mut self) {
        self.path = None;
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // If this fails, the next start removes it.
        self.path.iter().for_each(|path| _ = self.tree.vfs.remove_file(path));
    }
}

/// Takes clears and objects as a [`Writer`](crate::Writer) does. It makes no file for none.
pub(super) struct RunWriter<'a> {
    tree: &'a Tree,
    id: u64,
    dictionary: Arc<Dictionary>,
    encoder: Encoder,
    /// Whether its blocks are new data, and so worth training the next dictionary on.
    offers_samples: bool,
    file: Option<(Box<dyn File>, Draft<'a>)>,
    /// How much the file has, and what comes next.
    written: u64,
    unwritten: Vec<u8>,
    index: Index,
    filter: FilterBuilder,
    has_clears: bool,
    block: Vec<u8>,
    /// The hash of the block's first key, and how many objects it has.
    fence: (u64, u16),
    last: Last,
}

/// The last entry that a writer was given.
#[derive(Default)]
struct Last {
    hash: Option<u64>,
    key: Vec<u8>,
    field: Vec<u8>,
    /// The key was cleared, and no block says so yet. It waits for the key's first object, since a
    /// search for the header must find both.
    owes_clear: bool,
    /// The hash of the last key that is in any block, and whether that is this key in this block.
    stored_hash: Option<u64>,
    is_in_block: bool,
}

impl<'a> RunWriter<'a> {
    pub(super) fn new(tree: &'a Tree, offers_samples: bool) -> Result<Self> {
        let dictionary = tree.dictionary.load_full();
        Ok(Self {
            tree,
            id: tree.vfs.nonce(),
            encoder: Encoder::new(&dictionary)?,
            dictionary,
            offers_samples,
            file: None,
            written: 0,
            unwritten: Vec::new(),
            index: Index::default(),
            filter: FilterBuilder::default(),
            has_clears: false,
            block: Vec::new(),
            fence: (0, 0),
            last: Last::default(),
        })
    }

    pub(super) fn clear_members(&mut self, key: Key<'_>) -> Result<()> {
        assert!(self.move_to(key)?, "a clear comes before its key's objects");
        self.filter.add(Item::clear(key.hash));
        (self.last.owes_clear, self.has_clears) = (true, true);
        Ok(())
    }

    /// `item` is that of the object.
    pub(super) fn put(
        &mut self,
        (key, field, item): (Key<'_>, &[u8], Item),
        value: Option<&[u8]>,
    ) -> Result<()> {
        let is_first = self.move_to(key)? || self.last.owes_clear;
        assert!(is_first || *self.last.field < *field, "a key's objects come in order");
        self.filter.add(item);
        if !field.is_empty() && self.last.field.is_empty() {
            self.filter.add(Item::members(key.hash));
        }
        self.make_room(field, field.len() + value.map_or(0, <[u8]>::len))?;
        let large = value.filter(|value| value.len() >= LARGE_VALUE_BYTES);
        let shared = if self.last.is_in_block { shared_prefix(&self.last.field, field) } else { 0 };
        self.store_key();
        block::put_object(&mut self.block, field, shared, large.map_or(value, |_| Some(&[])));
        self.fence.1 += 1;
        field.clone_into(&mut self.last.field);
        if large.is_some() { self.end_block(large) } else { Ok(()) }
    }

    pub(super) fn bytes_written(&self) -> u64 {
        self.written
    }

    /// Says whether `key` is another than the last.
    fn move_to(&mut self, key: Key<'_>) -> Result<bool> {
        let last = self.last.hash.map(|hash| Key { hash, bytes: &self.last.key });
        if last == Some(key) {
            return Ok(false);
        }
        assert!(last < Some(key), "keys come in order");
        self.store_lone_clear()?;
        if self.last.hash.replace(key.hash) == Some(key.hash) {
            self.index.push_collision(key.hash);
        }
        key.bytes.clone_into(&mut self.last.key);
        self.last.field.clear();
        self.last.is_in_block = false;
        Ok(true)
    }

    fn store_lone_clear(&mut self) -> Result<()> {
        if self.last.owes_clear {
            self.make_room(&[], 0)?;
            self.store_key();
        }
        Ok(())
    }

    /// Starts another block if this one is full. A large object gets a block to itself, so that its
    /// neighbours' lookups do not pay for it.
    fn make_room(&mut self, field: &[u8], bytes: usize) -> Result<()> {
        if self.block.len() >= BLOCK_BYTES || bytes >= BLOCK_BYTES && !self.block.is_empty() {
            self.end_block(None)?;
        }
        if self.block.is_empty() && self.last.stored_hash == self.last.hash {
            self.index.push_separator(&self.last.field, field);
        }
        Ok(())
    }

    fn store_key(&mut self) {
        let last = &mut self.last;
        if self.block.is_empty() {
            self.fence = (last.hash.expect("there is a key"), 0);
        }
        if !std::mem::replace(&mut last.is_in_block, true) {
            block::put_key(&mut self.block, &last.key, std::mem::take(&mut last.owes_clear));
            last.stored_hash = last.hash;
        }
    }

    /// `large` is the value of its only object, if that goes out of line.
    fn end_block(&mut self, large: Option<&[u8]>) -> Result<()> {
        let Self { encoder, unwritten, .. } = self;
        let (before, (hash, objects)) = (unwritten.len(), self.fence);
        let seed = |unwritten: &Vec<u8>| self.id ^ (self.written + unwritten.len() as u64);
        if let Some(value) = large {
            unwritten.extend_from_slice(&[0; 4]);
            encoder.encode(&self.block, seed(unwritten), unwritten)?;
            let size = (unwritten.len() - before - 4) as u32;
            unwritten[before..][..4].copy_from_slice(&size.to_le_bytes());
            encoder.encode(value, seed(unwritten), unwritten)?;
        } else {
            encoder.encode(&self.block, seed(unwritten), unwritten)?;
        }
        if self.offers_samples {
            self.tree.trainer.offer(&self.block, xxh3_64(&seed(unwritten).to_le_bytes()));
        }
        self.index.push_block(
            hash,
            large.map_or(objects, |_| OUT_OF_LINE),
            unwritten.len() - before,
        );
        self.block.clear();
        self.last.is_in_block = false;
        if self.unwritten.len() >= WRITE_BYTES { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        let (file, _) = match &mut self.file {
            Some(file) => file,
            None => {
                let path = path_in(&self.tree.dir, self.id);
                let file = self.tree.vfs.open(&path, Open::CreateNew)?;
                self.file.insert((file, Draft { tree: self.tree, path: Some(path) }))
            }
        };
        let size = self.unwritten.len() as u64;
        file.write_all_at(&self.unwritten, self.written)?;
        file.start_writeback(self.written, size);
        self.written += size;
        self.unwritten.clear();
        self.unwritten.shrink_to(2 * WRITE_BYTES);
        Ok(())
    }

    /// Syncs the file, but not its name. `checkpoint` is the number of the newest that it covers.
    pub(super) fn finish(mut self, checkpoint: u64) -> Result<Option<(Run, Draft<'a>)>> {
        self.store_lone_clear()?;
        if self.last.stored_hash.is_none() {
            return Ok(None);
        }
        if !self.block.is_empty() {
            self.end_block(None)?;
        }
        let (filter, start) = (std::mem::take(&mut self.filter).finish(), self.unwritten.len());
        postcard::to_io(&self.index, &mut self.unwritten).expect("a vector takes any bytes");
        filter.encode(&mut self.unwritten);
        let about = Descriptor {
            id: self.id,
            checkpoint,
            dictionary: self.dictionary.id,
            has_clears: self.has_clears,
            size: self.written + self.unwritten.len() as u64,
            index_offset: self.written + start as u64,
            index_checksum: xxh3_64(&self.unwritten[start..]),
        };
        self.write()?;
        let (file, draft) = self.file.expect("it has just been written to");
        file.sync()?;
        Ok(Some((Run::new(file, about, self.dictionary, self.index, filter), draft)))
    }
}

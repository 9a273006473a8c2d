//! Compression of data on its way between machines.
//!
//! Each frame is packed by itself. A context carried from one to the next would save another
//! twentieth of the bytes, but then every backup would need a compressor of its own.

use std::cell::RefCell;
use std::io;

use abreast_log::{Batch, BatchHeader};
use bytes::Bytes;
use parking_lot::Mutex;
use zstd::bulk::{Compressor, Decompressor};

/// The lowest level of Zstandard that codes single bytes, which is most of the gain on text.
const LEVEL: i32 = 1;
/// Smaller data is not worth packing.
const MIN_SIZE: usize = 512;
/// How many batches a [`Packer`] remembers.
const SLOTS: usize = 32;
/// It remembers none that is larger.
const MAX_REMEMBERED_SIZE: usize = 2 * Batch::FULL_SIZE;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A shorter form of `data`, if there is one.
pub(super) fn pack(data: &[u8]) -> Option<Bytes> {
    if data.len() < MIN_SIZE {
        return None;
    }
    let packed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(data)).ok()?;
    (packed.len() < data.len()).then(|| packed.into())
}

/// Fails rather than make more than `size` bytes.
pub(super) fn unpack(packed: &[u8], size: usize) -> io::Result<Bytes> {
    Ok(DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(packed, size))?.into())
}

/// Packs each batch once, however many links send it at about the same time.
#[derive(Debug, Default)]
pub(crate) struct Packer([Mutex<Option<Slot>>; SLOTS]);

#[derive(Debug)]
struct Slot {
    /// It has the body's checksum, so no other batch is taken for this one, even after a cut.
    header: BatchHeader,
    packed: Option<Bytes>,
}

impl Packer {
    pub(super) fn pack(&self, batch: &Batch) -> Option<Bytes> {
        if batch.bytes().len() > MAX_REMEMBERED_SIZE {
            return pack(batch.bytes());
        }
        // A batch begins with a checksum, which is as good as a hash. The lock is kept while
        // packing, since whoever waits for it most likely wants the same batch.
        let mut slot = self.0[usize::from(batch.bytes()[0]) % SLOTS].lock();
        slot.take_if(|slot| slot.header != *batch.header());
        let new = || Slot { header: *batch.header(), packed: pack(batch.bytes()) };
        slot.get_or_insert_with(new).packed.clone()
    }
}

//! Hashes of comments and captions, so that checking a text seldom means making it again.
//!
//! A page of comments has twenty texts, and making one costs several times what hashing it does.
//! This is only a cache: a text that it does not know is made, and compared byte by byte.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use abreast_view::prefetch::prefetch;
use xxhash_rust::xxh3::xxh3_64;

/// Room for ten minutes of the main job, in 512 MiB. After that, new ids replace the oldest.
pub(super) const SLOT_BITS: u32 = 27;
/// So many slots are allocated together, when the first of them is used.
const CHUNK: usize = 1 << 15;

/// A comment's or picture's serial number, and the lane that made it.
type Id = (u64, u32);

/// One hash for each comment or picture, shared by all lanes.
pub(super) struct Fingerprints(Box<[OnceLock<Box<[AtomicU32]>>]>);

impl Fingerprints {
    pub(super) fn new() -> Self {
        Self((0..(1 << SLOT_BITS) / CHUNK).map(|_| OnceLock::new()).collect())
    }

    /// Notes that `text` is what `seed` makes. It replaces the last text of `id`.
    pub(super) fn insert(&self, id: Id, seed: u64, text: &[u8]) {
        self.slot(id).store(fingerprint(seed, text), Relaxed);
    }

    /// Whether `text` has been inserted for `id` and `seed`. Any other text passes once in 2^32 times.
    pub(super) fn contains(&self, id: Id, seed: u64, text: &[u8]) -> bool {
        self.slot(id).load(Relaxed) == fingerprint(seed, text)
    }

    pub(super) fn prefetch(&self, id: Id) {
        prefetch(self.slot(id));
    }

    /// A lane's ids take consecutive slots. However many lanes there are, they start far apart.
    #[inline]
    fn slot(&self, (serial, lane): Id) -> &AtomicU32 {
        let start = lane.reverse_bits() >> (u32::BITS - SLOT_BITS);
        let index = (u64::from(start) + serial) as usize % (1 << SLOT_BITS);
        let allocate = || (0..CHUNK).map(|_| AtomicU32::new(0)).collect();
        &self.0[index / CHUNK].get_or_init(allocate)[index % CHUNK]
    }
}

/// Never 0, which an unused slot holds.
#[inline]
fn fingerprint(seed: u64, text: &[u8]) -> u32 {
    ((xxh3_64(text) ^ seed) as u32).max(1)
}

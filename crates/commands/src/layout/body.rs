//! The buffer that a header is read into.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use abreast_budget::{Charge, OverBudget};

/// A new buffer has room for a small body and what follows it, and a larger one than the most is
/// not worth keeping.
const USUAL_BYTES: usize = 512;
const MOST_KEPT_BYTES: usize = 16 << 10;
/// A deadline and a tag.
const TRAILER_BYTES: usize = 9;

thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

/// Bytes whose room is handed on to the thread's next command, since most commands open one key at
/// a time, and would otherwise allocate for each with its lock held.
pub(crate) struct Body(Vec<u8>, Charge);

impl Body {
    #[inline]
    pub(super) fn new() -> Self {
        let mut bytes = SPARE.take();
        bytes.clear();
        bytes.reserve(USUAL_BYTES);
        Self(bytes, Charge::default())
    }

    /// Charges the request for this buffer, at `bytes` if it has been charged for fewer.
    #[inline]
    pub(super) fn charge(&mut self, bytes: usize) -> Result<(), OverBudget> {
        self.1.add(bytes.max(USUAL_BYTES).saturating_sub(self.1.bytes()))
    }

    /// Makes room for `len` bytes and the rest of a header, so that a large value is not copied
    /// again when it is saved.
    #[inline]
    pub(crate) fn make_room(&mut self, len: usize) -> Result<(), OverBudget> {
        let capacity = len + TRAILER_BYTES;
        self.charge(capacity)?;
        self.0.reserve_exact(capacity.saturating_sub(self.0.len()));
        Ok(())
    }
}

impl Drop for Body {
    #[inline]
    fn drop(&mut self) {
        if self.0.capacity() <= MOST_KEPT_BYTES {
            SPARE.set(std::mem::take(&mut self.0));
        }
    }
}

impl Deref for Body {
    type Target = Vec<u8>;

    #[inline]
    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Body {
    #[inline]
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

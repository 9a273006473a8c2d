//! The buffer in which a header's body is edited.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use abreast_budget::{Charge, OverBudget};

/// A new buffer has room for a small body, and a larger one than the most is
/// not worth keeping.
const USUAL_BYTES: usize = 512;
const MOST_KEPT_BYTES: usize = 16 << 10;

thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

/// Bytes whose room is handed on to the thread's next command, since most commands open one key at
/// a time, and would otherwise allocate for each with its lock held. The default one has no room.
#[derive(Default)]
pub(crate) struct Body(Vec<u8>, Charge);

impl Body {
    /// Makes it a copy of a stored body.
    #[inline(always)]
    pub(super) fn fill(&mut self, stored: &[u8]) -> Result<(), OverBudget> {
        self.charge(stored.len())?;
        if self.0.capacity() == 0 {
            SPARE.with(|spare| spare.swap(Cell::from_mut(&mut self.0)));
        }
        self.0.clear();
        self.0.reserve(USUAL_BYTES.max(stored.len()));
        self.0.extend_from_slice(stored);
        Ok(())
    }

    /// Charges the request for this buffer, at `bytes` if it has been charged for fewer.
    #[inline]
    pub(super) fn charge(&mut self, bytes: usize) -> Result<(), OverBudget> {
        self.1.add(bytes.max(USUAL_BYTES).saturating_sub(self.1.bytes()))
    }

    /// Makes room for `len` bytes in all.
    #[inline]
    pub(crate) fn make_room(&mut self, len: usize) -> Result<(), OverBudget> {
        self.charge(len)?;
        self.0.reserve_exact(len.saturating_sub(self.0.len()));
        Ok(())
    }
}

impl Drop for Body {
    #[inline]
    fn drop(&mut self) {
        if (USUAL_BYTES..=MOST_KEPT_BYTES).contains(&self.0.capacity()) {
            SPARE.with(|spare| spare.swap(Cell::from_mut(&mut self.0)));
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

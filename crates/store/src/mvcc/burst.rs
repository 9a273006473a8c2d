//! Prefetches that are gathered first, and then issued back to back.
//!
//! In a table of gigabytes nearly every object is on a page that the TLB lacks, and a prefetch does not
//! retire until its address is translated. Page walks overlap only if their prefetches are within one
//! instruction window. We measured about 100 ns for a prefetch among other work, and 14 ns for one of
//! 32 in a row. More lines of the same page then cost 1 ns each.

use abreast_view::prefetch::Intent;
use arrayvec::ArrayVec;

const CAPACITY: usize = 128;

/// Memory that will soon be wanted. Nothing here changes a result.
pub(crate) struct Burst {
    /// For each [`Intent`], the starts and the sizes.
    wanted: [ArrayVec<(*const u8, usize), CAPACITY>; 2],
}

impl Burst {
    #[inline(always)]
    pub(crate) fn new() -> Self {
        Self { wanted: [ArrayVec::new(), ArrayVec::new()] }
    }

    #[inline(always)]
    pub(crate) fn add<T: ?Sized>(&mut self, value: &T, intent: Intent) {
        self.add_bytes(std::ptr::from_ref(value).cast::<u8>(), size_of_val(value), intent);
    }

    /// The address need not be valid.
    #[inline(always)]
    pub(crate) fn add_bytes<T>(&mut self, start: *const T, bytes: usize, intent: Intent) {
        if self.wanted[intent as usize].is_full() {
            self.issue();
        }
        self.wanted[intent as usize].push((start.cast(), bytes));
    }

    /// Asks for all that has been added since the last call.
    pub(crate) fn issue(&mut self) {
        for intent in [Intent::Read, Intent::Write] {
            self.wanted[intent as usize].iter().for_each(|(start, _)| intent.prefetch_line(*start));
        }
        for intent in [Intent::Read, Intent::Write] {
            for &(start, bytes) in &self.wanted[intent as usize] {
                // Up to three lines take no loop, whose end would be mispredicted.
                if bytes <= 128 {
                    intent.prefetch_line(start.wrapping_add(bytes / 2));
                    intent.prefetch_line(start.wrapping_add(bytes.saturating_sub(1)));
                } else {
                    intent.prefetch_bytes(start.wrapping_add(64), bytes - 64);
                }
            }
            self.wanted[intent as usize].clear();
        }
    }
}

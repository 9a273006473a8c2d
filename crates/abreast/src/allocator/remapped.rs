//! Blocks of [`REMAPPED_BYTES`] or more. Each is a mapping of its own, which the kernel can grow with
//! no second copy.

#![expect(unsafe_code, reason = "an allocator is unsafe to implement")]

use std::alloc::Layout;
use std::ffi::c_void;
use std::ptr::null_mut;

use abreast_budget::REMAPPED_BYTES;

use super::PAGE;

#[inline]
pub(super) fn suits(layout: Layout) -> bool {
    layout.size() >= REMAPPED_BYTES && layout.align() <= PAGE
}

/// A block of zeros, or null.
#[cold]
pub(super) fn map(size: usize) -> *mut u8 {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the kernel chooses addresses that are not in use.
    let block = or_null(unsafe {
        libc::mmap(null_mut(), size, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0)
    });
    if !block.is_null() {
        // SAFETY: it is only advice, which mimalloc gives too.
        unsafe { libc::madvise(block.cast(), size, libc::MADV_HUGEPAGE) };
    }
    block
}

/// # Safety
/// `block` must be such a mapping of that `size`, which nothing uses any more.
#[cold]
pub(super) unsafe fn unmap(block: *mut u8, size: usize) {
    // SAFETY: as the caller has promised.
    unsafe { libc::munmap(block.cast(), size) };
}

/// # Safety
/// `block` must be such a mapping of the `old` size. Unless the result is null, that takes its place.
#[cold]
pub(super) unsafe fn resize(block: *mut u8, old: usize, new: usize) -> *mut u8 {
    // SAFETY: as the caller has promised.
    or_null(unsafe { libc::mremap(block.cast(), old, new, libc::MREMAP_MAYMOVE) })
}

fn or_null(block: *mut c_void) -> *mut u8 {
    if block == libc::MAP_FAILED { null_mut() } else { block.cast() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_as_it_crosses_that_size_both_ways() {
        let mut block = vec![7_u8; 1 << 20];
        for size in
            [REMAPPED_BYTES - 1, REMAPPED_BYTES, 2 * REMAPPED_BYTES, REMAPPED_BYTES + 1, 1 << 20]
        {
            block.reserve_exact(size - block.len());
            block.shrink_to(size);
            assert!(block.capacity() == size && block.iter().all(|byte| *byte == 7));
        }
    }
}

//! Asking the processor for memory without waiting for it. Nothing here changes a result.

use crate::HashSecret;

/// The bytes that the processor fetches at a time.
pub const CACHE_LINE: usize = 64;
/// Beyond this much of one allocation, the processor sees the pattern by itself.
const MOST_BYTES: usize = 1024;

/// Where in a large collection a command will probably work.
#[derive(Clone, Copy, Debug)]
pub enum Likely<'a> {
    /// It will read the member that has this field.
    Member(&'a [u8]),
    /// It will write, or begin a scan, about here.
    Place(&'a [u8]),
}

/// Passes on what some words of a command lead to, in a key that has this header. An empty one is not known.
pub type FieldsOf = fn(&[u8], &HashSecret, [&[u8]; 2], &mut dyn FnMut(Likely<'_>));

/// How to find the members that a command will touch. Most keys have none, so that work is put off until
/// the header has come.
#[derive(Clone, Copy, Debug)]
pub struct MemberHint<'a> {
    /// What `fields` needs of the command.
    pub words: [&'a [u8]; 2],
    /// Only the commands understand headers and fields.
    pub fields: FieldsOf,
}

/// What memory is wanted for. A line that was fetched for reading has to be fetched again to be
/// written, if another core has read or written it lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// It will only be read.
    Read,
    /// It will be changed.
    Write,
}

impl Intent {
    /// Starts loading the cache line that `address` lies in. It need not be valid.
    #[inline(always)]
    pub fn prefetch_line<T>(self, address: *const T) {
        match self {
            Self::Read => hint::read(address.cast()),
            Self::Write => hint::write(address.cast()),
        }
    }

    /// The same for so many `bytes` from `start`.
    #[inline(always)]
    pub fn prefetch_bytes<T>(self, start: *const T, bytes: usize) {
        lines(start.cast(), bytes).for_each(|line| self.prefetch_line(line));
    }

    /// Starts loading `value` into the cache.
    #[inline]
    pub fn prefetch<T: ?Sized>(self, value: &T) {
        match self {
            Self::Read => prefetch(value),
            Self::Write => {
                prefetch_for_writing(std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
            }
        }
    }
}

/// Starts loading `value` into the cache, to be read.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), size_of_val(value)).for_each(hint::read);
}

/// Starts loading some bytes, and taking them from other cores' caches.
#[inline]
pub fn prefetch_for_writing<T>(start: *const T, bytes: usize) {
    lines(start.cast(), bytes).for_each(hint::write);
}

/// The cache lines that are worth asking for, of so many `bytes` from `start`.
#[inline]
pub fn lines(start: *const u8, bytes: usize) -> impl Iterator<Item = *const u8> {
    let skew = start.addr() % CACHE_LINE;
    let count = (skew + bytes.min(MOST_BYTES)).div_ceil(CACHE_LINE);
    (0..count).map(move |line| start.wrapping_sub(skew).wrapping_add(line * CACHE_LINE))
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no safe prefetch yet")]
mod hint {
    use std::arch::asm;
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

    #[inline]
    pub(super) fn read(address: *const u8) {
        // SAFETY: every x86-64 processor has SSE, and a prefetch of any address is only a hint.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }

    #[inline]
    pub(super) fn write(address: *const u8) {
        // SAFETY: it is only a hint, and those made before 2014 that lack it ignore it.
        unsafe {
            asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly))
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
mod hint {
    pub(super) fn read(_: *const u8) {}
    pub(super) fn write(_: *const u8) {}
}

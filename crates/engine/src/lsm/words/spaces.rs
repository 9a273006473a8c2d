//! Finds the spaces in 16 bytes at once.

use super::{SPACE, WORD_BYTES};

/// A bit for each of `bytes` that is a space, the first lowest.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no safe vectors yet")]
#[inline(always)]
pub(super) fn spaces(bytes: &[u8; WORD_BYTES]) -> u16 {
    use std::arch::x86_64::{_mm_cmpeq_epi8, _mm_loadu_si128, _mm_movemask_epi8, _mm_set1_epi8};
    // SAFETY: every x86-64 processor has SSE2, and it reads just the 16 bytes.
    unsafe {
        let bytes = _mm_loadu_si128(bytes.as_ptr().cast());
        _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(SPACE as i8))) as u16
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(super) use self::portably as spaces;

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
pub(super) fn portably(bytes: &[u8; WORD_BYTES]) -> u16 {
    const ONES: u64 = u64::MAX / 0xff;
    let bytes = u128::from_le_bytes(*bytes);
    let [low, high] = [bytes as u64, (bytes >> 64) as u64].map(|half| {
        let half = half ^ (ONES * u64::from(SPACE));
        let is_zero = !(((half & (ONES * 0x7f)) + ONES * 0x7f) | half) >> 7 & ONES;
        // This gathers the lowest bit of each byte in the highest byte.
        (is_zero.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u16
    });
    low | high << 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ways_find_every_space_and_nothing_else() {
        for places in 0..=u16::MAX {
            let other = |at: usize| [0, 0x1f, 0x21, 0xa0, 0xff][(at + usize::from(places)) % 5];
            let bytes =
                std::array::from_fn(|at| if places >> at & 1 == 1 { SPACE } else { other(at) });
            assert_eq!([spaces(&bytes), portably(&bytes)], [places; 2]);
        }
    }
}

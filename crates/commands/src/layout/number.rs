//! Whole numbers within fields.

use smallvec::SmallVec;

/// A number as bytes that sort as the numbers do: one for its sign and width, and then as few as
/// hold it. Zero is `0x80`, and no first byte is above `0x88`.
#[inline]
pub(super) fn sortable(number: i64) -> SmallVec<[u8; 16]> {
    let (word, len) = sortable_word(number);
    SmallVec::from_buf_and_len(word.to_be_bytes(), len)
}

/// The same bytes at the top of a word whose others are zero, and how many they are.
#[inline]
pub(super) fn sortable_word(number: i64) -> (u128, usize) {
    let width = 8 - (number ^ number >> 63).leading_zeros() as u8 / 8;
    let first = if number < 0 { 0x7f - width } else { 0x80 + width };
    let rest = (u128::from(number as u64) << (64 - 8 * width)) as u64;
    (u128::from(first) << 120 | u128::from(rest) << 56, 1 + usize::from(width))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::field::node_field;

    #[test]
    fn the_stored_bytes_are_a_width_and_the_fewest_that_hold_the_number() {
        assert_eq!(sortable(0)[..], [0x80]);
        assert_eq!(sortable(-1)[..], [0x7f]);
        assert_eq!(sortable(0x1ff)[..], [0x82, 1, 0xff]);
        assert_eq!(sortable(-0x200)[..], [0x7d, 0xfe, 0]);
        assert_eq!(sortable(i64::MIN)[..], [0x77, 0x80, 0, 0, 0, 0, 0, 0, 0]);
        for id in [0, 1, 0xff, 0x100, 0x12_3456, i64::MAX] {
            assert_eq!(node_field(id as u64, 1)[..], [&[0x81], &sortable(id)[..], &[1]].concat());
        }
    }
}

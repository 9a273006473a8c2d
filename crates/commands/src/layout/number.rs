//! Whole numbers within fields.

use smallvec::SmallVec;

/// A number as bytes that sort as the numbers do: one for its sign and width, and then as few as
/// hold it. Zero is `0x80`, and no first byte is above `0x88`.
#[inline]
pub(super) fn sortable(number: i64) -> SmallVec<[u8; 16]> {
    let width = 8 - (number ^ number >> 63).leading_zeros() as u8 / 8;
    let mut bytes = SmallVec::from_slice(&[if number < 0 { 0x7f - width } else { 0x80 + width }]);
    bytes.extend_from_slice(&number.to_be_bytes()[8 - usize::from(width)..]);
    bytes
}

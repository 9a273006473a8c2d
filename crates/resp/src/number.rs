//! Numbers as Redis reads and writes them.

use std::io::Write;

/// Reads an integer in its one canonical form: no `+`, no spaces, no leading zeros, no `-0`.
#[inline]
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    let (negative, digits) = match text {
        [b'0'] => return Some(0),
        [b'-', b'1'..=b'9', ..] => (true, &text[1..]),
        [b'1'..=b'9', ..] => (false, text),
        _ => return None,
    };
    // Any 19 digits fit in a `u64`, and no 20 fit in an `i64`.
    if digits.len() > 19 {
        return None;
    }
    let mut size = 0_u64;
    for byte in digits {
        let digit = Some(byte.wrapping_sub(b'0')).filter(|digit| *digit < 10)?;
        size = size * 10 + u64::from(digit);
    }
    if negative { 0_i64.checked_sub_unsigned(size) } else { size.try_into().ok() }
}

/// A double that is written as an integer.
#[inline]
pub(crate) fn as_whole(value: f64) -> Option<i64> {
    Some(value as i64).filter(|&whole| whole as f64 == value && whole.unsigned_abs() <= 1 << 62)
}

/// The text of a double: the fewest digits that read back exactly, as since Redis 7.2.
pub struct Double {
    text: [u8; 32],
    len: usize,
}

impl Double {
    /// Formats `value`.
    pub fn new(value: f64) -> Self {
        let mut text = [0; 32];
        let mut rest = &mut text[..];
        let written = if let Some(whole) = as_whole(value) {
            rest.write_all(itoa::Buffer::new().format(whole).as_bytes())
        } else if value.is_nan() {
            rest.write_all(b"nan")
        } else {
            let mut buffer = ryu::Buffer::new();
            let shortest = buffer.format(value);
            match shortest.split_once('e') {
                Some((digits, power)) if !power.starts_with('-') => {
                    write!(rest, "{digits}e+{power}")
                }
                _ => rest.write_all(shortest.as_bytes()),
            }
        };
        written.expect("a double takes at most 25 characters");
        let len = 32 - rest.len();
        Self { text, len }
    }

    /// The text.
    pub fn as_bytes(&self) -> &[u8] {
        &self.text[..self.len]
    }
}

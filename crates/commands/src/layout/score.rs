//! Scores as bytes that sort as the numbers do.

const SIGN: u64 = 1 << 63;

/// A double that is not NaN, and not the negative zero, which Redis holds equal to zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Score([u8; 8]);

impl Score {
    /// Below every score.
    pub(super) const MIN: Self = Self([0; 8]);
    /// Above every score.
    pub(super) const MAX: Self = Self([0xff; 8]);

    pub(crate) fn new(value: f64) -> Self {
        assert!(!value.is_nan());
        let bits = (value + 0.0).to_bits();
        Self(if bits & SIGN == 0 { bits | SIGN } else { !bits }.to_be_bytes())
    }

    /// Reads the bytes, with or without their trailing zeros.
    #[inline]
    pub(crate) fn decode(bytes: &[u8]) -> Self {
        // A copy of so few bytes would take a call, and then stall the read of all eight.
        let word = |bytes: &[u8; 4]| u64::from(u32::from_be_bytes(*bytes));
        let bits = match bytes.first_chunk().zip(bytes.last_chunk()) {
            Some((first, last)) => word(first) << 32 | word(last) << (64 - 8 * bytes.len()),
            None => bytes.iter().rfold(0, |bits, byte| bits >> 8 | u64::from(*byte) << 56),
        };
        Self(bits.to_be_bytes())
    }

    pub(crate) fn value(self) -> f64 {
        let bits = u64::from_be_bytes(self.0);
        f64::from_bits(if bits & SIGN == 0 { !bits } else { bits & !SIGN })
    }

    /// The least that is greater. It serves only as a bound.
    pub(crate) fn successor(self) -> Self {
        Self((u64::from_be_bytes(self.0) + 1).to_be_bytes())
    }

    pub(super) fn padded(&self) -> &[u8; 8] {
        &self.0
    }
}

/// The bytes without their trailing zeros, which are most of a small whole number's.
impl AsRef<[u8]> for Score {
    fn as_ref(&self) -> &[u8] {
        &self.0[..8 - u64::from_be_bytes(self.0).trailing_zeros() as usize / 8]
    }
}

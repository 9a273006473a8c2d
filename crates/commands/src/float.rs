//! The arithmetic of `INCRBYFLOAT`.
//!
//! Redis adds in x87's 80 bits and keeps 17 decimals, which hides most rounding: 0.1 and 0.2 make
//! 0.3, where doubles make 0.30000000000000004. Applications store and compare these texts, so the
//! same arithmetic is done here, in software.

use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round, Status};

use crate::failure::{Outcome, error};

/// Redis's bound, which is a little over the longest text that a sum can have.
pub(crate) const MAX_TEXT_BYTES: usize = 5 << 10;

const DECIMALS: usize = 17;

/// A number that is not NaN.
#[derive(Clone, Copy)]
pub(crate) struct Extended(X87DoubleExtended);

impl Extended {
    pub(crate) const ZERO: Self = Self(X87DoubleExtended::ZERO);

    pub(crate) fn parse(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() < MAX_TEXT_BYTES)?;
        // The standard library judges the syntax, as it does for decimal scores.
        let rough: f64 = text.parse().ok()?;
        if !text.bytes().any(|byte| byte.is_ascii_digit()) {
            return rough.is_infinite().then_some(Self(X87DoubleExtended::INFINITY));
        }
        let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?;
        let vanished = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
        (parsed.value.is_finite() && !vanished).then_some(Self(parsed.value))
    }

    pub(crate) fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The text of the sum.
    pub(crate) fn add(self, other: Self) -> Outcome<String> {
        let sum = (self.0 + other.0).value;
        if !sum.is_finite() {
            return Err(error("ERR increment would produce NaN or Infinity"));
        }
        let text = magnitude_text(sum.abs());
        Ok(if sum.is_negative() && text != "0" { format!("-{text}") } else { text })
    }
}

/// `value` rounded to [`DECIMALS`] places, without trailing zeros.
fn magnitude_text(value: X87DoubleExtended) -> String {
    let bits = value.to_bits();
    let mantissa = u128::from(bits as u64);
    let fraction_bits = 16383 + 63 - (bits >> 64) as i32;
    match fraction_bits {
        ..=0 => return format!("{value:MAX_TEXT_BYTES$.MAX_TEXT_BYTES$}"),
        128.. => return "0".to_owned(),
        _ => {}
    }
    // A mantissa has 64 bits and the unit 57, so this is exact.
    let unit = 10u128.pow(DECIMALS as u32);
    let scaled = mantissa * unit;
    let half_to_even = (1 << (fraction_bits - 1)) - 1 + (scaled >> fraction_bits & 1);
    let rounded = (scaled + half_to_even) >> fraction_bits;
    let text = format!("{}.{:0DECIMALS$}", rounded / unit, rounded % unit);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

//! Reads arguments as Redis does, with its errors.

use std::ops::Range;

use abreast_resp::parse_integer;
use smallvec::SmallVec;

use crate::failure::{NOT_A_FLOAT, NOT_AN_INTEGER, Outcome, SYNTAX, error, formatted};

/// Some of a request's words.
pub(crate) type Rest<'a> = &'a [&'a [u8]];

/// Arguments that can be gone through any number of times, though they may not be in a list.
pub trait Words<'a>: ExactSizeIterator<Item = &'a [u8]> + Clone {}

impl<'a, T: ExactSizeIterator<Item = &'a [u8]> + Clone> Words<'a> for T {}

/// The words two by two, unless one would be left over.
#[inline]
pub(crate) fn pairs<'a>(
    mut words: impl Words<'a>,
) -> Option<impl Iterator<Item = [&'a [u8]; 2]> + Clone> {
    let is_even = words.len().is_multiple_of(2);
    is_even.then(|| std::iter::from_fn(move || Some([words.next()?, words.next()?])))
}

/// An option's name in lower case, to match on. What is too long to be one is empty.
pub fn keyword(arg: &[u8]) -> SmallVec<[u8; 16]> {
    let word = if arg.len() <= 32 { arg } else { &[] };
    word.iter().map(u8::to_ascii_lowercase).collect()
}

/// Takes the next argument, which an option requires.
pub(crate) fn value<'a>(rest: &mut Rest<'a>) -> Outcome<&'a [u8]> {
    rest.split_off_first().copied().ok_or(SYNTAX)
}

/// The command's name, as errors spell it.
pub(crate) fn name(args: Rest) -> String {
    String::from_utf8_lossy(args[0]).to_lowercase()
}

/// What C's functions for numbers see of an argument.
pub(crate) fn before_nul(arg: &[u8]) -> &[u8] {
    arg.split(|byte| *byte == 0).next().unwrap_or_default()
}

pub(crate) fn integer(arg: &[u8]) -> Outcome<i64> {
    parse_integer(arg).ok_or(NOT_AN_INTEGER)
}

/// An integer whose sign gives a direction, and so must have an opposite.
pub(crate) fn signed_count(arg: &[u8]) -> Outcome<i64> {
    let (count, max) = (integer(arg)?, i64::MAX);
    if count == i64::MIN {
        let text = format!("ERR value is out of range, value must between -{max} and {max}");
        return Err(formatted(text));
    }
    Ok(count)
}

pub(crate) fn at_least(min: usize, arg: &[u8], otherwise: &'static str) -> Outcome<usize> {
    let count = parse_integer(arg).and_then(|count| usize::try_from(count).ok());
    count.filter(|&count| count >= min).ok_or(error(otherwise))
}

/// How many members to pop.
pub(crate) fn pop_count(arg: &[u8]) -> Outcome<usize> {
    at_least(0, arg, "ERR value is out of range, must be positive")
}

pub(crate) fn key_count(arg: &[u8]) -> Outcome<usize> {
    at_least(1, arg, "ERR numkeys should be greater than 0")
}

/// A double, which may be infinite if it says so but not by overflowing, and is never NaN.
pub(crate) fn float(arg: &[u8]) -> Outcome<f64> {
    // Most scores are whole, and those are read several times faster.
    if let Some(whole) = parse_integer(arg) {
        return Ok(whole as f64);
    }
    let text = str::from_utf8(arg).or(Err(NOT_A_FLOAT))?;
    let Ok(value) = text.parse::<f64>() else {
        return hexadecimal(text)
            .and_then(|(value, is_in_range)| is_in_range.then_some(value))
            .ok_or(NOT_A_FLOAT);
    };
    let mut mantissa = arg.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let out_of_range =
        (value.is_infinite() || value == 0.0) && mantissa.any(|byte| matches!(byte, b'1'..=b'9'));
    if value.is_nan() || out_of_range { Err(NOT_A_FLOAT) } else { Ok(value) }
}

/// A double such as `-0x1.8p3`, which Redis takes since C's `strtod` does, and whether it is in range.
#[cold]
pub(crate) fn hexadecimal(text: &str) -> Option<(f64, bool)> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let number = unsigned.strip_prefix('0')?.strip_prefix(['x', 'X'])?;
    let (digits, power) = number.split_once(['p', 'P']).unwrap_or((number, "0"));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let mut power = i64::from(power.parse::<i32>().ok()?) - 4 * fraction.len() as i64;
    let mut mantissa = None;
    for digit in whole.chars().chain(fraction.chars()) {
        let (digit, bits) = (u64::from(digit.to_digit(16)?), mantissa.get_or_insert(0_u64));
        if *bits >> 60 == 0 {
            *bits = *bits << 4 | digit;
        } else {
            // It can only break a tie in the rounding.
            (*bits, power) = (*bits | u64::from(digit != 0), power + 4);
        }
    }
    let power = power.clamp(-2000, 2000) as i32;
    let value = mantissa? as f64 * 2_f64.powi(power / 2) * 2_f64.powi(power - power / 2);
    let is_in_range = value.is_finite() && (value != 0.0 || mantissa == Some(0));
    Some((if text.starts_with('-') { -value } else { value }, is_in_range))
}

/// The places from `start` to `stop` inclusive that exist among `len`. Negative ones count from
/// the end.
pub(crate) fn span(start: i64, stop: i64, len: usize) -> Range<usize> {
    let from_front = |index: i64| if index < 0 { index + len as i64 } else { index };
    let start = from_front(start).max(0);
    let end = from_front(stop).min(len as i64 - 1) + 1;
    if start < end { start as usize..end as usize } else { 0..0 }
}

/// The arguments of `LMPOP` and `ZMPOP`: the places of the keys, the name of an end, and a count.
pub(crate) fn multi_pop<End>(
    args: Rest,
    end: fn(&[u8]) -> Outcome<End>,
) -> Outcome<(Range<usize>, End, usize)> {
    let (keys, mut rest) = args[2..].split_at_checked(key_count(args[1])?).ok_or(SYNTAX)?;
    let end = end(value(&mut rest)?)?;
    let mut count = None;
    while let Some(option) = rest.split_off_first() {
        if count.is_some() || !option.eq_ignore_ascii_case(b"count") {
            return Err(SYNTAX);
        }
        count = Some(at_least(1, value(&mut rest)?, "ERR count should be greater than 0")?);
    }
    Ok((2..2 + keys.len(), end, count.unwrap_or(1)))
}

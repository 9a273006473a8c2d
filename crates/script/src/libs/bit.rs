//! `bit`: operations on 32-bit integers, with the interface of Lua BitOp.

use crate::libs::add;
use crate::vm::{Index, Lua, Result};

pub(super) fn open(lua: &mut Lua<'_>, table: Index) -> Result {
    add(
        lua,
        table,
        &[
            ("tobit", |lua| unary(lua, |bits| bits)),
            ("bnot", |lua| unary(lua, |bits| !bits)),
            ("bswap", |lua| unary(lua, u32::swap_bytes)),
            ("band", |lua| fold(lua, lua.argument_count(), |a, b| a & b)),
            ("bor", |lua| fold(lua, lua.argument_count(), |a, b| a | b)),
            ("bxor", |lua| fold(lua, lua.argument_count(), |a, b| a ^ b)),
            ("lshift", |lua| fold(lua, 2, u32::wrapping_shl)),
            ("rshift", |lua| fold(lua, 2, u32::wrapping_shr)),
            ("arshift", |lua| fold(lua, 2, |bits, by| (bits as i32).wrapping_shr(by) as u32)),
            ("rol", |lua| fold(lua, 2, u32::rotate_left)),
            ("ror", |lua| fold(lua, 2, u32::rotate_right)),
            ("tohex", to_hex),
        ],
    )
}

/// Adding this leaves a number's rounded value in the low bits of the sum.
const ROUNDER: f64 = (3u64 << 51) as f64;

fn bits_argument(lua: &mut Lua<'_>, nth: Index) -> Result<u32> {
    Ok((lua.number_argument(nth)? + ROUNDER).to_bits() as u32)
}

fn unary(lua: &mut Lua<'_>, operation: fn(u32) -> u32) -> Result<usize> {
    let bits = operation(bits_argument(lua, 1)?);
    lua.push_number((bits as i32).into()).and(Ok(1))
}

fn fold(lua: &mut Lua<'_>, count: Index, operation: fn(u32, u32) -> u32) -> Result<usize> {
    let mut bits = bits_argument(lua, 1)?;
    for nth in 2..=count {
        bits = operation(bits, bits_argument(lua, nth)?);
    }
    lua.push_number((bits as i32).into()).and(Ok(1))
}

/// A negative number of digits asks for upper case.
fn to_hex(lua: &mut Lua<'_>) -> Result<usize> {
    let bits = bits_argument(lua, 1)?;
    let digits = if lua.argument_count() < 2 { 8 } else { bits_argument(lua, 2)? as i32 };
    let text = if digits < 0 { format!("{bits:08X}") } else { format!("{bits:08x}") };
    lua.push_string(&text[8 - digits.unsigned_abs().min(8) as usize..]).and(Ok(1))
}

//! `cmsgpack`: MessagePack, with the interface of lua-cmsgpack.

use rmp::{Marker, encode};

use crate::libs::{Buffer, add, count_keys};
use crate::vm::{Index, Lua, Result, Value, bad_argument, fail};

/// A table that lies deeper is packed as nil, which is how one that holds itself ends.
const MAX_PACKED_DEPTH: usize = 16;
const MAX_UNPACKED_DEPTH: usize = 1000;
/// The longest marker with its number.
const HEADER_BYTES: usize = 9;

pub(super) fn open(lua: &mut Lua<'_>, table: Index) -> Result {
    for (name, text) in [("_NAME", "cmsgpack"), ("_VERSION", "lua-cmsgpack 0.4.0")] {
        lua.push_string(text)?;
        lua.set_field(table, name)?;
    }
    add(
        lua,
        table,
        &[
            ("pack", pack),
            ("unpack", |lua| unpack(lua, 0, 0)),
            ("unpack_one", |lua| lua.integer_argument_or(2, 0).and_then(|at| unpack(lua, 1, at))),
            ("unpack_limit", |lua| {
                let (limit, offset) = (lua.number_argument(2)?, lua.integer_argument_or(3, 0)?);
                unpack(lua, limit as i64, offset)
            }),
        ],
    )
}

fn pack(lua: &mut Lua<'_>) -> Result<usize> {
    if lua.argument_count() == 0 {
        return bad_argument(0, "MessagePack pack needs input.");
    }
    let mut out = Buffer::default();
    (1..=lua.argument_count()).try_for_each(|nth| write(lua, nth, &mut out, 0))?;
    lua.push_string(&out.bytes).and(Ok(1))
}

// Writing to a vector cannot fail, so the results of `encode` are dropped.
fn write(lua: &mut Lua<'_>, index: Index, out: &mut Buffer, depth: usize) -> Result {
    let (start, header) = (out.bytes.len(), out.room(lua, HEADER_BYTES)?);
    match lua.value(index) {
        Value::Boolean(value) => _ = encode::write_bool(header, value),
        Value::Number(number) if crate::convert::to_integer(number) as f64 == number => {
            _ = encode::write_sint(header, number as i64);
        }
        Value::Number(number) if f64::from(number as f32) == number => {
            _ = encode::write_f32(header, number as f32);
        }
        Value::Number(number) => _ = encode::write_f64(header, number),
        Value::String(text) => {
            _ = encode::write_str_len(header, text.len() as u32);
            out.add(lua, text)?;
        }
        Value::Table if depth < MAX_PACKED_DEPTH => return write_table(lua, index, out, depth + 1),
        _ => _ = encode::write_nil(header),
    }
    lua.spend(8 + (out.bytes.len() - start) / 16)
}

fn write_table(lua: &mut Lua<'_>, table: Index, out: &mut Buffer, depth: usize) -> Result {
    let (count, highest) = count_keys(lua, table)?;
    if highest != f64::from(count) {
        _ = encode::write_map_len(out.room(lua, HEADER_BYTES)?, count);
        return lua.for_each(table, |lua| {
            write(lua, lua.top() - 1, out, depth)?;
            write(lua, lua.top(), out, depth)
        });
    }
    _ = encode::write_array_len(out.room(lua, HEADER_BYTES)?, count);
    for nth in 1..=count {
        lua.get_element(table, nth as usize)?;
        write(lua, lua.top(), out, depth)?;
        lua.pop(1);
    }
    Ok(())
}

/// With no limit and no offset it returns every value. Otherwise the next offset comes first, or -1.
fn unpack(lua: &mut Lua<'_>, limit: i64, offset: i64) -> Result<usize> {
    let (data, bottom) = (lua.string_argument(1)?, lua.top());
    if offset < 0 || limit < 0 {
        let len = data.len();
        return fail(format!(
            "Invalid request to unpack with offset of {offset} and limit of {len}."
        ));
    }
    let Some(mut rest) = data.get(offset as usize..) else {
        return fail(format!("Start offset {offset} greater than input length {}.", data.len()));
    };
    let takes_all = limit == 0 && offset == 0;
    while !rest.is_empty() && (takes_all || i64::from(lua.top() - bottom) < limit) {
        read(lua, &mut rest, 0)?;
    }
    let count = lua.top() - bottom;
    if takes_all {
        return Ok(count as usize);
    }
    lua.push_number(if rest.is_empty() { -1.0 } else { (data.len() - rest.len()) as f64 })?;
    lua.insert(bottom + 1);
    Ok(1 + count as usize)
}

fn take<'a>(rest: &mut &'a [u8], len: usize) -> Result<&'a [u8]> {
    rest.split_off(..len).map_or_else(|| fail("Missing bytes in input."), Ok)
}

fn unsigned(rest: &mut &[u8], len: usize) -> Result<u64> {
    Ok(take(rest, len)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

fn read(lua: &mut Lua<'_>, rest: &mut &[u8], depth: usize) -> Result {
    use Marker::*;
    let marker = Marker::from_u8(take(rest, 1)?[0]);
    let number = match marker {
        FixPos(number) | FixStr(number) | FixArray(number) | FixMap(number) => number.into(),
        U8 | I8 | Str8 => unsigned(rest, 1)?,
        U16 | I16 | Str16 | Array16 | Map16 => unsigned(rest, 2)?,
        U32 | I32 | F32 | Str32 | Array32 | Map32 => unsigned(rest, 4)?,
        U64 | I64 | F64 => unsigned(rest, 8)?,
        _ => 0,
    };
    lua.spend(8)?;
    lua.push(match marker {
        Null => Value::Nil,
        True | False => Value::Boolean(marker == True),
        FixPos(_) | U8 | U16 | U32 => Value::Number(number as f64),
        FixNeg(number) => Value::Number(number.into()),
        I8 => Value::Number((number as i8).into()),
        I16 => Value::Number((number as i16).into()),
        I32 => Value::Number((number as i32).into()),
        // As in Redis, one from 2^63 is negative.
        U64 | I64 => Value::Number(number as i64 as f64),
        F32 => Value::Number(f32::from_bits(number as u32).into()),
        F64 => Value::Number(f64::from_bits(number)),
        FixStr(_) | Str8 | Str16 | Str32 => Value::String(take(rest, number as usize)?),
        _ if depth == MAX_UNPACKED_DEPTH => return fail("stack overflow (too deeply nested)"),
        FixArray(_) | Array16 | Array32 | FixMap(_) | Map16 | Map32 => Value::Table,
        _ => return fail("Bad data format in input."),
    })?;
    match marker {
        FixArray(_) | Array16 | Array32 => (1..=number as usize).try_for_each(|nth| {
            read(lua, rest, depth + 1)?;
            lua.set_element(-2, nth)
        }),
        FixMap(_) | Map16 | Map32 => (0..number).try_for_each(|_| {
            read(lua, rest, depth + 1)?;
            read(lua, rest, depth + 1)?;
            lua.set(-3)
        }),
        _ => Ok(()),
    }
}

//! Guards and replacements for Lua's base, coroutine and table libraries.
//!
//! A guard either keeps a shared table read-only, or bounds a loop in C that the hook cannot see.

use crate::libs::add;
use crate::sandbox::{Slot, check_writable, push_slot};
use crate::vm::{Error, GLOBALS, Index, Lua, Result, Value, bad_argument, fail};

/// What an element takes in a table's array.
const ELEMENT_BYTES: usize = 16;
/// Lua's limit on the values that a C function may return.
const MAX_RESULTS: i64 = 8000;

pub(super) fn open(lua: &mut Lua<'_>) -> Result {
    add(lua, GLOBALS, &[("loadstring", loadstring)])?;
    for name in ["rawset", "setmetatable"] {
        lua.guard(GLOBALS, name, |lua| check_writable(lua).and(Ok(None)))?;
    }
    lua.guard(GLOBALS, "unpack", guard_unpack)?;
    lua.guard(GLOBALS, "collectgarbage", guard_collect_garbage)?;

    lua.get_field(GLOBALS, "coroutine")?;
    let coroutine = lua.top();
    add(lua, coroutine, &[("resume", |lua| lua.resume())])?;

    lua.get_field(GLOBALS, "table")?;
    lua.guard(-1, "insert", |lua| guard_shift(lua, 3))?;
    lua.guard(-1, "remove", |lua| guard_shift(lua, 2))?;
    lua.guard(-1, "sort", guard_sort)
}

fn loadstring(lua: &mut Lua<'_>) -> Result<usize> {
    let source = lua.string_argument(1)?;
    let name = if lua.argument(2).is_nil() { source } else { lua.string_argument(2)? };
    lua.push(Value::Nil)?;
    match lua.compile(source, name) {
        Ok(()) => Ok(1),
        Err(Error::Raised) => Ok(2),
        Err(error) => Err(error),
    }
}

/// An argument as `luaL_optint` reads it.
pub(super) fn int_argument_or(lua: &mut Lua<'_>, nth: Index, default: i64) -> Result<i64> {
    if lua.argument(nth).is_nil() {
        return Ok(default);
    }
    Ok((crate::convert::to_integer(lua.number_argument(nth)?) as i32).into())
}

/// Lua's own count of the results may overflow.
fn guard_unpack(lua: &mut Lua<'_>) -> Result<Option<Index>> {
    if lua.argument(1) == Value::Table {
        let first = int_argument_or(lua, 2, 1)?;
        if int_argument_or(lua, 3, lua.len(1) as i64)? - first >= MAX_RESULTS {
            return fail("too many results to unpack");
        }
    }
    Ok(None)
}

fn guard_collect_garbage(lua: &mut Lua<'_>) -> Result<Option<Index>> {
    match lua.argument(1) {
        Value::String(b"count") => return Ok(None),
        Value::String(b"collect" | b"step") | Value::Missing | Value::Nil => {}
        _ => lua.run().has_tuned_collector = true,
    }
    lua.spend(usize::MAX).and(Ok(None))
}

/// For a function that moves the elements after a position, if it has so many `arguments`. A table with
/// holes may have a length of billions, and the position may be as far below zero.
fn guard_shift(lua: &mut Lua<'_>, arguments: Index) -> Result<Option<Index>> {
    check_writable(lua)?;
    if lua.argument_count() >= arguments && lua.argument(1) == Value::Table {
        let len = lua.len(1) as i32;
        let position = int_argument_or(lua, 2, len.into())?;
        let moves = usize::try_from(i64::from(len) + 1 - position).unwrap_or(0);
        if len == i32::MAX || moves > lua.heap_bytes() / ELEMENT_BYTES {
            return bad_argument(2, "position out of bounds");
        }
        lua.spend(moves)?;
    }
    Ok(None)
}

fn guard_sort(lua: &mut Lua<'_>) -> Result<Option<Index>> {
    check_writable(lua)?;
    let is_in_c = lua.argument(2).is_nil() || lua.argument(2) == Value::Function { is_lua: false };
    if lua.argument(1) != Value::Table || !is_in_c {
        return Ok(None);
    }
    push_slot(lua, Slot::Comparison)?;
    if lua.argument(2).is_nil() { lua.push(Value::Nil) } else { lua.push_copy(2) }?;
    lua.call(1, Some(1), None)?;
    Ok(Some(2))
}

/// For a function that reads any number of arguments as numbers. Each may be a very long string.
pub(super) fn guard_numbers(lua: &mut Lua<'_>) -> Result<Option<Index>> {
    for nth in 1..=lua.argument_count() {
        if matches!(lua.argument(nth), Value::String(text) if text.len() > 64) {
            // The conversion takes as long here, where the time is checked.
            _ = lua.number_argument(nth);
            lua.check()?;
        }
    }
    Ok(None)
}

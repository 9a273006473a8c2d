//! The functions that scripts can call, where they are not Lua's own.

mod base;
mod bit;
pub(crate) mod cjson;
mod cmsgpack;
mod pattern;
pub(crate) mod random;
pub(crate) mod redis;
mod strings;
mod structs;

use abreast_budget::Charge;

use crate::vm::{GLOBALS, Index, Lua, Native, Result, Value};

/// Adds every library to the globals, and changes Lua's own.
pub(crate) fn open(lua: &mut Lua<'_>) -> Result {
    let top = lua.top();
    base::open(lua)?;
    type Open = fn(&mut Lua<'_>, Index) -> Result;
    let libraries: [(&str, Open); 7] = [
        ("bit", bit::open),
        ("cjson", cjson::open),
        ("cmsgpack", cmsgpack::open),
        ("math", random::open),
        ("redis", redis::open),
        ("string", strings::open),
        ("struct", structs::open),
    ];
    for (name, open) in libraries {
        if lua.get_field(GLOBALS, name)?.is_nil() {
            lua.push_table(0)?;
        }
        let table = lua.top();
        open(lua, table)?;
        lua.truncate(table);
        lua.set_field(GLOBALS, name)?;
    }
    // Valkey's name for it.
    lua.get_field(GLOBALS, "redis")?;
    lua.set_field(GLOBALS, "server")?;
    lua.truncate(top);
    Ok(())
}

pub(crate) fn add(lua: &mut Lua<'_>, table: Index, functions: &[(&str, Native)]) -> Result {
    functions.iter().try_for_each(|&(name, function)| {
        lua.push_native(function)?;
        lua.set_field(table, name)
    })
}

/// A string that is being built, within the request's memory.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    charge: Charge,
}

impl Buffer {
    /// Makes room for `len` more bytes, and returns the vector to add them to.
    #[inline]
    fn room(&mut self, lua: &Lua<'_>, len: usize) -> Result<&mut Vec<u8>> {
        self.charge.reserve(&mut self.bytes, len).map_err(|why| lua.stop(why))?;
        Ok(&mut self.bytes)
    }

    #[inline]
    fn add(&mut self, lua: &Lua<'_>, bytes: &[u8]) -> Result {
        self.room(lua, bytes.len()).map(|out| out.extend_from_slice(bytes))
    }
}

/// How many keys a table has, and the highest. That is infinite unless all are positive integers.
fn count_keys(lua: &mut Lua<'_>, table: Index) -> Result<(u32, f64)> {
    let (mut count, mut highest) = (0, 0.0);
    lua.for_each(table, |lua| {
        count += 1;
        highest = match lua.value(-2) {
            Value::Number(key) if key >= 1.0 && key.fract() == 0.0 => key.max(highest),
            _ => f64::INFINITY,
        };
        Ok(())
    })?;
    Ok((count, highest))
}

/// A number as C's `%.*g` writes it.
fn format_general(number: f64, precision: usize) -> String {
    if !number.is_finite() {
        let sign = if number.is_sign_negative() { "-" } else { "" };
        return format!("{sign}{}", if number.is_nan() { "nan" } else { "inf" });
    }
    let whole = number as i64;
    if whole != 0 && whole as f64 == number && whole.unsigned_abs() < 10u64.pow(precision as u32) {
        return itoa::Buffer::new().format(whole).into();
    }
    let trim = |digits: &str| match digits.contains('.') {
        true => digits.trim_end_matches('0').trim_end_matches('.').to_owned(),
        false => digits.to_owned(),
    };
    let scientific = format!("{number:.*e}", precision - 1);
    let (digits, exponent) = scientific.split_once('e').expect("it was asked for");
    match exponent.parse::<i32>().expect("it was written as one") {
        exponent if (-4..precision as i32).contains(&exponent) => {
            trim(&format!("{number:.*}", (precision as i32 - 1 - exponent) as usize))
        }
        exponent => format!("{}e{exponent:+03}", trim(digits)),
    }
}

//! `cjson`: JSON, with the interface and the messages of Lua CJSON 2.1.

mod decode;
mod encode;

use std::ops::RangeInclusive;

use crate::libs::add;
use crate::vm::{Index, Lua, Result, Value, bad_argument};

/// No setting allows deeper nesting, which is what the thread's stack has room for.
const MAX_DEPTH: i64 = 1000;
const POSITIVE: RangeInclusive<i64> = 1..=i32::MAX as i64;
const SWITCH: &[&str] = &["off", "on"];

/// What the configuration functions set. Each run starts with the defaults.
#[derive(Clone, Copy)]
pub(crate) struct Settings {
    /// Whether an excessively sparse array becomes an object, rather than an error.
    sparse_convert: i64,
    /// It is so if its highest index is over `sparse_safe`, and over this many times its elements.
    sparse_ratio: i64,
    sparse_safe: i64,
    encode_max_depth: i64,
    decode_max_depth: i64,
    precision: i64,
    keep_buffer: i64,
    /// 0 refuses them, 1 writes them as C does, and 2 writes null.
    encode_invalid_numbers: i64,
    decode_invalid_numbers: i64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            sparse_convert: 0,
            sparse_ratio: 2,
            sparse_safe: 10,
            encode_max_depth: MAX_DEPTH,
            decode_max_depth: MAX_DEPTH,
            precision: 14,
            keep_buffer: 1,
            encode_invalid_numbers: 0,
            decode_invalid_numbers: 1,
        }
    }
}

type Field = fn(&mut Settings) -> &mut i64;

pub(super) fn open(lua: &mut Lua<'_>, table: Index) -> Result {
    let fields = [
        ("null", Value::Null),
        ("_NAME", Value::String(b"cjson")),
        ("_VERSION", Value::String(b"2.1.0")),
    ];
    for (name, value) in fields {
        lua.push(value)?;
        lua.set_field(table, name)?;
    }
    add(
        lua,
        table,
        &[
            ("encode", encode::encode),
            ("decode", decode::decode),
            ("new", |lua| lua.push_table(0).and_then(|table| open(lua, table)).and(Ok(1))),
            ("encode_sparse_array", |lua| {
                choice(lua, SWITCH, |it| &mut it.sparse_convert)?;
                integer(lua, 2, 0..=*POSITIVE.end(), |it| &mut it.sparse_ratio)?;
                integer(lua, 3, 0..=*POSITIVE.end(), |it| &mut it.sparse_safe).and(Ok(3))
            }),
            ("encode_max_depth", |lua| integer(lua, 1, POSITIVE, |it| &mut it.encode_max_depth)),
            ("decode_max_depth", |lua| integer(lua, 1, POSITIVE, |it| &mut it.decode_max_depth)),
            ("encode_number_precision", |lua| integer(lua, 1, 1..=14, |it| &mut it.precision)),
            ("encode_keep_buffer", |lua| choice(lua, SWITCH, |it| &mut it.keep_buffer)),
            ("encode_invalid_numbers", |lua| {
                choice(lua, &["off", "on", "null"], |it| &mut it.encode_invalid_numbers)
            }),
            ("decode_invalid_numbers", |lua| {
                choice(lua, SWITCH, |it| &mut it.decode_invalid_numbers)
            }),
        ],
    )
}

/// Sets a field to an argument, if that is given, and pushes the field.
fn integer(
    lua: &mut Lua<'_>,
    nth: Index,
    range: RangeInclusive<i64>,
    field: Field,
) -> Result<usize> {
    let current = *field(&mut lua.run().json);
    let value = lua.integer_argument_or(nth, current)?;
    if !range.contains(&value) {
        let (least, most) = range.into_inner();
        return bad_argument(1, format!("expected integer between {least} and {most}"));
    }
    *field(&mut lua.run().json) = value;
    lua.push_number(value as f64).and(Ok(1))
}

/// The same for the first argument, which is a boolean or one of `names`.
fn choice(lua: &mut Lua<'_>, names: &[&str], field: Field) -> Result<usize> {
    let value = match lua.argument(1) {
        Value::Missing | Value::Nil => *field(&mut lua.run().json),
        Value::Boolean(value) => value.into(),
        _ => {
            let given = lua.string_argument(1)?;
            let Some(nth) = names.iter().position(|name| name.as_bytes() == given) else {
                return bad_argument(1, format!("invalid option '{}'", crate::quoted(given)));
            };
            nth as i64
        }
    };
    *field(&mut lua.run().json) = value;
    if value < 2 { lua.push_boolean(value == 1) } else { lua.push_string(names[2]) }.and(Ok(1))
}

fn check_one_argument(lua: &Lua<'_>) -> Result {
    if lua.argument_count() == 1 { Ok(()) } else { bad_argument(1, "expected 1 argument") }
}

//! Converts replies to Lua's values and back, by Redis's rules.

use abreast_resp::{Aggregate, Protocol, Reply};

use crate::vm::{Index, Lua, Result, Value};

/// Tables that nest deeper than this, as one does that holds itself, end in an error.
const MAX_DEPTH: usize = 1000;

/// The part of a script's text that goes into an error or a status, which C would end at a zero byte.
pub(crate) fn error_text(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

/// Pushes a table with one field, whose value `push` pushes.
pub(crate) fn push_tagged<'a>(
    lua: &mut Lua<'a>,
    name: &str,
    push: impl FnOnce(&mut Lua<'a>) -> Result,
) -> Result {
    let table = lua.push_table(0)?;
    push(lua)?;
    lua.set_field(table, name)
}

/// Takes one reply from the front of `rest`, and pushes its value. The reply is one of our own.
pub(crate) fn push_reply(lua: &mut Lua<'_>, rest: &mut &[u8]) -> Result {
    let end = rest.iter().position(|&byte| byte == b'\r').expect("a reply has whole lines");
    let (marker, line) = (rest[0], &rest[1..end]);
    *rest = &rest[end + 2..];
    let integer = || abreast_resp::parse_integer(line).expect("it was written as one");
    let mut blob = || {
        let (blob, after) = rest.split_at(integer() as usize);
        *rest = &after[2..];
        blob
    };
    match marker {
        b'$' | b'*' if line == b"-1" => lua.push_boolean(false),
        b'$' => lua.push_string(blob()),
        b':' => lua.push_number(integer() as f64),
        b'+' => push_tagged(lua, "ok", |lua| lua.push_string(line)),
        b'-' => push_tagged(lua, "err", |lua| lua.push_string(line)),
        b'_' => lua.push(Value::Nil),
        b'#' => lua.push_boolean(line == b"t"),
        b',' => {
            let number = str::from_utf8(line).ok().and_then(|text| text.parse().ok());
            push_tagged(lua, "double", |lua| lua.push_number(number.unwrap_or(f64::NAN)))
        }
        b'=' => {
            let (format, text) = blob().split_at(3);
            push_tagged(lua, "verbatim_string", |lua| {
                push_tagged(lua, "string", |lua| lua.push_string(&text[1..]))?;
                lua.push_string(format)?;
                lua.set_field(-2, "format")
            })
        }
        b'%' | b'~' => push_tagged(lua, if marker == b'%' { "map" } else { "set" }, |lua| {
            let table = lua.push_table(0)?;
            (0..integer()).try_for_each(|_| {
                push_reply(lua, rest)?;
                if marker == b'%' { push_reply(lua, rest) } else { lua.push_boolean(true) }?;
                lua.set(table)
            })
        }),
        _ => {
            let len = integer() as usize;
            let table = lua.push_table(len)?;
            (1..=len).try_for_each(|nth| {
                push_reply(lua, rest)?;
                lua.set_element(table, nth)
            })
        }
    }
}

/// Writes the value on top of the stack as one reply.
pub(crate) fn write_reply(lua: &mut Lua<'_>, reply: &mut Reply<'_>) -> Result {
    write(lua, lua.top(), reply, 0)
}

fn write(lua: &mut Lua<'_>, index: Index, reply: &mut Reply<'_>, depth: usize) -> Result {
    let (start, has_booleans) = (reply.mark(), lua.run().protocol == Protocol::Resp3);
    match lua.value(index) {
        Value::String(bytes) => reply.bulk(bytes),
        Value::Number(number) => reply.integer(to_integer(number)),
        Value::Boolean(value) if has_booleans && reply.protocol() == Protocol::Resp3 => {
            reply.encoded(if value { b"#t\r\n" } else { b"#f\r\n" });
        }
        Value::Boolean(value) if has_booleans || value => reply.integer(value.into()),
        Value::Table if depth == MAX_DEPTH => reply.error("ERR reached lua stack limit"),
        Value::Table => {
            let top = lua.top();
            if !write_tagged(lua, index, reply, depth + 1)? {
                write_array(lua, index, reply, depth + 1)?;
            }
            lua.truncate(top);
        }
        _ => reply.null(),
    }
    abreast_budget::check().map_err(|why| lua.stop(why))?;
    lua.spend(16 + (reply.mark() - start) / 16)
}

/// As a cast in C gives it on x86-64, where a number that does not fit becomes the lowest.
pub(crate) fn to_integer(number: f64) -> i64 {
    if number < -(i64::MIN as f64) { number as i64 } else { i64::MIN }
}

fn write_array(lua: &mut Lua<'_>, table: Index, reply: &mut Reply<'_>, depth: usize) -> Result {
    let (array, mut len) = (reply.begin(Aggregate::Array), 0);
    while !lua.get_element(table, len + 1)?.is_nil() {
        write(lua, lua.top(), reply, depth)?;
        lua.pop(1);
        len += 1;
    }
    reply.end(array, len);
    Ok(())
}

/// Writes a table that stands for something other than an array, and says whether it is one.
fn write_tagged(
    lua: &mut Lua<'_>,
    table: Index,
    reply: &mut Reply<'_>,
    depth: usize,
) -> Result<bool> {
    let top = lua.top();
    for tag in ["err", "ok", "double", "big_number", "verbatim_string", "map", "set"] {
        match (tag, lua.get_field(table, tag)?) {
            ("err", Value::String(text)) => reply.error(trim_line_breaks(error_text(text))),
            ("ok", Value::String(text)) => reply.simple(error_text(text)),
            ("double", Value::Number(number)) => reply.double(number),
            ("big_number", Value::String(digits)) => {
                // Each byte may become three, and there are three copies.
                if abreast_budget::admit(9 * digits.len()).is_ok() {
                    write_big_number(error_text(digits), reply);
                }
            }
            ("verbatim_string", Value::Table) => {
                if !write_verbatim(lua, top + 1, reply)? {
                    lua.truncate(top);
                    continue;
                }
            }
            ("map" | "set", Value::Table) => {
                let kind = if tag == "map" { Aggregate::Map } else { Aggregate::Set };
                let (aggregate, mut len) = (reply.begin(kind), 0);
                lua.for_each(top + 1, |lua| {
                    len += 1;
                    write(lua, lua.top() - 1, reply, depth)?;
                    if kind == Aggregate::Map {
                        write(lua, lua.top(), reply, depth)
                    } else {
                        Ok(())
                    }
                })?;
                reply.end(aggregate, len);
            }
            _ => {
                lua.truncate(top);
                continue;
            }
        }
        return Ok(true);
    }
    Ok(false)
}

pub(crate) fn trim_line_breaks(text: &[u8]) -> &[u8] {
    let is_text = |byte: &u8| !b"\r\n".contains(byte);
    &text[..text.iter().rposition(is_text).map_or(0, |last| last + 1)]
}

fn write_big_number(digits: &[u8], reply: &mut Reply<'_>) {
    let digits = String::from_utf8_lossy(digits).replace(['\r', '\n'], " ");
    match reply.protocol() {
        Protocol::Resp2 => reply.bulk(digits),
        Protocol::Resp3 => reply.encoded(format!("({digits}\r\n").as_bytes()),
    }
}

fn write_verbatim(lua: &mut Lua<'_>, table: Index, reply: &mut Reply<'_>) -> Result<bool> {
    lua.get_field(table, "format")?;
    lua.get_field(table, "string")?;
    let (Value::String(format), Value::String(text)) = (lua.value(-2), lua.value(-1)) else {
        return Ok(false);
    };
    if reply.protocol() == Protocol::Resp2 {
        reply.bulk(text);
        return Ok(true);
    }
    let format = [0, 1, 2].map(|at| format.get(at).copied().unwrap_or(b' '));
    for part in [format!("={}\r\n", text.len() + 4).as_bytes(), &format, b":", text, b"\r\n"] {
        reply.encoded(part);
    }
    Ok(true)
}

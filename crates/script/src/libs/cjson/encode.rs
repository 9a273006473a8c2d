//! `cjson.encode`.

use super::{MAX_DEPTH, Settings, check_one_argument};
use crate::libs::{Buffer, count_keys, format_general};
use crate::vm::{Index, Lua, Result, Value, fail};

struct Encoder {
    settings: Settings,
    out: Buffer,
}

pub(super) fn encode(lua: &mut Lua<'_>) -> Result<usize> {
    check_one_argument(lua)?;
    let mut encoder = Encoder { settings: lua.run().json, out: Buffer::default() };
    encoder.value(lua, 1, 1)?;
    lua.push_string(&encoder.out.bytes).and(Ok(1))
}

fn refuse<T>(value: Value<'_>, why: &str) -> Result<T> {
    fail(format!("Cannot serialise {}: {why}", value.type_name()))
}

impl Encoder {
    fn value(&mut self, lua: &mut Lua<'_>, index: Index, depth: i64) -> Result {
        let start = self.out.bytes.len();
        match lua.value(index) {
            Value::Nil | Value::Null => self.out.add(lua, b"null")?,
            Value::Boolean(value) => self.out.add(lua, if value { b"true" } else { b"false" })?,
            Value::Number(number) => self.number(lua, number)?,
            Value::String(text) => self.string(lua, text)?,
            Value::Table if depth > self.settings.encode_max_depth.min(MAX_DEPTH) => {
                return fail(format!("Cannot serialise, excessive nesting ({depth})"));
            }
            Value::Table => {
                return match self.array_len(lua, index)? {
                    0 => self.object(lua, index, depth + 1),
                    len => self.array(lua, index, len, depth + 1),
                };
            }
            other => return refuse(other, "type not supported"),
        }
        lua.spend(8 + self.out.bytes.len() - start)
    }

    fn number(&mut self, lua: &Lua<'_>, number: f64) -> Result {
        match self.settings.encode_invalid_numbers {
            0 if !number.is_finite() => refuse(Value::Number(number), "must not be NaN or Inf"),
            1 if number.is_nan() => self.out.add(lua, b"nan"),
            2 if !number.is_finite() => self.out.add(lua, b"null"),
            _ => self
                .out
                .add(lua, format_general(number, self.settings.precision as usize).as_bytes()),
        }
    }

    fn string(&mut self, lua: &Lua<'_>, mut text: &[u8]) -> Result {
        self.out.add(lua, b"\"")?;
        while let Some(at) =
            text.iter().position(|it| matches!(it, ..0x20 | b'"' | b'\\' | b'/' | 0x7f))
        {
            self.out.add(lua, &text[..at])?;
            let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
            let escape: &[u8] = match text[at] {
                0x08 => b"\\b",
                b'\t' => b"\\t",
                b'\n' => b"\\n",
                0x0c => b"\\f",
                b'\r' => b"\\r",
                byte @ (b'"' | b'\\' | b'/') => &[b'\\', byte],
                byte => &[b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)],
            };
            self.out.add(lua, escape)?;
            text = &text[at + 1..];
        }
        self.out.add(lua, text)?;
        self.out.add(lua, b"\"")
    }

    /// The length of a table that is written as an array, and otherwise 0.
    fn array_len(&self, lua: &mut Lua<'_>, table: Index) -> Result<usize> {
        let (count, highest) = count_keys(lua, table)?;
        let Settings { sparse_convert, sparse_ratio, sparse_safe, .. } = self.settings;
        let is_sparse =
            sparse_ratio > 0 && highest > (i64::from(count) * sparse_ratio).max(sparse_safe) as f64;
        match highest {
            // In Redis such a key overflows the length, which is an `int`.
            _ if highest > f64::from(i32::MAX) => Ok(0),
            _ if is_sparse && sparse_convert == 1 => Ok(0),
            _ if is_sparse => refuse(Value::Table, "excessively sparse array"),
            _ => Ok(highest as usize),
        }
    }

    fn array(&mut self, lua: &mut Lua<'_>, table: Index, len: usize, depth: i64) -> Result {
        for nth in 1..=len {
            self.out.add(lua, if nth == 1 { b"[" } else { b"," })?;
            lua.get_element(table, nth)?;
            self.value(lua, lua.top(), depth)?;
            lua.pop(1);
        }
        self.out.add(lua, b"]")
    }

    fn object(&mut self, lua: &mut Lua<'_>, table: Index, depth: i64) -> Result {
        self.out.add(lua, b"{")?;
        let start = self.out.bytes.len();
        lua.for_each(table, |lua| {
            if self.out.bytes.len() > start {
                self.out.add(lua, b",")?;
            }
            match lua.value(-2) {
                Value::String(_) => self.value(lua, lua.top() - 1, depth)?,
                Value::Number(number) => {
                    self.out.add(lua, b"\"")?;
                    self.number(lua, number)?;
                    self.out.add(lua, b"\"")?;
                }
                other => return refuse(other, "table key must be a number or string"),
            }
            self.out.add(lua, b":")?;
            self.value(lua, lua.top(), depth)
        })?;
        self.out.add(lua, b"}")
    }
}

//! `struct`: packs values into binary strings, by a format of Roberto Ierusalimschy's library.

use crate::libs::{Buffer, add};
use crate::vm::{Index, Lua, Result, bad_argument, fail};

const MAX_INTEGER_BYTES: usize = 32;

pub(super) fn open(lua: &mut Lua<'_>, table: Index) -> Result {
    add(lua, table, &[("pack", pack), ("unpack", unpack), ("size", size)])
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// So many bytes. A size of 0 means a whole string, or as many as the last value says.
    Bytes,
    /// Bytes up to a zero.
    Terminated,
}

struct Format<'a> {
    rest: &'a [u8],
    is_big_endian: bool,
    max_alignment: usize,
    /// Whether unknown letters and digits are passed over.
    is_lenient: bool,
}

impl<'a> Format<'a> {
    fn of(lua: &mut Lua<'a>) -> Result<Self> {
        Ok(Self {
            rest: lua.string_argument(1)?,
            is_big_endian: false,
            max_alignment: 1,
            is_lenient: false,
        })
    }

    fn number_or(&mut self, default: usize) -> Result<usize> {
        let len = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let digits = self.rest.split_off(..len).unwrap_or_default();
        match String::from_utf8_lossy(digits).parse::<i32>() {
            Ok(number) => Ok(number as usize),
            Err(_) if digits.is_empty() => Ok(default),
            Err(_) => fail("integral size overflow"),
        }
    }

    /// The next item's kind and size, and the padding that it needs at `offset`.
    fn next(&mut self, lua: &mut Lua<'_>, offset: usize) -> Result<Option<(Kind, usize, usize)>> {
        while let Some(&option @ 1..) = self.rest.split_off_first() {
            lua.spend(8)?;
            let integer = if option.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
            let (kind, size) = match option {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'l' | b'L' | b'T' => (integer, 8),
                b'i' | b'I' => match self.number_or(4)? {
                    size @ ..=MAX_INTEGER_BYTES => (integer, size),
                    size => {
                        return fail(format!("integral size {size} is larger than limit of 32"));
                    }
                },
                b'f' => (Kind::Float, 4),
                b'd' => (Kind::Float, 8),
                b'x' => (Kind::Padding, 1),
                b'c' => (Kind::Bytes, self.number_or(1)?),
                b's' => (Kind::Terminated, 0),
                _ => {
                    self.control(option)?;
                    continue;
                }
            };
            let alignment = if kind == Kind::Bytes { 1 } else { size.clamp(1, self.max_alignment) };
            let mask = alignment - 1;
            return Ok(Some((kind, size, (alignment - (offset & mask)) & mask)));
        }
        Ok(None)
    }

    fn control(&mut self, option: u8) -> Result {
        match option {
            b' ' => {}
            _ if self.is_lenient && option.is_ascii_alphanumeric() => {}
            b'>' | b'<' => self.is_big_endian = option == b'>',
            b'!' => match self.number_or(8)? {
                alignment if alignment.is_power_of_two() => self.max_alignment = alignment,
                other => return fail(format!("alignment {other} is not a power of 2")),
            },
            _ => return bad_argument(1, format!("invalid format option '{}'", char::from(option))),
        }
        Ok(())
    }

    /// Turns little-endian bytes into those of the format, or back.
    fn order<'b>(&self, bytes: &'b mut [u8]) -> &'b [u8] {
        if self.is_big_endian {
            bytes.reverse();
        }
        bytes
    }
}

fn pack(lua: &mut Lua<'_>) -> Result<usize> {
    let (mut format, mut out, mut nth) = (Format::of(lua)?, Buffer::default(), 1);
    while let Some((kind, size, padding)) = format.next(lua, out.bytes.len())? {
        let mut bytes = [0; MAX_INTEGER_BYTES];
        out.add(lua, &bytes[..padding])?;
        nth += Index::from(kind != Kind::Padding);
        if let Kind::Bytes | Kind::Terminated = kind {
            let text = lua.string_argument(nth)?;
            let Some(text) = text.get(..if size == 0 { text.len() } else { size }) else {
                return bad_argument(nth + 1, "string too short");
            };
            out.add(lua, text)?;
            out.add(lua, &bytes[..(kind == Kind::Terminated).into()])?;
            lua.spend(text.len() / 16)?;
            continue;
        }
        let bits = match (kind, size) {
            (Kind::Padding, _) => 0,
            (Kind::Float, 4) => (lua.number_argument(nth)? as f32).to_bits().into(),
            (Kind::Float, _) => lua.number_argument(nth)?.to_bits(),
            _ => match lua.number_argument(nth)? {
                number @ ..0.0 => number as i64 as u64,
                number => number as u64,
            },
        };
        bytes[..8].copy_from_slice(&bits.to_le_bytes());
        out.add(lua, format.order(&mut bytes[..size]))?;
    }
    lua.push_string(&out.bytes).and(Ok(1))
}

fn unpack(lua: &mut Lua<'_>) -> Result<usize> {
    let (mut format, data, bottom) = (Format::of(lua)?, lua.string_argument(2)?, lua.top());
    let mut offset = match lua.integer_argument_or(3, 1)? {
        0 => return bad_argument(3, "offset must be 1 or greater"),
        first => (first as usize - 1).min(data.len() + 1),
    };
    while let Some((kind, mut size, padding)) = format.next(lua, offset)? {
        offset += padding;
        if (kind, size) == (Kind::Bytes, 0) {
            let (true, Some(len)) = (lua.top() > bottom, lua.number(-1)?) else {
                return fail("format 'c0' needs a previous size");
            };
            size = len as i64 as usize;
            lua.pop(1);
        }
        let Some(field) = data.get(offset..).and_then(|rest| rest.get(..size)) else {
            return bad_argument(2, "data string too short");
        };
        match kind {
            Kind::Padding => {}
            Kind::Bytes => lua.push_string(field)?,
            Kind::Terminated => {
                let Some(len) = memchr::memchr(0, &data[offset..]) else {
                    return fail("unfinished string in data");
                };
                lua.push_string(&data[offset..][..len])?;
                size = len + 1;
            }
            _ => lua.push_number(read_number(&format, kind, field))?,
        }
        offset += size;
    }
    lua.push_number((offset + 1) as f64)?;
    Ok((lua.top() - bottom) as usize)
}

fn read_number(format: &Format<'_>, kind: Kind, field: &[u8]) -> f64 {
    let mut bytes = [0; MAX_INTEGER_BYTES];
    bytes[..field.len()].copy_from_slice(field);
    format.order(&mut bytes[..field.len()]);
    let bits = u64::from_le_bytes(*bytes.first_chunk().expect("it is longer"));
    let unused = 64 - 8 * field.len().clamp(1, 8);
    match (kind, field.len()) {
        (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
        (Kind::Float, _) => f64::from_bits(bits),
        (Kind::Signed, _) => ((bits << unused) as i64 >> unused) as f64,
        _ => bits as f64,
    }
}

fn size(lua: &mut Lua<'_>) -> Result<usize> {
    let (mut format, mut total) = (Format { is_lenient: true, ..Format::of(lua)? }, 0);
    while let Some((kind, size, padding)) = format.next(lua, total)? {
        match (kind, size) {
            (Kind::Terminated, _) => return bad_argument(1, "option 's' has no fixed size"),
            (Kind::Bytes, 0) => return bad_argument(1, "option 'c0' has no fixed size"),
            _ => total += padding + size,
        }
    }
    lua.push_number(total as f64).and(Ok(1))
}

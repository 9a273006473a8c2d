//! `cjson.decode`.

use super::{MAX_DEPTH, Settings, check_one_argument};
use crate::libs::Buffer;
use crate::vm::{Lua, Result, Value, fail};

#[derive(Clone, Copy, PartialEq)]
enum Token<'a> {
    /// One of `{}[]:,`.
    Mark(u8),
    /// Anything but a string that has escapes.
    Value(Value<'a>),
    /// A string, which is in the decoder's buffer.
    Unescaped,
    End,
    Invalid(&'static str),
}

impl Token<'_> {
    fn name(self) -> &'static str {
        match self {
            Self::Mark(b'{') => "T_OBJ_BEGIN",
            Self::Mark(b'}') => "T_OBJ_END",
            Self::Mark(b'[') => "T_ARR_BEGIN",
            Self::Mark(b']') => "T_ARR_END",
            Self::Mark(b':') => "T_COLON",
            Self::Mark(_) => "T_COMMA",
            Self::Value(Value::Number(_)) => "T_NUMBER",
            Self::Value(Value::Boolean(_)) => "T_BOOLEAN",
            Self::Value(Value::Null) => "T_NULL",
            Self::Value(_) | Self::Unescaped => "T_STRING",
            Self::End => "T_END",
            Self::Invalid(why) => why,
        }
    }
}

struct Decoder<'a> {
    settings: Settings,
    text: &'a [u8],
    at: usize,
    /// Where the last token began, or went wrong.
    token_at: usize,
    buffer: Buffer,
}

pub(super) fn decode(lua: &mut Lua<'_>) -> Result<usize> {
    check_one_argument(lua)?;
    let (text, settings) = (lua.string_argument(1)?, lua.run().json);
    if let [0, _, ..] | [_, 0, ..] = text {
        return fail("JSON parser does not support UTF-16 or UTF-32");
    }
    let mut decoder = Decoder { settings, text, at: 0, token_at: 0, buffer: Buffer::default() };
    let first = decoder.next(lua)?;
    decoder.value(lua, first, 1)?;
    match decoder.next(lua)? {
        Token::End => Ok(1),
        other => decoder.unexpected("the end", other),
    }
}

impl<'a> Decoder<'a> {
    fn unexpected<T>(&self, expected: &str, found: Token<'_>) -> Result<T> {
        let (found, at) = (found.name(), self.token_at + 1);
        fail(format!("Expected {expected} but found {found} at character {at}"))
    }

    /// Pushes the value that starts with `token`.
    fn value(&mut self, lua: &mut Lua<'_>, token: Token<'_>, depth: i64) -> Result {
        let (close, expected) = match token {
            Token::Value(value) => return lua.push(value),
            Token::Unescaped => return lua.push_string(&self.buffer.bytes),
            Token::Mark(b'{') => (b'}', "comma or object end"),
            Token::Mark(b'[') => (b']', "comma or array end"),
            _ => return self.unexpected("value", token),
        };
        if depth > self.settings.decode_max_depth.min(MAX_DEPTH) {
            let at = self.at;
            return fail(format!(
                "Found too many nested data structures ({depth}) at character {at}"
            ));
        }
        let (table, mut token) = (lua.push_table(0)?, self.next(lua)?);
        if token == Token::Mark(close) {
            return Ok(());
        }
        for nth in 1.. {
            if close == b']' {
                self.value(lua, token, depth + 1)?;
                lua.set_element(table, nth)?;
            } else {
                self.member(lua, token, depth + 1)?;
                lua.set(table)?;
            }
            token = match self.next(lua)? {
                Token::Mark(b',') => self.next(lua)?,
                Token::Mark(mark) if mark == close => break,
                other => return self.unexpected(expected, other),
            };
        }
        Ok(())
    }

    /// Pushes an object's key, which is `token`, and its value.
    fn member(&mut self, lua: &mut Lua<'_>, token: Token<'_>, depth: i64) -> Result {
        match token {
            Token::Value(Value::String(_)) | Token::Unescaped => self.value(lua, token, depth)?,
            _ => return self.unexpected("object key string", token),
        }
        match self.next(lua)? {
            Token::Mark(b':') => self.next(lua).and_then(|token| self.value(lua, token, depth)),
            other => self.unexpected("colon", other),
        }
    }

    fn next(&mut self, lua: &mut Lua<'_>) -> Result<Token<'a>> {
        let start = self.at;
        while let Some(b' ' | b'\t' | b'\n' | b'\r') = self.text.get(self.at) {
            self.at += 1;
        }
        self.token_at = self.at;
        let (token, len) = match &self.text[self.at..] {
            [] | [0, ..] => (Token::End, 0),
            [mark @ (b'{' | b'}' | b'[' | b']' | b':' | b','), ..] => (Token::Mark(*mark), 1),
            [b'"', ..] => (self.string(lua)?, 0),
            [b't', b'r', b'u', b'e', ..] => (Token::Value(Value::Boolean(true)), 4),
            [b'f', b'a', b'l', b's', b'e', ..] => (Token::Value(Value::Boolean(false)), 5),
            [b'n', b'u', b'l', b'l', ..] => (Token::Value(Value::Null), 4),
            rest => self.number(rest),
        };
        self.at += len;
        lua.spend(8 + self.at - start).and(Ok(token))
    }

    /// Reads what C's `strtod` would, which is more than JSON has.
    fn number(&self, text: &[u8]) -> (Token<'a>, usize) {
        let sign = usize::from(matches!(text[0], b'-' | b'+'));
        let unsigned = &text[sign..];
        let starts_with = |word: &str| {
            unsigned.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()))
        };
        let word = ["infinity", "inf", "nan"].into_iter().find(|word| starts_with(word));
        let is_json = text[0] != b'+'
            && word.is_none()
            && !matches!(unsigned, [b'0', b'x' | b'X' | b'0'..=b'9', ..]);
        let is_allowed = is_json || self.settings.decode_invalid_numbers == 1;
        match text[0] {
            b'-' | b'0'..=b'9' if !is_allowed => return (Token::Invalid("invalid number"), 0),
            b'-' | b'0'..=b'9' => {}
            _ if is_allowed && !is_json => {}
            _ => return (Token::Invalid("invalid token"), 0),
        }
        if let [b'0', b'x' | b'X', rest @ ..] = unsigned
            && rest.first().is_some_and(u8::is_ascii_hexdigit)
        {
            let digits = rest.iter().map_while(|&byte| char::from(byte).to_digit(16));
            let (value, len) =
                digits.fold((0.0, 2), |(sum, len), it| (sum * 16.0 + f64::from(it), len + 1));
            return (
                Token::Value(Value::Number(if text[0] == b'-' { -value } else { value })),
                sign + len,
            );
        }
        let len = sign + word.map_or_else(|| decimal_len(unsigned), str::len);
        match str::from_utf8(&text[..len]).ok().and_then(|text| text.parse().ok()) {
            Some(number) => (Token::Value(Value::Number(number)), len),
            None => (Token::Invalid("invalid number"), 0),
        }
    }

    fn string(&mut self, lua: &mut Lua<'_>) -> Result<Token<'a>> {
        self.at += 1;
        self.buffer.bytes.clear();
        loop {
            let rest = &self.text[self.at..];
            let len = memchr::memchr3(b'"', b'\\', 0, rest).unwrap_or(rest.len());
            self.at += len;
            if self.buffer.bytes.is_empty() && rest.get(len) == Some(&b'"') {
                self.at += 1;
                return Ok(Token::Value(Value::String(&rest[..len])));
            }
            self.buffer.add(lua, &rest[..len])?;
            let unescaped = match &rest[len..] {
                [b'"', ..] => {
                    self.at += 1;
                    return Ok(Token::Unescaped);
                }
                [b'\\', b'u', ..] => unicode(&rest[len..]).ok_or("invalid unicode escape code"),
                [b'\\', escape @ ..] => {
                    let nth = escape.first().and_then(|it| memchr::memchr(*it, b"\"\\/btnfr"));
                    nth.map(|nth| (b"\"\\/\x08\t\n\x0c\r"[nth].into(), 2))
                        .ok_or("invalid escape code")
                }
                _ => Err("unexpected end of string"),
            };
            let (character, len) = match unescaped {
                Ok(unescaped) => unescaped,
                Err(why) => {
                    self.token_at = self.at;
                    return Ok(Token::Invalid(why));
                }
            };
            self.buffer.add(lua, character.encode_utf8(&mut [0; 4]).as_bytes())?;
            self.at += len;
            lua.spend(8)?;
        }
    }
}

/// The length of the digits, the fraction and the exponent that `text` starts with.
fn decimal_len(text: &[u8]) -> usize {
    let after_digits =
        |from: usize| from + text[from..].iter().take_while(|it| it.is_ascii_digit()).count();
    let mut len = after_digits(0);
    if text.get(len) == Some(&b'.') {
        len = after_digits(len + 1);
    }
    match &text[len..] {
        [b'e' | b'E', b'0'..=b'9', ..] => after_digits(len + 1),
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => after_digits(len + 2),
        _ => len,
    }
}

/// The character of the `\uXXXX` that `text` starts with, or of two that are a pair, and their length.
fn unicode(text: &[u8]) -> Option<(char, usize)> {
    let unit = |at: usize| {
        let digits = text.get(at..at + 6)?.strip_prefix(b"\\u")?;
        digits.iter().try_fold(0, |unit, &it| Some(unit << 4 | char::from(it).to_digit(16)? as u16))
    };
    let character = char::decode_utf16([unit(0)?].into_iter().chain(unit(6))).next()?.ok()?;
    Some((character, 6 * character.len_utf16()))
}

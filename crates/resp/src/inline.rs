//! Inline requests: a line of words, quoted as in `redis-cli`.

use std::ops::Range;

use crate::ProtocolError;

/// Finds the words of `line`. Each is unescaped where it stands, which can only shorten it.
pub fn split(line: &mut [u8], words: &mut Vec<Range<usize>>) -> Result<(), ProtocolError> {
    let mut read = 0;
    while read < line.len() {
        if is_space(line[read]) {
            read += 1;
            continue;
        }
        let start = read;
        read += line[read..].iter().take_while(|&&b| !is_space(b) && !is_quote(b)).count();
        let mut end = read;
        if line.get(read).copied().is_some_and(is_quote) {
            (read, end) = unquote(line, read).ok_or(ProtocolError::UnbalancedQuotes)?;
        }
        words.push(start..end);
    }
    Ok(())
}

/// Unescapes the string that opens at `open`. Returns where it ended, and where it now ends.
fn unquote(line: &mut [u8], open: usize) -> Option<(usize, usize)> {
    let quote = line[open];
    let (mut read, mut write) = (open + 1, open);
    while *line.get(read)? != quote {
        let (byte, len) = match (quote, &line[read..]) {
            (b'\'', [b'\\', b'\'', ..]) => (b'\'', 2),
            (b'"', [b'\\', escaped @ ..]) => unescape(escaped)?,
            _ => (line[read], 1),
        };
        line[write] = byte;
        write += 1;
        read += len;
    }
    line.get(read + 1).is_none_or(|&next| is_space(next)).then_some((read + 1, write))
}

/// The byte that follows a backslash, and the length of the escape with its backslash.
fn unescape(escaped: &[u8]) -> Option<(u8, usize)> {
    let hex = |digit: u8| char::from(digit).to_digit(16);
    if let [b'x', high, low, ..] = *escaped
        && let (Some(high), Some(low)) = (hex(high), hex(low))
    {
        return Some(((high * 16 + low) as u8, 4));
    }
    let byte = match *escaped.first()? {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    };
    Some((byte, 2))
}

fn is_space(byte: u8) -> bool {
    byte.is_ascii_whitespace() || byte == 0x0b
}

fn is_quote(byte: u8) -> bool {
    byte == b'"' || byte == b'\''
}

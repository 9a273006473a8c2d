//! The client's side of RESP2: commands out, and a scanner of replies that allocates nothing.
//!
//! It shares no code with the server, whose answers it is there to doubt.

/// Appends a command.
pub(super) fn encode(out: &mut Vec<u8>, command: &[&[u8]]) {
    header(out, b'*', command.len());
    for argument in command {
        header(out, b'$', argument.len());
        out.extend_from_slice(argument);
        out.extend_from_slice(b"\r\n");
    }
}

#[inline]
fn header(out: &mut Vec<u8>, kind: u8, length: usize) {
    let digit = |value: usize| b'0' + value as u8;
    match length {
        0..10 => out.extend_from_slice(&[kind, digit(length), b'\r', b'\n']),
        10..100 => {
            out.extend_from_slice(&[kind, digit(length / 10), digit(length % 10), b'\r', b'\n']);
        }
        _ => {
            out.push(kind);
            out.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
            out.extend_from_slice(b"\r\n");
        }
    }
}

/// One element of a reply. An array's elements follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Token<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Nil,
    Array(usize),
}

/// Why there is no next token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    Incomplete,
    Malformed,
}

/// Reads tokens from the front of some bytes. After a [`Stop`] it is of no more use, so scan a copy.
#[derive(Clone, Copy)]
pub(super) struct Scanner<'a>(pub(super) &'a [u8]);

impl<'a> Scanner<'a> {
    #[inline]
    pub(super) fn token(&mut self) -> Result<Token<'a>, Stop> {
        let (&kind, rest) = self.0.split_first().ok_or(Stop::Incomplete)?;
        let end = rest.iter().position(|&byte| byte == b'\r').ok_or(Stop::Incomplete)?;
        self.0 = rest;
        let line = self.take_line(end)?;
        let number = || integer(line).ok_or(Stop::Malformed);
        Ok(match kind {
            b'+' => Token::Status(line),
            b'-' => Token::Error(line),
            b':' => Token::Integer(number()?),
            b'$' | b'*' => match usize::try_from(number()?) {
                Ok(length) if kind == b'$' => Token::Bulk(self.take_line(length)?),
                Ok(length) => Token::Array(length),
                Err(_) => Token::Nil,
            },
            _ => return Err(Stop::Malformed),
        })
    }

    #[inline]
    fn take_line(&mut self, length: usize) -> Result<&'a [u8], Stop> {
        let (line, rest) = self.0.split_at_checked(length).ok_or(Stop::Incomplete)?;
        let (end, rest) = rest.split_first_chunk().ok_or(Stop::Incomplete)?;
        self.0 = rest;
        if end == b"\r\n" { Ok(line) } else { Err(Stop::Malformed) }
    }

    /// Passes over `count` whole replies, and returns them.
    pub(super) fn replies(&mut self, count: usize) -> Result<Replies<'a>, Stop> {
        let start = self.0;
        let mut error = None;
        for _ in 0..count {
            let mut elements = match self.token()? {
                Token::Array(length) => length,
                Token::Error(message) => {
                    error.get_or_insert(message);
                    0
                }
                _ => 0,
            };
            while elements > 0 {
                elements -= 1;
                if let Token::Array(length) = self.token()? {
                    elements = elements.saturating_add(length);
                }
            }
        }
        Ok(Replies { bytes: &start[..start.len() - self.0.len()], error })
    }
}

/// Some whole replies.
#[derive(Clone, Copy)]
pub(super) struct Replies<'a> {
    pub(super) bytes: &'a [u8],
    /// The first that is an error. Errors inside arrays do not count.
    pub(super) error: Option<&'a [u8]>,
}

/// Parses a decimal of up to 18 digits, which is all that the workload needs.
#[inline]
pub(super) fn integer(text: &[u8]) -> Option<i64> {
    let (sign, digits) = text.strip_prefix(b"-").map_or((1, text), |digits| (-1, digits));
    if !(1..=18).contains(&digits.len()) {
        return None;
    }
    let add =
        |sum: i64, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0'));
    Some(sign * digits.iter().try_fold(0, add)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_cut_anywhere_are_incomplete() {
        let bytes = b"+OK\r\n-TRYAGAIN soon\r\n*3\r\n:-12\r\n*1\r\n$4\r\na\r\nb\r\n$-1\r\n";
        for cut in 0..bytes.len() {
            assert_eq!(Scanner(&bytes[..cut]).replies(3).err(), Some(Stop::Incomplete), "{cut}");
        }
        let replies = Scanner(bytes).replies(3).unwrap();
        assert_eq!((replies.bytes, replies.error), (&bytes[..], Some(&b"TRYAGAIN soon"[..])));
    }

    #[test]
    fn nonsense_is_malformed() {
        for bytes in ["?\r\n", ":1x\r\n", "$1\r\nab\r\n", "+OK\rx"] {
            assert_eq!(Scanner(bytes.as_bytes()).replies(1).err(), Some(Stop::Malformed));
        }
    }
}

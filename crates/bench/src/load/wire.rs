//! The client's side of RESP2: commands out, and a scanner of replies that allocates nothing.
//!
//! It shares no code with the server, whose answers it is there to doubt.

/// The longest line that gives a length.
const MAX_HEADER: usize = 13;

/// Appends a command.
#[inline]
pub(crate) fn encode(out: &mut Vec<u8>, command: &[&[u8]]) {
    let start = out.len();
    let most: usize = command.iter().map(|argument| MAX_HEADER + argument.len() + 2).sum();
    out.resize(start + MAX_HEADER + most, 0);
    let mut rest = header(&mut out[start..], b'*', command.len());
    for argument in command {
        rest = put(put_short(header(rest, b'$', argument.len()), argument), b"\r\n");
    }
    let unused = rest.len();
    out.truncate(out.len() - unused);
}

/// Copies `bytes` to the front of `room`, and returns the rest of that.
#[inline(always)]
fn put<'a>(room: &'a mut [u8], bytes: &[u8]) -> &'a mut [u8] {
    let (front, rest) = room.split_at_mut(bytes.len());
    front.copy_from_slice(bytes);
    rest
}

/// The same for bytes that are mostly few. Two copies of a fixed size cost less than a call.
#[inline(always)]
fn put_short<'a>(room: &'a mut [u8], bytes: &[u8]) -> &'a mut [u8] {
    #[inline(always)]
    fn both_ends<'a, const N: usize>(room: &'a mut [u8], bytes: &[u8]) -> &'a mut [u8] {
        put(room, &bytes[..N]);
        put(&mut room[bytes.len() - N..], &bytes[bytes.len() - N..])
    }
    match bytes.len() {
        4..8 => both_ends::<4>(room, bytes),
        8..16 => both_ends::<8>(room, bytes),
        16..=32 => both_ends::<16>(room, bytes),
        _ => put(room, bytes),
    }
}

#[inline(always)]
fn header(room: &mut [u8], kind: u8, length: usize) -> &mut [u8] {
    let digit = |value: usize| b'0' + value as u8;
    match length {
        0..10 => put(room, &[kind, digit(length), b'\r', b'\n']),
        10..100 => put(room, &[kind, digit(length / 10), digit(length % 10), b'\r', b'\n']),
        _ => put(put(put(room, &[kind]), itoa::Buffer::new().format(length).as_bytes()), b"\r\n"),
    }
}

/// One element of a reply. An array's elements follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Token<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Nil,
    Array(usize),
}

/// Why there is no next token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stop {
    Incomplete,
    Malformed,
}

/// Reads tokens from the front of some bytes. After a [`Stop`] it is of no more use, so scan a copy.
#[derive(Clone, Copy)]
pub(crate) struct Scanner<'a>(pub(crate) &'a [u8]);

impl<'a> Scanner<'a> {
    /// Inlined, so that a caller pays only for the kinds that it looks at.
    #[inline(always)]
    pub(crate) fn token(&mut self) -> Result<Token<'a>, Stop> {
        let (&kind, rest) = self.0.split_first().ok_or(Stop::Incomplete)?;
        self.0 = rest;
        Ok(match kind {
            b'$' | b'*' => match usize::try_from(self.number()?) {
                Ok(length) if kind == b'$' => Token::Bulk(self.take_line(length)?),
                Ok(length) => Token::Array(length),
                Err(_) => Token::Nil,
            },
            b':' => Token::Integer(self.number()?),
            b'+' => Token::Status(self.line()?),
            b'-' => Token::Error(self.line()?),
            _ => return Err(Stop::Malformed),
        })
    }

    #[inline(always)]
    fn number(&mut self) -> Result<i64, Stop> {
        let digit = |byte: u8| i64::from(byte - b'0');
        // Nearly every number is a short length.
        let (number, rest) = match *self.0 {
            [ones @ b'0'..=b'9', b'\r', b'\n', ref rest @ ..] => (digit(ones), rest),
            [tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ref rest @ ..] => {
                (digit(tens) * 10 + digit(ones), rest)
            }
            _ => return integer(self.line()?).ok_or(Stop::Malformed),
        };
        self.0 = rest;
        Ok(number)
    }

    #[inline]
    fn line(&mut self) -> Result<&'a [u8], Stop> {
        self.take_line(self.0.iter().position(|&byte| byte == b'\r').ok_or(Stop::Incomplete)?)
    }

    #[inline(always)]
    fn take_line(&mut self, length: usize) -> Result<&'a [u8], Stop> {
        let (line, rest) = self.0.split_at_checked(length).ok_or(Stop::Incomplete)?;
        let (end, rest) = rest.split_first_chunk().ok_or(Stop::Incomplete)?;
        self.0 = rest;
        if end == b"\r\n" { Ok(line) } else { Err(Stop::Malformed) }
    }

    /// Passes over `count` whole replies, and returns them.
    pub(crate) fn replies(&mut self, count: usize) -> Result<Replies<'a>, Stop> {
        let start = self.0;
        let mut error = None;
        for _ in 0..count {
            if let Some(rest) = self.0.strip_prefix(b"+QUEUED\r\n") {
                self.0 = rest;
                continue;
            }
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
pub(crate) struct Replies<'a> {
    pub(crate) bytes: &'a [u8],
    /// The first that is an error. Errors inside arrays do not count.
    pub(crate) error: Option<&'a [u8]>,
}

/// Parses a decimal of up to 18 digits, which is all that the workload needs.
#[inline]
pub(crate) fn integer(text: &[u8]) -> Option<i64> {
    let (sign, digits) = text.strip_prefix(b"-").map_or((1, text), |digits| (-1, digits));
    if !(1..=18).contains(&digits.len()) {
        return None;
    }
    // Eight digits at a time: ids and times are long, and a page has forty of them.
    let (head, words) = digits.as_rchunks::<8>();
    let add =
        |sum: u64, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + u64::from(digit - b'0'));
    let add_word = |sum: u64, word: &_| Some(sum * 100_000_000 + eight_digits(*word)?);
    Some(sign * words.iter().try_fold(head.iter().try_fold(0, add)?, add_word)? as i64)
}

#[inline]
fn eight_digits(text: [u8; 8]) -> Option<u64> {
    const EACH: u64 = 0x0101_0101_0101_0101;
    let digits = u64::from_le_bytes(text).wrapping_sub(EACH * u64::from(b'0'));
    let all_below_ten = (digits | digits.wrapping_add(EACH * (128 - 10))) & (EACH * 128) == 0;
    all_below_ten.then(|| {
        let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
        let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
        (fours * 10_000 + (fours >> 32)) & 0xffff_ffff
    })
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
    fn integers_of_any_length_are_parsed_and_any_other_byte_is_noticed() {
        for length in 1..=18 {
            let text = &"987654321099999999"[..length];
            for (at, byte) in (0..length).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                let mut changed = text.as_bytes().to_vec();
                changed[at] = byte;
                let expected = str::from_utf8(&changed).ok().and_then(|text| text.parse().ok());
                assert_eq!(integer(&changed), expected.filter(|_| byte != b'+'));
            }
        }
    }

    #[test]
    fn nonsense_is_malformed() {
        for bytes in ["?\r\n", ":1x\r\n", "$1\r\nab\r\n", "+OK\rx"] {
            assert_eq!(Scanner(bytes.as_bytes()).replies(1).err(), Some(Stop::Malformed));
        }
    }
}

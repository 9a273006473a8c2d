//! Reads a reply that was encoded here: splits it, or converts it to the other version of the protocol.

use crate::{Protocol, Reply, parse_integer};

const WELL_FORMED: &str = "a reply that was written here is well formed";

impl Reply<'_> {
    /// What another `Reply` wrote in `protocol`. Each value gets the nearest type that this one's
    /// protocol has, and the nesting stays as it is.
    pub fn translated(&mut self, mut bytes: &[u8], protocol: Protocol) {
        if protocol == self.protocol() {
            return self.encoded(bytes);
        }
        while let Some((marker, text)) = take_line(&mut bytes) {
            let len = || parse_integer(text).expect(WELL_FORMED) as usize;
            match (marker, text) {
                (b'_', _) | (b'$', b"-1") => self.null(),
                (b'*', b"-1") => self.null_array(),
                (marker @ (b'$' | b'='), _) => {
                    let body = bytes.split_off(..len() + 2).expect(WELL_FORMED);
                    let format = if marker == b'=' { "txt:".len() } else { 0 };
                    self.bulk(&body[format..len()]);
                }
                (b',' | b'(', _) => self.bulk(text),
                (b'#', _) => self.integer((text == b"t").into()),
                (b'%', _) => self.map(len()),
                (b'~', _) => self.set(len()),
                _ => [&[marker], text, b"\r\n"].into_iter().for_each(|part| self.encoded(part)),
            }
        }
    }
}

/// The encoded items of a whole `reply`. There are none unless it is an array.
pub fn items_of_array(reply: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = if reply.starts_with(b"*") { reply } else { &[] };
    take_line(&mut rest);
    std::iter::from_fn(move || {
        let (item, mut values) = (rest, 1_usize);
        while values > 0 {
            let (marker, text) = take_line(&mut rest)?;
            let len = parse_integer(text).and_then(|len| usize::try_from(len).ok());
            match (marker, len) {
                (b'$' | b'=', Some(len)) => rest = &rest[len + 2..],
                (b'*' | b'~', Some(len)) => values += len,
                (b'%', Some(pairs)) => values += 2 * pairs,
                _ => {}
            }
            values -= 1;
        }
        Some(&item[..item.len() - rest.len()])
    })
}

/// Takes a line, as its marker and its text.
fn take_line<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let end = bytes.iter().position(|byte| *byte == b'\r')?;
    let line = bytes.split_off(..end + 2).expect(WELL_FORMED);
    Some((line[0], &line[1..end]))
}

#[cfg(test)]
mod tests {
    use super::Protocol::{Resp2, Resp3};
    use super::*;

    fn written(protocol: Protocol, write: impl Fn(&mut Reply<'_>)) -> String {
        let mut out = Vec::new();
        write(&mut Reply::new(&mut out, protocol));
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn resp3_becomes_what_resp2_would_have_been() {
        let every_type = |reply: &mut Reply<'_>| {
            reply.map(2);
            reply.bulk("_\r\n");
            reply.set(2);
            reply.double(1.5);
            reply.null();
            reply.verbatim("two\r\nlines");
            reply.array(3);
            reply.integer(-1);
            reply.error("ERR no");
            reply.ok();
        };
        let resp3 = written(Resp3, every_type);
        let resp2 = written(Resp2, |reply| reply.translated(resp3.as_bytes(), Resp3));
        assert_eq!(resp2, written(Resp2, every_type));
        let of_scripts = written(Resp2, |reply| reply.translated(b"#t\r\n#f\r\n(12\r\n", Resp3));
        assert_eq!(of_scripts, ":1\r\n:0\r\n$2\r\n12\r\n");
    }

    #[test]
    fn an_array_is_split_into_its_own_items() {
        let items = ["+OK\r\n", "*2\r\n$5\r\n+OK\r\n\r\n*-1\r\n", "%1\r\n:3\r\n~0\r\n", "$-1\r\n"];
        let array = format!("*4\r\n{}", items.concat());
        assert!(items_of_array(array.as_bytes()).eq(items.map(str::as_bytes)));
        for other in ["*-1\r\n", "_\r\n", "+OK\r\n", "$3\r\n+OK\r\n"] {
            assert_eq!(items_of_array(other.as_bytes()).count(), 0);
        }
    }

    #[test]
    fn both_nulls_of_resp2_become_that_of_resp3() {
        let resp2 = b"*3\r\n$-1\r\n*-1\r\n$3\r\n$-1\r\n";
        let resp3 = written(Resp3, |reply| reply.translated(resp2, Resp2));
        assert_eq!(resp3, "*3\r\n_\r\n_\r\n$3\r\n$-1\r\n");
    }
}

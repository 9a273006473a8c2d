//! Listpacks, ziplists, zipmaps and intsets: the small arrays that Redis saves as it keeps them in memory.

use std::ops::Deref;

use abreast_resp::parse_integer;
use arrayvec::{ArrayString, ArrayVec};

use crate::{Error, Result};

const MALFORMED: Error = Error::Damaged("a listpack, ziplist, zipmap or intset is malformed");
const TERMINATOR: u8 = 0xff;
/// Its size in four bytes, and its number of items in two.
const LISTPACK_HEADER_BYTES: usize = 6;
/// The same, with the offset of its last item between them.
const ZIPLIST_HEADER_BYTES: usize = 10;

#[derive(Clone, Copy)]
pub(crate) enum Packing {
    Listpack,
    Ziplist,
    /// Small hashes, until Redis 2.6.
    Zipmap,
    Intset,
}

/// An item. It dereferences to its text, even if it is stored as a number.
pub(crate) enum Item<'a> {
    Bytes(&'a [u8]),
    Digits(ArrayString<20>),
}

impl Item<'_> {
    fn of_number(number: i64) -> Self {
        let digits = ArrayString::from(itoa::Buffer::new().format(number)).ok();
        Self::Digits(digits.expect("an i64 has at most 20 characters"))
    }
}

impl Deref for Item<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Digits(digits) => digits.as_bytes(),
        }
    }
}

/// The items that have not yet been read.
pub(crate) struct Items<'a> {
    packing: Packing,
    rest: &'a [u8],
    /// The bytes in each item of an intset.
    width: usize,
    /// Whether a zipmap's next item is a value.
    is_at_value: bool,
}

impl<'a> Items<'a> {
    pub(crate) fn new(packing: Packing, bytes: &'a [u8]) -> Result<Self> {
        let word = |at| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
        let after_header = |header_bytes| {
            let rest = bytes.get(header_bytes..).filter(|_| word(0) == Some(bytes.len()));
            rest?.strip_suffix(&[TERMINATOR])
        };
        let width = word(0).ok_or(MALFORMED)?;
        let rest = match packing {
            Packing::Listpack => after_header(LISTPACK_HEADER_BYTES),
            Packing::Ziplist => after_header(ZIPLIST_HEADER_BYTES),
            // Its first byte is a count, which gives up at 254.
            Packing::Zipmap => bytes[1..].strip_suffix(&[TERMINATOR]),
            Packing::Intset => bytes.get(8..).filter(|rest| {
                matches!(width, 2 | 4 | 8) && word(4).map(|count| count * width) == Some(rest.len())
            }),
        };
        Ok(Self { packing, rest: rest.ok_or(MALFORMED)?, width, is_at_value: false })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// The next item, which must exist.
    pub(crate) fn take(&mut self) -> Result<Item<'a>> {
        abreast_budget::step()?;
        let item = match self.packing {
            Packing::Listpack => self.listpack_item(),
            Packing::Ziplist => self.ziplist_item(),
            Packing::Zipmap => self.zipmap_item(),
            Packing::Intset => self.signed(self.width),
        };
        item.ok_or(MALFORMED)
    }

    pub(crate) fn take_number(&mut self) -> Result<i64> {
        parse_integer(&self.take()?).ok_or(MALFORMED)
    }

    fn listpack_item(&mut self) -> Option<Item<'a>> {
        let before = self.rest.len();
        let item = match self.byte()? {
            small @ ..0x80 => Item::of_number(small.into()),
            tag @ 0x80..0xc0 => self.bytes(usize::from(tag & 0x3f))?,
            // A signed number of 13 bits.
            tag @ 0xc0..0xe0 => {
                Item::of_number((i16::from_be_bytes([tag, self.byte()?]) << 3 >> 3).into())
            }
            tag @ 0xe0..0xf0 => {
                let len = u16::from_be_bytes([tag & 0x0f, self.byte()?]);
                self.bytes(len.into())?
            }
            0xf0 => {
                let len = u32::from_le_bytes(self.rest.split_off(..4)?.try_into().ok()?);
                self.bytes(len as usize)?
            }
            0xf1 => self.signed(2)?,
            0xf2 => self.signed(3)?,
            0xf3 => self.signed(4)?,
            0xf4 => self.signed(8)?,
            _ => return None,
        };
        let len = before - self.rest.len();
        let after_link = |bytes| self.rest.strip_prefix(&back_link(len, bytes)[..]);
        self.rest = after_link(link_bytes(len)).or_else(|| after_link(least_link_bytes(len)))?;
        Some(item)
    }

    fn ziplist_item(&mut self) -> Option<Item<'a>> {
        // The length of the item before.
        if self.byte()? >= 0xfe {
            self.rest.split_off(..4)?;
        }
        match self.byte()? {
            len @ ..0x40 => self.bytes(len.into()),
            tag @ 0x40..0x80 => {
                let len = u16::from_be_bytes([tag & 0x3f, self.byte()?]);
                self.bytes(len.into())
            }
            0x80 => {
                let len = u32::from_be_bytes(self.rest.split_off(..4)?.try_into().ok()?);
                self.bytes(len as usize)
            }
            0xfe => self.signed(1),
            0xc0 => self.signed(2),
            0xf0 => self.signed(3),
            0xd0 => self.signed(4),
            0xe0 => self.signed(8),
            small @ 0xf1..=0xfd => Some(Item::of_number((small - 0xf1).into())),
            _ => None,
        }
    }

    fn zipmap_item(&mut self) -> Option<Item<'a>> {
        let len = match self.byte()? {
            len @ ..0xfe => len.into(),
            0xfe => u32::from_le_bytes(self.rest.split_off(..4)?.try_into().ok()?),
            TERMINATOR => return None,
        };
        // A value says how many unused bytes follow it.
        let unused = if self.is_at_value { self.byte()? } else { 0 };
        self.is_at_value = !self.is_at_value;
        let item = self.bytes(len as usize)?;
        self.rest.split_off(..usize::from(unused)).and(Some(item))
    }

    fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    fn bytes(&mut self, len: usize) -> Option<Item<'a>> {
        self.rest.split_off(..len).map(Item::Bytes)
    }

    /// A little-endian number of `width` bytes.
    fn signed(&mut self, width: usize) -> Option<Item<'a>> {
        let mut bytes = [0; 8];
        bytes[8 - width..].copy_from_slice(self.rest.split_off(..width)?);
        Some(Item::of_number(i64::from_le_bytes(bytes) >> (64 - 8 * width)))
    }
}

/// Each item of a listpack ends with its own length, seven bits to a byte.
fn back_link(len: usize, bytes: usize) -> ArrayVec<u8, 5> {
    let has_more = |place| if place + 1 == bytes { 0 } else { 0x80 };
    (0..bytes).rev().map(|place| (len >> (7 * place)) as u8 & 0x7f | has_more(place)).collect()
}

/// Most releases take another byte one length too soon, except for the second.
fn link_bytes(len: usize) -> usize {
    least_link_bytes(len + usize::from(len > 127))
}

/// What [some releases](SHORT_LINK_RELEASES) take instead.
fn least_link_bytes(len: usize) -> usize {
    len.ilog2() as usize / 7 + 1
}

/// The servers that want another form of the words that [they disagree on](is_disputed_in_stream).
pub const SHORT_LINK_RELEASES: &str =
    "Redis 8.8.0 to 8.8.4 and 8.10.0 to 8.10.3, and Valkey 8.0.8 and 9.1.0 to 9.1.2";

/// Whether a stream's field or value has no form that every release of Redis and Valkey reads.
pub fn is_disputed_in_stream(word: &[u8]) -> bool {
    // Such a word follows a tag and four bytes of length.
    link_bytes(word.len() + 5) != least_link_bytes(word.len() + 5)
}

/// A listpack's items, as they are being written.
#[derive(Default)]
pub(crate) struct Listpack {
    items: Vec<u8>,
    count: usize,
}

impl Listpack {
    pub(crate) fn size(&self) -> usize {
        self.items.len()
    }

    pub(crate) fn push(&mut self, bytes: &[u8]) {
        match bytes.len() {
            len @ ..0x40 => self.push_parts(&[&[0x80 | len as u8], bytes]),
            len @ ..0x1000 => self.push_parts(&[&(0xe000 | len as u16).to_be_bytes(), bytes]),
            len => self.push_parts(&[&[0xf0], &(len as u32).to_le_bytes(), bytes]),
        }
    }

    pub(crate) fn push_number(&mut self, number: i64) {
        let bytes = number.to_le_bytes();
        match number {
            0..0x80 => self.push_parts(&[&bytes[..1]]),
            -0x8000..0x8000 => self.push_parts(&[&[0xf1], &bytes[..2]]),
            -0x8000_0000..0x8000_0000 => self.push_parts(&[&[0xf3], &bytes[..4]]),
            _ => self.push_parts(&[&[0xf4], &bytes]),
        }
    }

    fn push_parts(&mut self, parts: &[&[u8]]) {
        let len = parts.iter().map(|part| part.len()).sum();
        parts.iter().for_each(|part| self.items.extend_from_slice(part));
        self.items.extend(back_link(len, link_bytes(len)));
        self.count += 1;
    }

    /// Writes one listpack with the items of all `parts`, as a string.
    pub(crate) fn write_joined(parts: [&Self; 2], out: &mut (impl crate::Output + ?Sized)) {
        let size = LISTPACK_HEADER_BYTES + parts[0].size() + parts[1].size() + 1;
        // The greatest count means that it is unknown.
        let count = u16::try_from(parts[0].count + parts[1].count).unwrap_or(u16::MAX);
        out.put_length(size as u64);
        out.put(&(size as u32).to_le_bytes());
        out.put(&count.to_le_bytes());
        parts.iter().for_each(|part| out.put(&part.items));
        out.put(&[TERMINATOR]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The item after a string of `len` bytes that ends with `link`. It is the number 300.
    fn next_item(len: usize, link: &[u8]) -> Result<Vec<u8>> {
        let items =
            [&[0xf0], &(len as u32).to_le_bytes()[..], &vec![0; len], link, b"\xc1\x2c\x02"];
        let size = (LISTPACK_HEADER_BYTES + items.concat().len() + 1) as u32;
        let bytes = [&size.to_le_bytes()[..], &[2, 0], &items.concat(), &[TERMINATOR]].concat();
        let mut items = Items::new(Packing::Listpack, &bytes)?;
        assert_eq!(items.take()?.len(), len);
        Ok(items.take()?.to_vec())
    }

    /// Of two links for one length, Redis 7.0.15 writes the first, and 8.8.0 the second.
    #[test]
    fn both_forms_of_a_link_are_read_and_a_wrong_one_is_damage() {
        for (len, link) in [
            (16_377, &b"\x7f\xfe"[..]),
            (16_378, b"\x00\xff\xff"),
            (16_378, b"\x7f\xff"),
            (16_379, b"\x01\x80\x80"),
            (2_097_145, b"\x7f\xff\xfe"),
            (2_097_146, b"\x00\xff\xff\xff"),
            (2_097_146, b"\x7f\xff\xff"),
            (2_097_147, b"\x01\x80\x80\x80"),
        ] {
            assert_eq!(next_item(len, link).unwrap(), b"300", "{len}");
            assert!(next_item(len + 1, link).is_err(), "{len}");
        }
    }
}

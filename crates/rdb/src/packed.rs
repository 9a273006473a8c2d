//! Listpacks, ziplists and intsets: the small arrays that Redis saves as it keeps them in memory.

use std::ops::Deref;

use abreast_resp::parse_integer;
use arrayvec::ArrayString;

use crate::{Error, Result};

const MALFORMED: Error = Error::Damaged("a listpack, ziplist or intset is malformed");
const TERMINATOR: u8 = 0xff;
/// Its size in four bytes, and its number of items in two.
const LISTPACK_HEADER_BYTES: usize = 6;
/// The same, with the offset of its last item between them.
const ZIPLIST_HEADER_BYTES: usize = 10;

#[derive(Clone, Copy)]
pub(crate) enum Packing {
    Listpack,
    Ziplist,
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

/// The items that have not yet been read. The links that lead backwards are never used, or checked.
pub(crate) struct Items<'a> {
    packing: Packing,
    rest: &'a [u8],
    /// The bytes in each item of an intset.
    width: usize,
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
            Packing::Intset => bytes.get(8..).filter(|rest| {
                matches!(width, 2 | 4 | 8) && word(4).map(|count| count * width) == Some(rest.len())
            }),
        };
        Ok(Self { packing, rest: rest.ok_or(MALFORMED)?, width })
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
        self.rest.split_off(..back_link_bytes(before - self.rest.len()))?;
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

/// Each item of a listpack ends with its own length, seven bits to a byte. Redis takes another byte
/// one length too soon, except for the second.
fn back_link_bytes(len: usize) -> usize {
    1 + [128, 16_383, 2_097_151, 268_435_455].iter().filter(|&&least| len >= least).count()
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
        let link_bytes = back_link_bytes(len);
        for place in (0..link_bytes).rev() {
            let has_more = if place + 1 == link_bytes { 0 } else { 0x80 };
            self.items.push((len >> (7 * place)) as u8 & 0x7f | has_more);
        }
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

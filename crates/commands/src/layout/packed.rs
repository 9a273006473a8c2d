//! The rows of a packed collection, one after another: a member and, in a hash or a sorted set,
//! its value, each after its length. A sorted set's rows are in order of score; the others' are
//! in the order they came.

use std::ops::{ControlFlow, Range};

use abreast_log::varint;
use abreast_view::Direction;
use smallvec::SmallVec;

use super::Kind;

pub(super) struct Row<'a> {
    pub(super) member: &'a [u8],
    pub(super) value: &'a [u8],
    /// Where it lies in the body.
    pub(super) place: Range<usize>,
}

/// Reads rows.
#[derive(Clone)]
pub(super) struct Packed<'a> {
    has_values: bool,
    rest: &'a [u8],
    offset: usize,
}

impl<'a> Packed<'a> {
    #[inline]
    pub(super) fn new(kind: Kind, body: &'a [u8]) -> Self {
        Self { has_values: has_values(kind), rest: body, offset: 0 }
    }

    /// The rows of a body as it is stored, and their number, which follows them there.
    #[inline]
    pub(super) fn of_stored(kind: Kind, body: &'a [u8]) -> (Self, usize) {
        let (len, rows) = body.split_last().expect("a packed body ends with its length");
        (Self::new(kind, rows), usize::from(*len))
    }

    /// The value of a member.
    #[inline]
    pub(super) fn value_of(mut self, member: &[u8]) -> Option<&'a [u8]> {
        self.find(|row| row.member == member).map(|row| row.value)
    }

    /// Visits the rows from either end.
    pub(super) fn walk(mut self, direction: Direction, visit: impl FnMut(Row) -> ControlFlow<()>) {
        let _ = match direction {
            Direction::Forward => self.try_for_each(visit),
            Direction::Backward => {
                self.collect::<SmallVec<[_; 16]>>().into_iter().rev().try_for_each(visit)
            }
        };
    }
}

impl<'a> Iterator for Packed<'a> {
    type Item = Row<'a>;

    #[inline]
    fn next(&mut self) -> Option<Row<'a>> {
        let (start, before) = (self.offset, self.rest.len());
        if before == 0 {
            return None;
        }
        let mut take = || varint::take_bytes(&mut self.rest).expect("a packed row is whole");
        let member = take();
        let value = if self.has_values { take() } else { &[] };
        self.offset += before - self.rest.len();
        Some(Row { member, value, place: start..self.offset })
    }
}

/// Puts `rows` of a member and a value in the place of `body[place]`.
#[inline]
pub(super) fn splice<'a>(
    kind: Kind,
    body: &mut Vec<u8>,
    place: Range<usize>,
    rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
) {
    let end = body.len();
    for (member, value) in rows {
        varint::put_bytes(body, member);
        if has_values(kind) {
            varint::put_bytes(body, value);
        }
    }
    // The rows were put at the end, which is mostly where they belong.
    if place.start < end {
        body.extend_from_within(place.end..end);
        body.copy_within(end.., place.start);
        body.truncate(body.len() - (end - place.start));
    }
}

#[inline]
fn has_values(kind: Kind) -> bool {
    matches!(kind, Kind::Hash | Kind::SortedSet)
}

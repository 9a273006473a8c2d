//! An entry of the answer cache: what is known of one key's header, or of a range of its members.
//!
//! It is compressed as a [record](crate::lsm::record) is, and laid out so like one that the same dictionary suits it:
//!
//! | part | holds |
//! | --- | --- |
//! | a varint | the stored size of the front, and its [`Method`] |
//! | the front | the key. Then a short header, or else a range's bounds and its members in ascending order. |
//! | the rest | a long header, after a byte with its method |

use std::cell::RefCell;

use abreast_log::varint;
use abreast_view::Direction;
use smallvec::SmallVec;

use crate::lsm::codec::{Compressed, Encoder, Method};
use crate::lsm::dictionary::{Dictionary, Part, tables};
use crate::lsm::index::shared_prefix;
use crate::lsm::record::{LONG_VALUE_BYTES, is_coded};
use crate::lsm::symbols::MOST_BYTES;
use crate::{Bytes, FieldRange, Found, Lookup, Members, Target};

/// A range that checkpoints add to is cut to this many members.
const USUAL_ROWS: usize = 32;
/// What a range's members may take before they are compressed. It leaves room for their lengths and the names.
const MOST_ROW_BYTES: usize = MOST_BYTES * 3 / 4;

/// The kinds of entry, which their heads have.
const NO_HEADER: u8 = 0;
const SHORT_HEADER: u8 = 1;
const LONG_HEADER: u8 = 2;
/// A range of one field.
const MEMBER: u8 = 3;
/// Ranges that were scanned in either direction.
const FORWARD: u8 = 4;
const BACKWARD: u8 = 5;

/// Whether an entry of that `kind` could answer a lookup of `target`.
#[inline]
pub(super) fn may_answer(kind: u8, target: &Target) -> bool {
    match target {
        Target::Object(field) => field.is_empty() == (kind < MEMBER),
        Target::Members { .. } => kind > MEMBER,
    }
}

/// An entry, decoded.
pub(super) enum Entry {
    Header(Option<Vec<u8>>),
    Range(Rows),
}

/// All of a key's members in a range.
pub(super) struct Rows {
    kind: u8,
    range: FieldRange,
    /// Ascending.
    rows: Vec<(Bytes, Bytes)>,
}

fn just_above(field: &[u8]) -> Bytes {
    field.iter().copied().chain([0]).collect()
}

thread_local! {
    static FRONT: RefCell<Vec<u8>> = RefCell::default();
    static ENCODER: RefCell<Encoder> = RefCell::default();
}

impl Entry {
    /// What `found` says, unless that is too large to keep.
    pub(super) fn of(target: &Target, found: &Found) -> Option<Self> {
        let row =
            |(field, value): (&[u8], &[u8])| (Bytes::from_slice(field), Bytes::from_slice(value));
        let (kind, range, rows): (_, _, Vec<_>) = match (target, found) {
            (_, Found::Object(Some(value))) if value.len() > MOST_BYTES => return None,
            (Target::Object(field), Found::Object(value)) if field.is_empty() => {
                return Some(Self::Header(value.clone()));
            }
            (Target::Object(field), Found::Object(value)) => {
                let range = FieldRange { start: field.clone(), end: Some(just_above(field)) };
                (MEMBER, range, value.iter().map(|value| row((field, value))).collect())
            }
            // Only the first step of a long scan is likely to be asked again.
            (Target::Members { direction, limit: ..=USUAL_ROWS, .. }, Found::Members(members))
                if members.iter().all(|(field, value)| field.len() + value.len() <= MOST_BYTES) =>
            {
                let mut rows = Vec::from_iter(members.iter().map(row));
                if *direction == Direction::Backward {
                    rows.reverse();
                }
                let kind = if *direction == Direction::Forward { FORWARD } else { BACKWARD };
                (kind, members.range.clone(), rows)
            }
            _ => return None,
        };
        Some(Self::Range(Rows { kind, range, rows }))
    }

    /// Takes in a change to its key, and says whether it is still worth keeping.
    pub(super) fn put(&mut self, field: &[u8], value: Option<&[u8]>) -> bool {
        let is_affected = match self {
            Self::Header(_) => field.is_empty(),
            Self::Range(rows) => !field.is_empty() && rows.range.contains(field),
        };
        match self {
            _ if !is_affected => {}
            _ if field.len() + value.map_or(0, <[u8]>::len) > MOST_BYTES => return false,
            Self::Header(header) => *header = value.map(Vec::from),
            Self::Range(rows) => rows.put(field, value),
        }
        true
    }

    /// A scan's range then takes in all fields, so that it shows at once that the key has no members.
    pub(super) fn clear_members(&mut self) {
        if let Self::Range(rows) = self {
            rows.rows.clear();
            if rows.kind != MEMBER {
                rows.range = FieldRange::default();
            }
        }
    }

    /// Replaces `out` with its stored form, and returns its kind. It fails if it is too large.
    pub(super) fn encode(
        mut self,
        key: &[u8],
        dictionary: Option<&Dictionary>,
        out: &mut Vec<u8>,
    ) -> Option<u8> {
        let (mut front, mut stored, mut long) = (Vec::with_capacity(256), Vec::new(), None);
        varint::put_bytes(&mut front, key);
        let kind = match &mut self {
            Self::Header(None) => NO_HEADER,
            Self::Header(Some(value))
                if value.len() < LONG_VALUE_BYTES && !is_coded(&[], value) =>
            {
                front.extend_from_slice(value);
                SHORT_HEADER
            }
            Self::Header(Some(value)) => {
                long = Some(value);
                LONG_HEADER
            }
            Self::Range(rows) => rows.encode(&mut front)?,
        };
        (front.len() <= MOST_BYTES).then_some(())?;
        ENCODER.with_borrow_mut(|encoder| {
            let method = encoder.compress(&front, tables(dictionary, Part::Entries), &mut stored);
            out.clear();
            varint::put(out, method.with_size(stored.len()));
            out.extend_from_slice(&stored);
            if let Some(value) = long {
                let at = out.len();
                out.push(Method::Plain as u8);
                match is_coded(&[], value) {
                    true => out.extend_from_slice(value),
                    false => {
                        out[at] =
                            encoder.compress(value, tables(dictionary, Part::LongValues), out) as u8
                    }
                }
            }
        });
        Some(kind)
    }

    /// The inverse of [`Self::encode`], unless it is another key's.
    pub(super) fn decode(
        (kind, mut stored): (u8, &[u8]),
        key: &[u8],
        dictionary: Option<&Dictionary>,
    ) -> Option<Self> {
        let (method, size) = Method::split(varint::take(&mut stored)?);
        let (data, rest) = stored.split_at_checked(size)?;
        FRONT.with_borrow_mut(|buffer| {
            let front =
                Compressed { method, data }.decode(tables(dictionary, Part::Entries), buffer);
            let front = &mut front.ok()?;
            (varint::take_bytes(front)? == key).then_some(())?;
            Some(match kind {
                NO_HEADER => Self::Header(None),
                SHORT_HEADER => Self::Header(Some(front.to_vec())),
                LONG_HEADER => {
                    let (&method, data) = rest.split_first()?;
                    let (method, mut value) = (Method::split(method.into()).0, Vec::new());
                    let tables = tables(dictionary, Part::LongValues);
                    Compressed { method, data }.decode_into(tables, &mut value).ok()?;
                    Self::Header(Some(value))
                }
                _ => Self::Range(Rows::decode(kind, front)?),
            })
        })
    }

    /// What the runs would say to `lookup`, if it knows. It must be of a kind that [may](may_answer).
    pub(super) fn answer(self, lookup: &Lookup) -> Option<Found> {
        let value = match (self, &lookup.target) {
            (Self::Header(value), _) => value,
            (Self::Range(rows), Target::Object(field)) => {
                rows.range.contains(field).then_some(())?;
                rows.search(field).ok().map(|at| rows.rows[at].1.to_vec())
            }
            (Self::Range(rows), Target::Members { from, direction, limit }) => {
                return rows.scan(from.as_ref(), *direction, (*limit, lookup.most_bytes));
            }
        };
        Some(match value {
            Some(value) if value.len() > lookup.most_bytes => Found::TooLarge(value.len()),
            value => Found::Object(value),
        })
    }
}

impl Rows {
    fn search(&self, field: &[u8]) -> Result<usize, usize> {
        self.rows.binary_search_by(|(own, _)| own[..].cmp(field))
    }

    fn put(&mut self, field: &[u8], value: Option<&[u8]>) {
        match (self.search(field), value.map(Bytes::from_slice)) {
            (Ok(at), Some(value)) => self.rows[at].1 = value,
            (Ok(at), None) => drop(self.rows.remove(at)),
            (Err(at), Some(value)) => self.rows.insert(at, (Bytes::from_slice(field), value)),
            (Err(_), None) => {}
        }
        if self.rows.len() > USUAL_ROWS {
            self.cut_far_end();
        }
    }

    /// Gives up the member that its scan came to last.
    fn cut_far_end(&mut self) {
        match self.kind {
            BACKWARD => self.range.start = just_above(&self.rows.remove(0).0),
            _ => self.range.end = self.rows.pop().map(|(field, _)| field),
        }
    }

    fn encode(&mut self, out: &mut Vec<u8>) -> Option<u8> {
        while self.rows.iter().map(|(field, value)| field.len() + value.len()).sum::<usize>()
            > MOST_ROW_BYTES
        {
            (self.rows.len() > 1).then(|| self.cut_far_end())?;
        }
        let FieldRange { start, end } = &self.range;
        let mut last: &[u8] = &[];
        let mut put_field = |field, out: &mut Vec<u8>| {
            let shared = shared_prefix(std::mem::replace(&mut last, field), field);
            varint::put(out, 2 + shared as u64);
            varint::put_bytes(out, &field[shared..]);
        };
        out.push(end.is_some().into());
        end.iter().chain([start]).for_each(|bound| put_field(bound, out));
        for (field, value) in &self.rows {
            put_field(field, out);
            varint::put(out, 1 + value.len() as u64);
            out.extend_from_slice(value);
        }
        Some(self.kind)
    }

    fn decode(kind: u8, rest: &mut &[u8]) -> Option<Self> {
        let mut last = Bytes::new();
        let mut take_field = |rest: &mut &[u8]| {
            last.truncate(varint::take(rest)?.checked_sub(2)? as usize);
            last.extend_from_slice(varint::take_bytes(rest)?);
            Some(Bytes::from_slice(&last))
        };
        let end = if *rest.split_off_first()? == 1 { Some(take_field(rest)?) } else { None };
        let (range, mut rows) =
            (FieldRange { start: take_field(rest)?, end }, Vec::with_capacity(USUAL_ROWS + 1));
        while !rest.is_empty() {
            let (field, len) = (take_field(rest)?, varint::take(rest)?.checked_sub(1)?);
            rows.push((field, Bytes::from_slice(rest.split_off(..len as usize)?)));
        }
        Some(Self { kind, range, rows })
    }

    fn scan(
        self,
        from: Option<&Bytes>,
        direction: Direction,
        (limit, most_bytes): (usize, usize),
    ) -> Option<Found> {
        let mut members = Members::starting(from, direction);
        let (own, asked) = (&self.range, &mut members.range);
        let mut rows: SmallVec<[_; USUAL_ROWS]> =
            self.rows.iter().filter(|row| asked.contains(&row.0)).collect();
        match direction {
            Direction::Forward => {
                own.contains(&asked.start).then_some(())?;
                asked.end.clone_from(&own.end);
            }
            Direction::Backward => {
                let is_within = match (&asked.end, &own.end) {
                    (Some(from), end) => {
                        own.start < *from && end.as_ref().is_none_or(|end| from <= end)
                    }
                    (None, end) => end.is_none(),
                };
                is_within.then_some(())?;
                asked.start.clone_from(&own.start);
                rows.reverse();
            }
        }
        for (field, value) in rows {
            let bytes = field.len() + value.len();
            if !members.has_room(bytes, limit, most_bytes) {
                return Some(members.end_as_full(field, bytes, direction));
            }
            members.push(field, value);
        }
        Some(Found::Members(members))
    }
}

//! What can be asked of an engine, and its answers.

use std::cmp::Ordering;

use abreast_view::Direction;
use smallvec::SmallVec;

/// An owned key or field. Most need no allocation.
pub type Bytes = SmallVec<[u8; 32]>;

/// A key with its hash. Keys are ordered by hash, then by length, and then by their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key<'a> {
    /// Below [`RESERVED_HASH`](crate::RESERVED_HASH), and always the same for the same bytes.
    pub hash: u64,
    /// An engine may store these again for every member, so they should be a few hundred at most.
    pub bytes: &'a [u8],
}

impl Ord for Key<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let parts = |key: &Self| (key.hash, key.bytes.len(), key.bytes);
        parts(self).cmp(&parts(other))
    }
}

impl PartialOrd for Key<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The fields from `start` up to, and not including, `end`. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FieldRange {
    /// The lowest field.
    pub start: Bytes,
    /// `None` is above every field.
    pub end: Option<Bytes>,
}

impl FieldRange {
    /// Whether `field` lies within it.
    pub fn contains(&self, field: &[u8]) -> bool {
        *self.start <= *field && self.end.as_deref().is_none_or(|end| field < end)
    }
}

/// One question about one key. It owns its bytes, so that it can be answered later.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    hash: u64,
    key: Bytes,
    /// What is wanted of the key.
    pub target: Target,
    /// The most bytes of values, and of a scan's fields, that the answer may hold. The caller has
    /// budgeted for no more, so an engine must not read a larger value, even to learn its size.
    pub most_bytes: usize,
    /// The other end of the range that a scan's caller wants: its lowest field going backward, and
    /// the field above it going forward. An engine may return what it has read beyond that anyway,
    /// but should read no more, since there may be a heap of tombstones, or a huge value.
    pub far_end: Option<Box<[u8]>>,
}

impl Lookup {
    /// Copies `key`. The answer may have any size.
    pub fn new(key: Key<'_>, target: Target) -> Self {
        let (hash, key) = (key.hash, Bytes::from_slice(key.bytes));
        Self { hash, key, target, most_bytes: usize::MAX, far_end: None }
    }

    /// Sets [`most_bytes`](Self::most_bytes).
    pub fn at_most(self, most_bytes: usize) -> Self {
        Self { most_bytes, ..self }
    }

    /// Sets [`far_end`](Self::far_end).
    pub fn as_far_as(self, far_end: Option<&[u8]>) -> Self {
        Self { far_end: far_end.map(Box::from), ..self }
    }

    /// The key that it is about.
    pub fn key(&self) -> Key<'_> {
        Key { hash: self.hash, bytes: &self.key }
    }
}

/// What a [`Lookup`] wants of its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// The object with this field.
    Object(Bytes),
    /// Some members. The scan may go past the [far end](Lookup::far_end), since finding its start is most of its cost.
    Members {
        /// Going forward, the lowest field to return. Going backward, the field below which to
        /// start. `None` starts at the first member, or at the last.
        from: Option<Bytes>,
        /// Which way to go.
        direction: Direction,
        /// The most to return, which is at least one. See [`Members`] for why there may be fewer.
        limit: usize,
    },
}

/// The answer to a [`Lookup`], of the same kind as its [`Target`] unless it is too large.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The object's value, if it exists.
    Object(Option<Vec<u8>>),
    /// The result of a scan.
    Members(Members),
    /// The object, or the scan's first member, needs a [`Lookup::most_bytes`] of this much.
    TooLarge(usize),
}

impl Found {
    /// The size of its fields and values.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Object(value) => value.as_ref().map_or(0, Vec::len),
            Self::Members(members) => members.bytes.len(),
            Self::TooLarge(_) => 0,
        }
    }
}

/// All the members that a key has within a range.
///
/// The range starts where the scan was asked to, and covers at least one possible field. It ends at
/// the scan's limit of members or of bytes, or wherever else the engine chooses: a scan that steps
/// over many tombstones may stop early, even with no member, and the caller goes on from there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Members {
    /// From where the scan started to where it stopped.
    pub range: FieldRange,
    /// Fields and values, end to end, in the order of the scan.
    bytes: Vec<u8>,
    /// Where in `bytes` each field ends, and its value.
    ends: Vec<(usize, usize)>,
}

impl Members {
    /// Starts the answer to a scan. Until it is [ended](Self::end_before), it covers all the rest.
    pub(crate) fn starting(from: Option<&Bytes>, direction: Direction) -> Self {
        let range = match direction {
            Direction::Forward => {
                FieldRange { start: from.cloned().unwrap_or_default(), end: None }
            }
            Direction::Backward => FieldRange { start: Bytes::new(), end: from.cloned() },
        };
        Self { range, ..Self::default() }
    }

    /// Ends its range just short of the scan's `next` field.
    pub(crate) fn end_before(mut self, next: &[u8], direction: Direction) -> Found {
        match direction {
            Direction::Forward => self.range.end = Some(Bytes::from_slice(next)),
            Direction::Backward => self.range.start = [next, &[0]].concat().into(),
        }
        Found::Members(self)
    }

    /// Whether it may take a member with `bytes` of field and value, within a lookup's limits.
    pub(crate) fn has_room(&self, bytes: usize, limit: usize, most_bytes: usize) -> bool {
        self.ends.len() < limit && self.bytes.len() + bytes <= most_bytes
    }

    /// The answer when there is no room for the `next` member, which has `bytes`.
    pub(crate) fn end_as_full(self, next: &[u8], bytes: usize, direction: Direction) -> Found {
        if self.ends.is_empty() { Found::TooLarge(bytes) } else { self.end_before(next, direction) }
    }

    pub(crate) fn push(&mut self, field: &[u8], value: &[u8]) {
        self.bytes.extend_from_slice(field);
        self.ends.push((self.bytes.len(), self.bytes.len() + value.len()));
        self.bytes.extend_from_slice(value);
    }

    /// Each member's field and value, in the order of the scan.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.ends.iter().scan(0, |start, &(middle, end)| {
            let start = std::mem::replace(start, end);
            Some((&self.bytes[start..middle], &self.bytes[middle..end]))
        })
    }
}

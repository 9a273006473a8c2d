//! The reserved keys in which `ONCE` keeps its clients' numbers and replies.

use abreast_log::varint;

use crate::RESERVED_PREFIX;

/// A system table that gets one member when `ONCE` is first used. Until then, nothing has to look
/// at the [`OnceTable`]s.
pub const ONCE_IN_USE: &[u8] = &[RESERVED_PREFIX, 0x10, 0x20];

/// One of the reserved keys that clients are spread over, so that two seldom share a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OnceTable([u8; 3]);

impl OnceTable {
    const FIRST: u16 = 0x2000;
    const COUNT: u16 = 1024;

    /// The table for these bits of a client's hash.
    #[inline]
    pub fn of(hash: u16) -> Self {
        let [high, low] = (Self::FIRST + hash % Self::COUNT).to_be_bytes();
        Self([RESERVED_PREFIX, high, low])
    }

    /// Every table.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self::of)
    }

    /// Its key.
    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.0
    }
}

/// The numbers at the front of a client's *head*, which is the object that has its latest replies.
/// The default is that of an unknown client.
#[derive(Clone, Copy, Debug, Default)]
pub struct OnceHead {
    /// When the client was last used.
    pub used_at_seconds: u64,
    /// Its highest number.
    pub highest: u64,
    /// Its lowest. This tells which slots may have been written, so that they can be deleted unread.
    pub lowest: u64,
    /// Whether any reply has had an object of its own.
    pub has_long_replies: bool,
    /// A flush has deleted all its other objects. So a number below `lowest` may have been used,
    /// and a long reply may be missing.
    pub is_trimmed: bool,
}

impl OnceHead {
    /// The first byte of a head's field. Heads come first, so that a sweep reads nothing else.
    pub const KIND: u8 = 0;
    /// How many consecutive numbers share an object. More make fewer objects, but log each reply more often.
    pub const GROUP: u64 = 4;
    /// This bit of the first varint says [`Self::is_trimmed`].
    const TRIMMED: u64 = 1 << 62;

    /// Takes it from the front of a stored head.
    ///
    /// # Panics
    /// If `value` is none.
    #[inline]
    pub fn take(value: &mut &[u8]) -> Self {
        let [first, highest, last] =
            [(); 3].map(|()| varint::take(value).expect("a head is whole"));
        Self {
            used_at_seconds: first & !Self::TRIMMED,
            highest,
            lowest: last >> 1,
            has_long_replies: last & 1 == 1,
            is_trimmed: first & Self::TRIMMED != 0,
        }
    }

    /// Whether its client may be forgotten, if those may that were last used before `idle_before`.
    pub fn is_idle(self, idle_before: u64) -> bool {
        self.used_at_seconds < idle_before
    }

    /// The varints that it is stored as.
    #[inline]
    pub fn numbers(self) -> [u64; 3] {
        let first = self.used_at_seconds | if self.is_trimmed { Self::TRIMMED } else { 0 };
        [first, self.highest, self.lowest << 1 | u64::from(self.has_long_replies)]
    }

    /// What a stored head becomes when its client's other objects are deleted.
    pub fn trim(mut value: &[u8]) -> Vec<u8> {
        let (old, mut trimmed) = (Self::take(&mut value), Vec::new());
        let new = Self { lowest: old.highest - old.highest % Self::GROUP, is_trimmed: true, ..old };
        new.numbers().into_iter().for_each(|number| varint::put(&mut trimmed, number));
        trimmed.extend(value);
        trimmed
    }
}

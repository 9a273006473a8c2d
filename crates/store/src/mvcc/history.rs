//! What the evictor remembers of an object from one visit to the next: its *class*, by which
//! [`density`](crate::cache::density) predicts whether it will be read.

/// A key is put in a family by at most so many of its first bytes.
const PATTERN_BYTES: usize = 48;

/// Keys that differ only in their ids, such as `user:17:likes` and `user:4f9c:likes`. An id is a run of
/// letters and digits that has a digit. Families may collide, which only makes predictions worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Family(u16);

impl Family {
    pub(crate) const COUNT: usize = 511;

    #[inline]
    pub(crate) fn of(key: &[u8]) -> Self {
        let (mut hash, mut before_word, mut is_id) = (0_u32, 0, false);
        for &byte in key.iter().take(PATTERN_BYTES) {
            let is_in_word = byte.is_ascii_alphanumeric();
            is_id = is_id & is_in_word | byte.is_ascii_digit();
            let longer = hash.rotate_left(5).wrapping_add(byte.into());
            hash = std::hint::select_unpredictable(is_id, before_word, longer);
            before_word = std::hint::select_unpredictable(is_in_word, before_word, hash);
        }
        Self(((u64::from(hash.wrapping_mul(0x9e37_79b9)) * Self::COUNT as u64) >> 32) as u16)
    }

    /// The family of these keys' pages of members, which are `complete` or not.
    pub(crate) fn of_pages(self, complete: bool) -> Self {
        Self((self.0 + 1 + u16::from(complete)) % Self::COUNT as u16)
    }

    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0.into()
    }
}

/// Remembers the families of the last few *shapes* of key. A key's shape is all of it but the values of
/// its digits, which can be hashed eight bytes at a time, and so in a fifth of the time of its family.
pub(crate) struct Families(Box<[(u32, Family); 1 << Self::BITS]>);

impl Families {
    const BITS: u32 = 10;

    pub(crate) fn new() -> Self {
        Self(Box::new([(0, Family(0)); _]))
    }

    /// As [`Family::of`], unless two shapes have the same hash.
    #[inline]
    pub(crate) fn of(&mut self, key: &[u8]) -> Family {
        const ONES: u64 = u64::MAX / 0xff;
        let Some(last) = key.len().min(PATTERN_BYTES).checked_sub(8) else {
            return Family::of(key);
        };
        let mix = |hash: u64, at: usize| {
            let word = *key[at.min(last)..].first_chunk().expect("it is long enough");
            let values = u64::from_le_bytes(word) ^ (ONES * u64::from(b'0'));
            let others = (((values & (ONES * 0x7f)) + ONES * (0x80 - 10)) | values) & (ONES << 7);
            let shape = values & ((others >> 7) * 0xff);
            (hash.rotate_left(29) ^ shape).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let hash = [0, 8, 16, 24, 32, 40].into_iter().fold(last as u64, mix);
        let (slot, mark) = ((hash >> (u64::BITS - Self::BITS)) as usize, (hash >> 22) as u32);
        if self.0[slot].0 != mark {
            self.0[slot] = (mark, Family::of(key));
        }
        self.0[slot].1
    }
}

/// What the evictor's visits have found. The counts stop at their limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct History(u8);

impl History {
    pub(crate) const COUNT: usize = 64;
    /// How many visits in a row have found it unread.
    const IDLE: u8 = 0b111;
    /// How many after the first have found it read.
    const READS: u8 = 0b11_000;
    const ONE_READ: u8 = Self::IDLE + 1;
    /// Much is read just after it is written and never again, so that is remembered apart.
    const READ_AT_FIRST: u8 = 0b100_000;

    /// Of an object that the doorkeeper has seen before.
    pub(crate) const WANTED_TWICE: Self = Self(Self::ONE_READ);

    #[inline]
    pub(crate) fn first(was_read: bool) -> Self {
        Self(if was_read { Self::READ_AT_FIRST } else { 0 })
    }

    #[inline]
    pub(crate) fn next(self, was_read: bool) -> Self {
        let (reads, idle) = (self.0 & Self::READS, self.0 & Self::IDLE);
        let counts = match was_read {
            true => Self::READS.min(reads + Self::ONE_READ),
            false => reads | Self::IDLE.min(idle + 1),
        };
        Self(self.0 & Self::READ_AT_FIRST | counts)
    }

    #[inline]
    pub(crate) fn is_long_idle(self) -> bool {
        self.0 & Self::IDLE == Self::IDLE
    }
}

/// A family and a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Class(u16);

impl Class {
    pub(crate) const COUNT: usize = Family::COUNT * History::COUNT;

    #[inline]
    pub(crate) fn new(family: Family, history: History) -> Self {
        Self(family.0 * History::COUNT as u16 + u16::from(history.0))
    }

    #[inline]
    pub(crate) fn family(self) -> Family {
        Family(self.0 / History::COUNT as u16)
    }

    #[inline]
    pub(crate) fn history(self) -> History {
        History((self.0 % History::COUNT as u16) as u8)
    }

    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0.into()
    }
}

/// The class in which a header's version was last kept, if it was, and whether it was then read before
/// it was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stamp(pub(super) u16);

impl Stamp {
    pub(crate) const NONE: Self = Self(u16::MAX);
    const READ: u16 = 1 << 15;

    #[inline]
    pub(crate) fn of(class: Class) -> Self {
        Self(class.0)
    }

    #[inline]
    pub(crate) fn class(self) -> Option<Class> {
        (self != Self::NONE).then_some(Class(self.0 & !Self::READ))
    }

    #[inline(always)]
    pub(crate) fn note_read(&mut self, was_read: bool) {
        self.0 |= if was_read { Self::READ } else { 0 };
    }

    #[inline]
    pub(crate) fn was_read(self) -> bool {
        self.0 & Self::READ != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_family_ignores_ids_and_nothing_else() {
        let family = |key: &str| Family::of(key.as_bytes());
        assert_eq!(family("user:17:likes"), family("user:af9c2e:likes"));
        assert_eq!(family("/page/1"), family("/page/20000"));
        assert_ne!(family("user:17:likes"), family("user:17:posts"));
        assert_ne!(family("app:user:17"), family("app:post:17"));
    }

    #[test]
    fn a_remembered_family_is_the_one_that_would_be_worked_out() {
        use rand::prelude::*;
        let (rng, mut families) = (&mut SmallRng::seed_from_u64(1), Families::new());
        let mut key = Vec::new();
        for _ in 0..100_000 {
            // Each differs from the last in its length and a byte, or less.
            key.resize(
                if rng.random_ratio(1, 8) { rng.random_range(1..60) } else { key.len().max(1) },
                b'1',
            );
            *key.choose_mut(rng).unwrap() = *b"09/:aZ\xb0\xb9".choose(rng).unwrap();
            assert_eq!(families.of(&key), Family::of(&key), "{key:?}");
        }
    }

    #[test]
    fn every_history_survives_in_a_stamp() {
        for visits in 0..1_u32 << 12 {
            let read = |visit: u32| visits >> visit & 1 == 1;
            let history = (1..12).map(read).fold(History::first(read(0)), History::next);
            let family = Family(Family::COUNT as u16 - 1);
            let mut stamp = Stamp::of(Class::new(family, history));
            stamp.note_read(read(5));
            let class = stamp.class().unwrap();
            assert_eq!(
                (class.family(), class.history(), stamp.was_read()),
                (family, history, read(5))
            );
            assert_eq!(history.is_long_idle(), visits >> 5 == 0);
        }
    }
}

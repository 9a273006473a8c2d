//! The setting `notify-keyspace-events`.

use std::fmt::{self, Write};

bitflags::bitflags! {
    /// Which notifications are sent, and on which channels. The catalog stores these bits.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Classes: u32 {
        /// On `__keyspace@db__:key`.
        const KEYSPACE = 1 << 0;
        /// On `__keyevent@db__:event`.
        const KEYEVENT = 1 << 1;
        /// Of commands for keys of any type.
        const GENERIC = 1 << 2;
        /// Of commands for strings.
        const STRING = 1 << 3;
        /// Of commands for lists.
        const LIST = 1 << 4;
        /// Of commands for sets.
        const SET = 1 << 5;
        /// Of commands for hashes.
        const HASH = 1 << 6;
        /// Of commands for sorted sets.
        const SORTED_SET = 1 << 7;
        /// Of keys that are deleted because they have expired.
        const EXPIRED = 1 << 8;
        /// No key is ever evicted, so it has no effect.
        const EVICTED = 1 << 9;
        /// Of commands for streams.
        const STREAM = 1 << 10;
        /// There are no modules, so it has no effect.
        const MODULE = 1 << 11;
        /// Of keys that are created.
        const NEW = 1 << 12;
        /// Of reads of keys that do not exist.
        const KEY_MISS = 1 << 13;
    }
}

/// In the order in which Redis shows them.
const LETTERS: [(u8, Classes); 15] = [
    (
        b'A',
        Classes::all()
            .difference(Classes::CHANNELS)
            .difference(Classes::NEW.union(Classes::KEY_MISS)),
    ),
    (b'g', Classes::GENERIC),
    (b'$', Classes::STRING),
    (b'l', Classes::LIST),
    (b's', Classes::SET),
    (b'h', Classes::HASH),
    (b'z', Classes::SORTED_SET),
    (b'x', Classes::EXPIRED),
    (b'e', Classes::EVICTED),
    (b't', Classes::STREAM),
    (b'd', Classes::MODULE),
    (b'n', Classes::NEW),
    (b'K', Classes::KEYSPACE),
    (b'E', Classes::KEYEVENT),
    (b'm', Classes::KEY_MISS),
];

impl Classes {
    pub(super) const CHANNELS: Self = Self::KEYSPACE.union(Self::KEYEVENT);

    /// Reads Redis's letters, or says what is wrong with them.
    pub(crate) fn parse(letters: &[u8]) -> Result<Self, &'static str> {
        letters.iter().try_fold(Self::empty(), |classes, letter| {
            match LETTERS.iter().find(|(known, _)| known == letter) {
                Some((_, class)) => Ok(classes | *class),
                None => Err("Invalid event class character. Use 'Ag$lshzxeKEtmdn'."),
            }
        })
    }
}

impl fmt::Display for Classes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut left = *self;
        for (letter, class) in LETTERS {
            if left.contains(class) {
                left -= class;
                f.write_char(letter.into())?;
            }
        }
        Ok(())
    }
}

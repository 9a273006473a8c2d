//! Every size that the commands are tuned or bounded by. Memory is bounded by `abreast_budget`.

/// How large a collection may be while it is packed into its header.
#[derive(Clone, Copy, Debug)]
pub struct Packing {
    /// Its members. Zero turns packing off.
    pub members: u8,
    /// Its members and their values, as encoded.
    pub bytes: usize,
}

/// For sets, sorted sets and lists. Any values can read what any others wrote.
pub const PACKING: Packing = Packing { members: 8, bytes: 384 };

/// For hashes, which are mostly rows that are written and read whole.
pub const HASH_PACKING: Packing = Packing { members: 24, bytes: 768 };

/// Up to this many objects are deleted one by one, which spares the disk a range tombstone.
pub const MAX_SINGLE_DELETES: usize = 64;

/// The same, for their size. Each deletion logs its field, which for a set is the whole member.
pub const MAX_SINGLE_DELETE_BYTES: usize = 8 << 10;

/// The longest key.
pub const MAX_KEY_BYTES: usize = 64 << 10;

/// The error for a longer one.
pub const KEY_TOO_LONG: &str = "ERR a key may have 64 KiB at most";

/// The longest string that `APPEND` or `SETRANGE` will build. No record could hold a longer one.
pub const MAX_STRING_BYTES: usize = abreast_log::MAX_RECORD_BYTES;

/// The most members that one command draws with repetition.
pub const MAX_DRAWS: usize = 1 << 20;

/// The most that one step of a scan looks at, whatever its `COUNT`.
pub const MAX_SCAN_COUNT: usize = 1 << 20;

//! Every size that the commands are tuned or bounded by. Memory is bounded by `abreast_budget`.

use std::cell::Cell;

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

/// A list that loses more elements than this at once, and most of them, is cleared and rebuilt.
pub const MAX_SINGLE_DELETES: usize = 64;

/// The most bytes of a list or a sorted set that are written again to spare it something. More might not fit in a
/// record, so it does without. This is for single deletions, of most of its elements.
pub const MOST_REBUILT_BYTES: usize = abreast_log::MAX_RECORD_BYTES / 16 * 15;
/// The same, for many cuts that lie close together.
pub const MOST_CLOSED_UP_BYTES: usize = 16 << 20;
/// The same, for having too many runs.
pub const MOST_MERGED_BYTES: usize = 1 << 20;

/// The most bytes of members that one deletion moves away from tombstones.
pub const MOST_MOVED_BYTES: usize = 64 << 10;

/// The most bytes in a chunk of a stream, unless it has only one entry.
pub const STREAM_CHUNK_BYTES: usize = 16 << 10;

/// The longest name of a stream's group or consumer.
pub const MAX_STREAM_NAME_BYTES: usize = 1 << 10;

/// The sizes of the parts that large values are made of.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The bytes in a piece of a string that is written whole. A multiple of `block`.
    pub piece: usize,
    /// The bytes in a piece of a string that is written in parts. This one is a stored format.
    pub block: usize,
    /// The longest member of a map that is stored whole, and the bytes in a piece of a longer one.
    /// This too is a stored format.
    pub member_piece: usize,
    /// The longest member that can be added to a sorted set, whose order holds it whole. A store may
    /// have longer ones from before there was this limit.
    pub sorted_member: usize,
    /// The members at which a chunk of a sorted set is split.
    pub chunk: usize,
    /// The children at which a node of a sorted set's index is split.
    pub fan_out: usize,
    /// The deletions from one step of rehashing to the next.
    pub rehash_step: usize,
    /// The entries in a chunk of a stream. At most 127.
    pub stream_chunk: u8,
    /// The bytes beyond which a node of one of a stream's trees is split.
    pub stream_node: usize,
}

impl Sizes {
    /// What nodes run with.
    pub const USUAL: Self = Self {
        piece: 16 << 10,
        block: 512,
        member_piece: 64 << 10,
        sorted_member: 8 << 20,
        chunk: 96,
        fan_out: 64,
        rehash_step: 16,
        stream_chunk: 100,
        stream_node: 400,
    };

    /// For tests. With these a few dozen members or bytes reach every case of every layout.
    pub const TINY: Self = Self {
        piece: 16,
        block: 4,
        member_piece: 2,
        chunk: 6,
        fan_out: 4,
        rehash_step: 1,
        stream_chunk: 3,
        stream_node: 1,
        ..Self::USUAL
    };

    /// For tests: has the commands that this thread runs use these sizes.
    pub fn use_on_this_thread(self) {
        SIZES.set(self);
    }
}

thread_local!(static SIZES: Cell<Sizes> = const { Cell::new(Sizes::USUAL) });

/// The sizes that this thread uses.
#[inline]
pub fn sizes() -> Sizes {
    SIZES.get()
}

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

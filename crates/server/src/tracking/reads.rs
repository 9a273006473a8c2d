//! The keys that a tracked client's request has read. A script may read any, so they are gathered as
//! its commands run, on the thread that runs them. Attempts that fail leave theirs too, which does no harm.

use std::cell::RefCell;

use abreast_view::{Author, HashedKey};
use bytes::Bytes;

/// A request whose keys take more memory than this has its client's whole cache invalidated instead.
const MOST_BYTES: usize = 8 << 20;

pub(super) struct ReadKey {
    pub(super) name: Bytes,
    /// None if that is its name.
    pub(super) stored: Option<Box<[u8]>>,
    hash: u64,
}

impl ReadKey {
    pub(super) fn hashed(&self) -> HashedKey<'_> {
        HashedKey::with_known_hash(self.stored.as_deref().unwrap_or(&self.name), self.hash)
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    client: Option<Author>,
    pub(super) keys: Vec<ReadKey>,
    bytes: usize,
    /// A write has followed a read, so the request may have changed what it has read.
    pub(super) then_wrote: bool,
    /// The earliest that any of its keys may have.
    pub(super) deadline_ms: Option<u64>,
    /// That may be wrong, so the deadlines have to be looked up.
    pub(super) has_unknown_deadlines: bool,
}

thread_local! {
    static READS: RefCell<Reads> = RefCell::default();
}

/// Notes that a command of `client` is about to use a key.
pub(crate) fn note(client: Author, name: &[u8], hashed: HashedKey<'_>, writes: bool) {
    READS.with_borrow_mut(|reads| {
        if reads.client != Some(client) {
            *reads = Reads { client: Some(client), ..Reads::default() };
        }
        if writes {
            reads.then_wrote = !reads.keys.is_empty();
            reads.has_unknown_deadlines |= reads.then_wrote;
        } else if !reads.are_too_many() {
            let name = Bytes::copy_from_slice(name);
            reads.bytes += 2 * size_of::<ReadKey>() + name.len() + hashed.bytes().len();
            let stored = (hashed.bytes() != name).then(|| hashed.bytes().into());
            reads.keys.push(ReadKey { name, stored, hash: hashed.hash() });
        }
    });
}

/// Notes the earliest deadline, if any, that a run on this thread has found to lie ahead.
#[inline]
pub(crate) fn note_deadline(deadline_ms: Option<u64>) {
    if deadline_ms.is_some() {
        READS.with_borrow_mut(|reads| reads.deadline_ms = deadline_ms);
    }
}

/// Notes that the keys were read by a run that has left no deadline on this thread.
pub(crate) fn note_unknown_deadlines() {
    READS.with_borrow_mut(|reads| reads.has_unknown_deadlines = true);
}

/// Notes that `client` has been given an old reply, and nobody knows of which keys.
pub(crate) fn note_unknown(client: Author) {
    READS.set(Reads { client: Some(client), bytes: MOST_BYTES + 1, ..Reads::default() });
}

impl Reads {
    /// Those of the request of `client` that this thread has just answered, if it has read any.
    pub(super) fn take(client: Author) -> Option<Self> {
        Some(READS.take()).filter(|reads| reads.client == Some(client) && reads.bytes > 0)
    }

    pub(super) fn are_too_many(&self) -> bool {
        self.bytes > MOST_BYTES
    }
}

//! Long members of a spilled map: stored in pieces, under their digests.
//!
//! A member is normally part of its object's field. But the engine holds objects whole, and a merge
//! holds one from each run that it reads, so a few dozen members of 50 MB would take gigabytes. So
//! in a long member's place, its fields have a *stand-in*: a marker, the member's BLAKE3 digest,
//! and the number of a part.
//!
//! ```text
//! hash, 0xff, digest, 0          the member's first piece
//! hash, 0xff, digest, 1          its second piece
//! hash, 0xff, digest, LAST_PART  the member's value
//! ```
//!
//! A lookup reads only the last of these objects. A scan meets them side by side, and joins them.
//! A short member that looks like a stand-in is stored in this way too, so the two are never confused.
//!
//! Left out: a sorted set's [order](super::order) holds each member whole, since it sorts by them.

use abreast_budget::{Charge, OverBudget};
use abreast_view::{HashedKey, View};

use super::field::Field;
use crate::limits::sizes;

/// A byte that UTF-8 never uses.
const MARKER: u8 = 0xff;
const LAST_PART: [u8; 4] = [0xff; 4];

type StandIn = [u8; 1 + blake3::OUT_LEN + LAST_PART.len()];

#[inline]
pub(super) fn is_stand_in(name: &[u8]) -> bool {
    name.len() == size_of::<StandIn>() && name[0] == MARKER
}

/// Whether a member is stored in pieces.
#[inline]
pub(super) fn is_long(member: &[u8]) -> bool {
    member.len() > sizes().member_piece || is_stand_in(member)
}

/// What takes a long member's place in the field of its value.
#[cold]
pub(super) fn stand_in(member: &[u8]) -> StandIn {
    let mut name = [MARKER; size_of::<StandIn>()];
    name[1..=blake3::OUT_LEN].copy_from_slice(blake3::hash(member).as_bytes());
    name
}

/// Writes the pieces of the long member whose value has `field`.
#[cold]
pub(super) fn put_pieces(view: &mut dyn View, key: HashedKey<'_>, field: &[u8], member: &[u8]) {
    pieces(field, member).for_each(|(field, piece)| view.write(key, &field, &[piece]));
}

/// Deletes them.
#[cold]
pub(super) fn delete_pieces(view: &mut dyn View, key: HashedKey<'_>, field: &[u8], member: &[u8]) {
    pieces(field, member).for_each(|(field, _)| view.erase(key, &field));
}

fn pieces<'m>(field: &[u8], member: &'m [u8]) -> impl Iterator<Item = (Field, &'m [u8])> {
    let stem = field.strip_suffix(&LAST_PART).expect("the field ends with a stand-in");
    let field_of = move |part: u32| stem.iter().copied().chain(part.to_be_bytes()).collect();
    (0..).map(field_of).zip(member.chunks(sizes().member_piece))
}

/// Joins the pieces that a forward scan meets.
#[derive(Default)]
pub(super) struct Joiner {
    member: Vec<u8>,
    charge: Charge,
}

impl Joiner {
    /// Takes the next object that has a stand-in. If that is a value, returns its member.
    #[cold]
    pub(super) fn add(&mut self, name: &[u8], bytes: &[u8]) -> Result<Option<&[u8]>, OverBudget> {
        if name.ends_with(&LAST_PART) {
            return Ok(Some(&self.member));
        }
        if name.ends_with(&0_u32.to_be_bytes()) {
            self.member.clear();
        }
        self.charge.reserve(&mut self.member, bytes.len())?;
        self.member.extend_from_slice(bytes);
        Ok(None)
    }
}

//! Signing a record, so that the client that wrote it need not be told of its own writes.

use std::num::NonZeroU64;

use abreast_log::Record;

use crate::View;

/// The kind of the [event](abreast_log::Event). Its payload is the author in eight bytes.
const SIGNED: u8 = 4;

/// A random number that stands for one client.
pub type Author = NonZeroU64;

/// Adds `author` to the view's record.
pub fn sign(view: &mut dyn View, author: Author) {
    view.log_event(SIGNED, &[&author.get().to_le_bytes()]);
}

/// Who has signed `record`, if exactly one author has.
pub fn author_of(record: Record<'_>) -> Option<Author> {
    let mut signatures = record.events().filter(|it| it.kind == SIGNED).map(|it| it.payload);
    let first = signatures.next()?;
    Author::new(u64::from_le_bytes(first.try_into().ok()?))
        .filter(|_| signatures.all(|other| other == first))
}

//! A coded body: a list of *pieces*, each of which is plain bytes or one text's codes.
//!
//! A piece starts with a byte: the number of its vocabulary or else [`PLAIN`], plus [`LAST`] if no other
//! follows. Then come its bytes, after their length unless it is the last.
//!
//! ```text
//! a string     0x80 codes
//! a hash       0x7f 22 "album 17 caption "    0x00 61 codes    0xff "\x02"
//! ```

use std::cell::RefCell;

use abreast_log::{Position, varint};
use abreast_view::{Borrower, Interrupted};

use super::{Vocabularies, cache, known};

pub(super) const PLAIN: u8 = 0x7f;
const LAST: u8 = 0x80;
const WHOLE: &str = "a coded body is whole";

/// Appends a piece. Its `source` is a vocabulary's number, or [`PLAIN`].
#[inline]
pub(super) fn put(out: &mut Vec<u8>, source: u8, bytes: &[u8], is_last: bool) {
    out.push(source | if is_last { LAST } else { 0 });
    if !is_last {
        varint::put(out, bytes.len() as u64);
    }
    out.extend_from_slice(bytes);
}

/// Lends the plain form of a body that was read at `position` to `take`. For a reader that `may_write`
/// it again, the thread remembers its texts.
pub(crate) fn decode(
    vocabularies: &Vocabularies,
    (mut coded, position): (&[u8], Position),
    may_write: bool,
    take: &mut Borrower<'_>,
) -> Result<(), Interrupted> {
    thread_local!(static BODY: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    if may_write {
        known::forget_decoded();
    }
    BODY.with_borrow_mut(|body| {
        body.clear();
        while let Some(&head) = coded.split_off_first() {
            let bytes = match head & LAST {
                0 => varint::take_bytes(&mut coded).expect(WHOLE),
                _ => std::mem::take(&mut coded),
            };
            let (source, start) = (head & !LAST, body.len());
            if source == PLAIN {
                body.extend_from_slice(bytes);
                continue;
            }
            let vocabulary = vocabularies.with_list(|list| {
                let found =
                    list.iter().rfind(|it| it.number == source && it.position <= position)?;
                cache::decode(found, bytes, body).expect(WHOLE);
                Some(found.id)
            });
            let vocabulary = vocabulary.ok_or(Interrupted::SnapshotTooOld)?;
            if may_write {
                known::note_decoded(vocabulary, &body[start..], bytes);
            }
        }
        take(body);
        Ok(())
    })
}

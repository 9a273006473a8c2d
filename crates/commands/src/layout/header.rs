//! A key's header, and with it the key's life: creation, expiry, deletion and the totals.
//!
//! The bytes are a body, then a deadline of eight bytes if there is one, then a tag. With the
//! fixed parts last, reading and writing a header never moves its body. A long key's
//! [name](super::alias) follows the tag.

use std::borrow::Cow;

use abreast_log::varint;
use abreast_view::{Expiry, HEADER, Interrupted, Totals, View};

use super::alias::{append_name, split_name, stored_key};
use super::body::Body;
use crate::failure::{Outcome, WRONG_TYPE};

const KIND_MASK: u8 = 0x07;
const SPILLED: u8 = 0x08;
const HAS_DEADLINE: u8 = 0x10;

/// A key's type. The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    String = 0,
    Hash = 1,
    Set = 2,
    SortedSet = 3,
    List = 4,
}

impl Kind {
    #[inline]
    pub(crate) fn numbered(number: u8) -> Self {
        [Self::String, Self::Hash, Self::Set, Self::SortedSet, Self::List][usize::from(number)]
    }

    pub(crate) fn name(self) -> &'static str {
        ["string", "hash", "set", "zset", "list"][self as usize]
    }
}

/// A key, which need not exist, and its header. Changes reach the view when it is saved. At most
/// one entry of a key may be changed at a time.
pub(crate) struct Entry<'k> {
    /// What the client calls the key.
    name: &'k [u8],
    /// What the view calls it. It is owned if it is an alias.
    pub(super) key: Cow<'k, [u8]>,
    /// Means nothing until the key exists or [`of_kind`](Self::of_kind) has been called.
    pub(crate) kind: Kind,
    pub(crate) deadline: Option<u64>,
    /// What `string` or `collection` makes of it.
    pub(super) body: Body,
    /// Whether the key has members. If so, the body starts with its length.
    pub(super) spilled: bool,
    /// The header that is now in the view.
    stored: Stored,
}

/// What the view's totals and its expiry index know of a header.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Stored {
    exists: bool,
    expiry: Option<Expiry>,
}

impl<'k> Entry<'k> {
    /// Reads a key. One that has expired is absent, and is deleted if the view can write.
    #[inline(always)]
    pub(crate) fn load(view: &mut dyn View, key: &'k [u8]) -> Result<Self, Interrupted> {
        let mut entry = Self::load_even_if_expired(view, key)?;
        if entry.deadline.is_some_and(|deadline| view.has_passed(deadline)) {
            if view.is_writable() {
                entry.delete(view);
            }
            entry.forget();
        }
        Ok(entry)
    }

    #[inline(always)]
    fn load_even_if_expired(view: &mut dyn View, name: &'k [u8]) -> Result<Self, Interrupted> {
        let (key, body, stored) = (stored_key(name), Body::new(), Stored::default());
        let mut entry =
            Self { name, key, kind: Kind::String, deadline: None, body, spilled: false, stored };
        let exists = view.get(&entry.key, HEADER, &mut entry.body)?;
        let len = entry.body.len();
        entry.body.charge(len)?;
        if !exists {
            entry.body.clear();
            return Ok(entry);
        }
        if entry.has_alias() {
            let len = split_name(&entry.body).0.len();
            entry.body.truncate(len);
        }
        let tag = entry.body.pop().expect("a header ends with its tag");
        entry.kind = Kind::numbered(tag & KIND_MASK);
        entry.spilled = tag & SPILLED != 0;
        if tag & HAS_DEADLINE != 0 {
            let (body, deadline) = entry.body.split_last_chunk().expect("the tag says so");
            let len = body.len();
            entry.deadline = Some(u64::from_le_bytes(*deadline));
            entry.body.truncate(len);
        }
        entry.stored = entry.as_stored();
        Ok(entry)
    }

    #[inline]
    fn as_stored(&self) -> Stored {
        let expiry = |deadline_ms| Expiry { deadline_ms, has_members: self.spilled };
        Stored { exists: true, expiry: self.deadline.map(expiry) }
    }

    fn has_alias(&self) -> bool {
        matches!(&self.key, Cow::Owned(_))
    }

    pub(crate) fn exists(&self) -> bool {
        self.stored.exists
    }

    /// The length that a spilled key's body starts with, and the rest.
    #[inline]
    pub(super) fn spilled_body(&self) -> (usize, &[u8]) {
        let mut rest = &self.body[..];
        let len = varint::take(&mut rest).expect("a spilled body starts with its length");
        (len as usize, rest)
    }

    /// Fails if the key is of another kind. If it is absent, it will be of this one.
    #[inline(always)]
    pub(crate) fn of_kind(mut self, kind: Kind) -> Outcome<Self> {
        if self.exists() && self.kind != kind {
            return Err(WRONG_TYPE);
        }
        self.kind = kind;
        Ok(self)
    }

    /// Writes the header.
    pub(crate) fn save(mut self, view: &mut dyn View) {
        let mut tag = self.kind as u8 | if self.spilled { SPILLED } else { 0 };
        if let Some(deadline) = self.deadline {
            self.body.extend_from_slice(&deadline.to_le_bytes());
            tag |= HAS_DEADLINE;
        }
        self.body.push(tag);
        if self.has_alias() {
            append_name(&mut self.body, self.name);
        }
        view.put(&self.key, HEADER, &self.body);
        self.record_change(view, self.as_stored());
    }

    /// Saves the key with this deadline, or deletes it if that is not in the future.
    pub(crate) fn save_until(mut self, view: &mut dyn View, deadline_ms: u64) {
        if deadline_ms <= view.now_ms() {
            if !self.exists() {
                // The key came and went, which `WATCH` has to notice.
                view.put(&self.key, HEADER, &[self.kind as u8]);
                view.delete(&self.key, HEADER);
            }
            return self.delete(view);
        }
        self.deadline = Some(deadline_ms);
        self.save(view);
    }

    /// Deletes the key, if it exists.
    pub(crate) fn delete(&mut self, view: &mut dyn View) {
        self.reset(view, self.kind);
        if self.exists() {
            view.delete(&self.key, HEADER);
            self.record_change(view, Stored::default());
        }
    }

    /// Drops the key's contents and deadline, to make way for others. It must then be saved.
    #[inline]
    pub(crate) fn reset(&mut self, view: &mut dyn View, kind: Kind) {
        // Even if no member is left: their tombstones would lie in the way of the key's next life.
        if self.spilled {
            view.clear_members(&self.key);
        }
        (self.kind, self.deadline, self.spilled) = (kind, None, false);
        self.body.clear();
    }

    /// Makes this the entry of an absent key.
    fn forget(&mut self) {
        (self.deadline, self.spilled, self.stored) = (None, false, Stored::default());
        self.body.clear();
    }

    /// Brings the totals and the expiry index into line with a header that was written or deleted.
    fn record_change(&mut self, view: &mut dyn View, new: Stored) {
        let old = std::mem::replace(&mut self.stored, new);
        if new != old {
            let keys = i64::from(new.exists) - i64::from(old.exists);
            let expiring = i64::from(new.expiry.is_some()) - i64::from(old.expiry.is_some());
            view.add_to_totals(Totals { keys, expiring });
        }
        if new.expiry != old.expiry {
            view.update_expiry(&self.key, old.expiry, new.expiry);
        }
    }
}

/// A key's stored deadline in the log's time, even if it has passed.
pub fn deadline(view: &mut dyn View, key: &[u8]) -> Result<Option<u64>, Interrupted> {
    Ok(Entry::load_even_if_expired(view, key)?.deadline)
}

/// A guess at the deadline in a header's bytes, for prefetching. It is right unless the key has an alias.
#[inline]
pub fn likely_deadline(header: &[u8]) -> Option<u64> {
    let (_, rest) = header.split_last().filter(|(tag, _)| *tag & HAS_DEADLINE != 0)?;
    i64::from_le_bytes(*rest.last_chunk()?).try_into().ok()
}

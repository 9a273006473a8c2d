//! Hashes, sets and sorted sets, which are all maps from members to values. A set's values are
//! empty, and a sorted set's are [`Score`]s.

use std::borrow::Cow;
use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow::{Break, Continue};

use abreast_view::{Direction, HashSecret, Interrupted, View, Visitor};
use smallvec::SmallVec;

use super::collection::Collection;
use super::packed::{self, Packed};
use super::{Entry, Kind, Rows, Score};
use crate::failure::Outcome;

/// Every hash is below this, so every field that starts with one is below [`BY_SCORE`].
pub(super) const HASH_END: u32 = 1 << 31;

/// The first byte of the fields that order a sorted set.
const BY_SCORE: u8 = 0x80;

const USUAL_FIELD: usize = 64;
type Field = SmallVec<[u8; USUAL_FIELD]>;

#[inline(always)]
pub(super) fn member_field(secret: &HashSecret, member: &[u8]) -> Field {
    field_of((secret.hash_member(member) as u32 % HASH_END).to_be_bytes(), member)
}

#[inline(always)]
pub(super) fn score_field(score: Score, member: &[u8]) -> Field {
    let mut front = [BY_SCORE; 9];
    front[1..].copy_from_slice(score.padded());
    field_of(front, member)
}

/// This is several times quicker than extending a `SmallVec`, and a command makes many.
#[inline(always)]
fn field_of<const N: usize>(front: [u8; N], member: &[u8]) -> Field {
    let mut bytes = [0; USUAL_FIELD];
    bytes[..N].copy_from_slice(&front);
    let Some(rest) = bytes[N..].get_mut(..member.len()) else {
        return [&front, member].concat().into();
    };
    rest.copy_from_slice(member);
    Field::from_buf_and_len(bytes, N + member.len())
}

/// The member and the score in a [`score_field`].
pub(super) fn split_score_field(field: &[u8]) -> (&[u8], &[u8]) {
    (&field[9..], &field[1..9])
}

/// A hash, a set or a sorted set. After a change it must be saved.
pub(crate) struct Map<'k>(pub(super) Collection<'k>);

impl<'k> Map<'k> {
    #[inline(always)]
    pub(crate) fn open(view: &mut dyn View, key: &'k [u8], kind: Kind) -> Outcome<Self> {
        Self::from_entry(Entry::load(view, key)?, kind)
    }

    #[inline(always)]
    pub(crate) fn from_entry(entry: Entry<'k>, kind: Kind) -> Outcome<Self> {
        Ok(Self(Collection::new(entry.of_kind(kind)?)))
    }

    /// Replaces whatever `key` holds with `rows`, whose members are distinct.
    pub(crate) fn store(view: &mut dyn View, key: &'k [u8], kind: Kind, rows: &Rows) -> Outcome {
        let mut map = Self(Collection::replacing(view, key, kind)?);
        rows.iter().for_each(|(member, value)| map.add_absent(view, member, value));
        map.save(view)
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len
    }

    #[inline]
    pub(crate) fn save(self, view: &mut dyn View) -> Outcome {
        Ok(self.0.save(view)?)
    }

    #[inline]
    pub(crate) fn get(&self, view: &mut dyn View, member: &[u8]) -> Outcome<Option<Cow<'_, [u8]>>> {
        if let Some(mut rows) = self.0.packed() {
            return Ok(rows.find(|row| row.member == member).map(|row| row.value.into()));
        }
        let mut value = Vec::new();
        Ok(view
            .get(&self.0.entry.key, &member_field(view.hash_secret(), member), &mut value)?
            .then_some(value.into()))
    }

    /// Sets a member's value, and says whether the member is new.
    pub(crate) fn insert(
        &mut self,
        view: &mut dyn View,
        member: &[u8],
        value: &[u8],
    ) -> Outcome<bool> {
        self.update(view, member, |_| Ok(Some(value)))
    }

    /// Shows a member's value to `change`, and sets it to the answer, if there is one. Says
    /// whether a member was added.
    #[inline]
    pub(crate) fn update<V: AsRef<[u8]>>(
        &mut self,
        view: &mut dyn View,
        member: &[u8],
        change: impl FnOnce(Option<&[u8]>) -> Outcome<Option<V>>,
    ) -> Outcome<bool> {
        let old = self.get(view, member)?;
        let Some(new) = change(old.as_deref())? else { return Ok(false) };
        let new = new.as_ref();
        // The row may be copied into the header, on its way to the write set.
        abreast_budget::admit(2 * (member.len() + new.len()))?;
        match old {
            None => {
                self.add_absent(view, member, new);
                return Ok(true);
            }
            // Comparing two empty slices is surprisingly slow: see `HEADER`.
            Some(old) if (old.is_empty() && new.is_empty()) || *old == *new => {}
            Some(old) if self.0.entry.spilled => {
                self.delete_from_order(view, member, &old);
                self.put_member(view, member, new);
            }
            Some(_) => {
                let place = self.remove_packed(member).expect("it was just found");
                self.add_packed(view, place, member, new);
            }
        }
        Ok(false)
    }

    /// Removes a member, and says whether there was one.
    pub(crate) fn remove(&mut self, view: &mut dyn View, member: &[u8]) -> Outcome<bool> {
        if !self.0.entry.spilled {
            return Ok(self.remove_packed(member).is_some());
        }
        let Some(value) = self.get(view, member)?.map(Cow::into_owned) else { return Ok(false) };
        self.remove_present(view, member, &value);
        Ok(true)
    }

    /// Removes distinct rows that were read from this map, and saves it.
    pub(crate) fn remove_rows(mut self, view: &mut dyn View, rows: &Rows) -> Outcome {
        if rows.len() == self.len() {
            return self.delete(view);
        }
        rows.iter().for_each(|(member, value)| self.remove_present(view, member, value));
        self.save(view)
    }

    /// Deletes the key. The map must not have been changed.
    pub(crate) fn delete(mut self, view: &mut dyn View) -> Outcome {
        Ok(self.0.entry.delete(view)?)
    }

    /// Visits every member and its value.
    pub(crate) fn each(&self, view: &mut dyn View, visit: &mut Visitor) -> Result<(), Interrupted> {
        self.scan(view, 0, usize::MAX, visit).map(drop)
    }

    /// Visits about `count` members from `cursor` on, and returns the next cursor, or 0 at the
    /// end. Members that share a hash are visited together, and a packed map all at once.
    pub(crate) fn scan(
        &self,
        view: &mut dyn View,
        cursor: u64,
        count: usize,
        visit: &mut Visitor,
    ) -> Result<u64, Interrupted> {
        if let Some(rows) = self.0.packed() {
            rows.walk(Direction::Forward, |row| visit(row.member, row.value));
            return Ok(0);
        }
        let from = (cursor.min(HASH_END.into()) as u32).to_be_bytes();
        let range = (Included(&from[..]), Excluded(&[BY_SCORE][..]));
        let (mut seen, mut last, mut next) = (0, 0, 0);
        view.scan(&self.0.entry.key, range, Direction::Forward, &mut |field, value| {
            let (hash, member) = field.split_first_chunk().expect("a field starts with its hash");
            let hash = u32::from_be_bytes(*hash);
            if seen >= count && hash != last {
                next = hash;
                return Break(());
            }
            (seen, last) = (seen + 1, hash);
            visit(member, value)?;
            Continue(())
        })?;
        Ok(next.into())
    }

    fn add_absent(&mut self, view: &mut dyn View, member: &[u8], value: &[u8]) {
        if !self.0.entry.spilled {
            return self.add_packed(view, self.0.entry.body.len(), member, value);
        }
        self.put_member(view, member, value);
        self.0.len += 1;
        self.0.changed = true;
    }

    fn remove_present(&mut self, view: &mut dyn View, member: &[u8], value: &[u8]) {
        if !self.0.entry.spilled {
            self.remove_packed(member).expect("the member is present");
            return;
        }
        view.delete(&self.0.entry.key, &member_field(view.hash_secret(), member));
        self.delete_from_order(view, member, value);
        self.0.len -= 1;
        self.0.changed = true;
    }

    /// Adds a row at `offset`, or in a sorted set where it belongs, and spills if it must.
    fn add_packed(&mut self, view: &mut dyn View, mut offset: usize, member: &[u8], value: &[u8]) {
        let Entry { kind, ref mut body, .. } = self.0.entry;
        if kind == Kind::SortedSet {
            let new = (Score::decode(value), member);
            let above = Packed::new(kind, body).find(|r| (Score::decode(r.value), r.member) > new);
            offset = above.map_or(body.len(), |row| row.place.start);
        }
        packed::splice(kind, body, offset..offset, [(member, value)]);
        self.0.len += 1;
        self.0.changed = true;
        if let Some(body) = self.0.take_overflow() {
            Packed::new(kind, &body).for_each(|row| self.put_member(view, row.member, row.value));
        }
    }

    /// Removes a row, and says where it started.
    fn remove_packed(&mut self, member: &[u8]) -> Option<usize> {
        let place = self.0.packed()?.find(|row| row.member == member)?.place;
        self.0.entry.body.drain(place.clone());
        self.0.len -= 1;
        self.0.changed = true;
        Some(place.start)
    }

    fn put_member(&self, view: &mut dyn View, member: &[u8], value: &[u8]) {
        let Entry { ref key, kind, .. } = self.0.entry;
        view.put(key, &member_field(view.hash_secret(), member), value);
        if kind == Kind::SortedSet {
            view.put(key, &score_field(Score::decode(value), member), &[]);
        }
    }

    fn delete_from_order(&self, view: &mut dyn View, member: &[u8], value: &[u8]) {
        if self.0.entry.kind == Kind::SortedSet {
            view.delete(&self.0.entry.key, &score_field(Score::decode(value), member));
        }
    }
}

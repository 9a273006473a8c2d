//! An ordered map of byte strings that takes little more memory than its entries' own bytes.
//!
//! It is a B+ tree of a fixed height. Entries lie end to end, in order, in *pages* of about a
//! kilobyte, which are searched from their start. An entry that is larger than a page has one to
//! itself, so it is never moved. Pages are not merged.

use std::cell::Cell;
use std::ops::Range;

use abreast_budget::{Charge, OverBudget};
use abreast_log::varint;
use abreast_view::prefetch::prefetch;

/// A page with more is split.
const PAGE_BYTES: usize = 1024;
/// A page's buffer grows by this much at a time.
const STEP_BYTES: usize = 64;
/// A group with more is split.
const GROUP_PAGES: usize = if cfg!(test) { 4 } else { 256 };

/// What entries are ordered by: the number of a *space*, and a name within it.
pub(super) type Name<'a> = (u32, &'a [u8]);
pub(super) type Entry<'a> = (Name<'a>, Option<&'a [u8]>);

/// Each entry is its space, its name after its length, and then zero if it has no value, or else one
/// more than the value's length, and the value.
struct Page {
    /// Of the first entry. It spares most searches a look at the bytes.
    head: (u32, u64),
    /// Never empty.
    bytes: Vec<u8>,
}

#[inline]
fn head_of((space, name): Name<'_>) -> (u32, u64) {
    let (mut bytes, len) = ([0; 8], name.len().min(8));
    bytes[..len].copy_from_slice(&name[..len]);
    (space, u64::from_be_bytes(bytes))
}

#[inline(always)]
fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<Entry<'a>> {
    let (space, len) = (take_number(rest)? as u32, take_number(rest)?);
    let name = (space, rest.split_off(..len)?);
    Some((name, take_number(rest)?.checked_sub(1).and_then(|len| rest.split_off(..len))))
}

#[inline(always)]
fn take_number(rest: &mut &[u8]) -> Option<usize> {
    let number;
    (number, *rest) = match *rest {
        [low @ ..0x80, after @ ..] => (usize::from(*low), after),
        [low, high @ ..0x80, after @ ..] => {
            (usize::from(low & 0x7f) | usize::from(*high) << 7, after)
        }
        _ => return varint::take(rest).map(|number| number as usize),
    };
    Some(number)
}

impl Page {
    fn new(mut bytes: Vec<u8>) -> Option<Self> {
        bytes.shrink_to_fit();
        Some(Self { head: head_of(take_entry(&mut &bytes[..])?.0), bytes })
    }

    /// Its memory, with its place in a group that may be half empty.
    fn cost(&self) -> usize {
        self.bytes.capacity() + 2 * size_of::<Self>()
    }

    /// Each entry, and where it lies.
    #[inline]
    fn entries(&self) -> impl Iterator<Item = (Entry<'_>, Range<usize>)> {
        let (mut rest, len) = (&self.bytes[..], self.bytes.len());
        std::iter::from_fn(move || {
            let start = len - rest.len();
            Some((take_entry(&mut rest)?, start..len - rest.len()))
        })
    }

    #[inline]
    fn first(&self) -> (Name<'_>, Range<usize>) {
        self.entries().next().map(|((name, _), place)| (name, place)).expect("no page is empty")
    }

    /// Whether it is one entry's own.
    fn is_large(&self) -> bool {
        self.first().1.len() > PAGE_BYTES
    }

    #[inline]
    fn starts_by(&self, name: Name<'_>, head: (u32, u64)) -> bool {
        self.head < head || self.head == head && self.first().0 <= name
    }

    /// Where the entry of `name` lies, or the empty place where it would, looking from the entry at
    /// `start` on. Also where the last entry starts that it passed or found.
    fn find_from(&self, mut start: usize, name: Name<'_>) -> (Range<usize>, usize) {
        let (len, head, mut passed) = (self.bytes.len(), head_of(name), start);
        let mut rest = &self.bytes[start..];
        while let Some((other, _)) = take_entry(&mut rest) {
            // This spares a call, and a branch for each byte, for nearly every entry.
            let from = other.1.as_ptr() as usize - self.bytes.as_ptr() as usize;
            let is_before = self.bytes[from..].first_chunk().is_some_and(|word| {
                let mask = !u64::MAX.checked_shr(8 * other.1.len().min(8) as u32).unwrap_or(0);
                (other.0, u64::from_be_bytes(*word) & mask) < head
            });
            if !is_before && other >= name {
                return if other == name {
                    (start..len - rest.len(), start)
                } else {
                    (start..start, passed)
                };
            }
            (passed, start) = (start, len - rest.len());
        }
        (len..len, passed)
    }

    fn find(&self, name: Name<'_>) -> Range<usize> {
        self.find_from(0, name).0
    }
}

/// A group, and a page in it. The end is the first page of the group after the last.
type At = (usize, usize);

/// It is charged to the request's memory budget.
#[derive(Default)]
pub(super) struct Table {
    /// No group is empty.
    groups: Vec<Vec<Page>>,
    /// That of each group's first page, side by side.
    heads: Vec<(u32, u64)>,
    /// Where an entry starts that the last search passed or found. A write nearly always follows a
    /// read of the same name, or a write of the one before.
    finger: Cell<Option<(At, usize)>>,
    /// The entry that is being set, unless it is large.
    scratch: Vec<u8>,
    /// The cost of all the pages. The charge follows it after each change, which cannot fail half done.
    bytes: usize,
    charge: Charge,
}

impl Table {
    pub(super) fn memory_bytes(&self) -> usize {
        self.charge.bytes()
    }

    /// The last page that starts by `name`, or else the first.
    fn locate(&self, name: Name<'_>) -> At {
        let head = head_of(name);
        let below = self.heads.partition_point(|other| *other < head);
        let level = match self.heads.get(below) == Some(&head) {
            true => self.groups[below..].partition_point(|pages| pages[0].starts_by(name, head)),
            false => 0,
        };
        let group = below + level;
        let Some(group) = group.checked_sub(1) else { return (0, 0) };
        (group, self.groups[group].partition_point(|page| page.starts_by(name, head)) - 1)
    }

    fn page(&self, (group, page): At) -> Option<&Page> {
        self.groups.get(group).map(|pages| &pages[page])
    }

    fn after(&self, (group, page): At) -> At {
        if page + 1 < self.groups[group].len() { (group, page + 1) } else { (group + 1, 0) }
    }

    /// The page that [`Self::locate`] gives, and the place in it of `name`.
    fn search(&self, name: Name<'_>) -> (At, Range<usize>) {
        let near = self.finger.get().filter(|&(at, start)| {
            let entry = take_entry(&mut &self.groups[at.0][at.1].bytes[start..]);
            entry.is_some_and(|(other, _)| other <= name)
                && !self
                    .page(self.after(at))
                    .is_some_and(|next| next.starts_by(name, head_of(name)))
        });
        let (at, start) = near.unwrap_or_else(|| (self.locate(name), 0));
        let Some(page) = self.page(at) else { return (at, 0..0) };
        if near.is_none() {
            prefetch(&page.bytes[..page.bytes.len().min(PAGE_BYTES)]);
        }
        let (place, passed) = page.find_from(start, name);
        self.finger.set(Some((at, passed)));
        (at, place)
    }

    pub(super) fn get(&self, name: Name<'_>) -> Option<Option<&[u8]>> {
        let (at, place) = self.search(name);
        take_entry(&mut &self.page(at)?.bytes[place]).map(|(_, value)| value)
    }

    /// The entries from `start` on, in order.
    pub(super) fn from<'a>(
        &'a self,
        start: Name<'_>,
    ) -> impl Iterator<Item = Entry<'a>> + Clone + use<'a> {
        let mut at = self.locate(start);
        let mut rest = self.page(at).map_or(&[][..], |page| &page.bytes[page.find(start).start..]);
        std::iter::from_fn(move || {
            if rest.is_empty() && self.page(at).is_some() {
                at = self.after(at);
                rest = &self.page(at)?.bytes;
            }
            take_entry(&mut rest)
        })
    }

    /// The entries before `end`, last first.
    pub(super) fn before<'a>(&'a self, end: Name<'_>) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        let at @ (group, place) = self.locate(end);
        let last = self.page(at).map(|page| &page.bytes[..page.find(end).start]);
        let near = self.groups.get(group).map_or(&[][..], |pages| &pages[..place]);
        let earlier = self.groups[..group].iter().flatten().chain(near).rev();
        last.into_iter().chain(earlier.map(|page| &page.bytes[..])).flat_map(|mut bytes| {
            std::iter::from_fn(|| take_entry(&mut bytes)).collect::<Vec<_>>().into_iter().rev()
        })
    }

    /// Gives `name` the value that is these parts joined, or none.
    pub(super) fn set(
        &mut self,
        name: Name<'_>,
        value: Option<&[&[u8]]>,
    ) -> Result<(), OverBudget> {
        let value_len = value.map(|parts| parts.iter().map(|part| part.len()).sum::<usize>());
        let least = name.1.len() + value_len.unwrap_or(0);
        abreast_budget::admit(least + 4 * PAGE_BYTES)?;
        let mut entry = std::mem::take(&mut self.scratch);
        entry.clear();
        entry.reserve_exact(least + STEP_BYTES);
        varint::put(&mut entry, name.0.into());
        varint::put_bytes(&mut entry, name.1);
        varint::put(&mut entry, value_len.map_or(0, |len| len as u64 + 1));
        value.into_iter().flatten().for_each(|part| entry.extend_from_slice(part));
        self.place(name, entry);
        self.update_charge()
    }

    fn update_charge(&mut self) -> Result<(), OverBudget> {
        self.charge.release(self.charge.bytes().saturating_sub(self.bytes));
        self.charge.add(self.bytes - self.charge.bytes())
    }

    fn place(&mut self, name: Name<'_>, entry: Vec<u8>) {
        let (mut at, mut place) = self.search(name);
        self.finger.set(None);
        if place.is_empty() && place.start > 0 && self.page(at).is_some_and(Page::is_large) {
            (at, place) = (self.after(at), 0..0);
        }
        if place.is_empty() && self.page(at).is_none_or(Page::is_large) {
            return self.insert(at, entry);
        }
        if entry.len() > PAGE_BYTES {
            let back = self.edit(at, |bytes| {
                let back = bytes[place.end..].to_vec();
                bytes.truncate(place.start);
                back
            });
            let at = self.settle(at);
            self.insert(at, back);
            // That may have split the group.
            let at = self.locate(name);
            let is_later = self.page(at).is_some_and(|page| page.first().0 < name);
            return self.insert(if is_later { self.after(at) } else { at }, entry);
        }
        self.edit(at, |bytes| splice(bytes, place.clone(), &entry));
        self.scratch = entry;
        if place.start == 0 {
            self.update_head(at);
        }
        let page = &self.groups[at.0][at.1];
        if page.bytes.len() <= PAGE_BYTES {
            self.finger.set(Some((at, place.start)));
        } else {
            let starts = page.entries().map(|(_, place)| place.start).skip(1);
            let middle = starts.min_by_key(|start| start.abs_diff(page.bytes.len() / 2));
            let middle = middle.expect("no one entry here is as large as a page");
            let back = self.edit(at, |bytes| bytes.split_off(middle));
            let at = self.settle(at);
            self.insert(at, back);
        }
    }

    /// Removes every entry of a space.
    pub(super) fn remove_space(&mut self, space: u32) -> Result<(), OverBudget> {
        let mut at = self.locate((space, &[]));
        self.finger.set(None);
        while let Some(page) = self.page(at).filter(|page| page.head.0 <= space) {
            let place = page.find((space, &[])).start..page.find((space + 1, &[])).start;
            self.edit(at, |bytes| drop(bytes.drain(place)));
            at = self.settle(at);
        }
        self.update_charge()
    }

    /// Changes a page's bytes.
    #[inline]
    fn edit<T>(&mut self, at: At, change: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let bytes = &mut self.groups[at.0][at.1].bytes;
        let before = bytes.capacity();
        let result = change(bytes);
        self.bytes = self.bytes - before + bytes.capacity();
        result
    }

    fn update_head(&mut self, (group, place): At) {
        let pages = &mut self.groups[group];
        pages[place].head = head_of(pages[place].first().0);
        self.heads[group] = pages[0].head;
    }

    /// Tidies a page that has lost entries, or removes it if it has none. Returns the next.
    fn settle(&mut self, at @ (group, place): At) -> At {
        self.edit(at, Vec::shrink_to_fit);
        let pages = &mut self.groups[group];
        if !pages[place].bytes.is_empty() {
            self.update_head(at);
            return self.after(at);
        }
        self.bytes -= pages.remove(place).cost();
        if pages.is_empty() {
            self.groups.remove(group);
            self.heads.remove(group);
            return at;
        }
        self.heads[group] = pages[0].head;
        if place < pages.len() { at } else { (group + 1, 0) }
    }

    /// Puts a page of `bytes`, if there are any, before the one `at`.
    fn insert(&mut self, mut at: At, bytes: Vec<u8>) {
        let Some(page) = Page::new(bytes) else { return };
        self.bytes += page.cost();
        if at.0 == self.groups.len() {
            let Some(last) = self.groups.last() else {
                self.heads.push(page.head);
                self.groups.push(vec![page]);
                return;
            };
            at = (at.0 - 1, last.len());
        }
        let pages = &mut self.groups[at.0];
        pages.insert(at.1, page);
        self.heads[at.0] = pages[0].head;
        if pages.len() >= GROUP_PAGES {
            let back = pages.split_off(GROUP_PAGES / 2);
            self.heads.insert(at.0 + 1, back[0].head);
            self.groups.insert(at.0 + 1, back);
        }
    }
}

#[inline]
fn splice(bytes: &mut Vec<u8>, place: Range<usize>, new: &[u8]) {
    let (old_len, len) = (bytes.len(), bytes.len() - place.len() + new.len());
    if len > bytes.capacity() {
        bytes.reserve_exact(len.next_multiple_of(STEP_BYTES) - old_len);
    }
    bytes.resize(len.max(old_len), 0);
    bytes.copy_within(place.end..old_len, place.start + new.len());
    bytes[place.start..][..new.len()].copy_from_slice(new);
    bytes.truncate(len);
    if len + 2 * STEP_BYTES < bytes.capacity() {
        bytes.shrink_to_fit();
    }
}

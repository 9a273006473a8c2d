//! The memory layer's share of the keys under one lock: their recent versions, and the cache.

use std::sync::atomic::{AtomicBool, Ordering};

use abreast_log::Position;
use abreast_view::HEADER;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::collection::Collection;
use crate::filter::Filter;
use crate::key::{Key, Tag};
use crate::pages::{Pages, Window};
use crate::prefetch::Link;
use crate::prefix::Prefix;
use crate::rows::{Context, Row, Rows};

/// Memory cannot answer: the engine has to be asked.
#[derive(Debug)]
pub(crate) struct Miss;

/// The versions of one key's header.
#[derive(Debug)]
pub(crate) struct Header {
    /// Labelled with the key.
    pub(crate) rows: Rows,
    pub(crate) tag: Tag,
    /// The engine had no such key before the first version here.
    complete: bool,
    /// It is on the shard's list for the next checkpoint.
    pub(crate) listed: bool,
    /// Read or written since the evictor last passed.
    pub(crate) used: AtomicBool,
}

impl Header {
    pub(crate) fn newest(&self) -> Position {
        self.rows.iter().last().map_or(Position::ZERO, |row| row.position)
    }
}

/// The fields that every write changes come last, so that cores can share the lines before them.
#[derive(Debug)]
#[repr(C)]
pub(crate) struct Shard {
    pub(crate) headers: HashTable<Header>,
    pub(crate) collections: HashTable<(Tag, Box<Collection>)>,
    /// The engine holds this prefix, or is about to hold the next checkpoint's. Every object
    /// written after it is here, in each version that a reader may want.
    pub(crate) checkpointed: Position,
    /// Where everything was deleted, oldest first. Headers from before a wipe stay until they are
    /// evicted, and readers ignore them.
    pub(crate) wipes: Vec<Position>,
    pub(crate) on_disk: Filter,
    /// Nothing that has been evicted was written after this.
    pub(crate) evicted_newest: Position,
    /// The headers and the collections that the next checkpoint has to visit.
    pub(crate) listed_headers: Vec<Tag>,
    pub(crate) listed_collections: Vec<Tag>,
    /// The headers that the checkpoint under way has visited. The engine does not have them yet.
    pub(crate) saving: Vec<Tag>,
    /// The change in memory use that the store's total has yet to be told of.
    pub(crate) growth: isize,
}

/// Notes a use, without taking the cache line from other readers if it is noted already.
#[inline]
pub(crate) fn touch(used: &AtomicBool) {
    if !used.load(Ordering::Relaxed) {
        used.store(true, Ordering::Relaxed);
    }
}

/// Sets a flag, and says whether that changed it. Like [`touch`], it writes only if it must.
#[inline]
fn raise(flag: &mut bool) -> bool {
    let changes = !*flag;
    if changes {
        *flag = true;
    }
    changes
}

impl Shard {
    pub(crate) fn new(checkpointed: Position, on_disk: Filter) -> Self {
        Self {
            headers: HashTable::new(),
            collections: HashTable::new(),
            checkpointed,
            listed_headers: Vec::new(),
            listed_collections: Vec::new(),
            saving: Vec::new(),
            wipes: Vec::new(),
            on_disk,
            evicted_newest: checkpointed,
            growth: 0,
        }
    }

    /// The last wipe that a reader at `position` sees, or 0.
    pub(crate) fn wiped_at(&self, position: Position) -> Position {
        self.wipes.iter().rfind(|wipe| **wipe <= position).copied().unwrap_or_default()
    }

    fn header(&self, key: Key<'_>) -> Option<&Header> {
        let tag = key.tag();
        self.headers.find(tag.spread(), |h| h.tag == tag && h.rows.label() == key.bytes)
    }

    fn collection(&self, key: Key<'_>) -> Option<&Collection> {
        let found = self.collections.find(key.tag().spread(), |(_, c)| *c.key == *key.bytes);
        found.map(|(_, collection)| &**collection)
    }

    /// An object's value at `position`.
    pub(crate) fn get(
        &self,
        key: Key<'_>,
        field: &[u8],
        position: Position,
    ) -> Result<Option<&[u8]>, Miss> {
        let (row, complete) = if field == HEADER {
            match self.header(key) {
                Some(header) => {
                    touch(&header.used);
                    (header.rows.get(HEADER, position), header.complete)
                }
                None => (None, !self.on_disk.may_hold(key.tag())),
            }
        } else {
            let Some(pages) = self.members(key, position)? else { return Ok(None) };
            let page = pages.page(field);
            page.rows.prefetch();
            touch(&page.used);
            (page.rows.get(field, position), page.complete)
        };
        match row {
            Some(row) => Ok(row.value.filter(|_| row.position >= self.wiped_at(position))),
            None if complete => Ok(None),
            None => Err(Miss),
        }
    }

    /// The pages that hold a key's members at `position`, unless it is known to have none.
    pub(crate) fn members(&self, key: Key<'_>, position: Position) -> Result<Option<&Pages>, Miss> {
        match self.collection(key) {
            Some(collection) => Ok(Some(&collection.at(position).pages)),
            None if self.on_disk.may_hold(key.tag().for_members()) => Err(Miss),
            None => Ok(None),
        }
    }

    /// Whether `key` may have been written after `position`. It errs only if that is old enough
    /// to be checkpointed.
    pub(crate) fn changed_since(&self, key: Key<'_>, position: Position) -> bool {
        self.evicted_newest > position
            || self.header(key).is_some_and(|header| header.newest() > position)
            || self.collection(key).is_some_and(|collection| collection.newest > position)
    }

    /// The keys whose header may differ from the engine's.
    pub(crate) fn unsaved_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.listed_headers.iter().chain(&self.saving).flat_map(|&tag| {
            let headers = self.headers.iter_hash(tag.spread());
            headers.filter(move |header| header.tag == tag).map(|header| header.rows.label())
        })
    }

    /// Adds a version of an object.
    pub(crate) fn insert(&mut self, key: Key<'_>, row: Row<'_>, context: Context<'_>) {
        if row.field == HEADER {
            self.edit_header(key, Some(row), |rows| rows.insert(row, context));
        } else {
            self.write_collection(key, context.prefix, |c| c.insert(row, context));
        }
    }

    pub(crate) fn clear_members(&mut self, key: Key<'_>, position: Position, prefix: &Prefix) {
        self.write_collection(key, prefix, |collection| collection.clear(position, prefix));
    }

    /// Deletes everything written before `position`.
    pub(crate) fn wipe(&mut self, position: Position, prefix: &Prefix) {
        self.wipes.insert(self.wipes.partition_point(|wipe| *wipe < position), position);
        for (tag, collection) in &mut self.collections {
            measure(&mut self.growth, collection, |collection| collection.clear(position, prefix));
            if raise(&mut collection.listed) {
                self.listed_collections.push(*tag);
            }
        }
    }

    /// Caches the engine's header of `key`, or that it has none.
    pub(crate) fn fill_header(&mut self, key: Key<'_>, value: Option<&[u8]>) {
        let base = Row { field: HEADER, position: self.checkpointed, value };
        self.edit_header(key, None, |rows| rows.insert_base(base));
    }

    /// Caches all the members that the engine has in `window`, for readers at `position`.
    pub(crate) fn fill_members<'a>(
        &mut self,
        key: Key<'_>,
        (position, prefix): (Position, &Prefix),
        window: &Window,
        members: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) {
        let checkpointed = self.checkpointed;
        let rows =
            members.map(|(field, value)| Row { field, position: checkpointed, value: Some(value) });
        self.edit_collection(key, prefix, |c| c.at_mut(position).pages.fill(window, rows));
    }

    /// Applies `change` to the header of `key`. `written` is the version that it adds, if it is a
    /// write, which spares a new key a second allocation.
    fn edit_header(&mut self, key: Key<'_>, written: Option<Row<'_>>, change: impl Fn(&mut Rows)) {
        let tag = key.tag();
        let table_before = self.headers.allocation_size();
        let same_key = |header: &Header| header.tag == tag && header.rows.label() == key.bytes;
        let lists = match self.headers.entry(tag.spread(), same_key, |header| header.tag.spread()) {
            Entry::Occupied(entry) => {
                let header = entry.into_mut();
                self.growth -= header.rows.bytes() as isize;
                change(&mut header.rows);
                self.growth += header.rows.bytes() as isize;
                touch(&header.used);
                written.is_some() && raise(&mut header.listed)
            }
            // The slot is probably not in the cache. Reading it back would wait for that.
            Entry::Vacant(entry) => {
                let (mut rows, listed) = (Rows::assemble(key.bytes, written), written.is_some());
                if !listed {
                    change(&mut rows);
                }
                self.growth += rows.bytes() as isize;
                let complete = !self.on_disk.may_hold(tag);
                entry.insert(Header { rows, tag, complete, listed, used: true.into() });
                listed
            }
        };
        if lists {
            self.listed_headers.push(tag);
        }
        self.growth += self.headers.allocation_size() as isize - table_before as isize;
    }

    fn write_collection(&mut self, key: Key<'_>, prefix: &Prefix, write: impl Fn(&mut Collection)) {
        let lists = self.edit_collection(key, prefix, |collection| {
            write(collection);
            raise(&mut collection.listed)
        });
        if lists {
            self.listed_collections.push(key.tag());
        }
    }

    fn edit_collection<T>(
        &mut self,
        key: Key<'_>,
        prefix: &Prefix,
        change: impl FnOnce(&mut Collection) -> T,
    ) -> T {
        let tag = key.tag();
        let entry =
            self.collections.entry(tag.spread(), |(_, c)| *c.key == *key.bytes, |e| e.0.spread());
        let entry = entry.or_insert_with(|| {
            let mut new = Collection::new(key.bytes, !self.on_disk.may_hold(tag.for_members()));
            // The engine still has what these wipes deleted.
            for &wipe in self.wipes.iter().filter(|wipe| **wipe > self.checkpointed) {
                new.clear(wipe, prefix);
                if raise(&mut new.listed) {
                    self.listed_collections.push(tag);
                }
            }
            self.growth += new.bytes() as isize;
            (tag, Box::new(new))
        });
        measure(&mut self.growth, &mut entry.into_mut().1, change)
    }

    /// Applies `change` to the collection of `key`, if it is in memory.
    pub(crate) fn with_collection<T>(
        &mut self,
        key: Key<'_>,
        change: impl FnOnce(&mut Collection) -> T,
    ) -> Option<T> {
        let found = self.collections.find_mut(key.tag().spread(), |(_, c)| *c.key == *key.bytes);
        found.map(|(_, collection)| measure(&mut self.growth, collection, change))
    }

    /// Applies `change` to each header with one of `tags`.
    pub(crate) fn with_headers(&mut self, tags: &[Tag], mut change: impl FnMut(&mut Header)) {
        for link in Link::ALL {
            tags.iter().for_each(|tag| self.prefetch_header(*tag, link));
        }
        for &tag in tags {
            for header in self.headers.iter_hash_mut(tag.spread()).filter(|h| h.tag == tag) {
                let before = header.rows.bytes();
                change(header);
                self.growth += header.rows.bytes() as isize - before as isize;
            }
        }
    }

    /// Undoes everything after `position`.
    pub(crate) fn roll_back(&mut self, position: Position) {
        self.wipes.retain(|wipe| *wipe <= position);
        // A checkpoint that is in the middle of this shard has taken the list to `saving`.
        let tags = [&self.listed_headers[..], &self.saving].concat();
        self.with_headers(&tags, |header| header.rows.retain(|row, _| row.position <= position));
        for (_, collection) in self.collections.iter_mut().filter(|(_, c)| c.newest > position) {
            measure(&mut self.growth, collection, |collection| collection.roll_back(position));
        }
    }
}

/// Applies `change`, and adds what it does to the collection's size to `growth`.
fn measure<T>(
    growth: &mut isize,
    collection: &mut Collection,
    change: impl FnOnce(&mut Collection) -> T,
) -> T {
    let before = collection.bytes();
    let result = change(collection);
    *growth += collection.bytes() as isize - before as isize;
    result
}

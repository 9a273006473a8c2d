//! One key's members in memory.

use abreast_log::Position;
use smallvec::{SmallVec, smallvec};

use crate::pages::{Field, Pages};
use crate::prefix::Prefix;
use crate::rows::{Context, Row};

/// The members written between one clear and the next.
#[derive(Debug)]
pub(crate) struct Generation {
    /// The position of the clear, or 0 if that is long past.
    pub(crate) since: Position,
    pub(crate) pages: Pages,
}

/// Clearing starts a new generation and leaves the old one to its readers, so it costs the same
/// for ten members as for ten million.
#[derive(Debug)]
pub(crate) struct Collection {
    pub(crate) key: Field,
    /// Oldest first; never empty. The first also serves any position before its `since`.
    pub(crate) generations: SmallVec<[Generation; 1]>,
    /// No member has been written or cleared after this.
    pub(crate) newest: Position,
    /// It is on its shard's list for the next checkpoint.
    pub(crate) listed: bool,
}

impl Collection {
    /// `complete` says that the engine has none of the key's members.
    pub(crate) fn new(key: &[u8], complete: bool) -> Self {
        let (since, newest) = (Position::ZERO, Position::ZERO);
        let generations = smallvec![Generation { since, pages: Pages::new(complete, newest) }];
        Self { key: Field::from_slice(key), generations, newest, listed: false }
    }

    pub(crate) fn bytes(&self) -> usize {
        let pages = self.generations.iter().map(|generation| generation.pages.bytes());
        size_of::<Self>() + pages.sum::<usize>()
    }

    fn index_at(&self, position: Position) -> usize {
        self.generations.iter().rposition(|generation| generation.since <= position).unwrap_or(0)
    }

    pub(crate) fn at(&self, position: Position) -> &Generation {
        &self.generations[self.index_at(position)]
    }

    pub(crate) fn at_mut(&mut self, position: Position) -> &mut Generation {
        let index = self.index_at(position);
        &mut self.generations[index]
    }

    pub(crate) fn insert(&mut self, row: Row<'_>, context: Context<'_>) {
        self.at_mut(row.position).pages.insert(row, context);
        self.newest = self.newest.max(row.position);
    }

    /// Deletes the members written before `since`.
    pub(crate) fn clear(&mut self, since: Position, prefix: &Prefix) {
        let index = self.index_at(since);
        let old = &mut self.generations[index];
        if old.since == since {
            return;
        }
        let mut pages = Pages::new(true, since);
        if self.newest >= since {
            // Parallel replay has installed later writes first. They belong after the clear.
            old.pages.sweep_all(|page| {
                if page.newest >= since {
                    for row in page.rows.iter().filter(|row| row.position >= since) {
                        pages.insert(row, Context { batch: (row.position, row.position), prefix });
                    }
                    page.rows.retain(|row, _| row.position < since);
                }
            });
        }
        self.generations.insert(index + 1, Generation { since, pages });
        self.newest = self.newest.max(since);
    }

    /// Takes out the generations that nobody can read, for the caller to free outside its lock.
    pub(crate) fn take_unread(&mut self, prefix: &Prefix) -> Vec<Generation> {
        let mut unread = Vec::new();
        for index in (1..self.generations.len()).rev() {
            let (from, until) = (self.generations[index - 1].since, self.generations[index].since);
            if !prefix.may_read(from, Some(until)) {
                unread.push(self.generations.remove(index - 1));
            }
        }
        unread
    }

    /// Undoes everything after `position`.
    pub(crate) fn roll_back(&mut self, position: Position) {
        self.generations.truncate(self.index_at(position) + 1);
        self.at_mut(position).pages.sweep_all(|page| {
            if page.newest > position {
                page.rows.retain(|row, _| row.position <= position);
                page.newest = position;
            }
        });
        self.newest = self.newest.min(position);
    }
}

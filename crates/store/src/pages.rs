//! An ordered map of rows that may hold only parts of what the engine has.
//!
//! Pages divide all possible fields between them. A *complete* page can say that a field is
//! absent; in any other page, a field with no version has to be looked for in the engine.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::atomic::AtomicBool;

use abreast_log::Position;
use abreast_view::{Direction, FieldRange};
use smallvec::SmallVec;

use crate::rows::{Context, Row, Rows};

/// A page is searched from its start and shifted on every insert, so it is kept small.
const PAGE_BYTES: usize = 1024;
/// A page's share of the tree above it.
const PAGE_OVERHEAD: usize = 128;
/// How many pages background work may visit before it offers the shard's lock to others.
const SWEEP_PAGES: usize = 12;

/// An owned field.
pub(crate) type Field = SmallVec<[u8; 24]>;

/// The fields from `start` up to, and not including, `end`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Window {
    pub(crate) start: Field,
    pub(crate) end: Option<Field>,
}

impl Window {
    /// The members within `range`.
    pub(crate) fn of_members((lower, upper): FieldRange<'_>) -> Self {
        let start = match lower {
            Included(field) if !field.is_empty() => Field::from_slice(field),
            Excluded(field) => after(field),
            Included(_) | Unbounded => after(&[]),
        };
        let end = match upper {
            Included(field) => Some(after(field)),
            Excluded(field) => Some(Field::from_slice(field)),
            Unbounded => None,
        };
        Self { start, end }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.end.as_ref().is_some_and(|end| *end <= self.start)
    }

    pub(crate) fn contains(&self, field: &[u8]) -> bool {
        *self.start <= *field && self.end.as_deref().is_none_or(|end| field < end)
    }

    pub(crate) fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Included(&self.start), self.end.as_deref().map_or(Unbounded, Excluded))
    }
}

/// The least field that is greater than `field`.
pub(crate) fn after(field: &[u8]) -> Field {
    let mut next = Field::from_slice(field);
    next.push(0);
    next
}

#[derive(Debug)]
pub(crate) struct Page {
    pub(crate) rows: Rows,
    /// Nothing in the page's range has been written after this. It may be evicted once this is
    /// checkpointed.
    pub(crate) newest: Position,
    pub(crate) complete: bool,
    /// It has rows that a checkpoint has yet to save or to drop.
    pub(crate) untidy: bool,
    /// Read or written since the evictor last passed.
    pub(crate) used: AtomicBool,
}

impl Page {
    fn bytes(&self) -> usize {
        self.rows.bytes() + PAGE_OVERHEAD
    }
}

/// The least field that a page covers. It sorts as the field does, but mostly by one number.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Start {
    /// The field's first eight bytes, with zeros for any that it lacks.
    head: u64,
    field: Field,
}

impl Start {
    #[inline]
    fn new(field: &[u8]) -> Self {
        let padded = || std::array::from_fn(|at| field.get(at).copied().unwrap_or(0));
        let head = u64::from_be_bytes(field.first_chunk().copied().unwrap_or_else(padded));
        Self { head, field: Field::from_slice(field) }
    }
}

#[derive(Debug)]
pub(crate) struct Pages {
    /// Most collections have one page, and so need no tree.
    first: Page,
    rest: BTreeMap<Start, Page>,
    bytes: usize,
}

impl Pages {
    pub(crate) fn new(complete: bool, newest: Position) -> Self {
        let first =
            Page { rows: Rows::new(&[]), newest, complete, untidy: false, used: true.into() };
        Self { bytes: first.bytes(), first, rest: BTreeMap::new() }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether they hold no row, and know of no absence either.
    pub(crate) fn know_nothing(&self) -> bool {
        self.rest.is_empty() && self.first.rows.is_empty() && !self.first.complete
    }

    /// The last page that starts within `upper`, and where it starts.
    fn last_within(&self, upper: Bound<&[u8]>) -> (&[u8], &Page) {
        let found = self.rest.range((Unbounded, upper.map(Start::new))).next_back();
        found.map_or((&[], &self.first), |(start, page)| (&start.field, page))
    }

    pub(crate) fn page(&self, field: &[u8]) -> &Page {
        self.last_within(Included(field)).1
    }

    /// The page that a scan of `window` meets first, and the window that is left after it.
    pub(crate) fn leading(&self, window: &Window, direction: Direction) -> (&Page, Option<Window>) {
        let (page, rest) = match direction {
            Direction::Forward => {
                let next = self.rest.range((Excluded(Start::new(&window.start)), Unbounded)).next();
                let rest = |start: &Field| Window { start: start.clone(), end: window.end.clone() };
                (self.page(&window.start), next.map(|(start, _)| rest(&start.field)))
            }
            Direction::Backward => {
                let (start, page) = self.last_within(window.bounds().1);
                let end = Some(Field::from_slice(start));
                (page, Some(Window { start: window.start.clone(), end }))
            }
        };
        (page, rest.filter(|rest| !rest.is_empty()))
    }

    /// Changes the page that covers `field`, and divides it if it grows too large.
    fn edit(&mut self, field: &[u8], change: impl FnOnce(&mut Page)) {
        let page = covering(&mut self.first, &mut self.rest, field);
        page.rows.prefetch();
        self.bytes -= page.bytes();
        change(page);
        *page.used.get_mut() = true;
        self.bytes += page.bytes();
        if page.rows.bytes() > PAGE_BYTES
            && let Some(middle) = page.rows.middle().map(Field::from_slice)
        {
            self.split_at(middle);
        }
    }

    fn split_at(&mut self, field: Field) {
        let lower = covering(&mut self.first, &mut self.rest, &field);
        self.bytes -= lower.bytes();
        let upper = Page { rows: lower.rows.split_off(&field), used: true.into(), ..*lower };
        self.bytes += lower.bytes() + upper.bytes();
        self.rest.insert(Start::new(&field), upper);
    }

    pub(crate) fn insert(&mut self, row: Row<'_>, context: Context<'_>) {
        self.edit(row.field, |page| {
            page.rows.insert(row, context);
            page.newest = page.newest.max(row.position);
            page.untidy = true;
        });
    }

    /// Takes in `rows`, which are all that the engine has in `window`.
    pub(crate) fn fill<'a>(&mut self, window: &Window, rows: impl Iterator<Item = Row<'a>>) {
        for edge in [Some(&window.start), window.end.as_ref()].into_iter().flatten() {
            let (start, page) = self.last_within(Included(edge));
            if !page.complete && start != &**edge {
                self.split_at(edge.clone());
            }
        }
        for row in rows {
            self.edit(row.field, |page| {
                if !page.complete {
                    page.rows.insert_base(row);
                }
            });
        }
        let first = window.start.is_empty().then_some(&mut self.first);
        let (lower, upper) = window.bounds();
        let rest = self.rest.range_mut((lower.map(Start::new), upper.map(Start::new)));
        let rest = rest.map(|(_, page)| page);
        first.into_iter().chain(rest).for_each(|page| page.complete = true);
    }

    /// Visits some pages in order, starting with the one that covers `from`, and joins those that
    /// end up empty to their neighbours. Returns where to go on, unless it reached the end.
    pub(crate) fn sweep(&mut self, from: &[u8], mut visit: impl FnMut(&mut Page)) -> Option<Field> {
        let start = Start::new(self.last_within(Included(from)).0);
        let first = start.field.is_empty().then_some((&start, &mut self.first));
        let rest = self.rest.range_mut(&start..);
        let mut pages = first.into_iter().chain(rest);
        let mut previous: Option<&mut Page> = None;
        let mut joined = Vec::new();
        for (start, page) in pages.by_ref().take(SWEEP_PAGES) {
            self.bytes -= page.bytes();
            visit(page);
            match &mut previous {
                Some(previous) if page.rows.is_empty() && page.complete == previous.complete => {
                    previous.newest = previous.newest.max(page.newest);
                    joined.push(start.clone());
                }
                _ => {
                    self.bytes += page.bytes();
                    previous = Some(page);
                }
            }
        }
        let next = pages.next().map(|(start, _)| start.field.clone());
        joined.iter().for_each(|start| drop(self.rest.remove(start)));
        next
    }

    /// Visits every page, in one go.
    pub(crate) fn sweep_all(&mut self, mut visit: impl FnMut(&mut Page)) {
        let mut next = Some(Field::new());
        while let Some(from) = next {
            next = self.sweep(&from, &mut visit);
        }
    }
}

fn covering<'a>(
    first: &'a mut Page,
    rest: &'a mut BTreeMap<Start, Page>,
    field: &[u8],
) -> &'a mut Page {
    let found = rest.range_mut(..=Start::new(field)).next_back();
    found.map_or(first, |(_, page)| page)
}

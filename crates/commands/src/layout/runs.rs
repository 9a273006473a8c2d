//! Where a spilled list's elements are: a *piece table*, whose pieces are called runs here.
//!
//! A run is some neighbouring elements with consecutive indexes in one *lane*, which is a range of
//! fields. A list that is changed only at its ends is one run, whose indexes grow outwards from
//! zero. An insertion or a deletion in the middle moves nothing. It cuts a run in two, and puts any
//! new elements in a new lane:
//!
//! ```text
//! RPUSH l a b c d          lane 0 from 0: a b c d
//! LINSERT l BEFORE c X     lane 0 from 0: a b  |  lane 1 from 0: X  |  lane 0 from 2: c d
//! ```
//!
//! The header describes the first run and the last, so work at the ends reads and writes nothing
//! else. The runs between are listed in one object, the *table*. Once a list has more runs than the
//! square root of its length, the shortest neighbours are written again as one, unless they are large.
//! So are those at an end, when a pop there has had to write the table.
//!
//! Invariants: no run is empty, and the runs of a lane are in the list in the order of their indexes.
//! So the first run is free to grow downwards, and the last upwards. No run has a tombstone in it.

use std::ops::Range;

use abreast_log::varint;
use abreast_view::{HashedKey, Interrupted, View};
use smallvec::SmallVec;

use super::number::sortable;

/// These first bytes are above those of lane 0, whose fields are bare indexes.
const TABLE: &[u8] = &[0x89];
const OTHER_LANE: u8 = 0x8a;

/// How many elements make a stretch of more than three runs too long to be merged.
const LONG_STRETCH: usize = 1024;

/// The lane of a stand-in for all the runs in a table that has not been read.
const UNREAD: i64 = -1;

#[derive(Clone, Copy)]
pub(super) struct Run {
    pub(super) lane: i64,
    /// The index of its first element.
    pub(super) first: i64,
    pub(super) len: usize,
}

impl Run {
    /// The field of the element that is `offset` into it.
    #[inline]
    pub(super) fn field(self, offset: usize) -> SmallVec<[u8; 16]> {
        let index = sortable(self.first + offset as i64);
        if self.lane == 0 {
            return index;
        }
        [OTHER_LANE].into_iter().chain(sortable(self.lane)).chain(index).collect()
    }

    fn put(self, out: &mut Vec<u8>) {
        let zigzag = (self.first << 1 ^ self.first >> 63) as u64;
        [zigzag, self.lane as u64, self.len as u64].into_iter().for_each(|n| varint::put(out, n));
    }

    /// Numbers that are missing from the end of `bytes` are zero.
    #[inline]
    fn take(bytes: &mut &[u8]) -> Self {
        let [zigzag, lane, len] = [(); 3].map(|()| varint::take(bytes).unwrap_or(0));
        let first = (zigzag >> 1) as i64 ^ -(zigzag as i64 & 1);
        Self { lane: lane as i64, first, len: len as usize }
    }
}

/// Runs, in the order of the list.
#[derive(Default)]
pub(super) struct Runs(pub(super) SmallVec<[Run; 3]>);

impl Runs {
    /// Reads the details in the header of a spilled list of `len` elements.
    #[inline]
    pub(super) fn from_details(mut details: &[u8], len: usize) -> Self {
        let (first, last) = (Run::take(&mut details), Run::take(&mut details));
        let first = if last.len == 0 { Run { len, ..first } } else { first };
        let between = Run { lane: UNREAD, first: 0, len: len - first.len - last.len };
        Self([first, between, last].into_iter().filter(|run| run.len > 0).collect())
    }

    #[inline]
    pub(super) fn put_details(&self, out: &mut Vec<u8>) {
        match self.0[..] {
            // The header has its length already, and zeros at the end are left out.
            [only] => {
                let start = out.len();
                Run { len: 0, ..only }.put(out);
                while out.len() > start && out.pop_if(|byte| *byte == 0).is_some() {}
            }
            [first, .., last] => [first, last].into_iter().for_each(|run| run.put(out)),
            [] => unreachable!("an empty list has no header"),
        }
    }

    /// Whether some of these are in a table that has not been read.
    #[inline]
    pub(super) fn has_unread(&self) -> bool {
        self.0.iter().any(|run| run.lane == UNREAD)
    }

    /// These same runs, with the table read.
    pub(super) fn read_all(
        &self,
        view: &mut dyn View,
        key: HashedKey<'_>,
    ) -> Result<Self, Interrupted> {
        let [first, Run { lane: UNREAD, .. }, last] = self.0[..] else {
            return Ok(Self(self.0.clone()));
        };
        let mut runs = Self::default();
        let has_table = view.read(key, TABLE, &mut |mut table| {
            let between = std::iter::from_fn(|| (!table.is_empty()).then(|| Run::take(&mut table)));
            runs = Self([first].into_iter().chain(between).chain([last]).collect());
        })?;
        assert!(has_table, "a list with more than two runs has a table");
        Ok(runs)
    }

    /// Writes or deletes the table, unless it was not even read.
    #[inline]
    pub(super) fn save_table(&self, view: &mut dyn View, key: HashedKey<'_>, had_table: bool) {
        match &self.0[..] {
            _ if self.has_unread() => {}
            [_, between @ .., _] if !between.is_empty() => {
                let mut table = Vec::new();
                between.iter().for_each(|run| run.put(&mut table));
                view.write(key, TABLE, &[&table]);
            }
            _ if had_table => view.erase(key, TABLE),
            _ => {}
        }
    }

    /// The parts of them that hold the elements at `places`.
    #[inline]
    pub(super) fn clip(&self, places: Range<usize>) -> Self {
        clip(&self.0, 0, places)
    }

    /// The field of each element.
    pub(super) fn fields(&self) -> impl Iterator<Item = SmallVec<[u8; 16]>> {
        self.0.iter().flat_map(|run| (0..run.len).map(|offset| run.field(offset)))
    }

    /// An empty run, in a lane that none of these is in. All must have been read.
    pub(super) fn new_run(&self) -> Run {
        let lane = self.0.iter().map(|run| run.lane + 1).max().unwrap_or(0);
        Run { lane, first: 0, len: 0 }
    }

    /// Of the `count` neighbours that have the fewest elements, where each starts and the last ends.
    /// It takes fewer, down to three, if they have many: those would include runs that are long enough.
    pub(super) fn shortest_stretch(&self, mut count: usize) -> Vec<usize> {
        let ends = self.0.iter().scan(0, |end, run| {
            *end += run.len;
            Some(*end)
        });
        let bounds: Vec<_> = [0].into_iter().chain(ends).collect();
        loop {
            let len = |bounds: &&[usize]| bounds[count] - bounds[0];
            let shortest = bounds.windows(count + 1).min_by_key(len).expect("there are that many");
            if count <= 3 || len(&shortest) <= LONG_STRETCH {
                return shortest.to_vec();
            }
            count = (count / 2).max(3);
        }
    }
}

/// As [`Runs::clip`], for `runs` whose first element has the place `start`.
#[inline]
fn clip(runs: &[Run], mut start: usize, places: Range<usize>) -> Runs {
    let mut parts = Runs::default();
    for run in runs {
        let (from, to) = (places.start.max(start), places.end.min(start + run.len));
        if from < to {
            parts.0.push(Run { first: run.first + (from - start) as i64, len: to - from, ..*run });
        }
        start += run.len;
        if start >= places.end {
            break;
        }
    }
    parts
}

/// Finds the runs of one range of places after another, in a single pass over them all.
pub(super) struct Clipper<'a> {
    runs: &'a Runs,
    /// The same with the table, once that has been needed.
    read: Option<Runs>,
    /// How many runs, and how many elements, lie before the last range's first run.
    passed: (usize, usize),
}

impl<'a> Clipper<'a> {
    #[inline]
    pub(super) fn new(runs: &'a Runs) -> Self {
        Self { runs, read: None, passed: (0, 0) }
    }

    /// The runs that hold the elements at `places`. The table is read only if it has some of them.
    #[inline]
    pub(super) fn clip(
        &mut self,
        view: &mut dyn View,
        key: HashedKey<'_>,
        places: Range<usize>,
    ) -> Result<Runs, Interrupted> {
        if self.read.is_none() && matches!(self.runs.0[..], [_, Run { lane: UNREAD, .. }, _]) {
            let parts = self.runs.clip(places.clone());
            if !parts.has_unread() {
                return Ok(parts);
            }
            self.read = Some(self.runs.read_all(view, key)?);
        }
        let (runs, (count, start)) = (&self.read.as_ref().unwrap_or(self.runs).0, &mut self.passed);
        while let Some(run) = runs.get(*count).filter(|run| *start + run.len <= places.start) {
            (*count, *start) = (*count + 1, *start + run.len);
        }
        Ok(clip(&runs[*count..], *start, places))
    }
}

//! Looks up many members of one map in another. All spilled maps keep their members in the order of one
//! hash, so two of like size can be read side by side: a *merge join*.

use std::ops::ControlFlow::{Break, Continue};

use abreast_view::View;

use super::field::HASH_END;
use super::{Map, Rows};
use crate::failure::Outcome;

/// A lookup costs as much as scanning about this many rows.
const ROWS_A_LOOKUP: usize = 4;

/// Some neighbouring rows of a map.
pub(crate) struct Batch {
    pub(crate) rows: Rows,
    /// The cursor of the next batch, or 0 at the end.
    pub(crate) next: u32,
    /// Each row's hash. A packed map's rows have none.
    hashes: Vec<u32>,
    /// The members of the whole map.
    map_len: usize,
}

impl Map<'_> {
    /// The rows that [`Self::scan`] would visit.
    pub(crate) fn batch(&self, view: &mut dyn View, cursor: u32, count: usize) -> Outcome<Batch> {
        let (mut hashes, mut next, entry) = (Vec::new(), 0, &self.collection.entry);
        let rows = Rows::collect(|visit| {
            if !entry.spilled {
                return self.each(view, visit);
            }
            hashes.reserve(count.min(self.len()));
            let page = (cursor..HASH_END, count);
            next =
                self.hashed.scan_page(view, entry.key.hashed(), page, |hash, member, value| {
                    hashes.push(hash);
                    visit(member, value)
                })?;
            Ok(())
        })?;
        Ok(Batch { rows, next, hashes, map_len: self.len() })
    }

    /// Shows `found` the place in `batch` and the value here of each member that it has, among those at
    /// the `wanted` places, which are in order.
    pub(crate) fn join(
        &self,
        view: &mut dyn View,
        batch: &Batch,
        mut wanted: &[usize],
        mut found: impl FnMut(usize, &[u8]),
    ) -> Outcome {
        let Batch { rows, hashes, map_len, .. } = batch;
        let (Some(&first), Some(&last)) = (wanted.first(), wanted.last()) else { return Ok(()) };
        let rows_to_scan = self.len() * (last - first + 1) / map_len;
        if hashes.is_empty()
            || !self.collection.entry.spilled
            || rows_to_scan > wanted.len() * ROWS_A_LOOKUP
        {
            return wanted.iter().try_for_each(|&place| {
                // A packed map is searched without the view, which would otherwise do this.
                abreast_budget::step()?;
                self.get(view, rows.get(place).0, |it| {
                    it.into_iter().for_each(|it| found(place, it))
                })
            });
        }
        let key = self.collection.entry.key.hashed();
        Ok(self.hashed.scan(
            view,
            key,
            hashes[first]..hashes[last] + 1,
            |hash, member, value| {
                while wanted.first().is_some_and(|place| hashes[*place] < hash) {
                    wanted = &wanted[1..];
                }
                let mut alike = wanted.iter().copied().take_while(|place| hashes[*place] == hash);
                alike
                    .find(|place| rows.get(*place).0 == member)
                    .inspect(|place| found(*place, value));
                if wanted.is_empty() { Break(()) } else { Continue(()) }
            },
        )?)
    }
}

//! Random members of a map.
//!
//! A seek to a random hash favours members that follow a wide gap. Stepping on a random distance
//! from there evens that out, to about the fairness of Redis's own sampling. A small map, or a
//! large share of a map, is sampled exactly.

use std::collections::HashSet;
use std::ops::ControlFlow::{Break, Continue};

use abreast_budget::Charge;
use abreast_view::View;
use rand::seq::index;
use rand::{Rng, rng};

use super::field::HASH_END;
use super::{Map, Rows};
use crate::failure::Outcome;

/// A draw takes one of this many members after its seek.
const WINDOW: usize = 16;

/// A map is always sampled exactly if a walk over it meets no more members and tombstones than this.
const SMALL: usize = 128;

impl Map<'_> {
    /// `count` random rows, or all if there are fewer, each at most once.
    pub(crate) fn sample_distinct(&self, view: &mut dyn View, count: usize) -> Outcome<Rows> {
        if self.is_worth_seeking(count) {
            let (mut rows, mut seen) = (Rows::default(), HashSet::new());
            let mut charge = Charge::default();
            // Members chosen for their close hashes can hide one another, so the attempts are bounded.
            for _ in 0..4 * count {
                let (member, value) = self.draw(view)?;
                if !seen.contains(&member) {
                    charge.add(2 * size_of_val(&member) + member.len())?;
                    rows.push(&member, &value)?;
                    seen.insert(member);
                }
                if rows.len() == count {
                    return Ok(rows);
                }
            }
        }
        if count == 1 && self.len() > 1 {
            let (member, value) = self.nth_from(view, [0], rng().random_range(0..self.len()))?;
            let mut rows = Rows::default();
            return rows.push(&member, &value).map(|()| rows);
        }
        if count >= self.len() {
            return Rows::collect(|visit| self.each(view, visit));
        }
        // At worst, choosing the indexes shuffles a list of them all.
        let mut charge = Charge::default();
        charge.add(if count == 0 { 0 } else { self.len() * size_of::<u32>() })?;
        self.pick(view, index::sample(&mut rng(), self.len(), count))
    }

    /// `count` random rows, each drawn from all. The map must not be empty.
    pub(crate) fn sample_repeating(&self, view: &mut dyn View, count: usize) -> Outcome<Rows> {
        if !self.is_worth_seeking(count) {
            return self.pick(view, (0..count).map(|_| rng().random_range(0..self.len())));
        }
        let mut rows = Rows::default();
        for _ in 0..count {
            let (member, value) = self.draw(view)?;
            rows.push(&member, &value)?;
        }
        Ok(rows)
    }

    fn is_worth_seeking(&self, count: usize) -> bool {
        let steps = self.len() + self.hashed.dead as usize;
        self.collection.entry.spilled && steps > SMALL && count < self.len() / WINDOW
    }

    fn pick(&self, view: &mut dyn View, indexes: impl IntoIterator<Item = usize>) -> Outcome<Rows> {
        let mut rows = Rows::default();
        let mut indexes = indexes.into_iter().peekable();
        if indexes.peek().is_some() {
            let all = Rows::collect(|visit| self.each(view, visit))?;
            indexes.map(|index| all.get(index)).try_for_each(|(m, value)| rows.push(m, value))?;
        }
        Ok(rows)
    }

    fn draw(&self, view: &mut dyn View) -> Outcome<(Vec<u8>, Vec<u8>)> {
        let cursors = [rng().random_range(0..HASH_END).into(), 0];
        self.nth_from(view, cursors, rng().random_range(0..WINDOW))
    }

    /// The row that is `steps` on from the first cursor. At the end it goes on from the next.
    fn nth_from(
        &self,
        view: &mut dyn View,
        cursors: impl IntoIterator<Item = u64>,
        mut steps: usize,
    ) -> Outcome<(Vec<u8>, Vec<u8>)> {
        let mut found = None;
        for cursor in cursors {
            self.scan(view, cursor, usize::MAX, &mut |member, value| {
                if steps > 0 {
                    steps -= 1;
                    return Continue(());
                }
                found = Some((member.to_vec(), value.to_vec()));
                Break(())
            })?;
            if found.is_some() {
                break;
            }
        }
        Ok(found.expect("the map has more members than steps"))
    }
}

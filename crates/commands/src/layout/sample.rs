//! Random members of a map.
//!
//! A seek to a random hash favours members that follow a wide gap. Stepping on a random distance
//! from there evens that out, to about the fairness of Redis's own sampling. A small map, or a
//! large share of a map, is sampled exactly.
//!
//! Deleting what a scan returns empties a whole range of hashes. A seek that lands there gives up
//! soon, and another is tried (rejection sampling). Going on to the far side would step over all
//! the tombstones, and always find the same few members.

use std::collections::HashSet;
use std::ops::ControlFlow::{Break, Continue};

use abreast_budget::Charge;
use abreast_view::{Interrupted, View, Visitor};
use rand::seq::index;
use rand::{Rng, rng};

use super::field::HASH_END;
use super::{Map, Rows};
use crate::failure::Outcome;

/// A draw takes one of this many members after its seek.
const WINDOW: usize = 16;

/// A seek gives up after a range of hashes that would on average hold this many members.
const REACH: usize = 4 * WINDOW;
/// After this many seeks have given up, the next goes as far as it must.
const SEEKS: usize = 64;

/// A map is always sampled exactly if a walk over it meets no more members and tombstones than this.
const SMALL: usize = 128;

const ENOUGH_MEMBERS: &str = "the map has more members than steps";

/// A member and its value.
type Row = (Vec<u8>, Vec<u8>);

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
            let row = nth(rng().random_range(0..self.len()), |visit| self.each(view, visit))?;
            let (member, value) = row.expect(ENOUGH_MEMBERS);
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

    fn draw(&self, view: &mut dyn View) -> Outcome<Row> {
        let reach = (HASH_END as usize * REACH / self.len()).min(HASH_END as usize) as u32;
        for _ in 0..SEEKS {
            if let Some(row) = self.seek(view, reach)? {
                return Ok(row);
            }
        }
        Ok(self.seek(view, HASH_END)?.expect(ENOUGH_MEMBERS))
    }

    /// One of the first rows within `reach` of a random hash. The hashes wrap around at their end.
    fn seek(&self, view: &mut dyn View, reach: u32) -> Outcome<Option<Row>> {
        let (key, start) = (&self.collection.entry.key, rng().random_range(0..HASH_END));
        let end = start + reach;
        nth(rng().random_range(0..WINDOW), |visit| {
            let mut flow = Continue(());
            for hashes in [start..end.min(HASH_END), 0..end.saturating_sub(HASH_END)] {
                if flow.is_continue() {
                    self.hashed.scan(view, key, hashes, |_, member, value| {
                        flow = visit(member, value);
                        flow
                    })?;
                }
            }
            Ok(())
        })
    }
}

/// The row that `scan` visits after `steps` others, if it gets that far.
fn nth(
    mut steps: usize,
    scan: impl FnOnce(&mut Visitor) -> Result<(), Interrupted>,
) -> Outcome<Option<Row>> {
    let mut found = None;
    scan(&mut |member, value| {
        if steps > 0 {
            steps -= 1;
            return Continue(());
        }
        found = Some((member.to_vec(), value.to_vec()));
        Break(())
    })?;
    Ok(found)
}

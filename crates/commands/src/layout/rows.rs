//! Rows copied out of a view, which cannot be used for anything else while it is being scanned.

use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_view::{Interrupted, Visitor};

use crate::failure::Outcome;

/// The first row makes room for this much, since growing from nothing takes ten allocations.
const USUAL_BYTES: usize = 256;
const USUAL_ROWS: usize = 16;

/// Pairs of a member and a value, in two allocations that are charged to the request.
#[derive(Default)]
pub(crate) struct Rows {
    bytes: Vec<u8>,
    /// Where each member ends, and its value.
    bounds: Vec<[u32; 2]>,
    charge: Charge,
}

impl Rows {
    /// All that `scan` visits.
    pub(crate) fn collect(
        scan: impl FnOnce(&mut Visitor) -> Result<(), Interrupted>,
    ) -> Outcome<Self> {
        let (mut rows, mut outcome) = (Self::default(), Ok(()));
        scan(&mut |member, value| {
            outcome = rows.push(member, value);
            if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        outcome.map(|()| rows)
    }

    pub(crate) fn push(&mut self, member: &[u8], value: &[u8]) -> Outcome {
        let (bytes, rows) = if self.bounds.is_empty() { (USUAL_BYTES, USUAL_ROWS) } else { (0, 1) };
        self.charge.reserve(&mut self.bytes, bytes.max(member.len() + value.len()))?;
        self.charge.reserve(&mut self.bounds, rows)?;
        let start = self.bytes.len();
        let bounds = [start + member.len(), start + member.len() + value.len()];
        self.bytes.extend_from_slice(member);
        self.bytes.extend_from_slice(value);
        self.bounds.push(bounds.map(|at| at.try_into().expect("no request may have 4 GiB")));
        Ok(())
    }

    /// A copy, in the order of each row's `key`.
    pub(crate) fn sorted_by<'a, K: Ord>(
        &'a self,
        key: impl Fn((&'a [u8], &'a [u8])) -> K,
    ) -> Outcome<Self> {
        let (mut order, mut sorted) = (Vec::from_iter(self.iter()), Self::default());
        order.sort_by_cached_key(|row| key(*row));
        order.into_iter().try_for_each(|(member, value)| sorted.push(member, value))?;
        Ok(sorted)
    }

    pub(crate) fn len(&self) -> usize {
        self.bounds.len()
    }

    pub(crate) fn get(&self, index: usize) -> (&[u8], &[u8]) {
        let member = index.checked_sub(1).map_or(0, |before| self.bounds[before][1] as usize);
        let [value, end] = self.bounds[index].map(|bound| bound as usize);
        (&self.bytes[member..value], &self.bytes[value..end])
    }

    pub(crate) fn iter(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> + ExactSizeIterator + Clone {
        (0..self.len()).map(|index| self.get(index))
    }

    pub(crate) fn members(
        &self,
    ) -> impl DoubleEndedIterator<Item = &[u8]> + ExactSizeIterator + Clone {
        self.iter().map(|(member, _)| member)
    }
}

//! Connections in the order of what they wait for: a time, or a position.

use std::collections::BTreeSet;

/// Each connection, named by its slot in the worker, waits for one value at most.
#[derive(Debug)]
pub(super) struct WaitList<T> {
    in_order: BTreeSet<(T, usize)>,
    by_slot: Vec<Option<T>>,
}

impl<T: Copy + Ord> WaitList<T> {
    pub(super) fn new() -> Self {
        Self { in_order: BTreeSet::new(), by_slot: Vec::new() }
    }

    /// Replaces what `slot` waits for.
    #[inline]
    pub(super) fn set(&mut self, slot: usize, wanted: Option<T>) {
        if slot >= self.by_slot.len() {
            self.by_slot.resize(slot + 1, None);
        }
        let before = std::mem::replace(&mut self.by_slot[slot], wanted);
        if before != wanted {
            if let Some(before) = before {
                self.in_order.remove(&(before, slot));
            }
            self.in_order.extend(wanted.map(|wanted| (wanted, slot)));
        }
    }

    /// The least value that is waited for.
    pub(super) fn first(&self) -> Option<T> {
        self.in_order.first().map(|(wanted, _)| *wanted)
    }

    /// Removes one slot that waits for `reached` or less.
    pub(super) fn pop_due(&mut self, reached: T) -> Option<usize> {
        self.first().filter(|first| *first <= reached)?;
        let (_, slot) = self.in_order.pop_first()?;
        self.by_slot[slot] = None;
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_wish_of_a_slot_counts_and_only_once() {
        let mut list = WaitList::new();
        for (slot, wanted) in [(3, Some(5)), (1, Some(2)), (0, Some(4)), (1, Some(9)), (0, None)] {
            list.set(slot, wanted);
        }
        assert_eq!([(); 2].map(|()| list.pop_due(8)), [Some(3), None]);
        list.set(3, Some(5));
        assert_eq!([(); 3].map(|()| list.pop_due(9)), [Some(3), Some(1), None]);
    }
}

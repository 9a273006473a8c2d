//! The system tables of scripts and functions, which calls read without locking them.

use abreast_log::varint;
use abreast_store::Versioned;
use abreast_view::{ByName, Interrupted};

/// Every write goes through this, so that no call commits after what it has peeked at is replaced.
#[derive(Clone, Copy)]
pub(super) struct Table(pub(super) &'static [u8]);

impl Table {
    /// Copies an object, without locking the table. The job runs again if it changes before the commit.
    pub(super) fn peek(
        self,
        view: &mut dyn Versioned,
        field: &[u8],
    ) -> Result<Option<Vec<u8>>, Interrupted> {
        view.pin(self.0, Some(field));
        self.peek_until_cleared(view, field)
    }

    /// The same, for an object that is written only as the table is cleared. No other write can disturb the job.
    pub(super) fn peek_until_cleared(
        self,
        view: &mut dyn Versioned,
        field: &[u8],
    ) -> Result<Option<Vec<u8>>, Interrupted> {
        let mut found = None;
        view.pin(self.0, None);
        view.peek(self.0, field, &mut |value| found = Some(value.to_vec()))?;
        abreast_budget::admit(found.as_ref().map_or(0, Vec::len))?;
        Ok(found)
    }

    /// Copies an object. The table must have been declared, so that several agree even in a run that is lost.
    pub(super) fn get(
        self,
        view: &mut dyn Versioned,
        field: &[u8],
    ) -> Result<Option<Vec<u8>>, Interrupted> {
        let mut value = Vec::new();
        Ok(view.get(self.0, field, &mut value)?.then_some(value))
    }

    pub(super) fn get_numbers<const N: usize>(
        self,
        view: &mut dyn Versioned,
        field: &[u8],
    ) -> Result<Option<[u64; N]>, Interrupted> {
        Ok(self.get(view, field)?.map(numbers))
    }

    /// This and the other writes need the table to have been declared.
    pub(super) fn put(self, view: &mut dyn Versioned, field: &[u8], value: &[u8]) {
        view.unpin(self.0, Some(field));
        view.put(self.0, field, value);
    }

    pub(super) fn put_numbers(self, view: &mut dyn Versioned, field: &[u8], numbers: &[u64]) {
        let mut value = Vec::new();
        numbers.iter().for_each(|&number| varint::put(&mut value, number));
        self.put(view, field, &value);
    }

    pub(super) fn delete(self, view: &mut dyn Versioned, field: &[u8]) {
        view.unpin(self.0, Some(field));
        view.delete(self.0, field);
    }

    pub(super) fn clear(self, view: &mut dyn Versioned) {
        view.unpin(self.0, None);
        view.clear_members(self.0);
    }
}

/// Reads a row of varints.
pub(super) fn numbers<const N: usize>(value: Vec<u8>) -> [u64; N] {
    let rest = &mut &value[..];
    [(); N].map(|()| varint::take(rest).expect("a row is whole"))
}

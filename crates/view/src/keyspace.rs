//! What a view has of all its keys together.

use crate::{Catalog, Interrupted, Space, SpaceTotals, Totals};

/// Lists and counts the keys, and says where the databases are.
pub trait Keyspace {
    /// Adds about `count` keys that have a header to `keys`, from `cursor` on, and returns the
    /// next cursor, or 0 at the end. Keys are spread evenly over all of `u64`, so any number is a
    /// cursor, and it means the same on every node. Only its top half counts: the bottom half of one
    /// that is returned is zero.
    fn keys(
        &mut self,
        cursor: u64,
        count: usize,
        keys: &mut Vec<Vec<u8>>,
    ) -> Result<u64, Interrupted>;

    /// The counts that [`add_to_totals`](crate::Writes::add_to_totals) keeps.
    fn totals(&self) -> Totals;

    /// Where each database's keys are. It needs no key to have been declared, and no other
    /// client's write changes it during the life of the view.
    fn catalog(&mut self) -> Result<&Catalog, Interrupted> {
        Ok(&Catalog::INITIAL)
    }

    /// The [`totals`](Self::totals), divided among the spaces.
    fn space_totals(&mut self) -> Result<SpaceTotals, Interrupted> {
        Ok([(Space::ZERO, self.totals())].into())
    }

    /// Moves a cursor for [`keys`](Self::keys) past keys that are known to be in none of `spaces`,
    /// which are in order. None if that is all of the rest.
    fn skip_to_spaces(
        &mut self,
        _spaces: &[Space],
        cursor: u64,
    ) -> Result<Option<u64>, Interrupted> {
        Ok(Some(cursor))
    }
}

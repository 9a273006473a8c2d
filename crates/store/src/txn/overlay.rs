//! Shows a transaction its own writes in a scan.

use std::ops::ControlFlow;

use abreast_view::{Direction, Visitor};

use crate::txn::indexed_record::Member;
use crate::txn::writes::Members;

/// A transaction's own writes to a range, to be merged into a scan of the store.
pub(super) struct Overlay<'a> {
    next: Option<Member<'a>>,
    rest: Members<'a>,
    direction: Direction,
}

impl<'a> Overlay<'a> {
    pub(super) fn new(mut rest: Members<'a>, direction: Direction) -> Self {
        Self { next: rest.next(), rest, direction }
    }

    /// Visits the writes that come before `stored`, and then `stored` unless it was overwritten.
    pub(super) fn visit_through(
        &mut self,
        mut stored: Option<(&[u8], &[u8])>,
        visit: &mut Visitor<'_>,
    ) -> ControlFlow<()> {
        let limit = stored.map(|(field, _)| field);
        while let Some((field, value)) = self.next {
            match (limit, self.direction) {
                (Some(limit), _) if field == limit => stored = None,
                (Some(limit), Direction::Forward) if field > limit => break,
                (Some(limit), Direction::Backward) if field < limit => break,
                _ => {}
            }
            self.next = self.rest.next();
            if let Some(value) = value {
                visit(field, value)?;
            }
        }
        stored.map_or(ControlFlow::Continue(()), |(field, value)| visit(field, value))
    }
}

//! Which node must hold every write that has been acknowledged.
//!
//! It is not always the last to be heard from: an old primary's acknowledgement may be read after
//! a new primary's. But a write lies later in the log than all that were acknowledged before it was
//! sent, and the node that acknowledges it has those too, even once it is no longer the primary.

use std::net::SocketAddr;

#[derive(Default)]
pub(super) struct Current {
    /// How many acknowledgements have been read.
    pub(super) acks: u64,
    last: Option<SocketAddr>,
    /// The value of `acks` after the last one from any node but `last`.
    others_until: u64,
    /// Whether `last` has acknowledged a write that was sent after that.
    is_proven: bool,
}

impl Current {
    /// `node` has acknowledged a write that was sent when `acks_before` had been read.
    pub(super) fn acknowledged(&mut self, node: SocketAddr, acks_before: u64) {
        if self.last.replace(node) != Some(node) {
            (self.others_until, self.is_proven) = (self.acks, false);
        }
        self.is_proven |= acks_before >= self.others_until;
        self.acks += 1;
    }

    pub(super) fn is(&self, node: SocketAddr) -> bool {
        self.is_proven && self.last == Some(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_primarys_late_acknowledgement_does_not_make_it_current() {
        let [old, new] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let mut current = Current::default();
        current.acknowledged(old, 0);
        assert!(current.is(old));
        current.acknowledged(new, 1);
        assert!(current.is(new) && !current.is(old));
        current.acknowledged(old, 0);
        assert!(!current.is(old) && !current.is(new));
        current.acknowledged(new, 3);
        assert!(current.is(new));
    }
}

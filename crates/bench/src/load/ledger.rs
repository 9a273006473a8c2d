//! Which acknowledged writes a read is owed.
//!
//! The node that was last heard from need not hold them all: an old primary's acknowledgement may
//! be read after a new primary's. So each write is judged on its own. A node owes it to a read if,
//! when the read is sent,
//!
//! 1. it has acknowledged that write, or one that was sent after that acknowledgement;
//! 2. it has reported a position at or beyond the write's; or
//! 3. the acknowledgement is over 2 s old, and the server is Abreast.
//!
//! Otherwise the answer decides. The write is still owed if
//!
//! 4. the read reports a position at or beyond the write's; or
//! 5. the node says that it is the primary, of one epoch, just before the read and just after.
//!
//! A read that finds an old version of a picture, or none, lacks several writes. It is wrong if any
//! of them is owed.
//!
//! A primary that does not change owes everything by the first rule, so nothing more is asked of it.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::clock::{Nanos, SECOND};
use crate::workload::Receipt;

/// Abreast refuses a read rather than miss a write that was acknowledged this long before.
pub(super) const STALE: Nanos = 2 * SECOND;
/// Room for the recent acknowledgements of a busy thread, which growing would stall.
const RECENT: usize = 1 << 18;

/// Whether a read must show the write that it looks for.
#[derive(Debug)]
pub(super) enum Owed {
    Surely,
    /// Only if it reads at this position or later, or if the node turns out to be the primary.
    Perhaps {
        position: Option<u64>,
        ask_role: bool,
        /// What is owed of the write that this one replaced.
        earlier: Option<Box<Owed>>,
    },
}

impl Owed {
    /// For a read that looks for no write.
    pub(super) const NOTHING: Self =
        Self::Perhaps { position: None, ask_role: false, earlier: None };

    pub(super) fn asks_role(&self) -> bool {
        matches!(self, Self::Perhaps { ask_role: true, .. })
    }

    pub(super) fn asks_position(&self) -> bool {
        let Self::Perhaps { position, earlier, .. } = self else { return false };
        position.is_some() || earlier.as_deref().is_some_and(Self::asks_position)
    }

    /// Settles it for an answer that `lacks` that many of the last writes, by what came with it.
    pub(super) fn is_due(&self, lacks: u32, read_at: Option<u64>, from_primary: bool) -> bool {
        let Self::Perhaps { position, earlier, .. } = self else { return true };
        let earlier = earlier.as_deref().filter(|_| lacks > 1);
        from_primary
            || position.is_some_and(|written| read_at >= Some(written))
            || earlier.is_some_and(|earlier| earlier.is_due(lacks - 1, read_at, from_primary))
    }
}

struct Ack {
    at: Nanos,
    /// 0 if it was not asked for.
    position: u64,
    /// An index into [`Ledger::nodes`].
    node: usize,
    replaces: Option<Receipt>,
}

struct Node {
    address: SocketAddr,
    /// It has acknowledged a write that was sent after all receipts below this were given.
    holds_below: Receipt,
    /// The highest that it has reported.
    position: u64,
}

/// The acknowledgements that one thread has read.
pub(super) struct Ledger {
    /// Whether the server promises fresh reads.
    abreast: bool,
    nodes: Vec<Node>,
    /// In the order of their receipts. Only those older than [`STALE`] are dropped.
    recent: VecDeque<Ack>,
    /// The receipt of the first of `recent`.
    first: Receipt,
    /// The receipts from this one on are all of one node's acknowledgements.
    last_run: Receipt,
}

impl Ledger {
    /// The receipts below `next` were given before the clock started.
    pub(super) fn new(abreast: bool, next: Receipt) -> Self {
        Self {
            abreast,
            nodes: Vec::new(),
            recent: VecDeque::with_capacity(RECENT),
            first: next,
            last_run: next,
        }
    }

    /// The receipt that the next acknowledged write gets.
    pub(super) fn next(&self) -> Receipt {
        self.first + self.recent.len() as u64
    }

    /// A node has acknowledged a write that was sent when the next receipt was `sent_at`.
    pub(super) fn acknowledged(
        &mut self,
        address: SocketAddr,
        sent_at: Receipt,
        replaces: Option<Receipt>,
        position: Option<u64>,
        now: Nanos,
    ) {
        let node = self.index(address);
        if !self.was_last(node) {
            self.last_run = self.next();
        }
        while self.recent.front().is_some_and(|ack| ack.at + STALE < now) {
            self.recent.pop_front();
            self.first += 1;
        }
        self.nodes[node].holds_below = self.nodes[node].holds_below.max(sent_at);
        self.recent.push_back(Ack { at: now, position: position.unwrap_or(0), node, replaces });
    }

    /// A node has reported a position, of a write or of a read.
    pub(super) fn reported(&mut self, address: SocketAddr, position: u64) {
        let node = self.index(address);
        self.nodes[node].position = self.nodes[node].position.max(position);
    }

    /// What a node owes of one write to a read that is sent no earlier than `now`. Its role is
    /// worth asking if it `seems_primary`, or gave the last acknowledgement.
    pub(super) fn owed(
        &mut self,
        write: Receipt,
        address: SocketAddr,
        seems_primary: bool,
        now: Nanos,
    ) -> Owed {
        let index = self.index(address);
        let node = &self.nodes[index];
        let was_last = self.was_last(index);
        if write < node.holds_below || (was_last && write >= self.last_run) {
            return Owed::Surely;
        }
        let ack = write.checked_sub(self.first).map(|nth| &self.recent[nth as usize]);
        let position = ack.map(|ack| ack.position).filter(|&position| position > 0);
        let is_old = ack.map_or(0, |ack| ack.at) + STALE < now;
        if ack.is_some_and(|ack| ack.node == index)
            || position.is_some_and(|position| position <= node.position)
            || (is_old && self.abreast)
        {
            return Owed::Surely;
        }
        let replaced = ack.and_then(|ack| ack.replaces);
        let earlier = replaced.map(|write| Box::new(self.owed(write, address, seems_primary, now)));
        Owed::Perhaps { position, ask_role: seems_primary || was_last, earlier }
    }

    fn was_last(&self, node: usize) -> bool {
        self.recent.back().is_some_and(|last| last.node == node)
    }

    fn index(&mut self, address: SocketAddr) -> usize {
        self.nodes.iter().position(|node| node.address == address).unwrap_or_else(|| {
            self.nodes.push(Node { address, holds_below: 0, position: 0 });
            self.nodes.len() - 1
        })
    }
}

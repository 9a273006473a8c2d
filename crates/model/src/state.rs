//! What the nodes and etcd hold.

use xxhash_rust::xxh3::xxh3_64;

pub(crate) const MOST_NODES: usize = 5;

/// The number of etcd among the memories. The nodes come before it.
pub const ETCD: usize = MOST_NODES;

/// The epoch of a node that does not run, which is too late for it to take part in anything.
pub(crate) const HALTED: u8 = u8::MAX;

/// Nodes or memories, with one bit for each.
pub type Set = u8;

pub(crate) fn has(set: Set, member: usize) -> bool {
    set >> member & 1 == 1
}

pub(crate) fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..=ETCD).filter(move |member| has(set, *member))
}

/// Those that are not empty.
pub(crate) fn subsets(set: Set) -> impl DoubleEndedIterator<Item = Set> {
    (1..=set).filter(move |subset| subset & !set == 0)
}

pub(crate) fn names(set: Set) -> String {
    let name = |member: usize| ["a", "b", "c", "d", "e", "etcd"][member];
    Vec::from_iter(each(set).map(name)).join(",")
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Disk {
    /// The epoch of its last record. 0 if it is empty.
    pub(crate) log: u8,
    pub(crate) has_write: bool,
    /// The count of changes that it is sure to have noted.
    pub(crate) changes: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Node {
    pub(crate) disk: Disk,
    pub(crate) trusted: bool,
    pub(crate) in_touch: bool,
    pub(crate) epoch: u8,
    pub(crate) changes: u8,
    /// Both are empty unless it leads.
    pub(crate) sync_set: Set,
    pub(crate) members: Set,
}

impl Node {
    /// It learns of that epoch and those changes, and leads no longer.
    pub(crate) fn adopt(&mut self, epoch: u8, changes: u8) {
        *self = Self { epoch, changes, sync_set: 0, members: 0, ..*self };
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Value {
    pub(crate) epoch: u8,
    pub(crate) changes: u8,
    pub(crate) sync_set: Set,
    pub(crate) members: Set,
    /// It is the third record of the write.
    pub(crate) watermark: bool,
    pub(crate) recovered: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct State {
    pub(crate) nodes: [Node; MOST_NODES],
    pub(crate) etcd: Value,
    /// What each memory becomes by its fault.
    pub(crate) old_disks: [Disk; MOST_NODES],
    pub(crate) old_etcd: Value,
    /// The memories whose fault is yet to come.
    pub(crate) due: Set,
    pub(crate) acknowledged: bool,
    /// The latest that has had a primary, whatever etcd says.
    pub(crate) last_epoch: u8,
    /// How many there have been in this run.
    pub(crate) elections: u8,
    pub(crate) changes: u8,
}

impl State {
    pub(crate) fn all(&self, test: impl Fn(&Node) -> bool) -> Set {
        (0..MOST_NODES).filter(|node| test(&self.nodes[*node])).map(|node| 1 << node).sum()
    }

    /// The search keeps only this of a state. Among 200 million, two share one with a chance of 0.1%.
    pub(crate) fn fingerprint(&self) -> u64 {
        let disk = |it: &Disk| it.log | u8::from(it.has_write) << 4 | it.changes << 5;
        let value = |it: &Value| {
            let Value { epoch, changes, sync_set, members, watermark, recovered } = *it;
            [epoch, changes, sync_set, members, watermark.into(), recovered.into(), 0, 0]
        };
        let mut rows = [[0; 8]; MOST_NODES + 3];
        for ((row, node), old) in rows.iter_mut().zip(&self.nodes).zip(&self.old_disks) {
            let Node { trusted, in_touch, epoch, changes, sync_set, members, .. } = *node;
            let (now, then) = (disk(&node.disk), disk(old));
            *row = [now, then, trusted.into(), in_touch.into(), epoch, changes, sync_set, members];
        }
        let Self { due, acknowledged, last_epoch, elections, changes, .. } = *self;
        rows[MOST_NODES..].copy_from_slice(&[
            value(&self.etcd),
            value(&self.old_etcd),
            [due, acknowledged.into(), last_epoch, elections, changes, 0, 0, 0],
        ]);
        xxh3_64(rows.as_flattened())
    }
}

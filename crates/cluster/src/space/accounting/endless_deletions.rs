//! The real engine under the real [allowance](DiskSpace::allowance), on a disk that has only the reserve left.
//!
//! All sizes are a thirty-second of a node's, so the store stands for one of 2 GB. Time is counted in
//! measurements of the disk, and passes as merges read.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use abreast_engine::{Backend, Engine, Error, Key, Lsm, Tuning};
use abreast_vfs::Vfs;
use abreast_vfs::sim::SimDisk;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use super::{DiskSpace, Room};

const SCALE: u64 = 32;
const SEGMENT: u64 = (64 << 20) / SCALE;
/// What the reserve keeps from checkpoints and merges.
const FOR_LOG: u64 = SEGMENT / 4;
const CHECKPOINT_BYTES: u64 = (4 << 20) / SCALE;
const MEASUREMENTS_A_SECOND: u64 = 10;
/// Each partition has one set of these. A member's tombstone is as large as it is.
const MEMBERS: u64 = 2000;
const MEMBER_BYTES: u64 = 1000;
const PLENTY: u64 = 1 << 40;

struct Node {
    disk: SimDisk,
    engine: Arc<dyn Engine>,
    /// How many members of each set the store has deleted, and the log that it has yet to take.
    deleted: u64,
    unsaved: u64,
    /// How many measurements in a row have let no deletion in.
    refusals: u64,
    most_refusals: u64,
    /// Whether the last checkpoint, and the last merge, found the disk full.
    is_out_of_space: [bool; 2],
}

impl Node {
    fn new() -> Self {
        let disk = SimDisk::new(1);
        let extent_bytes = Tuning::default().extent_bytes / SCALE;
        let tuning = Tuning { extent_bytes, training_bytes: usize::MAX / 4, ..Tuning::default() };
        let hasher = Arc::new(|key: &[u8]| u64::from(key[0]) << 59);
        let engine = Lsm::with_tuning(disk.vfs(), tuning).open("/store".as_ref(), hasher).unwrap();
        let node = Self {
            disk,
            engine,
            deleted: 0,
            unsaved: 0,
            refusals: 0,
            most_refusals: 0,
            is_out_of_space: [false; 2],
        };
        node.disk.set_capacity(PLENTY);
        node.checkpoint(node.engine.partitions(), 0..MEMBERS, Some(&[])).unwrap();
        let reserve = node.room().plan(false, false).target;
        node.disk.set_capacity(PLENTY - node.free_bytes() + reserve - FOR_LOG);
        node
    }

    fn free_bytes(&self) -> u64 {
        self.disk.free_bytes("/".as_ref()).unwrap()
    }

    fn room(&self) -> DiskSpace {
        let stats = self.engine.stats();
        let available = (self.free_bytes() + FOR_LOG).saturating_sub(self.unsaved);
        let owed = self.unsaved + stats.working_bytes;
        let room = DiskSpace {
            available,
            held: available,
            owed,
            segment: SEGMENT,
            ..DiskSpace::default()
        };
        if !room.is_short() {
            return room;
        }
        let room = room.compacting(stats.compaction_output_bytes);
        match self.is_out_of_space {
            [false, false] => room.outrun(stats.merges_due()),
            _ => room,
        }
    }

    fn checkpoint(
        &self,
        sets: usize,
        members: Range<u64>,
        value: Option<&[u8]>,
    ) -> Result<(), Error> {
        let ingest = self.engine.begin(Vec::new())?;
        for partition in 0..self.engine.partitions() {
            let mut writer = ingest.writer(partition, false)?;
            for number in members.clone().filter(|_| partition < sets) {
                let mut field = [0; MEMBER_BYTES as usize];
                StdRng::seed_from_u64(number).fill_bytes(&mut field);
                field[..8].copy_from_slice(&number.to_be_bytes());
                let key = Key { hash: (partition as u64) << 59, bytes: &[partition as u8] };
                writer.put(key, &field, value)?;
            }
            writer.finish()?;
        }
        ingest.commit()
    }

    /// A client deletes all that one measurement lets in.
    fn measure(&mut self) {
        let allowance = Some(self.room().allowance()).filter(|room| *room > Room::Wipes);
        self.refusals = if allowance.is_some() { 0 } else { self.refusals + 1 };
        self.most_refusals = self.most_refusals.max(self.refusals);
        self.unsaved += allowance.map_or(0, |room| room.limit().unwrap_or(u64::MAX));
        let row_bytes = self.engine.partitions() as u64 * MEMBER_BYTES;
        let count = self.unsaved / row_bytes;
        if self.unsaved >= CHECKPOINT_BYTES {
            let members = self.deleted..self.deleted + count;
            let outcome = self.checkpoint(self.engine.partitions(), members, None);
            self.is_out_of_space[0] = outcome.is_err();
            match outcome {
                Ok(()) => {
                    (self.deleted, self.unsaved) = (self.deleted + count, self.unsaved % row_bytes)
                }
                Err(error) => assert!(matches!(error, Error::NoSpace), "{error}"),
            }
        }
    }
}

/// Deletes `members` of each set on a disk that merges `bytes_a_second`, before scaling. Returns the
/// most refusals in a row.
fn delete_while_merging(mut node: Node, members: u64, bytes_a_second: u64) -> u64 {
    let mut read = 0;
    let (engine, step) = (Arc::clone(&node.engine), bytes_a_second / SCALE / MEASUREMENTS_A_SECOND);
    while node.deleted < members {
        assert!(node.refusals < 600 * MEASUREMENTS_A_SECOND, "deletions have stopped for good");
        let outcome = engine.compact(true, &mut |bytes| {
            (0..(read + bytes) / step - read / step).for_each(|_| node.measure());
            read += bytes;
            ControlFlow::Continue(())
        });
        assert!(matches!(outcome, Ok(_) | Err(Error::NoSpace)), "{outcome:?}");
        node.is_out_of_space[1] = outcome.is_err();
        node.measure();
    }
    node.most_refusals
}

#[test]
fn deletions_wait_for_slow_merges_rather_than_take_their_room() {
    for bytes_a_second in [20_000_000, 3_000_000] {
        delete_while_merging(Node::new(), MEMBERS / 5, bytes_a_second);
    }
}

#[test]
fn deletions_do_not_wait_for_a_merge_whose_room_another_program_has_taken() {
    let node = Node::new();
    node.disk.set_capacity(PLENTY);
    node.checkpoint(1, MEMBERS..10 * MEMBERS, Some(&[])).unwrap();
    // That is room for merging any other set, and a third of what this one needs.
    node.disk.set_capacity(PLENTY - node.free_bytes() + 3 * MEMBERS * MEMBER_BYTES);
    assert_eq!(delete_while_merging(node, MEMBERS / 50, 20_000_000), 0);
}

//! Fetching what a connection's next requests will need, before they run.

use std::cell::RefCell;

use smallvec::SmallVec;

use crate::key::{Key, Tag, shard_of};
use crate::memory::Memory;
use crate::trail::{self, Goal};
use crate::tree;

/// Objects that are about to be read or written, for [`Store::warm`](crate::Store::warm).
#[derive(Debug, Default)]
pub struct Upcoming {
    /// Each with its key's hash.
    goals: SmallVec<[(u64, Goal); Self::MOST]>,
}

impl Upcoming {
    /// Enough to keep memory busy. All their shards are locked at once, so not many more.
    const MOST: usize = 48;

    /// Adds a key that will be read, if there is room.
    pub fn add(&mut self, key: &[u8]) {
        self.push(key, Goal::Read);
    }

    /// Adds a key that will be written.
    pub fn add_written(&mut self, key: &[u8]) {
        self.push(key, Goal::Update);
    }

    /// Adds a member of a key, or the place where a scan will start. The key is added separately.
    pub fn add_member(&mut self, key: &[u8], field: &[u8]) {
        self.push(key, Goal::Member(tree::head(field)));
    }

    fn push(&mut self, key: &[u8], goal: Goal) {
        if !self.is_full() {
            self.goals.push((Key::new(key).hash, goal));
        }
    }

    /// Whether more keys would be ignored.
    pub fn is_full(&self) -> bool {
        self.goals.len() == Self::MOST
    }

    /// Whether the keys of one more transaction would probably not fit.
    pub fn is_nearly_full(&self) -> bool {
        self.goals.len() >= Self::MOST * 3 / 4
    }

    pub(crate) fn warm(mut self, memory: &Memory, cold: &mut Cold) {
        thread_local!(static RECENT: RefCell<Recent> = const { RefCell::new(Recent([0; 512])) });
        // A key that comes up often is in the cache already, and its shard is wanted by others.
        // Its members may be anywhere, so they are fetched, but with that shard held for no others.
        let mut of_busy_keys = SmallVec::<[_; 8]>::new();
        let (mut last_key, mut is_busy) = (0, false);
        RECENT.with_borrow_mut(|recent| {
            self.goals.retain(|&mut (hash, goal)| {
                let Goal::Member(head) = goal else { return !recent.note(hash) };
                if std::mem::replace(&mut last_key, hash) != hash {
                    is_busy = recent.note(!hash);
                }
                if is_busy && !recent.note(hash ^ head.rotate_left(32)) {
                    of_busy_keys.push((hash, goal));
                }
                !is_busy
            });
        });
        fetch(memory, &self.goals, cold);
        fetch(memory, &of_busy_keys, cold);
    }
}

/// The upcoming keys for which the engine will probably have to be read.
#[derive(Debug, Default)]
pub struct Cold(SmallVec<[Tag; 16]>);

impl Cold {
    /// Each key of a group is looked for among them, and a block may have tens of thousands.
    const MOST: usize = 1024;

    fn add(&mut self, tag: Tag) {
        self.0.extend((self.0.len() < Self::MOST).then_some(tag));
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `key` is one. Very rarely it says so of another.
    pub fn includes(&self, key: &[u8]) -> bool {
        self.0.contains(&Key::new(key).tag())
    }
}

fn fetch(memory: &Memory, goals: &[(u64, Goal)], cold: &mut Cold) {
    if goals.is_empty() {
        return;
    }
    goals.iter().for_each(|&(hash, _)| memory.prefetch(shard_of(hash)));
    let mut locked = SmallVec::<[_; Upcoming::MOST]>::new();
    for &(hash, goal) in goals {
        locked.extend(memory.try_read(shard_of(hash)).map(|shard| (shard, Tag::of(hash), goal)));
    }
    trail::follow(locked.iter().map(|(shard, tag, goal)| (&***shard, *tag, *goal)), |tag| {
        cold.add(tag)
    });
}

/// Some of the hashes that a thread has seen lately.
struct Recent([u32; 512]);

impl Recent {
    /// Notes a hash, and says whether it was here already.
    fn note(&mut self, hash: u64) -> bool {
        let mark = (hash >> 32) as u32;
        std::mem::replace(&mut self.0[hash as usize % self.0.len()], mark) == mark
    }
}

//! Collections that are larger than a node's memory and lie on its disk. Each gets one write, which a
//! node must keep until its next checkpoint, and is then read from end to end, which it need not keep.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::NODES;
use super::burst::{Burst, Request};
use super::words::{Word, magnitude, word};

const COLLECTIONS: usize = 16;
/// How many members one request adds.
const MEMBERS_AT_ONCE: usize = 16;

/// The command that adds members, what it takes for each, and one that gives a member back. `K` is
/// the key, `N` the member's number, and `M` the member.
const WAYS: [(&str, &str, &str); 10] = [
    ("rpush", "M", "lindex K N"),
    ("rpush", "M", "lrange K N N"),
    ("rpush", "M", "lpop K"),
    ("hset", "N M", "hget K N"),
    ("hset", "N M", "hrandfield K 1 withvalues"),
    ("sadd", "M", "srandmember K"),
    ("sadd", "M", "spop K"),
    ("zadd", "N M", "zrange K N N"),
    ("zadd", "N M", "zrangebyscore K N N"),
    ("zadd", "N M", "zpopmin K"),
];

/// One round's cold collections.
pub(super) struct Cold {
    way: (&'static str, &'static str, &'static str),
    pub(super) member_bytes: usize,
    /// How many each collection has.
    members: usize,
    /// Whether the files also leave the kernel's cache, so that requests wait for the disk.
    pub(super) is_uncached: bool,
}

impl Cold {
    /// Collections of this many `bytes` in all. They compress, so they take little of the disk.
    pub(super) fn draw(rng: &mut StdRng, bytes: u64) -> Self {
        let member_bytes = (128 << 10) / magnitude(rng, 32);
        let members = bytes as usize / COLLECTIONS / member_bytes;
        let way = *WAYS.choose(rng).expect("it is not empty");
        Self { way, member_bytes, members, is_uncached: rng.random() }
    }

    /// A burst for each collection, which fills it.
    pub(super) fn build(&self) -> impl Iterator<Item = Burst> {
        (0..COLLECTIONS).map(|key| {
            let numbers = Vec::from_iter(0..self.members);
            Burst::plain(numbers.chunks(MEMBERS_AT_ONCE).map(|some| self.add(key, some)).collect())
        })
    }

    /// One more member for each collection.
    pub(super) fn touch(&self) -> Burst {
        Burst::plain((0..COLLECTIONS).map(|key| self.add(key, &[self.members])).collect())
    }

    /// As many reads as there are members, on every node. Pops go only to the primary.
    pub(super) fn reads(&self) -> Vec<Burst> {
        let writes = self.way.2.contains("pop");
        let read = |(key, number)| Request { words: self.fill(self.way.2, key, number), writes };
        let places = || (0..COLLECTIONS).flat_map(|key| (0..self.members).map(move |n| (key, n)));
        let on = |node| Burst { node, ..Burst::plain(places().map(read).collect()) };
        (0..if writes { 1 } else { NODES }).map(on).collect()
    }

    fn add(&self, key: usize, numbers: &[usize]) -> Request {
        let mut words = self.fill(&format!("{} K", self.way.0), key, 0);
        words.extend(numbers.iter().flat_map(|&number| self.fill(self.way.1, key, number)));
        Request { words, writes: true }
    }

    fn fill(&self, form: &str, key: usize, number: usize) -> Vec<Word> {
        let fill = |part| match part {
            "K" => word(format!("cold:{key}")),
            "N" => word(number),
            "M" => word(format!("{number:08}") + &"x".repeat(self.member_bytes - 8)),
            _ => word(part),
        };
        form.split(' ').map(fill).collect()
    }
}

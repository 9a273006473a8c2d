//! How often each of a shard's keys has been read of late, whether it is in memory or not.
//!
//! When the data is many times the cache, even a key that is worth keeping is mostly evicted before
//! it is read again. So what tells it from the others has to outlast it, and be far smaller than it.
//! This is TinyLFU's sketch: keys share small counters, and a key's count is the least of its own.

use crate::key::Tag;
use crate::mvcc::prefetch::prefetch;

/// After this many, all counts are halved, so that old demand fades. That is about seven reads for
/// each object that memory holds.
const READS_A_WORD: usize = 8;
const MOST: u64 = 15;

/// Each key has three counters of four bits, in one word.
#[derive(Debug)]
pub(crate) struct Demand {
    words: Vec<u64>,
    /// How many reads have been noted since the counts were last halved.
    noted: usize,
}

impl Demand {
    pub(crate) fn new(bytes: usize) -> Self {
        // Written one by one, so that the memory is touched now and not under a lock.
        let words = (0..(bytes / 8).max(1)).map(|_| std::hint::black_box(0)).collect();
        Self { words, noted: 0 }
    }

    /// A key's word, and where in it its counters lie.
    fn locate(&self, tag: Tag) -> (usize, [u64; 3]) {
        let hash = tag.spread();
        let word = ((hash >> 32) * self.words.len() as u64) >> 32;
        (word as usize, [18, 22, 26].map(|from| (hash >> from) & (MOST << 2)))
    }

    pub(crate) fn prefetch(&self, tag: Tag) {
        prefetch(&self.words[self.locate(tag).0]);
    }

    /// A key's count. Sharing can only make it too high.
    pub(crate) fn count(&self, tag: Tag) -> u64 {
        let (word, shifts) = self.locate(tag);
        shifts.iter().fold(MOST, |least, shift| least.min((self.words[word] >> shift) & MOST))
    }

    /// Counts a read.
    pub(crate) fn note(&mut self, tag: Tag) {
        let ((word, shifts), count) = (self.locate(tag), self.count(tag));
        for shift in shifts {
            if count < MOST && (self.words[word] >> shift) & MOST == count {
                self.words[word] += 1 << shift;
            }
        }
        self.noted += 1;
        if self.noted >= self.words.len() * READS_A_WORD {
            self.words.iter_mut().for_each(|word| *word = (*word >> 1) & 0x7777_7777_7777_7777);
            self.noted = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::Key;

    #[test]
    fn it_tells_a_busy_key_from_a_crowd_and_forgets_it_in_time() {
        let tag = |number: u32| Key::public(&number.to_le_bytes()).tag();
        let mut demand = Demand::new(4096);
        (0..100).for_each(|_| demand.note(tag(0)));
        (1..2000).for_each(|number| demand.note(tag(number)));
        assert_eq!(demand.count(tag(0)), MOST);
        assert!((1..2000).all(|number| demand.count(tag(number)) >= 1));
        assert!((1..2000).filter(|number| demand.count(tag(*number)) > 1).count() < 200);

        (2000..30_000).for_each(|number| demand.note(tag(number)));
        assert!(demand.count(tag(0)) <= 2);
    }
}

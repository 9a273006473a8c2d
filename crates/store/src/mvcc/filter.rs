//! Which of a shard's keys may be in the engine and not in memory.
//!
//! About a third of writes make a new key, and each must first learn that it is new. In a store that
//! started empty, whatever is not in memory has been evicted, so a filter of the evictions tells
//! that with one cache miss. A store that started with data would have to read all its keys first,
//! so it asks the engine instead. Its filter is small, and only tells `WATCH` which collections
//! have been evicted.

use abreast_view::prefetch::prefetch;

use crate::key::Tag;

/// A Bloom filter that keeps each key's bits in one word. When overfull it says "maybe" too often,
/// which costs time and nothing else.
#[derive(Debug)]
pub(crate) struct Filter {
    /// Empty until the first key is added.
    words: Vec<u64>,
    size: usize,
    /// The engine was empty at the start, so this covers every key that memory lacks.
    is_complete: bool,
}

impl Filter {
    pub(crate) fn new(bytes: usize, engine_is_empty: bool) -> Self {
        Self { words: Vec::new(), size: (bytes / 8).max(1), is_complete: engine_is_empty }
    }

    fn locate(&self, tag: Tag) -> (usize, u64) {
        let hash = tag.spread();
        let word = ((hash >> 32) * self.size as u64) >> 32;
        let hash = (hash ^ (hash >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (word as usize, (0..4).fold(0, |bits, i| bits | 1 << ((hash >> (40 + 6 * i)) & 63)))
    }

    /// How many words [`provide`](Self::provide) should be given, if it has none yet.
    pub(crate) fn words_wanted(&self) -> Option<usize> {
        self.words.is_empty().then_some(self.size)
    }

    /// Takes zeroed words, which spares [`add`](Self::add) making them under the shard's lock.
    pub(crate) fn provide(&mut self, words: Vec<u64>) {
        if self.words.is_empty() {
            self.words = words;
        }
    }

    pub(crate) fn add(&mut self, tag: Tag) {
        self.words.resize(self.size, 0);
        let (word, bits) = self.locate(tag);
        self.words[word] |= bits;
    }

    /// Adds an evicted header, unless [`may_hold`](Self::may_hold) says yes to everything anyway.
    pub(crate) fn add_header(&mut self, tag: Tag) {
        if self.is_complete {
            self.add(tag);
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, tag: Tag) {
        if self.is_complete {
            self.words.get(self.locate(tag).0).into_iter().for_each(prefetch);
        }
    }

    /// Whether the engine has to be asked for something that memory lacks.
    #[inline]
    pub(crate) fn may_hold(&self, tag: Tag) -> bool {
        !self.is_complete || self.may_have_evicted(tag)
    }

    /// Whether `tag` may have been [added](Self::add) since the start.
    #[inline]
    pub(crate) fn may_have_evicted(&self, tag: Tag) -> bool {
        let (word, bits) = self.locate(tag);
        self.words.get(word).is_some_and(|word| word & bits == bits)
    }
}

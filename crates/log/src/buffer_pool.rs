//! Memory for batches, used over and over.
//!
//! Batches come and go in order, at up to 100 MB a second. Left to the allocator, what they free
//! goes to the growing store, and new ones get pages that have never been touched. A first touch
//! can take many milliseconds, and here it would hold up every write.

use std::collections::VecDeque;

use bytes::BytesMut;

/// How many free blocks are kept once a burst has passed.
const MAX_FREE: usize = 4;

/// Lends out blocks, and has each back when everything that was split from it has been dropped.
#[derive(Debug, Default)]
pub struct BufferPool {
    /// An empty share of each block, oldest first. The last share of a block can reclaim it.
    lent: VecDeque<BytesMut>,
}

impl BufferPool {
    /// The size of a block. What is larger gets memory of its own.
    pub const SIZE: usize = 2 << 20;

    /// Moves `buffer` to another block, unless it has room for `additional` bytes.
    #[inline]
    pub fn make_room(&mut self, buffer: &mut BytesMut, additional: usize) {
        let needed = buffer.len() + additional;
        if needed > buffer.capacity() {
            let mut larger = self.allocate(needed);
            larger.extend_from_slice(buffer);
            *buffer = larger;
        }
    }

    fn allocate(&mut self, size: usize) -> BytesMut {
        if size > Self::SIZE {
            return BytesMut::with_capacity(size);
        }
        if self.is_free(MAX_FREE) {
            self.lent.pop_front();
        }
        let used = self.is_free(0).then(|| self.lent.pop_front()).flatten();
        let mut block = used.unwrap_or_else(|| BytesMut::with_capacity(Self::SIZE));
        self.lent.push_back(block.split_to(0));
        block
    }

    fn is_free(&mut self, index: usize) -> bool {
        self.lent.get_mut(index).is_some_and(|share| share.try_reclaim(Self::SIZE))
    }
}

/// Hands out pieces of blocks, for what has a size that is known beforehand.
#[derive(Debug, Default)]
pub(crate) struct Arena {
    blocks: BufferPool,
    /// What is left of the newest block.
    rest: BytesMut,
}

impl Arena {
    /// An empty buffer with room for `size` bytes.
    pub(crate) fn take(&mut self, size: usize) -> BytesMut {
        // As `rest`, this much would be kept until the next call, which may never come.
        if size > BufferPool::SIZE {
            return BytesMut::with_capacity(size);
        }
        self.blocks.make_room(&mut self.rest, size);
        let rest = self.rest.split_off(size);
        std::mem::replace(&mut self.rest, rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_used_again_only_once_all_of_it_is_free() {
        let (mut blocks, mut buffer) = (BufferPool::default(), BytesMut::new());
        let mut fill = |blocks: &mut BufferPool, byte| {
            blocks.make_room(&mut buffer, BufferPool::SIZE);
            buffer.resize(BufferPool::SIZE, byte);
            buffer.split().freeze()
        };
        let burst: Vec<_> = (0..20).map(|byte| fill(&mut blocks, byte)).collect();
        assert!(burst.iter().zip(0..).all(|(bytes, byte)| bytes[0] == byte));
        assert_eq!(blocks.lent.len(), 20);
        drop(burst);
        (0..20).for_each(|byte| drop(fill(&mut blocks, byte)));
        assert!((2..=MAX_FREE + 1).contains(&blocks.lent.len()));
    }
}

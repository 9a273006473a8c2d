//! Which shards a thread locks often. Each thread sees a fair sample of the traffic, so they mostly
//! agree without sharing anything. A wrong answer costs only time.

use std::cell::RefCell;

use crate::key::SHARDS;

/// Counts are halved after this many uses, so heat that moves is followed within milliseconds.
const HALF_LIFE: u32 = 1024;
/// About one transaction in fifty. Uniform traffic leaves a count below one, on average.
const HOT: u8 = 8;

pub(crate) struct Heat {
    counts: [u8; SHARDS],
    uses: u32,
}

impl Heat {
    #[inline]
    pub(crate) fn with(take: impl FnOnce(&mut Self)) {
        thread_local! {
            static HEAT: RefCell<Heat> = const { RefCell::new(Heat { counts: [0; SHARDS], uses: 0 }) };
        }
        HEAT.with_borrow_mut(take);
    }

    /// Notes a use of a shard, and says whether it is hot.
    #[inline]
    pub(crate) fn note(&mut self, shard: usize) -> bool {
        self.uses += 1;
        if self.uses == HALF_LIFE {
            self.uses = 0;
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        self.counts[shard] = self.counts[shard].saturating_add(1);
        self.counts[shard] >= HOT
    }
}

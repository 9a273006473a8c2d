//! The keys that a transaction declares, and the locks that it takes for them.

use abreast_view::Interrupted;
use smallvec::SmallVec;

use crate::Pace;
use crate::key::{Key, SHARDS};
use crate::memory::{Memory, ShardGuard};
use crate::shard::Shard;

/// After this many attempts a transaction waits for each of its shards in turn, which cannot starve.
const POLITE_ATTEMPTS: usize = 4;
const UNDECLARED: &str = "a transaction touches only the keys that it declared";

/// The keys that a transaction may touch.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    shards: SmallVec<[u16; 12]>,
    everything: bool,
}

impl Scope {
    /// Adds one key.
    #[inline]
    pub fn add(&mut self, key: &[u8]) {
        self.shards.push(Key::new(key).shard() as u16);
    }

    /// Adds every key, and the totals. Such a transaction runs alone.
    pub fn add_everything(&mut self) {
        self.everything = true;
    }

    /// Whether it has every key.
    pub fn is_everything(&self) -> bool {
        self.everything
    }

    pub(crate) fn lock(mut self, memory: &Memory, pace: Pace) -> Result<Locks<'_>, Interrupted> {
        match (self.everything, pace) {
            (false, _) => self.shards.sort_unstable(),
            (true, Pace::Patient) => self.shards = (0..SHARDS as u16).collect(),
            (true, Pace::Quick | Pace::Ahead) => return Err(Interrupted),
        }
        self.shards.dedup();
        let mut locks = Locks(SmallVec::new());
        for &shard in &self.shards {
            // A hot key's lock was last taken on another core. Ask for all such locks at once.
            memory.prefetch_lock(shard.into());
            locks.0.push((shard.into(), None));
        }
        locks.acquire(memory, pace)?;
        if pace == Pace::Patient {
            locks.shards().for_each(ShardGuard::warn_of_slowness);
        }
        Ok(locks)
    }
}

/// A transaction's shards, in order of their index.
pub(crate) struct Locks<'a>(SmallVec<[(usize, Option<ShardGuard<'a>>); 6]>);

impl<'a> Locks<'a> {
    /// Whoever waits with a shard in hand makes others wait too. So the first attempts wait for one
    /// shard with nothing held, and take the rest only if they are free.
    fn acquire(&mut self, memory: &'a Memory, pace: Pace) -> Result<(), Interrupted> {
        let wait_for = |index| memory.write_at(index, pace).map(Some).ok_or(Interrupted);
        for attempt in 1..=POLITE_ATTEMPTS {
            let Some(taken) = self.try_the_rest(memory) else { return Ok(()) };
            self.0.iter_mut().for_each(|(_, shard)| *shard = None);
            if attempt < POLITE_ATTEMPTS {
                self.0[taken].1 = wait_for(self.0[taken].0)?;
            }
        }
        self.0.iter_mut().try_for_each(|(index, shard)| wait_for(*index).map(|held| *shard = held))
    }

    /// Takes the shards that are not held yet, up to the first that somebody else has.
    #[inline]
    fn try_the_rest(&mut self, memory: &'a Memory) -> Option<usize> {
        self.0.iter_mut().position(|(index, shard)| {
            if shard.is_none() {
                *shard = memory.try_write(*index);
            }
            shard.is_none()
        })
    }

    #[inline]
    fn place_of(&self, index: usize) -> usize {
        self.0.binary_search_by_key(&index, |(index, _)| *index).expect(UNDECLARED)
    }

    #[inline]
    pub(crate) fn get(&self, index: usize) -> &Shard {
        self.0[self.place_of(index)].1.as_ref().expect(UNDECLARED)
    }

    pub(crate) fn get_mut(&mut self, index: usize) -> &mut Shard {
        let place = self.place_of(index);
        self.0[place].1.as_mut().expect(UNDECLARED)
    }

    pub(crate) fn shards(&mut self) -> impl Iterator<Item = &mut ShardGuard<'a>> {
        self.0.iter_mut().filter_map(|(_, shard)| shard.as_mut())
    }

    /// Hands over a shard that is still held: any, or only one that somebody is waiting for.
    #[inline]
    pub(crate) fn take_if(&mut self, index: usize, only_wanted: bool) -> Option<ShardGuard<'a>> {
        let place = self.place_of(index);
        self.0[place].1.take_if(|shard| !only_wanted || shard.is_wanted())
    }
}

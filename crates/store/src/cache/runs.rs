//! How much of the store's memory the engine gets for its caches, and the thread that tells it so.
//!
//! The engine holds data in a third of the room that the table needs, and a lookup in its memory takes a third
//! of the time that the page cache would. But a smaller table causes more lookups, and more eviction. So:
//!
//! | the runs | the engine gets |
//! | --- | --- |
//! | fit in its share | what they take |
//! | do not, and the page cache has them | less and less as they grow, since the table makes better use of it |
//! | do not, and lookups queue for the disk | more, until few do |
//!
//! The table has whatever the engine does not take, and unsaved data can take all of it back.
//! journal/decisions/run-cache.md has the measurements.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use abreast_engine::Engine;

use crate::cache::admission::Need;
use crate::cache::evict::least_room;
use crate::{Error, Shared};

const POLL: Duration = Duration::from_millis(100);
/// Between two steps of loading, the disk is left to others for this long.
const LOADING_PAUSE: Duration = Duration::from_millis(10);
/// Of what the engine's indexes leave.
const SHARE: f64 = 0.7;
/// Runs of this many times that share still get all of it, and those of that many get none.
const FADING: [f64; 2] = [1.25, 1.75];
/// The engine's claim falls while a smaller part of the lookups queue for the disk, and rises while a larger does.
/// Reads that the disk keeps up with do not count, since the claim costs more CPU than it saves.
const DISK_SHARES: [f64; 2] = [0.005, 0.02];
/// The claim leaves the table this much. A smaller one is mostly its shards' fixed costs, and holds writers back.
const UNCLAIMED_BYTES: u64 = 128 << 20;
/// Those shares are taken of at least this many lookups.
const LEAST_LOOKUPS: u64 = 1000;
/// The claim goes from end to end in about so many polls.
const RISING_POLLS: f64 = 50.0;
const FALLING_POLLS: f64 = 300.0;

/// What the split rests on. Sizes are in bytes.
#[derive(Clone, Copy, Default)]
struct Reading {
    /// For the table and the engine's caches together.
    available: u64,
    /// What the table needs in order to work well.
    least_table: u64,
    /// What it needs at present, if it has more that is unsaved than its room.
    short_table: Option<u64>,
    /// What the engine may take because of reads of the disk.
    claimable: u64,
    runs: u64,
    /// Since the start: all, and those that have queued for the disk.
    lookups: [u64; 2],
}

#[derive(Default)]
struct Split {
    /// The part of its share that the engine gets whatever the runs' size.
    claim: f64,
    /// That in bytes. Only it may go to answers, which spare the disk and not the CPU.
    claimed: u64,
    /// The lookups when the claim was last judged.
    judged: [u64; 2],
    /// What unsaved data has lately needed. It fades as the claim does.
    for_unsaved: u64,
}

impl Split {
    /// What the engine may have until the next poll.
    fn poll(&mut self, reading: Reading) -> u64 {
        let Reading { available, least_table, claimable, short_table, runs, lookups } = reading;
        let faded = self.for_unsaved.saturating_sub((available as f64 / FALLING_POLLS) as u64);
        self.for_unsaved = short_table.unwrap_or(faded);
        let whole_share = (available as f64 * SHARE).max(1.0);
        let share = whole_share.min(available.saturating_sub(least_table) as f64);
        let by_size =
            ((FADING[1] - runs as f64 / whole_share) / (FADING[1] - FADING[0])).clamp(0.0, 1.0);

        let [all, from_disk] = [0, 1].map(|kind| lookups[kind] - self.judged[kind]);
        if all >= LEAST_LOOKUPS {
            self.judged = lookups;
            match from_disk as f64 / all as f64 {
                it if it < DISK_SHARES[0] => {
                    self.claim = (self.claim - 1.0 / FALLING_POLLS).max(0.0)
                }
                it if it > DISK_SHARES[1] => {
                    self.claim = (self.claim.max(by_size) + 1.0 / RISING_POLLS).min(1.0);
                }
                _ => {}
            }
        }
        self.claimed = claimable.min((share * self.claim) as u64);
        self.claimed.max((share * by_size) as u64).min(available.saturating_sub(self.for_unsaved))
    }
}

fn read(store: &Shared, engine: &dyn Engine) -> Reading {
    let stats = engine.stats();
    // Eviction races with room for fewer checkpoints. Each shard also has three chunks that are partly empty.
    let to_work = 4 * store.checkpoint_bytes() + 3 * store.options.chunk_bytes();
    Reading {
        available: store.budget.saturating_sub(stats.memory_bytes + store.withheld.load(Relaxed)),
        least_table: to_work.max(least_room(store.budget)),
        claimable: store.budget.saturating_sub(UNCLAIMED_BYTES),
        short_table: store.is_short_of_memory().then(|| store.memory.bytes() + store.most_excess()),
        // Their indexes and filters are in memory already.
        runs: stats.disk_bytes.saturating_sub(stats.memory_bytes),
        lookups: [store.fills.total(), stats.queued_reads],
    }
}

/// Works until the store closes.
pub(crate) fn run(store: &Shared, engine: &dyn Engine) -> Result<(), Error> {
    let mut split = Split::default();
    loop {
        let (allowed, polled) = (split.poll(read(store, engine)), Instant::now());
        engine.limit_answer_cache(split.claimed);
        // Loading must not outrun eviction.
        while engine.fit_cache(allowed, store.has_room_for(0, Need::Slight))
            && polled.elapsed() < POLL
        {
            store.pause(LOADING_PAUSE)?;
        }
        store.pause(POLL.saturating_sub(polled.elapsed()).max(LOADING_PAUSE))?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Reading = Reading {
        available: 10_000,
        least_table: 2500,
        claimable: 10_000,
        short_table: None,
        runs: 0,
        lookups: [0; 2],
    };

    /// The allowance after each spell, of so many polls in which so many of 1,000 lookups need the disk.
    fn allowances<const N: usize>(runs: u64, spells: [(u32, u64); N]) -> [u64; N] {
        let (mut split, mut reading) = (Split::default(), Reading { runs, ..USUAL });
        spells.map(|(polls, from_disk)| {
            let poll = |_| {
                reading.lookups = [reading.lookups[0] + 1000, reading.lookups[1] + from_disk];
                split.poll(reading)
            };
            (0..polls).map(poll).fold(0, |_, last| last).div_ceil(100)
        })
    }

    #[test]
    fn runs_that_the_page_cache_has_get_memory_only_while_they_about_fit() {
        let hundreds =
            [0, 7000, 8750, 10_500, 12_250, 100_000].map(|runs| allowances(runs, [(1000, 0)])[0]);
        assert_eq!(hundreds, [70, 70, 70, 35, 0, 0]);
    }

    #[test]
    fn runs_that_give_way_to_the_least_table_keep_the_rest() {
        assert_eq!(Split::default().poll(Reading { least_table: 5000, runs: 8750, ..USUAL }), 5000);
    }

    #[test]
    fn reads_of_the_disk_win_the_engine_its_share_for_as_long_as_it_needs_it() {
        assert_eq!(
            allowances(100_000, [(100, 10), (60, 300), (1000, 10), (310, 1)]),
            [0, 70, 70, 0]
        );
    }

    #[test]
    fn a_small_node_keeps_its_table_even_if_every_lookup_needs_the_disk() {
        let (mut split, small) =
            (Split::default(), Reading { claimable: 0, runs: 100_000, ..USUAL });
        assert!(
            (1..100).all(|poll| split.poll(Reading { lookups: [poll * 1000; 2], ..small }) == 0)
        );
    }

    #[test]
    fn unsaved_data_takes_memory_at_once_and_gives_it_back_slowly() {
        let mut split = Split::default();
        assert_eq!(split.poll(Reading { short_table: Some(9000), ..USUAL }), 1000);
        assert!(split.poll(USUAL) < 1100);
        assert_eq!((0..300).map(|_| split.poll(USUAL)).max(), Some(7000));
        assert_eq!(split.poll(Reading { least_table: 6000, ..USUAL }), 4000);
    }
}

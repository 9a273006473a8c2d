//! One shard's eviction, a visit at a time, with no threads and no engine.

use abreast_view::HashSecret;
use rand::prelude::*;

use super::*;
use crate::cache::admission::Doorkeeper;
use crate::cache::density::Densities;
use crate::key::Key;
use crate::mvcc::filter::Filter;

/// Of each family. One family fits in the room, and two do not.
const KEYS: u32 = 20_000;
const ROOM: usize = 4 << 20;
const FAMILIES: [&str; 3] = ["post", "audit", "draft"];

struct Scene<'a> {
    shard: Shard,
    appraiser: Appraiser<'a>,
    doorkeeper: Doorkeeper,
    spares: Spares,
    visits: usize,
    rng: SmallRng,
}

impl<'a> Scene<'a> {
    fn new(densities: &'a Densities, spares: Spares) -> Self {
        Self {
            shard: Shard::new(Position::ZERO, Filter::new(1024, false), 4096),
            appraiser: Appraiser::new(densities),
            doorkeeper: Doorkeeper::new(0),
            spares,
            visits: 0,
            rng: SmallRng::seed_from_u64(1),
        }
    }

    fn visit(&mut self) {
        let numbers = chunks_to_evict(&self.shard, self.visits);
        let Shard { headers, on_disk, evicted_newest, checkpointed, .. } = &mut self.shard;
        let (appraiser, doorkeeper, spares) = (&mut self.appraiser, &self.doorkeeper, self.spares);
        let mut judge =
            HeaderJudge { appraiser, doorkeeper, on_disk, evicted_newest, spares, evicted: 0 };
        headers.clean(&HashSecret::PUBLIC, &numbers, *checkpointed, Some(&mut judge));
        self.appraiser.adjust(ROOM as u64);
        self.visits += 1;
    }

    /// Writes every family alike, and reads one of them half as often as it is written. Returns the
    /// share of the later reads that hit.
    fn run(&mut self, read: &str) -> f64 {
        let (steps, mut hits) = (20 * KEYS, 0);
        for step in 0..steps {
            let position = self.shard.checkpointed.next();
            for family in FAMILIES {
                let key = format!("{family}:{}", self.rng.random_range(0..KEYS));
                let (key, version) = (Key::public(key.as_bytes()), (position, Some(&[0; 80][..])));
                self.shard.headers.insert(key, version, (position, position));
            }
            self.shard.checkpointed = position;
            if step % 2 == 0 {
                let key = format!("{read}:{}", self.rng.random_range(0..KEYS));
                let is_hit =
                    self.shard.headers.get(Key::public(key.as_bytes()), position).is_some();
                hits += u32::from(is_hit && step >= steps / 2);
            }
            while self.shard.bytes() > ROOM {
                self.visit();
            }
        }
        f64::from(hits) / f64::from(steps / 4)
    }
}

#[test]
fn memory_goes_to_the_family_that_is_read_and_follows_when_that_changes() {
    let densities = [Densities::new(), Densities::new()];
    let by_reads_alone = Scene::new(&densities[0], Spares::Proven).run("post");
    assert!(by_reads_alone < 0.55, "{by_reads_alone}");
    let mut scene = Scene::new(&densities[1], Spares::Promising);
    for family in ["post", "audit"] {
        let hits = scene.run(family);
        assert!(hits > 0.65, "{hits} of {family}, against {by_reads_alone}");
    }
}

#[test]
fn what_was_promising_goes_when_nothing_else_can() {
    let densities = Densities::new();
    let mut scene = Scene::new(&densities, Spares::Promising);
    scene.run("post");
    (0..16 * VISITS_A_LAP).for_each(|_| scene.visit());
    assert!(scene.shard.bytes() < ROOM / 4, "{}", scene.shard.bytes());
}

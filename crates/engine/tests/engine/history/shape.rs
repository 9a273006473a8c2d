//! The data of one history. Its seed chooses how many keys and fields there are, and how they collide.

use super::plain::PlainMap;
use crate::*;

pub(super) fn pick<T: Copy>(choices: &[T], rng: &mut StdRng) -> T {
    *choices.choose(rng).unwrap()
}

pub(super) fn any_tuning(rng: &mut StdRng) -> Tuning {
    Tuning {
        extent_bytes: pick(&[1, 1, 3, 32], rng) * BLOCK as u64,
        block_bytes: pick(&[32, 200, 1024, 3000], rng),
        large_value_bytes: pick(&[80, 1000, 16 << 10], rng),
        training_bytes: pick(&[2000, 2000, 20_000, 512 << 10], rng),
        scan_blocks: pick(&[0, 1, 4, 64], rng),
        shrink_delay: pick(&[Duration::ZERO, Duration::MAX], rng),
        ..TINY
    }
}

pub(super) struct Shape {
    pub(super) hasher: Hasher,
    /// A new one calls for a new dictionary.
    pub(super) vocabulary: u64,
    keys: u64,
    fields: u64,
    /// What many fields start with. The index keeps 24 bytes of a field.
    prefix: Vec<u8>,
    /// One value in this many is large.
    large_values: u32,
    /// Some checkpoints overwrite a few mebibytes, whose merges are long enough to be preempted.
    has_bulk: bool,
}

impl Shape {
    /// The keys lie in one or two partitions, so that each is deep, or else in all of them. With some
    /// masks there are so few hashes that most keys share theirs.
    pub(super) fn new(rng: &mut StdRng) -> Self {
        let masks = [1 << 63 | 0x3f, 0x3ff << 50, u64::MAX >> 5, u64::MAX >> 4, u64::MAX];
        let (mask, flip) = (pick(&masks, rng), pick(&[0, 0, u64::MAX], rng));
        let hash = move |key: &[u8]| (xxh3_64(key) & mask ^ flip).min(ALL_HASHES.end - 1);
        Self {
            hasher: pausable(Arc::new(hash)),
            vocabulary: 0,
            keys: pick(&[4, 30, 400, 5000], rng),
            fields: pick(&[8, 200, 5000], rng),
            prefix: vec![b'p'; pick(&[0, 22, 23, 24, 60], rng)],
            large_values: pick(&[150, 1500, u32::MAX], rng),
            has_bulk: mask != u64::MAX && rng.random_bool(0.5),
        }
    }

    pub(super) fn key(&self, rng: &mut StdRng) -> OwnedKey {
        let number = rng.random_range(0..self.keys).min(rng.random_range(0..self.keys));
        let width = [1, 4, 30, 1, 4, 30, 300][number as usize % 7];
        let bytes = if number == 3 { Vec::new() } else { format!("{number:0width$}").into_bytes() };
        ((self.hasher)(&bytes), bytes)
    }

    fn field(&self, rng: &mut StdRng) -> Vec<u8> {
        let number = rng.random_range(0..self.fields);
        match number % 11 {
            0 => vec![0; 1 + number as usize / 11 % 40],
            1 => vec![0xff; 1 + number as usize / 11 % 40],
            2 if number % 5 == 0 => format!("{number:01500}").into_bytes(),
            2..7 => [&self.prefix, number.to_string().as_bytes()].concat(),
            _ => (number as u16).to_be_bytes().into(),
        }
    }

    /// Large ones lie around the thresholds of the codec and of the readers.
    fn value(&self, rng: &mut StdRng) -> Vec<u8> {
        let len = match rng.random_ratio(1, self.large_values) {
            true => pick(&[999, 1000, 2048, 2049, 16_383, 16_384, 140_000, 300_000], rng),
            false => rng.random_range(0..90),
        };
        let is_noise = rng.random_bool(if len < 90 { 0.05 } else { 0.7 });
        if is_noise { noise(len, rng) } else { prose(self.vocabulary, len, rng) }
    }

    fn change(&self, key: OwnedKey, most_members: usize, rng: &mut StdRng) -> Change {
        let count = pick(&[0, 0, 1, 2, 10, 100], rng).min(most_members);
        let mut fields: BTreeSet<_> = (0..count).map(|_| self.field(rng)).collect();
        fields.extend(rng.random_bool(0.6).then(Vec::new));
        let deletions = pick(&[0.0, 0.0, 0.3, 0.95], rng);
        let object = |field| (field, (!rng.random_bool(deletions)).then(|| self.value(rng)));
        let objects = fields.into_iter().map(object).collect();
        Change { key, clears: rng.random_ratio(1, 12), objects }
    }

    fn bulk(&self, rng: &mut StdRng) -> Vec<Change> {
        let change = |number: u16| {
            let key = ((self.hasher)(&number.to_be_bytes()), number.to_be_bytes().into());
            Change { key, clears: false, objects: vec![(Vec::new(), Some(noise(3000, rng)))] }
        };
        in_order((0..2000).map(change))
    }

    pub(super) fn changes(&self, rng: &mut StdRng) -> Vec<Change> {
        if self.has_bulk && rng.random_ratio(1, 40) {
            return self.bulk(rng);
        }
        let count = pick(&[0, 1, 2, 5, 5, 20, 60, 600], rng);
        let keys: BTreeSet<_> = (0..count).map(|_| self.key(rng)).collect();
        let most_members = if keys.len() > 60 { 2 } else { usize::MAX };
        in_order(keys.into_iter().map(|key| self.change(key, most_members, rng)))
    }

    /// Half are at or next to a field that `map` has.
    pub(super) fn lookup(&self, map: &PlainMap, rng: &mut StdRng) -> Lookup {
        let key = self.key(rng);
        let mut field = match rng.random_range(0..4) {
            0 => Vec::new(),
            1 => self.field(rng),
            _ => map.any_field_of(borrowed(&key), rng).unwrap_or_default(),
        };
        match rng.random_range(0..8) {
            0 => drop(field.pop()),
            1 => field.push(0),
            _ => {}
        }
        let target = match rng.random_bool(0.6) {
            true => Target::Object(field.into()),
            false => Target::Members {
                from: rng.random_bool(0.8).then(|| field.into()),
                direction: pick(&[Direction::Forward, Direction::Backward], rng),
                limit: pick(&[1, 2, 30, 256], rng),
            },
        };
        let most_bytes = pick(&[0, 50, 2048, 20_000, usize::MAX, usize::MAX, usize::MAX], rng);
        Lookup::new(borrowed(&key), target).at_most(most_bytes)
    }
}

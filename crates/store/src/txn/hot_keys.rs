//! Which keys are written most, for operators. Nothing in the store acts on it.

use std::collections::HashMap;

use abreast_log::{Position, Record};
use abreast_view::is_reserved;
use parking_lot::Mutex;

/// One record in this many is counted. It is prime, so as not to fall in step with a client.
const SAMPLE_EVERY: u64 = 251;
/// Counts are halved after this many samples, which bounds the table and lets old heat fade.
const HALF_LIFE: u32 = 1024;
const KEYS_A_RECORD: usize = 8;
const KEY_BYTES: usize = 128;

#[derive(Default)]
pub(crate) struct HotKeys(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    keys: HashMap<Vec<u8>, u32>,
    records: u32,
}

impl HotKeys {
    #[inline]
    pub(crate) fn sample(&self, position: Position, record: Record<'_>) {
        if position.0.is_multiple_of(SAMPLE_EVERY)
            && let Some(mut counts) = self.0.try_lock()
        {
            counts.add(record);
        }
    }

    /// The hottest keys, each with the share of recent records that wrote it.
    pub(crate) fn top(&self, count: usize) -> Vec<(String, f64)> {
        let counts = self.0.lock();
        let mut top: Vec<_> = counts.keys.iter().filter(|(_, seen)| **seen > 1).collect();
        top.sort_unstable_by(|a, b| b.1.cmp(a.1).then(a.0.cmp(b.0)));
        let share = |seen: u32| f64::from(seen) / f64::from(counts.records);
        let named = |(key, seen): (&Vec<u8>, &u32)| (key.escape_ascii().to_string(), share(*seen));
        top.into_iter().take(count).map(named).collect()
    }
}

impl Counts {
    #[cold]
    fn add(&mut self, record: Record<'_>) {
        let keys = record.writes().take(64).filter_map(|write| write.key());
        let mut keys: Vec<_> = keys.filter(|key| !is_reserved(key)).collect();
        keys.dedup();
        for key in keys.into_iter().take(KEYS_A_RECORD) {
            *self.keys.entry(key[..key.len().min(KEY_BYTES)].to_vec()).or_default() += 1;
        }
        self.records += 1;
        if self.records == 2 * HALF_LIFE {
            self.records /= 2;
            self.keys.retain(|_, seen| {
                *seen /= 2;
                *seen > 0
            });
        }
    }
}

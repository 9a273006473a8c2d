//! Histograms of durations, with four buckets for each doubling. A quantile is therefore at most a
//! quarter too high. Every power of two microseconds is a bucket's upper bound.

use std::time::Duration;

/// The width of the narrowest buckets.
const UNIT_NANOS: u64 = 250;
/// The last one ends at 2^26 µs, about a minute, and also holds all that is longer.
pub(super) const BUCKETS: usize = 108;

#[inline]
pub(super) fn bucket_of(nanos: u64) -> usize {
    let units = nanos.saturating_sub(1) / UNIT_NANOS;
    let shift = (units | 4).ilog2() - 2;
    (4 * shift as usize + (units >> shift) as usize).min(BUCKETS - 1)
}

fn upper_bound(bucket: usize) -> Duration {
    let shift = (bucket / 4).saturating_sub(1);
    Duration::from_nanos(((bucket - 4 * shift + 1) as u64 * UNIT_NANOS) << shift)
}

/// How long some requests took.
#[derive(Clone, Debug)]
pub struct Durations {
    /// The sum of them all.
    pub total: Duration,
    pub(super) counts: [u64; BUCKETS],
}

impl Default for Durations {
    fn default() -> Self {
        Self { total: Duration::ZERO, counts: [0; BUCKETS] }
    }
}

impl Durations {
    /// How many there were.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// A time within which this `share` of them ended. None if there were none.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let wanted = ((self.count() as f64 * share).ceil() as u64).max(1);
        self.cumulative().find(|(_, count)| *count >= wanted).map(|(bound, _)| bound)
    }

    /// 1 µs, 2 µs, 4 µs and so on, each with the number that took no longer.
    pub fn by_powers_of_two(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.cumulative().skip(3).step_by(4)
    }

    /// Those that have been added since the `earlier` copy was taken.
    pub fn since(&self, earlier: &Self) -> Self {
        let counts = std::array::from_fn(|bucket| self.counts[bucket] - earlier.counts[bucket]);
        Self { total: self.total - earlier.total, counts }
    }

    fn cumulative(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.counts.iter().enumerate().scan(0, |sum, (bucket, count)| {
            *sum += count;
            Some((upper_bound(bucket), *sum))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bucket_ends_where_the_next_begins() {
        for bucket in 0..BUCKETS - 1 {
            let bound = upper_bound(bucket).as_nanos() as u64;
            assert_eq!((bucket_of(bound), bucket_of(bound + 1)), (bucket, bucket + 1));
        }
        assert_eq!((bucket_of(0), bucket_of(u64::MAX)), (0, BUCKETS - 1));
        let none = Durations::default();
        let bounds = none.by_powers_of_two().map(|(bound, _)| bound);
        assert!(bounds.eq((0..=26).map(|power| Duration::from_micros(1 << power))));
    }

    #[test]
    fn a_quantile_is_at_most_a_quarter_too_high() {
        let mut durations = Durations::default();
        assert_eq!(durations.quantile(0.5), None);
        (1..=1000).for_each(|micros| durations.counts[bucket_of(micros * 1000)] += 1);
        for (share, exact) in [(0.001, 1), (0.5, 500), (0.99, 990), (1.0, 1000)] {
            let found = durations.quantile(share).unwrap().as_micros();
            assert!((exact..=exact + exact / 4).contains(&found), "{found} for {exact}");
        }
    }
}

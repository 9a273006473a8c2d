//! When requests fall due.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use super::clock::{Nanos, SECOND};

/// Bursts take this part of each second.
pub(super) const BURST_LENGTH: f64 = 0.1;

/// A Poisson process, which takes no notice of how the server is doing.
pub(super) struct Arrivals {
    rng: SmallRng,
    /// Arrivals a second, on average.
    rate: f64,
    /// How many times `rate` arrive during a burst. At least 1, and below `1 / BURST_LENGTH`.
    burst: f64,
    /// When the next would be due if there were no bursts, in seconds.
    steady: f64,
    due: Nanos,
}

impl Arrivals {
    pub(super) fn new(rate: f64, burst: f64, seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        let mut arrivals = Self { rng, rate, burst, steady: 0.0, due: 0 };
        arrivals.advance();
        arrivals
    }

    /// When the next request is due.
    pub(super) fn due(&self) -> Nanos {
        self.due
    }

    pub(super) fn advance(&mut self) {
        self.steady += self.rng.sample::<f64, _>(Exp1) / self.rate;
        // Squeeze the start of each second into the burst, and stretch the rest to fill it up.
        let second = self.steady as u64;
        let (part, squeezed) = (self.steady - second as f64, self.burst * BURST_LENGTH);
        let part = if part < squeezed {
            part / self.burst
        } else {
            BURST_LENGTH + (part - squeezed) * (1.0 - BURST_LENGTH) / (1.0 - squeezed)
        };
        self.due = second * SECOND + (part * SECOND as f64) as Nanos;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ten_seconds(burst: f64) -> Vec<Nanos> {
        let mut arrivals = Arrivals::new(10_000.0, burst, 1);
        let next = || {
            arrivals.advance();
            arrivals.due()
        };
        std::iter::repeat_with(next).take_while(|&due| due < 10 * SECOND).collect()
    }

    #[test]
    fn gaps_are_exponential() {
        let times = ten_seconds(1.0);
        assert!(times.len().abs_diff(100_000) < 1500);
        let above_mean = times.windows(2).filter(|pair| pair[1] - pair[0] > 100_000).count();
        assert!(above_mean.abs_diff(36_788) < 1000, "1/e of them are longer than the mean");
    }

    #[test]
    fn bursts_keep_the_average() {
        let times = ten_seconds(4.0);
        assert!(times.is_sorted() && times.len().abs_diff(100_000) < 1500);
        let in_bursts = times.iter().filter(|&due| due % SECOND < SECOND / 10).count();
        assert!(in_bursts.abs_diff(40_000) < 1000);
    }
}

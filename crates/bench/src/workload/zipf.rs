//! Zipf's distribution with exponent 0.75, by rejection sampling.
//!
//! A general sampler takes three calls of `pow` a try. With this exponent, multiplications do.

use rand::Rng;
use rand::distr::Distribution;

/// Draws ranks from 1 up.
#[derive(Clone, Copy)]
pub(super) struct Zipf {
    count: u32,
    /// The area under the envelope, which is 1 up to x = 1, and x^-0.75 from there to `count`.
    area: f64,
}

impl Zipf {
    pub(super) fn new(count: u32) -> Self {
        Self { count, area: 4.0 * f64::from(count).powf(0.25) - 3.0 }
    }
}

impl Distribution<u32> for Zipf {
    fn sample<R: Rng + ?Sized>(&self, rng: &mut R) -> u32 {
        loop {
            let (area, chance) = (rng.random::<f64>() * self.area, rng.random::<f64>());
            if area <= 1.0 {
                return 1;
            }
            let x = ((area + 3.0) / 4.0).powi(4);
            let rank = (x as u32 + 1).min(self.count);
            // It is accepted with probability (x / rank)^0.75.
            if chance.powi(4) * f64::from(rank).powi(3) < x.powi(3) {
                return rank;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn each_rank_comes_as_often_as_its_weight_says() {
        const DRAWS: usize = 1_000_000;
        for count in [1, 2, 50] {
            let mut drawn = vec![0.0; count as usize];
            let ranks = SmallRng::seed_from_u64(1).sample_iter(Zipf::new(count));
            ranks.take(DRAWS).for_each(|rank| drawn[rank as usize - 1] += 1.0);
            let weights = (1..=count).map(|rank| f64::from(rank).powf(-0.75));
            let total: f64 = weights.clone().sum();
            for (drawn, weight) in drawn.into_iter().zip(weights) {
                let expected: f64 = DRAWS as f64 * weight / total;
                assert!(
                    f64::abs(drawn - expected) < 4.0 * expected.sqrt(),
                    "{drawn} for {expected}"
                );
            }
        }
    }
}

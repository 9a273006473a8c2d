//! What `abreast status` tells an operator about wrong clocks.

use super::{MAX_SKEW, MILLISECOND, TOLERANCE};

/// Takes the skew in milliseconds of each member that is in touch with others.
pub(crate) fn troubles(skews: &[(&str, i64)]) -> Vec<String> {
    let max_ms = MAX_SKEW / MILLISECOND;
    let behind = skews.iter().filter(|(_, skew)| *skew < -max_ms).count();
    let lead = (behind >= 2 && behind > skews.len() / 2).then(|| {
        "the cluster's clock is ahead of most nodes' clocks, so deadlines given as times of day \
         are refused: if the nodes' clocks are right, run `abreast reset-clock`"
            .to_owned()
    });
    let skewed = skews.iter().filter(|(_, skew)| skew.abs() > max_ms).map(|(name, skew)| {
        let (seconds, side) = (skew.abs() / 1000, if *skew > 0 { "ahead of" } else { "behind" });
        format!("the clock of {name} is {seconds} s {side} the cluster's: check every node's clock")
    });
    let tie = match *skews {
        [(a, skew_a), (b, skew_b)] if (skew_a - skew_b).abs() > TOLERANCE / MILLISECOND => {
            Some(format!(
                "the clocks of {a} and {b} are {} ms apart, and no third node can outvote either, \
                 so deadlines may be refused: set the wrong one right",
                (skew_a - skew_b).abs()
            ))
        }
        _ => None,
    };
    lead.into_iter().chain(skewed).chain(tie).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_skew_is_a_trouble_only_while_nobody_can_outvote_it() {
        assert!(troubles(&[("a", 0), ("b", 100)]).is_empty());
        assert!(troubles(&[("a", 0), ("b", 800), ("c", 0)]).is_empty());
        let [trouble] = &troubles(&[("a", 0), ("b", 800)])[..] else { panic!("one trouble") };
        assert!(trouble.starts_with("the clocks of a and b are 800 ms apart"), "{trouble}");
    }
}

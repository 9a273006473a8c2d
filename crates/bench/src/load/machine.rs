//! How the generator's machine spends its cores' time. On a virtual machine, a run says little without it.

use serde::Serialize;

/// The kernel's counts of clock ticks, over all cores.
#[derive(Clone, Copy)]
pub(super) struct Ticks {
    all: u64,
    idle: u64,
    stolen: u64,
}

/// Shares of all the cores' time, from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct CoreTime {
    pub(super) idle: f64,
    /// In which the host ran something else, though the core had work.
    pub(super) stolen: f64,
}

impl Ticks {
    /// None if the kernel does not tell.
    pub(super) fn now() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(stat: &str) -> Option<Self> {
        // The columns after these eight are counted in the first two as well.
        let columns = stat.strip_prefix("cpu ")?.split_whitespace().take(8);
        let ticks: Vec<u64> = columns.map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [_, _, _, idle, waiting_for_disk, _, _, stolen] = ticks[..] else { return None };
        Some(Self { all: ticks.iter().sum(), idle: idle + waiting_for_disk, stolen })
    }

    pub(super) fn since(self, before: Self) -> CoreTime {
        let all = self.all.saturating_sub(before.all).max(1) as f64;
        let share = |now: u64, then| now.saturating_sub(then) as f64 / all;
        CoreTime { idle: share(self.idle, before.idle), stolen: share(self.stolen, before.stolen) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_of_the_time_between_two_readings() {
        let before = Ticks::parse("cpu  100 0 50 800 10 0 0 40 7 0\ncpu0 1 2 3\n").unwrap();
        let after = Ticks::parse("cpu  130 0 60 815 20 0 0 75 37 0\ncpu0 1 2 3\n").unwrap();
        assert_eq!(after.since(before), CoreTime { idle: 0.25, stolen: 0.35 });
        assert!(Ticks::now().is_some());
    }
}

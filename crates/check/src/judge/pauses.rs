//! What faults cost in time. These figures are reported, never judged.

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{History, MILLISECOND, Micros, Operation, Outcome};

/// How far on either side of a failover a backup's reads are looked at.
const MARGIN: Micros = 500 * MILLISECOND;

/// A shorter gap in writes is listed only if it is a failover.
const STALL: Micros = 500 * MILLISECOND;

/// Writes moved from one node to another.
struct Failover {
    from: usize,
    to: usize,
    /// The old primary's last acknowledgement.
    start: Micros,
    gap: Micros,
    /// Reads refused meanwhile by other nodes, which had been serving just before.
    reads_refused: usize,
}

pub(super) struct Pauses {
    failovers: Vec<Failover>,
    /// When, and for how long, writes stopped and then resumed on the same node.
    stalls: Vec<(Micros, Micros)>,
    /// For each kind of fault, each episode's longest gap between acknowledged writes and the
    /// reads refused in its first failover.
    by_fault: BTreeMap<String, Vec<(Micros, usize)>>,
}

impl Pauses {
    pub(super) fn measure(history: &History) -> Self {
        let mut by_time: Vec<_> = history.operations.iter().collect();
        by_time.sort_by_key(|op| op.done);
        // A late reply from an old primary says nothing of whether writes have resumed.
        let mut highest = None;
        let mut records = by_time.clone();
        records.retain(|op| {
            op.is_record() && op.position() > highest && {
                highest = op.position();
                true
            }
        });
        let changes = records.windows(2).filter(|pair| pair[0].node != pair[1].node);
        let failovers: Vec<_> = changes.map(|pair| failover(pair[0], pair[1], &by_time)).collect();
        let stays = records.windows(2).filter(|pair| pair[0].node == pair[1].node);
        let gaps = stays.map(|pair| (pair[0].done, pair[1].done - pair[0].done));
        let stalls = gaps.filter(|&(_, gap)| gap > STALL).collect();

        let mut by_fault = BTreeMap::<_, Vec<_>>::new();
        for episode in &history.episodes {
            let during = |time| (episode.start..episode.end).contains(&time);
            let gaps = records.windows(2).filter(|pair| during(pair[1].done));
            let longest = gaps.map(|pair| pair[1].done - pair[0].done).max();
            let first = failovers.iter().find(|failover| during(failover.start + failover.gap));
            by_fault.entry(episode.fault.clone()).or_default().push((
                longest.unwrap_or(episode.end - episode.start),
                first.map_or(0, |failover| failover.reads_refused),
            ));
        }
        Self { failovers, stalls, by_fault }
    }

    pub(super) fn failovers(&self) -> usize {
        self.failovers.len()
    }
}

fn failover(last: &Operation, first: &Operation, by_time: &[&Operation]) -> Failover {
    let between = |start, end| {
        let index = |time| by_time.partition_point(|op| op.done < time);
        by_time[index(start)..index(end)].iter().filter(|op| !op.is_write())
    };
    let mut serving = BTreeMap::new();
    for read in between(last.done.saturating_sub(MARGIN), last.done) {
        *serving.entry(read.node).or_insert(true) &= !is_refused_as_stale(read);
    }
    let reads_refused = between(last.done, first.done + MARGIN)
        .filter(|op| op.node != last.node && serving.get(&op.node) == Some(&true))
        .filter(|op| is_refused_as_stale(op))
        .count();
    let gap = first.done - last.done;
    Failover { from: last.node, to: first.node, start: last.done, gap, reads_refused }
}

fn is_refused_as_stale(read: &Operation) -> bool {
    matches!(&read.outcome, Outcome::Refused(code) if code == "MASTERDOWN" || code == "LOADING")
}

impl fmt::Display for Pauses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Failover { from, to, start, gap, reads_refused } in &self.failovers {
            let (start, gap) = (*start as f64 / 1e6, gap / MILLISECOND);
            write!(f, "failover at {start:.3} s, node {from} to {to}: ")?;
            writeln!(f, "gap {gap} ms, {reads_refused} reads refused by the others")?;
        }
        for (start, gap) in &self.stalls {
            writeln!(f, "stall at {:.3} s: gap {} ms", *start as f64 / 1e6, gap / MILLISECOND)?;
        }
        let all = self.failovers.iter().map(|failover| (failover.gap, failover.reads_refused));
        let all = ("all failovers".to_owned(), all.collect::<Vec<_>>());
        writeln!(
            f,
            "gap in writes, ms         count   least  median     p90   worst  reads refused"
        )?;
        for (name, rows) in self.by_fault.iter().chain([(&all.0, &all.1)]) {
            let mut gaps: Vec<_> = rows.iter().map(|row| row.0 / MILLISECOND).collect();
            gaps.sort_unstable();
            write!(f, "{name:<24}{:>7}", gaps.len())?;
            for percent in [0, 50, 90, 100] {
                let rank = (gaps.len() * percent).div_ceil(100).saturating_sub(1);
                write!(f, "{:>8}", gaps.get(rank).unwrap_or(&0))?;
            }
            writeln!(f, "{:>15}", rows.iter().map(|row| row.1).sum::<usize>())?;
        }
        Ok(())
    }
}

//! The checks that need only times and positions. They suffice for everything about recency,
//! because `state` shows that each position means one state.

use std::collections::HashMap;

use super::{Promise, Violation};
use crate::command::trail_entry;
use crate::history::{MILLISECOND, Micros, Operation, Outcome};

const FRESHNESS: Micros = 2000 * MILLISECOND;

/// For any moment, which of some operations had reported the highest position by then.
struct HighWater<'a>(Vec<&'a Operation>);

impl<'a> HighWater<'a> {
    /// `answered` is sorted by `done`.
    fn of(answered: &[&'a Operation], counts: impl Fn(&Operation) -> bool) -> Self {
        let mut rising: Vec<&Operation> = Vec::new();
        for &operation in answered.iter().filter(|op| counts(op)) {
            if rising.last().is_none_or(|last| last.position() < operation.position()) {
                rising.push(operation);
            }
        }
        Self(rising)
    }

    fn before(&self, time: Micros) -> Option<&'a Operation> {
        self.0[..self.0.partition_point(|op| op.done < time)].last().copied()
    }
}

/// Whether `later` could follow `earlier`: a record needs a position of its own.
fn follows(later: &Operation, earlier: &Operation) -> bool {
    later.position() > earlier.position()
        || later.position() == earlier.position() && !later.is_record()
}

/// Answered as a primary. A write counts even if it changed nothing, since a backup refuses it.
fn on_primary(operation: &Operation) -> bool {
    operation.is_write() || operation.primary_in.is_some()
}

pub(super) fn check(operations: &[Operation], found: &mut Vec<Violation>) {
    operations.iter().for_each(|operation| check_reply(operation, found));
    let mut answered: Vec<_> = operations.iter().filter(|op| op.position().is_some()).collect();
    answered.sort_by_key(|op| op.done);
    check_recency(&answered, found);
    answered.sort_by_key(|op| (op.connection, op.id));
    check_connections(&answered, found);
    answered.retain(|op| op.is_record());
    answered.sort_by_key(|op| op.position());
    check_writers(&answered, found);
}

fn check_reply(operation: &Operation, found: &mut Vec<Violation>) {
    let mut report = |promise, what| found.push(Violation::new(promise, what, &[operation]));
    if matches!(operation.outcome, Outcome::Unexpected(_)) {
        report(Promise::Errors, "a reply that the contract does not allow");
    }
    if operation.position().zip(operation.at).is_some_and(|(position, least)| position < least) {
        report(Promise::Fresh, "AT answered below the position asked for");
    }
    if let (Some(length), Some(appended)) = (operation.watched, operation.replies().first())
        && *appended != format!(":{}", length + trail_entry(operation.id).len() as i64)
    {
        report(Promise::Watch, "EXEC ran although the watched key had changed");
    }
}

fn check_recency(answered: &[&Operation], found: &mut Vec<Violation>) {
    let nodes = answered.iter().map(|op| op.node + 1).max().unwrap_or(0);
    let by_node: Vec<_> = (0..nodes).map(|n| HighWater::of(answered, |op| op.node == n)).collect();
    let saved = HighWater::of(answered, Operation::is_record);
    let linearized = HighWater::of(answered, |op| on_primary(op) || op.is_current);
    let by_anyone = HighWater::of(answered, |_| true);
    for &operation in answered {
        let mut must_follow = |earlier: Option<&Operation>, promise, what| {
            if let Some(earlier) = earlier.filter(|earlier| !follows(operation, earlier)) {
                found.push(Violation::new(promise, what, &[earlier, operation]));
            }
        };
        let sent = operation.sent;
        must_follow(by_node[operation.node].before(sent), Promise::Monotonic, "a node went back");
        let old_write = saved.before(sent.saturating_sub(FRESHNESS));
        must_follow(old_write, Promise::Fresh, "missed a write acknowledged over 2 s before");
        if operation.is_record() {
            let what = "a write went in before something that had already been seen";
            must_follow(by_anyone.before(sent), Promise::Linearizable, what);
        } else if on_primary(operation) {
            let what = "a primary answered from the past";
            must_follow(linearized.before(sent), Promise::Linearizable, what);
        } else if operation.is_current {
            let what = "a current read answered from the past";
            must_follow(linearized.before(sent), Promise::Linearizable, what);
        }
    }
}

/// `answered` is sorted by connection, and then in the order sent.
fn check_connections(answered: &[&Operation], found: &mut Vec<Violation>) {
    for pair in answered.windows(2) {
        if pair[0].connection == pair[1].connection && !follows(pair[1], pair[0]) {
            found.push(Violation::new(Promise::ConnectionOrder, "a connection went back", pair));
        }
    }
}

/// `records` is sorted by position.
fn check_writers(records: &[&Operation], found: &mut Vec<Violation>) {
    let mut report = |what, pair: &[&Operation]| {
        found.push(Violation::new(Promise::OneWriter, what, pair));
    };
    for pair in records.windows(2).filter(|pair| pair[0].position() == pair[1].position()) {
        report("two writes were acknowledged at one position", pair);
    }
    let mut leaders = HashMap::new();
    let mut previous: Option<&Operation> = None;
    for &record in records.iter().filter(|op| op.primary_in.is_some()) {
        let leader: &Operation = leaders.entry(record.primary_in).or_insert(record);
        if leader.node != record.node {
            report("two nodes acknowledged writes in one epoch", &[leader, record]);
        }
        if let Some(previous) = previous.filter(|previous| previous.primary_in > record.primary_in)
        {
            report("a fenced primary acknowledged a write", &[previous, record]);
        }
        previous = Some(record);
    }
}

//! The plans of faults, and a breadth-first search of each.

use std::collections::{HashSet, VecDeque};
use std::fmt;

use crate::Model;
use crate::state::{Disk, ETCD, HALTED, Node, Set, State, Value, each, has, names, subsets};
use crate::steps::Step;

/// The memories that may forget, each once. A fault need not happen, so a plan covers all smaller ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Those that go back to an earlier state, with no sign of that.
    pub put_back: Set,
    /// Those whose loss is noticed.
    pub lost: Set,
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "put back {{{}}}, lost {{{}}}", names(self.put_back), names(self.lost))
    }
}

/// What the search of a [`Plan`] has found.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// How many it has visited.
    pub states: usize,
    /// A shortest run that breaks the promise, in words.
    pub failure: Option<String>,
}

impl Model {
    /// The plans that strike so many memories. Backups that differ only in name need one between them.
    pub fn plans(&self, faults: u32) -> Vec<Plan> {
        let (memories, zones) = (self.everyone() | 1 << ETCD, &self.layout.zones);
        let kind = |memory: usize| match memory {
            0 | ETCD => (Some(memory), None, true),
            node => {
                let is_shared = zones.iter().filter(|it| **it == zones[node]).count() > 1;
                (None, is_shared.then_some(zones[node]), has(self.layout.founders, node))
            }
        };
        let mut shapes = HashSet::new();
        let is_new = |plan: &Plan| {
            let fate = |it| (kind(it), has(plan.put_back, it), has(plan.lost, it));
            let mut shape = Vec::from_iter(each(memories).map(fate));
            shape.sort();
            shapes.insert(shape)
        };
        let of = |struck| {
            subsets(struck)
                .chain([0])
                .map(move |put_back| Plan { put_back, lost: struck & !put_back })
        };
        subsets(memories)
            .filter(|it| it.count_ones() == faults)
            .flat_map(of)
            .filter(is_new)
            .collect()
    }

    /// Every founder is up to date, and the first leads this `sync_set`.
    fn first_state(&self, plan: Plan, sync_set: Set) -> State {
        let members = self.layout.founders;
        let etcd = Value { epoch: 1, sync_set, members, ..Value::default() };
        let mut state =
            State { etcd, last_epoch: 1, due: plan.put_back | plan.lost, ..State::default() };
        if has(state.due, ETCD) {
            state.old_etcd = etcd;
        }
        state.nodes.iter_mut().for_each(|it| it.epoch = HALTED);
        for node in each(members) {
            let disk = Disk { log: 1, ..Disk::default() };
            state.nodes[node] =
                Node { disk, trusted: true, in_touch: true, epoch: 1, ..Node::default() };
            if has(plan.put_back, node) {
                state.old_disks[node] = disk;
            }
        }
        (state.nodes[0].sync_set, state.nodes[0].members) = (sync_set, members);
        state
    }

    /// Tries every run that has no faults but those of the `plan`.
    pub fn search(&self, plan: Plan) -> Verdict {
        let (mut seen, mut queue) = (HashSet::new(), VecDeque::new());
        // For each state, in the order of the queue: the one before it, and the step from there.
        let mut trail: Vec<(Option<u32>, Step)> = Vec::new();
        let is_sync_set = |set: &Set| has(*set, 0) && self.domains(*set) >= 2;
        for sync_set in subsets(self.layout.founders).rev().filter(is_sync_set) {
            let state = self.first_state(plan, sync_set);
            seen.insert(state.fingerprint());
            queue.push_back(state);
            trail.push((None, Step::Begin { sync_set }));
        }
        let mut index = 0;
        while let Some(state) = queue.pop_front() {
            let mut wrong = None;
            self.steps(plan, &state, &mut |step, next: State, is_wrong| {
                if is_wrong {
                    wrong = Some((Some(index), step));
                } else if next != state && seen.insert(next.fingerprint()) {
                    queue.push_back(next);
                    trail.push((Some(index), step));
                }
            });
            if wrong.is_some() {
                let back =
                    std::iter::successors(wrong, |(before, _)| Some(trail[(*before)? as usize]));
                let mut run = Vec::from_iter(back.map(|(_, step)| step.to_string()));
                run.reverse();
                return Verdict { states: seen.len(), failure: Some(run.join("; ")) };
            }
            index += 1;
        }
        Verdict { states: seen.len(), failure: None }
    }
}

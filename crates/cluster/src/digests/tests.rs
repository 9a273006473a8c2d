use StoreHealth::{Sound, Suspect, Wrong};

use super::*;

fn name(index: usize) -> Name {
    format!("n{index}").parse().unwrap()
}

fn at(position: u64) -> LogId {
    LogId { position: Position(position), ..LogId::default() }
}

/// Four nodes whose stores are independent. The first is primary while it is sound.
struct Nodes {
    digests: [Digests; 4],
    health: [StoreHealth; 4],
}

impl Nodes {
    fn new() -> Self {
        let mut nodes = Self { digests: Default::default(), health: [Sound; 4] };
        for (index, node) in nodes.digests.iter_mut().enumerate() {
            node.begin(Lineage::root(name(index)), Coverage::default());
        }
        nodes.settle();
        nodes
    }

    fn copy(&mut self, from: usize, to: usize) {
        let lineage = self.digests[from].own.lineage.copied_to(name(to), Position(1), None);
        self.digests[to].begin(lineage, Coverage::default());
    }

    /// A digest of 0 stands for none.
    fn scan(&mut self, position: u64, digests: [u128; 4]) -> [StoreHealth; 4] {
        for (node, digest) in self.digests.iter_mut().zip(digests).filter(|it| it.1 != 0) {
            node.scanned(at(position), Slice::ALL, Digest(digest));
        }
        self.settle()
    }

    fn checkpoint(&mut self, position: u64, digests: [u128; 4]) {
        for (node, digest) in self.digests.iter_mut().zip(digests) {
            node.checkpointed(at(position), Digest(digest));
        }
    }

    /// Has each in turn hear the others and judge itself, a few times over.
    fn settle(&mut self) -> [StoreHealth; 4] {
        for me in (0..4).cycle().take(12) {
            let others = || (0..4).filter(|other| *other != me);
            for other in others() {
                let bulletin = self.digests[other].own.latest();
                self.digests[me].heard(name(other), bulletin);
            }
            let primary = (self.health[0] == Sound).then(|| name(0));
            let jury = Jury { others: others().map(name).collect(), primary };
            self.health[me] = self.digests[me].judge(self.health[me], &jury);
            self.digests[me].update_coverage(&jury, 1);
        }
        self.health
    }
}

#[test]
fn only_a_backup_that_replays_as_the_primary_ran_shows_who_is_wrong() {
    let verdicts = |digests| {
        let mut nodes = Nodes::new();
        nodes.checkpoint(5, digests);
        // The state differs likewise, and must not turn a bug in replay into a majority.
        nodes.scan(5, digests)
    };
    assert_eq!(verdicts([1, 2, 1, 1]), [Sound, Wrong, Sound, Sound]);
    assert_eq!(verdicts([1, 2, 2, 2]), [Sound, Suspect, Suspect, Suspect]);
}

#[test]
fn a_vote_on_the_state_decides_who_serves_and_never_has_anybody_rebuilt() {
    let verdicts = |digests| Nodes::new().scan(5, digests);
    assert_eq!(verdicts([1, 1, 1, 0]), [Sound; 4]);
    assert_eq!(verdicts([1, 2, 1, 1]), [Sound, Suspect, Sound, Sound]);
    assert_eq!(verdicts([2, 1, 1, 1]), [Suspect, Sound, Sound, Sound]);
    assert_eq!(verdicts([1, 1, 2, 2]), [Sound, Sound, Suspect, Suspect]);
}

#[test]
fn a_copy_of_the_primary_does_not_help_it() {
    let mut nodes = Nodes::new();
    nodes.copy(0, 3);
    assert_eq!(nodes.scan(5, [2, 1, 1, 2]), [Suspect, Sound, Sound, Suspect]);
}

#[test]
fn copies_of_one_backup_do_not_outvote_the_primary() {
    let mut nodes = Nodes::new();
    (2..4).for_each(|to| nodes.copy(1, to));
    assert_eq!(nodes.scan(5, [1, 2, 2, 2]), [Sound, Suspect, Suspect, Suspect]);
}

#[test]
fn backups_that_differ_stop_at_once_and_go_on_when_the_last_vote_is_for_them() {
    let mut nodes = Nodes::new();
    assert_eq!(nodes.scan(5, [2, 1, 1, 0]), [Sound, Suspect, Suspect, Sound]);
    assert_eq!(nodes.scan(5, [0, 0, 0, 1]), [Suspect, Sound, Sound, Sound]);
    // Other slices that match clear nobody.
    assert_eq!(nodes.scan(6, [3, 3, 3, 3]), [Suspect, Sound, Sound, Sound]);
}

#[test]
fn a_slice_is_covered_only_where_it_has_matched() {
    let covered = |digests| {
        let mut nodes = Nodes::new();
        nodes.scan(5, digests);
        nodes.digests.map(|node| node.own.scrub.last_pass.is_some())
    };
    assert_eq!(covered([1, 1, 2, 0]), [true, true, false, false]);
    assert_eq!(covered([1, 0, 0, 0]), [false; 4]);
    assert_eq!(covered([0, 1, 1, 1]), [false; 4]);
}

#[test]
fn a_backup_that_is_far_behind_is_compared_with_what_it_heard_earlier() {
    let [me, primary] = [0, 1].map(name);
    let (mut digests, mut ahead) = (Digests::default(), Digests::default());
    digests.checkpointed(at(5), Digest(5));
    for position in 1..1000 {
        ahead.checkpointed(at(position), Digest(position.into()));
        digests.heard(primary, ahead.own.latest());
    }
    assert_eq!(digests.check(me, primary, me), DigestCheck::Agrees(Position(5)));
    digests.checkpointed(at(6), Digest(0));
    ahead.heard(me, digests.own.latest());
    assert_eq!(ahead.check(me, primary, primary), DigestCheck::Differs(Position(6)));

    ahead.begin(Lineage::default(), Coverage::default());
    digests.heard(primary, ahead.own.latest());
    assert_eq!(digests.check(me, primary, me), DigestCheck::Unknown);
}

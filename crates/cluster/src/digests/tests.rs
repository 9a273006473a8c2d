use std::ops::Range;

use StoreHealth::{Sound, Suspect, Wrong};

use super::*;

fn name(index: usize) -> Name {
    format!("n{index}").parse().unwrap()
}

fn at(position: u64) -> LogId {
    LogId { position: Position(position), ..LogId::default() }
}

fn end_of(saved: &[Checkpoint]) -> Position {
    saved.last().map_or(Position::ZERO, |last| last.end)
}

/// Four nodes whose stores are independent. The first is primary while it is sound.
struct Nodes {
    digests: [Digests; 4],
    health: [StoreHealth; 4],
    saved: [Vec<Checkpoint>; 4],
    /// What each node's audits give: 0 if its log is gone, and None while they have not ended.
    logs: [Option<u128>; 4],
}

impl Nodes {
    fn new() -> Self {
        let (digests, saved) = Default::default();
        let mut nodes = Self { digests, health: [Sound; 4], saved, logs: [Some(0); 4] };
        for (index, node) in nodes.digests.iter_mut().enumerate() {
            node.begin(
                Lineage::root(name(index)),
                Coverage::default(),
                Case::default(),
                Position::ZERO,
                &[],
            );
        }
        nodes.settle();
        nodes
    }

    fn copy(&mut self, from: usize, to: usize) {
        let lineage = self.digests[from].own.lineage.copied_to(
            name(to),
            self.digests[from].own.changes.end() + 1,
            None,
        );
        let case = self.digests[from].case_of_copy();
        self.saved[to] = self.saved[from].clone();
        self.digests[to].begin(
            lineage,
            Coverage::default(),
            case,
            end_of(&self.saved[to]),
            &self.saved[to],
        );
    }

    /// It forgets all that is not on its disk.
    fn restart(&mut self, index: usize) {
        let mut old = std::mem::take(&mut self.digests[index]);
        let case = serde_json::to_vec(&old.take_case(true)).unwrap();
        let (case, node) = (serde_json::from_slice(&case).unwrap(), &mut self.digests[index]);
        node.begin(
            old.own.lineage,
            Coverage::default(),
            case,
            end_of(&self.saved[index]),
            &self.saved[index],
        );
    }

    /// A digest of 0 stands for none.
    fn scan(&mut self, position: u64, digests: [u128; 4]) -> [StoreHealth; 4] {
        self.scrub(position, 0..Slice::BUCKETS, digests)
    }

    fn scrub(&mut self, position: u64, keys: Range<u16>, digests: [u128; 4]) -> [StoreHealth; 4] {
        for (node, digest) in self.digests.iter_mut().zip(digests).filter(|it| it.1 != 0) {
            node.scanned(at(position), Slice { start: keys.start, end: keys.end }, Digest(digest));
        }
        self.settle()
    }

    fn checkpoint(&mut self, position: u64, digests: [u128; 4]) {
        for (index, digest) in digests.map(Digest).into_iter().enumerate().filter(|it| it.1.0 != 0)
        {
            let (after, LogId { epoch, position: end }) = (Position(position - 1), at(position));
            self.digests[index].checkpointed(after, at(position), digest);
            self.saved[index].push(Checkpoint { after, epoch, end, digest });
        }
    }

    fn outvoted(&mut self, up: usize) -> [bool; 4] {
        let reachable = |me| (0..up).filter(|other| *other != me).map(name).collect::<Vec<_>>();
        [0, 1, 2, 3].map(|me| self.digests[me].is_outvoted(&reachable(me)))
    }

    /// Has each in turn hear the others and judge itself, a few times over.
    fn settle(&mut self) -> [StoreHealth; 4] {
        for me in (0..4).cycle().take(16) {
            let others = || (0..4).filter(|other| *other != me);
            for other in others() {
                let bulletin = self.digests[other].announcement();
                self.digests[me].heard(name(other), bulletin, name(me));
            }
            let primary = (self.health[0] == Sound).then(|| name(0));
            let jury = Jury { me: name(me), others: others().map(name).collect(), primary };
            self.health[me] = self.digests[me].judge(self.health[me], &jury);
            if let Some((audit, log)) = self.digests[me].next_audit().zip(self.logs[me]) {
                self.digests[me].audited(audit, (log != 0).then_some(Digest(log)));
            }
            self.digests[me].update_coverage(&jury, 1);
        }
        self.health
    }
}

#[test]
fn with_no_log_only_a_backup_that_replays_as_the_primary_ran_shows_who_is_wrong() {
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
    assert_eq!(nodes.scrub(5, 0..9, [2, 1, 1, 0]), [Sound, Suspect, Suspect, Sound]);
    assert_eq!(nodes.scrub(5, 0..9, [0, 0, 0, 1]), [Suspect, Sound, Sound, Sound]);
    // Other slices that match clear nobody.
    assert_eq!(nodes.scrub(6, 9..Slice::BUCKETS, [3; 4]), [Suspect, Sound, Sound, Sound]);
}

#[test]
fn a_vote_outlasts_the_restart_of_either_side() {
    for restarted in 0..2 {
        let mut nodes = Nodes::new();
        assert_eq!(nodes.scan(5, [2, 1, 0, 0]), [Sound, Suspect, Sound, Sound]);
        nodes.restart(restarted);
        assert_eq!(nodes.settle(), [Sound, Suspect, Sound, Sound]);
        assert_eq!(nodes.scan(5, [0, 0, 1, 1]), [Suspect, Sound, Sound, Sound]);
    }
}

#[test]
fn a_backup_that_wins_goes_on_though_its_rival_has_forgotten_the_vote() {
    let mut nodes = Nodes::new();
    nodes.scan(5, [2, 1, 0, 0]);
    nodes.digests[0].overrule();
    // Nobody contradicts it now, but nobody bears it out either.
    assert_eq!(nodes.settle(), [Sound, Suspect, Sound, Sound]);
    assert_eq!(nodes.scan(5, [0, 0, 1, 1]), [Sound; 4]);
}

#[test]
fn later_votes_clear_a_backup_once_they_cover_all_that_it_lost() {
    let mut nodes = Nodes::new();
    nodes.scrub(5, 10..20, [2, 1, 0, 0]);
    assert_eq!(nodes.scrub(6, 0..12, [3; 4]), [Sound, Suspect, Sound, Sound]);
    assert_eq!(nodes.scrub(7, 13..30, [4; 4]), [Sound, Suspect, Sound, Sound]);
    assert_eq!(nodes.scrub(8, 12..13, [0, 5, 0, 0]), [Sound, Suspect, Sound, Sound]);
    assert_eq!(nodes.scrub(9, 12..13, [5; 4]), [Sound; 4]);
    // What it has won does not depend on the voters' staying.
    (2..4).for_each(|to| nodes.copy(0, to));
    assert_eq!(nodes.settle(), [Sound; 4]);
}

#[test]
fn a_verify_that_many_slices_have_overtaken_is_still_a_vote() {
    let mut nodes = Nodes::new();
    (6..100).for_each(|position| _ = nodes.scrub(position, 0..1, [3; 4]));
    (0..4).for_each(|index| nodes.digests[index].verified(at(5), Digest([1, 2, 1, 1][index])));
    assert_eq!(nodes.settle(), [Sound, Suspect, Sound, Sound]);
    let slices = (1..Slice::BUCKETS).step_by(45).zip(100..);
    slices.for_each(|(start, position)| _ = nodes.scrub(position, start..start + 45, [4; 4]));
    assert_eq!(nodes.settle(), [Sound; 4]);
}

#[test]
fn the_log_says_whose_changes_are_right_however_many_differ() {
    let verdicts = |digests, logs: [u128; 4]| {
        let mut nodes = Nodes::new();
        nodes.logs = logs.map(Some);
        nodes.checkpoint(5, digests);
        nodes.scan(5, digests)
    };
    for logs in [[1; 4], [1, 0, 0, 0], [9, 1, 1, 1]] {
        assert_eq!(verdicts([2, 1, 1, 1], logs), [Wrong, Sound, Sound, Sound], "{logs:?}");
        assert_eq!(verdicts([2, 1, 0, 0], logs), [Wrong, Sound, Sound, Sound], "{logs:?}");
        assert_eq!(verdicts([1, 2, 2, 2], logs), [Sound, Wrong, Wrong, Wrong], "{logs:?}");
    }
    assert_eq!(verdicts([2, 2, 2, 1], [1; 4]), [Wrong, Wrong, Wrong, Sound]);
    // A node with another history cannot condemn those whose logs bear them out.
    assert_eq!(verdicts([1, 1, 1, 2], [1, 1, 1, 2])[..3], [Sound; 3]);
    // An audit that nothing bears out condemns nobody.
    assert_eq!(verdicts([1, 2, 0, 0], [8, 9, 0, 0]), [Sound, Suspect, Sound, Sound]);
}

#[test]
fn during_an_audit_only_a_backup_that_two_nodes_contradict_stops_and_the_log_is_kept() {
    let mut nodes = Nodes::new();
    nodes.logs = [None; 4];
    nodes.checkpoint(5, [2, 1, 1, 0]);
    nodes.checkpoint(6, [3; 4]);
    assert_eq!(nodes.scan(6, [2, 1, 1, 0]), [Sound; 4]);
    assert!(nodes.digests[..3].iter().all(|node| node.audits_after() == Position(4)));
    nodes.checkpoint(5, [0, 0, 0, 2]);
    assert_eq!(nodes.settle(), [Sound, Suspect, Suspect, Sound]);
    nodes.restart(1);
    nodes.logs = [Some(1); 4];
    assert_eq!(nodes.settle(), [Wrong, Sound, Sound, Wrong]);
    assert!(nodes.digests[1].next_audit().is_none());
}

#[test]
fn during_an_audit_a_primary_stops_if_all_the_others_contradict_what_it_only_replayed() {
    let verdicts = |elected_after, digests| {
        let mut nodes = Nodes::new();
        nodes.logs = [None; 4];
        nodes.digests[0].elected(Position(elected_after));
        nodes.checkpoint(5, digests);
        nodes.settle()
    };
    assert_eq!(verdicts(5, [2, 1, 1, 0]), [Suspect, Sound, Sound, Sound]);
    assert_eq!(verdicts(4, [2, 1, 1, 1]), [Sound; 4]);
    assert_eq!(verdicts(5, [2, 1, 0, 0]), [Sound; 4]);
    assert_eq!(verdicts(5, [1, 2, 2, 1])[0], Sound);
}

#[test]
fn during_an_audit_a_node_that_nobody_bears_out_serves_no_data() {
    let outvoted = |up, digests| {
        let mut nodes = Nodes::new();
        nodes.logs = [None; 4];
        nodes.checkpoint(5, digests);
        assert_eq!(nodes.settle()[0], Sound, "it keeps its role");
        nodes.outvoted(up)
    };
    assert_eq!(outvoted(4, [2, 1, 1, 0]), [true, false, false, false]);
    assert_eq!(outvoted(4, [1, 2, 1, 0]), [false, true, false, false]);
    assert_eq!(outvoted(4, [1, 2, 0, 0]), [false; 4], "the others have yet to speak");
    assert_eq!(outvoted(2, [1, 2, 0, 0]), [true, true, false, false]);
}

#[test]
fn a_primary_stays_outvoted_though_those_that_outvoted_it_lose_their_stores() {
    let mut nodes = Nodes::new();
    nodes.logs = [None; 4];
    nodes.checkpoint(5, [1, 2, 2, 2]);
    nodes.settle();
    for backup in 1..4 {
        assert!(nodes.outvoted(4)[0]);
        let lineage = Lineage::root(name(backup));
        nodes.digests[backup].begin(
            lineage,
            Coverage::default(),
            Case::default(),
            Position::ZERO,
            &[],
        );
        nodes.settle();
    }
    assert!(nodes.outvoted(4)[0]);
    nodes.logs[0] = Some(1);
    assert_eq!((nodes.settle()[0], nodes.outvoted(4)[0]), (Sound, false));
}

#[test]
fn a_primary_that_its_own_audit_contradicts_stops_though_its_accusers_have_lost_their_stores() {
    let mut nodes = Nodes::new();
    nodes.logs = [None; 4];
    nodes.checkpoint(5, [1, 2, 2, 2]);
    nodes.settle();
    for backup in 1..4 {
        let (lineage, coverage) = (Lineage::root(name(backup)), Coverage::default());
        nodes.digests[backup].begin(lineage, coverage, Case::default(), Position::ZERO, &[]);
    }
    nodes.settle();
    nodes.logs[0] = Some(2);
    assert_eq!(nodes.settle()[0], Suspect);
    nodes.restart(0);
    assert_eq!(nodes.settle()[0], Suspect);
}

#[test]
fn a_primary_stays_outvoted_through_a_restart_until_its_audit_has_ended() {
    let mut nodes = Nodes::new();
    nodes.logs = [None; 4];
    nodes.checkpoint(5, [1, 2, 2, 2]);
    nodes.settle();
    for backup in 1..4 {
        let (lineage, coverage) = (Lineage::root(name(backup)), Coverage::default());
        nodes.digests[backup].begin(lineage, coverage, Case::default(), Position::ZERO, &[]);
    }
    nodes.restart(0);
    assert_eq!((nodes.settle()[0], nodes.outvoted(4)[0]), (Sound, true));
    nodes.logs[0] = Some(1);
    assert_eq!((nodes.settle()[0], nodes.outvoted(4)[0]), (Sound, false));
}

#[test]
fn an_outvoted_primary_goes_on_once_any_audit_upholds_it_or_its_own_is_impossible() {
    let outcome = |logs| {
        let mut nodes = Nodes::new();
        nodes.logs = [None; 4];
        nodes.checkpoint(5, [1, 2, 2, 2]);
        nodes.settle();
        nodes.restart(0);
        nodes.settle();
        assert!(nodes.outvoted(4)[0]);
        nodes.logs = logs;
        (nodes.settle()[0], nodes.outvoted(4)[0])
    };
    assert_eq!(outcome([Some(1), None, None, None]), (Sound, false));
    assert_eq!(outcome([None, None, Some(1), None]), (Sound, false));
    assert_eq!(outcome([Some(0); 4]), (Sound, false));
    assert_eq!(outcome([Some(2), None, None, None]), (Wrong, true));
}

#[test]
fn a_checkpoint_is_compared_after_a_restart_however_far_the_others_have_gone() {
    let mut nodes = Nodes::new();
    nodes.logs[1] = Some(1);
    nodes.checkpoint(5, [0, 2, 0, 0]);
    nodes.restart(1);
    (5..1000).for_each(|position| nodes.checkpoint(position, [1, 0, 1, 1]));
    assert_eq!(nodes.settle(), [Sound, Wrong, Sound, Sound]);
}

#[test]
fn a_copy_is_judged_by_its_sources_digests_and_does_not_bear_them_out() {
    let mut nodes = Nodes::new();
    nodes.logs = [None, Some(0), Some(0), Some(0)];
    nodes.checkpoint(5, [2, 1, 0, 0]);
    nodes.copy(0, 2);
    assert_eq!(nodes.settle(), [Sound, Suspect, Sound, Sound]);
    nodes.logs[0] = Some(1);
    assert_eq!(nodes.settle(), [Wrong, Sound, Wrong, Sound]);
}

#[test]
fn saved_digests_do_not_overturn_an_operator() {
    let mut nodes = Nodes::new();
    nodes.checkpoint(5, [2, 1, 0, 0]);
    nodes.digests[1].overrule();
    nodes.restart(1);
    nodes.copy(1, 2);
    assert_eq!(nodes.settle(), [Sound; 4]);
}

#[test]
fn a_member_learns_from_the_others_that_it_was_passed_over() {
    let mut nodes = Nodes::new();
    nodes.checkpoint(5, [1; 4]);
    let ruling = Ruling::default().next((0..3).map(name).collect(), 0);
    nodes.digests[1].abide_by(ruling.clone());
    nodes.restart(1);
    assert_eq!(nodes.settle(), [Sound, Sound, Sound, Suspect]);
    assert!(!nodes.digests[3].own.is_witness && !nodes.digests[3].may_serve(name(3)));
    nodes.restart(3);
    assert_eq!(nodes.settle()[3], Suspect);
    nodes.digests[3].abide_by(ruling);
    nodes.restart(3);
    assert_eq!(nodes.settle(), [Sound; 4]);

    // The ruling stays, but is not about the member's later stores, whether empty or copied.
    nodes.digests[3].begin(
        Lineage::root(name(3)),
        Coverage::default(),
        Case::default(),
        Position::ZERO,
        &[],
    );
    assert_eq!(nodes.settle(), [Sound; 4]);
    nodes.copy(0, 3);
    assert_eq!(nodes.settle(), [Sound; 4]);
}

#[test]
fn a_store_whose_checkpoint_has_no_digest_is_passed_over_like_any_other() {
    let mut nodes = Nodes::new();
    nodes.checkpoint(5, [1; 4]);
    nodes.digests[1].abide_by(Ruling::default().next((0..3).map(name).collect(), 0));
    let lineage = Lineage::root(name(3));
    nodes.digests[3].begin(lineage, Coverage::default(), Case::default(), Position(5), &[]);
    assert_eq!(nodes.settle(), [Sound, Sound, Sound, Suspect]);
}

#[test]
fn a_verify_that_clears_a_node_does_not_cover_what_went_wrong_while_it_ran() {
    let verdict = |fault: fn(&mut Nodes)| {
        let mut nodes = Nodes::new();
        (nodes.health[3], nodes.logs) = (Suspect, [None; 4]);
        fault(&mut nodes);
        nodes.settle();
        nodes.digests[3].vindicate(Position(5));
        nodes.settle()[3]
    };
    assert_eq!(verdict(|nodes| nodes.checkpoint(5, [1, 1, 1, 2])), Sound);
    assert_eq!(verdict(|nodes| _ = nodes.scan(4, [1, 1, 1, 2])), Sound);
    assert_eq!(verdict(|nodes| nodes.checkpoint(6, [1, 1, 1, 2])), Suspect);
    assert_eq!(verdict(|nodes| _ = nodes.scan(6, [1, 1, 1, 2])), Suspect);
}

#[test]
fn a_store_that_is_opened_in_dispute_waits_for_the_audit_and_one_that_serves_does_not() {
    for (log, may_serve) in [(1, false), (2, true), (0, true)] {
        let mut nodes = Nodes::new();
        nodes.logs = [None; 4];
        nodes.checkpoint(5, [0, 2, 2, 0]);
        (1..3).for_each(|index| nodes.restart(index));
        assert!(nodes.digests[2].may_serve(name(2)));
        nodes.checkpoint(5, [0, 0, 0, 1]);
        assert_eq!(nodes.settle(), [Sound; 4]);
        assert!(!nodes.digests[1].may_serve(name(1)) && nodes.digests[2].may_serve(name(2)));
        nodes.logs[1] = Some(log);
        nodes.settle();
        assert_eq!(nodes.digests[1].may_serve(name(1)), may_serve, "{log}");
    }
}

#[test]
fn a_case_that_could_not_be_saved_is_due_again() {
    let mut digests = Digests::default();
    digests.scanned(at(5), Slice::ALL, Digest(1));
    let case = digests.take_case(false);
    assert!(case.is_some() && digests.take_case(false).is_none());
    digests.return_case();
    assert_eq!(digests.take_case(false), case);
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
    digests.checkpointed(Position(4), at(5), Digest(5));
    for position in 1..1000 {
        ahead.checkpointed(Position(position - 1), at(position), Digest(position.into()));
        digests.heard(primary, ahead.own.latest(), me);
    }
    assert_eq!(digests.check(me, primary, me), DigestCheck::Agrees(Position(5)));
    digests.checkpointed(Position(5), at(6), Digest(0));
    ahead.heard(me, digests.own.latest(), primary);
    assert_eq!(ahead.check(me, primary, primary), DigestCheck::Differs(Position(6)));

    ahead.begin(Lineage::default(), Coverage::default(), Case::default(), Position::ZERO, &[]);
    digests.heard(primary, ahead.own.latest(), me);
    assert_eq!(digests.check(me, primary, me), DigestCheck::Unknown);
}

#[test]
fn backups_that_have_been_stopped_do_not_outvote_a_primary_that_is_elected_again() {
    let mut nodes = Nodes::new();
    nodes.checkpoint(5, [1, 2, 2, 2]);
    assert_eq!(nodes.settle(), [Sound, Suspect, Suspect, Suspect]);
    (0..4).for_each(|index| nodes.restart(index));
    nodes.digests[0].elected(Position(9));
    assert_eq!(nodes.settle(), [Sound, Suspect, Suspect, Suspect]);
}

impl Nodes {
    /// Whom the first node takes to be like `trusted`.
    fn alike(&self, trusted: usize, stopped: &[Name]) -> [bool; 4] {
        let is_alike =
            |it| self.digests[0].is_shown_alike(name(it), name(trusted), stopped, name(0));
        [0, 1, 2, 3].map(is_alike)
    }
}

#[test]
fn a_store_is_like_the_trusted_one_only_if_both_have_one_digest_of_the_keys_in_dispute() {
    let mut nodes = Nodes::new();
    nodes.scrub(1, 0..10, [1, 1, 1, 1]);
    nodes.scrub(2, 0..10, [1, 2, 1, 0]);
    nodes.scrub(3, 10..20, [1, 1, 1, 1]);
    assert_eq!(nodes.alike(0, &[]), [true, false, true, false]);
    assert_eq!(nodes.alike(3, &[]), [false; 4]);
    nodes.scrub(4, 0..5, [1, 0, 0, 1]);
    assert_eq!(nodes.alike(0, &[]), [true, false, true, false]);
    nodes.scrub(5, 5..10, [1, 0, 0, 1]);
    assert_eq!(nodes.alike(0, &[]), [true, false, true, true]);
    nodes.checkpoint(6, [1, 2, 0, 1]);
    nodes.settle();
    assert_eq!(nodes.alike(0, &[]), [true, false, false, true]);
}

#[test]
fn a_store_must_have_matched_the_trusted_ones_last_digests_though_no_difference_is_known() {
    let matched = |nodes: &Nodes, point| {
        let digests = &nodes.digests[0];
        [1, 2, 3].map(|it| digests.has_matched_until(Position(point), name(it), name(0), name(0)))
    };
    let mut nodes = Nodes::new();
    nodes.scan(1, [1, 1, 1, 1]);
    nodes.scrub(2, 10..20, [1, 1, 0, 0]);
    nodes.scrub(3, 20..30, [1, 1, 1, 0]);
    assert_eq!((matched(&nodes, 1), matched(&nodes, 3)), ([true; 3], [true, false, false]));
    nodes.scrub(4, 10..20, [1, 0, 1, 1]);
    assert_eq!(matched(&nodes, 3), [true, true, false]);
}

impl Nodes {
    /// Who has matched `trusted` as far as any node has got, in its own view.
    fn matched(&self, trusted: usize) -> [bool; 4] {
        let (digests, me) = (&self.digests[trusted], name(trusted));
        [0, 1, 2, 3]
            .map(|it| it == trusted || digests.has_matched_until(Position::MAX, name(it), me, me))
    }
}

#[test]
fn the_few_digests_of_a_fresh_copy_clear_nobody() {
    let mut nodes = Nodes::new();
    nodes.copy(1, 3);
    nodes.settle();
    assert_eq!(nodes.matched(3), [false, false, false, true]);
    nodes.scrub(6, 0..10, [1; 4]);
    assert_eq!(nodes.matched(3), [false, false, false, true]);
    nodes.scrub(7, 10..Slice::BUCKETS, [1, 1, 0, 1]);
    assert_eq!(nodes.matched(3), [true, true, false, true]);
}

#[test]
fn a_digest_that_was_missed_counts_however_many_slices_have_followed_it() {
    let mut nodes = Nodes::new();
    nodes.scan(1, [1; 4]);
    nodes.scrub(2, 0..10, [1, 2, 0, 1]);
    (10..200).for_each(|start| _ = nodes.scrub(start.into(), start..start + 1, [3; 4]));
    assert_eq!(nodes.matched(0), [true, false, false, true]);
    nodes.restart(0);
    nodes.settle();
    assert_eq!(nodes.matched(0), [true, false, false, false], "nobody can show it any more");
}

#[test]
fn a_match_is_out_of_date_once_any_node_has_a_later_digest_of_those_keys() {
    let mut nodes = Nodes::new();
    nodes.scan(1, [1; 4]);
    assert_eq!(nodes.matched(0), [true; 4]);
    nodes.scrub(2, 0..10, [0, 2, 0, 0]);
    assert_eq!(nodes.matched(0), [true, false, false, false]);
}

#[test]
fn a_copy_of_a_store_that_was_stopped_by_a_forgotten_digest_is_not_like_the_trusted_one() {
    let mut nodes = Nodes::new();
    nodes.copy(1, 3);
    nodes.settle();
    assert_eq!(nodes.alike(0, &[name(1)]), [true, false, true, false]);
}

/// An archive is refused for the one, and taken again for the other.
#[test]
fn a_digest_that_was_withdrawn_is_told_from_one_that_is_disputed() {
    let Nodes { digests: [mut own, mut other, ..], .. } = Nodes::new();
    (own.own.is_witness, other.own.is_witness) = (true, true);
    for (position, digest) in [(1, 7), (2, 8)] {
        own.verified(at(position), Digest(7));
        other.verified(at(position), Digest(digest));
    }
    own.heard(name(1), other.announcement(), name(0));
    assert_eq!([1, 2].map(|it| own.is_corroborated(at(it))), [Some(true), Some(false)]);
    own.overrule();
    assert_eq!(own.is_corroborated(at(1)), None);
}

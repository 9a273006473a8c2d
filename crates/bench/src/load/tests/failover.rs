//! Which stale reads are caught when the primary changes.
//!
//! Each story ends in a read that lacks an acknowledged like. It goes through the real judge, and is
//! put beside two earlier rules, which the ledger must outdo.

use std::sync::Arc;

use crate::load::clock::{MILLISECOND, Nanos, SECOND};
use crate::load::connection::{Answer, Pending, Request};
use crate::load::judge::Judge;
use crate::load::links::Listener;
use crate::load::wire::Scanner;
use crate::workload::{Dataset, Like, Read, Receipt, Shape, Workload, Write};

const OLD: usize = 0;
const NEW: usize = 1;
const BACKUP: usize = 2;
const LIKE: Like = Like { album: 7, user: 1 };

const PRIMARY_1: &str = "role:master\r\nepoch:1\r\n";
const PRIMARY_2: &str = "role:master\r\nepoch:2\r\n";
const PRIMARY_3: &str = "role:master\r\nepoch:3\r\n";
const FOLLOWER: &str = "role:slave\r\nepoch:3\r\n";

/// Which rules call a read wrong.
#[derive(Debug, PartialEq, Eq)]
enum CaughtBy {
    Nobody,
    /// The node whose acknowledgement was read last owes every write. That is unsound.
    LastHeardAlone,
    LastHeardAndLedger,
    LedgerAlone,
    /// Those two, and the rule between them: the last heard owes every write once it has
    /// acknowledged one that was sent after the last acknowledgement of any other node.
    All,
}

struct Story<'a> {
    judge: Judge<'a>,
    /// The node of each acknowledgement, and the next receipt when its write was sent.
    acks: Vec<(usize, Receipt)>,
    /// Whom the generator takes for the primary.
    route: usize,
    now: Nanos,
}

fn story(abreast: bool, tell: impl FnOnce(&mut Story<'_>)) {
    let data = Arc::new(Dataset::new(Shape { albums: 10, ..Shape::default() }));
    let mut workload = Workload::new(data, 0, 0, 1);
    let mut judge = Judge::new(&mut workload, abreast, true);
    judge.nodes = (0..3).map(|port| ([127, 0, 0, 1], port).into()).collect();
    tell(&mut Story { judge, acks: Vec::new(), route: NEW, now: 0 });
}

impl Story<'_> {
    /// Says whether the judge complains.
    fn answer(&mut self, node: usize, pending: Pending, bytes: &str) -> bool {
        let whole = (1..).map_while(|count| Scanner(bytes.as_bytes()).replies(count).ok());
        let answer = Answer { replies: whole.last().unwrap(), position: &mut 0 };
        self.now += MILLISECOND;
        self.judge.in_flight += 1;
        self.judge.answered(node, pending, answer, self.now);
        let complaints = std::mem::take(&mut self.judge.stats.wrong).examples;
        assert!(complaints.iter().all(|it| it.contains("write is missing")), "{complaints:?}");
        !complaints.is_empty()
    }

    /// `node` acknowledges a like that was sent when the next receipt was `sent_at`.
    fn ack(&mut self, node: usize, sent_at: Receipt, position: Option<u64>) -> Receipt {
        let request = Request::Write { write: Write::Like(LIKE), probed: false, ticket: None };
        let with_position = position.is_some();
        let pending = Pending { request, due: self.now, next_receipt: sent_at, with_position };
        let block = format!("+OK\r\n{}*3\r\n{}", "+QUEUED\r\n".repeat(3), ":1\r\n".repeat(3));
        let position = position.map_or(String::new(), |position| format!(":{position}\r\n"));
        assert!(!self.answer(node, pending, &(block + &position)));
        self.acks.push((node, sent_at));
        self.acks.len() as u64 - 1
    }

    /// `node` answers at `position` without the like. It gives `roles` before and after, if asked.
    fn lacks(&mut self, node: usize, write: Receipt, position: u64, roles: [&str; 2]) -> CaughtBy {
        let address = self.judge.nodes[node];
        let owed = self.judge.ledger.owed(write, address, node == self.route, self.now);
        let if_asked = |asked, reply| if asked { reply } else { String::new() };
        let [before, after] =
            roles.map(|role| if_asked(owed.asks_role(), format!("${}\r\n{role}\r\n", role.len())));
        let with_position = owed.asks_position();
        let position = if_asked(with_position, format!(":{position}\r\n"));
        let request = Request::Read { read: Read::Liked(LIKE, write), owed };
        let pending = Pending { request, due: self.now, next_receipt: 0, with_position };
        let by_ledger = self.answer(node, pending, &format!("{before}:0\r\n{position}{after}"));

        let others_until = self.acks.iter().rposition(|ack| ack.0 != node).map_or(0, |at| at + 1);
        let last_run = &self.acks[others_until..];
        let by_order = last_run.iter().any(|&(_, sent_at)| sent_at >= others_until as u64);
        match (!last_run.is_empty(), by_order, by_ledger) {
            (false, _, false) => CaughtBy::Nobody,
            (false, _, true) => CaughtBy::LedgerAlone,
            (true, false, false) => CaughtBy::LastHeardAlone,
            (true, false, true) => CaughtBy::LastHeardAndLedger,
            (true, true, true) => CaughtBy::All,
            (true, true, false) => panic!("the ledger is less strict than a sound rule"),
        }
    }
}

#[test]
fn a_steady_primary_owes_everything_and_is_asked_nothing_more() {
    for abreast in [true, false] {
        story(abreast, |story| {
            for write in [story.ack(NEW, 0, None), story.ack(NEW, 0, None)] {
                assert_eq!(story.lacks(NEW, write, 0, ["never asked"; 2]), CaughtBy::All);
                assert_eq!(story.lacks(BACKUP, write, 0, [PRIMARY_2; 2]), CaughtBy::Nobody);
            }
        });
    }
}

#[test]
fn a_late_acknowledgement_makes_an_old_primary_owe_only_its_own_writes() {
    story(true, |story| {
        let newer = story.ack(NEW, 0, Some(20));
        let own = story.ack(OLD, 0, Some(10));
        assert_eq!(story.lacks(OLD, newer, 10, [FOLLOWER; 2]), CaughtBy::LastHeardAlone);
        assert_eq!(story.lacks(OLD, own, 9, [FOLLOWER; 2]), CaughtBy::LastHeardAndLedger);
        assert_eq!(story.lacks(NEW, own, 9, [FOLLOWER; 2]), CaughtBy::LedgerAlone);
    });
}

#[test]
fn a_new_primary_owes_the_old_ones_writes_from_its_first_acknowledgement() {
    for abreast in [true, false] {
        story(abreast, |story| {
            let write = story.ack(OLD, 0, None);
            assert_eq!(story.lacks(NEW, write, 0, [PRIMARY_2; 2]), CaughtBy::LedgerAlone);
            story.ack(NEW, 0, None);
            assert_eq!(story.lacks(NEW, write, 0, [PRIMARY_2; 2]), CaughtBy::LastHeardAndLedger);
            story.ack(NEW, 1, None);
            assert_eq!(story.lacks(NEW, write, 0, [FOLLOWER; 2]), CaughtBy::All);
        });
    }
}

#[test]
fn positions_order_two_primaries_even_when_both_have_stepped_down() {
    story(true, |story| {
        let write = story.ack(OLD, 0, Some(10));
        story.ack(NEW, 0, Some(20));
        assert_eq!(story.lacks(NEW, write, 9, [FOLLOWER; 2]), CaughtBy::LastHeardAndLedger);
    });
}

#[test]
fn a_deposed_primary_that_serves_a_stale_read() {
    story(true, |story| {
        story.route = OLD;
        story.ack(OLD, 0, None);
        let write = story.ack(NEW, 1, None);
        assert_eq!(story.lacks(OLD, write, 0, [PRIMARY_1; 2]), CaughtBy::LedgerAlone);
        for roles in [[PRIMARY_1, FOLLOWER], [FOLLOWER, PRIMARY_3], [PRIMARY_1, PRIMARY_3]] {
            assert_eq!(story.lacks(OLD, write, 0, roles), CaughtBy::Nobody, "it was a backup");
        }
        story.route = NEW;
        story.ack(OLD, 0, None);
        assert_eq!(story.lacks(OLD, write, 0, [PRIMARY_1; 2]), CaughtBy::LastHeardAndLedger);
    });
}

#[test]
fn a_backup_owes_what_lies_before_its_position() {
    story(true, |story| {
        let write = story.ack(NEW, 0, Some(10));
        assert_eq!(story.lacks(BACKUP, write, 9, [FOLLOWER; 2]), CaughtBy::Nobody);
        assert_eq!(story.lacks(BACKUP, write, 10, [FOLLOWER; 2]), CaughtBy::LedgerAlone);
        assert_eq!(
            story.lacks(BACKUP, write, 9, [FOLLOWER; 2]),
            CaughtBy::LedgerAlone,
            "went back"
        );
    });
}

#[test]
fn a_backup_of_abreast_owes_what_is_over_two_seconds_old() {
    for (abreast, caught) in [(true, CaughtBy::LedgerAlone), (false, CaughtBy::Nobody)] {
        story(abreast, |story| {
            let write = story.ack(NEW, 0, None);
            story.now += 2 * SECOND;
            assert_eq!(story.lacks(BACKUP, write, 0, [FOLLOWER; 2]), CaughtBy::Nobody);
            assert_eq!(story.lacks(BACKUP, write, 0, [FOLLOWER; 2]), caught);
            let recent = story.ack(NEW, 0, None);
            assert_eq!(story.lacks(BACKUP, write, 0, [FOLLOWER; 2]), caught, "it was forgotten");
            assert_eq!(story.lacks(BACKUP, recent, 0, [FOLLOWER; 2]), CaughtBy::Nobody);
            assert_eq!(story.lacks(NEW, write, 0, [FOLLOWER; 2]), CaughtBy::All);
        });
    }
}

#[test]
fn a_demoted_redis_may_lag_however_long_its_acknowledgement_stays_the_last() {
    for (abreast, caught) in
        [(true, CaughtBy::LastHeardAndLedger), (false, CaughtBy::LastHeardAlone)]
    {
        story(abreast, |story| {
            let newer = story.ack(NEW, 0, None);
            story.ack(OLD, 0, None);
            story.now += 3 * SECOND;
            assert_eq!(story.lacks(OLD, newer, 0, [FOLLOWER; 2]), caught);
            assert_eq!(story.lacks(OLD, newer, 0, [PRIMARY_1; 2]), CaughtBy::LastHeardAndLedger);
        });
    }
}

#[test]
fn an_old_primary_owes_its_own_write_after_another_has_acknowledged() {
    story(true, |story| {
        let own = story.ack(OLD, 0, None);
        story.ack(NEW, 0, None);
        assert_eq!(story.lacks(OLD, own, 0, [FOLLOWER; 2]), CaughtBy::LedgerAlone);
    });
}

#[test]
fn answers_that_are_read_out_of_order_let_no_node_off() {
    story(true, |story| {
        let write = story.ack(OLD, 0, None);
        story.ack(NEW, 1, None);
        story.ack(NEW, 0, None);
        assert_eq!(story.lacks(NEW, write, 0, [FOLLOWER; 2]), CaughtBy::All);
    });
    story(true, |story| {
        let [first, second] = [10, 20].map(|position| story.ack(NEW, 0, Some(position)));
        for position in [15, 9] {
            assert_eq!(story.lacks(BACKUP, second, position, [FOLLOWER; 2]), CaughtBy::Nobody);
        }
        assert_eq!(story.lacks(BACKUP, first, 9, [FOLLOWER; 2]), CaughtBy::LedgerAlone);
    });
}

#[test]
fn a_read_from_a_deposed_primary_leaves_no_reply_for_the_next_request() {
    story(true, |story| {
        let write = story.ack(NEW, 0, Some(20));
        story.ack(OLD, 0, Some(10));
        let owed = story.judge.ledger.owed(write, story.judge.nodes[OLD], false, story.now);
        assert!(owed.asks_role());
        let request = Request::Read { read: Read::Liked(LIKE, write), owed };
        let pending = Pending { request, due: story.now, next_receipt: 0, with_position: false };
        let role = format!("${}\r\n{FOLLOWER}\r\n", FOLLOWER.len());
        let bytes = format!("{role}:1\r\n{role}");
        let replies = Scanner(bytes.as_bytes()).replies(3).ok().unwrap();
        story.judge.in_flight += 1;
        let answer = Answer { replies, position: &mut 0 };
        let taken = story.judge.answered_if_right(OLD, &pending, answer, story.now);
        assert_eq!(taken, Some(bytes.len()));
    });
}

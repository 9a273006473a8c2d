//! Each check fires on a bad history, and stays quiet on the nearest good one.

use super::*;
use crate::command::{Command, Key, Span, Verb};
use crate::history::{MILLISECOND, Micros, Window};

/// Builds a history of one album. Unless a test says otherwise, each operation has its own
/// connection, goes to node 0, and is over before the next is sent.
#[derive(Default)]
struct Story {
    operations: Vec<Operation>,
    now: Micros,
}

impl Story {
    fn push(&mut self, commands: &[Command], position: u64, replies: &[&str]) -> &mut Operation {
        let id = self.operations.len() as u64 + 1;
        let replies = replies.iter().map(ToString::to_string).collect();
        self.now += 10;
        self.operations.push(Operation {
            id,
            connection: id,
            block: commands.len() > 1,
            commands: commands.to_vec(),
            sent: self.now,
            done: self.now + 5,
            time_of_day: Window { earliest: self.now, latest: self.now + 5 },
            outcome: Outcome::Answered { position, replies },
            ..Operation::default()
        });
        self.operations.last_mut().unwrap()
    }

    /// A block that appends to the trail and adds one to the counter, making it `count`.
    fn like(&mut self, position: u64, count: u64) -> &mut Operation {
        let append = Command(Key::Trail, Verb::Append(self.operations.len() as u64 + 1));
        let replies = [format!(":{}", 2 * count), format!(":{count}")];
        self.push(
            &[append, Command(Key::Counter, Verb::IncrBy(1))],
            position,
            &[&replies[0], &replies[1]],
        )
    }

    fn count(&mut self, position: u64, reply: &str) -> &mut Operation {
        self.push(&[Command(Key::Counter, Verb::Get)], position, &[reply])
    }

    fn text(&mut self, position: u64, reply: &str) -> &mut Operation {
        self.push(&[Command(Key::Text, Verb::Get)], position, &[reply])
    }

    fn wait(&mut self, milliseconds: u64) {
        self.now += milliseconds * MILLISECOND;
    }

    /// Ends with `trail` read back, and returns the promises that were broken.
    fn broken(mut self, trail: &str) -> Vec<Promise> {
        self.push(&[Command::READ_TRAIL], 100, &[trail]);
        let report = judge(&History { operations: self.operations, ..History::default() });
        let mut broken: Vec<_> = report.violations.iter().map(|found| found.promise).collect();
        broken.dedup();
        broken
    }
}

/// Two acknowledged likes, at positions 1 and 2, and then whatever `more` adds.
fn after_two_likes(trail: &str, more: impl FnOnce(&mut Story)) -> Vec<Promise> {
    let mut story = Story::default();
    story.like(1, 1);
    story.like(2, 2);
    more(&mut story);
    story.broken(trail)
}

#[test]
fn an_acknowledged_write_must_survive() {
    assert_eq!(after_two_likes("1,2,", |_| {}), []);
    assert_eq!(after_two_likes("1,", |_| {}), [Promise::Saved]);
    let unplaced = |story: &mut Story| story.like(3, 3).outcome = Outcome::Unplaced;
    assert_eq!(after_two_likes("1,2,3,", unplaced), []);
    assert_eq!(after_two_likes("1,2,", unplaced), [Promise::Saved]);
}

#[test]
fn a_write_takes_effect_once_and_at_its_position() {
    assert_eq!(after_two_likes("1,2,2,", |_| {}), [Promise::OnePrefix]);
    assert_eq!(after_two_likes("2,1,", |_| {}), [Promise::OnePrefix]);
}

#[test]
fn a_read_shows_the_state_at_its_position() {
    assert_eq!(after_two_likes("1,2,", |story| story.count(1, "1").node = 1), []);
    assert_eq!(after_two_likes("1,2,", |story| story.count(1, "2").node = 1), [Promise::OnePrefix]);
    assert_eq!(after_two_likes("1,2,", |story| story.count(2, "1").node = 1), [Promise::OnePrefix]);
}

#[test]
fn a_current_read_misses_no_write_and_nothing_that_another_has_shown() {
    fn read(story: &mut Story, node: usize, position: u64, is_current: bool) {
        let operation = story.count(position, &position.to_string());
        (operation.node, operation.is_current) = (node, is_current);
    }
    assert_eq!(after_two_likes("1,2,", |story| read(story, 1, 2, true)), []);
    assert_eq!(after_two_likes("1,2,", |story| read(story, 1, 1, true)), [Promise::Linearizable]);
    let after_a_glimpse = |is_current| {
        after_two_likes("1,2,3,", |story| {
            story.like(3, 3).outcome = Outcome::Uncertain;
            read(story, 1, 3, true);
            read(story, 2, 2, is_current);
        })
    };
    assert_eq!([false, true].map(after_a_glimpse), [vec![], vec![Promise::Linearizable]]);
}

#[test]
fn an_uncertain_block_is_all_or_nothing_and_never_undone() {
    let seen = |trail, length, count| {
        after_two_likes(trail, |story| {
            story.like(3, 3).outcome = Outcome::Uncertain;
            let page = [Command(Key::Trail, Verb::Strlen), Command(Key::Counter, Verb::Get)];
            story.push(&page, 5, &[length, count]);
        })
    };
    assert_eq!(seen("1,2,", ":4", "2"), []);
    assert_eq!(seen("1,2,3,", ":4", "2"), []);
    assert_eq!(seen("1,2,3,", ":6", "3"), []);
    assert_eq!(seen("1,2,3,", ":6", "2"), [Promise::OnePrefix], "half a block");
    assert_eq!(seen("1,2,", ":6", "3"), [Promise::OnePrefix], "seen, then undone");
}

#[test]
fn an_uncertain_bare_write_happens_at_most_once_and_at_one_position() {
    let seen = |reads: [(u64, &str); 2]| {
        after_two_likes("1,2,", |story| {
            story.push(&[Command(Key::Counter, Verb::IncrBy(1))], 0, &[]).outcome =
                Outcome::Uncertain;
            reads.into_iter().for_each(|(position, reply)| story.count(position, reply).node = 1);
        })
    };
    assert_eq!(seen([(5, "2"), (6, "2")]), []);
    assert_eq!(seen([(5, "2"), (6, "3")]), []);
    assert_eq!(seen([(5, "3"), (6, "2")]), [Promise::OnePrefix]);
    assert_eq!(seen([(5, "3"), (6, "4")]), [Promise::OnePrefix]);
    assert_eq!(seen([(5, "2"), (5, "3")]), [Promise::OnePrefix]);
}

#[test]
fn a_deleted_collection_leaves_no_members_behind() {
    let size_after = |size| {
        after_two_likes("1,2,", |story| {
            story.push(&[Command(Key::Set, Verb::Sadd(Span(0, 1000)))], 3, &[":1000"]);
            story.push(&[Command(Key::Set, Verb::Del)], 4, &[":1"]);
            story.push(&[Command(Key::Set, Verb::Sadd(Span(0, 1)))], 5, &[":1"]);
            story.push(&[Command(Key::Set, Verb::Smembers)], 5, &[size]);
        })
    };
    assert_eq!(size_after("[m000000 ]"), []);
    assert_eq!(size_after("[m000000 m000007 ]"), [Promise::OnePrefix]);
}

#[test]
fn a_node_never_goes_back() {
    let second_read_on = |node| {
        after_two_likes("1,2,", |story| {
            story.count(2, "2").node = 1;
            story.count(1, "1").node = node;
        })
    };
    assert_eq!(second_read_on(2), []);
    assert_eq!(second_read_on(1), [Promise::Monotonic]);
}

#[test]
fn a_read_is_fresh_and_honours_at() {
    let stale = |milliseconds, at| {
        after_two_likes("1,2,", |story| {
            story.wait(milliseconds);
            let read = story.count(1, "1");
            (read.node, read.at) = (1, at);
        })
    };
    assert_eq!(stale(1990, Some(1)), []);
    assert_eq!(stale(2010, None), [Promise::Fresh]);
    assert_eq!(stale(0, Some(2)), [Promise::Fresh]);
}

#[test]
fn a_primary_never_answers_from_the_past() {
    let read = |story: &mut Story| {
        let read = story.count(1, "1");
        (read.node, read.primary_in) = (1, Some(1));
    };
    assert_eq!(after_two_likes("1,2,", read), [Promise::Linearizable]);
    let idle_write =
        |story: &mut Story| story.push(&[Command(Key::Set, Verb::Del)], 1, &[":0"]).node = 1;
    assert_eq!(after_two_likes("1,2,", idle_write), [Promise::Linearizable]);
    let write_before_a_finished_read = |story: &mut Story| {
        story.text(9, "(nil)").node = 1;
        story.like(3, 3);
    };
    assert_eq!(after_two_likes("1,2,4,", write_before_a_finished_read), [Promise::Linearizable]);
}

#[test]
fn there_is_one_writer() {
    let then = |position, epoch| {
        after_two_likes("1,2,3,", |story| {
            story.operations[1].primary_in = Some(5);
            let write = story.like(position, 3);
            (write.node, write.primary_in, write.sent) = (1, Some(epoch), 20);
        })
    };
    assert_eq!(then(3, 6), []);
    assert_eq!(then(2, 6), [Promise::OneWriter], "one position");
    assert_eq!(then(3, 5), [Promise::OneWriter], "one epoch");
    assert_eq!(then(3, 4), [Promise::OneWriter], "fenced");
}

#[test]
fn a_pipeline_keeps_its_order() {
    let read_on = |connection| {
        after_two_likes("1,2,", |story| {
            let read = story.count(1, "1");
            (read.connection, read.sent) = (connection, 20);
        })
    };
    assert_eq!(read_on(9), []);
    assert_eq!(read_on(2), [Promise::ConnectionOrder]);
    let two_uncertain = |story: &mut Story| {
        for _ in 0..2 {
            let write = story.like(0, 0);
            (write.connection, write.outcome) = (9, Outcome::Uncertain);
        }
    };
    assert_eq!(after_two_likes("1,2,3,4,", two_uncertain), []);
    assert_eq!(after_two_likes("1,2,4,3,", two_uncertain), [Promise::ConnectionOrder]);
}

#[test]
fn errors_tell_the_truth() {
    let refused =
        |story: &mut Story| story.like(3, 3).outcome = Outcome::Refused("READONLY".into());
    assert_eq!(after_two_likes("1,2,", refused), []);
    assert_eq!(after_two_likes("1,2,3,", refused), [Promise::Errors]);
    let odd = |story: &mut Story| story.like(3, 3).outcome = Outcome::Unexpected("ERR".into());
    assert_eq!(after_two_likes("1,2,", odd), [Promise::Errors]);
}

#[test]
fn watch_stops_a_block_whose_key_changed() {
    assert_eq!(after_two_likes("1,2,3,", |story| story.like(3, 3).watched = Some(4)), []);
    assert_eq!(
        after_two_likes("1,2,3,", |story| story.like(3, 3).watched = Some(2)),
        [Promise::Watch]
    );
}

#[test]
fn a_key_expires_on_time_for_good_and_at_one_position() {
    let seen = |reads: &[(u64, u64, &str)]| {
        after_two_likes("1,2,", |story| {
            story.push(&[Command(Key::Text, Verb::SetPx(1, 1000))], 3, &["OK"]);
            for &(milliseconds, position, reply) in reads {
                story.wait(milliseconds);
                story.text(position, reply);
            }
        })
    };
    assert_eq!(seen(&[(1000, 4, "v1~"), (0, 5, "(nil)")]), []);
    assert_eq!(seen(&[(500, 4, "(nil)")]), [Promise::OnePrefix], "early");
    assert_eq!(seen(&[(4100, 4, "v1~")]), [Promise::Expiry], "late");
    assert_eq!(seen(&[(1000, 4, "(nil)"), (0, 5, "v1~")]), [Promise::OnePrefix], "back again");
    assert_eq!(seen(&[(1000, 4, "v1~"), (0, 4, "(nil)")]), [Promise::OnePrefix], "two states");
}

#[test]
fn what_could_not_be_checked_is_no_pass() {
    assert!(!judge(&History::default()).passed());
    let mut story = Story::default();
    story.like(1, 1);
    let mut history = History { operations: story.operations.clone(), ..History::default() };
    assert!(!judge(&history).passed(), "never read back");
    history.operations.push(story.push(&[Command::READ_TRAIL], 1, &["1,"]).clone());
    assert!(judge(&history).passed());
    history.failures.push("verify failed".into());
    assert!(!judge(&history).passed());
}

#[test]
fn a_failover_is_measured_between_acknowledgements() {
    let mut story = Story::default();
    story.count(0, "(nil)").node = 2;
    story.like(1, 1);
    let refused = story.count(0, "");
    (refused.node, refused.outcome) = (2, Outcome::Refused("MASTERDOWN".into()));
    story.wait(700);
    story.like(2, 2).node = 1;
    let report = judge(&History { operations: story.operations, ..History::default() });
    assert!(report.to_string().contains("node 0 to 1: gap 700 ms, 1 reads refused"), "{report}");
}

//! These count runs and batches, on an engine that has half of its keys at hand.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use abreast_cluster::ClockTrust;
use abreast_engine::InMemory;
use abreast_log::{Epoch, Point};
use abreast_store::{Answers, LockSet, Options};
use abreast_vfs::sim::SimDisk;

use super::*;
use crate::exec::jobs::{Single, Watch};
use crate::exec::{self, Attempt, Job, Lack, Outcome};

/// A command that counts how often it runs.
struct Counted<'a>(Single<'a>, &'a Cell<usize>);

impl Job for Counted<'_> {
    type Effect = ();

    fn writes(&self) -> bool {
        self.0.writes()
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        self.0.lock_set(store)
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.0.keys(visit);
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
    ) -> Result<(), Interrupted> {
        self.1.update(|runs| runs + 1);
        self.0.run(view, reply, attempt)
    }
}

fn with_command<T>(line: &str, take: impl FnOnce(Single<'_>) -> T) -> T {
    let args: Vec<_> = line.split(' ').map(str::as_bytes).collect();
    take(Single::of(&args))
}

fn numbered(count: usize, text: impl Fn(usize) -> String) -> Vec<String> {
    (0..count).map(text).collect()
}

struct Primary {
    store: Arc<Store>,
    sequencer: Sequencer,
    budget: &'static Budget,
    runs: usize,
    batches: usize,
}

impl Primary {
    fn open(backend: &InMemory) -> Self {
        let options = Options::with_public_secret(64 << 20);
        let store = Store::open_with(backend, "/store".as_ref(), options, |_| {}).unwrap();
        Self {
            sequencer: Sequencer::new(store.readable(), Epoch(1)),
            store,
            budget: crate::client::memory::budget_for(0),
            runs: 0,
            batches: 0,
        }
    }

    /// One whose engine has what these commands wrote, and whose cache is empty.
    fn cold(lines: &[String]) -> Self {
        let backend = InMemory::new(SimDisk::new(1).vfs());
        let mut first = Self::open(&backend);
        first.pipeline(lines);
        first.checkpoint();
        first.store.close();
        Self::open(&backend)
    }

    fn checkpoint(&self) {
        let (store, started) = (&self.store, Instant::now());
        self.sequencer.seal(Point::Verify).iter().for_each(|batch| store.publish(batch.header()));
        while store.checkpointed() != store.readable() {
            assert!(started.elapsed() < Duration::from_secs(60));
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn attempt(&mut self, line: &str) -> Result<String, Misses> {
        let (mut out, store, sequencer) = (Vec::new(), &self.store, &self.sequencer);
        let reply = &mut Reply::new(&mut out, Protocol::Resp2);
        let runs = Cell::from_mut(&mut self.runs);
        let outcome = with_command(line, |single| {
            let job = &Counted(single, runs);
            match job.writes() {
                true => exec::transact(
                    job,
                    store,
                    sequencer,
                    || 0,
                    IoMode::NonBlocking,
                    Default::default(),
                    reply,
                ),
                false => exec::read(
                    job,
                    store,
                    None,
                    || 0,
                    IoMode::NonBlocking,
                    ClockTrust::default(),
                    reply,
                ),
            }
        });
        match outcome.expect("it needs no thread") {
            Outcome::Lacks(Lack::Disk(misses)) => Err(misses),
            _ => Ok(String::from_utf8(out).unwrap()),
        }
    }

    fn submit(&mut self, misses: Misses) -> Answers {
        let (sender, answers) = channel();
        self.store.submit(misses, allowance_for_misses(self.budget), move |answers| {
            sender.send(answers).unwrap()
        });
        self.batches += 1;
        answers.recv().unwrap()
    }

    /// Answers some commands as a session does.
    fn pipeline(&mut self, lines: &[String]) -> Vec<String> {
        let mut replies = Vec::new();
        while let rest @ [line, ..] = &lines[replies.len()..] {
            let Err(misses) = self.attempt(line).map(|reply| replies.push(reply)) else { continue };
            let (store, sequencer) = (&self.store, Some(&self.sequencer));
            let mut dry_runs = DryRuns { store, sequencer, now_ms: 0, misses };
            for line in rest {
                with_command(line, |single| dry_runs.add_command(single.command, &single.args));
            }
            let answers = self.submit(dry_runs.misses);
            self.store.fill(answers);
        }
        replies
    }
}

#[test]
fn a_write_runs_once_if_its_key_is_at_hand_and_twice_if_not() {
    let mut primary = Primary::cold(&numbered(40, |n| format!("SET k{n} {n}")));
    for n in 0..40 {
        assert_eq!(primary.pipeline(&[format!("INCR k{n}")]), [format!(":{}\r\n", n + 1)]);
    }
    assert!((1..40).contains(&primary.batches));
    assert_eq!((primary.runs, primary.store.stats().fills), (40 + primary.batches, 40));
}

#[test]
fn the_misses_of_a_pipeline_are_read_together() {
    let mut primary = Primary::cold(&numbered(40, |n| format!("SET k{n} {n}")));
    let replies = primary.pipeline(&numbered(40, |n| format!("INCR k{}", n % 20)));
    assert_eq!(replies, numbered(40, |n| format!(":{}\r\n", n % 20 + 1 + n / 20)));
    assert_eq!((primary.runs, primary.batches, primary.store.stats().fills), (41, 1, 20));
}

#[test]
fn the_misses_of_an_mget_are_read_together() {
    let mut primary = Primary::cold(&numbered(100, |n| format!("SET k{n} v")));
    let mget = format!("MGET {}", numbered(100, |n| format!("k{n}")).join(" "));
    assert_eq!(primary.pipeline(&[mget]), [format!("*100\r\n{}", "$1\r\nv\r\n".repeat(100))]);
    assert_eq!((primary.runs, primary.batches, primary.store.stats().fills), (2, 1, 100));
}

#[test]
fn members_take_one_more_batch_than_their_headers() {
    let members = numbered(300, |n| format!("member-{n}")).join(" ");
    let mut primary = Primary::cold(&numbered(10, |n| format!("SADD s{n} {members}")));
    let replies = primary.pipeline(&numbered(10, |n| format!("SADD s{n} member-1 member-2 new")));
    assert_eq!(replies, [":1\r\n"; 10]);
    assert_eq!((primary.runs, primary.batches), (12, 2));
}

#[test]
fn a_batch_draws_on_the_budget_until_it_is_cached_and_shrinks_when_that_is_short() {
    let mut primary = Primary::cold(&numbered(100, |n| format!("SET k{n} v")));
    let mget = format!("MGET {}", numbered(100, |n| format!("k{n}")).join(" "));
    let (store, misses) = (&primary.store, Misses::default());
    let mut dry_runs = DryRuns { store, sequencer: None, now_ms: 0, misses };
    with_command(&mget, |single| dry_runs.add_command(single.command, &single.args));
    let misses = dry_runs.misses;
    let answers = primary.submit(misses);
    assert!(primary.budget.used() > 0);
    drop(answers);
    assert_eq!(primary.budget.used(), 0);

    let mut others = abreast_budget::Account::new(primary.budget);
    others.set(primary.budget.limit());
    assert_eq!(primary.pipeline(&[mget]), [format!("*100\r\n{}", "$1\r\nv\r\n".repeat(100))]);
    assert!(primary.batches > 10);
}

#[test]
fn a_watched_key_is_cached_at_once_so_that_a_checkpoint_does_not_count_as_a_change() {
    let mut primary = Primary::cold(&["SET k v".to_owned()]);
    let (watch, mut out) = (Watch { keys: &[b"k"], context: &Context::PUBLIC }, Vec::new());
    let reply = &mut Reply::new(&mut out, Protocol::Resp2);
    exec::read(&watch, &primary.store, None, || 0, IoMode::Blocking, ClockTrust::default(), reply)
        .unwrap();
    assert_eq!(primary.pipeline(&["GET k".to_owned()]), ["$1\r\nv\r\n"]);
    assert_eq!(primary.store.stats().fills, 1);
}

#[test]
fn an_answer_that_comes_late_does_not_undo_a_write() {
    let mut primary = Primary::cold(&numbered(20, |n| format!("SET k{n} old")));
    let miss = |n| Some((n, primary.attempt(&format!("GET k{n}")).err()?));
    let (n, misses) = (0..20).find_map(miss).unwrap();
    let late = primary.submit(misses);
    primary.pipeline(&[format!("DEL k{n}")]);
    primary.checkpoint();
    primary.store.fill(late);
    assert_eq!(primary.pipeline(&[format!("GET k{n}")]), ["$-1\r\n"]);
}

#[test]
fn a_store_that_closes_wakes_the_request_that_was_about_to_be_parked() {
    let mut primary = Primary::cold(&numbered(20, |n| format!("SET k{n} v")));
    let misses = (0..20).find_map(|n| primary.attempt(&format!("GET k{n}")).err()).unwrap();
    primary.store.close();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(read(&primary.store, misses, primary.budget));
}

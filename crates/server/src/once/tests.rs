//! `ONCE` on a store with no cluster, where a test sets the time and decides what commits.

use std::collections::HashMap;
use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;
use std::sync::Arc;

use abreast_commands::{Args, Attempt, Context};
use abreast_log::{Epoch, Point, Position, Sequencer};
use abreast_resp::Protocol;
use abreast_store::Options;
use abreast_view::{ByName, Direction, HashSecret, OnceTable};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::blocking::BlockingJob;
use crate::exec::jobs::Single;
use crate::exec::{Limits, Outcome, transact};

const MINUTE_MS: u64 = 60_000;

struct Primary {
    store: Arc<Store>,
    sequencer: Sequencer,
    now_ms: u64,
    _dir: tempfile::TempDir,
}

fn ticket(client: &str, number: u64) -> Ticket {
    Ticket::new(&HashSecret::PUBLIC, "default", client.as_bytes(), number.try_into().unwrap())
}

impl Primary {
    fn new() -> Self {
        let _dir = tempfile::tempdir().unwrap();
        let store = Store::open(_dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
        let sequencer = Sequencer::new(store.readable(), Epoch(1));
        Self { store, sequencer, now_ms: 1_000_999, _dir }
    }

    /// Logs a job's record, and does not commit it.
    fn log<J: Job>(&self, job: &J) -> (Position, J::Effect, String) {
        self.log_in(IoMode::NonBlocking, job)
    }

    fn log_in<J: Job>(&self, io_mode: IoMode, job: &J) -> (Position, J::Effect, String) {
        let mut out = Vec::new();
        let reply = &mut Reply::new(&mut out, Protocol::Resp2);
        let now_ms = || self.now_ms;
        let outcome =
            transact(job, &self.store, &self.sequencer, now_ms, io_mode, Limits::default(), reply);
        let Ok(Outcome::Tentative(position, effect)) = outcome else { panic!("it was refused") };
        (position, effect, String::from_utf8(out).unwrap().trim_end().to_owned())
    }

    fn log_once(&self, ticket: &Ticket, request: &str) -> (Position, (), String) {
        let words = Vec::from_iter(request.split(' ').map(str::as_bytes));
        self.log(&Once::new(&Single::of(&words), ticket))
    }

    fn commit(&self) {
        self.sequencer.seal(Point::Plain).iter().for_each(|it| self.store.publish(it.header()));
    }

    fn once(&self, client: &str, number: u64, request: &str) -> String {
        let (.., reply) = self.log_once(&ticket(client, number), request);
        self.commit();
        reply
    }

    fn sweep(&self) {
        for table in OnceTable::all() {
            sweep::sweep(&self.store, table, self.now_ms, |job| Some(self.log(job).1)).unwrap();
        }
        self.commit();
    }

    fn objects(&self) -> usize {
        let (mut snapshot, mut count) = (self.store.snapshot(IoMode::Blocking), 0);
        for table in OnceTable::all() {
            let visit = &mut |_: &[u8], _: &[u8]| {
                count += 1;
                ControlFlow::Continue(())
            };
            snapshot.scan(table.key(), (Unbounded, Unbounded), Direction::Forward, visit).unwrap();
        }
        count
    }
}

#[test]
fn numbers_in_any_order_get_what_a_plain_map_would_give_and_are_all_forgotten() {
    for seed in 0..6 {
        let (mut primary, mut rng) = (Primary::new(), SmallRng::seed_from_u64(seed));
        let (mut saved, mut value) = (HashMap::new(), String::new());
        let mut highest: u64 = [1, 5000, i64::MAX as u64 - (1 << 30)][seed as usize % 3];
        saved.insert(highest, primary.once("c", highest, "GETSET k "));
        for step in 0..[50, 10_000][seed as usize % 2] {
            let number = match rng.random_range(0..1000) {
                0 => highest + rng.random_range(900..2100),
                1..500 => highest + rng.random_range(1..4),
                500..600 => highest.saturating_sub(rng.random_range(0..10)).max(1),
                600..700 => highest.saturating_sub(rng.random_range(1015..1035)).max(1),
                _ => highest.saturating_sub(rng.random_range(0..1100)).max(1),
            };
            let new = format!("{step:0width$}", width = rng.random_range(1..60));
            let reply = primary.once("c", number, &format!("GETSET k {new}"));
            if number + 1024 <= highest {
                assert!(reply.starts_with("-TOOOLD"), "{seed}: {number} of {highest}");
                continue;
            }
            let run = || format!("${}\r\n{}", value.len(), std::mem::replace(&mut value, new));
            assert_eq!(reply, saved.entry(number).or_insert_with(run).trim_end(), "{seed}");
            highest = highest.max(number);
        }
        assert!(primary.objects() < 1400);
        primary.now_ms += 11 * MINUTE_MS;
        primary.sweep();
        assert_eq!(primary.objects(), 0);
    }
}

#[test]
fn a_repeat_of_an_uncommitted_write_logs_nothing_and_waits_for_that_write() {
    let (primary, ticket) = (Primary::new(), &ticket("c", 1));
    let first = primary.log_once(ticket, "INCR n");
    assert_eq!(primary.log_once(ticket, "INCR n"), first);
    assert_eq!(primary.sequencer.assigned(), first.0);
}

#[test]
fn a_client_is_remembered_for_ten_minutes_after_a_write_or_a_repeat() {
    let mut primary = Primary::new();
    assert_eq!(primary.once("c", 1, "INCR n"), ":1");
    for pause_ms in [29_000, 10 * MINUTE_MS, 10 * MINUTE_MS] {
        primary.now_ms += pause_ms;
        primary.sweep();
        assert_eq!(primary.once("c", 1, "INCR n"), ":1");
    }
    primary.now_ms += 11 * MINUTE_MS;
    primary.sweep();
    assert_eq!(primary.once("c", 1, "INCR n"), ":2");
}

#[test]
fn a_command_that_has_to_wait_counts_as_a_use() {
    let mut primary = Primary::new();
    primary.once("c", 1, "INCR n");
    primary.now_ms += 9 * MINUTE_MS;
    let words = [&b"BLPOP"[..], b"q", b"0"];
    let context = Context { attempt: Attempt::First, ..Context::PUBLIC };
    let pop = BlockingJob(Single { args: Args::new(&words, &context), ..Single::of(&words) });
    assert!(primary.log(&Once::new(&pop, &ticket("c", 2))).1.is_some());
    primary.now_ms += 9 * MINUTE_MS;
    primary.sweep();
    assert_eq!(primary.once("c", 1, "INCR n"), ":1");
}

#[test]
fn a_sweep_spares_a_client_that_comes_back_meanwhile() {
    let mut primary = Primary::new();
    primary.once("c", 1, "INCR n");
    primary.now_ms += 11 * MINUTE_MS;
    sweep::sweep(&primary.store, ticket("c", 1).table, primary.now_ms, |job| {
        primary.log_once(&ticket("c", 2), "INCR n");
        Some(primary.log(job).1)
    });
    assert_eq!([3, 1].map(|number| primary.once("c", number, "INCR n")), [":3", ":1"]);
}

#[test]
fn a_sweep_reaches_every_idle_client_of_a_crowded_table() {
    let (mut primary, first) = (Primary::new(), ticket("c", 1));
    for n in 0..10_000 {
        let mut in_same_table = first;
        in_same_table.client = ticket(&n.to_string(), 1).client;
        primary.now_ms += if n == 9000 { 11 * MINUTE_MS } else { 0 };
        primary.log_once(&in_same_table, "INCR n");
    }
    primary.commit();
    primary.sweep();
    assert_eq!(primary.objects(), 1000);
}

#[test]
fn a_flush_on_a_full_disk_drops_older_replies_and_lets_no_write_run_twice() {
    let mut primary = Primary::new();
    for client in ["other", "flusher"] {
        (1..=9).for_each(|number| drop(primary.once(client, number, "INCR n")));
    }
    primary.once("long", 1, &format!("SET k {}", "x".repeat(10_000)));
    (2..=40).for_each(|number| drop(primary.once("long", number, "GET k")));

    let (words, context) = ([&b"FLUSHALL"[..]], Context { is_disk_full: true, ..Context::PUBLIC });
    let flush = Single { args: Args::new(&words, &context), ..Single::of(&words) };
    primary.log_in(IoMode::Blocking, &Once::new(&flush, &ticket("flusher", 10)));
    primary.commit();
    assert_eq!(primary.objects(), 3);

    assert_eq!(primary.once("other", 20, "INCR n"), ":1");
    for (client, number) in [("other", 7), ("flusher", 7), ("long", 39), ("long", 40)] {
        assert!(primary.once(client, number, "INCR n").starts_with("-TOOOLD"), "{client} {number}");
    }
    assert_eq!(
        [8, 9, 10].map(|number| primary.once("other", number, "INCR n")),
        [":8", ":9", ":2"]
    );
    assert_eq!(primary.once("flusher", 10, "INCR n"), "+OK");
    primary.now_ms += 11 * MINUTE_MS;
    primary.sweep();
    assert_eq!(primary.objects(), 0);
}

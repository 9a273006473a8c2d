//! `ONCE` on a store with no cluster, where a test sets the time and decides what commits.

use std::collections::HashMap;
use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;
use std::sync::Arc;

use abreast_commands::{Args, Attempt, Context, FullDisk};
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
    readings: sweep::Readings,
    idle_before: u64,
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
        let (readings, idle_before) = Default::default();
        Self { store, sequencer, now_ms: 1_000_999, readings, idle_before, _dir }
    }

    fn wait(&mut self, ms: u64) {
        let pause_ms = sweep::PAUSE.as_millis() as u64;
        for _ in 0..ms / pause_ms {
            self.now_ms += pause_ms;
            self.idle_before = self.readings.add(self.now_ms);
        }
        self.now_ms += ms % pause_ms;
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
            sweep::sweep(&self.store, table, self.idle_before, |job| Some(self.log(job).1))
                .unwrap();
        }
        self.commit();
    }

    fn flush_full_disk(&self, room_bytes: u32) {
        self.flush_with_room(room_bytes, if room_bytes > 1 { 7 << 20 } else { 3 << 20 });
    }

    fn flush_with_room(&self, room_bytes: u32, wipe_bytes: u32) {
        let full_disk =
            Some(FullDisk { room_bytes, wipe_bytes, once_idle_before: self.idle_before });
        let (words, context) = ([&b"FLUSHALL"[..]], Context { full_disk, ..Context::PUBLIC });
        let flush = Single { args: Args::new(&words, &context), ..Single::of(&words) };
        self.log_in(IoMode::Blocking, &Once::new(&flush, &ticket("flusher", 10)));
        self.commit();
    }

    fn finish_flush(&self) {
        let disk =
            FullDisk { room_bytes: 1, wipe_bytes: 3 << 20, once_idle_before: self.idle_before };
        let mut locks = self.store.lock_set();
        locks.add_everything();
        let mut transaction =
            self.store.begin(&self.sequencer, locks, self.now_ms, IoMode::Blocking).unwrap();
        abreast_commands::finish_flush(&mut transaction, disk, true).unwrap();
        transaction.commit().unwrap();
        self.commit();
    }

    fn objects(&self) -> usize {
        OnceTable::all().map(|table| self.objects_of(table, 0)).sum()
    }

    /// How many objects of `table` have at least `least_bytes`.
    fn objects_of(&self, table: OnceTable, least_bytes: usize) -> usize {
        let (mut snapshot, mut count) = (self.store.snapshot(IoMode::Blocking), 0);
        let visit = &mut |_: &[u8], value: &[u8]| {
            count += usize::from(value.len() >= least_bytes);
            ControlFlow::Continue(())
        };
        snapshot.scan(table.key(), (Unbounded, Unbounded), Direction::Forward, visit).unwrap();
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
        primary.wait(11 * MINUTE_MS);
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
        primary.wait(pause_ms);
        primary.sweep();
        assert_eq!(primary.once("c", 1, "INCR n"), ":1");
    }
    primary.wait(11 * MINUTE_MS);
    primary.sweep();
    assert_eq!(primary.once("c", 1, "INCR n"), ":2");
}

#[test]
fn a_command_that_has_to_wait_counts_as_a_use() {
    let mut primary = Primary::new();
    primary.once("c", 1, "INCR n");
    primary.wait(9 * MINUTE_MS);
    let words = [&b"BLPOP"[..], b"q", b"0"];
    let context = Context { attempt: Attempt::First, ..Context::PUBLIC };
    let mailbox = Default::default();
    let pop =
        BlockingJob(Single { args: Args::new(&words, &context), ..Single::of(&words) }, &mailbox);
    assert!(primary.log(&Once::new(&pop, &ticket("c", 2))).1.is_some());
    primary.wait(9 * MINUTE_MS);
    primary.sweep();
    assert_eq!(primary.once("c", 1, "INCR n"), ":1");
}

#[test]
fn a_jump_of_the_logs_time_does_not_count_as_idleness() {
    let mut primary = Primary::new();
    for uptime_ms in [0, 20 * MINUTE_MS] {
        primary.wait(uptime_ms);
        let first = primary.once("c", 1, "INCR n");
        primary.now_ms += 15 * MINUTE_MS;
        primary.wait(10 * MINUTE_MS);
        primary.sweep();
        assert_eq!(primary.once("c", 1, "INCR n"), first);
        primary.wait(11 * MINUTE_MS);
        primary.sweep();
        assert_eq!(primary.objects(), 0);
    }
}

#[test]
fn a_sweep_spares_a_client_that_comes_back_meanwhile() {
    let mut primary = Primary::new();
    primary.once("c", 1, "INCR n");
    primary.wait(11 * MINUTE_MS);
    sweep::sweep(&primary.store, ticket("c", 1).table, primary.idle_before, |job| {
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
        primary.wait(if n == 9000 { 11 * MINUTE_MS } else { 0 });
        primary.log_once(&in_same_table, "INCR n");
    }
    primary.commit();
    primary.sweep();
    assert_eq!(primary.objects(), 1000);
}

#[test]
fn a_long_reply_is_deleted_as_soon_as_it_leaves_the_window() {
    for step in [1, 2, 7, 1023, 1024, 5000] {
        let primary = Primary::new();
        primary.once("c", 1, &format!("SET k {}", "x".repeat(1000)));
        (2..=50).for_each(|number| drop(primary.once("c", number, "GET k")));
        for highest in (50..=1100 + step).step_by(step as usize) {
            primary.once("c", highest, "INCR n");
            let in_window = (2..=50).filter(|number| number + 1024 > highest).count();
            assert_eq!(primary.objects_of(ticket("c", 1).table, 1000), in_window, "{highest}");
        }
    }
}

#[test]
fn a_flush_on_a_full_disk_forgets_nothing_that_it_can_write_again_or_leave_in_place() {
    for (reply_bytes, room_bytes, is_wipe) in [
        (10_000, 1, true),
        (100_000, 100_000, true),
        (200_000, 4 << 20, false),
        (200_000, 100_000, false),
    ] {
        let primary = Primary::new();
        primary.once("c", 1, &format!("SET k {}", "x".repeat(reply_bytes)));
        let replies = || Vec::from_iter((2..=40).map(|number| primary.once("c", number, "GET k")));
        let first = replies();
        primary.flush_full_disk(room_bytes);
        assert!(replies() == first);
        assert_eq!(primary.once("c", 41, "GET k"), "$-1");
        assert_eq!(primary.store.readable().totals.keys == 0, is_wipe);
    }
}

#[test]
fn a_flush_with_no_room_to_delete_is_a_wipe_among_very_many_clients() {
    let mut primary = Primary::new();
    for (name, pause_ms) in [("idle", 11 * MINUTE_MS), ("live", 0)] {
        (0..150_000)
            .for_each(|n| drop(primary.log_once(&ticket(&format!("{name}{n}"), 1), "INCR n")));
        primary.commit();
        primary.wait(pause_ms);
    }
    primary.flush_full_disk(100_000);
    assert_eq!((primary.store.readable().totals.keys, primary.objects()), (0, 150_001));
    assert_eq!(primary.once("live0", 1, "INCR n"), ":150001");
}

#[test]
fn a_flush_with_no_room_at_all_drops_older_replies_and_lets_no_write_run_twice() {
    let mut primary = Primary::new();
    for client in ["other", "flusher"] {
        (1..=9).for_each(|number| drop(primary.once(client, number, "INCR n")));
    }
    primary.once("long", 1, &format!("SET k {}", "x".repeat(100_000)));
    (2..=40).for_each(|number| drop(primary.once("long", number, "GET k")));

    primary.flush_full_disk(1);
    assert_eq!(primary.once("other", 7, "INCR n"), ":7");
    primary.finish_flush();
    assert_eq!((primary.store.readable().totals.keys, primary.objects()), (0, 3));

    assert_eq!(primary.once("other", 20, "INCR n"), ":1");
    for (client, number) in [("other", 7), ("flusher", 7), ("long", 39), ("long", 40)] {
        assert!(primary.once(client, number, "INCR n").starts_with("-TOOOLD"), "{client} {number}");
    }
    assert_eq!(
        [8, 9, 10].map(|number| primary.once("other", number, "INCR n")),
        [":8", ":9", ":2"]
    );
    assert_eq!(primary.once("flusher", 10, "INCR n"), "+OK");
    primary.wait(11 * MINUTE_MS);
    primary.sweep();
    assert_eq!(primary.objects(), 0);
}

#[test]
fn a_flush_with_no_reserve_writes_again_all_that_the_log_has_room_for() {
    let primary = Primary::new();
    primary.once("c", 1, &format!("SET k {}", "x".repeat(200_000)));
    let replies = || Vec::from_iter((2..=40).map(|number| primary.once("c", number, "GET k")));
    let first = replies();
    primary.flush_with_room(1, 12 << 20);
    assert!(replies() == first);
    assert_eq!(primary.store.readable().totals.keys, 0);
}

#[test]
fn a_flush_is_not_finished_at_once_while_a_database_has_keys() {
    let primary = Primary::new();
    primary.once("c", 1, &format!("SET k {}", "x".repeat(100_000)));
    (2..=40).for_each(|number| drop(primary.once("c", number, "GET k")));
    primary.flush_full_disk(1);
    primary.once("c", 41, "INCR n");
    primary.finish_flush();
    assert_eq!(primary.once("c", 42, "INCR n"), ":2");
}

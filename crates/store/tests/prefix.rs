//! Interleavings of a reader with the threads that publish, drop versions and checkpoint.
//!
//! The shipped source file is compiled here as it is, with shuttle's locks in place of the crates
//! that it names. So this takes `arc-swap` at its word, that a load and a store are each atomic;
//! `stress.rs` runs the real one.

#![expect(missing_docs, reason = "the stand-ins are public only as their originals are")]

extern crate self as arc_swap;
extern crate self as parking_lot;

#[path = "../src/mvcc/prefix.rs"]
mod prefix;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use abreast_log::{Mark, Position};
use prefix::Prefixes;
use shuttle::thread;

#[derive(Debug)]
pub struct Mutex<T>(shuttle::sync::Mutex<T>);
#[derive(Debug)]
pub struct ArcSwap<T>(Mutex<Arc<T>>);
pub type Guard<T> = T;

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(shuttle::sync::Mutex::new(value))
    }

    pub fn lock(&self) -> shuttle::sync::MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }
}

impl<T> ArcSwap<T> {
    pub fn new(value: Arc<T>) -> Self {
        Self(Mutex::new(value))
    }

    pub fn load(&self) -> Guard<Arc<T>> {
        self.0.lock().clone()
    }

    pub fn store(&self, value: Arc<T>) {
        *self.0.lock() = value;
    }
}

fn mark(position: u64) -> Mark {
    Mark { position: Position(position), ..Mark::default() }
}

/// Runs `other` beside a reader and a publisher, in many orders. It marks the positions that it
/// takes to be unread, and the reader must never find its own among them.
fn explore(other: fn(&Prefixes, &[AtomicBool])) {
    const LAST: u64 = 3;
    let scenario = move || {
        let prefixes = Arc::new(Prefixes::new(mark(0)));
        let unread: Arc<[AtomicBool; LAST as usize + 1]> = Arc::default();
        let shared = (prefixes.clone(), unread.clone());
        thread::spawn(move || other(&shared.0, &*shared.1));
        let publisher = prefixes.clone();
        thread::spawn(move || (1..=LAST).for_each(|end| drop(publisher.publish(mark(end)))));

        let snapshot = prefixes.current();
        thread::yield_now();
        assert!(!unread[snapshot.end.position.0 as usize].load(Ordering::Relaxed));
    };
    let scheduler = shuttle::scheduler::RandomScheduler::new_from_seed(1, 50_000);
    shuttle::Runner::new(scheduler, shuttle::Config::new()).run(scenario);
}

#[test]
fn a_writer_never_drops_a_version_that_a_reader_sees() {
    explore(|prefixes, dropped| {
        // An object that every record writes, and a writer whose prefix may be out of date.
        let prefix = prefixes.current();
        for (from, dropped) in (0..).map(Position).zip(dropped) {
            dropped.store(!prefix.may_read(from, Some(from.next())), Ordering::Relaxed);
        }
    });
}

#[test]
fn a_checkpoint_never_misses_an_older_reader() {
    explore(|prefixes, overtaken| {
        let end = prefixes.current().end.position;
        if !prefixes.any_before(end) {
            overtaken[..end.0 as usize].iter().for_each(|at| at.store(true, Ordering::Relaxed));
        }
    });
}

#[test]
fn a_slow_reader_pins_its_own_version_and_no_others() {
    let scenario = || {
        let prefixes = Prefixes::new(mark(0));
        let slow = prefixes.publish(mark(1));
        let kept = |end| {
            let prefix = prefixes.publish(mark(end));
            let may_read = |from: &u64| prefix.may_read(Position(*from), Some(Position(from + 1)));
            (0..=end).filter(may_read).collect::<Vec<_>>()
        };
        assert_eq!([2, 3, 4].map(kept)[2], [1, 3, 4]);
        drop(slow);
        assert_eq!(kept(5), [4, 5]);
    };
    shuttle::check_dfs(scenario, None);
}

#[test]
fn an_old_prefix_counts_as_a_slow_reader_unless_only_a_checkpoint_holds_it() {
    let scenario = || {
        let prefixes = Prefixes::new(mark(0));
        let checkpoint = prefixes.publish(mark(1));
        checkpoint.is_held_by_checkpoint.store(true, Ordering::Relaxed);
        let reader = prefixes.current();
        let slow = Vec::from_iter((2..50).map(|end| prefixes.publish(mark(end)).has_slow_reader));
        assert!(!slow[0] && slow[20..].iter().all(|is_slow| *is_slow));
        drop(reader);
        assert!(!prefixes.publish(mark(50)).has_slow_reader);
    };
    shuttle::check_dfs(scenario, None);
}

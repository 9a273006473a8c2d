//! Three workers at one claim, in every order.
//!
//! `window.rs` lets shuttle switch threads at each lock, unlock and join, and with three workers that
//! search does not end. But the claims have no state outside their one lock, and nobody waits while
//! holding it. So all that can differ is the order in which it is taken, and here threads are
//! switched only just before that. The shipped source file is compiled as it is.

extern crate self as parking_lot;

#[path = "../src/claims.rs"]
mod claims;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::Position;

use crate::claims::Claims;

const WORKERS: u64 = 3;

#[derive(Default)]
struct Mutex<T>(std::sync::Mutex<T>);

impl<T> Mutex<T> {
    fn lock(&self) -> std::sync::MutexGuard<'_, T> {
        // Under shuttle, this is a chance to switch and nothing else.
        shuttle::thread::sleep(Duration::ZERO);
        self.0.try_lock().expect("nobody waits while holding the lock")
    }
}

/// Who has done which piece of work, in order.
type Done = Vec<(u64, u64)>;

static OUTCOMES: std::sync::Mutex<BTreeSet<Done>> = std::sync::Mutex::new(BTreeSet::new());

/// Each worker has one piece of work for the same key. All of it must be done, once, and the claim
/// must be free at the end.
fn share_a_claim() {
    let shared = Arc::new((Claims::new(), std::sync::Mutex::new(Done::new())));
    for (own, shared) in (0..).zip(vec![shared; WORKERS as usize]) {
        shuttle::thread::spawn(move || {
            let (claims, done) = &*shared;
            let mut next = claims.take_or_leave(0, Position(own), || own).then_some(own);
            while let Some(work) = next {
                done.lock().unwrap().push((own, work));
                next = claims.next(0);
            }
            if let Some((claims, done)) = Arc::into_inner(shared) {
                let done = done.into_inner().unwrap();
                let mut work = Vec::from_iter(done.iter().map(|(_, work)| *work));
                work.sort_unstable();
                assert!(work.into_iter().eq(0..WORKERS), "{done:?}");
                assert!(claims.take_or_leave(0, Position::ZERO, || 0), "the claim is still taken");
                OUTCOMES.lock().unwrap().insert(done);
            }
        });
    }
}

#[test]
fn three_workers_at_one_claim_in_every_order() {
    shuttle::check_dfs(share_a_claim, None);
    // The work is done in any of six orders, and each piece but the first by its own worker or by
    // the one that did the last.
    assert_eq!(OUTCOMES.lock().unwrap().len(), 6 * 2 * 2);
}

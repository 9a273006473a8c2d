//! Deletes keys that have expired and that nobody touches.
//!
//! Reads already treat such a key as gone, so this only frees its space and corrects `DBSIZE`.
//! There is no index of deadlines, which would cost every write that sets one. Instead the primary
//! walks all the keys: slowly while it finds little, and faster while it finds a lot.

use std::time::Duration;

use abreast_budget::thread_cpu_time;
use abreast_cluster::{Node, Service};
use abreast_commands::{deadline, key_name, reap, stored_key};
use abreast_resp::{Protocol, Reply};
use abreast_store::{Pace, Scope, Store, Versioned};
use abreast_view::{Interrupted, View};

use crate::execute::{Job, execute};

const KEYS_A_STEP: usize = 500;
const PAUSE: Duration = Duration::from_millis(100);
const HURRIED_PAUSE: Duration = Duration::from_millis(2);
/// While it finds little, the sweeper rests for at least this many times the CPU time of its last
/// step. A step reads its keys' values, so with a fixed pause a few large ones kept a core busy.
const REST_PER_WORK: u32 = 10;

pub(crate) fn run(node: &Node) {
    let mut cursor = 0;
    loop {
        let service = node.service().filter(|service| service.may_delete().is_ok());
        let cpu_before = thread_cpu_time();
        // An interrupted step is simply taken again.
        let found = service.and_then(|service| step(&service, &mut cursor).ok()).unwrap_or(0);
        let rest = PAUSE.max((thread_cpu_time() - cpu_before) * REST_PER_WORK);
        std::thread::sleep(if found > KEYS_A_STEP / 10 { HURRIED_PAUSE } else { rest });
    }
}

/// Looks at the next few keys, and returns how many had expired.
fn step(service: &Service, cursor: &mut u64) -> Result<usize, Interrupted> {
    let mut snapshot = service.store.snapshot(Pace::Patient);
    if snapshot.totals().expiring == 0 {
        return Ok(0);
    }
    let (mut keys, mut expired) = (Vec::new(), Vec::new());
    *cursor = snapshot.keys(*cursor, KEYS_A_STEP, &mut keys)?;
    for key in keys {
        let key = key_name(&mut snapshot, key)?;
        if deadline(&mut snapshot, &key)?.is_some_and(|at| snapshot.has_passed(at)) {
            expired.push(key);
        }
    }
    drop(snapshot);
    for key in &expired {
        let mut unused = Vec::new();
        let reply = &mut Reply::new(&mut unused, Protocol::Resp2);
        execute(&Reap(key), service, false, Pace::Patient, reply);
    }
    Ok(expired.len())
}

struct Reap<'a>(&'a [u8]);

impl Job for Reap<'_> {
    type Effect = ();

    fn writes(&self) -> bool {
        true
    }

    fn only_deletes(&self) -> bool {
        true
    }

    fn scope(&self, store: &Store) -> Scope {
        let mut scope = store.scope();
        scope.add(&stored_key(self.0));
        scope
    }

    fn run(&self, view: &mut dyn Versioned, _: &mut Reply<'_>) -> Result<(), Interrupted> {
        reap(view, self.0).map(drop)
    }
}

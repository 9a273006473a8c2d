//! Gives a write all of its record, even while an import has every write list its keys' owners.
//!
//! A write that was refused as too large is rehearsed, to learn its keys and whether it would fit without those
//! lists. If so, they are written ahead in records of their own, and the write runs again.

use abreast_budget::{Charge, with_own_cpu_limit};
use abreast_commands::{list_owners_ahead, unlist_owners};
use abreast_log::MAX_RECORD_BYTES;
use abreast_resp::Reply;
use abreast_store::{IoMode, LockSet, Store, Transaction, Versioned};
use abreast_view::{ImportBlock, Interrupted, Keyspace, Writes};

use super::slow::wait_until_readable;
use super::writing::Writing;
use super::{Attempt, Job, Lack, Outcome, Queueing, Tried, optimistic};
use crate::refusal::Refusal;

const KEYS_A_RECORD: usize = 16 << 10;

/// Whether writes list their keys' owners.
pub(super) fn are_listed(store: &Store) -> Result<bool, Interrupted> {
    Ok(store.snapshot(IoMode::Blocking).catalog()?.claims.is_some())
}

/// As [`optimistic::transact`], after that has refused `job` as too large.
pub(super) fn transact<J: Job>(
    job: &J,
    writing: Writing<'_, impl Fn() -> u64 + Copy>,
    queueing: Queueing<'_>,
    reply: &mut Reply<'_>,
    attempt: &mut Attempt,
) -> Tried<J::Effect> {
    let (Writing { store, sequencer, now_ms, limits }, start) = (writing, reply.mark());
    // A rehearsal reads only what is committed, and an import's block needs the one before it.
    wait_until_readable(store, sequencer, sequencer.end().position);
    let mut rehearsal = store.dry_run(sequencer, now_ms(), IoMode::Blocking)?;
    rehearsal.count_from(limits.clock.count_from_ms());
    with_own_cpu_limit(|| job.run(&mut rehearsal, reply, attempt))?;
    reply.rewind(start);
    let (block, mut charge) = (rehearsal.import_block(), Charge::default());
    let Some(keys) = keys_if_it_fits(rehearsal, &mut charge)? else {
        return Ok(Outcome::Refused(Refusal::TooLarge));
    };
    for keys in keys.chunks(KEYS_A_RECORD) {
        let list =
            || optimistic::transact(&List { block, keys }, writing, queueing, reply, attempt);
        match with_own_cpu_limit(list)? {
            Outcome::Tentative(position, ()) if wait_until_readable(store, sequencer, position) => {
            }
            Outcome::Refused(error) => return Ok(Outcome::Refused(error)),
            _ => return Ok(Outcome::Lacks(Lack::Admission)),
        }
    }
    drop((keys, charge));
    with_own_cpu_limit(|| optimistic::transact(job, writing, queueing, reply, attempt))
}

/// The clients' keys that a rehearsal has written, unless it is too large even without their owners.
fn keys_if_it_fits(
    mut rehearsal: Transaction<'_>,
    charge: &mut Charge,
) -> Result<Option<Vec<Vec<u8>>>, Interrupted> {
    unlist_owners(&mut rehearsal)?;
    if rehearsal.exact_record_bytes() > MAX_RECORD_BYTES {
        return Ok(None);
    }
    let mut keys = Vec::new();
    for key in rehearsal.written_keys().filter(|key| !abreast_view::is_reserved(key)) {
        charge.reserve(&mut keys, 1)?;
        charge.add(key.len())?;
        keys.push(key.to_vec());
    }
    Ok(Some(keys))
}

/// Lists stored keys as those of the import of this block, or else of the clients.
struct List<'a> {
    block: Option<ImportBlock>,
    keys: &'a [Vec<u8>],
}

impl Job for List<'_> {
    type Effect = ();

    fn writes(&self) -> bool {
        true
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.keys(&mut |key| lock_set.add(key));
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.keys.iter().for_each(|key| visit(key));
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        _: &mut Reply<'_>,
        _: &mut Attempt,
    ) -> Result<(), Interrupted> {
        list_owners_ahead(view, self.block, self.keys)?;
        view.save_counts()
    }
}

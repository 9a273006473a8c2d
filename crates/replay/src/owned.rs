//! An experiment: each worker owns a range of the shards, and no other worker writes to them.
//!
//! Any worker decodes and sorts a batch, as in [`sharded`](crate::sharded). It then sends each
//! owner its part. Locks and tables stay in one core's cache, and workers never meet at a shard.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use abreast_store::Change;
use crossbeam_channel::{Receiver, Sender, select_biased, unbounded};

use crate::sharded::last_writes_by_key;
use crate::window::Ticket;
use crate::{Hook, Options, Scheduler, Workers};

pub(crate) struct Owned(Sender<Ticket>);

struct Sorted {
    /// They point into the ticket's batch.
    changes: Vec<Change<'static>>,
    ticket: Ticket,
    unfinished: AtomicUsize,
}

type Part = (Arc<Sorted>, Range<usize>);

pub(crate) fn start(options: Options, workers: &mut Workers) -> Owned {
    let (batches, queue) = unbounded();
    let (owners, inboxes): (Vec<_>, Vec<_>) = (0..options.threads).map(|_| unbounded()).unzip();
    for inbox in inboxes {
        let (queue, owners, hook) = (queue.clone(), owners.clone(), options.before_write.clone());
        let thread = std::thread::Builder::new().name("replay".into());
        workers.0.push(thread.spawn(move || work(&queue, inbox, owners, hook)).unwrap());
    }
    Owned(batches)
}

fn work(
    queue: &Receiver<Ticket>,
    inbox: Receiver<Part>,
    all: Vec<Sender<Part>>,
    hook: Option<Hook>,
) {
    let install = |(sorted, range): Part| {
        let changes = &sorted.changes[range];
        hook.iter().for_each(|hook| changes.iter().for_each(|change| hook(change.position())));
        sorted.ticket.install(changes);
        if sorted.unfinished.fetch_sub(1, Ordering::AcqRel) == 1 {
            sorted.ticket.finish();
        }
    };
    loop {
        select_biased! {
            recv(inbox) -> part => install(part.unwrap()),
            recv(queue) -> ticket => match ticket {
                Ok(ticket) => share_out(ticket, &all),
                Err(_) => break,
            },
        }
    }
    drop(all);
    inbox.into_iter().for_each(install);
}

#[expect(unsafe_code)]
fn share_out(ticket: Ticket, owners: &[Sender<Part>]) {
    let mut changes = Vec::with_capacity(ticket.batch.header().records as usize * 5);
    for (position, record) in ticket.batch.records() {
        changes.extend(record.writes().map(|write| Change::new(position, write)));
    }
    let changes = last_writes_by_key(&changes);
    // SAFETY: the batch's bytes are on the heap, and `Sorted` keeps them as long as the changes.
    let changes = unsafe { std::mem::transmute::<Vec<Change<'_>>, Vec<Change<'static>>>(changes) };
    let sorted = Arc::new(Sorted { changes, ticket, unfinished: owners.len().into() });
    let owner = |change: &Change<'_>| ((change.key_hash() >> 52) as usize * owners.len()) >> 12;
    let start = |index| sorted.changes.partition_point(|change| owner(change) < index);
    for (index, owner) in owners.iter().enumerate() {
        owner.send((sorted.clone(), start(index)..start(index + 1))).unwrap();
    }
}

impl Scheduler for Owned {
    fn schedule(&self, ticket: Ticket) {
        self.0.send(ticket).expect("the replay threads are running");
    }
}

//! One thread, one write after another, in the log's order.

use std::sync::Arc;

use abreast_store::Change;
use crossbeam_channel::Sender;

use crate::window::Ticket;
use crate::{Options, Scheduler, Workers};

pub(crate) struct Serial(Sender<Arc<Ticket>>);

pub(crate) fn start(options: Options, workers: &mut Workers) -> Serial {
    // The window bounds it.
    let (batches, queue) = crossbeam_channel::unbounded();
    workers.spawn(1, &queue, move |ticket: Arc<Ticket>| {
        let mut changes = Vec::new();
        for (position, record) in ticket.batch.records() {
            for write in record.writes() {
                options.before_write.iter().for_each(|hook| hook(position));
                changes.push(Change::new(position, write));
            }
            ticket.install(&changes);
            changes.clear();
        }
    });
    Serial(batches)
}

impl Scheduler for Serial {
    fn schedule(&self, ticket: Arc<Ticket>) {
        self.0.send(ticket).expect("the replay thread is running");
    }
}

//! One thread, one write after another, in the log's order.

use crossbeam_channel::Sender;

use crate::window::Ticket;
use crate::{Options, Scheduler, Workers};

pub(crate) struct Serial(Sender<Ticket>);

pub(crate) fn start(options: Options, workers: &mut Workers) -> Serial {
    // The window bounds it.
    let (batches, queue) = crossbeam_channel::unbounded();
    workers.spawn(1, &queue, move |ticket: Ticket| {
        for (position, record) in ticket.batch.records() {
            ticket.install_record(position, record, options.before_write.as_ref());
        }
        ticket.finish();
    });
    Serial(batches)
}

impl Scheduler for Serial {
    fn schedule(&self, ticket: Ticket) {
        self.0.send(ticket).expect("the replay thread is running");
    }
}

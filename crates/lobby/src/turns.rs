//! A crowd's turns on the lobby's threads.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;

/// Who has the next turn.
#[derive(Clone, Copy)]
pub(crate) enum Order {
    /// The one that has waited longest for it.
    Fair,
    /// The latest arrival. If more come than can be served, some are then served at once, where
    /// otherwise each would wait until it had given up.
    NewestFirst,
}

pub(crate) struct Turns(Mutex<Line>);

struct Line {
    order: Order,
    /// Nobody waits unless this is 0.
    free: usize,
    /// The lowest number is next.
    waiting: BTreeMap<u64, Waker>,
    last_number: u64,
}

/// A turn, or a place in the line for one.
pub(crate) struct Turn {
    of: Arc<Turns>,
    number: u64,
}

impl Turns {
    pub(crate) fn new(free: usize, order: Order) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Line { order, free, waiting: BTreeMap::new(), last_number: 0 })))
    }

    /// Waits for a turn, for the guest `id`.
    pub(crate) async fn take(self: Arc<Self>, id: u64) -> Turn {
        let number = self.0.lock().join(id);
        let turn = Turn { number, of: self };
        poll_fn(|context| match turn.of.0.lock().waiting.get_mut(&turn.number) {
            Some(waker) => {
                waker.clone_from(context.waker());
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
        .await;
        turn
    }
}

impl Line {
    fn join(&mut self, id: u64) -> u64 {
        self.last_number += 1;
        let number = match self.order {
            Order::Fair => self.last_number,
            Order::NewestFirst => u64::MAX - id,
        };
        match self.free.checked_sub(1) {
            Some(free) => self.free = free,
            None => drop(self.waiting.insert(number, Waker::noop().clone())),
        }
        number
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut line = self.of.0.lock();
        if line.waiting.remove(&self.number).is_none() {
            let next = line.waiting.pop_first();
            line.free += usize::from(next.is_none());
            drop(line);
            next.into_iter().for_each(|(_, waker)| waker.wake());
        }
    }
}

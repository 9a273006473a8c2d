//! Jobs for several workers, of which as few as possible are used.
//!
//! A channel wakes whoever has waited longest, so each job goes to the core whose cache is the
//! coldest. This wakes the first worker that is idle, and the last ones only under a heavy load.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex};

pub(crate) struct Queue<Job> {
    state: Mutex<State<Job>>,
    /// One for each worker.
    wakers: Vec<Condvar>,
}

struct State<Job> {
    jobs: VecDeque<Job>,
    closed: bool,
}

impl<Job> Queue<Job> {
    pub(crate) fn new(workers: usize) -> Self {
        let state = Mutex::new(State { jobs: VecDeque::new(), closed: false });
        Self { state, wakers: (0..workers).map(|_| Condvar::new()).collect() }
    }

    pub(crate) fn push(&self, job: Job) {
        self.state.lock().jobs.push_back(job);
        self.wakers.iter().any(Condvar::notify_one);
    }

    /// Waits for the oldest job. There is none once the queue is closed and empty.
    pub(crate) fn pop(&self, worker: usize) -> Option<Job> {
        let mut state = self.state.lock();
        self.wakers[worker].wait_while(&mut state, |state| state.jobs.is_empty() && !state.closed);
        state.jobs.pop_front()
    }

    pub(crate) fn close(&self) {
        self.state.lock().closed = true;
        self.wakers.iter().for_each(|waker| _ = waker.notify_one());
    }
}

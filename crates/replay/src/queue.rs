//! Jobs for several workers, of which as few as possible are used.
//!
//! A channel wakes whoever has waited longest, so each job goes to the core whose cache is the
//! coldest. This wakes the first worker that is idle, and the last ones only under a heavy load.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};

use parking_lot::{Condvar, Mutex};

/// Threads that are joined when this is dropped.
#[derive(Default)]
pub(crate) struct Workers(Vec<JoinHandle<()>>);

impl Workers {
    /// Starts a thread for each of `workers`. They share the jobs of one queue, oldest first.
    pub(crate) fn spawn<Job: Send + 'static>(
        &mut self,
        name: &str,
        workers: impl ExactSizeIterator<Item = impl FnMut(Job) + Send + 'static>,
    ) -> Queue<Job> {
        let state = Mutex::new(State { jobs: VecDeque::new(), closed: false });
        let wakers = (0..workers.len()).map(|_| Condvar::new()).collect();
        let shared = Arc::new(Shared { state, wakers });
        for (index, work) in workers.enumerate() {
            let shared = shared.clone();
            let jobs = std::iter::from_fn(move || shared.pop(index));
            let thread = Builder::new().name(name.into()).spawn(move || jobs.for_each(work));
            self.0.push(thread.expect("a replay thread can be started"));
        }
        Queue(shared)
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| thread.join().expect("a replay thread panicked"));
    }
}

/// The window bounds its length. Once it is dropped, its workers finish what is in it and end.
pub(crate) struct Queue<Job>(Arc<Shared<Job>>);

struct Shared<Job> {
    state: Mutex<State<Job>>,
    /// One for each worker.
    wakers: Vec<Condvar>,
}

struct State<Job> {
    jobs: VecDeque<Job>,
    closed: bool,
}

impl<Job> Queue<Job> {
    pub(crate) fn push(&self, job: Job) {
        self.0.state.lock().jobs.push_back(job);
        self.0.wakers.iter().any(Condvar::notify_one);
    }

    /// Adds a job ahead of the others.
    pub(crate) fn push_front(&self, job: Job) {
        self.0.state.lock().jobs.push_front(job);
        self.0.wakers.iter().any(Condvar::notify_one);
    }
}

impl<Job> Drop for Queue<Job> {
    fn drop(&mut self) {
        self.0.state.lock().closed = true;
        self.0.wakers.iter().for_each(|waker| _ = waker.notify_one());
    }
}

impl<Job> Shared<Job> {
    /// Waits for the oldest job. There is none once the queue is closed and empty.
    fn pop(&self, worker: usize) -> Option<Job> {
        let mut state = self.state.lock();
        self.wakers[worker].wait_while(&mut state, |state| state.jobs.is_empty() && !state.closed);
        state.jobs.pop_front()
    }
}

//! A thread that runs one future until it ends or is no longer wanted.
//!
//! Each connection has a thread of its own, so it may block on a disk, a lock or a compressor
//! without a hand-off, and without delaying any other. Being a future, it can still be timed out
//! and cancelled wherever it waits for the network.

use std::thread::JoinHandle;

use tokio::sync::oneshot;

/// Dropping it cancels the future at its next `await`, and does not wait for that.
#[derive(Debug)]
pub(crate) struct Worker {
    cancel: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Worker {
    pub(crate) fn spawn(name: &str, work: impl AsyncFnOnce() + Send + 'static) -> Self {
        let (cancel, cancelled) = oneshot::channel();
        let run = move || {
            block_on(async {
                tokio::select! {
                    biased;
                    _ = cancelled => {}
                    () = work() => {}
                }
            });
        };
        let thread = std::thread::Builder::new().name(name.to_owned()).spawn(run);
        Self { cancel, thread: thread.expect("the system has room for a thread") }
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// Cancels the future, and waits until the thread has ended.
    pub(crate) fn join(self) {
        drop(self.cancel);
        // A panic has been printed and reported already.
        drop(self.thread.join());
    }
}

/// Runs `work` on this thread, which must not belong to a runtime.
pub(crate) fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("the system has room for a runtime");
    let outcome = runtime.block_on(work);
    // A name lookup or a file coordinator may be stuck, and must not hold this thread.
    runtime.shutdown_background();
    outcome
}

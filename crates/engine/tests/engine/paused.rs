//! A compaction on a thread of its own that runs only while the test waits for it, so that other work
//! can pass it at a chosen point and a seed still decides everything.

use std::cell::RefCell;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use super::*;

/// The compaction's end of the two channels.
struct Gate {
    paused: Sender<()>,
    resumed: Receiver<u64>,
    /// How many more keys it may read.
    keys_left: u64,
}

thread_local!(static GATE: RefCell<Option<Gate>> = const { RefCell::new(None) });

/// A merge hashes every key that it reads, and holds no lock meanwhile. So that is where it is paused.
pub(crate) fn pausable(hasher: Hasher) -> Hasher {
    Arc::new(move |key| {
        GATE.with_borrow_mut(|gate| gate.iter_mut().for_each(Gate::pass));
        hasher(key)
    })
}

impl Gate {
    fn pass(&mut self) {
        while self.keys_left == 0 {
            _ = self.paused.send(());
            // Nobody is left to resume it if the test has failed.
            self.keys_left = self.resumed.recv().unwrap_or(u64::MAX);
        }
        self.keys_left -= 1;
    }
}

/// One call of [`Engine::compact`], on an engine whose hasher is [`pausable`].
pub(crate) struct Paused {
    paused: Receiver<()>,
    resumed: Sender<u64>,
    thread: JoinHandle<Result<bool>>,
}

/// A compaction that is paused, or else what it has returned.
pub(crate) type Progress = ControlFlow<Result<bool>, Paused>;

impl Paused {
    /// Runs until it has claimed its inputs, and comes to their first key. Its pacer stops it at the
    /// first chance if it `gives_up`.
    pub(crate) fn start(engine: &Arc<dyn Engine>, is_short: bool, gives_up: bool) -> Progress {
        let (engine, to_test, to_gate) = (Arc::clone(engine), channel(), channel());
        let gate = Gate { paused: to_test.0, resumed: to_gate.1, keys_left: 0 };
        let verdict = if gives_up { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        let thread = std::thread::spawn(move || {
            GATE.set(Some(gate));
            engine.compact(is_short, &mut |_| verdict)
        });
        Self { paused: to_test.1, resumed: to_gate.0, thread }.wait()
    }

    /// Lets it read so many more keys.
    pub(crate) fn resume(self, keys: u64) -> Progress {
        self.resumed.send(keys).unwrap();
        self.wait()
    }

    pub(crate) fn finish(self) -> Result<bool> {
        self.resume(u64::MAX).break_value().expect("no run has that many keys")
    }

    fn wait(self) -> Progress {
        match self.paused.recv() {
            Ok(()) => ControlFlow::Continue(self),
            Err(_) => ControlFlow::Break(self.thread.join().expect("a compaction does not panic")),
        }
    }
}

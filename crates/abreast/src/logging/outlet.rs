//! A queue between the threads that log and standard error, whose reader may stall for any time.
//!
//! One thread writes the lines. While it keeps up, whoever logs waits for that, so that a kill just
//! after a reply loses no line about it. All such waits together get a small share of each second,
//! and none once the output has stalled. Lines that find the queue full are dropped and counted.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The queue takes no more lines once it has this much.
const MAX_BYTES: usize = 1 << 20;
/// How long all threads together may wait for their lines in each [`PERIOD`].
const ALLOWANCE: Duration = Duration::from_millis(20);
const PERIOD: Duration = Duration::from_secs(1);
/// How long a process that is ending waits for its last lines.
const DRAIN_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Outlet {
    state: Mutex<State>,
    on_added: Condvar,
    on_written: Condvar,
}

struct State {
    queue: Vec<Vec<u8>>,
    /// The size of all lines so far that have been queued, and of those that have been written.
    added: usize,
    written: usize,
    /// How many have been dropped since that was last reported.
    dropped: u64,
    /// What is left of the [`ALLOWANCE`], and when that was given.
    allowance: Duration,
    renewed: Option<Instant>,
}

impl Outlet {
    pub(super) const fn new() -> Self {
        let state = State {
            queue: Vec::new(),
            added: 0,
            written: 0,
            dropped: 0,
            allowance: Duration::ZERO,
            renewed: None,
        };
        Self { state: Mutex::new(state), on_added: Condvar::new(), on_written: Condvar::new() }
    }

    pub(super) fn add(&self, line: &[u8]) {
        let (mut state, began) = (self.state.lock(), Instant::now());
        if state.added - state.written >= MAX_BYTES {
            state.dropped += 1;
            return;
        }
        if state.added == state.written && state.renewed.is_none_or(|at| began >= at + PERIOD) {
            (state.allowance, state.renewed) = (ALLOWANCE, Some(began));
        }
        state.queue.push(line.to_vec());
        state.added += line.len();
        self.on_added.notify_one();
        let (end, allowance) = (state.added, state.allowance);
        if !allowance.is_zero() {
            self.on_written.wait_while_for(&mut state, |state| state.written < end, allowance);
            state.allowance = state.allowance.saturating_sub(began.elapsed());
        }
    }

    pub(super) fn drain(&self) {
        let mut state = self.state.lock();
        let end = state.added;
        self.on_written.wait_while_for(&mut state, |state| state.written < end, DRAIN_WAIT);
    }

    /// Writes the lines to `output` for ever, and tells `report` how many were dropped, once there is room again.
    pub(super) fn serve(&self, mut output: impl Write, report: impl Fn(u64)) {
        loop {
            let mut state = self.state.lock();
            self.on_added.wait_while(&mut state, |it| it.queue.is_empty());
            let lines = std::mem::take(&mut state.queue);
            drop(state);
            for line in lines {
                // There is nowhere to say that it failed, as on a full disk.
                _ = output.write_all(&line);
                self.state.lock().written += line.len();
                self.on_written.notify_all();
            }
            let mut state = self.state.lock();
            if state.dropped > 0 && state.added - state.written < MAX_BYTES / 2 {
                let dropped = std::mem::take(&mut state.dropped);
                drop(state);
                report(dropped);
            }
        }
    }
}

/// Each call must have one whole line.
impl Write for &Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.add(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn nobody_waits_for_a_stalled_reader_which_later_gets_whole_lines_and_a_count_of_the_rest() {
        static OUTLET: Outlet = Outlet::new();
        let ((reader, writer), (report, reports)) = (io::pipe().unwrap(), mpsc::channel());
        let line = |number: u64| format!("{number:1023}\n");
        (0..4000).for_each(|number| OUTLET.add(line(number).as_bytes()));
        OUTLET.drain();

        std::thread::spawn(move || OUTLET.serve(writer, |dropped| report.send(dropped).unwrap()));
        let mut lines = BufReader::new(reader).lines().map(|line| line.unwrap() + "\n");
        assert!(lines.by_ref().take(1024).eq((0..1024).map(line)));
        assert_eq!(reports.recv(), Ok(4000 - 1024));
        OUTLET.add(b"later\n");
        assert_eq!(lines.next().unwrap(), "later\n");
    }
}

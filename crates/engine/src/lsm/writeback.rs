//! Writeback throttling: it keeps the disk's queue short, since the log's syncs wait in that queue.
//!
//! Checkpoints and compactions produce blocks faster than a slow disk takes them. If all were queued
//! at once, a checkpoint of 30 MiB would stop the log of a disk that writes 3 MiB a second for ten
//! seconds. So the bytes that are on their way to the disk have a *window*, as in TCP: what the disk
//! can write in [`QUEUE_TIME`], at the speed of the last write. A fast disk's window holds a write
//! from every thread, so that no thread waits for another. A slow disk gets one write at a time.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// No write is larger. The filter of a large run has tens of megabytes, and a value may have hundreds.
pub(super) const MOST_BYTES: usize = 1 << 20;
const QUEUE_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Throttle {
    window: Mutex<Window>,
    has_room: Condvar,
}

impl Throttle {
    /// Runs `write`, which returns once the disk has taken its `bytes`, when the window has room.
    pub(super) fn run(&self, bytes: u64, write: impl FnOnce()) {
        let mut window = self.window.lock();
        self.has_room.wait_while(&mut window, |window| !window.has_room_for(bytes));
        let queued = window.begin(bytes);
        drop(window);
        let started = Instant::now();
        write();
        self.window.lock().end(bytes, queued, started.elapsed());
        self.has_room.notify_all();
    }
}

/// It starts empty, since the disk's speed is not known.
#[derive(Default)]
struct Window {
    size: u64,
    in_flight: u64,
}

impl Window {
    fn has_room_for(&self, bytes: u64) -> bool {
        self.in_flight == 0 || self.in_flight + bytes <= self.size
    }

    /// Returns how many bytes the disk has to write before this write is done.
    fn begin(&mut self, bytes: u64) -> u64 {
        self.in_flight += bytes;
        self.in_flight
    }

    /// `queued` is what [`Self::begin`] returned.
    fn end(&mut self, bytes: u64, queued: u64, took: Duration) {
        self.in_flight -= bytes;
        self.size = (queued as f64 * QUEUE_TIME.div_duration_f64(took)) as u64;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    const WRITE: u64 = 500_000;

    /// How many of ten threads' writes are queued at once, round after round, on a disk that takes
    /// each round's `ms` for a write.
    fn queue_lengths<const ROUNDS: usize>(ms: [u64; ROUNDS]) -> [usize; ROUNDS] {
        let mut window = Window::default();
        ms.map(|ms| {
            let begin = || window.has_room_for(WRITE).then(|| window.begin(WRITE));
            let writes: Vec<_> = std::iter::from_fn(begin).take(10).collect();
            for &queued in &writes {
                window.end(WRITE, queued, Duration::from_millis(queued / WRITE * ms));
            }
            writes.len()
        })
    }

    #[test]
    fn the_queue_follows_the_speed_of_the_disk() {
        assert_eq!(queue_lengths([150, 150, 1, 0, 30, 30, 150, 150]), [1, 1, 1, 10, 10, 3, 3, 1]);
    }

    #[test]
    fn a_write_that_ends_frees_only_its_own_bytes() {
        let mut window = Window::default();
        let [_, second] = [(); 2].map(|()| window.begin(WRITE));
        window.end(WRITE, second, 2 * QUEUE_TIME);
        assert!(!window.has_room_for(WRITE));
    }

    #[test]
    fn every_write_that_waits_for_a_slow_disk_gets_its_turn() {
        let (throttle, (done, finished)) = (Arc::new(Throttle::default()), mpsc::channel());
        for _ in 0..3 {
            let (throttle, done) = (throttle.clone(), done.clone());
            std::thread::spawn(move || {
                throttle.run(WRITE, || std::thread::sleep(QUEUE_TIME));
                done.send(()).unwrap();
            });
        }
        (0..3).for_each(|_| finished.recv_timeout(Duration::from_secs(60)).unwrap());
    }
}

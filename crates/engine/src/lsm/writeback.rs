//! Writeback throttling: it keeps the disk's queue short, since the log's syncs wait in that queue.
//!
//! Checkpoints and compactions produce blocks faster than a slow disk takes them. If all were queued
//! at once, a checkpoint of 30 MiB would stop the log of a disk that writes 3 MiB a second for ten
//! seconds. So the bytes that are on their way to the disk have a *window*, as in TCP: what the disk
//! can write, at the speed of the last write, in a few times its own latency. So a distant disk is
//! kept busy, and one that has slowed down gets one write at a time.
//! journal/decisions/short-disk-queue.md has the measurements.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// No write is larger. The filter of a large run has tens of megabytes, and a value may have hundreds.
pub(super) const MOST_BYTES: usize = 1 << 20;
/// A disk can slow down at any moment, and the slowest that will do writes this in a second.
const LARGEST_WINDOW: u64 = 3 << 20;
/// The queue may take this many times as long as the quickest recent write.
const LATENCIES: u32 = 4;
const SHORTEST_QUEUE: Duration = Duration::from_millis(2);
const LONGEST_QUEUE: Duration = Duration::from_millis(100);
/// A disk whose writes can be this quick takes hundreds of megabytes a second, one write at a time.
const NEAR: Duration = Duration::from_millis(1);
/// With each slower write, the time that the queue may take grows by one such part.
const FORGETTING: u32 = 256;

#[derive(Default)]
pub(super) struct Throttle {
    window: Mutex<Window>,
    has_room: Condvar,
}

impl Throttle {
    /// Runs `write`, which returns once the disk has taken its `bytes`, when the window has room.
    pub(super) fn run<T>(&self, bytes: u64, write: impl FnOnce() -> T) -> T {
        let mut window = self.window.lock();
        self.has_room.wait_while(&mut window, |window| !window.has_room_for(bytes));
        let queued = window.begin(bytes);
        drop(window);
        let started = Instant::now();
        let outcome = write();
        self.window.lock().end(bytes, queued, started.elapsed());
        self.has_room.notify_all();
        outcome
    }

    /// Whether one write at a time is enough for this disk.
    pub(super) fn is_disk_near(&self) -> bool {
        self.window.lock().is_disk_near()
    }
}

/// It starts empty, since the disk's speed is not known.
struct Window {
    size: u64,
    in_flight: u64,
    queue_time: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: 0, in_flight: 0, queue_time: LONGEST_QUEUE }
    }
}

impl Window {
    fn is_disk_near(&self) -> bool {
        self.queue_time <= NEAR * LATENCIES
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.in_flight == 0 || self.in_flight + bytes <= self.size.min(LARGEST_WINDOW)
    }

    /// Returns how many bytes the disk has to write before this write is done.
    fn begin(&mut self, bytes: u64) -> u64 {
        self.in_flight += bytes;
        self.in_flight
    }

    /// `queued` is what [`Self::begin`] returned.
    fn end(&mut self, bytes: u64, queued: u64, took: Duration) {
        self.in_flight -= bytes;
        let grown = self.queue_time + self.queue_time / FORGETTING;
        self.queue_time = grown.min(took * LATENCIES).clamp(SHORTEST_QUEUE, LONGEST_QUEUE);
        self.size = (queued as f64 * self.queue_time.div_duration_f64(took)) as u64;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    const WRITE: u64 = 500_000;

    /// How many of ten threads' writes are queued at once after `rounds`, on a disk that has a
    /// `latency` and takes `each` for a write, in microseconds.
    fn queue_length(window: &mut Window, rounds: usize, latency: u64, each: u64) -> usize {
        let mut writes = Vec::new();
        for _ in 0..rounds {
            let begin = || window.has_room_for(WRITE).then(|| window.begin(WRITE));
            writes = std::iter::from_fn(begin).take(10).collect();
            for &queued in &writes {
                window.end(WRITE, queued, Duration::from_micros(latency + queued / WRITE * each));
            }
        }
        writes.len()
    }

    #[test]
    fn a_quick_or_distant_disk_is_kept_busy_and_a_slow_one_gets_one_write() {
        let disks = [(50, 150), (10_000, 500), (0, 30_000), (0, 150_000)];
        let lengths =
            disks.map(|(latency, each)| queue_length(&mut <_>::default(), 9, latency, each));
        assert_eq!(lengths, [6, 6, 3, 1]);
    }

    #[test]
    fn a_disk_that_slows_down_gets_one_write_until_that_proves_to_be_its_latency() {
        let window = &mut Window::default();
        assert_eq!(queue_length(window, 9, 0, 500), 4);
        assert_eq!(queue_length(window, 9, 0, 2000), 1);
        assert_eq!(queue_length(window, 2, 0, 500), 4);
        assert_eq!(queue_length(window, 1000, 10_000, 500), 6);
    }

    #[test]
    fn a_disk_is_near_only_while_it_shows_that() {
        let window = &mut Window::default();
        assert!(!window.is_disk_near());
        for (rounds, latency, is_near) in [(1, 50, true), (1, 10_000, true), (1000, 10_000, false)]
        {
            queue_length(window, rounds, latency, 150);
            assert_eq!(window.is_disk_near(), is_near);
        }
    }

    #[test]
    fn a_write_that_ends_frees_only_its_own_bytes() {
        let mut window = Window::default();
        let [_, second] = [(); 2].map(|()| window.begin(WRITE));
        window.end(WRITE, second, 2 * LONGEST_QUEUE);
        assert!(!window.has_room_for(WRITE));
    }

    #[test]
    fn every_write_that_waits_for_a_slow_disk_gets_its_turn() {
        let (throttle, (done, finished)) = (Arc::new(Throttle::default()), mpsc::channel());
        for _ in 0..3 {
            let (throttle, done) = (throttle.clone(), done.clone());
            std::thread::spawn(move || {
                throttle.run(WRITE, || std::thread::sleep(LONGEST_QUEUE));
                done.send(()).unwrap();
            });
        }
        (0..3).for_each(|_| finished.recv_timeout(Duration::from_secs(60)).unwrap());
    }
}

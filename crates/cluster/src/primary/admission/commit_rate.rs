//! The recent rate of commits, by which the controller's two limits in bytes are scaled.
//!
//! A fixed limit suits only one speed of disk. 96 MiB of uncommitted log are a second's work for a fast
//! disk, and half a minute's for a slow one, whose syncs then take so long that its node counts as stuck.
//! Both limits leave room above the rate, so the rate grows for as long as the cluster can take more,
//! as in TCP's slow start.

use std::time::Duration;

use abreast_replication::Timing;

/// The window holds what is committed in this long.
const QUEUE_TIME: Duration = Duration::from_millis(800);
/// The bound on the memory that uncommitted log takes.
const MAX_WINDOW_BYTES: f64 = (96 << 20) as f64;
/// An open tick admits at least this many times the rate. So a large overload settles at a pressure of a half.
pub(super) const HEADROOM: f64 = 2.0;
/// The rate is averaged over about this long. It has to be well over [`QUEUE_TIME`], since a slow disk
/// commits a whole window at once.
const SMOOTHING: Duration = Duration::from_secs(3);
/// What any disk is taken to write in a second, even after a pause.
pub(super) const LEAST_RATE: f64 = 2.5e6;

#[derive(Debug, Default)]
pub(super) struct CommitRate {
    /// Bytes a second, as an exponential moving average.
    average: f64,
    /// While this is set, the average stays as it is.
    is_frozen: bool,
}

impl CommitRate {
    pub(super) fn note_commit(&mut self, bytes: usize) {
        if !self.is_frozen {
            self.average += bytes as f64 / SMOOTHING.as_secs_f64();
        }
    }

    /// Begins a tick, which is left out of the average if `is_frozen`.
    pub(super) fn tick(&mut self, is_frozen: bool) {
        self.is_frozen = is_frozen;
        if !is_frozen {
            self.average *= 1.0 - Timing::TICK.div_duration_f64(SMOOTHING);
        }
    }

    /// How much log may wait for its commit.
    pub(super) fn window_bytes(&self) -> f64 {
        self.bytes_in(QUEUE_TIME).min(MAX_WINDOW_BYTES)
    }

    /// How much log an open tick admits under a pressure of `level`. The quota fades out with the
    /// pressure, so that a slight pressure cannot hold back a load that is rising.
    pub(super) fn quota_bytes(&self, level: f64) -> f64 {
        HEADROOM.max(level.recip()) * self.bytes_in(Timing::TICK)
    }

    fn bytes_in(&self, time: Duration) -> f64 {
        self.average.max(LEAST_RATE) * time.as_secs_f64()
    }
}

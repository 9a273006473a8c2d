//! How far the slowest backup may hold the primary back.
//!
//! Equal backups are never quite equal, and at the median's full pace the slowest would drift behind
//! until it refused reads. So a *straggler* that still serves reads may take a little off that pace.
//! A backup that needs more falls behind, refuses reads, and no longer counts.
//!
//! The majority's pace shows only while nobody else holds the primary back. So, as in TCP's BBR,
//! a short *probe* of that pace alternates with a long stretch that relies on it. A probe begins only
//! when the majority is pressed, so a straggler gets nothing from a primary that is below its ceiling.

use std::time::Duration;

use abreast_replication::Time;

/// The share of the majority's pace that a straggler may take.
const SHARE: f64 = 0.15;
const PROBE_TICKS: u32 = 300;
/// How long the result of a probe is used.
pub(super) const GRANT_LASTS: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Allowance {
    #[default]
    None,
    Probing {
        ticks: u32,
        sum: f64,
    },
    Granted {
        level: f64,
        until: Time,
    },
}

impl Allowance {
    /// The highest level of pressure that a straggler gets in this tick, in which the primary and the
    /// majority need the level `needed`.
    pub(super) fn tick(&mut self, now: Time, needed: f64) -> f64 {
        // A stall says nothing of the usual pace.
        let sample = if needed < 1.0 { needed } else { 0.0 };
        *self = match *self {
            Self::None if sample > 0.0 => Self::Probing { ticks: 0, sum: 0.0 },
            Self::Probing { ticks: PROBE_TICKS, sum } => {
                let usual = sum / f64::from(PROBE_TICKS);
                // A primary that is hardly held back has hardly anything to spare.
                let spare = usual.min(SHARE * (1.0 - usual));
                Self::Granted { level: usual + spare, until: now + GRANT_LASTS }
            }
            Self::Probing { ticks, sum } => Self::Probing { ticks: ticks + 1, sum: sum + sample },
            Self::Granted { until, .. } if now >= until => Self::None,
            unchanged => unchanged,
        };
        if let Self::Granted { level, .. } = *self { level } else { 0.0 }
    }
}

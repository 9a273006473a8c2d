//! How far a node's steady clock may be ahead without any round trip showing it.
//!
//! A peer's reading *lags* this node's clock, as it arrives, by the way in plus this clock's lead. One
//! message cannot tell the two apart. But a lead grows only by drift and by leaps, so a lag that has
//! come more suddenly is the link's. All the rest of it may be a lead.

use super::{DRIFT_DIVISOR, JITTER, Micros, UNBOUNDED};

/// Updates are no further apart than this, unless the node has stalled or its clock has jumped.
const USUAL_STEP: Micros = 2 * JITTER;

#[derive(Clone, Copy, Debug)]
pub(super) struct HiddenLead {
    /// The least of the lags so far, each with all that drift and leaps can have added since.
    pub(super) ceiling: Micros,
    /// The part of that by which lags have really grown.
    pub(super) most: Micros,
}

impl HiddenLead {
    pub(super) const UNKNOWN: Self = Self { ceiling: UNBOUNDED, most: UNBOUNDED };

    /// The steady clock has counted `elapsed` since the last update.
    pub(super) fn advance(&mut self, elapsed: Micros) {
        let leap = (elapsed - USUAL_STEP).max(0);
        self.ceiling += leap + elapsed.max(0) / DRIFT_DIVISOR;
        self.most += leap;
    }

    /// For a reading with that `lag`, and the `last` from the same peer. If this clock is the wrong
    /// one then every peer's is right, so any will do.
    pub(super) fn hear(&mut self, lag: Micros, last: Option<Micros>) {
        self.ceiling = self.ceiling.min(lag.max(0));
        let growth = last.map_or(UNBOUNDED, |last| (lag - last).max(0));
        self.most = self.ceiling.min(self.most + growth);
    }
}

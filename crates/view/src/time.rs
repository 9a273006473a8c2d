//! What time it is in a view.

use crate::ClockUse;

/// The time by which a view sets and judges deadlines.
pub trait Time {
    /// A time that has come, in milliseconds. It is no earlier than the log's time, and stands still
    /// for the life of the view.
    fn now_ms(&self) -> u64;

    /// The time that times to live count from. It is later than that while it is not known which of
    /// the two is right, so that no key ends early.
    fn count_from_ms(&self) -> u64 {
        self.now_ms()
    }

    /// What to add to a time since 1970 to get the log's time. It is usually 0.
    fn clock_offset_ms(&self) -> u64;

    /// Notes a use that takes a trusted clock. Whatever tells, stores or compares the time must call
    /// this, so that its request is held or refused while the time is in doubt.
    fn require_clock(&mut self, _used: ClockUse) {}

    /// Whether the log has reached `deadline_ms`. Judge a key's expiry only by this: a transaction
    /// notes the answer, and is run again if it is no longer true when it takes its position.
    fn has_passed(&mut self, deadline_ms: u64) -> bool;

    /// The time that [`has_passed`](Self::has_passed) goes by, for a [`Borrower`], which cannot call that.
    fn expiry_time_ms(&self) -> u64 {
        self.now_ms()
    }

    /// From now on it takes no deadline to have passed, as a Redis replica does for its master's
    /// commands. Only a transaction does so.
    fn hold_deadlines(&mut self) {}

    /// Whether it [does](Self::hold_deadlines), and so is running an import's block.
    fn holds_deadlines(&self) -> bool {
        false
    }
}

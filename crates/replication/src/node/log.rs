//! What a node knows of its own log.

use std::time::Duration;

use abreast_log::{EpochId, Position};

use crate::{History, Install, LogId, Stamp, Time};

#[derive(Debug)]
pub(super) struct Log {
    /// Everything appended or accepted, written yet or not.
    pub(super) history: History,
    /// What survives a power cut. Within `history`; only a cut or an install takes it back.
    pub(super) durable: Position,
    /// Never beyond `durable`. Only an install takes it back.
    pub(super) committed: Position,
    /// What the driver last said that reads see.
    pub(super) readable: Position,
    pub(super) work: Work,
    /// The id of the epoch that this node last led.
    led: EpochId,
    /// When the disk last finished something, or was given something to do after a rest.
    progressed: Time,
}

/// What the driver has been told to do with the log. Batches are accepted only while it is idle,
/// or during an install that keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    Idle,
    /// A sequencer is open.
    Appending,
    /// It has been told to close, and may still hold records.
    Closing,
    Cutting,
    /// The checkpoint with this mark is replacing the store.
    Installing(Stamp, Install),
}

impl Log {
    pub(super) fn new(now: Time, history: History, checkpoint: Position) -> Self {
        assert!(checkpoint <= history.end().position, "the log reaches the checkpoint");
        Self {
            durable: history.end().position,
            history,
            committed: checkpoint,
            readable: checkpoint,
            work: Work::Idle,
            led: EpochId::default(),
            progressed: now,
        }
    }

    pub(super) fn end(&self) -> LogId {
        self.history.end()
    }

    pub(super) fn durable_id(&self) -> LogId {
        self.history.id_at(self.durable).expect("only what is durable is trimmed")
    }

    fn is_at_rest(&self) -> bool {
        self.durable == self.end().position && self.work != Work::Cutting
    }

    /// How long the disk has had work and finished none of it.
    pub(super) fn stuck_for(&self, now: Time) -> Duration {
        if self.is_at_rest() { Duration::ZERO } else { now - self.progressed }
    }

    pub(super) fn open(&mut self, epoch_id: EpochId) {
        (self.work, self.led) = (Work::Appending, epoch_id);
    }

    pub(super) fn append(&mut self, now: Time, end: LogId) {
        assert!(matches!(self.work, Work::Appending | Work::Closing), "only a leader appends");
        self.extend(now, Stamp { id: end, epoch_id: self.led });
    }

    pub(super) fn extend(&mut self, now: Time, end: Stamp) {
        if self.is_at_rest() {
            self.progressed = now;
        }
        self.history.push(end);
    }

    pub(super) fn closed(&mut self) {
        assert_eq!(self.work, Work::Closing);
        self.work = Work::Idle;
    }

    /// Notes a finished sync, and says whether more is durable for it.
    pub(super) fn synced(&mut self, now: Time, through: Position) -> bool {
        self.progressed = now;
        // During a cut, it speaks of records that are about to go.
        if self.work == Work::Cutting || through <= self.durable {
            return false;
        }
        assert!(through <= self.end().position, "only what was appended or accepted is synced");
        self.durable = through;
        true
    }

    pub(super) fn begin_cut(&mut self, now: Time, after: Position) {
        assert_eq!(self.work, Work::Idle);
        assert!(after >= self.committed, "nothing committed is cut");
        if self.is_at_rest() {
            self.progressed = now;
        }
        self.history.cut(after);
        self.durable = self.durable.min(after);
        self.work = Work::Cutting;
    }

    /// Like a cut, it is over at [`Self::cut_done`].
    pub(super) fn begin_anew(&mut self, now: Time, start: Stamp) {
        (self.history, self.durable) = (History::new(start), start.id.position);
        (self.work, self.progressed) = (Work::Cutting, now);
    }

    pub(super) fn cut_done(&mut self) {
        assert_eq!(self.work, Work::Cutting);
        self.durable = self.end().position;
        self.work = Work::Idle;
    }

    pub(super) fn installed(&mut self) {
        let Work::Installing(mark, install) = self.work else { panic!("no install was under way") };
        if install == Install::ResetLog {
            self.history = History::new(mark);
            self.durable = mark.id.position;
        }
        (self.committed, self.readable) = (mark.id.position, mark.id.position);
        self.work = Work::Idle;
    }
}

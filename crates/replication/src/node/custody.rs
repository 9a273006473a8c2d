//! Whether this node still has the data that it was given, and if not, what may yet be found.
//!
//! Every process starts untrusted, and earns trust by catching up with a leader. Until then it keeps
//! what it knows to be [`Missing`]. The other modules decide when each step is due.

use abreast_log::Position;

use crate::{Footing, Incarnation, LogId, Stamp, Start};

#[derive(Debug)]
pub(super) struct Custody {
    footing: Footing,
    trust: Trust,
    /// See [`Start::judged`].
    judged: bool,
    /// See [`Start::way_back`].
    way_back: Option<LogId>,
    /// See [`Start::keeps_new_log`].
    keeps_new_log: bool,
    prospects: Prospects,
}

#[derive(Debug)]
enum Trust {
    Pending(Missing),
    /// The durable log holds every committed record that any process of this name has confirmed.
    Earned,
    /// Only by [`Mutation::TrustLogBegunAnew`](crate::mutation::Mutation): claimed, and not earned.
    Assumed(Missing),
}

/// What an untrusted node knows that it lacks. That may be nothing.
#[derive(Debug, Default)]
struct Missing {
    /// Its log is known to lack a committed record that it had confirmed.
    lost: bool,
    /// See [`Start::had`].
    had: Vec<Stamp>,
    /// How far a search may take the log.
    sought: Option<LogId>,
}

/// What the node tells the others of how its log may yet change.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Prospects {
    /// See [`Report::searching`](crate::Report::searching).
    pub(super) searching: Option<LogId>,
    /// See [`Report::search_failed`](crate::Report::search_failed).
    pub(super) search_failed: bool,
    /// See [`Report::search_held_up_by`](crate::Report::search_held_up_by).
    pub(super) search_held_up_by: Option<Incarnation>,
    /// See [`Report::goes_back_to`](crate::Report::goes_back_to).
    pub(super) goes_back_to: Option<LogId>,
}

impl Custody {
    pub(super) fn new(start: &Start) -> Self {
        let footing = match start.history.start() {
            _ if !start.proven => Footing::Unproven,
            first if first.position <= start.checkpoint => Footing::Whole,
            first => Footing::LogOnly(first),
        };
        let had = start.had.last().map(|end| end.id);
        let open = LogId { position: Position::MAX, ..had.unwrap_or(start.history.end()) };
        let sought = if start.torn { Some(open) } else { had };
        let lost = start.damaged || start.seen.may_be_old;
        Self {
            footing,
            trust: Trust::Pending(Missing { lost, had: start.had.clone(), sought }),
            judged: start.judged,
            way_back: start.way_back,
            keeps_new_log: start.keeps_new_log,
            prospects: Prospects { searching: sought, ..Prospects::default() },
        }
    }

    pub(super) fn footing(&self) -> Footing {
        self.footing
    }

    pub(super) fn is_judged(&self) -> bool {
        self.judged
    }

    pub(super) fn is_trusted(&self) -> bool {
        !matches!(self.trust, Trust::Pending(_))
    }

    fn missing(&self) -> Option<&Missing> {
        match &self.trust {
            Trust::Pending(missing) | Trust::Assumed(missing) => Some(missing),
            Trust::Earned => None,
        }
    }

    pub(super) fn is_lost(&self) -> bool {
        self.missing().is_some_and(|it| it.lost)
    }

    pub(super) fn had(&self) -> &[Stamp] {
        self.missing().map_or(&[], |it| &it.had)
    }

    /// Whether there are records to look for.
    pub(super) fn seeks(&self) -> bool {
        self.missing().is_some_and(|it| it.sought.is_some())
    }

    pub(super) fn way_back(&self) -> Option<LogId> {
        self.way_back
    }

    /// Whether a log that was begun anew may have confirmed writes.
    pub(super) fn may_have_confirmed(&self) -> bool {
        self.keeps_new_log || self.is_trusted()
    }

    pub(super) fn prospects(&self) -> Prospects {
        self.prospects
    }

    /// The log has caught up with a leader's, so nothing is missing any more.
    pub(super) fn earn_trust(&mut self) {
        self.trust = Trust::Earned;
    }

    /// The store or the log is being replaced, so it must catch up again.
    pub(super) fn suspend_trust(&mut self) {
        self.trust = Trust::Pending(self.take_missing());
    }

    /// See [`Trust::Assumed`].
    pub(super) fn assume_trust(&mut self) {
        self.trust = Trust::Assumed(self.take_missing());
    }

    /// The log has turned out to lack what this node must have had.
    pub(super) fn note_loss(&mut self) {
        self.trust = Trust::Pending(Missing { lost: true, ..self.take_missing() });
    }

    fn take_missing(&mut self) -> Missing {
        match &mut self.trust {
            Trust::Pending(missing) | Trust::Assumed(missing) => std::mem::take(missing),
            Trust::Earned => Missing::default(),
        }
    }

    /// The store and the log are the cluster's: a checkpoint is installed, or this node leads.
    pub(super) fn become_whole(&mut self) {
        self.footing = Footing::Whole;
    }

    /// The log that reached `end` is set aside, for an empty one after `start`.
    pub(super) fn begin_anew(&mut self, start: LogId, end: LogId, has_store: bool) {
        if has_store {
            let is_whole = self.footing == Footing::Whole;
            self.way_back = Some(if is_whole { end } else { self.way_back.unwrap_or_default() });
        }
        (self.footing, self.keeps_new_log) = (Footing::LogOnly(start), true);
        self.suspend_trust();
    }

    /// How the search stands. It `may_find` what is sought unless every source has been tried.
    pub(super) fn note_search(&mut self, may_find: bool, has_failed: bool) {
        self.prospects.searching = self.missing().and_then(|it| it.sought).filter(|_| may_find);
        self.prospects.search_failed = has_failed;
    }

    pub(super) fn note_hold_up(&mut self, by: Option<Incarnation>) {
        self.prospects.search_held_up_by = by;
    }

    pub(super) fn call_off_search(&mut self) {
        self.prospects.searching = None;
    }

    /// Takes back what [`Self::note_stranded`] said of the way back.
    pub(super) fn stay(&mut self) {
        self.prospects.goes_back_to = None;
    }

    /// No node that is there can go on with the new log. It will have no better one than now, so only
    /// a forced election waits. If it `awaits_operator`, it says what it would go back to.
    pub(super) fn note_stranded(&mut self, awaits_operator: bool) {
        self.prospects.searching.get_or_insert_default();
        self.prospects.search_failed = false;
        self.prospects.goes_back_to = self.way_back.filter(|_| awaits_operator);
    }
}

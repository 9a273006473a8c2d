//! Asking [`Fitness`] for advice, and following it as far as that is safe.

use abreast_log::Position;

use super::Node;
use super::log::Work;
use super::view::NodeView;
use crate::fitness::{Advice, Fitness};
use crate::mutation::Mutation;
use crate::{Name, Output, Readings, Reason};

impl Node {
    /// Lets the judges change their own state, and nothing else.
    pub(super) fn consult<T>(&mut self, ask: impl FnOnce(&mut Fitness, &NodeView) -> T) -> T {
        let mut fitness = self.fitness;
        let answer = ask(&mut fitness, &NodeView(self));
        self.fitness = fitness;
        answer
    }

    pub(super) fn heed_advice(&mut self) {
        let step = self.consult(|fitness, view| fitness.measure(view));
        match self.consult(|fitness, view| fitness.advise(view, step)) {
            Some(Advice::Stand) => self.raise_epoch(self.name),
            Some(Advice::Withdraw) => self.give_up_before_office(),
            None => {}
        }
    }

    /// Follows the adoption of a higher epoch, the `successor`'s, before the node has left the earlier.
    pub(super) fn leave_epoch(&mut self, successor: Option<Name>) {
        let reason = std::mem::take(&mut self.succession).successor.map(|(_, reason)| reason);
        let has_lapsed = self.consult(|fitness, view| fitness.leave_epoch(view, reason));
        if let Some(to) = successor.filter(|_| has_lapsed && reason.is_none()) {
            self.outbox.push_back(Output::HandingOver { to, reason: Reason::Lapsed });
        }
        (self.readings, self.retracting) = (Readings::default(), None);
    }

    /// A leader that has not asked to take office has committed nothing, and can simply step down.
    /// But its first record makes its log the best, which the next leader could not fetch. So it
    /// takes that back, and is left with the log that it was elected on.
    fn give_up_before_office(&mut self) {
        let Some(first) = self.leader().filter(|it| it.ready.is_none()).map(|it| it.first) else {
            return;
        };
        // That record is all that tells a forced leader's log from the ones that were given up.
        if self.config.loss_since(self.config.floor.epoch).is_none()
            && !self.is_weakened(Mutation::KeepRole)
        {
            self.step_down();
            self.retracting = Some(first);
        }
    }

    pub(super) fn retract(&mut self) {
        let is_idle = self.log.work == Work::Idle;
        if let Some(first) = self.retracting.take_if(|_| is_idle)
            && self.log.end() == first
        {
            let after = Position(first.position.0 - 1);
            self.log.begin_cut(self.now, after);
            self.outbox.push_back(Output::Cut(after));
        }
    }
}

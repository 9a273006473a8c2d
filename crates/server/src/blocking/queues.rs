//! Who waits for which key, and whose turn it is. No command runs here.
//!
//! A key has a queue for each group of waiters that compete for the same items. A queue is *due* if its
//! key has been written since its first waiter last found nothing. That waiter then has a *turn*.
//!
//! Invariant: the first waiter of each due queue is running, or has been woken, or its queue is in
//! `due`. So whoever ends a turn or removes a waiter looks at all of that waiter's queues again.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use abreast_commands::{Args, Context, Key};
use abreast_log::Position;
use abreast_store::{KeyId, Written};
use abreast_view::Space;

use super::{BlockedRequest, Ending, Served};

/// Which of a key's queues a waiter is in.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Labelled(Arc<[u8]>),
    /// It takes nothing from others, so it has a queue of its own. This is its ticket.
    Alone(u64),
}

#[derive(Default)]
struct Queue {
    /// By ticket: each waiter's client, and the place of the key among its words.
    waiters: BTreeMap<u64, (u64, u32)>,
    written_at: Position,
    /// Where a waiter last found nothing.
    tried_at: Position,
}

impl Queue {
    /// The client whose turn it is, if the queue is due.
    fn turn(&self, key: KeyId) -> Option<(u64, Turn)> {
        let &(id, place) =
            self.waiters.values().next().filter(|_| self.written_at > self.tried_at)?;
        Some((id, Turn { key, place, written_at: self.written_at }))
    }
}

/// A waiter's right to try one of its keys. Those behind it wait until the turn ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    key: KeyId,
    pub(crate) place: u32,
    /// The attempt must see this position.
    pub(crate) written_at: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Parked,
    /// Its next turn is left to its own connection, which has been woken.
    HandedOver,
    /// It has a turn. If that is on another thread, its connection may want to hear of the end.
    Running {
        wake_after: bool,
    },
}

struct Waiter {
    request: Arc<BlockedRequest>,
    /// Its place in the order of arrival.
    ticket: u64,
    group: Group,
    space: Space,
    /// Those whose queues it is in.
    keys: Vec<KeyId>,
    state: State,
    /// Unless it is running, a waiter that has this is in no queue.
    ending: Option<Ending>,
}

/// What a blocked connection is to do.
pub(crate) enum Next {
    Wait,
    /// The same, even past its deadline: another thread is running its command.
    WaitForOutcome,
    Run(Turn),
    End(Ending),
}

#[derive(Default)]
pub(crate) struct Queues {
    /// By their clients' ids.
    waiters: HashMap<u64, Waiter>,
    by_key: HashMap<KeyId, BTreeMap<Group, Queue>>,
    /// Queues that may be due.
    due: VecDeque<(KeyId, Group)>,
    last_ticket: u64,
    /// How often a newcomer has been told to leave a key to those before it.
    pub(crate) deferrals: u64,
}

impl BlockedRequest {
    /// Shows `visit` the place of each key that it waits for, and that key in `space`.
    pub(crate) fn awaited_keys(&self, space: Space, mut visit: impl FnMut(u32, &Key<'_>)) {
        let words = Vec::from_iter(self.words.iter().map(Vec::as_slice));
        let context = Context { space, ..self.context };
        self.command.key_names(&Args::new(&words, &context), |place, name| {
            if Some(place) != self.wait.destination {
                visit(place as u32, &Key::new(name, &context));
            }
        });
    }

    pub(crate) fn newest_space(&self) -> Space {
        self.service.store.newest_catalog().space(self.context.database)
    }
}

impl Queues {
    pub(crate) fn clients(&self) -> usize {
        self.waiters.values().filter(|waiter| waiter.ending.is_none()).count()
    }

    pub(crate) fn keys(&self) -> usize {
        self.by_key.len()
    }

    /// Whether a newcomer with this `label` must leave `key` to others.
    pub(crate) fn must_defer(&mut self, key: KeyId, label: &[u8]) -> bool {
        let queues = self.by_key.get(&key);
        let defers = queues.is_some_and(|it| it.contains_key(&Group::Labelled(label.into())));
        self.deferrals += u64::from(defers);
        defers
    }

    /// Puts `request` at the end of its keys' queues.
    pub(crate) fn add(&mut self, request: Arc<BlockedRequest>, space: Space) {
        self.last_ticket += 1;
        let (id, ticket, label) =
            (request.entry.id, self.last_ticket, request.wait.label.as_deref());
        let group = label.map_or(Group::Alone(ticket), |label| Group::Labelled(label.into()));
        let (keys, state) = (Vec::new(), State::Parked);
        self.waiters
            .insert(id, Waiter { request, ticket, group, space, keys, state, ending: None });
        self.join_queues(id);
    }

    /// Forgets a client's command, whatever state that is in.
    pub(crate) fn remove(&mut self, id: u64) {
        self.leave_queues(id);
        self.waiters.remove(&id);
        self.wake_due();
    }

    fn join_queues(&mut self, id: u64) {
        let Some(Waiter { request, ticket, group, space, keys, .. }) = self.waiters.get_mut(&id)
        else {
            return;
        };
        request.awaited_keys(*space, |place, key| {
            let key = KeyId::from(key.hashed());
            let queue = self.by_key.entry(key).or_default().entry(group.clone()).or_default();
            queue.waiters.entry(*ticket).or_insert_with(|| {
                request.service.store.awaited().add(key);
                keys.push(key);
                (id, place)
            });
        });
    }

    fn leave_queues(&mut self, id: u64) {
        let Some(waiter) = self.waiters.get_mut(&id) else { return };
        for key in waiter.keys.drain(..) {
            waiter.request.service.store.awaited().remove(key);
            let queues = self.by_key.get_mut(&key).expect("it waits for the key");
            let queue = queues.get_mut(&waiter.group).expect("it is in the queue");
            queue.waiters.remove(&waiter.ticket);
            self.due.extend(queue.turn(key).map(|_| (key, waiter.group.clone())));
            if queue.waiters.is_empty() {
                queues.remove(&waiter.group);
            }
            if queues.is_empty() {
                self.by_key.remove(&key);
            }
        }
    }

    /// Makes the queues of the `written` keys due. [`Self::claim_next`] must follow, until it finds none.
    pub(super) fn note(&mut self, written: &Written) {
        let mut all = Vec::new();
        if let Some(position) = written.everything {
            self.follow_databases();
            all.extend(self.by_key.keys().map(|key| (*key, position)));
        }
        for &(key, position) in written.keys.iter().chain(&all) {
            for (group, queue) in self.by_key.get_mut(&key).into_iter().flatten() {
                let was_due = queue.turn(key).is_some();
                queue.written_at = queue.written_at.max(position);
                self.due.extend((!was_due).then(|| (key, group.clone())));
            }
        }
    }

    /// Moves each waiter to the space that its database has now. It keeps its ticket.
    fn follow_databases(&mut self) {
        let mut moved = Vec::new();
        for (id, waiter) in self.waiters.iter_mut().filter(|(_, waiter)| !waiter.keys.is_empty()) {
            let space = waiter.request.newest_space();
            moved.extend((std::mem::replace(&mut waiter.space, space) != space).then_some(*id));
        }
        moved.iter().for_each(|id| self.leave_queues(*id));
        moved.iter().for_each(|id| self.join_queues(*id));
    }

    fn turn_in(&self, key: KeyId, group: &Group) -> Option<(u64, Turn)> {
        self.by_key.get(&key)?.get(group)?.turn(key)
    }

    /// A waiter's next turn. Of several keys, it gets the one that it has named first.
    fn turn_of(&self, id: u64) -> Option<Turn> {
        let waiter = &self.waiters[&id];
        let mut turns = waiter.keys.iter().filter_map(|key| self.turn_in(*key, &waiter.group));
        turns.find_map(|(first, turn)| (first == id).then_some(turn))
    }

    /// Starts the next turn that the caller can run for its client, if it `may_run` any. It wakes the
    /// connections of the others.
    pub(super) fn claim_next(&mut self, may_run: bool) -> Option<(Arc<BlockedRequest>, Turn)> {
        while let Some((key, group)) = self.due.pop_front() {
            let Some((id, _)) = self.turn_in(key, &group) else { continue };
            let Waiter { request, state, .. } =
                self.waiters.get_mut(&id).expect("it is in a queue");
            match state {
                State::Parked
                    if may_run && !request.is_large && !request.entry.mailbox.is_closed() =>
                {
                    *state = State::Running { wake_after: false };
                    return Some(Arc::clone(request)).zip(self.turn_of(id));
                }
                State::Parked => request.entry.mailbox.wake(),
                State::HandedOver | State::Running { .. } => {}
            }
        }
        None
    }

    /// Leaves every turn to its own connection.
    pub(crate) fn wake_due(&mut self) {
        self.claim_next(false);
    }

    /// Ends a `turn` that found nothing at `position`.
    pub(crate) fn end_turn(&mut self, id: u64, turn: Turn, position: Position) {
        let group = self.waiters.get(&id).map(|waiter| &waiter.group);
        if let Some(queue) = group.and_then(|group| self.by_key.get_mut(&turn.key)?.get_mut(group))
        {
            // A later write may be a swap, after which the waiter has looked at another key than this.
            queue.tried_at = queue.tried_at.max(position.min(turn.written_at));
        }
        self.stop_running(id, State::Parked);
    }

    pub(super) fn end_turn_served(&mut self, id: u64, served: Served) {
        if let Some(waiter) = self.waiters.get_mut(&id) {
            waiter.ending = Some(Ending::Served(served));
        }
        self.stop_running(id, State::Parked);
    }

    /// Leaves a turn to the waiter's own connection.
    pub(super) fn hand_over(&mut self, id: u64) {
        self.stop_running(id, State::HandedOver);
    }

    fn stop_running(&mut self, id: u64, next: State) {
        let Some(waiter) = self.waiters.get_mut(&id) else { return };
        let is_asked =
            std::mem::replace(&mut waiter.state, next) == State::Running { wake_after: true };
        if is_asked || next == State::HandedOver || waiter.ending.is_some() {
            waiter.request.entry.mailbox.wake();
        }
        match waiter.ending {
            Some(_) => self.leave_queues(id),
            None => self.due.extend(waiter.keys.iter().map(|key| (*key, waiter.group.clone()))),
        }
    }

    /// Ends a client's wait, and says whether it had one. A command that is running may yet be served.
    pub(crate) fn release(&mut self, id: u64, ending: Ending) -> bool {
        let Some(waiter) = self.waiters.get_mut(&id).filter(|it| it.ending.is_none()) else {
            return false;
        };
        waiter.ending = Some(ending);
        if !matches!(waiter.state, State::Running { .. }) {
            self.stop_running(id, State::Parked);
            self.wake_due();
        }
        true
    }

    pub(super) fn release_all(&mut self, error: &'static str) {
        for id in Vec::from_iter(self.waiters.keys().copied()) {
            self.release(id, Ending::Failed(error));
        }
    }

    /// What a blocked connection that has no turn is to do.
    pub(crate) fn next_for(&mut self, id: u64) -> Next {
        let turn = self.turn_of(id);
        let waiter = self.waiters.get_mut(&id).expect("its command is blocked");
        if let State::Running { wake_after } = &mut waiter.state {
            *wake_after = true;
            return Next::WaitForOutcome;
        }
        waiter.state =
            if turn.is_some() { State::Running { wake_after: false } } else { State::Parked };
        waiter.ending.take().map_or(turn.map_or(Next::Wait, Next::Run), Next::End)
    }
}

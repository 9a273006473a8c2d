//! The current reads that wait on a backup, and the primary's answers that they wait for.
//!
//! `abreast-replication` decides when to ask, and says what an answer is worth. This is the part that
//! needs none of the driver's lock: a read that is current already costs one atomic load, and one that
//! waits is woken once, by whichever comes last of the answer and the replay of its position.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;

use abreast_log::Position;
use abreast_replication::Time;
use parking_lot::Mutex;

/// Of the answers that wait for replay. Beyond that the newest is dropped, and a later one stands in.
const MAX_ANSWERS: usize = 256;

#[derive(Default)]
pub(crate) struct CurrentReads {
    /// Reads that came before this many nanoseconds of the clock are current. It only grows.
    as_of: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    readable: Position,
    /// When each was asked for, and its position, which is not readable yet.
    answers: Vec<(Time, Position)>,
    /// When the latest answer was asked for.
    answered: Time,
    /// When the latest read came that has had to wait.
    wanted: Option<Time>,
    /// When each came. A connection may be here twice, or have gone.
    waiters: Vec<(Time, Waker)>,
}

/// What became of a read that was to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Joined {
    /// It is current by now.
    Needless,
    /// No other read lacks an answer, so nobody is going to ask for one.
    First,
    Others,
}

impl State {
    fn unanswered(&self) -> Option<Time> {
        self.wanted.filter(|wanted| *wanted >= self.answered)
    }
}

impl CurrentReads {
    /// Whether what is readable has all that any client had seen by `arrival`.
    #[inline]
    pub(crate) fn covers(&self, arrival: Time) -> bool {
        (arrival.as_nanos() as u64) < self.as_of.load(SeqCst)
    }

    /// Has `waker` woken once that is so.
    pub(crate) fn join(&self, arrival: Time, waker: &Waker) -> Joined {
        let mut state = self.state.lock();
        if self.covers(arrival) {
            return Joined::Needless;
        }
        state.waiters.push((arrival, waker.clone()));
        let is_first = state.unanswered().is_none() && arrival >= state.answered;
        state.wanted = state.wanted.max(Some(arrival));
        if is_first { Joined::First } else { Joined::Others }
    }

    /// When the latest read came, if it lacks an answer.
    pub(crate) fn unanswered(&self) -> Option<Time> {
        self.state.lock().unanswered()
    }

    /// See [`Output::Vouched`](abreast_replication::Output::Vouched).
    pub(crate) fn vouch(&self, as_of: Time, position: Position) {
        self.change(|state| {
            state.answered = state.answered.max(as_of);
            state.answers.truncate(MAX_ANSWERS);
            state.answers.push((as_of, position));
        });
    }

    pub(crate) fn advance(&self, readable: Position) {
        self.change(|state| state.readable = state.readable.max(readable));
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut guard = self.state.lock();
        change(&mut guard);
        let State { readable, answers, waiters, .. } = &mut *guard;
        let reached = answers.extract_if(.., |(_, position)| position <= readable);
        let Some(as_of) = reached.map(|(as_of, _)| as_of).max() else { return };
        // After an accepted loss, their positions may never come.
        answers.retain(|(asked, _)| *asked > as_of);
        self.as_of.fetch_max(as_of.as_nanos() as u64, SeqCst);
        let due = Vec::from_iter(waiters.extract_if(.., |(arrival, _)| *arrival < as_of));
        drop(guard);
        due.into_iter().for_each(|(_, waker)| waker.wake());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Count(AtomicU64);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn a_read_is_woken_once_an_answer_that_was_asked_for_after_it_is_readable() {
        let (reads, count, ms) =
            (CurrentReads::default(), Arc::<Count>::default(), Time::from_millis);
        let join = |arrival| reads.join(ms(arrival), &Arc::clone(&count).into());
        assert_eq!([10, 12, 20].map(join), [Joined::First, Joined::Others, Joined::Others]);
        reads.vouch(ms(12), Position(5));
        reads.advance(Position(4));
        assert_eq!((count.0.load(SeqCst), reads.covers(ms(10))), (0, false));
        reads.advance(Position(5));
        assert_eq!((count.0.load(SeqCst), reads.covers(ms(10))), (1, true));
        assert_eq!((reads.covers(ms(12)), reads.unanswered()), (false, Some(ms(20))));
        reads.vouch(ms(21), Position(5));
        assert_eq!((count.0.load(SeqCst), reads.unanswered()), (3, None));
        assert_eq!([20, 21].map(join), [Joined::Needless, Joined::First]);
    }

    #[test]
    fn answers_that_keep_running_ahead_of_replay_starve_no_read() {
        let reads = CurrentReads::default();
        for step in 1..2000 {
            reads.vouch(Time::from_millis(step), Position(step + 500));
            reads.advance(Position(step));
        }
        assert!(reads.covers(Time::from_millis(1000)) && !reads.covers(Time::from_millis(1500)));
    }
}

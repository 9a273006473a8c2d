//! The current reads that wait on a backup, and the primary's answers that they wait for.
//!
//! `abreast-replication` decides when to ask, and says what an answer is worth. This is the part that
//! needs none of the driver's lock: a read that is current already costs one atomic load, and one that
//! waits is woken once, by whichever comes last of the answer and the replay of its position.
//!
//! A question costs each side a wake, however many reads it serves. So while reads have to wait for replay
//! anyway, the backup *rests* between two questions, for half as long as that takes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;

use abreast_log::Position;
use abreast_replication::Time;
use parking_lot::Mutex;

/// Of the answers that wait for replay. Beyond that the newest is dropped, and a later one stands in.
const MAX_ANSWERS: usize = 256;
/// Fewer questions than one in this time would save little more. A rest that is shorter than a round trip saves none.
const LONGEST_REST: Time = Time::from_millis(1);
const SHORTEST_REST: Time = Time::from_micros(100);

#[derive(Default)]
pub(crate) struct CurrentReads {
    /// Reads that came before this many nanoseconds of the clock are current. It only grows.
    as_of: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    readable: Position,
    /// Their positions are not readable yet.
    answers: Vec<Answer>,
    /// A moving average of how long answers have stayed there.
    replay_wait: Time,
    /// No question is due before this.
    rests_until: Time,
    /// One has been taken since the last answer.
    is_asked: bool,
    /// When the latest answer was asked for.
    answered: Time,
    /// When the latest read came that has had to wait.
    wanted: Option<Time>,
    /// When each came. A connection may be here twice, or have gone.
    waiters: Vec<(Time, Waker)>,
}

#[derive(Clone, Copy)]
struct Answer {
    /// When it was asked for, and when it came.
    as_of: Time,
    came: Time,
    position: Position,
}

/// What became of a read that was to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Joined {
    /// It is current by now.
    Needless,
    /// Its caller must have the primary asked.
    Asks,
    Waits,
}

impl State {
    fn unanswered(&self) -> Option<Time> {
        self.wanted.filter(|wanted| *wanted >= self.answered)
    }

    fn take_question(&mut self, now: Time) -> Option<Time> {
        let arrival = self.unanswered().filter(|_| !self.is_asked && now >= self.rests_until)?;
        self.is_asked = true;
        Some(arrival)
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
        state.wanted = state.wanted.max(Some(arrival));
        state.take_question(arrival).map_or(Joined::Waits, |_| Joined::Asks)
    }

    /// When the latest read came, if the caller must have the primary asked for it.
    pub(crate) fn take_question(&self, now: Time) -> Option<Time> {
        self.state.lock().take_question(now)
    }

    /// When to [look for a question](Self::take_question), in case no read comes to end the present rest.
    pub(crate) fn rests_until(&self) -> Option<Time> {
        let state = self.state.lock();
        (state.rests_until > state.answered && !state.is_asked).then_some(state.rests_until)
    }

    /// When the latest read came, if it lacks an answer.
    pub(crate) fn unanswered(&self) -> Option<Time> {
        self.state.lock().unanswered()
    }

    /// See [`Output::Vouched`](abreast_replication::Output::Vouched).
    pub(crate) fn vouch(&self, now: Time, as_of: Time, position: Position) {
        self.change(
            || now,
            |state| {
                if as_of > state.answered {
                    let rest = Some(LONGEST_REST.min(state.replay_wait / 2))
                        .filter(|it| *it >= SHORTEST_REST);
                    let is_busy = state.wanted.is_some_and(|wanted| wanted + LONGEST_REST >= as_of);
                    state.rests_until = as_of + rest.filter(|_| is_busy).unwrap_or_default();
                    (state.answered, state.is_asked) = (as_of, false);
                }
                state.answers.truncate(MAX_ANSWERS);
                state.answers.push(Answer { as_of, came: now, position });
            },
        );
    }

    pub(crate) fn advance(&self, now: impl FnOnce() -> Time, readable: Position) {
        self.change(now, |state| state.readable = state.readable.max(readable));
    }

    fn change(&self, now: impl FnOnce() -> Time, change: impl FnOnce(&mut State)) {
        let mut guard = self.state.lock();
        change(&mut guard);
        let State { readable, answers, waiters, replay_wait, .. } = &mut *guard;
        let reached = answers.extract_if(.., |answer| answer.position <= *readable);
        let Some((as_of, came)) =
            reached.map(|it| (it.as_of, it.came)).reduce(|a, b| (a.0.max(b.0), a.1.min(b.1)))
        else {
            return;
        };
        *replay_wait = (*replay_wait * 7 + now().saturating_sub(came).min(LONGEST_REST * 8)) / 8;
        // After an accepted loss, their positions may never come.
        answers.retain(|answer| answer.as_of > as_of);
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
        assert_eq!([10, 12, 20].map(join), [Joined::Asks, Joined::Waits, Joined::Waits]);
        reads.vouch(ms(20), ms(12), Position(5));
        reads.advance(|| ms(20), Position(4));
        assert_eq!((count.0.load(SeqCst), reads.covers(ms(10))), (0, false));
        reads.advance(|| ms(20), Position(5));
        assert_eq!((count.0.load(SeqCst), reads.covers(ms(10))), (1, true));
        assert_eq!((reads.covers(ms(12)), reads.unanswered()), (false, Some(ms(20))));
        reads.vouch(ms(22), ms(21), Position(5));
        assert_eq!((count.0.load(SeqCst), reads.unanswered()), (3, None));
        assert_eq!([20, 21].map(join), [Joined::Needless, Joined::Asks]);
    }

    #[test]
    fn answers_that_keep_running_ahead_of_replay_starve_no_read() {
        let reads = CurrentReads::default();
        for step in 1..2000 {
            let now = Time::from_millis(step);
            reads.vouch(now, now, Position(step + 500));
            reads.advance(|| now, Position(step));
        }
        assert!(reads.covers(Time::from_millis(1000)) && !reads.covers(Time::from_millis(1500)));
    }

    /// How many questions 0.1 s of reads cause, one every 20 µs, if each answer takes 0.1 ms and then waits for `replay`.
    fn questions(replay: Time) -> usize {
        let (reads, step) = (CurrentReads::default(), Time::from_micros(20));
        let mut asked = Vec::new();
        for now in (1..5000).map(|count| step * count) {
            let position = |time: Time| Position(time.as_micros() as u64);
            reads.advance(|| now, position(now.saturating_sub(replay)));
            if let Some(&as_of) = asked.last().filter(|as_of| now == **as_of + step * 5) {
                reads.vouch(now, as_of, position(now));
            }
            asked
                .extend((reads.join(now - step / 2, Waker::noop()) == Joined::Asks).then_some(now));
        }
        asked.len()
    }

    #[test]
    fn questions_are_fewer_only_while_reads_wait_for_replay() {
        let counts = [0, 100, 1000, 5000].map(|micros| questions(Time::from_micros(micros)));
        assert!(matches!(counts, [1000, 1000, 180..220, 100..160]), "{counts:?}");
    }
}

//! Who gets memory, and that all of it comes back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use abreast_budget::{
    Account, Budget, Charge, EvictionTimer, FREE_BYTES, OverBudget, Verdict, admit, check, reserve,
};

const MIB: usize = 1 << 20;

/// An account that has asked for `bytes`, and the answer.
fn ask(budget: &'static Budget, bytes: usize) -> (Account, Result<(), OverBudget>) {
    let mut account = Account::new(budget);
    let answer = account.try_set(bytes);
    (account, answer)
}

/// An account that holds `bytes`, and whose request is over.
fn holder(budget: &'static Budget, bytes: usize) -> Account {
    let (mut account, answer) = ask(budget, bytes);
    assert_eq!(answer, Ok(()));
    account.leave_queue();
    account
}

#[test]
fn large_holders_leave_room_for_modest_ones_and_small_ones_need_none() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let hold_all = |bytes| -> Vec<_> {
        let hold = || Some(ask(&BUDGET, bytes)).filter(|(_, answer)| answer.is_ok());
        std::iter::from_fn(hold).collect()
    };
    assert_eq!(ask(&BUDGET, 49 * MIB).1, Err(OverBudget::Request));
    // Seven fit in the shared pool of 16 MiB, and one has the turn at the reserve.
    let large = hold_all(2 * MIB);
    let modest = hold_all(2 * FREE_BYTES);
    assert_eq!(large.len(), 8);
    assert!(modest.len() >= 2 * MIB / FREE_BYTES);
    assert_eq!((BUDGET.fair_share(), BUDGET.shortages()), (FREE_BYTES, 2));

    let mut small = holder(&BUDGET, FREE_BYTES);
    assert_eq!(small.track(MIB, || admit(FREE_BYTES)), Ok(()));
    assert_eq!(small.track(MIB, || admit(FREE_BYTES + 1)), Err(OverBudget::Node));
    drop((large, modest, small));
    assert_eq!(BUDGET.used(), 0);

    // Holders whose requests are over keep no turn, so all of the budget can be put to use.
    let hold = |bytes| {
        let (mut account, answer) = ask(&BUDGET, bytes);
        account.pass_turn(0);
        answer.map(|()| account)
    };
    let large: Vec<_> = (0..28).map(|_| hold(2 * MIB).unwrap()).collect();
    let modest: Vec<_> = std::iter::from_fn(|| hold(2 * FREE_BYTES).ok()).collect();
    assert!(modest.len() >= 8 * MIB / FREE_BYTES);
    assert_eq!(BUDGET.used(), BUDGET.limit() - BUDGET.fair_share());
    assert_eq!(BUDGET.fair_share(), FREE_BYTES);
    assert_eq!(holder(&BUDGET, FREE_BYTES).track(MIB, || admit(FREE_BYTES)), Ok(()));
    drop((large, modest));
    assert_eq!(BUDGET.used(), 0);
}

struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn clients_that_need_more_than_their_share_take_turns_in_order() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let [(mut first, granted), (mut second, refused), (mut third, _)] =
        [(); 3].map(|()| ask(&BUDGET, 20 * MIB));
    assert_eq!((granted, refused), (Ok(()), Err(OverBudget::Node)));
    let woken = Arc::new(Flag(false.into()));
    let waker = Waker::from(woken.clone());
    assert!(second.poll_room(&Context::from_waker(&waker)).is_pending());

    // The first keeps its turn for as long as it grows, and the turn holds a whole request.
    first.end_wait();
    assert_eq!(first.track(28 * MIB, || admit(28 * MIB)), Ok(()));
    first.set(30 * MIB);
    assert!(!woken.0.load(Relaxed) && second.must_wait() && second.may_wait());
    first.leave_queue();
    assert!(woken.0.load(Relaxed) && second.must_wait(), "the reserve has yet to be repaid");
    first.set(MIB);
    assert!(third.must_wait() && !second.must_wait());
    assert_eq!(third.try_set(20 * MIB), Err(OverBudget::Node));
    assert_eq!(second.try_set(20 * MIB), Ok(()));
    drop((first, second));
    assert_eq!(third.try_set(20 * MIB), Ok(()));
}

#[test]
fn the_reserve_is_repaid_before_the_shared_pool() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut account = holder(&BUDGET, 4 * MIB);
    assert_eq!(account.try_set(20 * MIB), Ok(()));
    account.set(4 * MIB);
    account.leave_queue();
    assert_eq!(ask(&BUDGET, BUDGET.request_limit()).1, Ok(()));
}

#[test]
fn a_holder_of_the_reserve_does_not_creep_into_the_shared_pool() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut account = holder(&BUDGET, 20 * MIB);
    [21 * MIB, 20 * MIB].repeat(10).into_iter().for_each(|bytes| account.set(bytes));
    assert_eq!(BUDGET.fair_share(), 16 * MIB);
}

/// A holder under review, by a clock that the test moves.
struct Reviewed(Account, EvictionTimer);

impl Reviewed {
    fn new(budget: &'static Budget, bytes: usize) -> Self {
        Self(holder(budget, bytes), EvictionTimer::new(budget))
    }

    fn is_evicted(&mut self, start: Instant, millis: u64) -> bool {
        let now = || start + Duration::from_millis(millis);
        self.1.review(&self.0, self.0.drawn(), now) == Verdict::Evicted
    }
}

#[test]
fn the_largest_stalled_holder_gives_way_once_another_has_waited_a_second() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let [mut modest, mut large, mut largest] = [1, 20, 25].map(|n| Reviewed::new(&BUDGET, n * MIB));
    let long_ago = Instant::now() - Duration::from_secs(20);
    for millis in [0, 19_000] {
        for holder in [&mut modest, &mut large, &mut largest] {
            assert!(!holder.is_evicted(long_ago, millis), "nobody is short");
        }
    }
    let before = Instant::now();
    let (waiter, _) = ask(&BUDGET, 40 * MIB);
    let start = Instant::now();
    assert!(!largest.is_evicted(before, 900));
    assert!(!large.is_evicted(start, 1000) && largest.is_evicted(start, 1000));
    drop(largest);
    assert!(!large.is_evicted(start, 1010) && large.is_evicted(start, 1100));
    drop(large);
    assert!(!modest.is_evicted(start, 20_000), "it is within its share");
    drop(waiter);
}

/// Large holders take all that they can, and then stall. An eighth of the budget still goes to modest
/// ones, none of which is refused or evicted, and the large lose no more than that takes.
#[test]
fn large_holders_that_take_all_they_can_give_way_to_modest_ones() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let hold_large = || {
        let (mut account, answer) = ask(&BUDGET, 2 * MIB);
        account.pass_turn(0);
        answer.ok().map(|()| Reviewed(account, EvictionTimer::new(&BUDGET)))
    };
    let mut large: Vec<_> = std::iter::from_fn(hold_large).collect();
    let (start, mut millis, mut modest) = (Instant::now(), 0, Vec::new());
    while modest.len() < 8 * MIB / FREE_BYTES {
        let (mut account, mut answer) = ask(&BUDGET, 2 * FREE_BYTES);
        while answer.is_err() {
            millis += 100;
            assert!(account.may_wait() && millis < 4000 + start.elapsed().as_millis() as u64);
            large.retain_mut(|holder| !holder.is_evicted(start, millis));
            assert!(
                !modest.iter_mut().any(|holder: &mut Reviewed| holder.is_evicted(start, millis))
            );
            answer = account.try_set(2 * FREE_BYTES);
        }
        account.leave_queue();
        modest.push(Reviewed(account, EvictionTimer::new(&BUDGET)));
    }
    assert!(large.len() >= 28);
}

#[test]
fn a_busy_holder_has_ten_seconds() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut busy = Reviewed::new(&BUDGET, 32 * MIB);
    let (_waiter, start) = (ask(&BUDGET, 40 * MIB), Instant::now());
    let evicted_at = (0..100).map(|half_seconds| 500 * half_seconds).find(|&millis| {
        busy.1.note_traffic(MIB);
        busy.is_evicted(start, millis)
    });
    assert_eq!(evicted_at, Some(10_000));
}

#[test]
fn a_client_that_pauses_briefly_or_outside_the_reserve_is_not_taken_for_idle() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut outside = Reviewed::new(&BUDGET, 7 * MIB);
    let _rest: Vec<_> = (0..8).map(|_| holder(&BUDGET, MIB)).collect();
    let mut inside = Reviewed::new(&BUDGET, 32 * MIB);
    let (_waiter, start) = (ask(&BUDGET, 40 * MIB), Instant::now());
    let evicted_at = |holder: &mut Reviewed| {
        (0..100).map(|half_seconds| 500 * half_seconds).find(|&ms| holder.is_evicted(start, ms))
    };
    assert_eq!([evicted_at(&mut inside), evicted_at(&mut outside)], [Some(3000), Some(10_000)]);
}

#[test]
fn a_client_that_reads_steadily_is_not_evicted_for_its_time_outside_the_reserve() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut steady = Reviewed::new(&BUDGET, 7 * MIB);
    let _rest: Vec<_> = (0..8).map(|_| holder(&BUDGET, MIB)).collect();
    let start = Instant::now();
    let evicted_at = |steady: &mut Reviewed, seconds: std::ops::Range<u64>| {
        let _others = [(); 2].map(|()| ask(&BUDGET, 40 * MIB));
        seconds.into_iter().find(|second| {
            steady.1.note_traffic(MIB);
            steady.is_evicted(start, 1000 * second)
        })
    };
    assert_eq!(evicted_at(&mut steady, 0..61), None);
    assert_eq!(steady.0.try_set(20 * MIB), Ok(()));
    steady.0.leave_queue();
    assert_eq!(evicted_at(&mut steady, 61..100), Some(70));
}

#[test]
fn a_holder_of_the_reserve_that_has_left_room_for_the_next_is_in_nobodys_way() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut paused = Reviewed::new(&BUDGET, 20 * MIB);
    let (_others, start) = ([(); 2].map(|()| ask(&BUDGET, 20 * MIB)), Instant::now());
    assert_eq!((0..20).find(|second| paused.is_evicted(start, 1000 * second)), Some(10));
}

#[test]
fn a_holder_in_nobodys_way_stays_while_the_queue_moves() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut paused = Reviewed::new(&BUDGET, 20 * MIB);
    assert!(!paused.is_evicted(Instant::now() - Duration::from_secs(20), 0));
    let [first, (mut second, _), _third] = [(); 3].map(|()| ask(&BUDGET, 20 * MIB));
    std::thread::sleep(Duration::from_secs(1));
    drop(first);
    let before = Instant::now();
    assert!(!second.must_wait() && second.try_set(20 * MIB).is_ok());
    assert!(!paused.is_evicted(before, 900) && paused.is_evicted(Instant::now(), 1000));
}

#[test]
fn an_idle_holder_does_not_keep_others_in_a_moving_queue_for_ever() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let mut idle = Reviewed::new(&BUDGET, 20 * MIB);
    assert!(!idle.is_evicted(Instant::now() - Duration::from_secs(30), 0));
    let [first, (mut second, _), _third] = [(); 3].map(|()| ask(&BUDGET, 20 * MIB));
    std::thread::sleep(Duration::from_secs(1));
    drop(first);
    let before = Instant::now();
    assert!(!second.must_wait() && second.try_set(20 * MIB).is_ok());
    assert!(idle.is_evicted(before, 0));
}

#[test]
fn no_turn_holds_up_others_until_they_are_refused() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let ((busy, _), mut tenure) = (ask(&BUDGET, 32 * MIB), EvictionTimer::new(&BUDGET));
    let (_waiter, start) = (ask(&BUDGET, 40 * MIB), Instant::now());
    let mut review = |seconds| tenure.review(&busy, 0, || start + Duration::from_secs(seconds));
    assert_eq!([review(10), review(20)], [Verdict::Small, Verdict::Evicted]);
}

#[test]
fn a_refusal_comes_before_the_allocation_and_lasts_until_the_request_ends() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let (mut account, mut reply) = (Account::new(&BUDGET), Vec::<u8>::new());
    account.track(4 * MIB, || {
        for _ in 0..10 {
            Charge::default().add(3 * MIB).unwrap();
        }
        reserve(&mut reply, 3 * MIB).unwrap();
        assert_eq!(reserve(&mut reply, 4 * MIB), Err(OverBudget::Request));
        assert_eq!([check(), admit(1)], [Err(OverBudget::Request); 2]);
    });
    assert_eq!([check(), admit(usize::MAX)], [Ok(()); 2]);
    assert_eq!((reply.capacity(), BUDGET.used()), (3 * MIB, 3 * MIB - FREE_BYTES));
    account.set(0);
    assert_eq!(BUDGET.used(), 0);
}

#[test]
fn a_reply_grows_to_nearly_half_of_what_a_request_may_use_from_any_start() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    for start in (8..12).map(|n| n * MIB / 8) {
        let mut reply = Vec::<u8>::new();
        Account::new(&BUDGET).track(BUDGET.request_limit(), || {
            reserve(&mut reply, start).unwrap();
            while reply.len() < 22 * MIB {
                reserve(&mut reply, 1 << 10).unwrap();
                reply.extend([0; 1 << 10]);
            }
        });
    }
}

/// A client that has the turn and `bytes` of the reserve, with two behind it that need `wanted`.
fn in_turn(budget: &'static Budget, bytes: usize, wanted: usize) -> (Reviewed, [Account; 2]) {
    let (mut account, answer) = ask(budget, bytes);
    assert_eq!(answer, Ok(()));
    account.end_wait();
    (Reviewed(account, EvictionTimer::new(budget)), [(); 2].map(|()| ask(budget, wanted).0))
}

impl Reviewed {
    /// The first tenth of a second at which it is evicted. It gives up its turn when it is told to.
    fn evicted_at(&mut self, start: Instant, millis: std::ops::Range<u64>) -> Option<u64> {
        millis.step_by(100).find(|&millis| {
            let now = || start + Duration::from_millis(millis);
            let verdict = self.1.review(&self.0, self.0.drawn(), now);
            if let Verdict::LosesTurn(_) = verdict {
                self.0.leave_queue();
            }
            verdict == Verdict::Evicted
        })
    }
}

#[test]
fn a_small_client_that_stalls_in_its_turn_loses_only_that_if_there_is_room_for_the_next() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let _shared = [7, 4, 2].map(|n| holder(&BUDGET, n * MIB));
    let ((mut stalled, [mut next, _last]), start) =
        (in_turn(&BUDGET, 2 * MIB, 10 * MIB), Instant::now());
    assert!(stalled.evicted_at(start, 0..3000).is_none() && next.must_wait());
    assert!(stalled.evicted_at(start, 3000..9000).is_none() && !next.must_wait());
    assert_eq!([next.try_set(10 * MIB), stalled.0.try_set(20 * MIB)], [Ok(()); 2]);
}

#[test]
fn a_client_that_stalls_in_its_turn_is_evicted_if_it_is_large_or_the_next_needs_its_memory() {
    for (bytes, wanted, millis) in [(10 * MIB, 10 * MIB, 3000), (2 * MIB, 47 * MIB, 3100)] {
        let budget = Box::leak(Box::new(Budget::new(64 * MIB)));
        let _shared = [7, 4, 2].map(|n| holder(budget, n * MIB));
        let (mut stalled, _others) = in_turn(budget, bytes, wanted);
        assert_eq!(stalled.evicted_at(Instant::now(), 0..9000), Some(millis));
    }
}

#[test]
fn a_client_in_nobodys_way_may_stall_for_longer_by_as_long_as_it_has_waited() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let ((first, [second, _last]), start) = (in_turn(&BUDGET, 10 * MIB, 10 * MIB), Instant::now());
    let mut second = Reviewed(second, EvictionTimer::new(&BUDGET));
    assert_eq!(second.evicted_at(start, 0..8000), None);
    drop(first);
    assert!(!second.0.must_wait() && second.0.try_set(10 * MIB).is_ok());
    second.0.end_wait();
    assert_eq!(second.evicted_at(start, 8000..60_000), Some(8000 + 8000 + 10_000));
}

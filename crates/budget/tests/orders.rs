//! Many clients take their steps in a random order. All finish, with no eviction and no timeout.

use abreast_budget::{Account, Budget, OverBudget};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const MIB: usize = 1 << 20;

/// A connection as the server runs it, whose client reads its replies.
struct Client {
    account: Account,
    requests_left: usize,
    /// What the current request's input has yet to grow by, and how many requests its block lacks.
    to_arrive: usize,
    to_queue: usize,
    /// Input and block, which only running frees.
    pinned: usize,
    replies: usize,
}

impl Client {
    /// Says whether it got anywhere.
    fn step(&mut self, random: &mut SmallRng) -> bool {
        let account = &mut self.account;
        let must_repay = account.holds_reserve() && !account.needs_reserve_for(self.pinned);
        let is_done = self.requests_left == 0;
        if self.replies > 0 && (must_repay || is_done || random.random()) {
            self.replies = 0;
        } else if is_done || account.must_wait() {
            return false;
        } else if self.to_arrive > 0 {
            let more = self.to_arrive.min(MIB);
            if !is_granted(account.try_set(self.pinned + self.replies + more)) {
                return true;
            }
            (self.pinned, self.to_arrive) = (self.pinned + more, self.to_arrive - more);
            account.end_wait();
        } else if self.to_queue > 0 {
            (self.to_queue, self.to_arrive) = (self.to_queue - 1, random.random_range(1..3 * MIB));
        } else {
            let reply = random.random_range(0..8 * MIB);
            if !is_granted(account.track(reply, || abreast_budget::admit(reply))) {
                return true;
            }
            self.replies = reply.max(self.replies);
            (self.pinned, self.to_queue) = (0, random.random_range(0..8));
            self.requests_left -= 1;
            account.end_wait();
        }
        account.set(self.pinned + self.replies);
        account.pass_turn(self.pinned);
        true
    }
}

fn is_granted(answer: Result<(), OverBudget>) -> bool {
    assert_ne!(answer, Err(OverBudget::Request));
    answer.is_ok()
}

#[test]
fn clients_in_any_order_all_finish() {
    for seed in 0..200 {
        let budget = &*Box::leak(Box::new(Budget::new(64 * MIB)));
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut clients = Vec::from_iter((0..random.random_range(2..60)).map(|_| {
            let (account, (to_arrive, to_queue, pinned, replies)) =
                (Account::new(budget), Default::default());
            Client { account, requests_left: 6, to_arrive, to_queue, pinned, replies }
        }));
        loop {
            let (count, first) = (clients.len(), random.random_range(0..clients.len()));
            if !(0..count).any(|offset| clients[(first + offset) % count].step(random)) {
                // One that has replies may only have put off sending them.
                if clients.iter().all(|client| client.replies == 0) {
                    break;
                }
            }
            let out_of_turn = |client: &Client| client.account.waits_out_of_turn();
            assert!(!clients.iter().any(out_of_turn), "seed {seed}");
        }
        assert!(clients.iter().all(|client| client.requests_left == 0), "seed {seed}: deadlock");
        assert_eq!(budget.used(), 0, "seed {seed}");
    }
}

#[test]
fn a_holder_that_needs_more_after_all_does_not_queue_behind_one_that_waits_for_it() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let [mut holder, mut next] = [(); 2].map(|()| Account::new(&BUDGET));
    assert_eq!(holder.try_set(30 * MIB), Ok(()));
    holder.pass_turn(0);
    assert_eq!(next.try_set(30 * MIB), Err(OverBudget::Node));
    assert_eq!(holder.try_set(40 * MIB), Ok(()));
    holder.set(0);
    holder.pass_turn(0);
    assert!(!next.must_wait());
}

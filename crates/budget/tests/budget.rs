//! Who gets memory, and that all of it comes back.

use abreast_budget::{Account, Budget, Charge, FREE_BYTES, OverBudget, admit, check, reserve};

const MIB: usize = 1 << 20;

#[test]
fn large_holders_leave_room_for_modest_ones_and_small_ones_need_none() {
    static BUDGET: Budget = Budget::new(64 * MIB);
    let hold = |bytes| {
        let mut account = Account::new(&BUDGET);
        account.try_set(bytes).map(|()| account)
    };
    assert_eq!(hold(49 * MIB).err(), Some(OverBudget::Request));
    let large: Vec<_> = std::iter::from_fn(|| hold(2 * MIB).ok()).collect();
    let modest: Vec<_> = std::iter::from_fn(|| hold(2 * FREE_BYTES).ok()).collect();
    assert_eq!(large.len(), 28);
    assert!(modest.len() >= 8 * MIB / FREE_BYTES);
    assert_eq!((BUDGET.used(), BUDGET.shortages()), (BUDGET.limit(), 2));

    let mut small = hold(FREE_BYTES).unwrap();
    assert_eq!(small.track(MIB, || admit(FREE_BYTES)), Ok(()));
    assert_eq!(small.track(MIB, || admit(FREE_BYTES + 1)), Err(OverBudget::Node));
    drop((large, modest));
    assert_eq!(BUDGET.used(), 0);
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

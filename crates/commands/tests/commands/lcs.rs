//! The limits of `LCS`.

use std::time::Duration;

use crate::common::{Local, Target};
use abreast_budget::{Account, Budget, OverBudget};

#[test]
fn long_strings_keep_to_the_budgets() {
    static BUDGET: Budget = Budget::new(1 << 30);
    let mut local = Local::default();
    local.line("setrange a 11000 x");
    local.line("setrange b 13000 x");
    assert!(local.line("lcs a b").starts_with("ERR Insufficient memory"));
    assert_eq!(local.line("lcs b absent len"), "0");
    let mut run = |bytes, cpu| {
        Account::new(&BUDGET).track(bytes, || {
            abreast_budget::limit_cpu(cpu);
            let reply = local.try_call(&["lcs", "a", "a", "len"], usize::MAX);
            abreast_budget::check().map(|()| reply.unwrap().texts())
        })
    };
    assert_eq!(run(1 << 20, None), Err(OverBudget::Request));
    assert_eq!(run(16 << 20, Some(Duration::ZERO)), Err(OverBudget::Cpu));
    assert_eq!(run(16 << 20, None).unwrap(), ["11001"]);
}

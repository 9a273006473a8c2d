//! Random faults: the rules keep the promises, and no weaker rules do.

use abreast_replication::Mutation;
use abreast_sim::{
    FORGETFUL_SEEDS, Promise, Settings, ZONED_SEEDS, run_seed, run_seed_with, run_seeds,
};

#[test]
fn the_promises_hold_under_random_faults() {
    const SEEDS: u64 = 5000;
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let counts = run_seeds(0..SEEDS, None, threads).unwrap_or_else(|failure| panic!("{failure}"));
    // A simulator that never got this far would pass too.
    let rare = [counts.uncertain_writes, counts.cuts, counts.installs, counts.unknown_swaps];
    assert!(rare.iter().all(|&count| count > 100), "{counts:?}");
    assert!(counts.primaries > 10_000 && counts.stale_refusals > 10_000, "{counts:?}");
    // A rule that is too wary asks for an operator more often. 14 runs in 1,000 do, and this is a quarter more.
    assert!(counts.confirmations * 1000 <= 18 * SEEDS, "{counts:?}");
}

#[test]
fn the_promises_hold_while_zones_are_lost_and_changed() {
    const SEEDS: u64 = 2000;
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let seeds = ZONED_SEEDS..ZONED_SEEDS + SEEDS;
    let counts = run_seeds(seeds, None, threads).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(counts.primaries > 4000 && counts.installs > 100, "{counts:?}");
    // 18 runs in 1,000 ask for an operator, and this is a quarter more.
    assert!(counts.confirmations * 1000 <= 23 * SEEDS, "{counts:?}");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed, None, false).ok(), run_seed(seed, None, false).ok());
    }
}

/// Some seed must break this very promise with the weakening, and nothing without it. The search
/// begins at the seed that did when this was written, and goes on if the code has changed since.
fn breaks(weakening: Mutation, promise: Promise, from: u64) {
    breaks_with(weakening, promise, from, |drawn| drawn);
}

// Later rules make what some weakenings cost too rare for random faults, so these two switch one off.
// The seed must still pass with only that off. Stories catch each such weakening by itself.

/// Writes wait for no witness.
fn unwitnessed(drawn: Settings) -> Settings {
    Settings { is_unwitnessed: true, ..drawn }
}

/// Elections wait for no member that could show the coordinator's value to be old.
fn believed(drawn: Settings) -> Settings {
    Settings { is_believed: true, ..drawn }
}

pub(crate) fn breaks_with(
    weakening: Mutation,
    promise: Promise,
    from: u64,
    change: fn(Settings) -> Settings,
) {
    let run =
        |seed, weakening| run_seed_with(seed, |it| Settings { weakening, ..change(it) }, false);
    let is_broken =
        |&seed: &u64| run(seed, Some(weakening)).is_err_and(|f| f.violation.promise == promise);
    let search = |first: u64| {
        std::thread::scope(|scope| {
            let parts = [0, 1, 2, 3, 4, 5, 6, 7].map(|part| first + part * 25);
            let parts = parts.map(|part| scope.spawn(move || (part..part + 25).find(is_broken)));
            parts.into_iter().find_map(|part| part.join().unwrap())
        })
    };
    let seed = Some(from).filter(is_broken);
    let seed = seed.or_else(|| (from..from + 100_000).step_by(200).find_map(search));
    let seed = seed.expect("the simulator notices");
    println!("{weakening:?} breaks {promise:?} with seed {seed}");
    run(seed, None).unwrap();
}

#[test]
fn trusting_a_restarted_node_loses_a_write() {
    breaks(Mutation::TrustRestarted, Promise::Saved, 1515);
}

#[test]
fn electing_the_longest_log_loses_a_write() {
    breaks_with(Mutation::ElectLongest, Promise::Saved, 51412, |it| believed(unwitnessed(it)));
}

#[test]
fn electing_with_two_missing_loses_a_write() {
    breaks(Mutation::ElectWithTwoMissing, Promise::Saved, 502);
}

#[test]
fn taking_the_promise_from_disk_loses_a_write() {
    breaks(Mutation::PromiseFromDisk, Promise::Saved, FORGETFUL_SEEDS + 975);
}

#[test]
fn trusting_at_the_committed_position_loses_a_write() {
    breaks_with(Mutation::TrustAtCommitted, Promise::Saved, 22134, believed);
}

#[test]
fn counting_an_outsider_loses_a_write() {
    breaks(Mutation::CountOutsiders, Promise::Saved, 6503);
}

#[test]
fn shrinking_the_sync_set_early_loses_a_write() {
    breaks(Mutation::ShrinkEarly, Promise::Saved, 6747);
}

#[test]
fn counting_a_leaving_backup_loses_a_write() {
    breaks_with(Mutation::CountLeaving, Promise::Saved, 18007, believed);
}

#[test]
fn leading_without_the_best_log_loses_a_write() {
    breaks(Mutation::LeadWithoutBestLog, Promise::Saved, 120);
}

#[test]
fn counting_a_stuck_node_with_the_best_log_loses_a_write() {
    breaks_with(Mutation::CountAnyStuckLog, Promise::Saved, 7308, unwitnessed);
}

#[test]
fn not_waiting_out_the_lease_makes_two_writers() {
    breaks(Mutation::IgnoreLease, Promise::OneWriter, 1743);
}

#[test]
fn ignoring_a_pause_that_the_clock_missed_serves_a_stale_read() {
    breaks(Mutation::IgnorePause, Promise::Fresh, 960);
}

#[test]
fn vouching_without_a_lease_serves_a_stale_read() {
    breaks(Mutation::VouchWithoutLease, Promise::Fresh, 189);
}

#[test]
fn a_lease_from_the_primarys_own_zone_makes_two_writers() {
    breaks(Mutation::LeaseFromOwnZone, Promise::OneWriter, ZONED_SEEDS + 1281);
}

#[test]
fn shrinking_the_sync_set_to_one_zone_loses_a_write() {
    breaks_with(Mutation::ShrinkToOwnZone, Promise::Saved, ZONED_SEEDS + 4846, believed);
}

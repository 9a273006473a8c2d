//! Which backups are waited for when one needs more than the others, and what that costs.

use abreast_store::Bottleneck;
use rand::Rng;

use super::model::Model;
use super::straggler::BURST;
use super::{Cause, Throttle};

/// Equal backups that have taken `offered` for a minute. Their replay is far quicker than their stores.
fn settled(offered: f64, primary: f64) -> Model {
    let mut model = Model::new(offered, primary, [3.0; 3]).with_noise(0.2);
    model.store_speeds = [1.0; 3];
    model.run(60);
    model
}

/// As when each merges its largest partition. They take it in turns, so the median never shows it.
#[test]
fn equal_backups_whose_stores_slow_down_in_turns_refuse_no_read_at_any_load() {
    for (offered, primary) in [(0.6, 3.0), (0.9, 3.0), (1.1, 1.1), (2.0, 2.0), (8.0, 4.0)] {
        let mut model = settled(offered, primary);
        let mut rates = Vec::new();
        for turn in 0..30 {
            model.store_speeds[turn % 3] = model.rng.random_range(0.3..0.6);
            let seconds = model.rng.random_range(5..12);
            let merging = model.run(seconds);
            model.store_speeds = [1.0; 3];
            let after = model.run(10);
            for outcome in [merging, after] {
                assert_eq!(outcome.refusing(), [false; 3], "{offered}, turn {turn}: {outcome:?}");
                rates.extend(outcome.rates);
            }
        }
        let rate = rates.iter().sum::<f64>() / rates.len() as f64;
        assert!(rate > 0.8 * offered.min(1.0), "{offered}: {rate}");
    }
}

#[test]
fn a_backlog_is_acted_on_and_named_before_the_lag_grows() {
    let mut model = settled(0.9, 3.0);
    model.in_flight = 0.01;
    model.store_speeds[1] = 0.3;
    let outcome = model.run(14);
    assert!(outcome.closed_ticks > 0 && outcome.worst_lags[1] < 0.1, "{outcome:?}");
    let throttle = model.admission.throttle().unwrap();
    assert_eq!(throttle, Throttle::Store(Some("n1".parse().unwrap()), Bottleneck::Checkpoints));
    assert_eq!(throttle.cause(), Cause::BackupStore);
    assert!(throttle.to_string().starts_with("on n1, checkpoints"), "{throttle}");
}

#[test]
fn a_backup_that_is_a_little_slower_is_carried_whatever_the_primary_could_do() {
    let limits = [([1.02, 1.02, 0.98], [3.0; 3]), ([3.0; 3], [1.02, 1.02, 0.98])];
    let cases = [1.0, 1.3, 2.0].into_iter().flat_map(|primary| limits.map(|it| (primary, it)));
    for (primary, (speeds, store_speeds)) in cases {
        let mut model = Model::new(0.9, primary, speeds).with_noise(0.2);
        model.store_speeds = store_speeds;
        model.run(30);
        model.offered = 2.0;
        let outcome = model.run(1000);
        assert_eq!(
            outcome.refusing(),
            [false; 3],
            "{primary}, {speeds:?}: {:?}",
            outcome.worst_lags
        );
        assert!(outcome.rate() > 0.9, "{primary}, {speeds:?}: {}", outcome.rate());
    }
}

#[test]
fn a_backup_that_becomes_far_slower_costs_a_few_seconds_of_writes_once() {
    for offered in [0.8_f64, 2.0] {
        for (replay, store) in [(0.3, 1.0), (0.05, 1.0), (3.0, 0.3), (3.0, 0.0)] {
            let mut model = settled(offered, 2.0);
            (model.speeds[2], model.store_speeds[2]) = (replay, store);
            let (falling, later) = (model.run(40), model.run(600));
            let (pace, case) = (offered.min(1.0), format!("{offered}, {replay}, {store}"));
            assert!(falling.lost(pace) < 2.0 * BURST, "{case}: {falling:?}");
            assert!(falling.rates.iter().all(|rate| *rate > 0.15 * pace), "{case}: {falling:?}");
            assert_eq!(later.refusing(), [false, false, true], "{case}");
            assert!(later.rate() > 0.98 * pace, "{case}: {}", later.rate());
        }
    }
}

#[test]
fn a_backup_that_is_paused_or_stops_replaying_slows_nobody_nor_while_it_catches_up() {
    for is_silent in [true, false] {
        let mut model = settled(0.8, 3.0);
        (model.silent, model.speeds[2]) = (is_silent.then_some(2), 0.0);
        let away = model.run(60);
        (model.silent, model.speeds[2]) = (None, 3.0);
        let back = model.run(400);
        assert!(away.lost(0.8) < 0.1 && back.closed_ticks == 0, "{is_silent}: {away:?} {back:?}");
        assert_eq!(model.run(10).refusing(), [false; 3]);
    }
}

#[test]
fn a_slow_backup_does_not_cap_a_load_that_rises_slowly() {
    let mut model = Model::new(0.2, 3.0, [1.0, 1.0, 0.3]);
    let mut short_seconds = 0;
    while model.offered < 0.8 {
        model.offered += 0.001;
        short_seconds += usize::from(model.run(1).rate() < 0.98 * model.offered);
    }
    assert!(short_seconds < 60, "{short_seconds}");
    assert_eq!(model.run(60).closed_ticks, 0);
}

#[test]
fn a_backup_that_keeps_failing_and_recovering_takes_at_most_15_percent() {
    for (good_seconds, bad_seconds) in [(5, 5), (15, 10), (30, 12), (60, 20)] {
        let mut model = Model::new(2.0, 1.0, [5.0; 3]);
        let mut rates = Vec::new();
        for _ in 0..20 {
            for (speed, seconds) in [(5.0, good_seconds), (0.2, bad_seconds)] {
                model.speeds[2] = speed;
                rates.extend(model.run(seconds).rates);
            }
        }
        let rate = rates.iter().sum::<f64>() / rates.len() as f64;
        assert!(rate > 0.85, "{good_seconds}, {bad_seconds}: {rate}");
    }
}

#[test]
fn a_slow_backup_delays_no_writer_that_was_on_time_by_much() {
    for (offered, primary) in [(0.7, 1.0), (0.7, 3.0), (0.9, 1.0)] {
        for (replay, store) in [(0.6, 1.0), (0.3, 1.0), (3.0, 0.6), (3.0, 0.3), (3.0, 0.0)] {
            let mut model = settled(offered, primary);
            (model.speeds[2], model.store_speeds[2]) = (replay, store);
            let outcome = model.run(300);
            let (p99, worst) = (outcome.delay(99).as_millis(), outcome.delay(100).as_millis());
            let case = format!("{offered}, {primary}, {replay}, {store}: {p99} and {worst} ms");
            println!("{case}");
            assert!(p99 <= 20 && worst <= 80, "{case}");
            assert_eq!(outcome.refusing(), [false, false, true], "{case}");
        }
    }
}

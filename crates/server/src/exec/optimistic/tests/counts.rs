//! Slow writes outside space 0, whose keys are counted in each shard.

use super::*;

/// Its database 0 has another space.
fn swapped_primary() -> Primary {
    let primary = Primary::new();
    primary.slow("SWAPDB 0 1", &|_| {});
    primary.publish();
    primary.slow("SET first 1", &|_| {});
    primary.publish();
    primary
}

fn mset(prefix: &str, count: usize) -> String {
    (0..count).fold("MSET".to_owned(), |line, n| line + &format!(" {prefix}{n} 1"))
}

#[test]
fn a_slow_write_neither_holds_back_nor_miscounts_the_keys_that_others_make() {
    // The second is bulky.
    for (count, is_spoiled) in [(5000, false), (5000, true), (40_000, false), (40_000, true)] {
        let (primary, runs) = (swapped_primary(), Cell::new(0));
        let reply = primary.slow(&mset("k", count), &|run| {
            runs.set(run + 1);
            for n in 0..100 {
                assert_eq!(primary.quick(&format!("SET other{run}:{n} 1")), "+OK");
                primary.set_expiring([(&format!("session{run}:{n}")[..], 1_000_000)]);
            }
            if is_spoiled && run == 0 {
                assert_eq!(primary.quick("SET k0 2"), "+OK");
            }
        });
        primary.publish();
        assert_eq!((&reply[..], runs.get()), ("+OK", 1 + usize::from(is_spoiled)));
        let keys = 1 + count + 200 * runs.get();
        assert_eq!(primary.slow("DBSIZE", &|_| {}), format!(":{keys}"));
    }
}

/// As a bulky write does, while it encodes its record.
#[test]
fn a_slow_write_waits_for_another_that_has_reserved_its_counts() {
    for spoiled_runs in [0, 1] {
        let primary = swapped_primary();
        let reply = std::thread::scope(|threads| {
            primary.slow("MSET first 2 new 1", &|run| {
                if run < spoiled_runs {
                    assert_eq!(primary.quick("SET first 3"), "+OK");
                } else if run == spoiled_runs {
                    let keys = (0..4096_u16).map(|it| [&[0xff][..], &it.to_be_bytes()].concat());
                    let other = primary.reserve(|add| keys.for_each(|it| add(&it)));
                    threads.spawn(move || {
                        std::thread::sleep(Duration::from_millis(100));
                        drop(other);
                    });
                }
            })
        });
        assert_eq!(reply, "+OK");
    }
}

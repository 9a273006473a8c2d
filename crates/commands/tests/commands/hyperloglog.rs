//! HyperLogLogs beside a real Redis's: large ones, foreign ones and corrupt ones.

use rand::prelude::*;

use crate::against_redis::Redis;
use crate::common::{Local, Target};

const CORRUPT: &str = "INVALIDOBJ Corrupted HLL object detected";
const SPARSE: &[u8] = b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\x80";
const DENSE: &[u8] = b"HYLL\0\0\0\0\0\0\0\0\0\0\0\x80";

/// A string's bytes. They are read as numbers, since a `Target` gives only text.
fn get(target: &mut impl Target, key: &str) -> Vec<u8> {
    let len: usize = target.line(&format!("strlen {key}")).parse().unwrap();
    let fields = String::from_iter((0..len).map(|at| format!(" get u8 #{at}")));
    let bytes = target.line(&format!("bitfield_ro {key}{fields}"));
    bytes.split_whitespace().map(|byte| byte.parse().unwrap()).collect()
}

fn set(target: &mut impl Target, key: &str, bytes: &[u8]) {
    target.call(&["set", key, ""]);
    let fields = bytes.iter().enumerate().map(|(at, byte)| format!(" set u8 #{at} {byte}"));
    target.line(&format!("bitfield {key}{}", String::from_iter(fields)));
}

fn both(redis: &mut Redis, local: &mut Local, request: &str) {
    assert_eq!(local.line(request), redis.client.line(request), "{request:.60}");
}

#[test]
fn bytes_and_counts_are_redis_s_from_empty_to_dense() {
    let (redis, local) = (&mut Redis::start(), &mut Local::at_present());
    let mut rng = StdRng::seed_from_u64(0);
    both(redis, local, "pfadd small a b c");
    both(redis, local, "pfadd big");
    both(redis, local, "expireat big 4000000000");
    for count in [1, 1, 10, 100, 500, 1000, 30, 30, 30, 30, 1, 1, 5000, 100_000, 1] {
        let element =
            |_| format!(" {}{}", rng.random::<u32>(), "x".repeat(rng.random_range(0..20)));
        both(redis, local, &format!("pfadd big{}", String::from_iter((0..count).map(element))));
        both(redis, local, "del union");
        both(redis, local, "pfmerge union small absent big");
        // With two keys Redis stores no count either, so even the headers stay the same.
        both(redis, local, "pfcount big small");
        assert_eq!(get(local, "big"), get(&mut redis.client, "big"));
        assert_eq!(get(local, "union"), get(&mut redis.client, "union"));
        both(redis, local, "pfcount union");
        local.audit();
    }
    assert_eq!(local.line("strlen big"), "12304");
    both(redis, local, "expiretime big");

    // A value that comes from Redis has a count, which holds until the value changes.
    set(local, "union", &get(&mut redis.client, "union"));
    both(redis, local, "pfcount union");
    let mut changes = 0;
    for element in 0..300 {
        both(redis, local, &format!("pfadd union {element}"));
        let written = local.wear.bytes_written;
        assert!(written < 1100, "{written} bytes for one register");
        changes += usize::from(written > 0);
        both(redis, local, "pfcount union");
    }
    assert!(changes > 0);
}

#[test]
fn damaged_values_get_redis_s_answers() {
    let (redis, local) = (&mut Redis::start(), &mut Local::at_present());
    let mut rng = StdRng::seed_from_u64(0);
    both(redis, local, "pfadd good a b c d e f g h i j k l m n o p");
    both(redis, local, "lpush list a");
    for request in ["pfadd list a", "pfcount good list", "pfmerge good list", "pfmerge list"] {
        both(redis, local, request);
    }
    let good = get(local, "good");
    let mut values = vec![vec![], b"HYLL".to_vec(), SPARSE.to_vec(), DENSE.to_vec()];
    values.push([SPARSE, &[0x40, 0].repeat(16384)].concat());
    values.push([SPARSE, &[0x40, 0].repeat(16385)].concat());
    values.push([DENSE, &Vec::from_iter((0..12288).map(|_| rng.random::<u8>()))].concat());
    // Half the registers are saturated, and the rest hold 40.
    values.push([DENSE, &[0x33, 0x3a, 0xa3].repeat(4096)].concat());
    for _ in 0..300 {
        let mut value = good.clone();
        let at = rng.random_range(0..value.len());
        match rng.random_range(0..3) {
            0 => value.truncate(at),
            1 => value.insert(at, rng.random()),
            _ => value[at] = rng.random(),
        }
        values.push(value);
    }
    for value in values {
        set(local, "k", &value);
        set(&mut redis.client, "k", &value);
        for request in ["pfcount k good", "del to", "pfmerge to k", "pfcount to", "pfcount k"] {
            both(redis, local, request);
        }
        // Redis may miss the damage when it adds an element.
        let verdict = local.line("pfcount k good");
        let added = local.line("pfadd k z");
        assert!(if verdict.parse::<i64>().is_ok() { added.len() == 1 } else { added == verdict });
    }
}

#[test]
fn a_long_string_is_refused_without_being_read() {
    let mut local = Local::default();
    set(&mut local, "k", SPARSE);
    local.line("setrange k 4000000 x");
    for request in ["pfadd k a", "pfcount k", "pfmerge to k"] {
        assert_eq!(local.line(request), CORRUPT);
        assert!(local.wear.bytes_read < 64 << 10, "{request}");
    }
}

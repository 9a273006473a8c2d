//! The loose form against a plain map, and the compact form against the loose one.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use abreast_budget::{Account, Budget};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SECRET: &HashSecret = &HashSecret::PUBLIC;

/// Mostly short, with long shared starts, and now and then about a page or several.
fn bytes(rng: &mut StdRng, choices: u32) -> Vec<u8> {
    let number = rng.random_range(0..choices);
    let len = match number % 23 {
        0 => 1000 + number % 40,
        1 => 3000,
        2..=5 => 8 + number % 200,
        _ => number % 3,
    };
    let mut bytes = vec![if number % 5 == 0 { 0 } else { 7 }; len as usize];
    bytes.extend(number.to_be_bytes().into_iter().skip_while(|byte| *byte == 0));
    bytes
}

/// Each key's part of a record, which is all together.
fn parts(record: Record<'_>) -> BTreeMap<Option<&[u8]>, Vec<Write<'_>>> {
    let (mut parts, writes) = (BTreeMap::new(), record.writes().collect::<Vec<_>>());
    for part in writes.chunk_by(|a, b| a.key() == b.key()) {
        assert!(parts.insert(part[0].key(), part.to_vec()).is_none());
    }
    parts
}

#[test]
fn the_compact_form_answers_and_encodes_as_the_loose_one_does() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (keys, fields) = [(1, 3000), (6, 400), (300, 30), (5000, 3)][seed as usize % 4];
        let (mut loose, mut compact) = (Writes::default(), Writes::default());
        (loose.wiped, compact.wiped) = (seed % 7 == 0, seed % 7 == 0);
        compact.count = MOST_LOOSE - rng.random_range(1..1000);
        for _ in 0..5000 {
            let (key, field, value) = (bytes(rng, keys), bytes(rng, fields), bytes(rng, 500));
            let key = Key::public(&key);
            let field = if rng.random_ratio(1, 5) { HEADER } else { &field[..] };
            let value = rng.random_ratio(3, 4).then_some(&value[..]);
            assert_eq!(compact.get(key, field), loose.get(key, field), "seed {seed}");
            let clears = rng.random_ratio(1, fields.max(20));
            for writes in [&mut loose, &mut compact] {
                match clears {
                    true => writes.clear_members(SECRET, key).unwrap(),
                    false => writes.set(SECRET, key, field, value).unwrap(),
                }
            }
            assert_eq!(compact.get(key, field), loose.get(key, field), "seed {seed}");

            let edges = [bytes(rng, fields), bytes(rng, fields)];
            let [from, to] = edges.each_ref().map(|edge| {
                [Included(&edge[..]), Excluded(&edge[..]), Unbounded][rng.random_range(0..3)]
            });
            let window = Window::of_members((from, to));
            if !window.is_empty() && rng.random_ratio(1, 4) {
                let direction = [Direction::Forward, Direction::Backward][rng.random_range(0..2)];
                let [a, b] = [&compact, &loose].map(|it| it.members(key, &window, direction));
                assert!(a.0 == b.0 && a.1.eq(b.1), "seed {seed}");
            }
        }
        assert!(compact.compact.is_some() && loose.compact.is_none());
        let [a, b] = [&compact, &loose].map(|writes| {
            let keys = writes.keys().map(|(key, header)| (key.bytes, (key.hash, header)));
            (keys.collect::<BTreeMap<_, _>>(), writes.least_encoded_bytes())
        });
        assert!(a == b, "seed {seed}");
        let counted = compact.compact.as_ref().unwrap().encoded_bytes().exact;
        [&mut compact, &mut loose].into_iter().for_each(|writes| writes.encode().unwrap());
        let (a, b) = (compact.record(), loose.record());
        assert_eq!([a.size(), counted + usize::from(loose.wiped)], [b.size(); 2]);
        assert!(parts(a) == parts(b), "seed {seed}");
    }
}

#[test]
fn a_record_has_each_objects_last_write_once() {
    let mut logged_as_written = 0;
    for seed in 0..3000 {
        let mut writes = PooledWrites::new();
        let rng = &mut StdRng::seed_from_u64(seed);
        let (keys, count) = (rng.random_range(1..20), [3, 8, 60, 400][seed as usize % 4]);
        // A field of `None` stands for the key's clear.
        let mut model = BTreeMap::<(Vec<u8>, Option<Vec<u8>>), Option<Vec<u8>>>::new();
        for _ in 0..count {
            let (name, value) = (bytes(rng, keys), rng.random_ratio(3, 4).then(|| bytes(rng, 500)));
            let field = if rng.random_ratio(1, 3) { Vec::new() } else { bytes(rng, 50) };
            let (key, object) = (Key::public(&name), (name.clone(), Some(field.clone())));
            let clear = model.get(&(name.clone(), None)).filter(|_| !field.is_empty());
            assert_eq!(writes.get(key, &field), model.get(&object).or(clear).map(Option::as_deref));
            if rng.random_ratio(1, 10) {
                writes.clear_members(SECRET, key).unwrap();
                model.retain(|(other, field), _| *other != name || field.as_deref() == Some(&[]));
                model.insert((name, None), None);
            } else {
                writes.set(SECRET, key, &field, value.as_deref()).unwrap();
                model.insert(object, value);
            }
        }
        writes.encode().unwrap();
        logged_as_written += usize::from(writes.encoded.record().size() == 0);
        for write in writes.record().writes() {
            let (field, value) = match write {
                Write::Object { field, value, .. } => (Some(field.to_vec()), value),
                _ => (None, None),
            };
            let expected = model.remove(&(write.key().unwrap().to_vec(), field));
            assert_eq!(expected, Some(value.map(<[u8]>::to_vec)), "seed {seed}");
        }
        assert!(model.is_empty(), "seed {seed}");
    }
    assert!(logged_as_written > 300);
}

#[test]
fn the_index_of_live_keys_follows_every_write_in_both_forms() {
    for seed in 0..20 {
        let (rng, mut writes) = (&mut StdRng::seed_from_u64(seed), PooledWrites::new());
        if seed % 3 == 0 {
            writes.count = MOST_LOOSE - 500;
        }
        for _ in 0..1000 {
            let (name, value) = (bytes(rng, 60), rng.random_ratio(2, 3).then(|| bytes(rng, 500)));
            let field = if rng.random_ratio(3, 4) { HEADER } else { b"member" };
            writes.set(SECRET, Key::public(&name), field, value.as_deref()).unwrap();
            if rng.random_ratio(1, 700) {
                writes.wipe(SECRET).unwrap();
            }
            if rng.random_ratio(1, 10) {
                let (start, live) = (rng.random(), writes.keys().filter(|it| it.1 == Some(true)));
                let expected =
                    BTreeMap::from_iter(live.map(|(it, _)| (it.hash, it.bytes.to_vec())));
                let found = writes.live_keys_from(start).unwrap().map(|key| key.bytes);
                assert!(found.eq(expected.range(start..).map(|(_, it)| &it[..])), "seed {seed}");
            }
        }
    }
}

#[test]
fn overwriting_one_object_takes_no_more_memory_each_time() {
    static BUDGET: Budget = Budget::new(1 << 30);
    Account::new(&BUDGET).track(FREE_BYTES, || {
        let mut writes = Writes::default();
        for _ in 0..10_000 {
            writes.set(SECRET, Key::public(b"key"), HEADER, Some(&[7; 1000])).unwrap();
        }
    });
}

#[test]
fn small_writes_take_little_more_memory_than_their_record() {
    static BUDGET: Budget = Budget::new(1 << 30);
    for members_a_key in [0, 10, u32::MAX] {
        Account::new(&BUDGET).track(usize::MAX, || {
            let mut writes = Writes::default();
            for number in 0..200_000_u32 {
                let key = (number / members_a_key.max(1)).to_be_bytes();
                let field = number.wrapping_mul(0x9e37_79b9).to_be_bytes().repeat(2);
                let field = if members_a_key == 0 { HEADER } else { &field[..] };
                writes.set(SECRET, Key::public(&key), field, Some(b"v")).unwrap();
            }
            writes.encode().unwrap();
            let (memory, record) = (writes.memory_bytes(), writes.record().size());
            assert!(record < memory && memory < record * 3 / 2, "{memory} for {record}");
        });
    }
}

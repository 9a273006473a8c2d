use std::collections::{HashMap, HashSet};
use std::num::NonZeroU64;

use super::*;

const DRAWS: usize = 200_000;

fn workload(shape: Shape) -> Workload {
    Workload::new(Arc::new(Dataset::new(shape)), 1, 0, 1)
}

fn confirmed_writes(workload: &mut Workload, count: usize) -> Vec<Write> {
    let next = |_| {
        let write = workload.next_write(0);
        workload.confirm(&write);
        write
    };
    (0..count).map(next).collect()
}

#[track_caller]
fn assert_share(count: usize, share: f64) {
    let got = count as f64 / DRAWS as f64;
    let deviation = (share * (1.0 - share) / DRAWS as f64).sqrt();
    assert!((got - share).abs() < 5.0 * deviation, "{got} is not about {share}");
}

/// How often each album is drawn, most often first.
fn albums_drawn(workload: &mut Workload, now_ms: u64) -> Vec<(usize, u32)> {
    let mut counts = HashMap::new();
    (0..DRAWS).for_each(|_| *counts.entry(workload.next_album(now_ms)).or_default() += 1);
    let mut counts: Vec<_> = counts.into_iter().map(|(album, count)| (count, album)).collect();
    counts.sort_by(|a, b| b.cmp(a));
    counts
}

#[test]
fn the_mix_is_as_stated() {
    let mut workload = workload(Shape::default());
    let writes = confirmed_writes(&mut workload, DRAWS);
    let count = |is: fn(&&Write) -> bool| writes.iter().filter(is).count();
    assert_share(count(|write| matches!(write, Write::Like(_))), 0.50);
    assert_share(count(|write| matches!(write, Write::Unlike(_))), 0.06);
    assert_share(count(|write| matches!(write, Write::Comment { .. })), 0.22);
    assert_share(count(|write| matches!(write, Write::Upload(_))), 0.10);
    assert_share(count(|write| matches!(write, Write::Edit(..))), 0.08);
    assert_share(count(|write| matches!(write, Write::Delete(_))), 0.04);

    let reads: Vec<_> = (0..DRAWS).map(|_| workload.next_read(0)).collect();
    let count = |is: fn(&&Read) -> bool| reads.iter().filter(is).count();
    assert_share(count(|read| matches!(read, Read::Picture(..))), 0.25);
    assert_share(count(|read| matches!(read, Read::Comments { count: 20, .. })), 0.25);
    assert_share(count(|read| matches!(read, Read::Liked(..) | Read::NotLiked(_))), 0.25);
    assert_share(count(|read| matches!(read, Read::AlbumPage { .. })), 0.25);
}

#[test]
fn a_write_names_3_to_5_keys_and_texts_are_20_to_400_bytes() {
    let mut workload = workload(Shape::default());
    let (mut key_counts, mut lengths) = (HashSet::new(), HashSet::new());
    for write in confirmed_writes(&mut workload, 20_000) {
        let mut keys = HashSet::new();
        write.commands(workload.data(), 0, &mut |command: &[&[u8]]| {
            keys.insert(command[1].to_vec());
            if let [b"SET", _, text] | [b"HSET", .., b"caption", text] = command {
                lengths.insert(text.len());
            }
        });
        key_counts.insert(keys.len());
    }
    assert_eq!(key_counts, HashSet::from([3, 5]));
    assert_eq!(lengths, (20..=400).collect());
}

#[test]
fn the_skews_are_as_stated() {
    let drawn =
        |skew| albums_drawn(&mut workload(Shape { skew, albums: 1000, ..<_>::default() }), 0);
    let weight = |rank: usize| (rank as f64).powf(-0.75);
    let zipf = |ranks| (1..=ranks).map(weight).sum::<f64>() / (1..=1000).map(weight).sum::<f64>();
    let top = |counts: &[(usize, u32)]| counts.iter().map(|(count, _)| count).sum();

    let uniform = drawn(Skew::Uniform);
    assert_share(uniform[0].0, 0.001);
    assert_share(uniform[999].0, 0.001);
    let plain = drawn(Skew::Zipf);
    assert_share(plain[0].0, zipf(1));
    assert_share(top(&plain[..30]), zipf(30));
    let viral = drawn(Skew::Viral);
    assert_share(viral[0].0, 0.2);
    assert_share(top(&viral[1..31]), 0.8 * zipf(30));
}

#[test]
fn heat_moves_only_when_asked() {
    for (period, moves) in [(0, false), (1000, true)] {
        let shape = Shape { heat_moves_ms: NonZeroU64::new(period), ..Shape::default() };
        let mut workload = workload(shape);
        let [start, soon, later] = [0, 999, 1000].map(|ms| albums_drawn(&mut workload, ms)[0].1);
        assert_eq!((start == soon, start != later), (true, moves));
    }
}

#[test]
fn lanes_never_repeat_a_like_or_an_id_even_when_users_run_out() {
    let data = Arc::new(Dataset::new(Shape { users: 100, albums: 10, ..Shape::default() }));
    let (mut likes, mut ids) = (HashSet::new(), HashSet::new());
    for lane in 0..3 {
        for write in confirmed_writes(&mut Workload::new(data.clone(), 1, lane, 3), 5000) {
            match write {
                Write::Like(Like { album, user }) => assert!(likes.insert((album, user))),
                Write::Comment { id, .. } | Write::Upload(Picture { id, .. }) => {
                    assert!(ids.insert(id));
                }
                _ => {}
            }
        }
    }
    let lurkers: HashSet<_> = (0..100).map(|chance| data.lurker(chance)).collect();
    assert!(likes.iter().all(|(_, user)| !lurkers.contains(user)));
}

/// Keeps each key's members or fields, as a server would. Panics if a deleted key comes back.
#[derive(Default)]
struct Keys {
    live: HashMap<Vec<u8>, HashSet<Vec<u8>>>,
    deleted: HashSet<Vec<u8>>,
}

impl Commands for Keys {
    fn push(&mut self, command: &[&[u8]]) {
        match *command {
            [b"DEL", ref keys @ ..] => {
                keys.iter().for_each(|key| _ = self.live.remove(*key));
                self.deleted.extend(keys.iter().map(|key| key.to_vec()));
            }
            [b"SREM" | b"ZREM", key, member] => {
                self.live.get_mut(key).map(|members| members.remove(member));
            }
            [b"SADD" | b"SET" | b"HSET" | b"HINCRBY", key, member, ..]
            | [b"ZADD", key, _, member] => {
                assert!(!self.deleted.contains(key), "{} came back", key.escape_ascii());
                self.live.entry(key.to_vec()).or_default().insert(member.to_vec());
            }
            _ => {}
        }
    }
}

#[test]
fn with_churn_the_size_is_steady_and_no_key_returns_even_if_writes_are_missed() {
    let (albums, churn) = (2000, Shape::MIN_CHURN);
    let shape = Shape { skew: Skew::Zipf, albums, churn: Some(churn), ..Shape::default() };
    let (mut workload, mut keys) = (workload(shape), Keys::default());
    let (mut rng, mut in_flight) = (SmallRng::seed_from_u64(1), Vec::new());
    let mut size_after_one_more_life = |_| {
        for _ in 0..albums * churn {
            in_flight.push(workload.next_write(0));
            if in_flight.len() > 100 {
                let write = in_flight.swap_remove(rng.random_range(0..100));
                // One in fifty is refused, and another takes effect but is not acknowledged.
                let fate = rng.random_range(0..50);
                if fate > 0 {
                    write.commands(workload.data(), 0, &mut keys);
                }
                if fate > 1 { workload.confirm(&write) } else { workload.abandon(&write) }
            }
        }
        keys.live.values().map(HashSet::len).sum::<usize>() as f64
    };
    let sizes: Vec<_> = (0..8).map(&mut size_after_one_more_life).collect();
    assert!(sizes[1..].iter().all(|size| (size / sizes[1] - 1.0).abs() < 0.02), "{sizes:?}");
}

#[test]
fn an_old_store_has_albums_of_every_size_and_no_id_twice() {
    let data =
        Dataset::new(Shape { old_members: 200_000, viral_members: 30_000, ..<_>::default() });
    let (mut keys, mut ids) = (HashMap::<_, usize>::new(), HashSet::new());
    for chunk in data.bulk_load() {
        chunk.commands(&data, &mut |command: &[&[u8]]| match command {
            [b"SADD", key, members @ ..] => *keys.entry(key.to_vec()).or_default() += members.len(),
            [b"SET", key, _] => assert!(ids.insert(key.to_vec())),
            _ => {}
        });
    }
    let doublings: HashSet<_> = keys.values().map(|likes| likes.ilog2()).collect();
    assert_eq!(doublings, (0..=14).collect());
    assert_eq!(keys.values().max(), Some(&18_000));
    let members: u64 = data.bulk_load().map(|chunk| chunk.members()).sum();
    assert!(members.abs_diff(230_000) < 1000, "{members}");
}

#[test]
fn a_seed_fixes_the_stream() {
    let data = Arc::new(Dataset::new(Shape::default()));
    let stream = |seed| confirmed_writes(&mut Workload::new(data.clone(), seed, 0, 1), 100);
    assert_eq!(stream(7), stream(7));
    assert_ne!(stream(7), stream(8));
}

#[test]
fn only_a_comments_own_text_passes_whether_or_not_it_is_cached() {
    let (writer, stranger) = (Dataset::new(Shape::default()), Dataset::new(Shape::default()));
    let [id, in_same_slot] =
        [7, 7 + (1 << fingerprints::SLOT_BITS)].map(|serial| Dataset::id(serial, 3, 5));
    let (other_text, text) = (writer.comment(in_same_slot), writer.comment(id));
    for data in [&writer, &stranger] {
        assert!(!data.is_comment(in_same_slot, &text));
        for at in 0..text.len() {
            let mut damaged = text.to_vec();
            damaged[at] ^= 1;
            assert!(!data.is_comment(id, &damaged) && !data.is_comment(id, &text[..at]));
        }
        assert!(data.is_comment(id, &text) && data.is_comment(in_same_slot, &other_text));
    }
}

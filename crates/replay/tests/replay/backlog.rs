//! What it costs to catch up on one hot key. Work is counted in the store's steps, and not timed.

use std::sync::{OnceLock, Weak};

use abreast_commands::{Args, Command, Context};
use abreast_log::{Epoch, Sequencer};
use abreast_resp::{Protocol, Reply};
use abreast_store::IoMode;
use parking_lot::Mutex;

use super::*;

const MEMORY: u64 = 4 << 30;
/// So many batches may be under way together, at least.
const WINDOW: usize = 128;

/// The commands of a round, separated by semicolons.
type Traffic = fn(usize) -> String;

/// Runs `batches` of `rounds` each on a primary. Returns its log, and the digest of its last state.
fn log_of(traffic: Traffic, batches: usize, rounds: usize) -> (Vec<Batch>, Digest) {
    let dir = tempfile::tempdir().unwrap();
    let primary = Backup::open(dir.path(), MEMORY, || {});
    let (store, sequencer) = (&primary.store, Sequencer::new(Mark::default(), Epoch(1)));
    let run = |line: &str| {
        let args: Vec<_> = line.split_whitespace().map(str::as_bytes).collect();
        let (command, mut scope) = (Command::find(args[0]).unwrap(), store.lock_set());
        let args = Args::new(&args, &Context::PUBLIC);
        command.stored_keys(&args, |key| scope.add(key));
        if command.needs_whole_keyspace() {
            scope.add_everything();
        }
        let mut transaction = store.begin(&sequencer, scope, 0, IoMode::Blocking).unwrap();
        let mut reply = Vec::new();
        command.run(&mut transaction, &args, &mut Reply::new(&mut reply, Protocol::Resp2)).unwrap();
        assert_ne!(reply[0], b'-', "{line}");
        transaction.commit().unwrap();
    };
    // Each is too large to be packed into its header.
    let pairs = words(0..200, |n| format!("{n} {n}"));
    for first in ["HSET hash", "ZADD ranking", "RPUSH stack", "SADD set"] {
        run(&format!("{first} {pairs}"));
    }
    run("SETRANGE string 100000 x");

    let mut log = Vec::new();
    for index in 0..batches {
        (0..rounds).for_each(|round| traffic(index * rounds + round).split(';').for_each(run));
        let point = if index + 1 == batches { Point::Verify } else { Point::Plain };
        for batch in sequencer.seal(point) {
            store.publish(batch.header());
            log.push(batch);
        }
    }
    assert_eq!(log.len(), batches, "a batch was too full");
    (log, primary.full_digest())
}

fn words(numbers: std::ops::Range<usize>, word: impl Fn(usize) -> String) -> String {
    numbers.map(word).collect::<Vec<_>>().join(" ")
}

/// Replays `log` in the worst order: the first batch of each window waits for as long as the
/// others get anywhere. Returns the steps that it took. With two threads, little is left to chance.
fn catch_up(strategy: Strategy, threads: usize, (log, digest): &(Vec<Batch>, Digest)) -> u64 {
    let dir = tempfile::tempdir().unwrap();
    let backup = Backup::open(dir.path(), MEMORY, || {});
    let ends: Vec<_> = log.iter().map(|batch| batch.end().position).collect();
    let (begun, holding) = (Mutex::new(vec![false; log.len()]), Mutex::new(()));
    let has_wipes = log.iter().any(|batch| {
        batch.records().any(|(_, record)| record.writes().any(|write| write == Write::ClearAll))
    });
    // Only then is it certain that all the others can pass the one that waits.
    let can_pass = strategy == Strategy::Sharded && !has_wipes;
    let hook: Hook = Arc::new(move |position| {
        let index = ends.partition_point(|end| *end < position);
        let is_new = !std::mem::replace(&mut begun.lock()[index], true);
        let Some(_one_at_a_time) =
            (is_new && index % WINDOW == 0).then(|| holding.try_lock()).flatten()
        else {
            return;
        };
        if can_pass {
            // A window that was full is not filled up again until a sixteenth of it is free.
            let certain = WINDOW - WINDOW / 16;
            wait_until(|| begun.lock()[index..].iter().take(certain).all(|begun| *begun));
        }
        let mut before = Vec::new();
        while before != *begun.lock() {
            before = begun.lock().clone();
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    let replay = backup.replay(strategy, threads, Some(hook));
    log.iter().for_each(|batch| replay.submit(batch.clone()));
    drop(replay);
    assert_eq!(backup.full_digest(), *digest, "{strategy}");
    backup.store.install_steps()
}

/// Four times the backlog takes about four times the steps, where a square would take sixteen. And
/// a batch goes over the unpublished versions once, however often it writes the key.
fn assert_linear(traffic: Traffic) {
    let [short, long] = [WINDOW, 4 * WINDOW].map(|batches| log_of(traffic, batches, 2));
    let thin = catch_up(Strategy::Sharded, 2, &short);
    for threads in [2, 8] {
        let steps = catch_up(Strategy::Sharded, threads, &long);
        assert!(steps < thin * 7, "it took {thin} steps, and {steps} for four times the backlog");
    }
    catch_up(Strategy::Graph, 8, &long);

    let log = log_of(traffic, WINDOW, 16);
    let [in_order, thick] = [Strategy::Serial, Strategy::Sharded].map(|it| catch_up(it, 2, &log));
    assert!(thick < (thin + in_order) * 2, "{thin} steps, and {thick} for thicker batches");
}

#[test]
fn a_field_of_a_hash() {
    assert_linear(|_| "HINCRBY hash likes 1".into());
}

#[test]
fn a_score() {
    assert_linear(|_| "ZINCRBY ranking 1 album".into());
}

#[test]
fn a_ranking_that_grows() {
    assert_linear(|round| {
        // It starts with an index as deep as it will ever be, so that all rounds cost the same.
        let users = if round == 0 { 0..2000 } else { 2000 + round..2001 + round };
        format!("ZADD ranking {}", words(users, |n| format!("{} user:{n}", n * 7919 % 10_007)))
    });
}

#[test]
fn the_top_of_a_stack() {
    assert_linear(|round| format!("LPUSH stack {round:0100}; LPOP stack"));
}

#[test]
fn a_piece_of_a_string() {
    assert_linear(|round| format!("SETRANGE string 50000 {round}"));
}

#[test]
fn a_key_that_is_deleted_and_made_again() {
    assert_linear(|round| {
        format!("DEL top; SADD top {}", words(round..round + 30, |n| n.to_string()))
    });
}

#[test]
fn the_destination_of_a_store() {
    assert_linear(|round| format!("SADD set x{round}; SUNIONSTORE top set; SREM set x{round}"));
}

#[test]
fn a_key_that_changes_its_type() {
    assert_linear(|round| format!("SET top {round}; ZUNIONSTORE top 1 set"));
}

/// Replay must not install what follows a wipe first, since each wipe would have to move it again.
#[test]
fn flushall_among_other_writes() {
    let traffic: Traffic = |round| match round % 4 {
        0 => "FLUSHALL".into(),
        _ => format!("SADD set {}", words(0..100, |n| format!("{round}:{n}"))),
    };
    assert_linear(traffic);
    let log = log_of(traffic, 2 * WINDOW, 2);
    let [serial, sharded] = [Strategy::Serial, Strategy::Sharded].map(|it| catch_up(it, 8, &log));
    assert!(sharded < serial * 3, "{sharded} steps, where {serial} are enough");
}

/// By what factor a store of many small sets grows, at most, in a backlog of batches with so many
/// `wipes` each.
fn memory_for_wipes(strategy: Strategy, wipes: usize) -> f64 {
    let dir = tempfile::tempdir().unwrap();
    let store: Arc<OnceLock<Weak<Store>>> = Arc::default();
    let (shown, sizes) = channel();
    let backup = Backup::open(dir.path(), 256 << 20, {
        let store = store.clone();
        move || shown.send(store.wait().upgrade().unwrap().stats().memory_bytes).unwrap()
    });
    store.set(Arc::downgrade(&backup.store)).unwrap();
    let set = |number: u32| record([put(&number.to_be_bytes(), b"member", b"")]);
    let mut log = vec![batch(Position::ZERO, &Vec::from_iter((0..30_000).map(set)), Point::Plain)];
    let wipes = Vec::from_iter((0..wipes).map(|_| record([Write::ClearAll])));
    for _ in 0..20 {
        log.push(batch(log.last().unwrap().end().position, &wipes, Point::Plain));
    }
    // The first batch of them is late.
    let late = log[1].end().position;
    let hook: Hook = Arc::new(move |position| {
        std::thread::sleep(Duration::from_millis(if position == late { 500 } else { 0 }));
    });
    let replay = backup.replay(strategy, 16, Some(hook));
    replay.submit(log.remove(0));
    replay.finish();
    let before = sizes.recv().unwrap();
    log.into_iter().for_each(|batch| replay.submit(batch));
    drop(replay);
    sizes.try_iter().max().unwrap() as f64 / before as f64
}

/// A wipe adds a generation to every collection, which stays until the wipe is published.
#[test]
fn a_backlog_of_wipes_takes_no_more_memory_than_two() {
    for strategy in STRATEGIES {
        for wipes in [1, 10] {
            let growth = memory_for_wipes(strategy, wipes);
            assert!(
                growth < 2.5,
                "{strategy} took {growth} times the memory, with {wipes} a batch"
            );
        }
    }
}

/// Workers that waited at the shard's lock would get it in any order, and the oldest perhaps last.
#[test]
fn writes_that_find_their_shard_taken_are_installed_oldest_first() {
    const BATCHES: u64 = 100;
    let dir = tempfile::tempdir().unwrap();
    let backup = Backup::open(dir.path(), MEMORY, || {});
    let (sequencer, mut scope) =
        (Sequencer::new(Mark::default(), Epoch(1)), backup.store.lock_set());
    scope.add(b"hot");
    let ((begins, begun), gates) = (channel(), Arc::new([(); 2].map(Mutex::new)));
    let hook: Hook = Arc::new({
        let gates = gates.clone();
        move |position| {
            begins.send(()).unwrap();
            drop((position.0 == 2).then(|| gates[0].lock()));
            drop((position.0 >= BATCHES - 1).then(|| gates[1].lock()));
        }
    });
    let replay = backup.replay(Strategy::Sharded, 3, Some(hook));
    let [second, last_two] = gates.each_ref().map(Mutex::lock);
    let holder = backup.store.begin(&sequencer, scope, 0, IoMode::Blocking).unwrap();
    for index in 0..BATCHES {
        let write = record([put(b"hot", b"field", &index.to_be_bytes())]);
        replay.submit(batch(Position(index), &[write], Point::Plain));
    }
    // One worker waits for the shard, and one at a gate. The third goes on, as far as the other gate.
    (1..BATCHES).for_each(|_| begun.recv_timeout(PATIENCE).expect("a worker goes on"));
    // The last batch is begun only when the second has been left in the claim, after all those.
    drop(second);
    begun.recv_timeout(PATIENCE).unwrap();
    // Only the worker with the claim can run now, so nothing is published late by chance.
    drop(holder);
    wait_until(|| backup.store.readable().position == Position(BATCHES - 2));
    drop(last_two);
    replay.finish();
    let steps = backup.store.install_steps();
    assert!(steps < 10 * BATCHES, "it took {steps} steps");
}

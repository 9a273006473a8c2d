//! Everything at once, on real threads, with no memory to spare.
//!
//! A primary moves money between accounts, and a backup installs its log in parallel. On both,
//! readers add up the accounts while checkpoints, eviction and fills go on beneath them. An
//! account's header is its balance, and its members are coins that add up to the same.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use abreast_log::{Batch, Draft, Epoch, Point, Position, Sequencer};
use abreast_store::{Digest, Event, IoMode, Options, Store};
use abreast_view::{ByName, Direction, HEADER, Interrupted, View};
use rand::prelude::*;

const ACCOUNTS: u32 = 100;
const COINS: u64 = 50;
/// It runs until each node has done this much, however slow the machine is.
const CHECKPOINTS: usize = 30;
const FILLS: u64 = 3000;
const AUDITS: u64 = 20;

struct Node {
    store: Arc<Store>,
    audits: AtomicU64,
}

impl Node {
    fn open(dir: &std::path::Path) -> (Self, Receiver<Digest>) {
        let (sender, digests) = channel();
        let on_event = move |event| match event {
            Event::Checkpointed { digest, .. } => sender.send(digest).unwrap_or(()),
            Event::Failed(error) => panic!("{error}"),
            Event::CacheDiffers => panic!("the cache differs"),
            Event::Readable(_) | Event::Verified { .. } | Event::Scrubbed { .. } => {}
        };
        let store = Store::open(dir, Options::with_public_secret(0), on_event).unwrap();
        (Self { store, audits: 0.into() }, digests)
    }

    fn has_done_enough(&self) -> bool {
        self.store.stats().fills >= FILLS && self.audits.load(Ordering::Relaxed) >= AUDITS
    }

    /// Checks every account, or one, and then rests, so that the evictor finds them unused.
    fn audit(&self, rng: &mut StdRng) -> Result<(), Interrupted> {
        std::thread::sleep(Duration::from_millis(rng.random_range(0..10)));
        let mut snapshot = self.store.snapshot(IoMode::Blocking);
        if snapshot.end().position == Position::ZERO {
            return Ok(());
        } else if !rng.random_ratio(1, 100) {
            return coins(&mut snapshot, any_account(rng)).map(drop);
        }
        let mut total = 0;
        for account in 0..ACCOUNTS {
            total += sum(&coins(&mut snapshot, account)?);
            std::thread::sleep(Duration::from_micros(rng.random_range(0..200)));
        }
        assert_eq!(total, u64::from(ACCOUNTS) * COINS, "at {}", snapshot.end().position);
        self.audits.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

/// A few accounts are always busy, and the rest are left alone for long enough to be evicted.
fn any_account(rng: &mut StdRng) -> u32 {
    let among = if rng.random_ratio(1, 50) { ACCOUNTS } else { 5 };
    rng.random_range(0..among)
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes.try_into().unwrap())
}

fn sum(coins: &[(Vec<u8>, u64)]) -> u64 {
    coins.iter().map(|(_, worth)| worth).sum()
}

/// An account's coins, which it checks against the balance.
fn coins(view: &mut dyn View, account: u32) -> Result<Vec<(Vec<u8>, u64)>, Interrupted> {
    let (key, mut coins, mut balance) = (account.to_be_bytes(), Vec::new(), Vec::new());
    let direction = [Direction::Forward, Direction::Backward][account as usize % 2];
    view.scan(&key, (Bound::Unbounded, Bound::Unbounded), direction, &mut |name, worth| {
        coins.push((name.to_vec(), number(worth)));
        ControlFlow::Continue(())
    })?;
    let balance = if view.get(&key, HEADER, &mut balance)? { number(&balance) } else { 0 };
    assert_eq!(sum(&coins), balance, "account {account}");
    Ok(coins)
}

fn set_balance(view: &mut dyn View, account: u32, balance: u64) {
    match balance {
        0 => view.delete(&account.to_be_bytes(), HEADER),
        _ => view.put(&account.to_be_bytes(), HEADER, &balance.to_le_bytes()),
    }
}

/// Moves a few coins or, now and then, all of them.
fn transfer(
    view: &mut dyn View,
    [from, to]: [u32; 2],
    rng: &mut StdRng,
) -> Result<(), Interrupted> {
    let (mut moved, kept) = (coins(view, from)?, sum(&coins(view, to)?));
    let before = sum(&moved);
    if rng.random_ratio(1, 20) {
        view.clear_members(&from.to_be_bytes());
    } else {
        moved.shuffle(rng);
        moved.truncate(moved.len() / 4);
        moved.iter().for_each(|(name, _)| view.delete(&from.to_be_bytes(), name));
    }
    moved.iter().for_each(|(name, worth)| view.put(&to.to_be_bytes(), name, &worth.to_le_bytes()));
    set_balance(view, from, before - sum(&moved));
    set_balance(view, to, kept + sum(&moved));
    Ok(())
}

/// As the server does it: quickly if it can, and otherwise after a rehearsal.
fn transact(store: &Store, sequencer: &Sequencer, rng: &mut StdRng) -> Result<(), Interrupted> {
    let from = any_account(rng);
    let accounts = [from, (from + rng.random_range(1..5)) % ACCOUNTS];
    let mut scope = store.lock_set();
    accounts.iter().for_each(|account| scope.add(&account.to_be_bytes()));
    let run = |pace, rng: &mut StdRng| {
        let mut transaction = store.begin(sequencer, scope.clone(), 0, pace)?;
        transfer(&mut transaction, accounts, rng)?;
        transaction.commit().map(drop).map_err(|_| Interrupted::Retry)
    };
    std::thread::sleep(Duration::from_micros(200));
    run(IoMode::NonBlocking, rng).or_else(|_| {
        transfer(&mut store.dry_run(sequencer, 0, IoMode::Blocking)?, accounts, rng)?;
        run(IoMode::Blocking, rng)
    })
}

fn open_accounts(store: &Store, sequencer: &Sequencer) {
    let mut scope = store.lock_set();
    scope.add_everything();
    let mut transaction = store.begin(sequencer, scope, 0, IoMode::Blocking).unwrap();
    for account in 0..ACCOUNTS {
        set_balance(&mut transaction, account, COINS);
        for coin in (0..COINS).map(|coin| format!("{coin}-{account}")) {
            transaction.put(&account.to_be_bytes(), coin.as_bytes(), &1u64.to_le_bytes());
        }
    }
    transaction.commit().unwrap();
}

/// Installs each batch on a thread of its own, newest first.
fn install(store: &Store, batches: &[Batch]) {
    std::thread::scope(|scope| {
        for batch in batches.iter().rev() {
            scope.spawn(|| {
                let writes = batch.records().flat_map(|(at, r)| r.writes().map(move |w| (at, w)));
                let changes: Vec<_> = writes.map(|(at, write)| store.change(at, write)).collect();
                store.install(batch.header(), &changes);
            });
        }
    });
    batches.iter().for_each(|batch| store.publish(batch.header()));
}

/// Seals and publishes a few batches on both nodes, the last of which ends in `point`.
fn commit_some([primary, backup]: &[Node; 2], sequencer: &Sequencer, point: Point) {
    let mut batches = Vec::new();
    for point in [Point::Plain, Point::Plain, Point::Plain, point] {
        std::thread::sleep(Duration::from_millis(1));
        sequencer.append(Draft::tick(0)).unwrap();
        let sealed = sequencer.seal(point);
        sealed.iter().for_each(|batch| primary.store.publish(batch.header()));
        batches.extend(sealed);
    }
    install(&backup.store, &batches);
}

/// Ends the other threads, also when its own has panicked.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn the_sum_never_changes() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [(primary, ours), (backup, theirs)] = dirs.each_ref().map(|dir| Node::open(dir.path()));
    let nodes = &[primary, backup];
    let sequencer = &Sequencer::new(nodes[0].store.readable(), Epoch(1));
    open_accounts(&nodes[0].store, sequencer);
    let (stop, started) = (&AtomicBool::new(false), Instant::now());
    // Off by default, to keep the test short. Set it for a longer search after a change here. That
    // gain was not measured. See journal/decisions/switches.md.
    let at_least = std::env::var("STRESS_SECONDS").map_or(0, |seconds| seconds.parse().unwrap());
    let mut checkpoints = 0;
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        for seed in 0..10 {
            scope.spawn(move || {
                let (_stop, rng) = (StopOnDrop(stop), &mut StdRng::seed_from_u64(seed));
                while !stop.load(Ordering::Relaxed) {
                    // Being interrupted costs time, and is no fault.
                    let _ = match seed {
                        0..4 => transact(&nodes[0].store, sequencer, rng),
                        _ => nodes[seed as usize % 2].audit(rng),
                    };
                }
            });
        }
        let enough =
            || nodes.iter().all(Node::has_done_enough) && started.elapsed().as_secs() >= at_least;
        while !(stop.load(Ordering::Relaxed) || checkpoints >= CHECKPOINTS && enough()) {
            // In a lull, the evictor goes round often enough to meet what is not yet saved.
            let lull = started.elapsed().as_millis() % 1000 < 500;
            let room = !lull && nodes.iter().all(|node| node.store.stats().checkpoints_due < 2);
            commit_some(nodes, sequencer, if room { Point::Checkpoint } else { Point::Plain });
            checkpoints += usize::from(room);
        }
    });
    assert!(ours.iter().take(checkpoints).eq(theirs.iter().take(checkpoints)), "digests differ");
}

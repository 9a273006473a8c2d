//! Keys that one slow write has to itself among writers. Unlike a lock, that keeps no reader,
//! checkpoint or other key waiting.
//!
//! Invariant: once [`Reservations::reserve`] has returned, and until the reservation is dropped, no
//! other transaction writes one of its keys or wipes the store. Every transaction looks here before
//! it takes its position, with its shards locked. One that looked too early to see the reservation
//! has been installed by the time that each of those shards has been locked once more.
//!
//! Reservations that overlap are granted in the order of asking, so none starves. Nobody waits for one
//! while holding another, or a lock.
//!
//! A script may [widen](Reservation::widen) its reservation while it runs. Conflicts are then settled by
//! *wait-die*: the older claim waits for the younger to let go, and the younger gives up its run and
//! waits for the older. It keeps its age, so in the end it is the oldest, and nothing makes it give up.
//!
//! Each of these waits keeps a thread, so that thread's owner is [asked](super::obstacle) first.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use abreast_log::Sequencer;
use abreast_view::Interrupted;
use arc_swap::ArcSwap;
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use super::obstacle::{MayWait, Obstacle};
use crate::IoMode;
use crate::key::{SHARDS, shard_of};
use crate::mvcc::memory::Memory;

/// How soon one that waits for its turn notices that the node is no longer the primary.
const CLOSED_POLL: Duration = Duration::from_millis(20);
/// The hashes that a reservation lists before it drops repeats, and the most that it lists: 64 MiB of
/// them, which no budget counts. Three quarters of that are more keys than one record can set.
const FEW_HASHES: usize = 1 << 16;
const MOST_HASHES: usize = 1 << 23;

/// Lasts until it is dropped.
pub struct Reservation<'a> {
    all: &'a Reservations,
    claim: Arc<Claim>,
    is_everything: bool,
    may_wait: MayWait<'a>,
}

struct Claim {
    /// The hashes of its keys, in order. With none, it has every key.
    hashes: Option<Vec<u64>>,
    /// The keys that it has been widened by.
    added: RwLock<HashSet<u64>>,
    /// The key that it is waiting to add. That holds back later claims, and no writers.
    wanted: Mutex<Option<u64>>,
    /// Until then it holds back only later reservations.
    is_granted: AtomicBool,
    has_ended: Mutex<bool>,
    ended: Condvar,
}

#[derive(Default)]
pub(crate) struct Reservations {
    /// Whether `claims` has any. It is all that most writes read.
    any: AtomicBool,
    /// Those that are granted or waiting, oldest first. No two that are granted have a key in common.
    claims: ArcSwap<Vec<Arc<Claim>>>,
    /// Held to change `claims`, or what one of them has or is granted.
    changing: Mutex<()>,
    changed: Condvar,
}

impl Reservation<'_> {
    /// Whether every key was asked for.
    pub fn is_everything(&self) -> bool {
        self.is_everything
    }

    /// Whether it has given way to an older one, and must be [regained](crate::Store::regain).
    pub fn is_lost(&self) -> bool {
        !self.claim.is_granted.load(Relaxed)
    }

    /// Adds a key. If an older claim has that, this one is [lost](Self::is_lost).
    pub(crate) fn widen(
        &self,
        memory: &Memory,
        sequencer: &Sequencer,
        hash: u64,
    ) -> Result<(), Interrupted> {
        let (all, own) = (self.all, &*self.claim);
        if own.has_any_of(Some([hash].into_iter())) {
            return Ok(());
        }
        let mut changing = all.changing.lock();
        *own.wanted.lock() = Some(hash);
        let is_lost = loop {
            let claims = all.claims.load_full();
            let (older, younger) = around(&claims, own);
            let has_it = |other: &Claim| other.has_any_of(Some([hash].into_iter()));
            if older.iter().any(|other| has_it(other) || *other.wanted.lock() == Some(hash)) {
                break true;
            }
            if !younger.iter().any(|other| other.is_granted.load(Relaxed) && has_it(other)) {
                break false;
            }
            self.await_change(&mut changing, sequencer, Obstacle(Some(hash)))?;
        };
        own.is_granted.store(!is_lost, Relaxed);
        own.added.write().insert(hash);
        *own.wanted.lock() = None;
        drop(changing);
        if is_lost {
            all.changed.notify_all();
            return Err(Interrupted::Retry);
        }
        drop(memory.read_at(shard_of(hash), IoMode::Blocking));
        Ok(())
    }

    /// Waits until no claim that is older, or granted, shares a key with it that either has added. Then
    /// it is granted. Older claims that listed one of its listed keys must have ended.
    pub(crate) fn grant(&self, memory: &Memory, sequencer: &Sequencer) -> Result<(), Interrupted> {
        let (all, own) = (self.all, &*self.claim);
        let mut changing = all.changing.lock();
        loop {
            let claims = all.claims.load_full();
            let (older, younger) = around(&claims, own);
            let granted = younger.iter().filter(|other| other.is_granted.load(Relaxed));
            let wanted_by = |other: &Claim| {
                other.wanted.lock().and_then(|hash| own.first_of(Some([hash].into_iter())))
            };
            let shared_with = |other: &Claim| own.added_by(other).or_else(|| other.added_by(own));
            let obstacle = (older.iter().find_map(|it| wanted_by(it)))
                .or_else(|| older.iter().chain(granted).find_map(|it| shared_with(it)));
            let Some(obstacle) = obstacle else { break };
            self.await_change(&mut changing, sequencer, obstacle)?;
        }
        own.is_granted.store(true, Relaxed);
        drop(changing);
        let pass = |shard| drop(memory.read_at(shard, IoMode::Blocking));
        match &own.hashes {
            Some(hashes) => (hashes.chunk_by(|a, b| shard_of(*a) == shard_of(*b)))
                .for_each(|run| pass(shard_of(run[0]))),
            None => (0..SHARDS).for_each(pass),
        }
        own.added.read().iter().for_each(|&hash| pass(shard_of(hash)));
        Ok(())
    }

    fn await_change(
        &self,
        changing: &mut MutexGuard<'_, ()>,
        sequencer: &Sequencer,
        obstacle: Obstacle,
    ) -> Result<(), Interrupted> {
        obstacle.ask_to_wait(self.may_wait)?;
        self.all.changed.wait_for(changing, CLOSED_POLL);
        if sequencer.is_closed() { Err(Interrupted::Closed) } else { Ok(()) }
    }
}

/// The claims that are older than `own`, and those that are younger.
fn around<'a>(claims: &'a [Arc<Claim>], own: &Claim) -> (&'a [Arc<Claim>], &'a [Arc<Claim>]) {
    let place = claims.iter().position(|claim| std::ptr::eq(&**claim, own));
    let place = place.expect("a claim is listed until it is dropped");
    (&claims[..place], &claims[place + 1..])
}

impl Claim {
    /// With no `hashes`, the question is of every key.
    fn has_any_of(&self, hashes: Option<impl Iterator<Item = u64>>) -> bool {
        self.first_of(hashes).is_some()
    }

    /// The first of them that it has.
    fn first_of(&self, hashes: Option<impl Iterator<Item = u64>>) -> Option<Obstacle> {
        let Some(mut hashes) = hashes else { return Some(Obstacle(None)) };
        let Some(own) = &self.hashes else { return Some(Obstacle(hashes.next())) };
        let added = self.added.read();
        let hash = hashes.find(|hash| own.binary_search(hash).is_ok() || added.contains(hash))?;
        Some(Obstacle(Some(hash)))
    }

    /// One of its keys that `other` has added.
    fn added_by(&self, other: &Self) -> Option<Obstacle> {
        let added = other.added.read();
        if added.is_empty() { None } else { self.first_of(Some(added.iter().copied())) }
    }
}

impl Reservations {
    /// Adds to the hashes for [`Self::reserve`], unless they are too many.
    pub(crate) fn list(hashes: &mut Vec<u64>, hash: u64) -> bool {
        if hashes.len() == hashes.capacity() && hashes.len() >= FEW_HASHES {
            hashes.sort_unstable();
            hashes.dedup();
            if hashes.len() > hashes.capacity() / 4 * 3 {
                if hashes.capacity() >= MOST_HASHES {
                    return false;
                }
                hashes.reserve_exact(2 * hashes.capacity() - hashes.len());
            }
        }
        hashes.push(hash);
        true
    }

    /// Reserves the keys with these `hashes`, or every key, once the earlier reservations of them have ended.
    pub(crate) fn reserve<'a>(
        &'a self,
        memory: &Memory,
        sequencer: &Sequencer,
        mut hashes: Option<Vec<u64>>,
        is_everything: bool,
        may_wait: MayWait<'a>,
    ) -> Result<Reservation<'a>, Interrupted> {
        hashes.iter_mut().for_each(|hashes| hashes.sort_unstable());
        let (added, wanted, is_granted, has_ended, ended) = Default::default();
        let claim = Arc::new(Claim { hashes, added, wanted, is_granted, has_ended, ended });
        let earlier = self.change(|claims| claims.push(Arc::clone(&claim)));
        let reservation = Reservation { all: self, claim, is_everything, may_wait };
        let hashes = || reservation.claim.hashes.as_ref().map(|hashes| hashes.iter().copied());
        for other in earlier.iter() {
            let Some(obstacle) = other.first_of(hashes()) else { continue };
            let mut has_ended = other.has_ended.lock();
            while !*has_ended {
                if sequencer.is_closed() {
                    return Err(Interrupted::Closed);
                }
                obstacle.ask_to_wait(may_wait)?;
                other.ended.wait_for(&mut has_ended, CLOSED_POLL);
            }
        }
        reservation.grant(memory, sequencer)?;
        Ok(reservation)
    }

    /// Whether one besides `own` has a key with one of these `hashes`, or with none, any key.
    #[inline]
    pub(crate) fn has_any_of<I: Iterator<Item = u64> + Clone>(
        &self,
        hashes: impl Fn() -> Option<I>,
        own: Option<&Reservation<'_>>,
    ) -> bool {
        self.any.load(Relaxed)
            && self.claims.load().iter().any(|claim| {
                claim.is_granted.load(Relaxed)
                    && !own.is_some_and(|own| Arc::ptr_eq(&own.claim, claim))
                    && claim.has_any_of(hashes())
            })
    }

    /// Whether a new reservation would have to wait for `obstacle`.
    pub(crate) fn is_in_the_way(&self, Obstacle(hash): Obstacle) -> bool {
        let hashes = || hash.map(std::iter::once);
        self.claims.load().iter().any(|it| it.has_any_of(hashes()) || *it.wanted.lock() == hash)
    }

    /// Returns the claims as they were.
    fn change(&self, change: impl FnOnce(&mut Vec<Arc<Claim>>)) -> Arc<Vec<Arc<Claim>>> {
        let _changing = self.changing.lock();
        let mut claims = Vec::clone(&self.claims.load());
        change(&mut claims);
        self.any.store(!claims.is_empty(), Release);
        self.claims.swap(Arc::new(claims))
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.all.change(|claims| claims.retain(|claim| !Arc::ptr_eq(claim, &self.claim)));
        *self.claim.has_ended.lock() = true;
        self.claim.ended.notify_all();
        self.all.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::Epoch;

    use super::*;
    use crate::{Options, Store};

    #[test]
    fn of_two_that_widen_into_each_other_the_younger_gives_way_and_keeps_its_turn() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(64 << 20), |_| {}).unwrap();
        let (sequencer, memory) =
            (&Sequencer::new(store.readable(), Epoch(1)), &store.shared.memory);
        let reserve = |key: &[u8]| store.reserve(sequencer, &|_| true, |add| add(key)).unwrap();
        let widen = |it: &Reservation<'_>, key| it.widen(memory, sequencer, memory.key(key).hash);
        let holds_back = |key, own| {
            store.shared.reservations.has_any_of(|| Some([memory.key(key).hash].into_iter()), own)
        };
        let (older, younger) = (reserve(b"a"), reserve(b"b"));
        assert_eq!(widen(&younger, b"c"), Ok(()));
        assert!(holds_back(b"c", None) && !holds_back(b"c", Some(&younger)));
        std::thread::scope(|threads| {
            let waiter = threads.spawn(|| widen(&older, b"c"));
            while older.claim.wanted.lock().is_none() {
                std::thread::yield_now();
            }
            // The older one's wish keeps the younger neither from its key nor from committing.
            assert!(!holds_back(b"c", Some(&younger)) && !waiter.is_finished());
            assert_eq!(widen(&younger, b"a"), Err(Interrupted::Retry));
            assert_eq!(waiter.join().unwrap(), Ok(()));
        });
        assert!(younger.is_lost() && !holds_back(b"b", None) && holds_back(b"c", None));

        let youngest = reserve(b"d");
        assert_eq!(widen(&youngest, b"b"), Err(Interrupted::Retry));
        drop(older);
        store.regain(sequencer, &younger).unwrap();
        assert!([b"a", b"b", b"c"].iter().all(|key| holds_back(*key, Some(&youngest))));
    }

    #[test]
    fn a_list_of_hashes_keeps_each_and_is_bounded_however_many_are_named() {
        let mut hashes = Vec::new();
        assert!((0..1_000_000).all(|nth| Reservations::list(&mut hashes, nth % 60_000)));
        assert_eq!(hashes.capacity(), 2 * FEW_HASHES);
        hashes.sort_unstable();
        hashes.dedup();
        assert!(hashes.iter().copied().eq(0..60_000));
        assert!(!(60_000..=MOST_HASHES as u64).all(|hash| Reservations::list(&mut hashes, hash)));
        assert_eq!(hashes.capacity(), MOST_HASHES);
    }
}

//! Runs one command, or one block, on the store.
//!
//! Nearly everything runs at once on the connection's own thread, at [`IoMode::NonBlocking`]. What would
//! have to wait for the disk is interrupted instead, and [parked](crate::exec::misses). What would work
//! for long is run again at [`IoMode::Blocking`] on a thread of its own, where it holds up no other
//! client. What meets the locks of such a request [backs off](crate::exec::backoff).

pub(crate) mod admission;
pub(crate) mod backoff;
pub(crate) mod expiry;
pub(crate) mod held_back;
pub(crate) mod jobs;
pub(crate) mod misses;
mod optimistic;
mod owners_ahead;
pub(crate) mod planner;
pub(crate) mod runner;
pub(crate) mod tries;

use std::time::{Duration, Instant};

use abreast_budget::OverBudget;
use abreast_cluster::{ClockDoubt, ClockTrust, Moment, Service, Unavailable};
use abreast_log::{Draft, Position, Sequencer};
use abreast_resp::Reply;
use abreast_store::{
    CheckpointSource, IoMode, LockSet, Misses, Store, Transaction, Undeclared, Versioned,
};
use abreast_view::{Interrupted, View};

use crate::exec::admission::Admission;
use crate::exec::backoff::poll_interval;
use crate::refusal::Refusal;
use crate::stats;
use crate::tracking::reads::note_deadline;

/// A read that has outlasted a checkpoint this often reads the last checkpoint instead. That is no
/// older than what its first attempt could read, and so is fresh enough.
const OVERTAKINGS: usize = 2;
/// A patient job is interrupted only by a checkpoint that it outlasts. If that happens this often,
/// it will go on happening.
const PATIENT_ATTEMPTS: usize = 4;

/// How often a quick transaction tries to lock its hot keys last, before it locks all in order.
const STAGED_ATTEMPTS: usize = 2;

/// A read is refused rather than show a key that expired longer ago than this, by the cluster clock.
const MAX_OVERDUE_MS: u64 = 2000;

/// How long a patient job waits for a record to commit, before it does without.
const COMMIT_WAIT: Duration = Duration::from_secs(2);

/// How long a read that must know whether its backup is behind waits to find out. That takes a heartbeat.
const CURRENCY_WAIT: Duration = Duration::from_millis(500);

/// Something atomic to do with the data.
///
/// It may take several attempts, and those that fail must leave no trace. So an attempt cannot change
/// the job, or anything that the job refers to. It has three results, which are dropped together if
/// it fails: its writes, which the view gathers; its reply; and its [`Effect`](Self::Effect).
pub(crate) trait Job {
    /// What the caller is to change outside the store, once an attempt has succeeded.
    type Effect;

    /// Whether it has a command that may write. A script may find that out only as it runs.
    fn writes(&self) -> bool;
    /// It has been [interrupted](Interrupted::MustWrite) at its first write, and [writes](Self::writes) from now on.
    fn start_writing(&self) {}
    /// Whether all of those only delete.
    fn only_deletes(&self) -> bool {
        false
    }
    /// It has been found too large. If it can write less, it does from now on, and says so.
    fn economize(&self) -> bool {
        false
    }
    /// Whether it writes nothing but the deletion of all keys, or of all that such a wipe would write again.
    fn only_wipes(&self) -> bool {
        false
    }
    /// Whether it has a command that only reads, beside any that write.
    fn also_reads(&self) -> bool {
        false
    }
    /// Whether a run with this effect has given the request its reply. A blocking command may wait instead.
    fn has_answered(&self, _effect: &Self::Effect) -> bool {
        true
    }
    /// Whether it writes nothing unless it [has answered](Self::has_answered), as a command that is waiting does.
    fn may_go_on_waiting(&self) -> bool {
        false
    }
    /// Its effect when it is not run, and [`ONCE`](crate::once) gives it `saved_reply` instead. The
    /// connection must become what that reply says. With None it has the default effect.
    fn effect_of_repeat(&self, _saved_reply: &[u8]) -> Option<Self::Effect> {
        None
    }
    /// The keys that it names. It may [declare](abreast_view::View::declare) more as it runs.
    fn lock_set(&self, store: &Store) -> LockSet;
    /// Shows `visit` each key of its lock set. A slow write is validated by these, and those that it declares.
    fn keys(&self, visit: &mut dyn FnMut(&[u8]));
    /// Does the work and writes one reply.
    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Result<Self::Effect, Interrupted>;
    /// The same, in a transaction that may have yet to lock its hot keys.
    fn run_in_stages(
        &self,
        transaction: &mut Transaction<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<Self::Effect, Interrupted> {
        transaction.lock_the_rest()?;
        self.run(transaction, reply)
    }
}

/// How an attempt at a job ended. Only the first two leave a reply, and have an effect.
pub(crate) enum Outcome<E> {
    /// It read a committed prefix.
    Read(Position, E),
    /// It read or wrote at a position that may not be committed yet.
    Tentative(Position, E),
    Refused(Refusal),
    /// It wrote nothing, and holds no lock. It may be tried again once it has this.
    Lacks(Lack),
}

/// What an attempt could not do without.
pub(crate) enum Lack {
    /// A primary that takes writes again.
    Admission,
    /// To know whether the node was paused, or has lost its lease for good, which is soon.
    Lease,
    /// A peer that bears the primary's clock out, since it depends on the time.
    Clock,
    /// A peer that has checked the clock since it came, since it sets a deadline.
    ClockCheck,
    /// Memory or CPU time.
    Budget(OverBudget),
    /// These, from the disk.
    Disk(Misses),
    /// A key that a slow request has.
    Lock,
    /// A thread of its own.
    Thread,
    /// It was run as a read, and has found that it [writes](Job::writes).
    WriteAccess,
}

/// What a transaction is checked against, once it has run and before it commits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Limits<'a> {
    /// For a write: its service, whose disks must have room for the record. They may fill while the job runs.
    disks: Option<&'a Service>,
    /// Which deadlines it may set, and which it may rely on.
    clock: ClockTrust,
}

/// `after_own_writes` says that the connection has writes that are not yet committed. A read has to
/// see them, and rather than wait for them it reads the newest versions, as a write would.
pub(crate) fn execute<J: Job>(
    job: &J,
    service: &Service,
    (admission, arrival): (&mut Admission, Moment),
    after_own_writes: bool,
    io_mode: IoMode,
    reply: &mut Reply<'_>,
) -> Outcome<J::Effect> {
    let (start, mut overtaken, mut began) = (reply.mark(), 0, None);
    for _ in 0..if io_mode == IoMode::NonBlocking { 1 } else { PATIENT_ATTEMPTS } {
        if io_mode == IoMode::Blocking {
            *admission = Admission::default();
        }
        let clock = match admission.admit(job, service, arrival) {
            Ok(clock) => clock,
            Err(Unavailable::Overloaded) => return Outcome::Lacks(Lack::Admission),
            Err(why) if service.is_worth_awaiting(why, arrival) => {
                return Outcome::Lacks(Lack::Lease);
            }
            Err(why) => return Outcome::Refused(Refusal::unavailable(why, job.writes())),
        };
        let (store, now_ms) = (&*service.store, || admission.now_ms(service));
        if io_mode == IoMode::Blocking {
            began.get_or_insert_with(|| (store.readable().position, now_ms()));
        }
        let attempt = match &service.sequencer {
            Some(sequencer) if job.writes() || after_own_writes => {
                let limits = Limits { disks: job.writes().then_some(service), clock };
                transact(job, store, sequencer, now_ms, io_mode, limits, reply)
            }
            sequencer => {
                let (first_readable, began_ms) = began.unzip();
                let mut read = |checkpoint: Option<&CheckpointSource<'_>>| {
                    read_from(
                        job,
                        (store, checkpoint, &|| is_current(service, arrival, io_mode)),
                        sequencer.as_deref(),
                        (now_ms, began_ms),
                        io_mode,
                        clock,
                        reply,
                    )
                };
                let least = first_readable.filter(|_| overtaken >= OVERTAKINGS);
                let of_checkpoint =
                    least.and_then(|it| store.read_checkpoint(it, |it| read(Some(it))));
                of_checkpoint.unwrap_or_else(|| read(None))
            }
        };
        let attempt = match (attempt, abreast_budget::check()) {
            // A transaction checks the budget before it commits, and asks for nothing afterwards.
            (Ok(Outcome::Tentative(..)), Err(_)) => unreachable!("it committed over its budget"),
            (_, Err(why)) => Ok(Outcome::Lacks(Lack::Budget(why))),
            (attempt, Ok(())) => attempt,
        };
        if !matches!(attempt, Ok(Outcome::Read(..) | Outcome::Tentative(..))) {
            reply.rewind(start);
        }
        match attempt {
            Ok(outcome) => return outcome,
            Err(Interrupted::Locked) => {
                // Otherwise each of its attempts would get only one shard further.
                store.ask_for(&job.lock_set(store));
                return Outcome::Lacks(Lack::Lock);
            }
            Err(Interrupted::MustWrite) => return Outcome::Lacks(Lack::WriteAccess),
            Err(Interrupted::Aborted(why)) => return Outcome::Refused(Refusal::Aborted(why)),
            Err(why) => overtaken += usize::from(why == Interrupted::SnapshotTooOld),
        }
    }
    if io_mode == IoMode::NonBlocking {
        Outcome::Lacks(Lack::Thread)
    } else {
        Outcome::Refused(Refusal::Interrupted)
    }
}

/// Whether the node has all that was acknowledged by `arrival`. A quick read backs off while that may soon be so.
#[cold]
fn is_current(service: &Service, arrival: Moment, io_mode: IoMode) -> Result<bool, Interrupted> {
    while !service.has_all_acknowledged_by(arrival) {
        match io_mode {
            _ if arrival.elapsed() >= CURRENCY_WAIT => return Ok(false),
            IoMode::NonBlocking => return Err(Interrupted::Locked),
            IoMode::Blocking => std::thread::sleep(poll_interval(arrival.elapsed())),
        }
    }
    Ok(true)
}

type IsCurrent<'a> = &'a dyn Fn() -> Result<bool, Interrupted>;

/// A snapshot judges deadlines by the log's time, which is a commit or more behind the clock. If that
/// made a difference on the primary, the job runs again as a transaction, which logs the expiry.
/// One that walks all the keys is not worth stopping every writer for. Nor is a slow one worth any
/// locks: it has the log's time moved on to when its first attempt began, and reads a new snapshot.
fn read_from<J: Job>(
    job: &J,
    (store, checkpoint, is_current): (&Store, Option<&CheckpointSource<'_>>, IsCurrent<'_>),
    sequencer: Option<&Sequencer>,
    (now_ms, began_ms): (impl Fn() -> u64 + Copy, Option<u64>),
    io_mode: IoMode,
    clock: ClockTrust,
    reply: &mut Reply<'_>,
) -> Result<Outcome<J::Effect>, Interrupted> {
    let count_from_ms = || now_ms().max(clock.count_from_ms());
    let snapshot = checkpoint.map_or_else(|| store.snapshot(io_mode), CheckpointSource::snapshot);
    let mut snapshot = snapshot.with_clock(&count_from_ms).with_currency(is_current);
    let start = reply.mark();
    stats::attempt::begin();
    let mut effect = match job.run(&mut snapshot, reply) {
        Err(Interrupted::WouldBlock) => {
            return Ok(Outcome::Lacks(Lack::Disk(snapshot.into_misses())));
        }
        ran => ran?,
    };
    let mut judged_at_ms = began_ms;
    let mut time_ms = || *judged_at_ms.get_or_insert_with(now_ms);
    if let Some(sequencer) = sequencer
        && snapshot.valid_before_ms().is_some_and(|ms| ms <= time_ms())
        && !job.lock_set(store).is_everything()
    {
        // An import may yet renew the key, so this takes the slow way, which deletes nothing.
        if began_ms.is_none() && snapshot.catalog()?.claims.is_some() {
            return Err(Interrupted::TooMuchWork);
        }
        drop((snapshot, effect));
        reply.rewind(start);
        if !began_ms.is_some_and(|began_ms| move_time_on(store, sequencer, began_ms)) {
            let limits = Limits { disks: None, clock };
            return transact(job, store, sequencer, now_ms, io_mode, limits, reply);
        }
        snapshot = store.snapshot(io_mode).with_clock(&count_from_ms).with_currency(is_current);
        stats::attempt::begin();
        effect = job.run(&mut snapshot, reply)?;
    }
    if let Err(doubt) = clock.admit(snapshot.required_clock(), snapshot.valid_before_ms()) {
        return Ok(distrusted(doubt));
    }
    // The log's time stands still while nothing commits, and a backup may be fresh all the same.
    let mut overdue_ms = |deadline| (time_ms() + clock.delay_ms()).saturating_sub(deadline);
    if snapshot.valid_before_ms().is_some_and(|deadline| overdue_ms(deadline) > MAX_OVERDUE_MS) {
        let stale = Outcome::Refused(Refusal::Stale);
        return Ok(if clock.is_long_stopped() { Outcome::Lacks(Lack::Clock) } else { stale });
    }
    note_deadline(snapshot.valid_before_ms());
    Ok(Outcome::Read(snapshot.end().position, effect))
}

#[cfg(test)]
fn read<J: Job>(
    job: &J,
    store: &Store,
    sequencer: Option<&Sequencer>,
    now_ms: impl Fn() -> u64 + Copy,
    io_mode: IoMode,
    clock: ClockTrust,
    reply: &mut Reply<'_>,
) -> Result<Outcome<J::Effect>, Interrupted> {
    let began_ms = (io_mode == IoMode::Blocking).then(now_ms);
    read_from(
        job,
        (store, None, &|| Ok(true)),
        sequencer,
        (now_ms, began_ms),
        io_mode,
        clock,
        reply,
    )
}

fn distrusted<E>(doubt: ClockDoubt) -> Outcome<E> {
    match doubt {
        ClockDoubt::Unchecked => Outcome::Lacks(Lack::ClockCheck),
        ClockDoubt::Brief => Outcome::Lacks(Lack::Clock),
        ClockDoubt::Lasting => Outcome::Refused(Refusal::ClocksDisagree),
    }
}

/// Says whether a snapshot now judges deadlines by `time_ms` at least.
fn move_time_on(store: &Store, sequencer: &Sequencer, time_ms: u64) -> bool {
    let tick = || sequencer.append(Draft::tick(time_ms));
    store.readable().time_ms >= time_ms
        || tick().is_ok_and(|slot| wait_until_readable(store, sequencer, slot.position))
}

/// Says whether `position` became readable in time, and while this node was still the primary.
fn wait_until_readable(store: &Store, sequencer: &Sequencer, position: Position) -> bool {
    let began = Instant::now();
    while store.readable().position < position {
        if sequencer.is_closed() || began.elapsed() > COMMIT_WAIT {
            return false;
        }
        std::thread::sleep(poll_interval(began.elapsed()));
    }
    !sequencer.is_closed()
}

fn closed<J: Job>(job: &J) -> Outcome<J::Effect> {
    Outcome::Refused(if job.writes() { Refusal::ReadOnly } else { Refusal::RoleChanged })
}

/// Commits a transaction that has run and has its locks, if `is_due` agrees at the last moment.
#[inline]
fn commit<J: Job>(
    job: &J,
    transaction: &mut Transaction<'_>,
    effect: J::Effect,
    Limits { disks, clock }: Limits<'_>,
    is_due: impl FnOnce() -> bool,
) -> Result<Outcome<J::Effect>, Interrupted> {
    if let Err(doubt) = clock.admit(transaction.required_clock(), transaction.valid_before_ms()) {
        return Ok(distrusted(doubt));
    }
    note_deadline(transaction.valid_before_ms());
    let disks = disks.filter(|_| !job.may_go_on_waiting() || job.has_answered(&effect));
    let full = disks.filter(|service| service.is_full());
    if disks.is_some_and(|it| full.is_some() || it.has_just_filled(transaction.memory_bytes())) {
        if !job.only_deletes() && !job.only_wipes() {
            return Ok(Outcome::Refused(Refusal::DiskFull));
        }
        if full.is_none() {
            return Ok(Outcome::Refused(Refusal::NoRoomToDelete));
        }
    }
    // A wipe writes the system tables again, and those of `ONCE`. It may have all the room that there is
    // for that, or a full disk could refuse the one command that frees it.
    let bytes = full.map_or(0, |service| {
        let bytes = transaction.record_bytes();
        if job.only_wipes() { service.take_room_to_wipe(bytes) } else { bytes }
    });
    if full.is_some_and(|service| !service.take_room(bytes)) {
        return Ok(Outcome::Refused(Refusal::NoRoomToDelete));
    }
    let committed = transaction.commit_when(is_due);
    match committed.inspect_err(|_| full.iter().for_each(|service| service.return_room(bytes))) {
        Ok(position) => Ok(Outcome::Tentative(position, effect)),
        Err(abreast_log::Refusal::Closed) => Ok(closed(job)),
        Err(abreast_log::Refusal::TooLarge) if full.is_some() => {
            Ok(Outcome::Refused(Refusal::NoRoomToDelete))
        }
        Err(abreast_log::Refusal::TooLarge) => Ok(Outcome::Refused(Refusal::TooLarge)),
        Err(abreast_log::Refusal::Outdated) => Err(Interrupted::Retry),
    }
}

pub(crate) fn transact<J: Job>(
    job: &J,
    store: &Store,
    sequencer: &Sequencer,
    now_ms: impl Fn() -> u64,
    io_mode: IoMode,
    limits: Limits<'_>,
    reply: &mut Reply<'_>,
) -> Result<Outcome<J::Effect>, Interrupted> {
    if sequencer.is_closed() {
        return Ok(closed(job));
    }
    if io_mode == IoMode::Blocking {
        return owners_ahead::transact(job, store, sequencer, &now_ms, limits, reply);
    }
    let (start, mut undeclared) = (reply.mark(), Undeclared::default());
    let mut attempt = |in_stages: bool| {
        reply.rewind(start);
        stats::attempt::begin();
        let lock_set = undeclared.widen(job.lock_set(store));
        let lock_set = if in_stages { lock_set.in_stages() } else { lock_set };
        let mut transaction = store.begin(sequencer, lock_set, now_ms(), io_mode)?;
        transaction.count_from(limits.clock.count_from_ms());
        transaction.swap_undeclared(&mut undeclared);
        let ran = job.run_in_stages(&mut transaction, reply);
        transaction.swap_undeclared(&mut undeclared);
        let effect = match ran {
            Err(Interrupted::WouldBlock) => {
                return Ok(Outcome::Lacks(Lack::Disk(transaction.into_misses())));
            }
            ran => ran?,
        };
        transaction.check_reservations()?;
        commit(job, &mut transaction, effect, limits, || true)
    };
    // Most jobs find their hot keys soon free. One that is not in stages can make all the others
    // give up, so if they followed it there would be no end.
    for _ in 0..STAGED_ATTEMPTS {
        match attempt(true) {
            Err(Interrupted::Retry) => {}
            outcome => return outcome,
        }
    }
    attempt(false)
}

#[cfg(test)]
mod tests {
    use abreast_log::{Epoch, Point};
    use abreast_resp::Protocol;
    use abreast_store::Options;

    use super::*;
    use crate::exec::jobs::Single;

    /// As after an outage, or while no backup's disk finishes a sync.
    #[test]
    fn no_node_shows_a_key_that_expired_while_nothing_committed() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(64 << 20), |_| {}).unwrap();
        let sequencer = Sequencer::new(store.readable(), Epoch(1));
        // The fault tests allow a key to be seen for 3 s after its deadline.
        let (set, then) = (Single::of(&[b"SET", b"k", b"v", b"PX", b"1"]), 1_000_000);
        let mut transaction =
            store.begin(&sequencer, set.lock_set(&store), then, IoMode::Blocking).unwrap();
        set.run(&mut transaction, &mut Reply::new(&mut Vec::new(), Protocol::Resp2)).unwrap();
        transaction.commit().unwrap();
        sequencer.seal(Point::Plain).iter().for_each(|batch| store.publish(batch.header()));

        let get = |key: &[u8], sequencer| {
            let (args, mut out) = ([b"GET", key], Vec::new());
            let reply = &mut Reply::new(&mut out, Protocol::Resp2);
            let (now_ms, clock) = (|| then + 3001, ClockTrust::default());
            match read(
                &Single::of(&args),
                &store,
                sequencer,
                now_ms,
                IoMode::Blocking,
                clock,
                reply,
            )
            .unwrap()
            {
                Outcome::Refused(error) => error.text().to_owned(),
                _ => String::from_utf8(out).unwrap(),
            }
        };
        let (backup, primary) = (None, Some(&sequencer));
        assert!(get(b"k", backup).starts_with("MASTERDOWN"));
        assert_eq!(get(b"other", backup), "$-1\r\n");
        assert_eq!(get(b"k", primary), "$-1\r\n");
    }

    #[test]
    fn a_read_that_runs_again_to_expire_one_key_still_refuses_another_that_is_in_doubt() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(64 << 20), |_| {}).unwrap();
        let (sequencer, then) = (Sequencer::new(store.readable(), Epoch(1)), 1_000_000);
        let mut out = Vec::new();
        let reply = &mut Reply::new(&mut out, Protocol::Resp2);
        for (key, ms) in [(&b"expired"[..], &b"1"[..]), (b"doubtful", b"5000")] {
            let args = [b"SET", key, b"v", b"PX", ms];
            let set = Single::of(&args);
            let mut transaction =
                store.begin(&sequencer, set.lock_set(&store), then, IoMode::Blocking).unwrap();
            set.run(&mut transaction, reply).unwrap();
            transaction.commit().unwrap();
        }
        sequencer.seal(Point::Plain).iter().for_each(|batch| store.publish(batch.header()));

        let (mget, clock) = (
            Single::of(&[b"MGET", b"expired", b"doubtful"]),
            ClockTrust::doubtful_until(then + 5000),
        );
        let outcome =
            read(&mget, &store, Some(&sequencer), || then + 2, IoMode::Blocking, clock, reply);
        assert!(matches!(outcome, Ok(Outcome::Refused(Refusal::ClocksDisagree))));
    }

    #[test]
    fn times_to_live_count_from_the_time_that_a_slow_link_keeps_from_the_log() {
        for io_mode in [IoMode::NonBlocking, IoMode::Blocking] {
            let dir = tempfile::tempdir().unwrap();
            let store =
                Store::open(dir.path(), Options::with_public_secret(64 << 20), |_| {}).unwrap();
            let (sequencer, then) = (Sequencer::new(store.readable(), Epoch(1)), 1_000_000);
            let ask = |request: &str, now_ms: u64, clock| {
                let args = Vec::from_iter(request.split(' ').map(str::as_bytes));
                let (job, mut out) = (Single::of(&args), Vec::new());
                let reply = &mut Reply::new(&mut out, Protocol::Resp2);
                let outcome = match job.writes() {
                    true => transact(
                        &job,
                        &store,
                        &sequencer,
                        || now_ms,
                        io_mode,
                        Limits { disks: None, clock },
                        reply,
                    ),
                    false => read(&job, &store, None, || now_ms, io_mode, clock, reply),
                };
                sequencer.seal(Point::Plain).iter().for_each(|batch| store.publish(batch.header()));
                assert!(store.readable().time_ms <= now_ms);
                match outcome.unwrap() {
                    Outcome::Lacks(Lack::Clock) => "held".to_owned(),
                    _ => String::from_utf8(out).unwrap().trim_end().to_owned(),
                }
            };
            let held = |now_ms| ClockTrust::held_back_from(now_ms + 300);
            assert_eq!(ask("SET k v PX 1000", then, held(then)), "+OK");
            assert_eq!(ask("PTTL k", then, held(then)), ":1000");
            assert_eq!(ask("PEXPIRETIME k", then, held(then)), ":1001300");
            assert_eq!(ask("GET k", then + 1000, held(then + 1000)), "held");
            assert_eq!(ask("PEXPIRE k 0", then, held(then)), ":1");
            assert_eq!(ask("EXISTS k", then, held(then)), ":0");
        }
    }
}

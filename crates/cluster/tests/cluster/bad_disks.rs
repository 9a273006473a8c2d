//! Disks that are slow, and a store that stands still: when the role moves, and when it does not.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;
use std::{fs, io, thread};

use abreast_cluster::{Timing, Tuning, Unavailable};
use abreast_log::{Draft, Totals};
use abreast_store::IoMode;
use abreast_vfs::{File, Open, Vfs};
use parking_lot::{Mutex, RwLock};

use crate::harness::{Cluster, eventually, name, noise, put, small, unsuspecting};

const SLOW_SYNC: Duration = Duration::from_millis(300);

/// What a test sets and sees of one kind of file. Its syncs do not reach the real disk, whose speed
/// is up to the machine.
#[derive(Debug, Default)]
struct Syncs {
    are_slow: AtomicBool,
    are_writes_slow: AtomicBool,
    /// They wait while this is locked for writing.
    gate: RwLock<()>,
    count: AtomicUsize,
    /// The file's reads wait while this is locked for writing.
    read_gate: RwLock<()>,
    /// They wait while this is set, if more than so many bytes have been written.
    limit: Mutex<Option<usize>>,
    written: AtomicUsize,
    /// A write beyond this place finds the disk full.
    end: Mutex<Option<u64>>,
}

#[derive(Debug, Default)]
pub(crate) struct Disk {
    log: Arc<Syncs>,
    probe: Arc<Syncs>,
    pool: Arc<Syncs>,
}

impl Disk {
    pub(crate) fn set_pool_end(&self, end: Option<u64>) {
        *self.pool.end.lock() = end;
    }
}

#[derive(Debug)]
struct Watched {
    file: Box<dyn File>,
    syncs: Arc<Syncs>,
}

macro_rules! pass_on {
    ($to:expr; $($name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        fn $name(&self, $($argument: $kind),*) -> $result {
            $to(self).$name($($argument),*)
        }
    )*};
}

impl Vfs for Disk {
    fn open(&self, path: &Path, how: Open) -> io::Result<Box<dyn File>> {
        let file = abreast_vfs::real().open(path, how)?;
        let syncs = match path.parent().is_some_and(|dir| dir.ends_with("log")) {
            true => Arc::clone(&self.log),
            false if path.ends_with("probe") => Arc::clone(&self.probe),
            false if path.ends_with("pool") => Arc::clone(&self.pool),
            false => return Ok(file),
        };
        Ok(Box::new(Watched { file, syncs }))
    }

    pass_on! { |_| abreast_vfs::real();
        size(path: &Path) -> io::Result<u64>;
        list(dir: &Path) -> io::Result<Vec<String>>;
        canonicalize(path: &Path) -> io::Result<PathBuf>;
        create_dir(dir: &Path) -> io::Result<()>;
        rename(from: &Path, to: &Path) -> io::Result<()>;
        hard_link(original: &Path, link: &Path) -> io::Result<()>;
        remove_file(path: &Path) -> io::Result<()>;
        remove_dir_all(dir: &Path) -> io::Result<()>;
        sync_dir(dir: &Path) -> io::Result<()>;
        free_bytes(dir: &Path) -> io::Result<u64>;
        nonce() -> u64;
    }
}

impl Watched {
    fn file(&self) -> &dyn File {
        &*self.file
    }
}

impl File for Watched {
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.syncs.end.lock().is_some_and(|end| offset + bytes.len() as u64 > end) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.syncs.are_writes_slow.load(SeqCst) {
            thread::sleep(SLOW_SYNC);
        }
        self.syncs.written.fetch_add(bytes.len(), SeqCst);
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        drop(self.syncs.gate.read());
        if self.syncs.are_slow.load(SeqCst) {
            thread::sleep(SLOW_SYNC);
        }
        let written = self.syncs.written.load(SeqCst);
        eventually(|| self.syncs.limit.lock().is_none_or(|limit| written <= limit).then_some(()));
        self.syncs.count.fetch_add(1, SeqCst);
        Ok(())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        drop(self.syncs.read_gate.read());
        self.file.read_exact_at(buffer, offset)
    }

    pass_on! { Self::file;
        try_read_exact_at(buffer: &mut [u8], offset: u64) -> io::Result<bool>;
        is_uncached(offset: u64, len: u64) -> bool;
        size() -> io::Result<u64>;
        set_len(size: u64) -> io::Result<()>;
        allocate(size: u64) -> io::Result<()>;
        punch_hole(offset: u64, len: u64) -> io::Result<()>;
        try_lock() -> io::Result<bool>;
        unlock() -> io::Result<()>;
    }
}

fn start(timing: Timing) -> (Cluster, [Arc<Disk>; 4]) {
    on_watched_disks(Cluster::start_with(Tuning { timing, ..Tuning::default() }, None))
}

pub(crate) fn on_watched_disks(mut cluster: Cluster) -> (Cluster, [Arc<Disk>; 4]) {
    let disks: [Arc<Disk>; 4] = Default::default();
    (0..4).for_each(|index| cluster.kill(index));
    for (index, disk) in disks.iter().enumerate() {
        let mut options = cluster.options(index);
        options.storage.vfs = disk.clone();
        options.storage.engine = Arc::new(abreast_engine::Lsm::new(disk.clone()));
        cluster.launch_with(index, options);
    }
    cluster.settle();
    (cluster, disks)
}

#[test]
fn a_slow_primary_hands_over_only_to_a_disk_that_passes_the_probe() {
    let (mut cluster, disks) = start(unsuspecting().timing);
    let (primary, service) = cluster.primary();
    let backups: Vec<_> = cluster.running().filter(|index| *index != primary).collect();
    disks.iter().for_each(|disk| disk.probe.are_slow.store(true, SeqCst));
    disks[primary].log.are_slow.store(true, SeqCst);
    eventually(|| {
        assert!(!service.has_ended(), "it handed over to a disk that is no better");
        cluster.write(1);
        backups.iter().all(|index| disks[*index].probe.count.load(SeqCst) >= 2).then_some(())
    });

    disks[backups[1]].probe.are_slow.store(false, SeqCst);
    eventually(|| {
        cluster.write(1);
        service.has_ended().then_some(())
    });
    assert_eq!(cluster.primary().0, backups[1]);
    cluster.check();
}

#[test]
fn a_primary_whose_store_alone_is_slow_hands_over() {
    let (mut cluster, disks) = start(unsuspecting().timing);
    let (primary, service) = cluster.primary();
    disks[primary].pool.are_writes_slow.store(true, SeqCst);
    let mut seeds = 0_u64..;
    eventually(|| {
        let seed = seeds.next()?;
        if service.store.pressure() == 0.0 && service.may_write().is_ok() {
            put(&service, &seed.to_le_bytes().repeat(2), &noise(seed, 64 << 10));
        }
        service.has_ended().then_some(())
    });
    disks[primary].pool.are_writes_slow.store(false, SeqCst);
    assert_ne!(cluster.primary().0, primary);
    cluster.write(100);
    cluster.check();
}

#[test]
fn the_primary_hears_that_a_backups_store_is_behind_and_that_it_has_recovered() {
    let (mut cluster, disks) = start(unsuspecting().timing);
    let (primary, service) = cluster.primary();
    let slow = (primary + 1) % 4;
    let heard = |cluster: &Cluster| cluster.node(primary).status().member(&name(slow)).cloned();
    disks[slow].pool.are_writes_slow.store(true, SeqCst);
    let mut seeds = 0_u64..;
    let behind = eventually(|| {
        let seed = seeds.next()?;
        if service.may_write().is_ok() {
            put(&service, &seed.to_le_bytes().repeat(2), &noise(seed, 64 << 10));
        }
        heard(&cluster).filter(|member| member.store_pressure_percent > 0)
    });
    assert!(behind.bottleneck.is_some(), "{behind:?}");
    disks[slow].pool.are_writes_slow.store(false, SeqCst);
    eventually(|| heard(&cluster).filter(|it| it.reachable && it.bottleneck.is_none()));
    cluster.write(100);
    cluster.check();
}

#[test]
fn the_head_of_a_long_queue_is_acknowledged_before_the_rest_is_written() {
    let (cluster, disks) = start(unsuspecting().timing);
    let (primary, service) = cluster.primary();
    let log = &disks[primary].log;
    let closed = log.gate.write();
    let write = |key: u64| {
        // The log's writer is held by the disk, and the sealer goes on making batches.
        thread::sleep(Duration::from_millis(10));
        put(&service, &key.to_be_bytes(), &noise(key, 64 << 10)).unwrap()
    };
    let positions: Vec<_> = (0..200).map(write).collect();
    *log.limit.lock() = Some(log.written.load(SeqCst) + (8 << 20));
    drop(closed);
    assert!(cluster.is_saved(&service, positions[20]));
    *log.limit.lock() = None;
    assert!(cluster.is_saved(&service, positions[199]));
    cluster.check();
}

/// B36.
#[test]
fn a_long_queue_goes_in_small_turns_while_a_checkpoint_waits_for_the_same_slow_disk() {
    let Tuning { timing, checkpoint_interval, .. } = unsuspecting();
    let tuning = Tuning { timing, checkpoint_interval, ..Tuning::default() };
    let (cluster, disks) = on_watched_disks(Cluster::start_with(tuning, None));
    let (primary, service) = cluster.primary();
    let set_slow = |is_slow| {
        for Disk { log, probe, pool } in disks.iter().map(|disk| &**disk) {
            [&log.are_slow, &probe.are_slow, &pool.are_writes_slow]
                .iter()
                .for_each(|it| it.store(is_slow, SeqCst));
        }
    };
    let write = |key: u64, bytes| {
        thread::sleep(Duration::from_millis(10));
        put(&service, &key.to_be_bytes(), &noise(key, bytes)).unwrap()
    };
    let Disk { log, pool, .. } = &*disks[primary];
    set_slow(true);
    let unfinished_checkpoint = pool.gate.write();
    let mut keys = 100..;
    let last =
        eventually(|| Some(write(keys.next()?, 100)).filter(|_| service.store.awaits_slow_disk()));
    assert!(cluster.is_saved(&service, last));

    let closed = log.gate.write();
    let positions: Vec<_> = (0..48).map(|key| write(key, 64 << 10)).collect();
    // Less than one usual group.
    *log.limit.lock() = Some(log.written.load(SeqCst) + (3 << 19));
    drop(closed);
    assert!(cluster.is_saved(&service, positions[8]));
    *log.limit.lock() = None;
    set_slow(false);
    drop(unfinished_checkpoint);
    assert!(cluster.is_saved(&service, positions[47]));
    cluster.check();
}

#[test]
fn a_primary_whose_checkpoints_stand_still_gives_way() {
    let mut cluster = Cluster::start_with(small(), None);
    let (primary, service) = cluster.primary();
    // No checkpoint gets past the shard that this holds, and time records make more of them.
    let (sequencer, mut scope) = (service.sequencer.as_ref().unwrap(), service.store.lock_set());
    scope.add(b"held");
    let holder = service.store.begin(sequencer, scope, 0, IoMode::Blocking).unwrap();
    _ = sequencer.append(Draft { change: Totals { keys: 1, expiring: 1 }, ..Draft::tick(0) });
    let other = cluster.node((primary + 1) % 4);
    eventually(|| other.status().primary.filter(|successor| *successor != name(primary)));
    drop(holder);
    cluster.write(100);
    cluster.check();
}

#[test]
fn a_primary_whose_reads_hang_gives_way() {
    let (mut cluster, disks) = start(Timing::default());
    cluster.write(1000);
    cluster.check();
    let (primary, service) = cluster.primary();
    thread::scope(|scope| {
        let _closed = disks[primary].pool.read_gate.write();
        scope.spawn(|| service.store.look_for_damage());
        eventually(|| service.has_ended().then_some(()));
    });
    cluster.write(100);
    cluster.check();
}

#[test]
fn a_primary_takes_writes_again_if_the_coordinator_fails_during_a_handover() {
    let [silence, poll] = [4, 1].map(Duration::from_secs);
    let (mut cluster, disks) = start(Timing { silence, poll, ..unsuspecting().timing });
    cluster.write(100);
    let (primary, service) = cluster.primary();
    let (coordinator, away) = (cluster.coordinator_dir(), cluster.dir(0).with_file_name("away"));
    thread::scope(|scope| {
        // The handover waits for this write.
        let closed = disks[primary].log.gate.write();
        let position = put(&service, b"held", b"").unwrap();
        let order =
            scope.spawn(|| cluster.runtime.block_on(cluster.node(primary).switchover(None)));
        eventually(|| (service.may_write() == Err(Unavailable::ReadOnly)).then_some(()));
        fs::rename(&coordinator, &away).unwrap();
        drop(closed);
        assert!(order.join().unwrap().is_err());
        assert!(cluster.is_saved(&service, position));
    });
    cluster.write(100);
    assert_eq!(cluster.primary().0, primary);
    fs::rename(&away, &coordinator).unwrap();
    cluster.check();
}

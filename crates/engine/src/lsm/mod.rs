//! An LSM tree (log-structured merge tree) that is made for checkpoints.
//!
//! An ordinary LSM tree has a log and a memtable, from which it flushes sorted *runs*. Here the
//! store has both, so a checkpoint is a flush: it adds one immutable run to each of 32 partitions.
//! A partition is a stack of runs, and the newest run that mentions an object decides:
//!
//! ```text
//! checkpoint 9    a: header 7         b: clear, header 1, member y
//! checkpoint 8    a: member x deleted
//! compacted 1-7   a: header 6, x, z   b: header 3, member w          c: header 5
//! ──────────────────────────────────────────────────────────────────────────────
//! the state       a: header 7, z      b: header 1, member y          c: header 5
//! ```
//!
//! A run is small compressed [blocks](block). Its [index] and its Bloom [filter] stay in memory, at
//! about three bytes an object, so a [lookup](search) reads one block, or none if there is no such
//! object. There is no block cache: the store caches objects, and the kernel caches the files.
//! [Compaction](compaction) runs on threads that the store lends, at the pace that it sets.
//!
//! **After a crash** the [manifest] alone says what the tree holds. Three rules keep it true:
//!
//! - A run and its name are synced before a manifest names it.
//! - A run is deleted only once a manifest that does not name it is durable.
//! - A start makes the manifest that it finds durable, and then deletes the runs that it does not name.
//!
//! Every byte of every file is under a checksum, so damage is an error and never an answer.

mod block;
mod codec;
mod compaction;
mod filter;
mod index;
mod ingest;
mod manifest;
mod merge;
mod reads;
mod run;
mod search;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use abreast_vfs::Vfs;
use arc_swap::ArcSwap;
use parking_lot::Mutex;

use self::codec::{Dictionary, Trainer};
use self::compaction::Job;
use self::manifest::Manifest;
use self::merge::Merge;
use self::run::{OnMiss, Run, Runs};
use crate::{
    Backend, Completion, Engine, Error, Found, Hasher, Ingest, KeyVisitor, Lookup, ObjectVisitor,
    Pacer, Result, Snapshot, Stats, hashes_of, partition_of,
};

/// A compaction needs spare room for one partition, and a checkpoint costs a sync for each.
const PARTITIONS: usize = 32;
/// With this many runs in a partition, checkpoints wait for compaction.
const STALL_AT_RUNS: usize = 64;
/// What even a small checkpoint can take of the disk: a page for each run, and a manifest.
const LEAST_CHECKPOINT_BYTES: u64 = (PARTITIONS * abreast_vfs::BLOCK) as u64 + (64 << 10);
/// While more compactions are due, the manifest is saved only once it would free this much.
const WORTH_SAVING_BYTES: u64 = 16 << 20;

/// Opens LSM trees on a file system.
#[derive(Clone, Debug)]
pub struct Lsm(pub Arc<dyn Vfs>);

impl Backend for Lsm {
    fn open(&self, dir: &Path, hasher: Hasher) -> Result<Arc<dyn Engine>> {
        let vfs = &*self.0;
        vfs.ensure_dir(dir)?;
        // The last process may have died between the manifest's rename and its sync.
        vfs.sync_dir(dir)?;
        let names = vfs.list(dir)?;
        let mut unnamed: BTreeSet<_> =
            names.iter().filter(|it| it.ends_with(run::EXTENSION)).collect();
        // From now on, runs with no manifest mean that it has been lost.
        if unnamed.is_empty() && !names.iter().any(|name| name == manifest::FILE) {
            Manifest::default().save(vfs, dir)?;
        }
        let tree = Tree::load(&self.0, dir, hasher)?;
        for run in tree.current().iter().flat_map(|runs| runs.iter()) {
            unnamed.remove(&run::file_name(run.about.id));
        }
        unnamed.into_iter().try_for_each(|name| vfs.remove_file(&dir.join(name)))?;
        Ok(Arc::new(tree))
    }

    fn open_read_only(&self, dir: &Path, hasher: Hasher) -> Result<Arc<dyn Engine>> {
        Ok(Arc::new(Tree::load(&self.0, dir, hasher)?))
    }
}

struct Tree {
    vfs: Arc<dyn Vfs>,
    dir: PathBuf,
    hasher: Hasher,
    /// Readers take no lock. These are replaced only under `state`.
    partitions: Vec<ArcSwap<Runs>>,
    /// The one for new runs.
    dictionary: ArcSwap<Dictionary>,
    trainer: Trainer,
    state: Mutex<State>,
    /// What the compactions under way have yet to read, and what they have written.
    unread_bytes: AtomicU64,
    output_bytes: AtomicU64,
}

#[derive(Default)]
struct State {
    metadata: Option<Vec<u8>>,
    /// How many there have been.
    checkpoints: u64,
    /// Runs that are in no partition, but that the manifest on disk may name.
    replaced: Runs,
    /// Runs that no manifest names, and whose files are to be deleted.
    obsolete: Runs,
}

impl State {
    fn note_saved(&mut self) {
        self.obsolete.append(&mut self.replaced);
    }
}

impl Tree {
    fn load(vfs: &Arc<dyn Vfs>, dir: &Path, hasher: Hasher) -> Result<Self> {
        let Manifest { metadata, checkpoints, dictionaries, partitions } =
            Manifest::load(&**vfs, dir)?
                .ok_or_else(|| Error::corrupt("its manifest is missing"))?;
        let dictionaries: Vec<_> = dictionaries.into_iter().map(Dictionary::new).collect();
        let open = |(about, garbage): (run::Descriptor, u64)| {
            let dictionary = dictionaries.iter().find(|it| it.id == about.dictionary).cloned();
            let dictionary = dictionary.ok_or_else(|| Error::corrupt("a dictionary is missing"))?;
            let run = Run::open(&**vfs, dir, about, dictionary)?;
            run.garbage.store(garbage, Relaxed);
            Ok(Arc::new(run))
        };
        let open_all = |runs: Vec<_>| runs.into_iter().map(open).collect::<Result<Runs>>();
        let partitions =
            partitions.into_iter().map(|runs| open_all(runs).map(ArcSwap::from_pointee));
        let tree = Self {
            vfs: Arc::clone(vfs),
            dir: dir.to_owned(),
            hasher,
            partitions: partitions.collect::<Result<_>>()?,
            dictionary: dictionaries
                .first()
                .cloned()
                .unwrap_or_else(|| Dictionary::new(Vec::new()))
                .into(),
            trainer: Trainer::default(),
            state: State { metadata, checkpoints, ..State::default() }.into(),
            unread_bytes: 0.into(),
            output_bytes: 0.into(),
        };
        tree.trainer.schedule(tree.stats().disk_bytes);
        Ok(tree)
    }

    fn current(&self) -> Vec<Arc<Runs>> {
        self.partitions.iter().map(ArcSwap::load_full).collect()
    }

    fn manifest(&self, state: &State, partitions: &[Arc<Runs>]) -> Manifest {
        let newest = self.dictionary.load_full();
        let used = partitions.iter().flat_map(|runs| runs.iter()).map(|run| &run.dictionary);
        let older: BTreeMap<_, _> =
            used.filter(|it| it.id != newest.id).map(|it| (it.id, it)).collect();
        Manifest {
            metadata: state.metadata.clone(),
            checkpoints: state.checkpoints,
            dictionaries: [&newest]
                .into_iter()
                .chain(older.into_values())
                .map(|it| it.bytes.clone())
                .collect(),
            partitions: std::array::from_fn(|at| {
                partitions[at].iter().map(|run| (run.about, run.garbage())).collect()
            }),
        }
    }

    fn answer(&self, lookup: &Lookup, on_miss: OnMiss) -> Result<Option<Found>> {
        let runs = self.partitions[partition_of(lookup.key().hash, PARTITIONS)].load();
        search::answer(&runs, lookup, on_miss)
    }

    /// Saves the manifest if that lets more than `worth_bytes` go, and deletes what may go.
    fn delete_replaced(&self, worth_bytes: u64) -> Result<()> {
        // First, since on a full disk it may make the room for the manifest.
        self.delete_obsolete()?;
        let mut state = self.state.lock();
        if state.replaced.iter().map(|run| run.about.size).sum::<u64>() > worth_bytes {
            self.manifest(&state, &self.current()).save(&*self.vfs, &self.dir)?;
            state.note_saved();
        }
        drop(state);
        self.delete_obsolete()
    }

    /// Closing a deleted file can take long, so it must not fall to a run's last reader.
    fn delete_obsolete(&self) -> Result<()> {
        let is_unread = |run: &mut Arc<Run>| Arc::strong_count(run) == 1;
        let unread: Runs = self.state.lock().obsolete.extract_if(.., is_unread).collect();
        let remove = |run: Arc<Run>| self.vfs.remove_file(&run::path_in(&self.dir, run.about.id));
        Ok(unread.into_iter().try_for_each(remove)?)
    }
}

impl Engine for Tree {
    fn partitions(&self) -> usize {
        PARTITIONS
    }

    fn metadata(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.state.lock().metadata.clone())
    }

    fn read(&self, lookup: &Lookup) -> Result<Found> {
        Ok(self.answer(lookup, OnMiss::Wait)?.expect("a search that waits does not give up"))
    }

    fn try_read(&self, lookup: &Lookup) -> Result<Option<Found>> {
        self.answer(lookup, OnMiss::GiveUp)
    }

    fn submit(self: Arc<Self>, lookups: Vec<Lookup>, done: Completion) {
        reads::submit(self, lookups, done);
    }

    fn snapshot(&self) -> Box<dyn Snapshot + '_> {
        Box::new(TreeSnapshot { partitions: self.current(), hasher: &self.hasher })
    }

    fn begin(&self, metadata: Vec<u8>) -> Result<Box<dyn Ingest + '_>> {
        Ok(Box::new(ingest::Checkpoint::begin(self, metadata)))
    }

    fn export(&self, dir: &Path) -> Result<BTreeSet<String>> {
        // No file is deleted while this holds its run.
        let (partitions, manifest) = {
            let (state, partitions) = (self.state.lock(), self.current());
            (partitions.clone(), self.manifest(&state, &partitions))
        };
        self.vfs.ensure_dir(dir)?;
        let runs = partitions.iter().flat_map(|runs| runs.iter());
        let names: BTreeSet<_> = runs.map(|run| run::file_name(run.about.id)).collect();
        names
            .iter()
            .try_for_each(|name| self.vfs.hard_link(&self.dir.join(name), &dir.join(name)))?;
        manifest.save(&*self.vfs, dir).map(|()| names)
    }

    fn stats(&self) -> Stats {
        let mut stats = Stats {
            compaction_debt_bytes: self.unread_bytes.load(Relaxed),
            compaction_output_bytes: self.output_bytes.load(Relaxed),
            ..Stats::default()
        };
        for (partition, runs) in self.current().iter().enumerate() {
            stats.is_stalled |= runs.len() >= STALL_AT_RUNS;
            let bytes: u64 = runs.iter().map(|run| run.about.size).sum();
            stats.disk_bytes += bytes;
            stats.working_bytes = stats.working_bytes.max(bytes + LEAST_CHECKPOINT_BYTES);
            let due = compaction::due(partition, runs, false).unwrap_or(0);
            for (at, run) in runs.iter().enumerate() {
                stats.memory_bytes += (run.filter.memory_bytes() + run.index.memory_bytes()) as u64;
                stats.compaction_debt_bytes += if at < due { run.about.size } else { 0 };
            }
        }
        stats
    }

    fn compact(&self, is_short_of_room: bool, pacer: &mut Pacer<'_>) -> Result<bool> {
        if let Some(dictionary) =
            self.trainer.train_if_due(&self.dictionary.load_full(), || self.stats().disk_bytes)
        {
            self.dictionary.store(dictionary);
        }
        let job = Job::claim(self, is_short_of_room);
        let was_due = job.is_some();
        let outcome = job.map_or(Ok(()), |job| job.run(pacer));
        let may_put_off = was_due && outcome.is_ok() && !is_short_of_room;
        self.delete_replaced(if may_put_off { WORTH_SAVING_BYTES } else { 0 })?;
        outcome.map(|()| was_due)
    }
}

struct TreeSnapshot<'a> {
    partitions: Vec<Arc<Runs>>,
    hasher: &'a Hasher,
}

impl TreeSnapshot<'_> {
    /// Gives `visit` a merge that stands at each key in `hashes`, until it breaks.
    fn each_key(
        &self,
        hashes: Range<u64>,
        mut visit: impl FnMut(&mut Merge<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        for (partition, runs) in self.partitions.iter().enumerate() {
            let own = hashes_of(partition, PARTITIONS);
            let wanted = own.start.max(hashes.start)..own.end.min(hashes.end);
            if wanted.is_empty() {
                continue;
            }
            let mut merge = Merge::new(runs, self.hasher, wanted.start)?;
            while merge.next_key()? && merge.key().hash < wanted.end {
                if visit(&mut merge)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

impl Snapshot for TreeSnapshot<'_> {
    fn scan(&self, hashes: Range<u64>, visit: &mut ObjectVisitor<'_>) -> Result<()> {
        self.each_key(hashes, |merge| {
            while let Some((key, field, value)) = merge.next_object()? {
                if value.is_some_and(|value| visit(key, field, value).is_break()) {
                    return Ok(ControlFlow::Break(()));
                }
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    fn keys(&self, hashes: Range<u64>, visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.each_key(hashes, |merge| {
            Ok(if merge.has_header() { visit(merge.key()) } else { ControlFlow::Continue(()) })
        })
    }
}

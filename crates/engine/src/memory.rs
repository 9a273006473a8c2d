//! An engine for tests: an ordered map, too simple to be wrong, that can fail on demand.
//!
//! It saves the whole map as one file at every checkpoint, through a [`Vfs`]. So the code above it
//! can run on a simulated disk, and other engines can be compared with it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use abreast_vfs::Vfs;
use abreast_view::{Direction, HEADER};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Backend, Completion, Engine, Error, ExportedFile, Found, Hasher, Ingest, Key, KeyVisitor,
    Lookup, Members, ObjectVisitor, Pacer, Result, Snapshot, Stats, Target, Writer, hashes_of,
};

const FILE: &str = "objects";
const PARTITIONS: usize = 4;

/// What [`InMemory::fail_with`] can make fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A lookup, or a scan of a snapshot.
    Read,
    /// Finishing a partition of a checkpoint.
    Write,
    /// Committing a checkpoint.
    Commit,
    /// An export.
    Export,
}

type Fault = Box<dyn FnMut(Operation) -> Result<()> + Send>;

/// Opens in-memory engines. Its clones, and all the engines that they open, share one fault.
#[derive(Clone)]
pub struct InMemory {
    vfs: Arc<dyn Vfs>,
    fault: Arc<Mutex<Fault>>,
    has_short_scans: bool,
}

impl InMemory {
    /// Its engines keep their checkpoints on `vfs`.
    pub fn new(vfs: Arc<dyn Vfs>) -> Self {
        Self { vfs, fault: Arc::new(Mutex::new(Box::new(|_| Ok(())))), has_short_scans: false }
    }

    /// Has most scans stop early, some with no member, as they would among tombstones.
    pub fn with_short_scans(self) -> Self {
        Self { has_short_scans: true, ..self }
    }

    /// From now on, each operation first calls `fault`, and fails if that does.
    pub fn fail_with(&self, fault: impl FnMut(Operation) -> Result<()> + Send + 'static) {
        *self.fault.lock() = Box::new(fault);
    }

    fn attempt(&self, operation: Operation) -> Result<()> {
        self.fault.lock()(operation)
    }
}

impl fmt::Debug for InMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("InMemory").finish_non_exhaustive()
    }
}

impl Backend for InMemory {
    fn open(&self, dir: &Path, hasher: Hasher) -> Result<Arc<dyn Engine>> {
        self.vfs.ensure_dir(dir)?;
        // The last process may have died between a checkpoint's rename and its sync.
        // Not crash-tested: only tests use this engine, and those that crash use the LSM tree.
        self.vfs.sync_dir(dir)?;
        self.open_read_only(dir, hasher)
    }

    fn open_read_only(&self, dir: &Path, _: Hasher) -> Result<Arc<dyn Engine>> {
        let path = dir.join(FILE);
        let state = match self.vfs.exists(&path)? {
            true => State::decode(&self.vfs.read(&path)?)?,
            false => State::default(),
        };
        Ok(Arc::new(MapEngine { backend: self.clone(), path, state: Arc::new(state).into() }))
    }
}

/// Sorts as a [`Key`] does.
type OwnedKey = (u64, usize, Vec<u8>);
type Fields = BTreeMap<Vec<u8>, Vec<u8>>;

fn owned(key: Key<'_>) -> OwnedKey {
    (key.hash, key.bytes.len(), key.bytes.to_vec())
}

#[derive(Clone, Default)]
struct State {
    metadata: Option<Vec<u8>>,
    /// Each has at least one field.
    keys: BTreeMap<OwnedKey, Fields>,
}

impl State {
    fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(&(&self.metadata, &self.keys)).expect("it is plain data");
        [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let (_, body) = (bytes.split_first_chunk())
            .filter(|(checksum, body)| u64::from_le_bytes(**checksum) == xxh3_64(body))
            .ok_or_else(|| Error::corrupt("its file fails its checksum"))?;
        let (metadata, keys) = postcard::from_bytes(body).map_err(Error::corrupt)?;
        Ok(Self { metadata, keys })
    }

    fn within(&self, hashes: Range<u64>) -> impl Iterator<Item = (Key<'_>, &Fields)> {
        let keys = self.keys.range((hashes.start, 0, Vec::new())..);
        keys.map(|((hash, _, bytes), fields)| (Key { hash: *hash, bytes }, fields))
            .take_while(move |(key, _)| key.hash < hashes.end)
    }
}

/// Picks one field in eight, as if at random, but none that would leave a scan `from` there where it began.
fn stops_before(field: &[u8], from: &[u8]) -> bool {
    let is_first_possible = field == from || from.strip_suffix(&[0]) == Some(field);
    !is_first_possible && xxh3_64(&[field, from].concat()).is_multiple_of(8)
}

struct MapEngine {
    backend: InMemory,
    path: PathBuf,
    state: Mutex<Arc<State>>,
}

impl MapEngine {
    fn state(&self) -> Arc<State> {
        self.state.lock().clone()
    }
}

impl Engine for MapEngine {
    fn partitions(&self) -> usize {
        PARTITIONS
    }

    fn metadata(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.state().metadata.clone())
    }

    fn read(&self, lookup: &Lookup) -> Result<Found> {
        self.snapshot().read(lookup)
    }

    /// Half of the keys are never at hand, so that callers have to take both paths.
    fn try_read(&self, lookup: &Lookup) -> Result<Option<Found>> {
        lookup.key().hash.is_multiple_of(2).then(|| self.read(lookup)).transpose()
    }

    fn submit(self: Arc<Self>, lookups: Vec<Lookup>, done: Completion) {
        let found = lookups.iter().map(|lookup| self.read(lookup)).collect();
        std::thread::spawn(move || done(lookups, found));
    }

    fn snapshot_of(&self, _: Range<u64>) -> Box<dyn Snapshot + '_> {
        Box::new(MapSnapshot { backend: &self.backend, state: self.state() })
    }

    fn begin(&self, metadata: Vec<u8>) -> Result<Box<dyn Ingest + '_>> {
        let next = State { metadata: Some(metadata), keys: self.state().keys.clone() };
        Ok(Box::new(MapIngest { engine: self, next: next.into() }))
    }

    fn export(&self) -> Result<Vec<ExportedFile>> {
        self.backend.attempt(Operation::Export)?;
        Ok(vec![ExportedFile::mutable(FILE, self.state().encode())])
    }

    fn compact(&self, _: bool, _: &mut Pacer<'_>) -> Result<bool> {
        Ok(false)
    }

    fn stats(&self) -> Stats {
        Stats { disk_bytes: self.backend.vfs.size(&self.path).unwrap_or(0), ..Stats::default() }
    }
}

struct MapSnapshot<'a> {
    backend: &'a InMemory,
    state: Arc<State>,
}

impl Snapshot for MapSnapshot<'_> {
    fn read(&self, lookup: &Lookup) -> Result<Found> {
        self.backend.attempt(Operation::Read)?;
        let none = Fields::new();
        let fields = self.state.keys.get(&owned(lookup.key())).unwrap_or(&none);
        match lookup.target {
            Target::Object(ref field) => Ok(match fields.get(&**field) {
                Some(value) if value.len() > lookup.most_bytes => Found::TooLarge(value.len()),
                value => Found::Object(value.cloned()),
            }),
            Target::Members { ref from, direction, limit } => {
                let mut members = Members::starting(from.as_ref(), direction);
                let is_wanted = |field: &[u8]| !field.is_empty() && members.range.contains(field);
                let mut rows: Vec<_> = fields.iter().filter(|row| is_wanted(row.0)).collect();
                if direction == Direction::Backward {
                    rows.reverse();
                }
                for (field, value) in rows {
                    let from = from.as_deref().unwrap_or(&[0]);
                    if self.backend.has_short_scans && stops_before(field, from) {
                        return Ok(members.end_before(field, direction));
                    }
                    let bytes = field.len() + value.len();
                    if !members.has_room(bytes, limit, lookup.most_bytes) {
                        return Ok(members.end_as_full(field, bytes, direction));
                    }
                    members.push(field, value);
                }
                Ok(Found::Members(members))
            }
        }
    }

    fn scan(&self, hashes: Range<u64>, visit: &mut ObjectVisitor<'_>) -> Result<()> {
        self.backend.attempt(Operation::Read)?;
        _ = self.state.within(hashes).try_for_each(|(key, fields)| {
            fields.iter().try_for_each(|(field, value)| visit(key, field, value))
        });
        Ok(())
    }

    fn keys(&self, hashes: Range<u64>, visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.backend.attempt(Operation::Read)?;
        let mut keys = self.state.within(hashes).filter(|(_, fields)| fields.contains_key(HEADER));
        _ = keys.try_for_each(|(key, _)| visit(key));
        Ok(())
    }
}

struct MapIngest<'a> {
    engine: &'a MapEngine,
    next: Mutex<State>,
}

impl Ingest for MapIngest<'_> {
    fn writer(&self, partition: usize, wipe: bool) -> Result<Box<dyn Writer + '_>> {
        let hashes = hashes_of(partition, PARTITIONS);
        if wipe {
            self.next.lock().keys.retain(|(hash, ..), _| !hashes.contains(hash));
        }
        Ok(Box::new(MapWriter { ingest: self, hashes, last: None }))
    }

    fn set_metadata(&self, metadata: Vec<u8>) {
        self.next.lock().metadata = Some(metadata);
    }

    fn commit(&self) -> Result<()> {
        let (engine, next) = (self.engine, self.next.lock().clone());
        engine.backend.attempt(Operation::Commit)?;
        engine.backend.vfs.write_atomically(&engine.path, &next.encode())?;
        *engine.state.lock() = Arc::new(next);
        Ok(())
    }
}

/// It checks the rules that other engines rely on.
struct MapWriter<'a> {
    ingest: &'a MapIngest<'a>,
    hashes: Range<u64>,
    /// The last change's key, and its field unless it was a clear.
    last: Option<(OwnedKey, Option<Vec<u8>>)>,
}

impl MapWriter<'_> {
    fn edit(&mut self, key: Key<'_>, field: Option<&[u8]>, change: impl FnOnce(&mut Fields)) {
        assert!(self.hashes.contains(&key.hash), "a key goes to its own partition");
        let place = Some((owned(key), field.map(<[u8]>::to_vec)));
        assert!(self.last < place, "changes come in order");
        self.last = place;
        let keys = &mut self.ingest.next.lock().keys;
        let mut fields = keys.remove(&owned(key)).unwrap_or_default();
        change(&mut fields);
        if !fields.is_empty() {
            keys.insert(owned(key), fields);
        }
    }
}

impl Writer for MapWriter<'_> {
    fn clear_members(&mut self, key: Key<'_>) -> Result<()> {
        self.edit(key, None, |fields| fields.retain(|field, _| field.is_empty()));
        Ok(())
    }

    fn put(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.edit(key, Some(field), |fields| match value {
            Some(value) => drop(fields.insert(field.to_vec(), value.to_vec())),
            None => drop(fields.remove(field)),
        });
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.ingest.engine.backend.attempt(Operation::Write)
    }
}

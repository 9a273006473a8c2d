//! The data folder: who it belongs to, and what lies where. `docs/formats.md` lists its entries.

mod config_copy;
pub(crate) mod format;
mod seen;

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use abreast_log::Batch;
use abreast_replication::{Config, Name, StoreHealth};
use abreast_vfs::{File, Open, TempDir, Vfs};
use abreast_view::HashSecret;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::config_copy::Remains;
use self::seen::SeenFile;
use crate::digests::{Case, Coverage, Lineage, Verdict};
use crate::recovery::loss::{Loss, WayBack};
use crate::space::ballast;
use crate::wal::retention;
use crate::{Error, balancer, clock};

/// A folder's format is the cluster's format level at its node's last start. It keeps out an earlier
/// release, which would take newer files for damaged.
const FORMATS: RangeInclusive<u32> = format::since(7);
const OWNER: &str = "node.json";
const LOCK: &str = "lock";
const SEEN: &str = "seen.json";
const CONFIG_COPY: &str = "coordinator.json";
const LOG: &str = "log";
const DAMAGED_LOG: &str = "log.damaged";
/// Which records the log had, before it was ended at its damage.
const LOSS: &str = "loss.json";
const RESTORED: &str = "restored.json";
const STORE: &str = "store";
/// A whole checkpoint that is taking the store's place.
const NEW_STORE: &str = "store.new";
/// Inside the store, so that one rename replaces them all.
const HEALTH: &str = "health.json";
const VERDICT: &str = "verdict.json";
const LINEAGE: &str = "lineage.json";
const COVERAGE: &str = "scrub.json";
const CASE: &str = "digests.json";
const WAY_BACK: &str = "way_back.json";
/// Inside the store too. Damage was found in it while it was open.
const CONDEMNED: &str = "condemned";
/// What is of no use after a restart.
const SCRATCH: &str = "scratch";
/// What an operator may want to look into. Only an operator deletes it.
const KEPT: &str = "kept";

/// Every later format must keep these fields, or this version would take its folder for damaged.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    format: u32,
    cluster: u64,
    name: Name,
    /// Tells a changed byte from a folder that really is another's.
    checksum: u64,
}

impl Owner {
    fn new(format: u32, cluster: u64, name: Name) -> Self {
        let checksum = xxh3_64(format!("{format} {cluster} {name}").as_bytes());
        Self { format, cluster, name, checksum }
    }

    fn is_intact(&self) -> bool {
        *self == Self::new(self.format, self.cluster, self.name)
    }
}

/// What [`OWNER`] holds in this format.
#[derive(Debug, Serialize, Deserialize)]
struct Label {
    #[serde(flatten)]
    owner: Owner,
    /// A copy of the coordinator's, from which an operator restores it if that is lost.
    hash_secret: HashSecret,
    /// The secret's own checksum. Earlier versions check the owner's, so it cannot cover this.
    fingerprint: u64,
}

impl Label {
    /// None if the file is missing or damaged, and an error if it has another format.
    fn read(vfs: &Arc<dyn Vfs>, path: &Path) -> Result<Option<Self>, Error> {
        let Some(owner) = read_unless_damaged(vfs, path)?.filter(Owner::is_intact) else {
            return Ok(None);
        };
        format::check(owner.format, FORMATS, path.display())?;
        let label: Option<Self> = read_unless_damaged(vfs, path)?;
        Ok(label.filter(|it| it.hash_secret.fingerprint() == it.fingerprint))
    }

    /// Whether the `remains` of a damaged label can only be of this one. The owner and the secret
    /// are each there twice, in full and as a checksum, and one of the two is enough.
    fn is_shown_by(&self, remains: &[u8]) -> bool {
        let Owner { format, cluster, name, checksum } = self.owner;
        let remains = String::from_utf8_lossy(remains);
        let owner = format!(r#""format":{format},"cluster":{cluster},"name":"{name}""#);
        let secret = serde_json::to_string(&self.hash_secret).expect("it is plain data");
        (remains.contains(&owner) || remains.contains(&checksum.to_string()))
            && (remains.contains(&secret) || remains.contains(&self.fingerprint.to_string()))
    }
}

fn checksum_of(value: &impl Serialize) -> u64 {
    xxh3_64(&serde_json::to_vec(value).expect("plain data"))
}

/// A data folder that no other process is using.
#[derive(Debug)]
pub(crate) struct DataDir {
    vfs: Arc<dyn Vfs>,
    dir: PathBuf,
    lock: Box<dyn File>,
    /// The checksum of its label, once it has been claimed.
    label: OnceLock<u64>,
}

impl DataDir {
    pub(crate) fn lock(vfs: &Arc<dyn Vfs>, dir: &Path) -> Result<Self, Error> {
        // A folder of another format, or of somebody else, is refused before anything is touched.
        if Label::read(vfs, &dir.join(OWNER))?.is_none()
            && !was_used(vfs, dir)?
            && let Some(entry) = strange_entry(vfs, dir)?
        {
            return Err(Error::NotDataFolder(dir.to_owned(), entry));
        }
        vfs.ensure_dir(dir)?;
        let lock = vfs.open(&dir.join(LOCK), Open::Write)?;
        if !lock.try_lock()? {
            return Err(Error::FolderInUse(dir.to_owned()));
        }
        Ok(Self { vfs: Arc::clone(vfs), dir: vfs.canonicalize(dir)?, lock, label: OnceLock::new() })
    }

    pub(crate) fn vfs(&self) -> &Arc<dyn Vfs> {
        &self.vfs
    }

    pub(crate) fn unlock(&self) -> io::Result<()> {
        self.lock.unlock()
    }

    /// Checks that the folder is new or this member's, and finishes what a crash interrupted.
    /// It raises the folder's format to the cluster's level, before anything is written at that level.
    pub(crate) fn claim(
        &self,
        &Config { cluster, level, .. }: &Config,
        name: Name,
        hash_secret: HashSecret,
    ) -> Result<(), Error> {
        // The last process may have died between a rename and its sync. If we built on that
        // rename, a power loss could undo it and keep what we did.
        if self.has(KEPT)? {
            self.vfs.sync_dir(&self.dir.join(KEPT))?;
        }
        self.vfs.sync_dir(&self.dir)?;
        let path = self.dir.join(OWNER);
        let fingerprint = hash_secret.fingerprint();
        let label_of =
            |format| Label { owner: Owner::new(format, cluster, name), hash_secret, fingerprint };
        let found = Label::read(&self.vfs, &path)?;
        let label = label_of(found.as_ref().map_or(level.0, |it| it.owner.format.max(level.0)));
        self.label.get_or_init(|| checksum_of(&label));
        match found {
            None => {
                let seen = read_unless_damaged::<SeenFile>(&self.vfs, &self.dir.join(SEEN))?;
                let remains = match self.vfs.read(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
                    Err(error) if abreast_vfs::is_bad_sector(&error) => Vec::new(),
                    read => read?,
                };
                let was_label = |label: Label| {
                    label.is_shown_by(&remains)
                        || seen.as_ref().is_some_and(|it| it.label == Some(checksum_of(&label)))
                };
                if !FORMATS.map(label_of).any(was_label) {
                    self.give_up_everything()?;
                } else if !remains.is_empty() {
                    self.vfs.write_atomically(&self.new_kept_path(OWNER)?, &remains)?;
                }
                write_json(&self.vfs, &path, &label)?;
            }
            Some(Label { owner, .. }) if owner.cluster != cluster => {
                return Err(Error::WrongCluster(self.dir.clone()));
            }
            Some(Label { owner, .. }) if owner.name != name => {
                return Err(Error::WrongMember(self.dir.clone(), owner.name.to_string()));
            }
            Some(label) if label.hash_secret != hash_secret => {
                return Err(Error::WrongHashSecret(path));
            }
            Some(found) if found.owner != label.owner => write_json(&self.vfs, &path, &label)?,
            Some(_) => {}
        }
        if self.has(SCRATCH)? {
            self.vfs.remove_dir_all(&self.dir.join(SCRATCH))?;
        }
        self.vfs.create_dir(&self.dir.join(SCRATCH))?;
        if self.has(NEW_STORE)? {
            self.finish_swap()?;
        }
        self.vfs.ensure_dir(&self.log())?;
        Ok(self.vfs.ensure_dir(&self.store())?)
    }

    /// Data with no owner may be another cluster's, whose epochs and positions would pass for ours.
    fn give_up_everything(&self) -> io::Result<()> {
        for entry in [NEW_STORE, STORE] {
            if self.has(entry)? {
                self.keep(entry)?;
            }
        }
        if self.has(LOG)? { self.give_up_log() } else { Ok(()) }
    }

    fn has(&self, entry: &str) -> io::Result<bool> {
        self.vfs.exists(&self.dir.join(entry))
    }

    pub(crate) fn log(&self) -> PathBuf {
        self.dir.join(LOG)
    }

    pub(crate) fn store(&self) -> PathBuf {
        self.dir.join(STORE)
    }

    /// An empty folder on the same disk, which is deleted when dropped, or at the next start.
    pub(crate) fn scratch(&self) -> io::Result<TempDir> {
        TempDir::new_in(&self.vfs, &self.dir.join(SCRATCH))
    }

    pub(crate) fn health(&self) -> Result<StoreHealth, Error> {
        match read_json(&self.vfs, &self.store().join(HEALTH)) {
            // The verdict is lost, and a rebuild is right whatever it was.
            Err(Error::Format(_)) => Ok(StoreHealth::Wrong),
            read => Ok(read?.unwrap_or_default()),
        }
    }

    pub(crate) fn set_health(&self, health: StoreHealth) -> io::Result<()> {
        write_json(&self.vfs, &self.store().join(HEALTH), &health)
    }

    /// The operator's verdict that has condemned the store, if one has.
    pub(crate) fn verdict(&self) -> Result<Option<Verdict>, Error> {
        let verdict = self.read_note::<Option<Verdict>>(VERDICT)?.flatten();
        Ok(if self.health()? == StoreHealth::Wrong { verdict } else { None })
    }

    /// It comes before [`set_health`](Self::set_health), so that no crash leaves a condemned store
    /// without its verdict.
    pub(crate) fn set_verdict(&self, verdict: Option<&Verdict>) -> io::Result<()> {
        write_json(&self.vfs, &self.store().join(VERDICT), &verdict)
    }

    /// Where the store came from. A store with no record of that begins a lineage of its own.
    pub(crate) fn lineage(&self, member: Name) -> Result<Lineage, Error> {
        if let Some(lineage) = self.read_note(LINEAGE)? {
            return Ok(lineage);
        }
        let lineage = Lineage::root(member);
        self.set_lineage(&self.store(), &lineage)?;
        Ok(lineage)
    }

    /// Records the lineage of the store in `dir`, which may be a checkpoint yet to be installed.
    pub(crate) fn set_lineage(&self, dir: &Path, lineage: &Lineage) -> io::Result<()> {
        write_json(&self.vfs, &dir.join(LINEAGE), lineage)
    }

    pub(crate) fn coverage(&self) -> Result<Coverage, Error> {
        Ok(self.read_note(COVERAGE)?.unwrap_or_default())
    }

    /// It writes through `vfs`, since the folder's own waits for room on a full disk.
    pub(crate) fn set_coverage(&self, vfs: &Arc<dyn Vfs>, coverage: &Coverage) -> io::Result<()> {
        write_json(vfs, &self.store().join(COVERAGE), coverage)
    }

    /// None unless the log has been begun anew beyond the store.
    pub(crate) fn way_back(&self) -> Result<Option<WayBack>, Error> {
        let file = self.read_note::<Option<(WayBack, u64)>>(WAY_BACK)?.flatten();
        Ok(file.filter(|(way, checksum)| *checksum == checksum_of(way)).map(|(way, _)| way))
    }

    pub(crate) fn set_way_back(&self, way: Option<&WayBack>) -> io::Result<()> {
        write_json(&self.vfs, &self.store().join(WAY_BACK), &way.map(|it| (it, checksum_of(it))))
    }

    pub(crate) fn case(&self) -> Result<Case, Error> {
        Ok(self.read_note(CASE)?.unwrap_or_default())
    }

    /// For the store in `dir`, as [`Self::set_lineage`], and through `vfs`, as [`Self::set_coverage`].
    pub(crate) fn set_case(&self, vfs: &Arc<dyn Vfs>, dir: &Path, case: &Case) -> io::Result<()> {
        write_json(vfs, &dir.join(CASE), case)
    }

    /// Reads a file about the store that the node can do without. None if it is missing or damaged.
    fn read_note<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        match read_json(&self.vfs, &self.store().join(name)) {
            Err(Error::Format(_)) => Ok(None),
            read => read,
        }
    }

    /// Puts a synced checkpoint in the place of the store, which must be closed. After the first
    /// rename there is no way back. Returns what is left to delete.
    pub(crate) fn swap_store(&self, checkpoint: &Path) -> Result<TempDir, Error> {
        self.vfs.rename(checkpoint, &self.dir.join(NEW_STORE))?;
        self.vfs.sync_dir(&self.dir)?;
        self.finish_swap()
    }

    fn finish_swap(&self) -> Result<TempDir, Error> {
        let waste = self.scratch()?;
        if self.health()? != StoreHealth::Sound {
            self.keep(STORE)?;
        } else if self.has(STORE)? {
            self.vfs.rename(&self.store(), &waste.path().join(STORE))?;
        }
        self.vfs.rename(&self.dir.join(NEW_STORE), &self.store())?;
        self.vfs.sync_dir(&self.dir)?;
        Ok(waste)
    }

    /// Keeps the store that a swap has left in `waste`, if it has.
    pub(crate) fn keep_replaced(&self, waste: &TempDir) -> io::Result<()> {
        let old = waste.path().join(STORE);
        if self.vfs.exists(&old)? { self.keep_as(&old, STORE) } else { Ok(()) }
    }

    /// Has the next start set the store aside.
    pub(crate) fn condemn_store(&self) -> io::Result<()> {
        write_json(&self.vfs, &self.store().join(CONDEMNED), &())
    }

    pub(crate) fn is_store_condemned(&self) -> io::Result<bool> {
        self.vfs.exists(&self.store().join(CONDEMNED))
    }

    /// Sets the store aside and leaves an empty folder.
    pub(crate) fn give_up_store(&self) -> io::Result<()> {
        self.keep(STORE)?;
        self.vfs.ensure_dir(&self.store())
    }

    /// The last store that was set aside, if that was for damage.
    pub(crate) fn last_damaged_store(&self) -> io::Result<Option<PathBuf>> {
        let kept = self.dir.join(KEPT);
        let names = if self.has(KEPT)? { self.vfs.list(&kept)? } else { Vec::new() };
        let stores = names.iter().filter(|name| name.starts_with(&format!("{STORE}-")));
        let Some(last) = stores.max() else { return Ok(None) };
        let dir = kept.join(last);
        Ok(self.vfs.exists(&dir.join(CONDEMNED))?.then_some(dir))
    }

    /// Has the next start put that store, in `dir`, in the place of the present one.
    pub(crate) fn take_back_store(&self, dir: &Path) -> io::Result<()> {
        // After a crash between the two, that start sets it aside again.
        let new = self.dir.join(NEW_STORE);
        self.vfs.rename(dir, &new)?;
        self.vfs.sync_dir(&self.dir.join(KEPT))?;
        self.vfs.sync_dir(&self.dir)?;
        self.vfs.remove_file(&new.join(CONDEMNED))?;
        self.vfs.sync_dir(&new)
    }

    /// Sets the log aside and leaves an empty one. The folder has a loss on record from now on,
    /// across restarts, until [`Self::forget_loss`].
    pub(crate) fn give_up_log(&self) -> io::Result<()> {
        self.forget_loss()?;
        self.vfs.rename(&self.log(), &self.dir.join(DAMAGED_LOG))?;
        self.vfs.create_dir(&self.log())?;
        self.vfs.sync_dir(&self.dir)
    }

    /// Puts a loss on record in the same way, and gives an empty folder for what the log loses.
    pub(crate) fn note_loss(&self, loss: &Loss) -> io::Result<PathBuf> {
        self.set_loss(loss)?;
        self.keep_damaged_log()?;
        let aside = self.damaged_log();
        self.vfs.create_dir(&aside)?;
        self.vfs.sync_dir(&self.dir)?;
        Ok(aside)
    }

    /// A last write that passes for torn is on record in the same way, but does not count.
    pub(crate) fn has_loss(&self) -> io::Result<bool> {
        Ok((self.has(DAMAGED_LOG)? || self.has(LOSS)?) && !self.has_torn_write()?)
    }

    pub(crate) fn has_torn_write(&self) -> io::Result<bool> {
        Ok(self.has(LOSS)? && self.loss()?.as_ref().is_some_and(Loss::is_torn))
    }

    /// What the loss is of. None if there is none, or that is not known.
    pub(crate) fn loss(&self) -> io::Result<Option<Loss>> {
        let file = match read_json::<(Loss, u64)>(&self.vfs, &self.dir.join(LOSS)) {
            Err(Error::Format(_)) => None,
            read => read.map_err(io::Error::other)?,
        };
        Ok(file.filter(|(loss, checksum)| *checksum == checksum_of(loss)).map(|(loss, _)| loss))
    }

    pub(crate) fn set_loss(&self, loss: &Loss) -> io::Result<()> {
        write_json(&self.vfs, &self.dir.join(LOSS), &(loss, checksum_of(loss)))
    }

    pub(crate) fn forget_loss(&self) -> io::Result<()> {
        // A torn write is nothing to look into.
        if self.has(DAMAGED_LOG)? && self.has_torn_write()? {
            self.vfs.remove_dir_all(&self.damaged_log())?;
            self.vfs.sync_dir(&self.dir)?;
        }
        self.keep_damaged_log()?;
        if self.has(LOSS)? {
            self.vfs.remove_file(&self.dir.join(LOSS))?;
            self.vfs.sync_dir(&self.dir)?;
        }
        Ok(())
    }

    /// Forgets a loss whose known records are all back, but for a write that passes for `torn`. What
    /// was set aside may still have part of a last group, even of one that left no trace, so the
    /// folder counts as restored until [`Self::settle`].
    pub(crate) fn undo_loss(&self, torn: Option<Loss>) -> io::Result<()> {
        write_json(&self.vfs, &self.dir.join(RESTORED), &())?;
        self.keep_damaged_log()?;
        torn.map_or_else(|| self.forget_loss(), |torn| self.set_loss(&torn))
    }

    pub(crate) fn is_restored(&self) -> io::Result<bool> {
        self.has(RESTORED)
    }

    /// For a log that has all that its node ever confirmed.
    pub(crate) fn settle(&self) -> io::Result<()> {
        self.forget_loss()?;
        if self.is_restored()? {
            self.vfs.remove_file(&self.dir.join(RESTORED))?;
        }
        Ok(())
    }

    fn keep_damaged_log(&self) -> io::Result<()> {
        if self.has(DAMAGED_LOG)? { self.keep(DAMAGED_LOG) } else { Ok(()) }
    }

    /// Sets the log aside and leaves an empty one, while the loss on record stays as it is.
    pub(crate) fn keep_log(&self) -> io::Result<()> {
        self.keep_as(&self.log(), DAMAGED_LOG)?;
        self.vfs.ensure_dir(&self.log())
    }

    pub(crate) fn damaged_log(&self) -> PathBuf {
        self.dir.join(DAMAGED_LOG)
    }

    /// Every folder of log that was set aside, newest first. The first may not be there.
    pub(crate) fn old_logs(&self) -> io::Result<Vec<PathBuf>> {
        let kept = self.dir.join(KEPT);
        let names = names_in(&self.vfs, &kept)?.unwrap_or_default();
        let old = names.iter().rev().filter(|name| name.starts_with(DAMAGED_LOG));
        Ok([self.damaged_log()].into_iter().chain(old.map(|name| kept.join(name))).collect())
    }

    /// Adds other nodes' copies to what was set aside, unless the loss has been forgotten. It writes
    /// through `vfs`, since the folder's own waits for room on a full disk.
    pub(crate) fn add_to_damaged_log(
        &self,
        vfs: &Arc<dyn Vfs>,
        batches: &[Batch],
    ) -> io::Result<()> {
        if !self.has(LOSS)? {
            return Ok(());
        }
        vfs.ensure_dir(&self.damaged_log())?;
        abreast_log::save_finds(&**vfs, &self.damaged_log(), batches)
    }

    /// Whether a store was set aside before, and is still there.
    pub(crate) fn has_kept_store(&self) -> io::Result<bool> {
        let is_store = |name: &String| name.starts_with(STORE);
        Ok(self.has(KEPT)? && self.vfs.list(&self.dir.join(KEPT))?.iter().any(is_store))
    }

    fn keep(&self, entry: &str) -> io::Result<()> {
        self.keep_as(&self.dir.join(entry), entry)
    }

    fn keep_as(&self, old: &Path, entry: &str) -> io::Result<()> {
        self.vfs.rename(old, &self.new_kept_path(entry)?)?;
        self.vfs.sync_dir(&self.dir.join(KEPT))
    }

    fn new_kept_path(&self, entry: &str) -> io::Result<PathBuf> {
        let kept = self.dir.join(KEPT);
        self.vfs.ensure_dir(&kept)?;
        // The time alone may repeat, and the rename would fail.
        let path =
            kept.join(format!("{entry}-{}-{:08x}", clock::wall_ms(), self.vfs.nonce() as u32));
        tracing::warn!(path = %path.display(), "keeping old data for inspection");
        Ok(path)
    }
}

/// Whether a node has run on `dir`, whatever has become of its label, and whatever else lies there.
fn was_used(vfs: &Arc<dyn Vfs>, dir: &Path) -> io::Result<bool> {
    let holds = |entry, is_sign: fn(&str) -> bool| {
        io::Result::Ok(names_in(vfs, &dir.join(entry))?.iter().flatten().any(|name| is_sign(name)))
    };
    Ok((vfs.exists(&dir.join(LOCK))? || vfs.exists(&dir.join(OWNER))?)
        && (holds(LOG, abreast_log::is_log_file)?
            || holds(DAMAGED_LOG, abreast_log::is_log_file)?
            || holds(STORE, |name| name == LINEAGE)?))
}

/// Something in `dir` that no node has put there. A new file system or a new home folder may have
/// `lost+found` and hidden files, which a node never touches.
fn strange_entry(vfs: &Arc<dyn Vfs>, dir: &Path) -> io::Result<Option<PathBuf>> {
    // A node makes this before all else, but a power cut may keep only the label's draft.
    let has_lock = vfs.exists(&dir.join(LOCK))?;
    for entry in names_in(vfs, dir)?.unwrap_or_default() {
        let belongs: fn(&str) -> bool = match &*entry {
            LOG | DAMAGED_LOG => abreast_log::is_log_file,
            STORE | NEW_STORE => is_store_file,
            SCRATCH => |name| name.starts_with(".tmp"),
            KEPT => |name| [STORE, DAMAGED_LOG, "node."].iter().any(|it| name.starts_with(it)),
            LOCK if vfs.size(&dir.join(LOCK))? == 0 => continue,
            OWNER | SEEN | "seen.new" | LOSS | "loss.new" | ballast::FILE if has_lock => continue,
            RESTORED | "restored.new" | balancer::FILE | retention::FILE if has_lock => continue,
            CONFIG_COPY | "coordinator.new" if has_lock => continue,
            "node.new" | "lost+found" => continue,
            hidden if hidden.starts_with('.') => continue,
            _ => return Ok(Some(entry.into())),
        };
        let Some(names) = names_in(vfs, &dir.join(&entry))? else { return Ok(Some(entry.into())) };
        if let Some(name) = names.iter().find(|name| !belongs(name)) {
            return Ok(Some(Path::new(&entry).join(name)));
        }
    }
    Ok(None)
}

/// Whether a store has files of this name, or writes drafts under it.
fn is_store_file(name: &str) -> bool {
    let known = ["manifest", "pool", HEALTH, VERDICT, LINEAGE, COVERAGE, WAY_BACK, CONDEMNED];
    let is_draft_of = |file: &&str| Path::new(file).with_extension("new") == Path::new(name);
    let is_id = |id: &str| id.len() >= 16 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
    let is_run = name.split('.').next().is_some_and(is_id);
    is_run || known.contains(&name) || known.iter().any(is_draft_of)
}

/// None if there is no such folder.
fn names_in(vfs: &Arc<dyn Vfs>, dir: &Path) -> io::Result<Option<Vec<String>>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match vfs.list(dir) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        listed => listed.map(Some),
    }
}

fn read_unless_damaged<T: DeserializeOwned>(
    vfs: &Arc<dyn Vfs>,
    path: &Path,
) -> Result<Option<T>, Error> {
    match read_json(vfs, path) {
        Err(Error::Format(_)) => Ok(None),
        read => read,
    }
}

fn read_json<T: DeserializeOwned>(vfs: &Arc<dyn Vfs>, path: &Path) -> Result<Option<T>, Error> {
    match vfs.read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) if abreast_vfs::is_bad_sector(&error) => {
            Err(Error::Format(path.display().to_string()))
        }
        read => {
            serde_json::from_slice(&read?).map_err(|_| Error::Format(path.display().to_string()))
        }
    }
}

/// Replaces the file in one durable step.
pub(crate) fn write_json(
    vfs: &Arc<dyn Vfs>,
    path: &Path,
    value: &impl Serialize,
) -> io::Result<()> {
    vfs.write_atomically(path, &serde_json::to_vec(value)?)
}

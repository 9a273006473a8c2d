//! The files that describe the store, and replacing the store or setting it aside.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use abreast_replication::{Name, StoreHealth};
use abreast_vfs::{TempDir, Vfs};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::json::{read_json, write_json};
use super::note::{self, Note};
use super::{CASE, CONDEMNED, COVERAGE, DataDir, HEALTH, KEPT, LINEAGE, NEW_STORE, STORE, VERDICT};
use crate::Error;
use crate::digests::{Case, Coverage, Lineage, Verdict};

impl DataDir {
    /// Reads a note as the store is opened, and gives it a checksum if it has none.
    fn take_up_note<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<T>, Error> {
        let path = self.store().join(name);
        let Some(Note { value, has_checksum }) = note::read(&self.vfs, &path)? else {
            return Ok(None);
        };
        if !has_checksum {
            note::write(&self.vfs, &path, &value)?;
        }
        Ok(Some(value))
    }

    /// It needs no checksum, since no flipped bit turns one of its three words into another.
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
        if self.health()? != StoreHealth::Wrong {
            return Ok(None);
        }
        Ok(note::read(&self.vfs, &self.store().join(VERDICT))?.and_then(|note| note.value))
    }

    /// It comes before [`set_health`](Self::set_health), so that no crash leaves a condemned store
    /// without its verdict.
    pub(crate) fn set_verdict(&self, verdict: Option<&Verdict>) -> io::Result<()> {
        note::write(&self.vfs, &self.store().join(VERDICT), &verdict)
    }

    /// Where the store came from. A store with no record of that begins a lineage of its own.
    pub(crate) fn lineage(&self, member: Name) -> Result<Lineage, Error> {
        if let Some(lineage) = self.take_up_note(LINEAGE)? {
            return Ok(lineage);
        }
        let lineage = Lineage::root(member);
        self.set_lineage(&self.store(), &lineage)?;
        Ok(lineage)
    }

    /// Records the lineage of the store in `dir`, which may be a checkpoint yet to be installed.
    pub(crate) fn set_lineage(&self, dir: &Path, lineage: &Lineage) -> io::Result<()> {
        note::write(&self.vfs, &dir.join(LINEAGE), lineage)
    }

    pub(crate) fn coverage(&self) -> Result<Coverage, Error> {
        Ok(self.take_up_note(COVERAGE)?.unwrap_or_default())
    }

    /// It writes through `vfs`, since the folder's own waits for room on a full disk.
    pub(crate) fn set_coverage(&self, vfs: &Arc<dyn Vfs>, coverage: &Coverage) -> io::Result<()> {
        note::write(vfs, &self.store().join(COVERAGE), coverage)
    }

    pub(crate) fn case(&self) -> Result<Case, Error> {
        Ok(self.take_up_note(CASE)?.filter(Case::is_possible).unwrap_or_default())
    }

    /// For the store in `dir`, as [`Self::set_lineage`], and through `vfs`, as [`Self::set_coverage`].
    pub(crate) fn set_case(&self, vfs: &Arc<dyn Vfs>, dir: &Path, case: &Case) -> io::Result<()> {
        note::write(vfs, &dir.join(CASE), case)
    }

    /// Puts a synced checkpoint in the place of the store, which must be closed. After the first
    /// rename there is no way back. Returns what is left to delete.
    pub(crate) fn swap_store(&self, checkpoint: &Path) -> Result<TempDir, Error> {
        self.vfs.rename(checkpoint, &self.dir.join(NEW_STORE))?;
        self.vfs.sync_dir(&self.dir)?;
        self.finish_swap()
    }

    pub(super) fn finish_swap(&self) -> Result<TempDir, Error> {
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

    /// Whether a store was set aside before, and is still there.
    pub(crate) fn has_kept_store(&self) -> io::Result<bool> {
        let is_store = |name: &String| name.starts_with(STORE);
        Ok(self.has(KEPT)? && self.vfs.list(&self.dir.join(KEPT))?.iter().any(is_store))
    }
}

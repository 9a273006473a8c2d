//! Tells a data folder from any other, so that a wrong `--dir` is refused before anything is changed.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use abreast_vfs::Vfs;

use super::{
    CASE, CONDEMNED, CONFIG_COPY, COVERAGE, DAMAGED_LOG, HEALTH, KEPT, LINEAGE, LOCK, LOG, LOSS,
    NEW_STORE, OWNER, RESTORED, SCRATCH, SEEN, STORE, VERDICT, WAY_BACK, names_in,
};
use crate::balancer;
use crate::space::ballast;
use crate::wal::retention;

/// Whether a node has run on `dir`, whatever has become of its label, and whatever else lies there.
pub(super) fn was_used(vfs: &Arc<dyn Vfs>, dir: &Path) -> io::Result<bool> {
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
pub(super) fn strange_entry(vfs: &Arc<dyn Vfs>, dir: &Path) -> io::Result<Option<PathBuf>> {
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

/// What a node keeps in its store, beside the engine's files.
const NOTES: [&str; 7] = [HEALTH, VERDICT, LINEAGE, COVERAGE, CASE, WAY_BACK, CONDEMNED];

pub(super) fn is_note(name: &str) -> bool {
    NOTES.contains(&name)
}

/// Whether a store has files of this name, or writes drafts under it.
pub(super) fn is_store_file(name: &str) -> bool {
    let known = [&["manifest", "pool"][..], &NOTES].concat();
    let is_draft_of = |file: &&str| Path::new(file).with_extension("new") == Path::new(name);
    let is_id = |id: &str| id.len() >= 16 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
    let is_run = name.split('.').next().is_some_and(is_id);
    is_run || known.contains(&name) || known.iter().any(is_draft_of)
}

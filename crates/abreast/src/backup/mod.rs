//! `abreast backup`, `abreast check-backup` and `abreast restore`.

mod follow;
mod pace;
mod restore;
mod sources;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use abreast_cluster::{Archive, Inspection, Manifest, Storage};
use anstream::println;
use anyhow::{Context, anyhow, bail, ensure};
use bytesize::ByteSize;

use crate::access::{Access, MAX_SILENCE, SILENT, despite_pauses, explain};
use crate::target::Target;

const ATTEMPTS: usize = 3;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Copies a node's data to a new folder on this machine, without pausing the node.
    Backup {
        #[command(flatten)]
        node: Target,
        /// The folder to create.
        folder: PathBuf,
        /// The most of the copy to fetch in a second, so that the node's disk and network have room to spare.
        #[arg(long, value_name = "SIZE", default_value = "100MiB")]
        rate: ByteSize,
        // Off by default, since the command then never ends and its folder grows by all that is
        // written. With it a restore loses about a second of writes, and not all since the copy.
        // Run it wherever that matters. See journal/decisions/log-archive.md.
        /// After the copy, go on adding the committed log until stopped. Run again, it resumes.
        #[arg(long)]
        follow: bool,
    },
    /// Reads all of a backup and its log, checks them, and says what they cover.
    CheckBackup {
        /// The backup.
        folder: PathBuf,
    },
    /// Creates a new cluster from a backup. Run it on the first member's machine, in place of `init`.
    Restore(restore::Args),
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Backup { node, folder, rate, follow } => {
            ensure!(rate.as_u64() > 0, "--rate must be more than 0");
            if follow {
                return follow::run(&node, &folder, rate);
            }
            let access = node.access()?;
            fs::create_dir(&folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
            let (manifest, found) =
                back_up(&access, &node.address, &folder, rate).inspect_err(|_| {
                    // If it cannot be deleted, its lack of a manifest still shows that it is unfinished.
                    let _ = fs::remove_dir_all(&folder);
                })?;
            describe(&manifest, &found);
            println!("Saved in {}, and checked.", folder.display());
        }
        Command::CheckBackup { folder } => restore::check(&folder)?,
        Command::Restore(args) => restore::restore(args)?,
    }
    Ok(())
}

/// Takes a copy. If the node is rebuilt meanwhile, it takes a newer one.
fn back_up(
    access: &Access,
    address: &str,
    folder: &Path,
    rate: ByteSize,
) -> anyhow::Result<(Manifest, Inspection)> {
    for _ in 0..ATTEMPTS {
        // Like `verify`, this takes as long as a read of all the data.
        let (json, node) = access.ask_at_length(address, &["BACKUP"])?;
        let manifest = Manifest::decode(json.as_bytes(), "that node's data")?;
        match fetch(node, &manifest, folder, rate) {
            Err(error) if error.to_string().ends_with(Archive::REBUILT) => {
                println!("The node has been rebuilt, so the copy starts again.");
                let vfs = abreast_vfs::real();
                manifest.files().try_for_each(|(name, _)| vfs.discard(&folder.join(name)))?;
            }
            found => return Ok((manifest, found?)),
        }
    }
    bail!("the node was rebuilt during each of {ATTEMPTS} copies: try another")
}

fn fetch(
    mut node: redis::Connection,
    manifest: &Manifest,
    folder: &Path,
    rate: ByteSize,
) -> anyhow::Result<Inspection> {
    node.set_read_timeout(Some(MAX_SILENCE))?;
    let mut due = Instant::now();
    manifest.save(&Storage::default(), folder, move |name, offset| {
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        let read = || redis::cmd("ABREAST").arg(("BACKUP-READ", name, offset)).query(&mut node);
        let chunk: Vec<u8> = despite_pauses(read)
            .map_err(|error| if error.is_timeout() { anyhow!(SILENT) } else { explain(error) })?;
        due = began + Duration::from_secs_f64(chunk.len() as f64 / rate.as_u64() as f64);
        anyhow::Ok(chunk)
    })
}

fn describe(manifest: &Manifest, found: &Inspection) {
    let Manifest { mark, digest, confirmed_by, .. } = manifest;
    let size = ByteSize(manifest.files().map(|(_, size)| size).sum());
    println!("position {}: {} keys in {size}", mark.position, found.keys);
    println!("digest {digest}, as found by {}", confirmed_by.join(", "));
}

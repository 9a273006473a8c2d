//! `abreast backup`, `abreast check-backup` and `abreast restore`.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use abreast_cluster::{Manifest, Storage};
use anstream::println;
use anyhow::{Context, ensure};
use bytesize::ByteSize;

use crate::access::{Access, explain};
use crate::security::Coordinator;
use crate::target::Target;

const CHUNK_WITHIN: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Copies a node's data to a new folder on this machine, without pausing the node.
    Backup {
        #[command(flatten)]
        node: Target,
        /// The folder to create.
        folder: PathBuf,
        /// The most to fetch in a second, so that the node's disk and network have room to spare.
        #[arg(long, value_name = "SIZE", default_value = "100MiB")]
        rate: ByteSize,
    },
    /// Reads all of a backup, and compares it with its digest.
    CheckBackup {
        /// The backup.
        folder: PathBuf,
    },
    /// Creates a new cluster from a backup. Run it on the first member's machine, in place of `init`.
    Restore {
        /// The backup.
        folder: PathBuf,
        /// The first member's data folder, which must be empty.
        #[arg(long, env = "ABREAST_DIR")]
        dir: PathBuf,
        /// Each member's name and peer address.
        #[arg(long, value_name = "NAME=HOST:PORT,…", env = "ABREAST_MEMBERS", required = true)]
        #[arg(value_delimiter = ',', value_parser = crate::parse_member)]
        members: Vec<(String, String)>,
        #[command(flatten)]
        coordinator: Coordinator,
    },
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Backup { node, folder, rate } => {
            ensure!(rate.as_u64() > 0, "--rate must be more than 0");
            let access = node.access()?;
            fs::DirBuilder::new()
                .mode(0o700)
                .create(&folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
            let manifest = back_up(&access, &node.address, &folder, rate).inspect_err(|_| {
                // If it cannot be deleted, its lack of a manifest still shows that it is unfinished.
                let _ = fs::remove_dir_all(&folder);
            })?;
            describe(&manifest);
            println!("Saved in {}, and checked.", folder.display());
        }
        Command::CheckBackup { folder } => {
            let manifest = Manifest::read(&Storage::default(), &folder)?;
            manifest.check(&Storage::default(), &folder)?;
            describe(&manifest);
            println!("The backup is whole.");
        }
        Command::Restore { folder, dir, members, coordinator } => {
            let first = members[0].0.clone();
            let (storage, url) = (Storage::default(), coordinator.url()?);
            describe(&abreast_cluster::restore(&storage, &folder, &dir, url, members)?);
            println!(
                "Restored and checked. Start {first} on that folder, and the rest on empty ones."
            );
        }
    }
    Ok(())
}

fn back_up(
    access: &Access,
    address: &str,
    folder: &Path,
    rate: ByteSize,
) -> anyhow::Result<Manifest> {
    // Like `verify`, this takes as long as a read of all the data.
    let (json, mut node) = access.ask_at_length(address, "BACKUP")?;
    let manifest = Manifest::decode(json.as_bytes(), "that node's data")?;
    node.set_read_timeout(Some(CHUNK_WITHIN))?;
    let mut due = Instant::now();
    manifest.save(&Storage::default(), folder, move |name, offset| {
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        let read = redis::cmd("ABREAST").arg(("BACKUP-READ", name, offset)).query(&mut node);
        let chunk: Vec<u8> = read.map_err(explain)?;
        due = began + Duration::from_secs_f64(chunk.len() as f64 / rate.as_u64() as f64);
        anyhow::Ok(chunk)
    })?;
    Ok(manifest)
}

fn describe(manifest: &Manifest) {
    let Manifest { mark, digest, confirmed_by, .. } = manifest;
    let size = ByteSize(manifest.files().map(|(_, size)| size).sum());
    println!("position {}: {} keys in {size}", mark.position, mark.totals.keys);
    println!("digest {digest}, as found by {}", confirmed_by.join(", "));
}

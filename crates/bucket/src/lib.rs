//! An S3 bucket as a [`Vfs`], so that the code that writes, checks and restores an archive in a folder
//! does the same in a bucket. A path is a URL, `s3://BUCKET/KEY`.
//!
//! It does what an archive needs, and refuses the rest:
//!
//! - **A file is written once, from its start to its end,** and appears whole when it is synced.
//! - **A file that is replaced atomically must be as this process last saw
//!   it,** so of two writers only one goes on. Such files end in `.json`, and are never cached.
//! - **A lock is a lease**, since nothing tells a bucket that a process has died.
//! - **A folder exists while it has a file.**
//!
//! Each request is repeated while the connection is broken. Reads are cached, and run ahead.
//!
//! A command's first request is repeated for only 5 s, since the address may be wrong. The lock of
//! a process that was killed lapses after 8 s. No metadata address is asked for credentials unless
//! `AWS_METADATA_ENDPOINT` names it.

mod client;
mod lease;
mod read;
mod write;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use abreast_vfs::{File, Open, Vfs};
use bytes::Bytes;
use object_store::path::Path as Key;
use parking_lot::Mutex;

use self::client::{Client, Version};
use self::lease::Leases;
use self::read::{Cache, Reader};
use self::write::{Handle, Kind};

const SCHEME: &str = "s3://";

/// A connection to one bucket. Its clones share all that it knows.
#[derive(Clone)]
pub struct Bucket(Arc<Shared>);

struct Shared {
    /// `s3://BUCKET`.
    root: PathBuf,
    client: Arc<Client>,
    cache: Cache,
    leases: Leases,
    /// The sizes of the files that have been listed, which saves a request when one is opened.
    listed: Mutex<BTreeMap<Key, u64>>,
    /// Each replaceable file as it was last read or written.
    versions: Mutex<HashMap<Key, Version>>,
    /// Files that are yet to be renamed. The bucket never has them.
    drafts: Mutex<HashMap<Key, Bytes>>,
    /// The folders that have been created, and may be empty.
    folders: Mutex<BTreeSet<Key>>,
}

impl Bucket {
    /// Whether `path` is meant for a bucket.
    pub fn is_url(path: &Path) -> bool {
        path.as_os_str().as_encoded_bytes().starts_with(SCHEME.as_bytes())
    }

    /// Connects to the bucket of `url`, as the `AWS_*` variables say. It calls `note` when it has to wait.
    /// It blocks, as do all its calls, and must not be used on a runtime's thread.
    pub fn open(url: &Path, note: fn(String)) -> io::Result<Self> {
        let parts = url.to_str().and_then(|url| url.strip_prefix(SCHEME)?.split_once('/'));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        let (name, _) = parts
            .filter(|(name, key)| {
                let is_folder = Key::parse(key).is_ok_and(|key| !key.is_root());
                !name.is_empty() && name.chars().all(is_plain) && is_folder
            })
            .ok_or_else(|| io::Error::other("expected s3://BUCKET/FOLDER"))?;
        let client = Arc::new(Client::new(name, note)?);
        let (cache, leases, listed, versions, drafts, folders) = Default::default();
        let root = PathBuf::from(format!("{SCHEME}{name}"));
        let shared = Shared { root, client, cache, leases, listed, versions, drafts, folders };
        // Only a listing tells a bucket that is missing from a file that is.
        shared.client.has_any(&shared.key(url)?)?;
        shared.client.set_patience(client::PATIENCE);
        Ok(Self(Arc::new(shared)))
    }

    /// Sets for how long a request is repeated, even one that is under way.
    pub fn set_patience(&self, patience: Duration) {
        self.0.client.set_patience(patience);
    }

    /// Why it has given up on the bucket, if it has. All calls have failed since, so what the caller has
    /// made of that, as that a file is damaged, means nothing.
    pub fn outage(&self) -> Option<String> {
        self.0.client.outage()
    }
}

impl Shared {
    fn key(&self, path: &Path) -> io::Result<Key> {
        let within = path.strip_prefix(&self.root).ok().and_then(Path::to_str);
        let key = within.and_then(|it| Key::parse(it).ok());
        key.ok_or_else(|| io::Error::other(format!("{} is no name in this bucket", path.display())))
    }

    /// Precedes each change of a file.
    fn prepare_change(&self, key: &Key) -> io::Result<()> {
        self.leases.confirm(key)?;
        self.listed.lock().remove(key);
        self.cache.forget(key);
        Ok(())
    }

    /// The files in a folder with their sizes, and the folders in it.
    fn list(&self, dir: &Path) -> io::Result<(BTreeMap<String, u64>, Vec<String>)> {
        let dir = self.key(dir)?;
        let (files, folders) = self.client.list(&dir, false)?;
        // Some tools make an empty file of a folder's own name.
        let files = files.iter().filter(|it| it.location != dir);
        self.listed.lock().extend(files.clone().map(|it| (it.location.clone(), it.size)));
        let name = |key: &Key| key.filename().unwrap_or_default().to_owned();
        let sizes = files.map(|it| (name(&it.location), it.size)).collect();
        Ok((sizes, folders.iter().map(name).collect()))
    }
}

impl Vfs for Bucket {
    fn open(&self, path: &Path, how: Open) -> io::Result<Box<dyn File>> {
        let (shared, key) = (Arc::clone(&self.0), self.0.key(path)?);
        let kind = match how {
            Open::Read | Open::Uncached => Kind::Read(Reader::open(&shared, &key)?),
            Open::CreateNew => Kind::New(Mutex::default()),
            Open::Write if key.extension() == Some("new") => Kind::Draft,
            Open::Write => {
                shared.prepare_change(&key)?;
                match shared.client.put_if(&key, Bytes::new(), None) {
                    Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                    _ => Kind::Marker,
                }
            }
            Open::Direct => return Err(unsupported()),
        };
        Ok(Box::new(Handle::new(shared, key, kind)))
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        let (Shared { client, folders, .. }, key) = (&*self.0, self.0.key(path)?);
        if key.is_root() || folders.lock().contains(&key) {
            return Ok(0);
        }
        match client.size(&key) {
            Err(error) if error.kind() == ErrorKind::NotFound && client.has_any(&key)? => Ok(0),
            found => found,
        }
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let (files, folders) = self.0.list(dir)?;
        Ok(BTreeSet::from_iter(files.into_keys().chain(folders)).into_iter().collect())
    }

    fn sizes(&self, dir: &Path) -> io::Result<BTreeMap<String, u64>> {
        Ok(self.0.list(dir)?.0)
    }

    fn is_bucket(&self) -> bool {
        true
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        Ok(path.to_owned())
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.0.folders.lock().insert(self.0.key(dir)?);
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let (shared, key) = (&*self.0, self.0.key(to)?);
        let bytes = shared.drafts.lock().remove(&shared.key(from)?).ok_or_else(unsupported)?;
        shared.prepare_change(&key)?;
        let seen = shared.versions.lock().get(&key).cloned();
        let version = shared.client.put_if(&key, bytes, seen.as_ref())?;
        shared.versions.lock().insert(key, version);
        Ok(())
    }

    /// The store makes a copy, and no byte of it comes here. It replaces any file at `link`.
    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        let (from, to) = (self.0.key(original)?, self.0.key(link)?);
        self.0.prepare_change(&to)?;
        let size = self.0.listed.lock().get(&from).copied().unwrap_or(0);
        self.0.client.copy(&from, &to, size)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let key = self.0.key(path)?;
        self.0.prepare_change(&key)?;
        self.0.versions.lock().remove(&key);
        self.0.client.delete(&[key])
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        let (shared, dir) = (&*self.0, self.0.key(dir)?);
        assert!(!dir.is_root(), "a whole bucket is never emptied");
        let all =
            Vec::from_iter(shared.client.list(&dir, true)?.0.into_iter().map(|it| it.location));
        for keys in all.chunks(client::DELETED_AT_ONCE) {
            keys.iter().try_for_each(|key| shared.prepare_change(key))?;
            shared.client.delete(keys)?;
        }
        shared.versions.lock().retain(|key, _| !key.prefix_matches(&dir));
        shared.folders.lock().retain(|key| !key.prefix_matches(&dir));
        Ok(())
    }

    fn sync_dir(&self, _dir: &Path) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self, _dir: &Path) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn nonce(&self) -> u64 {
        rand::random()
    }
}

impl std::fmt::Debug for Bucket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.root.fmt(f)
    }
}

fn unsupported() -> io::Error {
    io::Error::new(ErrorKind::Unsupported, "a file in a bucket cannot be changed")
}

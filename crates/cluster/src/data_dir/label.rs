//! `node.json`, the folder's label: its format, its cluster, its member and the hash secret.

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use abreast_replication::{Config, FormatLevel, Name};
use abreast_vfs::Vfs;
use abreast_view::HashSecret;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::json::{checksum_of, read_unless_damaged, write_json};
use super::seen::SeenFile;
use super::{DataDir, OWNER, SEEN, format};
use crate::Error;

/// A folder's format is the highest format level that its node has known the cluster to have. It keeps out an earlier
/// release, which would take newer files for damaged.
const FORMATS: RangeInclusive<u32> = format::since(7);

/// Every later format must keep these fields, or this version would take its folder for damaged.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub(super) format: u32,
    pub(super) cluster: u64,
    pub(super) name: Name,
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
pub(super) struct Label {
    #[serde(flatten)]
    pub(super) owner: Owner,
    /// A copy of the coordinator's, from which an operator restores it if that is lost.
    pub(super) hash_secret: HashSecret,
    /// The secret's own checksum. Earlier versions check the owner's, so it cannot cover this.
    fingerprint: u64,
}

impl Label {
    /// None if the file is missing or damaged, and an error if it has another format.
    pub(super) fn read(vfs: &Arc<dyn Vfs>, path: &Path) -> Result<Option<Self>, Error> {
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

impl DataDir {
    /// Brings a running node's label up to `level`. It writes through `vfs`, as [`Self::set_seen`] does.
    pub(crate) fn raise_label(&self, vfs: &Arc<dyn Vfs>, level: FormatLevel) -> io::Result<()> {
        let path = self.dir.join(OWNER);
        let found = Label::read(vfs, &path).map_err(io::Error::other)?;
        let Some(label) = found.filter(|it| it.owner.format < level.0) else { return Ok(()) };
        let owner = Owner::new(level.0, label.owner.cluster, label.owner.name);
        write_json(vfs, &path, &Label { owner, ..label })
    }

    /// Refuses another member's folder, and brings the label up to date. If the label is lost and
    /// nothing shows that the data is this member's, the data is set aside.
    pub(super) fn check_label(
        &self,
        &Config { cluster, level, .. }: &Config,
        name: Name,
        hash_secret: HashSecret,
    ) -> Result<(), Error> {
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
        Ok(())
    }
}

//! `coordinator.json`: the node's copy of the coordinator's value, from which a lost one is rebuilt.
//! The rest of that value, the hash secret, is in the folder's label.

use std::io;
use std::path::Path;
use std::sync::Arc;

use abreast_replication::{Config, FormatLevel, Name, Seen};
use abreast_vfs::Vfs;
use abreast_view::HashSecret;
use serde::{Deserialize, Serialize};

use super::json::{checksum_of, read_json, write_json};
use super::label::Label;
use super::seen::SeenFile;
use super::{CONFIG_COPY, DataDir, OWNER};
use crate::{Error, Url};

#[derive(Serialize, Deserialize)]
struct ConfigFile {
    /// Untyped, so that the checksum holds when a later release adds fields to [`Config`].
    config: serde_json::Value,
    checksum: u64,
    /// See [`Url::cluster_name`]. It only guards against a typo, and the checksum leaves it out.
    cluster_name: Option<String>,
}

/// What a data folder knows of its cluster.
pub(crate) struct Remains {
    pub(crate) cluster: u64,
    pub(crate) name: Name,
    pub(crate) level: FormatLevel,
    pub(crate) hash_secret: HashSecret,
    pub(crate) seen: Seen,
    pub(crate) config: Option<Config>,
    /// What the coordinator called the cluster when that copy was made.
    pub(crate) cluster_name: Option<String>,
}

impl Remains {
    /// It takes no lock and changes nothing. Each file is replaced atomically.
    pub(crate) fn read(vfs: &Arc<dyn Vfs>, dir: &Path) -> Result<Self, Error> {
        let label = Label::read(vfs, &dir.join(OWNER))?;
        let Label { owner, hash_secret, .. } = label.ok_or_else(|| Error::NoLabel(dir.into()))?;
        let (cluster, name) = (owner.cluster, owner.name);
        // The folders of 0.2 are from before the first level.
        let level = FormatLevel(owner.format).max(FormatLevel::default());
        let seen = SeenFile::read(vfs, dir, cluster).map(|file| file.seen).unwrap_or_default();
        let (config, cluster_name) = read_copy(vfs, dir, cluster).unzip();
        Ok(Self {
            cluster,
            name,
            level,
            hash_secret,
            seen,
            config,
            cluster_name: cluster_name.flatten(),
        })
    }
}

impl DataDir {
    /// None if the file is missing, unreadable, damaged or another cluster's.
    pub(crate) fn config_copy(&self, cluster: u64) -> Option<Config> {
        read_copy(&self.vfs, &self.dir, cluster).map(|(config, _)| config)
    }

    /// Saves a new `copy` of the value, if there is one, and then what the node has `seen`. So a folder
    /// never knows of a later value than the one whose members `recover` would take from it.
    ///
    /// It writes through `vfs`, since the folder's own waits for room on a full disk.
    pub(crate) fn remember(
        &self,
        vfs: &Arc<dyn Vfs>,
        cluster: u64,
        copy: Option<(&Config, &Url)>,
        seen: Seen,
    ) -> io::Result<()> {
        copy.map_or(Ok(()), |(config, url)| self.set_config_copy(vfs, config, url))?;
        self.set_seen(vfs, cluster, seen)
    }

    fn set_config_copy(&self, vfs: &Arc<dyn Vfs>, config: &Config, url: &Url) -> io::Result<()> {
        let config = serde_json::to_value(config)?;
        let file = ConfigFile {
            checksum: checksum_of(&config),
            config,
            cluster_name: Some(url.cluster_name()),
        };
        write_json(vfs, &self.dir.join(CONFIG_COPY), &file)
    }
}

fn read_copy(vfs: &Arc<dyn Vfs>, dir: &Path, cluster: u64) -> Option<(Config, Option<String>)> {
    let file = read_json::<ConfigFile>(vfs, &dir.join(CONFIG_COPY)).ok()??;
    let config = (file.checksum == checksum_of(&file.config)).then_some(file.config)?;
    let config: Config = serde_json::from_value(config).ok()?;
    (config.cluster == cluster).then_some((config, file.cluster_name))
}

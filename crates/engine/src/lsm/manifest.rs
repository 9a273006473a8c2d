//! The manifest: one small file that names the runs of a checkpoint, and is replaced atomically.
//!
//! It has, in order:
//!
//! - `abrlsm-6`, and a checksum of the rest.
//! - In postcard: the checkpoint's position, the hash secret's fingerprint, the size of an extent, the
//!   dictionaries with two symbol tables each, and each partition's runs, newest first. A run has its
//!   random id, its size, its dictionary, the place and checksum of its index, and its extents. One that
//!   came in a copy has no extents, and is the file `ID.run`.
//! - Each dictionary's words, end to end, after their total length.
//! - In postcard, each dictionary's two lists of templates.
//!
//! Two older forms are read too. `abrlsm-5` lacks only the templates, and `abrlsm-4`, from 0.2, has no
//! words either.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use abreast_log::varint;
use abreast_vfs::Vfs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::PARTITIONS;
use super::dictionary::{Dictionary, Symbols, Templates};
use super::partition::Partition;
use super::pool::{Extent, ranges_of};
use super::run::{Descriptor, Run};
use super::table::Table;
use super::words::Vocabulary;
use crate::{Error, Result};

pub(super) const FILE: &str = "manifest";
/// The file starts with this, and then the checksum of the rest. The number is the format's version.
const MAGIC: &[u8; 8] = b"abrlsm-6";
/// Earlier versions end sooner: 5 has no templates, and 4, which is of format 7, no vocabularies.
const OLD_MAGICS: [&[u8; 8]; 2] = [b"abrlsm-5", b"abrlsm-4"];

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) metadata: Option<Vec<u8>>,
    pub(super) extent_bytes: u64,
    /// Those that the runs use, and the newest.
    pub(super) dictionaries: Vec<Symbols>,
    /// The id of the one for new runs.
    pub(super) newest_dictionary: Option<u64>,
    /// Each partition's runs, newest first.
    pub(super) partitions: [Vec<Entry>; PARTITIONS],
    /// Each dictionary's words. They follow all the rest, each list after its length.
    #[serde(skip)]
    pub(super) vocabularies: Vec<Vec<u8>>,
    /// Each dictionary's templates, which follow those.
    #[serde(skip)]
    pub(super) templates: Vec<Templates>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) about: Descriptor,
    /// Where the run lies in the pool. With none, it has a file of its own.
    pub(super) extents: Vec<Range<Extent>>,
}

impl Manifest {
    pub(super) fn new(
        metadata: Option<Vec<u8>>,
        extent_bytes: u64,
        newest: Option<&Arc<Dictionary>>,
        partitions: &[Arc<Partition>],
    ) -> Self {
        let runs = partitions.iter().flat_map(|partition| &partition.runs);
        let used = runs.filter_map(|run| run.dictionary.as_ref()).chain(newest);
        let dictionaries: BTreeMap<_, _> = used.map(|it| (it.id, it)).collect();
        let entry = |run: &Arc<Run>| Entry {
            about: run.about,
            extents: ranges_of(run.file.extents()).collect(),
        };
        Self {
            metadata,
            extent_bytes,
            dictionaries: dictionaries.values().map(|it| it.symbols()).collect(),
            vocabularies: dictionaries.values().map(|it| it.words()).collect(),
            templates: dictionaries.values().map(|it| it.templates()).collect(),
            newest_dictionary: newest.map(|it| it.id),
            partitions: std::array::from_fn(|at| partitions[at].runs.iter().map(entry).collect()),
        }
    }

    pub(super) fn load(vfs: &(dyn Vfs + 'static), dir: &Path) -> Result<Self> {
        if !vfs.exists(&dir.join(FILE))? {
            return Err(Error::corrupt("its manifest is missing"));
        }
        let bytes = vfs.read_uncached(&dir.join(FILE))?;
        let rest =
            OLD_MAGICS.into_iter().chain([MAGIC]).find_map(|magic| bytes.strip_prefix(magic));
        let (_, body) = (rest.and_then(<[u8]>::split_first_chunk))
            .filter(|(checksum, body)| u64::from_le_bytes(**checksum) == xxh3_64(body))
            .ok_or_else(|| Error::corrupt("its manifest fails its checksum"))?;
        let (manifest, mut rest) =
            postcard::take_from_bytes::<Self>(body).map_err(Error::corrupt)?;
        let lists = std::iter::from_fn(|| varint::take_bytes(&mut rest));
        let vocabularies = lists.take(manifest.dictionaries.len()).map(<[u8]>::to_vec).collect();
        let templates = match rest {
            [] => Vec::new(),
            _ => postcard::from_bytes(rest).map_err(Error::corrupt)?,
        };
        Ok(Self { vocabularies, templates, ..manifest })
    }

    pub(super) fn open_dictionaries(&self) -> Vec<Arc<Dictionary>> {
        let open = |(at, symbols): (usize, &Symbols)| {
            let words = self.vocabularies.get(at).map_or(&[][..], Vec::as_slice);
            let tables = std::array::from_fn(|part| {
                let templates = self.templates.get(at).map_or(&[][..], |both| &both[part]);
                Arc::new(Table::new(&symbols[part], templates))
            });
            Dictionary::new(tables, Vocabulary::from_bytes(words).into())
        };
        self.dictionaries.iter().enumerate().map(open).collect()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut body = postcard::to_stdvec(self).expect("it is plain data");
        self.vocabularies.iter().for_each(|words| varint::put_bytes(&mut body, words));
        postcard::to_io(&self.templates, &mut body).expect("it is plain data");
        [MAGIC, &xxh3_64(&body).to_le_bytes(), &body[..]].concat()
    }

    /// The runs that it names must be synced already. Returns the file's size.
    pub(super) fn save(&self, vfs: &(dyn Vfs + 'static), dir: &Path) -> Result<u64> {
        let bytes = self.encode();
        vfs.write_atomically(&dir.join(FILE), &bytes)?;
        Ok(bytes.len() as u64)
    }
}

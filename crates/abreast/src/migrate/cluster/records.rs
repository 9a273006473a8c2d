//! What the cluster records for an import, besides its marks: its hold, others' writes, and its notes.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use anyhow::bail;
use redis::{Cmd, FromRedisValue, ToRedisArgs};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Primary;
use super::block::Block;
use super::lane::Destination;
use crate::migrate::survey::KeyVisitor;

/// How long the cluster keeps expired keys for an importer that has fallen silent.
pub(crate) const HOLD: Duration = Duration::from_secs(10 * 60);
/// A list is kept in notes of about this size.
const PAGE_BYTES: usize = 256 << 10;
/// The note with the names of the libraries that the import has loaded, which have no spaces.
const LIBRARIES: &str = "libraries";

/// A set of keys, by the hashes of their databases and names.
#[derive(Default)]
pub(crate) struct KeySet(HashSet<u64>);

impl KeySet {
    pub(crate) fn insert(&mut self, database: u8, name: &[u8]) {
        self.0.insert(xxh3_64_with_seed(name, database.into()));
    }

    pub(crate) fn contains(&self, database: u8, name: &[u8]) -> bool {
        self.0.contains(&xxh3_64_with_seed(name, database.into()))
    }

    pub(crate) fn remove(&mut self, database: u8, name: &[u8]) {
        self.0.remove(&xxh3_64_with_seed(name, database.into()));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// A key's database and name.
pub(crate) type KeyName = (u8, Vec<u8>);

/// A key that a client has written.
pub(crate) struct WrittenKey {
    pub(crate) database: u8,
    pub(crate) name: Vec<u8>,
    /// Whether a client also created it.
    pub(crate) is_new: bool,
}

/// See `IMPORT WRITERS`.
type WritersReply = (String, Vec<redis::Value>, u16, u16);

/// Who has written since the import claimed the cluster.
pub(crate) enum Writers {
    /// Only the import, and the cluster had no keys.
    Sole,
    /// Only the import.
    Alone,
    /// Perhaps other imports, and clients to just these keys.
    Listed(Vec<WrittenKey>),
    /// That was given up. It has a bit for each database of the copy that was flushed or swapped.
    Unknown { databases: u16 },
    /// The primary runs release 0.3, which keeps no list and no notes.
    Unrecorded,
}

impl Writers {
    /// All the keys that clients have written, if those are known.
    pub(crate) fn keys(&self) -> Option<&[WrittenKey]> {
        match self {
            Self::Sole | Self::Alone => Some(&[]),
            Self::Listed(keys) => Some(keys),
            Self::Unknown { .. } | Self::Unrecorded => None,
        }
    }

    /// The same as a set.
    pub(crate) fn key_set(&self) -> Option<KeySet> {
        let mut set = KeySet::default();
        self.keys()?.iter().for_each(|key| set.insert(key.database, &key.name));
        Some(set)
    }
}

/// A list of keys in an import's notes.
#[derive(Clone, Copy)]
pub(crate) enum List {
    /// Those that the cluster had before the import, and that its snapshot lacks.
    Own,
    /// Those of them that the source's commands have replaced, one on each page.
    Replaced,
    /// Those of the snapshot that is being loaded.
    Loaded,
}

impl List {
    fn label(self, page: usize) -> String {
        match self {
            Self::Own => format!("own {page}"),
            Self::Replaced => format!("replaced {page}"),
            Self::Loaded => format!("loaded {page}"),
        }
    }
}

fn joined(names: &BTreeSet<Vec<u8>>) -> Vec<u8> {
    Vec::from_iter(names.iter().cloned()).join(&b' ')
}

fn put_key(page: &mut Vec<u8>, database: u8, name: &[u8]) {
    page.push(database);
    page.extend((name.len() as u32).to_le_bytes().iter().chain(name));
}

pub(crate) struct Records<'a> {
    primary: Primary<'a>,
    import: &'a str,
}

impl<'a> Destination<'a> {
    pub(crate) fn records(self) -> Records<'a> {
        Records { primary: self.cluster.primary(), import: self.import }
    }

    /// Adds the command that takes a new hold. The block's mark must not rely on an earlier one.
    pub(crate) fn push_hold(self, block: &mut Block) {
        let ms = HOLD.as_millis().to_string();
        block.push(&["IMPORT", "HOLD", self.import, &ms].map(str::as_bytes));
    }

    /// Adds the command that notes which libraries are the source's.
    pub(crate) fn push_libraries(self, block: &mut Block, names: &BTreeSet<Vec<u8>>) {
        self.push_note(block, LIBRARIES, &joined(names));
    }

    /// Adds the command that gives [`List::Replaced`] the page with this `number`.
    pub(crate) fn push_replaced(self, block: &mut Block, number: usize, key: (u8, &[u8])) {
        let mut page = Vec::new();
        put_key(&mut page, key.0, key.1);
        self.push_note(block, &List::Replaced.label(number), &page);
    }

    fn push_note(self, block: &mut Block, label: &str, note: &[u8]) {
        block.push(&[b"IMPORT", b"SETNOTE", self.import.as_bytes(), label.as_bytes(), note]);
    }
}

impl Records<'_> {
    fn request(&self, subcommand: &str, rest: impl ToRedisArgs) -> Cmd {
        redis::cmd("IMPORT").arg((subcommand, self.import, rest)).clone()
    }

    /// A primary that lacks the subcommand gives the default.
    fn ask<T: FromRedisValue + Default>(
        &mut self,
        subcommand: &str,
        rest: impl ToRedisArgs,
    ) -> anyhow::Result<T> {
        let request = self.request(subcommand, rest);
        self.primary.retry(|node| match request.query(node) {
            Err(error) if error.detail().is_some_and(|it| it.starts_with("unknown subcommand")) => {
                Ok(T::default())
            }
            answer => Ok(answer?),
        })
    }

    /// Has the hold lapse after `time`. Says whether it was in force. If it is broken, that is None.
    pub(crate) fn renew_hold(&mut self, time: Duration) -> anyhow::Result<Option<bool>> {
        let request = self.request("RENEW", time.as_millis() as u64);
        self.primary.retry(|node| match request.query(node) {
            Err(error) if error.code() == Some("EXPIRED") => Ok(None),
            answer => Ok(Some(answer?)),
        })
    }

    /// Only the databases whose bits are in `used` count.
    pub(crate) fn writers(&mut self, used: u16) -> anyhow::Result<Writers> {
        let (word, keys, full, flushed): WritersReply = self.ask("WRITERS", None::<u8>)?;
        let keys = keys.into_iter().map(|key| {
            let (database, name, is_new) = redis::from_owned_redis_value(key)?;
            anyhow::Ok(WrittenKey { database, name, is_new })
        });
        Ok(match word.as_str() {
            "sole" => Writers::Sole,
            "alone" => Writers::Alone,
            "listed" | "shared" if (full | flushed) & used == 0 => {
                Writers::Listed(keys.collect::<Result<_, _>>()?)
            }
            "listed" | "shared" | "unknown" => Writers::Unknown { databases: flushed & used },
            "" => Writers::Unrecorded,
            _ => bail!("IMPORT WRITERS was answered with {word:?}"),
        })
    }

    /// Whether another import may have written keys, which [`Writers::Listed`] lacks.
    pub(crate) fn is_shared(&mut self) -> anyhow::Result<bool> {
        let (word, ..): WritersReply = self.ask("WRITERS", None::<u8>)?;
        Ok(word == "shared")
    }

    /// An absent note is empty.
    pub(crate) fn note(&mut self, label: &str) -> anyhow::Result<Vec<u8>> {
        self.ask("NOTE", label)
    }

    pub(crate) fn set_note(&mut self, label: &str, note: &[u8]) -> anyhow::Result<()> {
        self.ask("SETNOTE", (label, note))
    }

    pub(crate) fn set_libraries(&mut self, names: &BTreeSet<Vec<u8>>) -> anyhow::Result<()> {
        self.set_note(LIBRARIES, &joined(names))
    }

    pub(crate) fn libraries(&mut self) -> anyhow::Result<BTreeSet<Vec<u8>>> {
        let note = self.note(LIBRARIES)?;
        Ok(note.split(|byte| *byte == b' ').filter(|it| !it.is_empty()).map(Vec::from).collect())
    }

    /// Saves the keys that `fill` adds as a list, which must be empty so far.
    pub(crate) fn save_list(
        &mut self,
        list: List,
        fill: impl FnOnce(&mut KeyVisitor<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut page, mut number) = (Vec::new(), 0);
        fill(&mut |database, name| {
            put_key(&mut page, database, name);
            if page.len() >= PAGE_BYTES {
                self.set_note(&list.label(number), &std::mem::take(&mut page))?;
                number += 1;
            }
            Ok(())
        })?;
        self.set_note(&list.label(number), &page)
    }

    /// Shows `visit` the keys of a list, a page at a time.
    pub(crate) fn read_list(
        &mut self,
        list: List,
        mut visit: impl FnMut(Vec<KeyName>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let take_key = |rest: &mut &[u8]| {
            let database = *rest.split_off_first()?;
            let len = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            Some((database, rest.split_off(..len as usize)?.to_vec()))
        };
        let mut number = 0;
        while let mut rest @ [_, ..] = &self.note(&list.label(number))?[..] {
            visit(std::iter::from_fn(|| take_key(&mut rest)).collect())?;
            number += 1;
        }
        Ok(())
    }

    /// The last page goes first, so that an interruption leaves no gap.
    pub(crate) fn delete_list(&mut self, list: List) -> anyhow::Result<()> {
        let mut pages = 0;
        while !self.note(&list.label(pages))?.is_empty() {
            pages += 1;
        }
        (0..pages).rev().try_for_each(|number| self.set_note(&list.label(number), &[]))
    }
}

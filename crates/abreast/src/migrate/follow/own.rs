//! Keeps the source's commands away from the cluster's own keys and libraries.

use std::collections::{BTreeSet, HashMap, HashSet};

use abreast_commands::{Args, Command, Context, keyword, placed_keys};
use abreast_rdb::payload::Payload;
use anyhow::{Context as _, bail, ensure};

use super::translate::is_any;
use crate::migrate::cluster::Primary;
use crate::migrate::cluster::block::Block;
use crate::migrate::cluster::lane::Destination;
use crate::migrate::cluster::records::{KeyName, KeySet, List, Writers, WrittenKey};
use crate::migrate::report::{command_in, key_in};
use crate::migrate::survey::{libraries_in, library_names};

const MAX_PATTERNS: usize = 1 << 16;

pub(crate) struct Own<'a> {
    to: Destination<'a>,
    primary: Primary<'a>,
    /// Whether the source may overwrite what it names.
    is_replaced: bool,
    /// Those that the cluster had before the import, and still has.
    keys: KeySet,
    /// How many others the source has replaced.
    replaced: usize,
    /// Those that clients had created when this run began. The cluster itself keeps commands from naming them.
    new_keys: HashSet<KeyName>,
    /// Whether each recent pattern of `SORT` matches any of all those keys.
    patterns: HashMap<KeyName, bool>,
    /// The names of the libraries that came from the source, as of the last command.
    copied: BTreeSet<Vec<u8>>,
    /// Those too whose deletion may not be saved yet.
    ever_copied: BTreeSet<Vec<u8>>,
}

impl<'a> Own<'a> {
    /// Reads the import's notes.
    pub(crate) fn read(to: Destination<'a>, is_replaced: bool) -> anyhow::Result<Self> {
        let (mut keys, mut replaced, mut records) = (KeySet::default(), 0, to.records());
        records.read_list(List::Own, |page| {
            page.iter().for_each(|(database, name)| keys.insert(*database, name));
            Ok(())
        })?;
        records.read_list(List::Replaced, |page| {
            page.iter().for_each(|(database, name)| keys.remove(*database, name));
            replaced += 1;
            Ok(())
        })?;
        let (copied, (new_keys, patterns)) = (records.libraries()?, Default::default());
        Ok(Self {
            to,
            primary: to.cluster.primary(),
            is_replaced,
            keys,
            replaced,
            new_keys,
            patterns,
            ever_copied: copied.clone(),
            copied,
        })
    }

    /// Fails unless clients are known to have written only keys of their own.
    pub(crate) fn admit(&mut self, writers: &Writers) -> anyhow::Result<()> {
        let Some(written) = writers.keys() else {
            bail!("others have written to the cluster, and may have changed the copy")
        };
        for &WrittenKey { database, ref name, is_new } in written {
            if !self.keys.contains(database, name) {
                let key = key_in(database.into(), name);
                ensure!(is_new, "a client has written {key}, which may be a part of the copy");
                self.new_keys.insert((database, name.clone()));
            }
        }
        Ok(())
    }

    /// Fails if a command names one of the cluster's own keys, unless those are replaced. The source had no
    /// such key before, so it is then deleted first, in `block`, which is in `database`. Returns why the
    /// command may have another result even so.
    pub(super) fn make_way(
        &mut self,
        (database, block): (u8, &mut Block),
        words: &[&[u8]],
    ) -> anyhow::Result<Option<&'static str>> {
        if self.keys.is_empty() && self.new_keys.is_empty() {
            return Ok(None);
        }
        let mut may_differ = false;
        if is_any(words[0], &["SORT"]) {
            for option in words.windows(2).filter(|pair| is_any(pair[0], &["BY", "GET"])) {
                may_differ |= self.matches_own_key(database, option[1])?;
            }
        }
        for (place, name) in named_keys(database, words) {
            if !self.keys.contains(place, name) {
                continue;
            }
            // One that has expired may still be there for an import's block.
            let mut has_gone =
                || self.primary.existing(vec![(place, name.to_vec())]).map(|it| it.is_empty());
            ensure!(
                self.is_replaced || has_gone()?,
                "the import has stopped before the source's {}, since {} is one of the cluster's own keys. \
                To let the source overwrite those, run it again with --replace",
                command_in(database.into(), words),
                key_in(place.into(), name)
            );
            block.push(&[b"SELECT", place.to_string().as_bytes()]);
            block.push(&[b"IMPORT", b"UNLIST", name]);
            block.push(&[b"DEL", name]);
            block.push(&[b"SELECT", database.to_string().as_bytes()]);
            self.to.push_replaced(block, self.replaced, (place, name));
            self.keys.remove(place, name);
            self.replaced += 1;
        }
        Ok(may_differ.then_some("it may have read what the cluster's clients wrote"))
    }

    /// Whether a pattern of `SORT` can lead to one of the cluster's own keys.
    fn matches_own_key(&mut self, database: u8, pattern: &[u8]) -> anyhow::Result<bool> {
        let Some(star) = memchr::memchr(b'*', pattern) else { return Ok(false) };
        if let Some(matches) = self.patterns.get(&(database, pattern.to_vec())) {
            return Ok(*matches);
        }
        let (prefix, rest) = (&pattern[..star], &pattern[star + 1..]);
        let arrow = rest.windows(3).position(|bytes| bytes.starts_with(b"->"));
        let suffix = &rest[..arrow.unwrap_or(rest.len())];
        let is_match = |(place, name): &KeyName| {
            *place == database && name.strip_prefix(prefix).is_some_and(|it| it.ends_with(suffix))
        };
        let mut matches = self.new_keys.iter().any(is_match);
        self.to.records().read_list(List::Own, |page| {
            matches |= page.iter().any(|key| is_match(key) && self.keys.contains(key.0, &key.1));
            Ok(())
        })?;
        if self.patterns.len() == MAX_PATTERNS {
            self.patterns.clear();
        }
        self.patterns.insert((database, pattern.to_vec()), matches);
        Ok(matches)
    }

    /// Adds the note of the source's libraries to `block`. A flush keeps them, and deletes that.
    pub(super) fn note_libraries(&self, block: &mut Block) {
        self.to.push_libraries(block, &self.copied);
    }

    /// Adds what a `FUNCTION` command does to the source's libraries to `block`. Returns why not, if that
    /// would change one of the cluster's own.
    pub(super) fn change_libraries(
        &mut self,
        words: &[&[u8]],
        block: &mut Block,
    ) -> anyhow::Result<Option<&'static str>> {
        let (mut added, deleted) = match (&keyword(words[1])[..], &words[2..]) {
            (b"load", [.., source]) => (vec![source.to_vec()], BTreeSet::new()),
            (b"delete", [name]) => (Vec::new(), [name.to_vec()].into()),
            (b"flush", _) => (Vec::new(), self.copied.clone()),
            (b"restore", [payload, policy @ ..]) => {
                let payload = Payload::new(payload).context("the source sent damaged libraries")?;
                let flushes = policy.iter().any(|word| is_any(word, &["FLUSH"]));
                (
                    libraries_in(payload)?,
                    if flushes { self.copied.clone() } else { BTreeSet::new() },
                )
            }
            _ => return Ok(None),
        };
        if !self.is_replaced {
            let mut own = self.primary.libraries()?;
            own.retain(|it| library_names(std::slice::from_ref(it)).is_disjoint(&self.ever_copied));
            added.retain(|source| !own.contains(source));
            if !library_names(&own).is_disjoint(&(&deleted | &library_names(&added))) {
                return Ok(Some("it would change one of the cluster's own libraries"));
            }
        }
        // Libraries that are replaced together may exchange the names of their functions.
        let names = library_names(&added);
        let replaced = if names.len() > 1 { &names & &self.copied } else { BTreeSet::new() };
        deleted.union(&replaced).for_each(|name| block.push(&[b"FUNCTION", b"DELETE", name]));
        added.iter().for_each(|source| block.push(&[b"FUNCTION", b"LOAD", b"REPLACE", source]));
        self.copied = &(&self.copied - &deleted) | &names;
        self.ever_copied.extend(names);
        self.note_libraries(block);
        Ok(None)
    }
}

/// The database and the name of each key that a command names, if it runs in `database`.
pub(super) fn named_keys<'w>(database: u8, words: &'w [&'w [u8]]) -> Vec<(u8, &'w [u8])> {
    let keys = |command| placed_keys(command, database, &Args::new(words, &Context::PUBLIC));
    Command::of(words.iter().copied()).map(keys).unwrap_or_default()
}

//! What the cluster records for an import, besides its marks: its hold, its claim, and its notes.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use abreast_commands::{Database, MAX_NAMED_LOSSES, SHARED_LIBRARY};
use abreast_script::Sha;
use anyhow::bail;
use redis::{Cmd, FromRedisValue, ToRedisArgs};
use xxhash_rust::xxh3::xxh3_128;

use super::Primary;
use super::block::Block;
use super::lane::Destination;
use crate::migrate::pipeline;
use crate::migrate::report::{key_in, quoted};
use crate::migrate::survey::KEYS_A_QUESTION;

/// How long the cluster keeps expired keys for an importer that has fallen silent.
pub(crate) const HOLD: Duration = Duration::from_secs(10 * 60);

/// A set of keys, by the hashes of their names in each database.
#[derive(Default)]
pub(crate) struct KeySet([HashSet<u128>; Database::COUNT]);

impl KeySet {
    pub(crate) fn insert(&mut self, database: u8, name: &[u8]) {
        self.0[usize::from(database)].insert(xxh3_128(name));
    }

    pub(crate) fn contains(&self, database: u8, name: &[u8]) -> bool {
        self.0[usize::from(database)].contains(&xxh3_128(name))
    }
}

/// A key's database and name.
pub(crate) type KeyName = (u8, Vec<u8>);

/// What the cluster knows of an import's copy.
pub(crate) struct Standing {
    /// The names of the libraries that it has loaded, and that are still the same.
    pub(crate) libraries: Vec<Vec<u8>>,
    /// None if it is not known which keys are the import's.
    pub(crate) claim: Option<Claim>,
}

pub(crate) struct Claim {
    /// Whether the cluster had no keys, and nobody else has written one.
    pub(crate) is_sole: bool,
    /// A bit for each database that the import has written.
    pub(crate) databases: u16,
    /// Names those that somebody else has flushed or swapped.
    pub(crate) flushed: Vec<String>,
    /// Names the first keys and libraries of the copy that somebody else has written or deleted.
    pub(crate) changed: Vec<String>,
}

impl Standing {
    /// Fails unless the copy is known to be as the import left it.
    pub(crate) fn ensure_untouched(&self) -> anyhow::Result<()> {
        match self.claim.as_ref().map(|it| (it.flushed.first(), it.changed.first())) {
            None => bail!("others have written to the cluster, and may have changed the copy"),
            Some((Some(database), _)) => bail!("a client has flushed or swapped {database}"),
            Some((_, Some(thing))) => {
                bail!("a client has written {thing}, which is a part of the copy")
            }
            Some((None, None)) => Ok(()),
        }
    }
}

/// See `IMPORT STATUS`.
type StatusReply = (Vec<(Vec<u8>, Vec<u8>)>, Option<(bool, u16, u16, Vec<(u64, Vec<u8>)>)>);

/// Whose a key is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// It is absent, or has expired.
    Nobody,
    Import,
    Others,
    /// It may have been the import's, and somebody else may have written it since.
    Doubtful,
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
}

impl Records<'_> {
    fn request(&self, subcommand: &str, rest: impl ToRedisArgs) -> Cmd {
        redis::cmd("IMPORT").arg((subcommand, self.import, rest)).clone()
    }

    fn ask<T: FromRedisValue>(
        &mut self,
        subcommand: &str,
        rest: impl ToRedisArgs,
    ) -> anyhow::Result<T> {
        let request = self.request(subcommand, rest);
        self.primary.retry(|node| Ok(request.query(node)?))
    }

    /// Has the hold lapse after `time`. Says whether it was in force. If it is broken, that is None.
    pub(crate) fn renew_hold(&mut self, time: Duration) -> anyhow::Result<Option<bool>> {
        let request = self.request("RENEW", time.as_millis() as u64);
        self.primary.retry(|node| match request.query(node) {
            Err(error) if error.code() == Some("EXPIRED") => Ok(None),
            answer => Ok(Some(answer?)),
        })
    }

    pub(crate) fn standing(&mut self) -> anyhow::Result<Standing> {
        let (loaded, claim): StatusReply = self.ask("STATUS", None::<u8>)?;
        let sources = if loaded.is_empty() { Vec::new() } else { self.primary.libraries()? };
        let present = HashSet::<_>::from_iter(sources.iter().map(|it| Sha::of(it).0.to_vec()));
        let (mut same, gone): (BTreeMap<_, _>, BTreeMap<_, _>) =
            loaded.into_iter().partition(|(_, digest)| {
                present.contains(digest.strip_suffix(SHARED_LIBRARY).unwrap_or(digest))
            });
        same.retain(|_, digest| !digest.ends_with(SHARED_LIBRARY));
        let claim = claim.map(|(is_sole, databases, flushed, keys)| {
            let flushed = Database::all().filter(|database| flushed & database.bit() != 0);
            let more =
                (keys.len() == MAX_NAMED_LOSSES).then(|| "perhaps more keys than those".into());
            let keys = keys.iter().map(|(database, name)| key_in(*database, name)).chain(more);
            let libraries = gone.keys().map(|name| format!("the library {}", quoted(name)));
            Claim {
                is_sole,
                databases,
                flushed: flushed.map(|it| format!("database {}", it.number())).collect(),
                changed: keys.chain(libraries).collect(),
            }
        });
        Ok(Standing { libraries: same.into_keys().collect(), claim })
    }

    /// Whose each of `keys` is.
    pub(crate) fn owners(&mut self, keys: &[KeyName]) -> anyhow::Result<Vec<Owner>> {
        let mut words = Vec::<String>::new();
        for keys in keys.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(KEYS_A_QUESTION)) {
            let mut requests = redis::pipe();
            requests.cmd("SELECT").arg(keys[0].0).ignore();
            keys.iter().for_each(|(_, name)| _ = requests.add_command(self.request("OWNER", name)));
            words.append(&mut self.primary.retry(|node| Ok(pipeline::query(&requests, node)?))?);
        }
        Ok(Vec::from_iter(words.iter().map(|word| match word.as_str() {
            "none" => Owner::Nobody,
            "import" => Owner::Import,
            "others" => Owner::Others,
            _ => Owner::Doubtful,
        })))
    }

    /// An absent note is empty.
    pub(crate) fn note(&mut self, label: &str) -> anyhow::Result<Vec<u8>> {
        self.ask("NOTE", label)
    }

    pub(crate) fn set_note(&mut self, label: &str, note: &[u8]) -> anyhow::Result<()> {
        self.ask("SETNOTE", (label, note))
    }
}

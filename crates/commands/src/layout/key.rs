//! Keys: the handle that handlers get, and how a client's name for a key becomes a stored key.
//!
//! | the name | its stored key in database 0 | in database n |
//! | --- | --- | --- |
//! | up to 256 bytes | the name | `0xfe`, the tag, n, the name |
//! | longer, or like a stored key of another form | `0xff`, its BLAKE3 digest | `0xfe`, the tag, n, `0xff`, its digest |
//!
//! **Aliases.** Everything below the commands handles an object together with its key, and may store
//! the key again with each member. With a key of 64 KiB, adding 20,000 small members would cost every
//! node more than a gigabyte. So a long key is stored under its digest, and only its header has its name.
//!
//! **Databases.** Database 0 was there first, and its names are any bytes, so no fixed prefix is free.
//! The [tag](HashSecret::database_tag) is eight bytes that depend on the cluster's secret.

use std::borrow::Cow;

use abreast_view::{HEADER, HashSecret, HashedKey, Interrupted, View, is_reserved};
use smallvec::SmallVec;

use crate::context::{Context, Database};

/// A longer key gets an alias. So this bounds what a key adds to the cost of each of its members.
const LONGEST_PLAIN_KEY: usize = 256;
/// The first byte of an alias, and that of a database's prefix. UTF-8 uses neither.
const ALIAS_MARKER: u8 = 0xff;
const DATABASE_MARKER: u8 = 0xfe;

/// A key of a request, ready for use: its name, its stored form and its hash. Handlers get these from
/// [`Args::key`](crate::Args::key), and pass them on without looking inside.
#[derive(Clone, Debug)]
pub struct Key<'a> {
    name: &'a [u8],
    /// None if it is stored under its name, as most are. Handles are moved often, so this is boxed.
    renamed: Option<Box<Renamed>>,
    hash: u64,
}

/// A stored key that is not the client's name for it.
#[derive(Clone, Debug)]
struct Renamed {
    stored: SmallVec<[u8; 64]>,
    has_alias: bool,
}

impl<'a> Key<'a> {
    /// The key of this name in the context's database.
    #[inline]
    pub fn new(name: &'a [u8], context: &Context) -> Self {
        Self::with_hash(name, context, None)
    }

    /// The same. `known_hash` is what an earlier handle for the name had, in the same database.
    #[inline(always)]
    pub(crate) fn with_hash(name: &'a [u8], context: &Context, known_hash: Option<u64>) -> Self {
        let mut key = Self { name, renamed: renamed(name, context), hash: 0 };
        key.hash = known_hash.unwrap_or_else(|| context.secret.hash_key(key.stored()));
        key
    }

    #[inline]
    fn stored(&self) -> &[u8] {
        self.renamed.as_ref().map_or(self.name, |renamed| &renamed.stored)
    }

    /// What the client calls it.
    #[inline]
    pub fn name(&self) -> &'a [u8] {
        self.name
    }

    /// What a view calls it.
    #[inline]
    pub fn hashed(&self) -> HashedKey<'_> {
        HashedKey::with_known_hash(self.stored(), self.hash)
    }

    /// Whether its header ends with its name.
    #[inline]
    pub(super) fn has_alias(&self) -> bool {
        self.renamed.as_ref().is_some_and(|renamed| renamed.has_alias)
    }
}

impl PartialEq for Key<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.stored() == other.stored()
    }
}

/// The bytes under which the store knows a key. Two names, or two databases, never share them.
#[inline]
pub fn stored_key<'a>(name: &'a [u8], context: &Context) -> Cow<'a, [u8]> {
    renamed(name, context).map_or(name.into(), |renamed| renamed.stored.into_vec().into())
}

#[inline(always)]
fn renamed(name: &[u8], context: &Context) -> Option<Box<Renamed>> {
    let has_marker = matches!(name.first(), Some(&(ALIAS_MARKER | DATABASE_MARKER)));
    if context.database == Database::ZERO && name.len() <= LONGEST_PLAIN_KEY && !has_marker {
        return None;
    }
    renamed_if_need_be(name, context)
}

#[inline(never)]
fn renamed_if_need_be(name: &[u8], context: &Context) -> Option<Box<Renamed>> {
    let has_alias = name.len() > LONGEST_PLAIN_KEY
        || is_alias(name)
        || is_reserved(name)
        || split_database(name, &context.secret).is_some();
    let mut stored = SmallVec::new();
    if context.database != Database::ZERO {
        stored.push(DATABASE_MARKER);
        stored.extend_from_slice(&context.secret.database_tag());
        stored.push(context.database.number());
    } else if !has_alias {
        return None;
    }
    if has_alias {
        stored.push(ALIAS_MARKER);
        stored.extend_from_slice(blake3::hash(name).as_bytes());
    } else {
        stored.extend_from_slice(name);
    }
    Some(Box::new(Renamed { stored, has_alias }))
}

fn is_alias(key: &[u8]) -> bool {
    key.len() == 1 + blake3::OUT_LEN && key[0] == ALIAS_MARKER
}

/// The number in a database's prefix and what follows it, if `key` has such a prefix.
fn split_database<'a>(key: &'a [u8], secret: &HashSecret) -> Option<(u8, &'a [u8])> {
    let rest = key.strip_prefix(&[DATABASE_MARKER])?.strip_prefix(&secret.database_tag())?;
    rest.split_first().map(|(number, local)| (*number, local))
}

/// What clients call a key that [`View::keys`] has just returned, if it is in `database`.
pub fn key_name(
    view: &mut dyn View,
    database: Database,
    mut stored: Vec<u8>,
) -> Result<Option<Vec<u8>>, Interrupted> {
    let (number, local) = split_database(&stored, view.hash_secret()).unwrap_or((0, &stored));
    if number != database.number() {
        return Ok(None);
    }
    if !is_alias(local) {
        stored.drain(..stored.len() - local.len());
        return Ok(Some(stored));
    }
    let (key, mut name) = (HashedKey::new(view.hash_secret(), &stored), None);
    view.read(key, HEADER, &mut |header| name = Some(split_name(header).1.to_vec()))?;
    assert!(name.is_some(), "a key that was listed has a header");
    Ok(name)
}

/// The header of a key that has an alias ends with its name, and then with this.
pub(super) fn name_suffix(name: &[u8]) -> [u8; 4] {
    (name.len() as u32).to_le_bytes()
}

/// Splits such a header into the plain header and the name.
pub(super) fn split_name(header: &[u8]) -> (&[u8], &[u8]) {
    let (rest, len) = header.split_last_chunk().expect("an alias's header ends with its name");
    rest.split_at(rest.len() - u32::from_le_bytes(*len) as usize)
}

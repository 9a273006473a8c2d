//! Whose each key is, while any import has a [claim](super::claims).
//!
//! A key belongs to whoever wrote it last. Each database has a *usual owner*, which is the first to write to
//! it while it is empty, and only the other owners' keys are listed. A key that goes from an import to
//! anybody else is also listed as that import's *loss*. Every write keeps all this true in its own record,
//! unless it has had that done [ahead](super::ahead).

use std::collections::HashMap;
use std::sync::Arc;

use abreast_view::{
    ByName, Claim, Claims, Database, HEADER, HashedKey, Interrupted, Owner, Space, View,
};

use super::holds::ImportHolds;
use super::{IMPORT_LANES, LOAD_LANES, import_lane, table_of};
use crate::command::{Command, clipped};
use crate::layout::Key;
use crate::request::Args;

/// A field is a claim's owner and a stored key. Its value is a [`Loss`], and the start of the key's name.
pub(super) const LOSSES: [u8; 3] = table_of(IMPORT_LANES + 1);
const DIGEST_BYTES: usize = 16;
const KEPT_NAME_BYTES: usize = 512;
/// Once a transaction has written so much, it changes the lists only where it must.
const LARGE_WRITE_BYTES: usize = 64 << 10;

/// The keys that are not their database's usual owner's. A [field](exception_field)'s value is the owner.
/// That of an absent key means nothing. Each lane's keys have a table, so that lanes share no lock.
const fn exceptions(lane: u8) -> [u8; 3] {
    table_of(IMPORT_LANES + 1 + lane)
}

fn exceptions_for(view: &dyn View, key: HashedKey<'_>) -> [u8; 3] {
    exceptions(import_lane(Space::of(view.hash_secret(), key.bytes()).1))
}

/// It is short, since it counts towards the size of its write. It is not empty, since that field is a header.
fn exception_field(key: HashedKey<'_>) -> Vec<u8> {
    match key.bytes() {
        short if short.len() <= DIGEST_BYTES => [b"k", short].concat(),
        long => [b"d", &blake3::hash(long).as_bytes()[..DIGEST_BYTES]].concat(),
    }
}

/// How an import has lost a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Loss {
    Changed,
    /// Somebody met it after its deadline, which the source may yet put off.
    Expired,
}

/// What one command has done to one key.
#[derive(Clone, Copy, Default)]
pub(crate) struct Change {
    /// 1 if it is new, and -1 if it has gone.
    pub(crate) keys: i64,
    /// Whether it was deleted for its deadline.
    pub(crate) has_expired: bool,
}

/// The same, with whether there was such a key before, and is one afterwards.
#[derive(Clone, Copy)]
pub(super) struct Passage {
    pub(super) existed: bool,
    pub(super) exists: bool,
    pub(super) has_expired: bool,
}

/// How the names of keys that are stored under aliases start, by their hashes.
#[derive(Default)]
pub(crate) struct LongNames(HashMap<u64, Vec<u8>>);

impl LongNames {
    pub(crate) fn add(&mut self, key: &Key<'_>) {
        if key.has_alias() {
            self.0.insert(key.hashed().hash(), clipped(key.name(), KEPT_NAME_BYTES).to_vec());
        }
    }
}

pub(super) fn claims(view: &mut dyn View) -> Result<Option<Arc<Claims>>, Interrupted> {
    Ok(view.catalog()?.claims.clone())
}

/// The claim of the import whose block this is.
pub(super) fn own_claim(view: &mut dyn View) -> Result<Option<Claim>, Interrupted> {
    let Some(block) = view.import_block() else { return Ok(None) };
    Ok(view.catalog()?.claims.as_ref().and_then(|claims| claims.of(block.import)))
}

/// Saves `claims`. If there is none, it forgets the keys' owners.
pub(super) fn save(view: &mut dyn View, claims: Claims) -> Result<(), Interrupted> {
    let claims = Some(claims).filter(|it| !it.all.is_empty());
    if view.catalog()?.claims.as_deref() == claims.as_ref() {
        return Ok(());
    }
    if claims.is_none() {
        clear_lists(view)?;
    }
    let mut catalog = view.catalog()?.clone();
    catalog.claims = claims.map(Arc::new);
    view.set_catalog(catalog)
}

pub(super) fn clear_lists(view: &mut dyn View) -> Result<(), Interrupted> {
    view.declare_name(&LOSSES)?;
    view.clear_members(&LOSSES);
    clear_exceptions(view)
}

pub(super) fn clear_exceptions(view: &mut dyn View) -> Result<(), Interrupted> {
    for table in LOAD_LANES.map(exceptions) {
        view.declare_name(&table)?;
        view.clear_members(&table);
    }
    Ok(())
}

fn listed_owner(view: &mut dyn View, key: HashedKey<'_>) -> Result<Option<Owner>, Interrupted> {
    if !view.catalog()?.claims.as_ref().is_some_and(|claims| claims.has_exceptions) {
        return Ok(None);
    }
    let (table, mut stored) = (exceptions_for(view, key), Vec::new());
    view.declare_name(&table)?;
    view.get(&table, &exception_field(key), &mut stored)?;
    Ok(stored.try_into().ok().map(|bytes| Owner(u64::from_le_bytes(bytes))))
}

pub(super) fn database_of(
    view: &mut dyn View,
    key: &[u8],
) -> Result<Option<Database>, Interrupted> {
    let (space, _) = Space::of(view.hash_secret(), key);
    Ok(view.catalog()?.database_of(space))
}

/// The owner of a key that exists.
pub(super) fn owner_of(view: &mut dyn View, key: HashedKey<'_>) -> Result<Owner, Interrupted> {
    let usual = claims(view)?.zip(database_of(view, key.bytes())?);
    let usual = usual.and_then(|(claims, database)| claims.usual_owner(database));
    Ok(listed_owner(view, key)?.or(usual).unwrap_or(Owner::CLIENTS))
}

pub(super) fn loss_field(claim: Claim, key: &[u8]) -> Vec<u8> {
    [&claim.owner.0.to_be_bytes(), key].concat()
}

/// How the claim has lost this key, if it has.
pub(super) fn loss(
    view: &mut dyn View,
    claim: Claim,
    key: HashedKey<'_>,
) -> Result<Option<Loss>, Interrupted> {
    let mut stored = Vec::new();
    if claim.has_losses {
        view.declare_name(&LOSSES)?;
        view.get(&LOSSES, &loss_field(claim, key.bytes()), &mut stored)?;
    }
    Ok(stored
        .first()
        .map(|it| if *it == Loss::Expired as u8 { Loss::Expired } else { Loss::Changed }))
}

/// Lets `edit` note a write in the claims. It is also given the writer. A client's write while no hold is in
/// force ends them all instead, so that imports that have stopped cost nothing.
pub(super) fn note(
    view: &mut dyn View,
    edit: impl FnOnce(&mut dyn View, &mut Claims, Owner) -> Result<(), Interrupted>,
) -> Result<(), Interrupted> {
    let (Some(claims), now_ms) = (claims(view)?, view.now_ms()) else { return Ok(()) };
    let mut claims = Arc::unwrap_or_clone(claims);
    match own_claim(view)? {
        Some(claim) => edit(view, &mut claims, claim.owner)?,
        None if ImportHolds::at(view, now_ms)? == ImportHolds::InForce => {
            edit(view, &mut claims, Owner::CLIENTS)?
        }
        None => claims.all.clear(),
    }
    save(view, claims)
}

/// Whether a command's [changes](note_changes) have to be noted.
pub(crate) fn is_noted(
    command: &Command,
    view: &mut dyn View,
    args: &Args,
) -> Result<bool, Interrupted> {
    let (claim, database) = (own_claim(view)?, args.context().database);
    let Some(claims) = &view.catalog()?.claims else { return Ok(false) };
    let owns_all = |it: Claim| it.is_sole && claims.usual_owner(database) == Some(it.owner);
    // These two reach other databases.
    Ok(!claim.is_some_and(owns_all) || matches!(command.name, "move" | "copy"))
}

/// Notes what a command has just done to these keys.
pub(crate) fn note_changes<'k>(
    view: &mut dyn View,
    long_names: &LongNames,
    mut changes: impl Iterator<Item = (HashedKey<'k>, Change)>,
) -> Result<(), Interrupted> {
    note(view, |view, claims, writer| {
        changes.try_for_each(|(key, change)| {
            let local = Space::of(view.hash_secret(), key.bytes()).1;
            let name = long_names.0.get(&key.hash()).map_or(local, Vec::as_slice);
            let exists = view.read(key, HEADER, &mut |_| {})?;
            let existed = i64::from(exists) > change.keys;
            let passage = Passage { existed, exists, has_expired: change.has_expired };
            note_passage(view, (claims, writer), (key, name), passage)
        })
    })
}

pub(super) fn note_passage(
    view: &mut dyn View,
    (claims, writer): (&mut Claims, Owner),
    (key, name): (HashedKey<'_>, &[u8]),
    Passage { existed, exists, has_expired }: Passage,
) -> Result<(), Interrupted> {
    let Some(database) = database_of(view, key.bytes())? else { return Ok(()) };
    let usual = *claims.usual_owners[usize::from(database.number())].get_or_insert(writer);
    let wanted = (exists && writer != usual).then_some(writer);
    let is_large = view.written_bytes() > LARGE_WRITE_BYTES;
    let listed =
        if existed || wanted.is_none() || is_large { listed_owner(view, key)? } else { None };
    if wanted != listed && (exists || !is_large) {
        let table = exceptions_for(view, key);
        view.declare_name(&table)?;
        match wanted {
            Some(owner) => view.put(&table, &exception_field(key), &owner.0.to_le_bytes()),
            None => view.delete(&table, &exception_field(key)),
        }
        claims.has_exceptions = true;
    }
    for claim in &mut claims.all {
        if claim.owner == writer {
            claim.databases |= database.bit();
            claim.can_swap_back = false;
            continue;
        }
        claim.is_sole &= has_expired && !exists;
        if existed && claim.owner == listed.unwrap_or(usual) {
            let loss = if has_expired { Loss::Expired } else { Loss::Changed };
            let value = [&[loss as u8], name].concat();
            view.declare_name(&LOSSES)?;
            view.put(&LOSSES, &loss_field(*claim, key.bytes()), &value);
            claim.has_losses = true;
        }
    }
    Ok(())
}

/// Notes that the databases with these [bits](Database::bit) have just been emptied.
pub(crate) fn note_flush(view: &mut dyn View, flushed: u16) -> Result<(), Interrupted> {
    note(view, |_, claims, writer| {
        for database in Database::all().filter(|it| flushed & it.bit() != 0) {
            claims.usual_owners[usize::from(database.number())] = None;
        }
        for claim in &mut claims.all {
            claim.swapped &= !flushed;
            if claim.owner == writer {
                claim.databases &= !flushed;
            } else if claim.databases & flushed != 0 {
                claim.flushed |= claim.databases & flushed;
                claim.is_sole = false;
            }
        }
        Ok(())
    })
}

/// Notes that two databases have just been swapped.
pub(crate) fn note_swap(view: &mut dyn View, [a, b]: [Database; 2]) -> Result<(), Interrupted> {
    note(view, |_, claims, writer| {
        claims.usual_owners.swap(a.number().into(), b.number().into());
        let both = a.bit() | b.bit();
        for claim in claims.all.iter_mut().filter(|claim| claim.databases & both != 0) {
            if claim.owner != writer {
                claim.flushed |= claim.databases & both;
                let is_back = claim.can_swap_back && claim.swapped == both;
                claim.can_swap_back = claim.swapped == 0;
                claim.swapped = if is_back { 0 } else { claim.swapped | both };
                claim.databases |= both;
                claim.is_sole = false;
            } else if claim.databases & both != both {
                claim.databases ^= both;
            }
        }
        Ok(())
    })
}

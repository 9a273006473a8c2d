//! Lists keys' [`owners`] ahead of a write whose own record has no room for that.
//!
//! The write may never come, or others may come first, so each step has to be safe by itself:
//!
//! | the key | what is done ahead | why that is safe |
//! | --- | --- | --- |
//! | is absent | It is listed as the writer's. | The entry of an absent key means nothing. |
//! | exists, and a client will write it | It is listed as the clients', and as lost. | An import can only doubt more. |
//! | is in a follower's way | It is deleted. | The import has leave to, and the source has named it. |

use abreast_view::{HEADER, HashedKey, ImportBlock, Interrupted, Space, View};

use super::guard;
use super::owners::{self, Passage};
use crate::context::Context;
use crate::failure::Failure;
use crate::layout::{Key, key_name};

/// Takes all that a rehearsal has listed out of its writes.
pub fn unlist_owners(rehearsal: &mut dyn View) -> Result<(), Interrupted> {
    owners::clear_lists(rehearsal)
}

/// Gets ready for a write of these stored keys, by the import of this `block` or else by a client.
pub fn list_owners_ahead(
    view: &mut dyn View,
    block: Option<ImportBlock>,
    keys: &[Vec<u8>],
) -> Result<(), Interrupted> {
    view.hold_deadlines();
    if let Some(block) = block {
        view.set_import_block(block);
    }
    let is_import = owners::own_claim(view)?.is_some();
    let mut passages = Vec::new();
    for stored in keys {
        let key = HashedKey::new(view.hash_secret(), stored);
        let mut name = name_if_present(view, key)?;
        if let Some(name) = name.take_if(|_| is_import)
            && !is_cleared_away(view, stored, &name)?
        {
            continue;
        }
        passages.push((key, name));
    }
    owners::note(view, |view, claims, writer| {
        passages.into_iter().try_for_each(|(key, name)| {
            let passage = Passage { existed: name.is_some(), exists: true, has_expired: false };
            owners::note_passage(view, (claims, writer), (key, &name.unwrap_or_default()), passage)
        })
    })
}

fn name_if_present(
    view: &mut dyn View,
    key: HashedKey<'_>,
) -> Result<Option<Vec<u8>>, Interrupted> {
    let (space, _) = Space::of(view.hash_secret(), key.bytes());
    match view.read(key, HEADER, &mut |_| {})? {
        true => key_name(view, space, key.bytes().to_vec()),
        false => Ok(None),
    }
}

/// Deletes a key if a followed command that names it would, and says whether it has gone.
fn is_cleared_away(view: &mut dyn View, stored: &[u8], name: &[u8]) -> Result<bool, Interrupted> {
    let Some(database) = owners::database_of(view, stored)? else { return Ok(false) };
    let context = Context { secret: *view.hash_secret(), ..Context::PUBLIC };
    let key = Key::new(name, &context.select(view, database)?);
    // Only the command itself can tell whether a loss matters.
    if let Some((block, claim)) = guard::guarded_block(view)?
        && owners::loss(view, claim, key.hashed())?.is_none()
        && let Err(Failure::Interrupted(why)) = guard::make_way(view, (block, claim), &key, false)
    {
        return Err(why);
    }
    Ok(!view.read(key.hashed(), HEADER, &mut |_| {})?)
}

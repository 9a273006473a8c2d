//! An import's *claim* has the cluster keep track of [whose the keys are](super::owners).
//!
//! It lasts until the import deletes its hold, or until a client writes while no hold is in force. An import
//! may flush the cluster only as the *sole writer*: it claimed an empty one, and nobody else has written since.

use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow;
use std::sync::Arc;

use abreast_resp::Reply;
use abreast_view::{
    Abort, ByName, Claim, Claims, Database, Direction, Interrupted, Owner, Space, View,
};

use super::holds::MAX_HOLDS;
use super::owners::{self, LOSSES, Loss};
use super::{import_hash, libraries};
use crate::failure::{Outcome, SYNTAX};
use crate::handlers::answer;
use crate::layout::Head;
use crate::request::Args;

/// The most keys that `IMPORT STATUS` names.
pub const MAX_NAMED_LOSSES: usize = 1000;

fn named_claim(view: &mut dyn View, args: &Args) -> Outcome<Option<Claim>> {
    let import = import_hash(args)?;
    Ok(owners::claims(view)?.and_then(|claims| claims.of(import)))
}

/// `IMPORT CLAIM name [AGAIN]` answers whether there are no keys. With `AGAIN`, the import may still
/// delete what it wrote under its last claim.
pub(crate) fn claim(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let earlier = match &args[3..] {
        [] => None,
        [word] if word.eq_ignore_ascii_case(b"again") => named_claim(view, args)?,
        _ => return Err(SYNTAX),
    };
    let import = import_hash(args)?;
    let mut claims = match owners::claims(view)? {
        Some(claims) if !claims.all.is_empty() => Arc::unwrap_or_clone(claims),
        // A primary of release 0.3 drops the claims, and leaves their lists.
        _ => owners::clear_lists(view).map(|()| Claims::default())?,
    };
    let (totals, catalog) = (view.space_totals()?, view.catalog()?);
    for (database, owner) in Database::all().zip(&mut claims.usual_owners) {
        owner.take_if(|_| !totals.contains_key(&catalog.space(database)));
    }
    let is_empty = claims.usual_owners.iter().all(Option::is_none);
    if is_empty && std::mem::take(&mut claims.has_exceptions) {
        owners::clear_exceptions(view)?;
    }
    if earlier.is_none() {
        libraries::forget_all(view, import)?;
    }
    claims.all.retain(|claim| claim.import != import);
    claims.all.drain(..claims.all.len().saturating_sub(MAX_HOLDS));
    claims.last_serial += 1;
    let in_use: u16 =
        Database::all().filter(|it| claims.usual_owner(*it).is_some()).map(Database::bit).sum();
    claims.all.push(Claim {
        import,
        owner: Owner::new(claims.last_serial, earlier.map(|it| it.owner)),
        databases: earlier.map_or(0, |it| it.databases & in_use),
        flushed: 0,
        swapped: earlier.map_or(0, |it| it.swapped),
        can_swap_back: false,
        is_sole: is_empty,
        has_losses: false,
    });
    owners::save(view, claims)?;
    answer(reply, is_empty)
}

/// Ends an import's claim, if it has one. What it wrote is then the cluster's own.
pub(super) fn release(view: &mut dyn View, args: &Args) -> Outcome {
    let import = import_hash(args)?;
    let mut claims = owners::claims(view)?.map(Arc::unwrap_or_clone).unwrap_or_default();
    claims.all.retain(|claim| claim.import != import);
    libraries::forget_all(view, import)?;
    Ok(owners::save(view, claims)?)
}

/// `IMPORT GUARD name` ends its block unless the import is the sole writer.
pub(crate) fn guard(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    if !named_claim(view, args)?.is_some_and(|claim| claim.is_sole) {
        return Err(Interrupted::Aborted(Abort::NotSoleWriter).into());
    }
    reply.ok();
    Ok(())
}

/// `IMPORT STATUS name` answers with the name and the [entry](libraries) of each library of the copy, and with
/// its claim or else a null. That has whether it is the sole writer, the bits of its databases, those of the
/// flushed ones, and the database and name of the first keys that others have changed.
pub(crate) fn status(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let loaded = libraries::all(view, import_hash(args)?)?;
    reply.array(2);
    reply.array(loaded.len());
    for pair in loaded {
        reply.array(2);
        pair.iter().for_each(|word| reply.bulk(word));
    }
    let Some(claim) = named_claim(view, args)? else {
        reply.null();
        return Ok(());
    };
    let changed = changed_keys(view, claim)?;
    reply.array(4);
    reply.integer(claim.is_sole.into());
    reply.integer(claim.databases.into());
    reply.integer(claim.flushed.into());
    reply.array(changed.len());
    for (database, name) in changed {
        reply.array(2);
        reply.integer(database.number().into());
        reply.bulk(name);
    }
    Ok(())
}

fn changed_keys(view: &mut dyn View, claim: Claim) -> Outcome<Vec<(Database, Vec<u8>)>> {
    let (catalog, secret, mut changed) = (view.catalog()?.clone(), *view.hash_secret(), Vec::new());
    let [first, end] = [claim.owner.0, claim.owner.0 + 1].map(u64::to_be_bytes);
    view.declare_name(&LOSSES)?;
    let range = (Included(&first[..]), Excluded(&end[..]));
    view.scan(&LOSSES, range, Direction::Forward, &mut |field, value| {
        if value[0] == Loss::Changed as u8 {
            let database = catalog.database_of(Space::of(&secret, &field[first.len()..]).0);
            changed.extend(database.zip(Some(value[1..].to_vec())));
        }
        match changed.len() {
            MAX_NAMED_LOSSES => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        }
    })?;
    Ok(changed)
}

/// `IMPORT OWNER name key` answers with `none` if the key is absent or has expired, `import` if it is the
/// import's, `taken` if it was, `others` if it was not, and `unknown` if the import has no claim.
pub(crate) fn owner(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    // To ask must not delete a key that an import may yet renew.
    view.hold_deadlines();
    let (claim, key) = (named_claim(view, args)?, args.key(3));
    let head = Head::load(view, key.clone())?;
    let owner = owners::owner_of(view, key.hashed())?;
    let is_swapped = |claim: Claim| claim.swapped & args.context().database.bit() != 0;
    reply.bulk(match claim {
        _ if !super::guard::is_live(view, &head) => "none",
        None => "unknown",
        Some(claim) if owner.first_serial() == claim.owner.first_serial() => {
            if is_swapped(claim) {
                "taken"
            } else {
                "import"
            }
        }
        Some(claim) if owners::loss(view, claim, key.hashed())? == Some(Loss::Changed) => "taken",
        Some(_) => "others",
    });
    Ok(())
}

//! Commands on whole databases. The [catalog](abreast_view::Catalog) says where their keys are.

use abreast_resp::{Reply, parse_integer};
use abreast_view::{Annotation, Claim, Database, Space, View};

use super::import::owners;
use super::wipe::delete_all_keys;
use crate::args::keyword;
use crate::context::NO_SUCH_DATABASE;
use crate::failure::{Outcome, SYNTAX, error};
use crate::request::Args;

pub(crate) fn dbsize(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let totals = view.space_totals()?;
    reply.integer(totals.get(&args.context().space).map_or(0, |totals| totals.keys));
    Ok(())
}

pub(crate) fn swapdb(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let number = |word| parse_integer(word).filter(|number| i32::try_from(*number).is_ok());
    let first = number(args[1]).ok_or(error("ERR invalid first DB index"))?;
    let second = number(args[2]).ok_or(error("ERR invalid second DB index"))?;
    let pair = Database::new(first).zip(Database::new(second)).ok_or(error(NO_SUCH_DATABASE))?;
    if first != second {
        let mut catalog = view.catalog()?.clone();
        let pair: [Database; 2] = pair.into();
        pair.into_iter().for_each(|database| view.annotate(Annotation::Replaced(database)));
        catalog.swap(pair);
        view.set_catalog(catalog)?;
        owners::note_swap(view, pair)?;
    }
    reply.ok();
    Ok(())
}

pub(crate) fn flushall(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_flush_mode(args)?;
    Database::all().for_each(|database| view.annotate(Annotation::Replaced(database)));
    delete_all_keys(view, args.context())?;
    owners::note_flush(view, u16::MAX)?;
    reply.ok();
    Ok(())
}

pub(crate) fn flushdb(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_flush_mode(args)?;
    empty_database(view, args)?;
    owners::note_flush(view, args.context().database.bit())?;
    reply.ok();
    Ok(())
}

/// If other databases have keys, this one moves to an empty space. The primary then deletes the keys
/// of the old one in the background.
fn empty_database(view: &mut dyn View, args: &Args) -> Outcome {
    let (mut catalog, database) = (view.catalog()?.clone(), args.context().database);
    let space = catalog.space(database);
    view.annotate(Annotation::Replaced(database));
    if let Some(spare) = view.spare_space(database)? {
        catalog.assign(database, spare);
        return Ok(view.set_catalog(catalog)?);
    }
    // Deleting everything takes the imports' marks too, which ends them.
    let is_of_copy = |it: &Claim| it.databases & database.bit() != 0;
    let may_wipe = args.context().full_disk.is_some()
        || catalog.claims.as_ref().is_none_or(|claims| claims.all.iter().all(is_of_copy));
    if may_wipe && space == Space::ZERO && !catalog.has_prefixed_keys {
        return delete_all_keys(view, args.context());
    }
    let totals = view.space_totals()?;
    let mut owners = totals.keys().filter_map(|space| catalog.database_of(*space));
    // Deleting everything would drop from the record what has emptied another database.
    if may_wipe && owners.all(|owner| owner == database) && !view.has_written_outside(space) {
        return delete_all_keys(view, args.context());
    }
    if totals.contains_key(&space) {
        catalog.assign(database, catalog.spare_space(database, |it| totals.contains_key(&it)));
        view.set_catalog(catalog)?;
    }
    Ok(())
}

fn check_flush_mode(args: &Args) -> Outcome {
    match &args[..] {
        [_] => Ok(()),
        [_, mode] if matches!(&keyword(mode)[..], b"sync" | b"async") => Ok(()),
        _ => Err(SYNTAX),
    }
}

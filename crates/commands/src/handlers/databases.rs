//! Commands on whole databases. The [catalog](abreast_view::Catalog) says where their keys are.

use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_resp::{Reply, parse_integer};
use abreast_view::{ByName, Database, Direction, SYSTEM_TABLES, Space, View};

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
        catalog.swap(pair.into());
        view.set_catalog(catalog)?;
    }
    reply.ok();
    Ok(())
}

pub(crate) fn flushall(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_flush_mode(args)?;
    delete_all_keys(view)?;
    reply.ok();
    Ok(())
}

/// If other databases have keys, this one moves to an empty space. The primary then deletes the keys
/// of the old one in the background.
pub(crate) fn flushdb(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_flush_mode(args)?;
    reply.ok();
    let (mut catalog, database) = (view.catalog()?.clone(), args.context().database);
    let space = catalog.space(database);
    if space == Space::ZERO && !catalog.has_prefixed_keys {
        return delete_all_keys(view);
    }
    let totals = view.space_totals()?;
    let mut owners = totals.keys().filter_map(|space| catalog.database_of(*space));
    if owners.all(|owner| owner == database) {
        return delete_all_keys(view);
    }
    if totals.contains_key(&space) {
        let spare = (Database::COUNT as u32..).map(Space);
        let is_free = |it: &Space| !totals.contains_key(it) && catalog.database_of(*it).is_none();
        let free = [database.home()].into_iter().chain(spare).find(is_free);
        catalog.assign(database, free.expect("there are more spaces than have keys"));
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

/// Deletes everything but the system tables.
fn delete_all_keys(view: &mut dyn View) -> Outcome {
    let (mut kept, mut charge) = (Vec::new(), Charge::default());
    for table in SYSTEM_TABLES {
        view.declare_name(table)?;
        view.scan(table, (Unbounded, Unbounded), Direction::Forward, &mut |field, value| {
            if charge.add(field.len() + value.len()).is_err() {
                return ControlFlow::Break(());
            }
            kept.push((table, field.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
    }
    view.clear_all();
    kept.iter().for_each(|(table, field, value)| view.put(table, field, value));
    Ok(())
}

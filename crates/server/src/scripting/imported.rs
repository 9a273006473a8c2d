//! How an import's `FUNCTION` commands differ. A followed source's reach only the libraries that came from it.

use abreast_budget::Charge;
use abreast_commands::{
    SHARED_LIBRARY, forget_imported_libraries, is_imported_library, note_imported_library,
};
use abreast_store::Versioned;

use super::Outcome;
use super::libraries::{self, Library};

/// Whether the view is running a followed source's commands.
pub(super) fn is_followed(view: &dyn Versioned) -> bool {
    view.import_block().is_some_and(|block| block.follows)
}

fn may_replace(view: &mut dyn Versioned, library: &Library) -> Outcome<bool> {
    let replaces = view.import_block().is_some_and(|block| block.replaces);
    Ok(replaces || is_imported_library(view, &library.name, &library.sha.0)?)
}

const NOT_ITS_OWN: &str = "ERR it would change one of the cluster's own libraries";

/// Notes that these libraries have been loaded, if this is an import's block.
pub(super) fn note_loaded(view: &mut dyn Versioned, new: &[Library]) -> Outcome {
    Ok(new.iter().try_for_each(|it| note_imported_library(view, &it.name, Some(&it.sha.0)))?)
}

/// Adds a followed source's libraries. If it `flushes`, its others go.
pub(super) fn add<'s>(
    view: &mut dyn Versioned,
    libraries: impl IntoIterator<Item = (Library, &'s [u8])>,
    flushes: bool,
) -> Outcome {
    let (mut old, mut new, mut sources) = (Vec::new(), Vec::<Library>::new(), Vec::new());
    let mut shared = Vec::new();
    for (library, source) in libraries {
        match libraries::named(view, &library.name)? {
            Some(found) if may_replace(view, &found)? => old.push(found),
            Some(found) if found.sha == library.sha => {
                shared.push(library);
                continue;
            }
            Some(_) => return Err(NOT_ITS_OWN.into()),
            None => {}
        }
        new.push(library);
        sources.push(source);
    }
    let mut charge = Charge::default();
    for found in if flushes { libraries::all(view, &mut charge)? } else { Vec::new() } {
        let is_replaced = new.iter().any(|library| library.name == found.name);
        if !is_replaced && is_imported_library(view, &found.name, &found.sha.0)? {
            old.push(found);
        }
    }
    libraries::replace(view, &old, (&new, &sources), "")?;
    if flushes {
        forget_imported_libraries(view)?;
    }
    for Library { name, sha, .. } in shared {
        note_imported_library(view, &name, Some(&[&sha.0, SHARED_LIBRARY].concat()))?;
    }
    note_loaded(view, &new)
}

/// Deletes a library that a followed source has deleted.
pub(super) fn delete(view: &mut dyn Versioned, name: &[u8]) -> Outcome {
    if let Some(found) = libraries::named(view, name)? {
        if !may_replace(view, &found)? {
            return Err(NOT_ITS_OWN.into());
        }
        libraries::replace(view, &[found], (&[], &[]), "")?;
    }
    let is_possible = name.len() <= abreast_script::MAX_NAME_BYTES;
    Ok(if is_possible { note_imported_library(view, name, None) } else { Ok(()) }?)
}

//! Which libraries are an import's: those that it has loaded, for as long as they have the same source.
//!
//! A field of the table is the hash of an import's name, and a library's name. Its value is the source's digest,
//! and then [`SHARED_LIBRARY`] if the cluster had that very library already.

use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow;

use abreast_view::{ByName, Direction, IMPORT_LIBRARIES, Interrupted, View};

use super::owners::own_claim;

/// Marks a library that is a part of a copy, but that the import may not change.
pub const SHARED_LIBRARY: &[u8] = b"shared";

fn field(import: u64, name: &[u8]) -> Vec<u8> {
    [&import.to_be_bytes(), name].concat()
}

/// The name and the digest of each library that an import has loaded.
pub(super) fn all(view: &mut dyn View, import: u64) -> Result<Vec<[Vec<u8>; 2]>, Interrupted> {
    let (prefix, mut found) = (field(import, b""), Vec::new());
    view.declare_name(IMPORT_LIBRARIES)?;
    let range = (Included(&prefix[..]), Unbounded);
    view.scan(IMPORT_LIBRARIES, range, Direction::Forward, &mut |field, digest| {
        let Some(name) = field.strip_prefix(&prefix[..]) else { return ControlFlow::Break(()) };
        found.push([name.to_vec(), digest.to_vec()]);
        ControlFlow::Continue(())
    })?;
    Ok(found)
}

pub(super) fn forget_all(view: &mut dyn View, import: u64) -> Result<(), Interrupted> {
    for [name, _] in all(view, import)? {
        view.delete(IMPORT_LIBRARIES, &field(import, &name));
    }
    Ok(())
}

/// Whether the import whose block this is has loaded the library with this name and digest.
pub fn is_imported_library(
    view: &mut dyn View,
    name: &[u8],
    digest: &[u8],
) -> Result<bool, Interrupted> {
    let (Some(claim), mut stored) = (own_claim(view)?, Vec::new()) else { return Ok(false) };
    view.declare_name(IMPORT_LIBRARIES)?;
    Ok(view.get(IMPORT_LIBRARIES, &field(claim.import, name), &mut stored)? && stored == digest)
}

/// If this is an import's block, notes that it has loaded a library or, with no digest, deleted it.
pub fn note_imported_library(
    view: &mut dyn View,
    name: &[u8],
    digest: Option<&[u8]>,
) -> Result<(), Interrupted> {
    let Some(claim) = own_claim(view)? else { return Ok(()) };
    view.declare_name(IMPORT_LIBRARIES)?;
    match digest {
        Some(digest) => view.put(IMPORT_LIBRARIES, &field(claim.import, name), digest),
        None => view.delete(IMPORT_LIBRARIES, &field(claim.import, name)),
    }
    Ok(())
}

/// If this is an import's block, notes that it has deleted all its libraries.
pub fn forget_imported_libraries(view: &mut dyn View) -> Result<(), Interrupted> {
    own_claim(view)?.map_or(Ok(()), |claim| forget_all(view, claim.import))
}

//! *Notes*: the JSON files about a store, which a node acts on and tells its peers of.
//!
//! A changed digit leaves JSON well formed, so a note has a checksum of all its other bytes. That is
//! the first field of its first object, where 0.3 passes over it. A note with no object is `null`.
//! One that 0.3 wrote has no checksum, and gets one when its store is opened.

use std::io;
use std::path::Path;
use std::sync::Arc;

use abreast_vfs::Vfs;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::json::read_bytes;
use crate::Error;

const FIELD: &str = r#""checksum":"#;

/// Replaces the note in one durable step.
pub(super) fn write(vfs: &Arc<dyn Vfs>, path: &Path, value: &impl Serialize) -> io::Result<()> {
    vfs.write_atomically(path, with_checksum(&serde_json::to_string(value)?).as_bytes())
}

/// None if the note is missing or damaged.
pub(super) fn read<T: Serialize + DeserializeOwned>(
    vfs: &Arc<dyn Vfs>,
    path: &Path,
) -> Result<Option<Note<T>>, Error> {
    let note = match read_bytes(vfs, path) {
        Ok(None) => return Ok(None),
        Ok(Some(bytes)) => decode(&bytes),
        Err(Error::Format(_)) => None,
        Err(error) => return Err(error),
    };
    if note.is_none() {
        tracing::warn!(path = %path.display(), "a note about the store is damaged, and is ignored");
    }
    Ok(note)
}

/// What a note says.
pub(super) struct Note<T> {
    pub(super) value: T,
    pub(super) has_checksum: bool,
}

fn with_checksum(json: &str) -> String {
    json.replacen('{', &format!("{{{FIELD}{},", xxh3_64(json.as_bytes())), 1)
}

fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Note<T>> {
    let text = str::from_utf8(bytes).ok()?;
    let value = serde_json::from_str(text).ok()?;
    let Some((before, rest)) = text.split_once(FIELD) else {
        // Damage to the checksum's own name must not pass for a note that never had one.
        let first_name = text.split_once('{').and_then(|(_, it)| it.split_inclusive(':').next());
        let is_old = first_name.is_none_or(|name| {
            serde_json::to_string(&value).is_ok_and(|json| json.contains(name.trim()))
        });
        return is_old.then_some(Note { value, has_checksum: false });
    };
    let json = [before, rest.split_once(',')?.1].concat();
    (with_checksum(&json) == text).then_some(Note { value, has_checksum: true })
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use abreast_log::Position;

    use super::*;
    use crate::digests::{Case, Coverage, Lineage, Verdict};

    fn assert_guarded<T: Debug + Serialize + DeserializeOwned>(value: &T) {
        let old = serde_json::to_string(value).unwrap();
        let (new, shown) = (with_checksum(&old).into_bytes(), Some(format!("{value:?}")));
        let read = |bytes: &[u8]| decode::<T>(bytes).map(|note| format!("{:?}", note.value));
        let read_as_0_3 = serde_json::from_slice::<T>(&new).ok().map(|it| format!("{it:?}"));
        assert_eq!([&read(&new), &read(old.as_bytes()), &read_as_0_3], [&shown; 3]);
        for bit in 0..8 * new.len() {
            let mut flipped = new.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&flipped), None, "bit {bit} of {old}");
            assert_eq!(read(&new[..bit / 8]), None);
        }
    }

    #[test]
    fn no_flipped_bit_is_believed_and_both_releases_read_each_others_notes() {
        let name = "a".parse().unwrap();
        let lineage = Lineage::root(name).copied_to(name, Position(7), None);
        assert_guarded(&Case::default());
        assert_guarded(&Coverage::default());
        assert_guarded(&Some(Verdict::trusting([&lineage])));
        assert_guarded(&None::<Verdict>);
        assert_guarded(&lineage);
    }
}

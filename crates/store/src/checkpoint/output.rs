//! Coalescing: one file for several checkpoints, in which each object has the value that the last
//! gave it.

use std::collections::BTreeMap;

use abreast_engine::{Key, Writer};

use crate::Error;

/// One change to a key. Changes sort as the engine wants them: a clear before the objects.
#[derive(Clone, Copy)]
pub(crate) enum Edit<'a> {
    ClearMembers,
    /// A field and its value, or its deletion.
    Object(&'a [u8], Option<&'a [u8]>),
}

/// A hash, a length and a key, which sort as a [`Key`] does.
type OwnedKey = (u64, usize, Vec<u8>);

/// What several checkpoints did to one key.
#[derive(Default)]
struct Held {
    is_cleared: bool,
    objects: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

/// Takes one shard's changes, a checkpoint after another, each in the engine's order.
pub(crate) struct Output<'a> {
    writer: &'a mut dyn Writer,
    /// Mostly there is only one checkpoint, and then nothing is held.
    held: Option<BTreeMap<OwnedKey, Held>>,
}

impl<'a> Output<'a> {
    pub(crate) fn new(writer: &'a mut dyn Writer, checkpoints: usize) -> Self {
        Self { writer, held: (checkpoints > 1).then(BTreeMap::new) }
    }

    /// Forgets the earlier checkpoints, since the next deletes everything.
    pub(crate) fn wipe(&mut self) {
        self.held.iter_mut().for_each(BTreeMap::clear);
    }

    /// Adds a header that is all that this checkpoint has of its key.
    #[inline]
    pub(crate) fn add_lone(&mut self, key: Key<'_>, value: &[u8]) -> Result<(), Error> {
        match self.held {
            None => Ok(self.writer.put_lone(key, value)?),
            Some(_) => self.add(key, [Edit::Object(&[], Some(value))].into_iter()),
        }
    }

    #[inline]
    pub(crate) fn add<'e>(
        &mut self,
        key: Key<'_>,
        edits: impl Iterator<Item = Edit<'e>>,
    ) -> Result<(), Error> {
        let Some(held) = &mut self.held else { return write(self.writer, key, edits) };
        let held = held.entry((key.hash, key.bytes.len(), key.bytes.to_vec())).or_default();
        for edit in edits {
            match edit {
                Edit::ClearMembers => {
                    held.is_cleared = true;
                    held.objects.retain(|field, _| field.is_empty());
                }
                Edit::Object(field, value) => {
                    held.objects.insert(field.to_vec(), value.map(<[u8]>::to_vec));
                }
            }
        }
        Ok(())
    }

    pub(crate) fn finish(self) -> Result<(), Error> {
        for ((hash, _, bytes), held) in self.held.iter().flatten() {
            let clear = held.is_cleared.then_some(Edit::ClearMembers);
            let objects = held.objects.iter().map(|(f, value)| Edit::Object(f, value.as_deref()));
            write(self.writer, Key { hash: *hash, bytes }, clear.into_iter().chain(objects))?;
        }
        Ok(())
    }
}

#[inline]
fn write<'e>(
    writer: &mut dyn Writer,
    key: Key<'_>,
    mut edits: impl Iterator<Item = Edit<'e>>,
) -> Result<(), Error> {
    Ok(edits.try_for_each(|edit| match edit {
        Edit::ClearMembers => writer.clear_members(key),
        Edit::Object(field, value) => writer.put(key, field, value),
    })?)
}

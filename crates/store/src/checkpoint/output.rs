//! One file for several checkpoints, in which each object has the value that the last gave it.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Error;
use crate::engine::File;

/// Takes one shard's changes, a checkpoint after another, each in the order of their names.
pub(crate) struct Output<'f, 'a> {
    file: &'f mut File<'a>,
    /// What the earlier checkpoints changed. Mostly there are none.
    held: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// Whether the changes that come now are the last checkpoint's.
    is_last: bool,
}

impl<'f, 'a> Output<'f, 'a> {
    pub(crate) fn new(file: &'f mut File<'a>) -> Self {
        Self { file, held: BTreeMap::new(), is_last: false }
    }

    /// Goes on to the next checkpoint, in which everything may have been `wiped`.
    pub(crate) fn begin(&mut self, wiped: bool, is_last: bool) {
        if wiped {
            self.held.clear();
        }
        self.is_last = is_last;
    }

    /// Must come before the checkpoint's objects.
    pub(crate) fn delete_range(&mut self, names: Range<Vec<u8>>) -> Result<(), Error> {
        self.file.delete_range(&names)?;
        let deleted: Vec<_> = self.held.range(names).map(|(name, _)| name.clone()).collect();
        deleted.iter().for_each(|name| drop(self.held.remove(name)));
        Ok(())
    }

    pub(crate) fn add(&mut self, name: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        if !self.is_last {
            self.held.insert(name.to_vec(), value.map(<[u8]>::to_vec));
            return Ok(());
        }
        while let Some(first) = self.held.first_entry().filter(|first| **first.key() <= *name) {
            let (earlier, value) = first.remove_entry();
            if earlier != name {
                self.file.add(&earlier, value.as_deref())?;
            }
        }
        self.file.add(name, value)
    }

    pub(crate) fn finish(self) -> Result<(), Error> {
        self.held.iter().try_for_each(|(name, value)| self.file.add(name, value.as_deref()))
    }
}

//! The system table [`SCRIPTS`], which holds the scripts from `SCRIPT LOAD`. Its numbers are varints.
//!
//! | field | value |
//! | --- | --- |
//! | `s`, a digest | the script |
//! | `q`, a number of 8 bytes | the digest of the script that has that place in the queue |
//! | `n` | the oldest place in use, the next place, and the table's size |
//! | `r`, a digest | the [`Age`] of a script that has been loaded again since it took its place |
//! | `t` | the last such age |
//! | `g` | the *generation*: a number that each flush raises |
//!
//! The queue has no gaps, so moving a script to its end would move all that follow. That is put off
//! until the script is at the front, and about to be dropped.

use abreast_script::{Script, Sha};
use abreast_store::Versioned;
use abreast_view::{ByName, Interrupted, SCRIPTS};

use super::table::{Table, numbers};

const TABLE: Table = Table(SCRIPTS);
/// Beyond this the scripts that have not been loaded for the longest are dropped.
const MAX_TABLE_BYTES: u64 = 8 << 20;
/// What a script counts as, besides its text.
const ENTRY_BYTES: u64 = 256;
const COUNTS: &[u8] = b"n";
const LAST_AGE: &[u8] = b"t";
const GENERATION: &[u8] = b"g";
const WHOLE: &str = "the queue names only scripts in the table";

/// Orders loads: the queue's next place at the time, and a count of the repeated loads.
type Age = [u64; 2];

fn source_field(sha: &[u8]) -> Vec<u8> {
    [b"s", sha].concat()
}

fn age_field(sha: &[u8]) -> Vec<u8> {
    [b"r", sha].concat()
}

fn queue_field(place: u64) -> Vec<u8> {
    [&b"q"[..], &place.to_be_bytes()].concat()
}

pub(super) fn generation(view: &mut dyn Versioned) -> Result<u64, Interrupted> {
    Ok(TABLE
        .peek_until_cleared(view, GENERATION)?
        .map(numbers)
        .map_or(0, |[generation]| generation))
}

pub(super) fn source(view: &mut dyn Versioned, sha: Sha) -> Result<Option<Vec<u8>>, Interrupted> {
    TABLE.peek(view, &source_field(&sha.0))
}

/// Empties the table, and begins a generation later than `cached`. A primary of 0.3.0 may have
/// deleted the count.
pub(super) fn flush(view: &mut dyn Versioned, cached: u64) -> Result<u64, Interrupted> {
    view.declare_name(SCRIPTS)?;
    let next = generation(view)?.max(cached) + 1;
    TABLE.clear(view);
    TABLE.put_numbers(view, GENERATION, &[next]);
    Ok(next)
}

/// The table's scripts in the order of their loads.
pub(super) struct Queue<'a> {
    view: &'a mut dyn Versioned,
    oldest: u64,
    next: u64,
    bytes: u64,
    last_age: Age,
}

impl<'a> Queue<'a> {
    /// A transaction has the table locked from now on.
    pub(super) fn open(view: &'a mut dyn Versioned) -> Result<Self, Interrupted> {
        view.declare_name(SCRIPTS)?;
        let [oldest, next, bytes] = TABLE.get_numbers(view, COUNTS)?.unwrap_or_default();
        let last_age = TABLE.get_numbers(view, LAST_AGE)?.unwrap_or_default();
        Ok(Self { view, oldest, next, bytes, last_age })
    }

    pub(super) fn has(&mut self, sha: Sha) -> Result<bool, Interrupted> {
        Ok(TABLE.get(self.view, &source_field(&sha.0))?.is_some())
    }

    /// Whether that script was the last to be loaded, so that loading it again changes nothing.
    pub(super) fn ends_with(&mut self, sha: Sha) -> Result<bool, Interrupted> {
        Ok(match self.last_age[0] == self.next {
            true => self.renewed_at(&sha.0)? == Some(self.last_age),
            false => self.at(self.next - 1)? == sha.0,
        })
    }

    /// Makes `script` the last to be dropped.
    pub(super) fn load(mut self, script: &Script) -> Result<(), Interrupted> {
        let sha = &script.sha().0;
        if self.has(script.sha())? {
            let age = [self.next, self.last_age[1] + 1];
            TABLE.put_numbers(self.view, &age_field(sha), &age);
            TABLE.put_numbers(self.view, LAST_AGE, &age);
            return Ok(());
        }
        self.bytes += ENTRY_BYTES + script.source().len() as u64;
        while self.bytes > MAX_TABLE_BYTES {
            self.drop_oldest()?;
        }
        TABLE.put(self.view, &source_field(sha), script.source());
        TABLE.put(self.view, &queue_field(self.next), sha);
        TABLE.put_numbers(self.view, COUNTS, &[self.oldest, self.next + 1, self.bytes]);
        Ok(())
    }

    fn at(&mut self, place: u64) -> Result<Vec<u8>, Interrupted> {
        Ok(TABLE.get(self.view, &queue_field(place))?.expect(WHOLE))
    }

    fn renewed_at(&mut self, sha: &[u8]) -> Result<Option<Age>, Interrupted> {
        TABLE.get_numbers(self.view, &age_field(sha))
    }

    fn drop_oldest(&mut self) -> Result<(), Interrupted> {
        let mut sha = self.at(self.oldest)?;
        if self.renewed_at(&sha)?.is_some() {
            self.sort()?;
            sha = self.at(self.oldest)?;
        }
        let source = TABLE.get(self.view, &source_field(&sha))?.expect(WHOLE);
        TABLE.delete(self.view, &source_field(&sha));
        TABLE.delete(self.view, &queue_field(self.oldest));
        self.oldest += 1;
        self.bytes -= ENTRY_BYTES + source.len() as u64;
        Ok(())
    }

    /// Gives each script the place that its last load has earned.
    fn sort(&mut self) -> Result<(), Interrupted> {
        let mut scripts = Vec::new();
        for place in self.oldest..self.next {
            abreast_budget::step()?;
            let sha = self.at(place)?;
            let renewed_at = self.renewed_at(&sha)?;
            if renewed_at.is_some() {
                TABLE.delete(self.view, &age_field(&sha));
            }
            // Release 0.3 leaves the age of a script that it drops.
            scripts.push((renewed_at.max(Some([place, u64::MAX])), sha));
        }
        scripts.sort_unstable();
        for (place, (_, sha)) in (self.oldest..).zip(scripts) {
            TABLE.put(self.view, &queue_field(place), &sha);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::{Epoch, Sequencer};
    use abreast_store::{IoMode, Options, Store};

    use super::*;

    #[test]
    fn an_age_that_release_0_3_has_left_behind_does_not_count() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(64 << 20), |_| {}).unwrap();
        let sequencer = Sequencer::new(store.readable(), Epoch(1));
        let view = &mut store.dry_run(&sequencer, 0, IoMode::Blocking).unwrap();
        let sources = [b"return 1", b"return 2"];
        TABLE.put_numbers(view, &age_field(&Sha::of(sources[1]).0), &[0, 1]);
        for source in sources {
            let script = Script::new(Sha::of(source), source).ok().unwrap();
            Queue::open(view).unwrap().load(&script).unwrap();
        }
        let mut queue = Queue::open(view).unwrap();
        queue.sort().unwrap();
        assert_eq!(queue.at(0).unwrap(), Sha::of(sources[0]).0);
    }
}

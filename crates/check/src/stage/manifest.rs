//! Reads from a store's manifest where its runs lie, as the top of the engine's `manifest.rs` describes it.

use std::ops::Range;

const MAGIC: &[u8] = b"abrlsm-6";
const CHECKSUM_BYTES: usize = 8;
const PARTITIONS: usize = 32;
/// A run's entry has two random 64-bit numbers, so it takes at least this much.
pub(super) const LEAST_ENTRY_BYTES: u64 = 20;

/// The bytes of the pool that each run has, in order. `None` unless all of `manifest` is understood.
pub(super) fn runs_in_pool(manifest: &[u8]) -> Option<Vec<Vec<Range<u64>>>> {
    let mut input = Postcard(manifest.strip_prefix(MAGIC)?.get(CHECKSUM_BYTES..)?);
    let _metadata = input.list(Postcard::bytes)?;
    let extent_bytes = input.number()?;
    let dictionaries = input.list(|input| input.list(symbol).and(input.list(symbol)))?;
    let _newest_dictionary = input.list(Postcard::number)?;
    let mut runs = Vec::new();
    for _ in 0..PARTITIONS {
        runs.extend(input.list(|input| run(input, extent_bytes))?);
    }
    for _ in dictionaries {
        let _words = input.bytes()?;
    }
    let _templates = input.list(|input| input.list(template).and(input.list(template)))?;
    // The others have files of their own.
    runs.retain(|pieces| !pieces.is_empty());
    input.0.is_empty().then_some(runs)
}

fn symbol(input: &mut Postcard) -> Option<()> {
    let (_bytes, _length) = (input.number()?, input.number()?);
    Some(())
}

fn template(input: &mut Postcard) -> Option<()> {
    let (_bytes, _length) = (input.0.split_off(..16)?, input.number()?);
    input.list(|input| input.0.split_off_first()).map(|_tail| ())
}

fn run(input: &mut Postcard, extent_bytes: u64) -> Option<Vec<Range<u64>>> {
    let (_id, _dictionary) = (input.number()?, input.list(Postcard::number)?);
    let (_has_clears, mut size) = (input.number()?, input.number()?);
    let (_index_offset, _index_checksum) = (input.number()?, input.number()?);
    input.list(|input| {
        let (start, end) = (input.number()? * extent_bytes, input.number()? * extent_bytes);
        let length = size.min(end.checked_sub(start)?);
        size -= length;
        Some(start..start + length)
    })
}

/// What is left to read. Numbers are varints, and an option is a list of none or one.
struct Postcard<'a>(&'a [u8]);

impl<'a> Postcard<'a> {
    fn number(&mut self) -> Option<u64> {
        let digits = self.0.split_off(..=self.0.iter().position(|byte| *byte < 0x80)?)?;
        Some(digits.iter().rfold(0, |number, digit| number << 7 | u64::from(digit & 0x7f)))
    }

    fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?;
        self.0.split_off(..length as usize)
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.number()?).map(|_| item(self)).collect()
    }
}

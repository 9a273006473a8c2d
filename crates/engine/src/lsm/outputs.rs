//! The runs that a merge writes, which must take no more room than those that it has read.
//!
//! Mostly there is one, with the newest [dictionary](super::dictionary). But that was trained on the
//! newest writes, and older data of another kind can take several times the room with it. Such data
//! keeps its dictionary. A run has only one, so the merge then writes a run for each.
//!
//! No two outputs have the same object, so their order matters only to clears, which would delete the
//! members of an older output. Those go into the oldest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::block::StoredRecord;
use super::codec::{Encoder, Frame};
use super::dictionary::{self, Dictionary, Part};
use super::merge::{LoneRecord, Object};
use super::pool::OnMiss;
use super::record::{Entry, Offsets, Record};
use super::run::Run;
use super::writer::{Purpose, RunWriter, Value};
use super::{Tree, symbols};
use crate::{Error, Key, Result};

/// How many blocks of a run are tried with the newest dictionary.
const TRIAL_BLOCKS: usize = 64;

pub(super) struct Outputs<'a> {
    /// The largest is last, and will be the oldest.
    writers: Vec<RunWriter<'a>>,
    /// For each of the others, the ids of the dictionaries whose data it takes.
    sources: Vec<Vec<Option<u64>>>,
}

/// The inputs that go into one output.
struct Group {
    dictionary: Option<Arc<Dictionary>>,
    sources: Vec<Option<u64>>,
    bytes: u64,
}

impl<'a> Outputs<'a> {
    /// No more than `most` runs. Data keeps its dictionary if it would grow by over `most_growth` bytes.
    pub(super) fn new(
        tree: &'a Tree,
        (inputs, older): (&[Arc<Run>], &[Arc<Run>]),
        most: usize,
        most_growth: u64,
    ) -> Result<Self> {
        let mut by_dictionary = BTreeMap::<_, Vec<_>>::new();
        inputs
            .iter()
            .for_each(|run| by_dictionary.entry(run.about.dictionary).or_default().push(run));
        let newest = tree.dictionary.load_full();
        let mut groups = vec![Group { dictionary: newest.clone(), sources: Vec::new(), bytes: 0 }];
        for (id, runs) in by_dictionary {
            let growths = runs.iter().map(|run| growth(run, newest.as_deref()));
            let keeps = growths.sum::<Result<i64>>()? > most_growth as i64;
            if keeps {
                let dictionary = runs[0].dictionary.clone();
                groups.push(Group { dictionary, sources: Vec::new(), bytes: 0 });
            }
            let at = if keeps { groups.len() - 1 } else { 0 };
            groups[at].sources.push(id);
            groups[at].bytes += runs.iter().map(|run| run.about.size).sum::<u64>();
        }
        groups.sort_by_key(|group| group.bytes);
        groups.drain(..groups.len().saturating_sub(most.max(1)));
        let writer = |group: &Group| {
            let writer = RunWriter::new(tree, Purpose::Compaction, older);
            writer.using(group.dictionary.clone()).merging(inputs)
        };
        let writers = groups.iter().map(writer).collect();
        groups.pop();
        Ok(Self { writers, sources: groups.into_iter().map(|group| group.sources).collect() })
    }

    /// Empty outputs in memory, for objects that are to be [appended](Self::append) to these.
    pub(super) fn part(&self) -> Self {
        let writers = self.writers.iter().map(RunWriter::part).collect();
        Self { writers, sources: self.sources.clone() }
    }

    pub(super) fn append(&mut self, part: Self) -> Result<()> {
        self.writers.iter_mut().zip(part.writers).try_for_each(|(writer, part)| writer.append(part))
    }

    pub(super) fn clear_members(&mut self, key: Key<'_>) -> Result<()> {
        self.writers[self.sources.len()].clear_members(key)
    }

    /// The writer for a value from `run`, or else for a tombstone.
    #[inline(always)]
    fn writer_for(&mut self, run: Option<&Run>) -> &mut RunWriter<'a> {
        let takes = |ids: &Vec<_>| run.is_some_and(|run| ids.contains(&run.about.dictionary));
        let at = self.sources.iter().position(takes).unwrap_or(self.sources.len());
        &mut self.writers[at]
    }

    #[inline(always)]
    pub(super) fn put(&mut self, (key, field, value): Object<'_>) -> Result<()> {
        self.writer_for(value.map(|it| it.run)).put(key, field, value.map(Value::Stored))
    }

    /// See [`RunWriter::try_copy`].
    #[inline(always)]
    pub(super) fn try_copy(&mut self, record: LoneRecord<'_>) -> Result<bool> {
        self.writer_for(Some(record.run)).try_copy(record)
    }

    pub(super) fn bytes_written(&self) -> u64 {
        self.writers.iter().map(RunWriter::bytes_written).sum()
    }

    /// The runs that are not empty, newest first.
    pub(super) fn finish(self) -> Result<Vec<Arc<Run>>> {
        let runs = self.writers.into_iter().filter_map(|writer| writer.finish().transpose());
        runs.collect::<Result<Vec<_>>>().inspect(|runs| make_siblings(runs, None))
    }
}

/// Notes that `runs` share no object, nor any with the siblings of a run that they are `parts_of`.
pub(super) fn make_siblings(runs: &[Arc<Run>], parts_of: Option<&Run>) {
    static MERGES: AtomicU64 = AtomicU64::new(1);
    let inherited = parts_of.map(|run| run.merge.load(Relaxed)).filter(|merge| *merge != 0);
    let merge = inherited.unwrap_or_else(|| MERGES.fetch_add(1, Relaxed));
    runs.iter().for_each(|run| run.merge.store(merge, Relaxed));
}

/// An estimate of the bytes that `run` would gain if it were written with `new`.
fn growth(run: &Run, new: Option<&Dictionary>) -> Result<i64> {
    if run.about.dictionary.is_none_or(|id| new.is_some_and(|new| new.id == id)) {
        return Ok(0);
    }
    let (mut encoder, mut out, mut decoded) = (Encoder::default(), Vec::new(), Vec::new());
    let mut growth_of = |part, piece: &[u8]| {
        let [before, after] = [run.tables(part), dictionary::tables(new, part)].map(|tables| {
            out.clear();
            encoder.compress(piece, tables, &mut out);
            out.len() as i64
        });
        after - before
    };
    let mut total = 0;
    let mut try_block = |frame: Frame<'_>, record: &mut Record| {
        let (first, mut rest) = StoredRecord::first_of(frame)?;
        let others =
            std::iter::from_fn(|| (!rest.is_empty()).then(|| StoredRecord::take(&mut rest)));
        for stored in [Ok(first)].into_iter().chain(others) {
            record.load(stored?, run.tables(Part::Entries).table)?;
            total += growth_of(Part::Entries, record.entries());
            let at = &mut Offsets::default();
            while let Some(entry) = record.take(at)? {
                // Only what a dictionary has compressed does not know its size.
                if let Entry::Object { value: Some(place), .. } = entry
                    && record.value(place).decoded_size().is_none()
                {
                    let tables = run.tables(Part::LongValues);
                    let value = record.value(place).decode(tables, &mut decoded)?;
                    total += growth_of(Part::LongValues, value);
                }
            }
        }
        Ok(())
    };
    let stride = run.index.len().div_ceil(TRIAL_BLOCKS);
    for number in (0..run.index.len()).step_by(stride) {
        // Larger ones are not made of symbols.
        if run.index.bytes_in(number..number + 1) > 4 * symbols::MOST_BYTES as u64 {
            continue;
        }
        match run.read_block(number, OnMiss::Wait, &mut Record::default(), &mut try_block) {
            // The merge may pass over it.
            Err(Error::Corrupt(_)) => continue,
            outcome => outcome?,
        };
    }
    Ok(total * stride as i64)
}

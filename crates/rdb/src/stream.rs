//! Streams.
//!
//! Entries lie in *nodes*. A node is its first id and a listpack:
//!
//! ```text
//! live entries, deleted entries, n, n master fields, 0
//! for each entry:  flags, ms - first ms, seq - first seq, (n values | m, m fields and values), its items
//! ```
//!
//! Then come the counters and the groups. A group lists all its pending entries, and then each consumer
//! lists the ids of its own.

use std::io::BufRead;

use abreast_budget::Charge;

use crate::codes::{STREAM_2, STREAM_3, STREAM_4, STREAM_5};
use crate::input::{Buffer, Input};
use crate::packed::{Item, Items, Listpack, Packing};
use crate::part::{Sink, TOO_LONG, id_from_bytes, id_to_bytes};
use crate::{Error, Omission, Output, Part, Pending, Result, StreamId, StreamPart, ensure};

const DELETED: i64 = 1;
const HAS_MASTER_FIELDS: i64 = 2;
/// Redis's defaults.
const NODE_ENTRIES: i64 = 100;
const NODE_BYTES: usize = 4096;

/// Reads a stream whose type has this `code`. Each later code adds to the one before.
pub(crate) fn read<E: From<Error>>(
    input: &mut Input<impl BufRead>,
    code: u8,
    sink: &mut Sink<E>,
) -> Result<(), E> {
    let (buffer, mut top_id, mut entries) = (&mut Buffer::default(), (0, 0), 0);
    let mut is_whole = true;
    for _ in 0..input.length()? {
        let first_id = input.name(buffer)?.try_into().map(id_from_bytes);
        let first_id = first_id.map_err(|_| Error::Damaged("a stream's id is malformed"))?;
        let Some(node) = input.string(buffer)? else {
            is_whole = false;
            sink(TOO_LONG)?;
            continue;
        };
        read_node(first_id, node, |id, words| {
            ensure(id > top_id, "a stream's ids are out of order")?;
            (top_id, entries) = (id, entries + 1);
            sink(Part::Stream(StreamPart::Entry(id, words)))
        })?;
    }
    ensure(input.length()? == entries || !is_whole, "a stream's length is wrong")?;
    let (last_id, mut max_deleted_id, mut entries_added) = (read_id(input)?, (0, 0), entries);
    ensure(last_id >= top_id, "a stream has entries beyond its last id")?;
    if code >= STREAM_2 {
        let _first_id = read_id(input)?;
        (max_deleted_id, entries_added) = (read_id(input)?, input.length()?);
    }
    let entries_added = entries_added.clamp(entries, i64::MAX as u64);
    sink(Part::Stream(StreamPart::Counters { last_id, max_deleted_id, entries_added }))?;

    let mut names = Names::default();
    for _ in 0..input.length()? {
        let (name, last_id) = (names.next(input)?, read_id(input)?);
        // It is -1 if it is not known.
        let entries_read = (code >= STREAM_2).then(|| input.length()).transpose()?;
        let entries_read = entries_read.filter(|&count| count <= i64::MAX as u64);
        sink(Part::Stream(StreamPart::Group { name, last_id, entries_read }))?;
        read_consumers(input, code, sink)?;
    }
    if code >= STREAM_4 && skip_producers(input)? {
        sink(Part::Omitted(Omission::Producers))?;
    }
    Ok(())
}

fn read_id(input: &mut Input<impl BufRead>) -> Result<StreamId> {
    Ok((input.length()?, input.length()?))
}

/// Shows `visit` each entry that is not marked as deleted.
fn read_node<E: From<Error>>(
    first_id: StreamId,
    listpack: &[u8],
    mut visit: impl FnMut(StreamId, &[&[u8]]) -> Result<(), E>,
) -> Result<(), E> {
    fn take_many<'a>(items: &mut Items<'a>, count: i64) -> Result<(Vec<Item<'a>>, Charge)> {
        let (mut taken, mut charge) = (Vec::new(), Charge::default());
        ensure(count > 0, "a stream's entry has no fields")?;
        for _ in 0..count {
            charge.reserve(&mut taken, 1)?;
            taken.push(items.take()?);
        }
        // For the list of words that is made of them.
        charge.add(2 * size_of::<&[u8]>() * taken.len())?;
        Ok((taken, charge))
    }

    let items = &mut Items::new(Packing::Listpack, listpack)?;
    let (_live, _deleted, count) = (items.take()?, items.take()?, items.take_number()?);
    let (master_fields, _charge) = take_many(items, count)?;
    items.take()?;
    while !items.is_empty() {
        let flags = items.take_number()?;
        let ms = first_id.0.wrapping_add_signed(items.take_number()?);
        let sequence = first_id.1.wrapping_add_signed(items.take_number()?);
        let count = match flags & HAS_MASTER_FIELDS {
            0 => items.take_number()?.saturating_mul(2),
            _ => count,
        };
        let (own, _charge) = take_many(items, count)?;
        items.take()?;
        let words: Vec<&[u8]> = match flags & HAS_MASTER_FIELDS {
            0 => own.iter().map(|word| &**word).collect(),
            _ => master_fields.iter().zip(&own).flat_map(|(a, b)| [&**a, &**b]).collect(),
        };
        if flags & DELETED == 0 {
            visit((ms, sequence), &words)?;
        }
    }
    Ok(())
}

/// Reads names that have to increase, which shows that they are distinct.
#[derive(Default)]
struct Names {
    buffer: Buffer,
    last: Option<Vec<u8>>,
}

impl Names {
    fn next(&mut self, input: &mut Input<impl BufRead>) -> Result<&[u8]> {
        let name = input.name(&mut self.buffer)?;
        ensure(Some(name) > self.last.as_deref(), "a stream's names are out of order")?;
        abreast_budget::admit(2 * name.len())?;
        Ok(self.last.insert(name.to_vec()))
    }
}

/// Reads a group's pending entries and its consumers, which are all in memory meanwhile.
fn read_consumers<E: From<Error>>(
    input: &mut Input<impl BufRead>,
    code: u8,
    sink: &mut Sink<E>,
) -> Result<(), E> {
    const MALFORMED: &str = "a stream's pending entries are malformed";
    // Each entry, and whether a consumer has been found for it.
    let (mut all, mut charge) = (Vec::<(Pending, bool)>::new(), Charge::default());
    for _ in 0..input.length()? {
        let (id, time_ms) = (id_from_bytes(input.array()?), input.time()?.max(0) as u64);
        ensure(all.last().is_none_or(|(last, _)| last.id < id), MALFORMED)?;
        charge.reserve(&mut all, 1).map_err(Error::from)?;
        all.push((Pending { id, time_ms, count: input.length()?.min(i64::MAX as u64) }, false));
    }
    let (mut consumers, mut names) = (Vec::new(), Names::default());
    for _ in 0..input.length()? {
        let (name, seen_ms) = (names.next(input)?, input.time()?.max(0) as u64);
        if code >= STREAM_3 {
            let _active_ms = input.time()?;
        }
        let mut pending = Vec::new();
        for _ in 0..input.length()? {
            let place = all.binary_search_by_key(&id_from_bytes(input.array()?), |it| it.0.id);
            let (entry, is_owned) = &mut all[place.map_err(|_| Error::Damaged(MALFORMED))?];
            ensure(!std::mem::replace(is_owned, true), MALFORMED)?;
            charge.reserve(&mut pending, 1).map_err(Error::from)?;
            pending.push(*entry);
        }
        charge.add(name.len()).and(charge.reserve(&mut consumers, 1)).map_err(Error::from)?;
        consumers.push((name.to_vec(), seen_ms, pending));
    }
    all.retain(|(_, is_owned)| !is_owned);
    let released = if code >= STREAM_5 { input.length()? } else { 0 };
    ensure(released == all.len() as u64, MALFORMED)?;
    input.skip(16 * released)?;
    // Redis 8.8's XNACK leaves entries with no consumer. Its XPENDING shows them under the empty name.
    if released > 0 {
        if consumers.first().is_none_or(|(name, ..)| !name.is_empty()) {
            consumers.insert(0, Default::default());
        }
        charge.reserve(&mut consumers[0].2, all.len()).map_err(Error::from)?;
        consumers[0].2.extend(all.iter().map(|(entry, _)| entry));
    }
    consumers.iter().try_for_each(|&(ref name, seen_ms, ref pending)| {
        sink(Part::Stream(StreamPart::Consumer { name, seen_ms, pending }))
    })
}

/// Skips what Redis 8.6 keeps for `XADD … IDMP`, and says whether that includes any ids.
fn skip_producers(input: &mut Input<impl BufRead>) -> Result<bool> {
    let mut has_ids = false;
    input.skip_lengths(2)?;
    for _ in 0..input.length()? {
        input.skip_strings(1)?;
        for _ in 0..input.length()? {
            has_ids = true;
            input.skip_strings(1)?;
            read_id(input)?;
        }
    }
    input.skip_lengths(2).and(Ok(has_ids))
}

/// A node of a stream, as it is being written.
#[derive(Default)]
pub struct StreamNode {
    first_id: StreamId,
    /// The fields of its first entry.
    master_fields: Vec<Vec<u8>>,
    entries: Listpack,
    count: i64,
}

impl StreamNode {
    /// Whether it has no entry. Such a node may not be written.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Whether the next entry should start another node.
    pub fn is_full(&self) -> bool {
        self.count >= NODE_ENTRIES || self.entries.size() >= NODE_BYTES
    }

    /// Adds an entry whose `words` are fields, each followed by its value.
    pub fn push<'a>(&mut self, id: StreamId, words: impl Iterator<Item = &'a [u8]> + Clone) {
        let fields = words.clone().step_by(2);
        if self.is_empty() {
            (self.first_id, self.master_fields) = (id, fields.clone().map(Vec::from).collect());
        }
        let has_master_fields = fields.clone().eq(&self.master_fields);
        let (pairs, out) = (fields.count() as i64, &mut self.entries);
        out.push_number(if has_master_fields { HAS_MASTER_FIELDS } else { 0 });
        out.push_number(id.0.wrapping_sub(self.first_id.0) as i64);
        out.push_number(id.1.wrapping_sub(self.first_id.1) as i64);
        if has_master_fields {
            words.skip(1).step_by(2).for_each(|value| out.push(value));
            out.push_number(3 + pairs);
        } else {
            out.push_number(pairs);
            words.for_each(|word| out.push(word));
            out.push_number(4 + 2 * pairs);
        }
        self.count += 1;
    }

    /// Writes it.
    pub fn write(&self, out: &mut (impl Output + ?Sized)) {
        let mut master = Listpack::default();
        let counts = [self.count, 0, self.master_fields.len() as i64];
        counts.into_iter().for_each(|count| master.push_number(count));
        self.master_fields.iter().for_each(|field| master.push(field));
        master.push_number(0);
        out.put_string(&id_to_bytes(self.first_id));
        Listpack::write_joined([&master, &self.entries], out);
    }
}

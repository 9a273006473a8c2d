//! Replays a batch straight into the engine, if its versions would not fit in memory.
//!
//! A record becomes readable all at once, and a tiny object takes many times its size as a version. So
//! such a batch never enters the table. Its writes are sorted where they lie, and laid over the table's
//! changes in one checkpoint that ends with the batch. That has the same digest as on any other node.
//!
//! Reads go on at the last position while it is written. From its commit until the batch is published
//! they are interrupted, and in that moment the cache is emptied, since any of it may be out of date.

use std::cmp::Reverse;
use std::iter::Peekable;
use std::sync::atomic::Ordering;

use abreast_engine::{Engine, Ingest, Key, Writer};
use abreast_log::{Batch, Position, Write};
use abreast_view::HashSecret;

use super::changes::{self, Changes, Span};
use super::metadata::Metadata;
use super::output::Output;
use crate::integrity::changes::ChangeDigester;
use crate::key::{SHARDS, shard_of, shards_of};
use crate::{Change, Digest, Error, Event, Shared, Store};

/// About what a header's version takes beyond its bytes, and a member's with the checkpoint's copy.
const HEADER_BYTES: u64 = 48;
const MEMBER_BYTES: u64 = 16;
/// What even the smallest node can lend to one batch.
const SPARE_BYTES: u64 = 112 << 20;
/// Each reading of the batch picks out at least this many writes, and holds up to twice as many.
const WRITES_A_PASS: usize = 256 << 10;

impl Store {
    /// Whether the versions of a [huge](Self::huge_bytes) batch would take the node past its bound.
    pub fn would_outgrow_table(&self, batch: &Batch) -> bool {
        let overhead = |write| match write {
            Write::Object { field: [_, ..], .. } => MEMBER_BYTES,
            _ => HEADER_BYTES,
        };
        let (bytes, most) =
            (batch.header().batch_size() as u64, self.shared.budget / 2 + SPARE_BYTES);
        let writes = || batch.records().flat_map(|(_, record)| record.writes());
        // No header takes under four bytes of log.
        bytes * HEADER_BYTES / 4 > most && bytes + writes().map(overhead).sum::<u64>() > most
    }

    /// Saves and publishes the next batch without installing it. If the disk is full, it returns false
    /// instead: the batch must then be installed after all, so that a wipe behind it can get in.
    pub fn replay_directly(&self, batch: &Batch) -> bool {
        let (shared, is_idle) = (&*self.shared, || self.shared.queue.due() == 0);
        self.hurry_checkpoints_until(|| is_idle() || self.holdups().is_checkpoint_held_up);
        let Some(engine) = shared.engine.load_full().filter(|_| is_idle()) else { return false };
        match save(self, &**engine, batch) {
            Ok(()) => self.publish_saved(batch.header()),
            Err(error) if error.is_no_space() => return false,
            Err(error) => {
                shared.report(error);
                return false;
            }
        }
        true
    }
}

fn save(store: &Store, engine: &dyn Engine, batch: &Batch) -> Result<(), Error> {
    let (shared, mark) = (&*store.shared, batch.end());
    let _turn = shared.checkpointing.lock();
    let (mut metadata, mut wiped) = (Metadata::load(engine, store.hash_secret())?, None);
    let all = batch.records().flat_map(|(position, record)| store.changes(position, record));
    all.filter(|change| change.write().key().is_none()).for_each(|wipe| wiped = Some(wipe));
    let (saved, ingest) = (metadata.mark.position, engine.begin(metadata.encode())?);
    let digest = write(shared, (engine, &*ingest), batch, (saved, wiped.map(|it| it.position())))
        .inspect_err(|_| changes::mark_dirty_again(shared, saved))?;
    metadata.has_catalog = shared.catalogs.is_written();
    let checkpoint = metadata.advance(mark, batch.header().point, digest);
    ingest.set_metadata(metadata.encode());

    store.install(batch.header(), wiped.as_slice());
    let exports = shared.ingesting.lock();
    shared.oldest_readable.fetch_max(mark.position.0, Ordering::SeqCst);
    super::retry_if_full(shared, || Ok(ingest.commit()?))?;
    shared.engine_version.advance(mark.position);
    for index in 0..SHARDS {
        shared.memory.write(index).forget_all(store.hash_secret(), mark.position);
    }
    shared.prefixes.publish(mark);
    *shared.checkpointed.lock() = mark;
    drop(exports);
    super::compaction::note_stats(shared, &engine.stats());
    if let Some(it) = checkpoint {
        (shared.on_event)(Event::Checkpointed { mark, after: it.after, digest: it.digest });
    }
    Ok(())
}

/// Writes all that has changed since `saved`, through the end of the `batch`, which may have a last wipe.
fn write(
    store: &Shared,
    (engine, ingest): (&dyn Engine, &dyn Ingest),
    batch: &Batch,
    (saved, last_wipe): (Position, Option<Position>),
) -> Result<Digest, Error> {
    let (secret, to) = (&store.memory.secret, store.prefixes.current().end.position);
    let wiped = store.memory.take_turn(0, true, |shard| shard.wiped_at(to));
    let wipes = last_wipe.is_some() || wiped > saved;
    let mut writes = lasting(in_order(batch, secret), last_wipe.unwrap_or_default()).peekable();
    let mut digester = ChangeDigester::new(secret, batch.end().level);
    let mut changes = Changes::new(*secret);
    for partition in 0..engine.partitions() {
        let writer = ingest.writer(partition, wipes)?;
        let mut overlay =
            Overlay { writer, writes: &mut writes, cleared: None, digester: &mut digester };
        for shard in shards_of(partition, engine.partitions()) {
            store.check_open()?;
            if wipes {
                overlay.digester.add_wipe();
            }
            if last_wipe.is_none() {
                changes.copy(store, shard, Span { saved, from: saved, to, wiped, urgent: true });
                let mut output = Output::new(&mut overlay, 1);
                changes.drain_into(&mut output, None, &store.queue)?;
            }
            overlay.write_while(|next| shard_of(next.0) <= shard)?;
        }
        overlay.writer.finish()?;
    }
    Ok(digester.take())
}

/// Sorts as the engine wants its changes. A clear has no field.
type Place<'a> = (u64, usize, &'a [u8], Option<&'a [u8]>);

fn place_of<'a>(change: &Change<'a>) -> Place<'a> {
    let key = change.write().key().unwrap_or_default();
    let field = if let Write::Object { field, .. } = change.write() { Some(field) } else { None };
    (change.key_hash(), key.len(), key, field)
}

/// The batch's writes to keys by their places, and in each place the latest first.
fn in_order<'a>(batch: &'a Batch, secret: &'a HashSecret) -> impl Iterator<Item = Change<'a>> {
    let order = |a: &Change<'a>, b: &Change<'a>| {
        let rank = |change: &Change<'a>| (place_of(change), Reverse(change.position()));
        a.key_hash().cmp(&b.key_hash()).then_with(|| rank(a).cmp(&rank(b)))
    };
    // The next writes, of which the first is at the end.
    let (mut next, mut last) = (Vec::with_capacity(2 * WRITES_A_PASS), None);
    let take = move || {
        if next.is_empty() {
            let mut limit = None;
            for (position, record) in batch.records() {
                for write in record.writes().filter(|write| write.key().is_some()) {
                    let change = Change::new(secret, position, write);
                    if last.is_none_or(|last| order(&last, &change).is_lt())
                        && limit.is_none_or(|limit| order(&change, &limit).is_lt())
                    {
                        next.push(change);
                    }
                    if next.len() == 2 * WRITES_A_PASS {
                        limit = Some(*next.select_nth_unstable_by(WRITES_A_PASS, order).1);
                        next.truncate(WRITES_A_PASS);
                    }
                }
            }
            next.sort_unstable_by(|a, b| order(b, a));
        }
        last = next.pop();
        last
    };
    std::iter::from_fn(take).fuse()
}

/// Leaves out the writes that later ones undo. A record's clears come before its other writes.
fn lasting<'a>(
    in_order: impl Iterator<Item = Change<'a>>,
    wiped: Position,
) -> impl Iterator<Item = Change<'a>> {
    let (mut last, mut clear) = (None, None::<Change<'a>>);
    in_order.filter(move |change| {
        let (place, position) = (place_of(change), change.position());
        if last.replace(place) == Some(place) {
            return false;
        }
        let is_spared =
            |clear: Change<'_>| position >= clear.position() || !clear.has_key_of(change);
        match place.3 {
            None => clear.insert(*change).position() > wiped,
            Some(field) => position >= wiped && (field.is_empty() || clear.is_none_or(is_spared)),
        }
    })
}

/// Takes the table's changes, and writes them with the batch's in between, or in their place.
struct Overlay<'a, 'b, I: Iterator> {
    writer: Box<dyn Writer + 'a>,
    writes: &'a mut Peekable<I>,
    /// The last key that the batch has cleared.
    cleared: Option<&'b [u8]>,
    /// Of all that has been written.
    digester: &'a mut ChangeDigester,
}

impl<'b, I: Iterator<Item = Change<'b>>> Overlay<'_, 'b, I> {
    fn write(&mut self, place: Place<'_>, value: Option<&[u8]>) -> abreast_engine::Result<()> {
        let key = Key { hash: place.0, bytes: place.2 };
        match place.3 {
            None => self.digester.add_clear(key),
            Some(field) => self.digester.add_object(key, field, value),
        }
        match place.3 {
            None => self.writer.clear_members(key),
            Some(field) => self.writer.put(key, field, value),
        }
    }

    fn write_while(&mut self, is_due: impl Fn(Place<'_>) -> bool) -> abreast_engine::Result<()> {
        while let Some(change) = self.writes.next_if(|next| is_due(place_of(next))) {
            match change.write() {
                Write::Object { value, .. } => self.write(place_of(&change), value)?,
                clear => {
                    self.cleared = clear.key();
                    self.write(place_of(&change), None)?;
                }
            }
        }
        Ok(())
    }

    fn write_older(
        &mut self,
        place: Place<'_>,
        value: Option<&[u8]>,
    ) -> abreast_engine::Result<()> {
        self.write_while(|next| next < place)?;
        let is_cleared = self.cleared == Some(place.2) && matches!(place.3, Some([_, ..]));
        let is_replaced = self.writes.peek().is_some_and(|next| place_of(next) == place);
        if is_cleared || is_replaced { Ok(()) } else { self.write(place, value) }
    }
}

impl<'b, I: Iterator<Item = Change<'b>>> Writer for Overlay<'_, 'b, I> {
    fn clear_members(&mut self, key: Key<'_>) -> abreast_engine::Result<()> {
        self.write_older((key.hash, key.bytes.len(), key.bytes, None), None)
    }

    fn put(
        &mut self,
        key: Key<'_>,
        field: &[u8],
        value: Option<&[u8]>,
    ) -> abreast_engine::Result<()> {
        self.write_older((key.hash, key.bytes.len(), key.bytes, Some(field)), value)
    }

    fn finish(self: Box<Self>) -> abreast_engine::Result<()> {
        self.writer.finish()
    }
}

//! Turns a store into a copy of another, for a disk that has no room for both.
//!
//! Two stores share no files, but they list their objects in the same order. So the source sends all
//! its objects, and the receiver walks its own beside them. It writes only where the two differ, as one
//! more checkpoint. Until that is committed its store is the old one, whole, and from then on the new.
//! Merges then free what the source had deleted.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::Arc;

use abreast_engine::{Engine, Ingest, Key, Snapshot, Writer, hashes_of};
use abreast_log::{Mark, varint};
use serde::{Deserialize, Serialize};

use super::metadata::Metadata;
use crate::{Digest, Error, Store};

const PIECE_BYTES: usize = 256 << 10;

/// A part of a checkpoint's listing.
#[derive(Debug)]
pub enum Piece {
    /// The next objects. Each is a key, a field and a value, with their lengths.
    Objects(Vec<u8>),
    /// There are no more.
    End(Summary),
}

/// What ends a listing.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    metadata: Vec<u8>,
    /// Of all the objects.
    digest: Digest,
}

/// Closes a store, and puts a difference into its files. If it finds the disk full, it may be called again.
pub type Commit<'a> = dyn Fn() -> Result<(), Error> + 'a;

impl Store {
    /// Gives `send` all of the last checkpoint, for as long as that returns true. It blocks for the disk.
    pub fn list_checkpoint(&self, mut send: impl FnMut(Piece) -> bool) -> Result<(), Error> {
        let engine = self.shared.engine.load_full().ok_or(Error::Closed)?;
        let no_ingest = self.shared.ingesting.lock();
        let metadata = Metadata::load(&**engine, self.hash_secret())?.encode();
        // Each is let go once it has been read, so that its space can be used again.
        let partitions = (0..engine.partitions()).map(|at| hashes_of(at, engine.partitions()));
        let partitions = Vec::from_iter(partitions.map(|it| (engine.snapshot_of(it.clone()), it)));
        drop(no_ingest);

        let (mut bytes, mut digest) = (Vec::new(), Digest::default());
        let mut send =
            |piece| if send(piece) { self.shared.check_open() } else { Err(Error::Closed) };
        for (snapshot, hashes) in partitions {
            scan(&*snapshot, hashes, |key, field, value| {
                let size = key.bytes.len() + field.len() + value.len();
                if !bytes.is_empty() && bytes.len() + size > PIECE_BYTES {
                    send(Piece::Objects(std::mem::take(&mut bytes)))?;
                }
                digest.add_object(self.hash_secret(), key, field, Some(value));
                [key.bytes, field, value].iter().for_each(|it| varint::put_bytes(&mut bytes, it));
                Ok(())
            })?;
        }
        if !bytes.is_empty() {
            send(Piece::Objects(bytes))?;
        }
        send(Piece::End(Summary { metadata, digest }))
    }

    /// Writes what differs between the last checkpoint and the one that `receive` lists. If that deletes
    /// more than it adds, `decide` is given the new checkpoint's end, and may commit it.
    ///
    /// It fails if the store takes a checkpoint of its own meanwhile.
    pub fn take_difference<T>(
        &self,
        receive: impl FnMut() -> Option<Piece>,
        decide: impl FnOnce(Mark, &Commit<'_>) -> T,
    ) -> Result<T, Error> {
        let engine = self.shared.engine.load().as_deref().map(Arc::clone).ok_or(Error::Closed)?;
        let (base, ingest) = (self.checkpointed(), engine.begin(Vec::new())?);
        let mut source = Source::new(self, receive);
        source.write_difference(&*engine, &*ingest)?;
        let summary = source.summary.filter(|it| it.digest == source.digest);
        let metadata =
            summary.and_then(|it| Metadata::decode(&it.metadata, self.hash_secret()).ok());
        let metadata = metadata.ok_or(DAMAGED)?;
        if source.growth >= 0 {
            return Err(Error::Difference("would free no room"));
        }
        if self.shared.queue.due() > 0 || self.checkpointed() != base {
            return Err(Error::Difference("was overtaken by a checkpoint"));
        }
        ingest.set_metadata(metadata.encode());
        Ok(decide(metadata.mark, &|| {
            self.close_but_for(1);
            match self.checkpointed() == base && !self.holdups().is_checkpoint_held_up {
                true => Ok(ingest.commit()?),
                false => Err(Error::Overtaken),
            }
        }))
    }
}

const DAMAGED: Error = Error::Difference("was damaged on its way");

fn scan(
    snapshot: &dyn Snapshot,
    hashes: std::ops::Range<u64>,
    mut visit: impl FnMut(Key<'_>, &[u8], &[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut outcome = Ok(());
    snapshot.scan(hashes, &mut |key, field, value| {
        outcome = visit(key, field, value);
        if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    outcome
}

/// Sorts as objects do in the engine.
type Place<'a> = (u64, usize, &'a [u8], &'a [u8]);

fn place<'a>(key: Key<'a>, field: &'a [u8]) -> Place<'a> {
    (key.hash, key.bytes.len(), key.bytes, field)
}

/// The other store's objects, as they arrive.
struct Source<'a, R> {
    store: &'a Store,
    receive: R,
    /// The last piece, and how much of it has been taken.
    bytes: Vec<u8>,
    taken: usize,
    /// Of the objects that have been taken.
    digest: Digest,
    summary: Option<Summary>,
    /// Their size, less that of the receiver's own so far.
    growth: i64,
}

impl<'a, R: FnMut() -> Option<Piece>> Source<'a, R> {
    fn new(store: &'a Store, receive: R) -> Self {
        let (bytes, taken, digest, summary, growth) = Default::default();
        Self { store, receive, bytes, taken, digest, summary, growth }
    }

    fn write_difference(&mut self, engine: &dyn Engine, ingest: &dyn Ingest) -> Result<(), Error> {
        for partition in 0..engine.partitions() {
            let hashes = hashes_of(partition, engine.partitions());
            let mut writer = ingest.writer(partition, false)?;
            // The last key that the source has nothing of.
            let mut gone = None::<Vec<u8>>;
            scan(&*engine.snapshot_of(hashes.clone()), hashes.clone(), |key, field, value| {
                self.store.shared.check_open()?;
                self.growth -= (key.bytes.len() + field.len() + value.len()) as i64;
                if gone.as_deref() == Some(key.bytes) {
                    return Ok(());
                }
                match self.take_through(place(key, field), Some(value), &mut *writer)? {
                    Next::Same => {}
                    Next::OtherKey if field.is_empty() => {
                        gone = Some(key.bytes.to_vec());
                        writer.clear_members(key)?;
                        writer.put(key, field, None)?;
                    }
                    Next::OtherKey | Next::OtherField => writer.put(key, field, None)?,
                }
                Ok(())
            })?;
            self.take_through((hashes.end, 0, &[], &[]), None, &mut *writer)?;
            writer.finish()?;
        }
        Ok(())
    }

    /// Writes the objects that come before `end`. If the receiver has its `own` value there, it takes
    /// the source's too, and writes that unless it is the same.
    fn take_through(
        &mut self,
        end: Place<'_>,
        own: Option<&[u8]>,
        writer: &mut dyn Writer,
    ) -> Result<Next, Error> {
        let secret = self.store.hash_secret();
        while self.summary.is_none() {
            if self.taken == self.bytes.len() {
                match (self.receive)().ok_or(Error::Difference("ended too soon"))? {
                    Piece::Objects(bytes) => (self.bytes, self.taken) = (bytes, 0),
                    Piece::End(summary) => self.summary = Some(summary),
                }
                continue;
            }
            let mut rest = &self.bytes[self.taken..];
            let mut take = || varint::take_bytes(&mut rest).ok_or(DAMAGED);
            let (key, field, value) = (take()?, take()?, take()?);
            let key = Key::from(crate::key::Key::new(secret, key));
            let is_end = match place(key, field).cmp(&end) {
                Ordering::Less => false,
                Ordering::Equal if own.is_some() => true,
                _ => return Ok(if key.bytes == end.2 { Next::OtherField } else { Next::OtherKey }),
            };
            self.taken = self.bytes.len() - rest.len();
            self.digest.add_object(secret, key, field, Some(value));
            self.growth += (key.bytes.len() + field.len() + value.len()) as i64;
            if !is_end || own != Some(value) {
                writer.put(key, field, Some(value))?;
            }
            if is_end {
                return Ok(Next::Same);
            }
        }
        Ok(Next::OtherKey)
    }
}

/// What the source has at the place of one of the receiver's objects, or next after it.
enum Next {
    Same,
    OtherField,
    OtherKey,
}

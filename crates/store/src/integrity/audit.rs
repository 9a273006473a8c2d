//! Works out from the log alone what a checkpoint's digest should have been.
//!
//! The log has final values and checksums, so where nodes disagree on what changed, it can say who is
//! right. This uses no store and no replay, only a plain map, so that it has none of their faults.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use abreast_log::{Batch, FormatLevel, Position, Write};
use abreast_view::{HEADER, HashSecret};

use crate::Digest;
use crate::integrity::changes::ChangeDigester;
use crate::key::{Key, SHARDS};

/// What one object takes in the map, at most.
const OBJECT_BYTES: u64 = 128;

/// The digest that [`Event::Checkpointed`](crate::Event::Checkpointed) should give for the records in
/// `span`. `read` gives some of the batches after a position; if it gives none, there is no digest.
/// The log is read as many times as it takes to do with about `memory` bytes.
pub fn audit(
    secret: &HashSecret,
    span: RangeInclusive<Position>,
    memory: u64,
    mut read: impl FnMut(Position) -> Option<Vec<Batch>>,
) -> Option<Digest> {
    let max_objects = (memory / OBJECT_BYTES).max(1) as usize;
    let (mut digest, mut first_name, mut level) = (Digest::default(), 0, FormatLevel::FIRST);
    'passes: loop {
        let mut pass = Pass::new((secret, level), first_name, max_objects);
        let mut next = *span.start();
        while next <= *span.end() {
            let batches = read(Position(next.0 - 1))?;
            next = batches.last()?.end().position.next();
            for batch in batches.iter().filter(|batch| span.contains(&batch.end().position)) {
                // The level at the span's end counts for all of it. The first pass comes to that.
                if batch.end().level > level {
                    level = batch.end().level;
                    continue 'passes;
                }
                for (position, record) in batch.records() {
                    record.writes().for_each(|write| pass.note(position, write));
                }
            }
        }
        digest += pass.digest_of_objects();
        let Some(name) = pass.names.end().checked_add(1) else {
            digest += pass.digest_of_clears();
            return Some(digest);
        };
        first_name = name;
    }
}

/// One reading of the log, which looks at the objects whose names are in one range.
struct Pass<'a> {
    secret: &'a HashSecret,
    digester: ChangeDigester,
    /// A name is a hash of key and field. The range is halved whenever it has too many objects.
    names: RangeInclusive<u128>,
    max_objects: usize,
    objects: HashMap<u128, LastWrite>,
    /// The last clear of each key, by the key's hash.
    clears: HashMap<u64, (Position, Digest)>,
    /// The last wipe, or 0.
    wiped: Position,
}

struct LastWrite {
    position: Position,
    /// Its key's hash, unless it is a header, which no clear deletes.
    collection: Option<u64>,
    digest: Digest,
}

impl<'a> Pass<'a> {
    fn new(
        (secret, level): (&'a HashSecret, FormatLevel),
        first_name: u128,
        max_objects: usize,
    ) -> Self {
        let (objects, clears, wiped) = Default::default();
        let (digester, names) = (ChangeDigester::new(secret, level), first_name..=u128::MAX);
        Self { secret, digester, names, max_objects, objects, clears, wiped }
    }

    fn note(&mut self, position: Position, write: Write<'_>) {
        let key = Key::new(self.secret, write.key().unwrap_or_default());
        let mut name = Digest::default();
        match write {
            Write::Object { field, value, .. } => {
                name.add_object(self.secret, key.into(), field, None);
                if self.names.contains(&name.0) {
                    self.digester.add_object(key.into(), field, value);
                    let digest = self.digester.take();
                    let collection = (field != HEADER).then_some(key.hash);
                    self.objects.insert(name.0, LastWrite { position, collection, digest });
                }
            }
            Write::ClearMembers { .. } => {
                self.digester.add_clear(key.into());
                self.clears.insert(key.hash, (position, self.digester.take()));
            }
            Write::ClearAll => self.wiped = position,
        }
        while self.objects.len() > self.max_objects {
            self.names = *self.names.start()..=self.names.start().midpoint(*self.names.end());
            self.objects.retain(|name, _| self.names.contains(name));
        }
    }

    /// A record's clears come before its other writes.
    fn digest_of_objects(&self) -> Digest {
        let stays = |write: &&LastWrite| {
            let clear = write.collection.and_then(|hash| self.clears.get(&hash));
            write.position >= self.wiped && clear.is_none_or(|(at, _)| write.position >= *at)
        };
        self.objects.values().filter(stays).map(|write| write.digest).sum()
    }

    /// A checkpoint counts a wipe once for each shard.
    fn digest_of_clears(&mut self) -> Digest {
        if self.wiped > Position::ZERO {
            (0..SHARDS).for_each(|_| self.digester.add_wipe());
        }
        let clears = self.clears.values().filter(|(position, _)| *position > self.wiped);
        clears.map(|(_, digest)| *digest).chain([self.digester.take()]).sum()
    }
}

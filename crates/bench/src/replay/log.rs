//! Turns generated records into the log that a backup receives.

use abreast_log::{Batch, Epoch, FormatLevel, Mark, Packer, Point, Record, RecordBuilder, Write};
use abreast_store::Digest;
use abreast_view::{HEADER, HashSecret};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::args::Upset;
use super::generate::{Script, unplaced};

const HUGE_RECORD_WRITES: u64 = 100_000;
const HUGE_ALBUM_LIKES: u64 = 10_000_000;
const LIKES_A_BATCH: u64 = 10_000;
const HUGE_ALBUM: &[u8] = b"album:huge:likes";

/// Gives batches their positions and checkpoints, and packs them, as a primary does.
pub(super) struct Placer {
    pub(super) end: Mark,
    checkpoint_bytes: u64,
    since_checkpoint: u64,
    packer: Packer,
}

impl Placer {
    /// Continues the log that ends at `end`, which is checkpointed.
    pub(super) fn new(end: Mark, checkpoint_bytes: u64) -> Self {
        let end = Mark { epoch: Epoch(1), level: FormatLevel::NEWEST, ..end };
        Self { end, checkpoint_bytes, since_checkpoint: 0, packer: Packer::start() }
    }

    /// Encodes the next batches. Each ends in its point, or in a checkpoint if one is due.
    pub(super) fn place(&mut self, batches: impl Iterator<Item = (Batch, Point)>) -> Vec<Bytes> {
        let placed = batches.map(|(batch, point)| self.give_position(&batch, point)).collect();
        self.packer.pack(placed).iter().map(|batch| batch.bytes().clone()).collect()
    }

    fn give_position(&mut self, batch: &Batch, mut point: Point) -> Batch {
        self.end.position = self.end.position + u64::from(batch.header().records);
        self.since_checkpoint += batch.bytes().len() as u64;
        if self.since_checkpoint >= self.checkpoint_bytes {
            point = point.max(Point::Checkpoint);
        }
        if point != Point::Plain {
            self.since_checkpoint = 0;
        }
        Batch::new(batch.records().map(|(_, record)| record), self.end, point)
    }

    /// Encodes a batch that writes nothing and ends in `point`.
    pub(super) fn tick(&mut self, point: Point) -> Bytes {
        self.place([(unplaced([Record::default()].into_iter()), point)].into_iter()).remove(0)
    }
}

/// The same records, with keys that belong to one lap alone.
pub(super) fn renamed(batch: &Batch, lap: u32, records: &mut Vec<RecordBuilder>) -> Batch {
    let count = batch.header().records as usize;
    records.resize_with(count.max(records.len()), RecordBuilder::default);
    let mut name = Vec::new();
    for ((_, old), new) in batch.records().zip(records.iter_mut()) {
        new.clear();
        for write in old.writes() {
            name.clear();
            name.extend_from_slice(write.key().expect("the workload never wipes"));
            name.extend_from_slice(&lap.to_le_bytes()[..2]);
            new.push(match write {
                Write::Object { field, value, .. } => Write::Object { key: &name, field, value },
                _ => Write::ClearMembers { key: &name },
            });
        }
    }
    unplaced(records[..count].iter().map(RecordBuilder::record))
}

impl Upset {
    /// What has to be in the store before the clock starts.
    pub(super) fn preparation(self) -> impl Iterator<Item = Batch> {
        let likes = if self == Self::DeleteAlbum { HUGE_ALBUM_LIKES } else { 0 };
        let starts = (0..likes).step_by(LIKES_A_BATCH as usize);
        starts.map(|start| puts((start..start + LIKES_A_BATCH).map(like)).0)
    }

    /// The batches that it adds to the log, and what they add to the final digest.
    pub(super) fn script(self) -> Script {
        let key = |number| (format!("import:{number}").into_bytes(), Vec::new(), vec![b'x'; 40]);
        let mut batches = Vec::new();
        let (batch, digest) = match self {
            Self::ManyKeys => puts((0..HUGE_RECORD_WRITES).map(key)),
            Self::ManyMembers => puts((0..HUGE_RECORD_WRITES).map(like)),
            Self::DeleteAlbum => {
                let mut record = RecordBuilder::default();
                record.push(Write::ClearMembers { key: HUGE_ALBUM });
                record.push(Write::Object { key: HUGE_ALBUM, field: HEADER, value: None });
                batches.push(unplaced([record.record()].into_iter()));
                puts([like(0)].into_iter())
            }
            Self::HeldWorker | Self::FullDigest => puts([key(0)].into_iter()),
        };
        batches.push(batch);
        Script { batches, digest }
    }
}

/// A key, a field and a value.
type Object = (Vec<u8>, Vec<u8>, Vec<u8>);

/// A member as large as a real set's, and in as random a place.
fn like(user: u64) -> Object {
    let user = user.to_string().into_bytes();
    (HUGE_ALBUM.to_vec(), [&xxh3_64(&user).to_be_bytes()[..4], &user].concat(), Vec::new())
}

/// A batch of one record, which has each key's fields in order, as a transaction's does.
fn puts(objects: impl Iterator<Item = Object>) -> (Batch, Digest) {
    let mut objects: Vec<_> = objects.collect();
    objects.sort_unstable();
    let (mut record, mut digest) = (RecordBuilder::default(), Digest::default());
    for (key, field, value) in &objects {
        record.push(Write::Object { key, field, value: Some(value) });
        digest += Digest::of(&HashSecret::PUBLIC, key, field, value);
    }
    (unplaced([record.record()].into_iter()), digest)
}

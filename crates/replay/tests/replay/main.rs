//! Every strategy, on a real store.

mod backlog;
mod digests;
mod equivalence;
mod held;
mod large;
mod piled_up;
mod viral;

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use abreast_log::{Batch, FormatLevel, Mark, Point, Position, RecordBuilder, Write};
use abreast_replay::{Hook, Options, Replay, Strategy};
use abreast_store::{Digest, Event, Store};
use abreast_view::{ByName, Direction, HEADER, Interrupted, MapView, View};

const STRATEGIES: [Strategy; 3] = [Strategy::Serial, Strategy::Graph, Strategy::Sharded];
/// Only a test that has failed waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

struct Backup {
    store: Arc<Store>,
    /// Of each checkpoint, in order.
    rolling: Receiver<Digest>,
    full: Receiver<(Position, Digest)>,
}

impl Backup {
    /// `on_readable` is called each time the readable position moves, before it moves again.
    fn open(dir: &Path, memory: u64, on_readable: impl Fn() + Send + Sync + 'static) -> Self {
        let ((checkpointed, rolling), (verified, full)) = (channel(), channel());
        let on_event = move |event| match event {
            Event::Readable(_) => on_readable(),
            Event::Checkpointed { digest, .. } => checkpointed.send(digest).unwrap_or(()),
            Event::Verified { mark, digest } => {
                verified.send((mark.position, digest)).unwrap_or(())
            }
            Event::Scrubbed { .. } => {}
            Event::CacheDiffers => panic!("the cache differs"),
            Event::Failed(error) => panic!("{error}"),
        };
        let store =
            Store::open(dir, abreast_store::Options::with_public_secret(memory), on_event).unwrap();
        Self { store, rolling, full }
    }

    fn replay(&self, strategy: Strategy, threads: usize, before_write: Option<Hook>) -> Replay {
        Replay::start(self.store.clone(), Options { strategy, threads, before_write })
    }

    fn full_digest(&self) -> Digest {
        self.full.recv_timeout(PATIENCE).unwrap().1
    }
}

/// A batch of `records` that follows position `after`.
fn batch(after: Position, records: &[RecordBuilder], point: Point) -> Batch {
    let (position, level) = (after + records.len() as u64, FormatLevel::NEWEST);
    let end = Mark { position, level, ..Mark::default() };
    Batch::new(records.iter().map(RecordBuilder::record), end, point)
}

fn record<'a>(writes: impl IntoIterator<Item = Write<'a>>) -> RecordBuilder {
    let mut record = RecordBuilder::default();
    writes.into_iter().for_each(|write| record.push(write));
    record
}

fn put<'a>(key: &'a [u8], field: &'a [u8], value: &'a [u8]) -> Write<'a> {
    Write::Object { key, field, value: Some(value) }
}

/// A key's header and members.
fn objects(view: &mut dyn View, key: &[u8]) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, Interrupted> {
    let (mut objects, mut header) = (BTreeMap::new(), Vec::new());
    if view.get(key, HEADER, &mut header)? {
        objects.insert(HEADER.to_vec(), header);
    }
    let everything = (Bound::Unbounded, Bound::Unbounded);
    view.scan(key, everything, Direction::Forward, &mut |field, value| {
        assert!(objects.insert(field.to_vec(), value.to_vec()).is_none(), "a member came twice");
        ControlFlow::Continue(())
    })?;
    Ok(objects)
}

fn digest_of(model: &MapView) -> Digest {
    let keys = model.objects.iter();
    keys.flat_map(|(key, fields)| {
        fields
            .iter()
            .map(|(field, value)| Digest::of(&abreast_view::HashSecret::PUBLIC, key, field, value))
    })
    .sum()
}

#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(1));
    }
}

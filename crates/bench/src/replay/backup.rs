//! A real store and its replay, with a note of all that they report.

use std::sync::Arc;
use std::time::Instant;

use abreast_log::{Batch, BatchHeader, Position};
use abreast_replay::{Hook, Replay};
use abreast_store::{Digest, Event, Store};
use anyhow::{Context, bail};
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tempfile::TempDir;

use super::Args;

/// With no checkpoints nothing can be evicted, so the evictor is told that there is always room.
const UNLIMITED_MEMORY: u64 = 64 << 30;

pub(super) struct Backup {
    pub(super) replay: Replay,
    pub(super) store: Arc<Store>,
    news: Arc<(Mutex<News>, Condvar)>,
    _dir: TempDir,
}

#[derive(Default)]
struct News {
    /// When each batch became readable.
    readable: Vec<Instant>,
    checkpointed: Position,
    verified: Option<(Position, Digest)>,
    failure: Option<String>,
}

impl Backup {
    pub(super) fn start(args: &Args, before_write: Option<Hook>) -> anyhow::Result<Self> {
        let dir = TempDir::with_prefix_in("abreast-replay-", &args.dir)
            .with_context(|| format!("cannot make a folder in {}", args.dir.display()))?;
        let news: Arc<(Mutex<News>, Condvar)> = Arc::default();
        let on_event = {
            let news = news.clone();
            move |event| {
                let (mut state, changed) = (news.0.lock(), &news.1);
                match event {
                    Event::Readable(_) => return state.readable.push(Instant::now()),
                    Event::Checkpointed { mark, .. } => state.checkpointed = mark.position,
                    Event::Verified { mark, digest } => {
                        state.verified = Some((mark.position, digest))
                            .filter(|new| state.verified.is_none_or(|old| old.0 < new.0))
                            .or(state.verified);
                    }
                    Event::Scrubbed { .. } => {}
                    Event::CacheDiffers => state.failure = Some("the cache is wrong".to_owned()),
                    Event::Failed(error) => state.failure = Some(error.to_string()),
                }
                changed.notify_all();
            }
        };
        let memory =
            if args.no_checkpoints { UNLIMITED_MEMORY } else { u64::from(args.memory_mib) << 20 };
        let options =
            abreast_store::Options { memory, hash_secret: abreast_view::HashSecret::PUBLIC };
        let store = Store::open(dir.path(), options, on_event)?;
        let (strategy, threads) = (args.replay, args.replay_threads.into());
        let options = abreast_replay::Options { strategy, threads, before_write };
        Ok(Self { replay: Replay::start(store.clone(), options), store, news, _dir: dir })
    }

    /// Checks a batch's bytes and submits it.
    pub(super) fn receive(&self, bytes: Bytes) -> anyhow::Result<BatchHeader> {
        let batch = Batch::decode(bytes)?;
        let header = *batch.header();
        self.replay.submit(batch);
        Ok(header)
    }

    /// Waits until all that was received is readable, and says when each batch since the last call
    /// became so.
    pub(super) fn finish(&self) -> Vec<Instant> {
        self.replay.finish();
        std::mem::take(&mut self.news.0.lock().readable)
    }

    /// The log has ended, so the I/O governor would mostly sleep, and that must not be timed.
    pub(super) fn wait_for_checkpoint(&self, at: Position) -> anyhow::Result<()> {
        self.store.hurry_checkpoints_until(|| {
            let news = self.news.0.lock();
            news.checkpointed >= at || news.failure.is_some()
        });
        self.wait(|news| (news.checkpointed >= at).then_some(()))
    }

    pub(super) fn wait_for_digest(&self, at: Position) -> anyhow::Result<Digest> {
        self.wait(|news| news.verified.filter(|found| found.0 == at).map(|found| found.1))
    }

    fn wait<T>(&self, wanted: impl Fn(&News) -> Option<T>) -> anyhow::Result<T> {
        let mut news = self.news.0.lock();
        loop {
            if let Some(failure) = &news.failure {
                bail!("{failure}");
            }
            match wanted(&news) {
                Some(found) => return Ok(found),
                None => self.news.1.wait(&mut news),
            }
        }
    }
}

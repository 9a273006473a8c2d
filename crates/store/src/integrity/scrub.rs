//! The scrub: digests one slice of a checkpoint after another, as the log asks.
//!
//! It reads the engine, so it pins no memory, and it meets damage in files that nobody else reads.
//! Then it [compares](super::cached) what memory has of the slice with the engine.
//! Its cost is bounded by a duty cycle, which needs no estimate of the disk's speed: after each
//! spell of work it rests nine times as long, and so takes a tenth of one core or of the disk.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use abreast_engine::{Engine, Snapshot};
use abreast_log::{Mark, Slice};
use crossbeam_channel::Receiver;

use crate::checkpoint::digest_range;
use crate::integrity::cached;
use crate::{Error, Event, Shared};

/// How many slices may wait. A node that is further behind skips slices, since each pins files.
pub(crate) const MAX_WAITING: usize = 2;
const SPELL: Duration = Duration::from_millis(2);
const REST_RATIO: u32 = 9;
/// While another slice waits, so that a node that is slower than the primary still keeps up.
const HURRIED_REST_RATIO: u32 = 2;
/// No rest is longer, or one stall would delay the store's closing by nine more.
const LONGEST_REST: Duration = Duration::from_millis(500);

/// A slice, with the state as of `mark`.
pub(crate) struct Job<'a> {
    pub(crate) mark: Mark,
    pub(crate) slice: Slice,
    pub(crate) snapshot: Box<dyn Snapshot + 'a>,
}

/// Does jobs until there will be no more.
pub(crate) fn run(store: &Shared, engine: &dyn Engine, jobs: &Receiver<Job<'_>>) {
    for Job { mark, slice, snapshot } in jobs {
        let mut began = Instant::now();
        let mut pace = || {
            let worked = began.elapsed();
            if worked >= SPELL {
                let ratio = if jobs.is_empty() { REST_RATIO } else { HURRIED_REST_RATIO };
                store.pause(LONGEST_REST.min(worked * ratio))?;
                began = Instant::now();
            }
            Ok::<_, Error>(())
        };
        let digest = digest_range(&*snapshot, &store.memory.secret, slice.hashes(), &mut pace);
        drop(snapshot);
        let compare =
            |digest| cached::compare(store, engine, slice.hashes(), pace).map(|()| digest);
        match digest.and_then(compare) {
            Ok(digest) => (store.on_event)(Event::Scrubbed { mark, slice, digest }),
            Err(error) => store.report(error),
        }
        store.scrubs_due.fetch_sub(1, Ordering::Relaxed);
    }
}

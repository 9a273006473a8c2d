//! The threads that wait for the disk, so that clients' threads need not.
//!
//! A thread takes all the lookups that are waiting, has the kernel start reading every block that
//! they lack, and only then waits for each in turn. So a few threads keep the disk's queue deep.

use std::sync::{Arc, LazyLock};

use crossbeam_channel::{Receiver, Sender};

use super::Tree;
use super::pool::OnMiss;
use crate::{Completion, Found, Lookup, Result};

/// For the whole process. There are several so that one long lookup does not hold up all others.
const THREADS: usize = 4;
/// The most batches that a thread takes at once.
const MOST_BATCHES: usize = 32;
/// A batch is cut short once its answers have this much.
const MOST_ANSWER_BYTES: usize = 1 << 20;

struct Batch {
    tree: Arc<Tree>,
    lookups: Vec<Lookup>,
    done: Completion,
}

pub(super) fn submit(tree: Arc<Tree>, lookups: Vec<Lookup>, done: Completion) {
    static QUEUE: LazyLock<Sender<Batch>> = LazyLock::new(|| {
        let (sender, queue) = crossbeam_channel::unbounded();
        for queue in std::iter::repeat_n(queue, THREADS) {
            let thread = std::thread::Builder::new().name("read".into());
            thread.spawn(move || serve(&queue)).expect("a thread starts");
        }
        sender
    });
    QUEUE.send(Batch { tree, lookups, done }).expect("the threads never end");
}

fn serve(queue: &Receiver<Batch>) {
    for first in queue {
        let batches = std::iter::once(first).chain(queue.try_iter()).take(MOST_BATCHES);
        let started: Vec<_> = batches.map(|batch| (start(&batch), batch)).collect();
        for (answers, Batch { tree, lookups, done }) in started {
            let finish = |(answer, lookup): (Result<Option<Found>>, _)| match answer? {
                Some(found) => Ok(found),
                None => crate::Engine::read(&*tree, lookup),
            };
            let found = answers.into_iter().zip(&lookups).map(finish);
            let found = until_large(found, Found::bytes).collect();
            drop(tree);
            done(lookups, found);
        }
    }
}

fn start(batch: &Batch) -> Vec<Result<Option<Found>>> {
    let answers = batch.lookups.iter().map(|lookup| batch.tree.answer(lookup, OnMiss::Prefetch));
    until_large(answers, |answer| answer.as_ref().map_or(0, Found::bytes)).collect()
}

/// Takes no more from `answers` once those so far have [`MOST_ANSWER_BYTES`].
fn until_large<T>(
    mut answers: impl Iterator<Item = Result<T>>,
    size: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Result<T>> {
    let mut bytes = 0;
    std::iter::from_fn(move || {
        let answer = if bytes < MOST_ANSWER_BYTES { answers.next()? } else { return None };
        bytes += answer.as_ref().map_or(0, &size);
        Some(answer)
    })
}

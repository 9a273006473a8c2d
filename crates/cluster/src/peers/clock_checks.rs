//! Sends the questions and answers that requests wait for, such as those by which peers
//! [check the primary's clock](crate::clock).
//!
//! A current read, or a write that sets a time to live, waits for that round trip, and waking a thread takes longer than a small
//! send. So a control connection's thread lends its sender out while it is idle, and whichever thread makes a
//! question or an answer due sends it on the spot.

use std::sync::Arc;

use abreast_replication::Name;
use crossbeam_utils::atomic::AtomicCell;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::ClusterClock;
use crate::clock::Moment;
use crate::link::Sender;
use crate::peers::notes::Note;

/// The sending ends of the control connections that are up.
#[derive(Default)]
pub(crate) struct ControlLines(RwLock<Vec<Arc<Line>>>);

struct Line {
    to: Name,
    /// When the last question was sent.
    asked: AtomicCell<Moment>,
    /// None while the connection's thread uses it. Only its holder makes stamps, so they leave in order.
    sender: Mutex<Option<Sender>>,
    /// Fires if a note could not be sent whole.
    needs_flush: Notify,
}

impl ControlLines {
    /// Adds a connection, until the result is dropped.
    pub(super) fn register(&self, to: Name) -> Registration<'_> {
        let (sender, needs_flush) = Default::default();
        let line = Arc::new(Line { to, asked: Moment::now().into(), sender, needs_flush });
        self.0.write().push(Arc::clone(&line));
        Registration { lines: self, line }
    }

    /// Call it when a request has begun to wait.
    pub(crate) fn ask_all(&self, clock: &ClusterClock) {
        self.0.read().iter().for_each(|line| line.ask_if_due(clock));
    }

    /// Call it when `peer` has been heard, since requests may have come while it owed an answer.
    pub(super) fn ask_again(&self, clock: &ClusterClock, peer: Name) {
        self.0.read().iter().filter(|line| line.to == peer).for_each(|line| line.ask_if_due(clock));
    }

    /// Says whether it could. If not, the note has to be queued.
    pub(crate) fn try_send(&self, clock: &ClusterClock, peer: Name, note: &Note) -> bool {
        self.0.read().iter().any(|line| line.to == peer && line.try_send(clock, note))
    }
}

impl Line {
    /// If the sender is busy, its thread calls this again when it has finished.
    fn ask_if_due(&self, clock: &ClusterClock) {
        if clock.is_question_due(self.to, self.asked.load()) {
            self.try_send(clock, &Note::Question);
        }
    }

    /// Says whether the note was taken. It never waits for the socket.
    fn try_send(&self, clock: &ClusterClock, note: &Note) -> bool {
        let mut sender = self.sender.lock();
        let Some(sender) = sender.as_mut().filter(|it| it.buffered_bytes() == 0) else {
            return false;
        };
        if matches!(note, Note::Question) {
            // Another thread may have asked while this one waited for the lock.
            if !clock.is_question_due(self.to, self.asked.load()) {
                return false;
            }
            self.asked.store(Moment::now());
        }
        sender.put(&(clock.stamp(self.to), note));
        if !sender.try_flush() {
            self.needs_flush.notify_one();
        }
        true
    }
}

/// A control connection's place among the [`ControlLines`].
pub(super) struct Registration<'a> {
    lines: &'a ControlLines,
    line: Arc<Line>,
}

impl Registration<'_> {
    /// Lends `sender` out until `event` comes, or it has to be flushed.
    pub(super) async fn lend<T>(
        &self,
        clock: &ClusterClock,
        sender: Sender,
        event: impl Future<Output = T>,
    ) -> (Sender, Option<T>) {
        *self.line.sender.lock() = Some(sender);
        self.line.ask_if_due(clock);
        let outcome = tokio::select! {
            outcome = event => Some(outcome),
            () = self.line.needs_flush.notified() => None,
        };
        (self.line.sender.lock().take().expect("only its own thread takes it"), outcome)
    }
}

/// This hangs up too, if the sender is lent out.
impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.lines.0.write().retain(|line| !Arc::ptr_eq(line, &self.line));
    }
}

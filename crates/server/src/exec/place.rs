//! A request's place in the store's queue for keys, while a slow write is in its way.
//!
//! It must not wait on its client thread, which has other connections to serve. Nor may a quick request
//! take a blocking thread to wait on. There it would reserve its keys in its turn, and send the next requests
//! for them after it: one slow request on a hot key once moved 31,000 others so. So its connection sleeps,
//! and the queue wakes it. A slow write that waits for long gives up its thread too.

use std::cell::Cell;
use std::task::Waker;
use std::time::{Duration, Instant};

use abreast_log::Sequencer;
use abreast_store::{Reservation, Store, Waiter};
use abreast_view::Interrupted;

use crate::pause::{Pause, poll_interval};

/// How soon a request that will be woken looks whether the node is still the primary.
const ROLE_POLL: Duration = Duration::from_millis(50);

pub(super) enum Place {
    /// With when it began to wait.
    Quick(Waiter, Instant),
    Slow(Reservation),
}

impl Place {
    /// Has the request wait for as long as a reservation would still be in its way.
    pub(super) fn await_turn(&self) -> Result<(), Pause> {
        let is_blocked = match self {
            Self::Quick(waiter, _) => waiter.is_blocked(),
            Self::Slow(reservation) => reservation.is_blocked(),
        };
        if is_blocked { Err(Pause::for_lock(Instant::now() + ROLE_POLL)) } else { Ok(()) }
    }

    /// The pause after an attempt that has failed. Nothing announces that a lock is free.
    pub(super) fn pause(&self) -> Pause {
        self.await_turn().err().unwrap_or_else(|| match self {
            Self::Quick(_, since) => {
                Pause::for_lock(Instant::now() + poll_interval(since.elapsed()))
            }
            Self::Slow(_) => Pause::for_lock(Instant::now()),
        })
    }

    /// Whether it is time to try again. If not, `waker` is woken when it is.
    pub(super) fn poll(&self, waker: &Waker) -> bool {
        match self {
            Self::Quick(waiter, _) => waiter.poll(waker),
            Self::Slow(reservation) => reservation.poll(waker),
        }
    }
}

/// How a slow write queues for keys that others have reserved.
#[derive(Clone, Copy)]
pub(crate) struct Queueing<'a>(
    /// Where its place is kept between attempts, and when this one got its thread.
    pub(super) Option<(&'a Cell<Option<Reservation>>, Instant)>,
);

impl Queueing<'_> {
    /// For a thread that nobody else needs.
    pub(crate) const FREELY: Self = Self(None);

    /// The place that an earlier attempt has kept.
    pub(super) fn take(self) -> Option<Reservation> {
        self.0.and_then(|(kept, _)| kept.take())
    }

    /// Waits for the turn of `reservation`, or keeps it for the next attempt and is [interrupted](Interrupted::Locked).
    pub(super) fn obtain(
        self,
        (store, sequencer): (&Store, &Sequencer),
        mut reservation: Reservation,
    ) -> Result<Reservation, Interrupted> {
        match (store.obtain(sequencer, &mut reservation, self.0.map(|(_, since)| since)), self.0) {
            (Err(Interrupted::Locked), Some((kept, _))) => {
                kept.set(Some(reservation));
                Err(Interrupted::Locked)
            }
            (obtained, _) => obtained.map(|()| reservation),
        }
    }
}

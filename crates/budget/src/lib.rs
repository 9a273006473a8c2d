//! Memory accounting: one bound on all the memory that clients can make a node use.
//!
//! A node has one [`Budget`]. Whatever keeps memory for a client, such as a connection's input or
//! its unsent replies, has an [`Account`] that draws on the budget. The first [`FREE_BYTES`] of an
//! account are not drawn, so a small request touches no shared memory and is never refused.
//!
//! A request runs inside [`Account::track`]. Meanwhile, code on that thread announces what it is
//! about to allocate, through a [`Charge`], [`reserve`] or [`admit`]. The first refusal is final for
//! the request: [`check`] reports it from then on, so code that cannot fail may skip its work, and
//! leave it to its caller to abandon the request. Outside `track` nothing is counted or refused.
//!
//! A request's CPU time can be [limited](limit_cpu) too. Long loops call [`step`], and running out
//! of time is a refusal like any other.

mod account;
mod cpu;
mod tracker;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

pub use account::Account;
pub use cpu::{limit_cpu, step, thread_cpu_time};
pub use tracker::{Charge, admit, check, reserve};

/// What an account, or a running request, may use without drawing on the budget.
pub const FREE_BYTES: usize = 32 << 10;

/// The last eighth of the budget is only for those that use no more than this, so that a few
/// large holders cannot starve everyone else.
const MODEST_BYTES: usize = 1 << 20;

/// Why a request was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverBudget {
    /// It is more than one request may have. Trying again will not help.
    Request,
    /// Other clients hold too much at present.
    Node,
    /// It has used more CPU time than one request may.
    Cpu,
}

/// The memory that all of a node's clients may use together.
#[derive(Debug)]
pub struct Budget {
    limit: usize,
    used: AtomicUsize,
    shortages: AtomicU64,
}

impl Budget {
    /// A budget of `limit` bytes, none of them used.
    pub const fn new(limit: usize) -> Self {
        Self { limit, used: AtomicUsize::new(0), shortages: AtomicU64::new(0) }
    }

    /// The most that may be drawn.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// The most that one request may use. It leaves room for others, so a request that is too
    /// large usually learns so, rather than that the node is busy.
    pub fn request_limit(&self) -> usize {
        self.limit / 4 * 3
    }

    /// What is drawn now.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// How often anything has been refused with [`OverBudget::Node`].
    pub fn shortages(&self) -> u64 {
        self.shortages.load(Relaxed)
    }

    /// Raises what a holder has `drawn` until it covers `bytes`, if there is room.
    fn draw(&self, drawn: &mut usize, bytes: usize) -> Result<(), OverBudget> {
        let more = to_draw(bytes).saturating_sub(*drawn);
        if more == 0 {
            return Ok(());
        }
        let limit = if bytes <= MODEST_BYTES { self.limit } else { self.limit / 8 * 7 };
        let add = |used: usize| Some(used + more).filter(|&used| used <= limit);
        if self.used.fetch_update(Relaxed, Relaxed, add).is_err() {
            self.shortages.fetch_add(1, Relaxed);
            return Err(OverBudget::Node);
        }
        *drawn += more;
        Ok(())
    }
}

/// What a holder of `bytes` must have drawn. It goes in steps, so most changes draw nothing.
#[inline]
fn to_draw(bytes: usize) -> usize {
    bytes.saturating_sub(FREE_BYTES).next_multiple_of(FREE_BYTES)
}

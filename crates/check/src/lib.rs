//! Checks Abreast's promises from outside.
//!
//! This crate was written from the contract alone, and shares no code with the store. It [`record()`]s
//! what many clients send and get back, and [`judge()`]s that history against each promise. [`run`]
//! also starts a cluster of real processes, and injects faults while it records.
//! [`fuzz()`] attacks such a cluster with hostile requests instead.
//! The top of `judge/mod.rs` says which check stands behind which promise.

mod command;
mod fuzz;
mod history;
mod judge;
mod record;
mod stage;
mod wire;

pub use fuzz::{Fuzzing, fuzz};
pub use history::History;
pub use judge::{Report, judge};
pub use record::{Load, record};
pub use stage::{Coordinator, Fault, Setup, run};

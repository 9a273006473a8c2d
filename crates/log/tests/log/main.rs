//! The log, in memory and on disk.
//!
//! These tests are one program, since each program is linked and optimized by itself.

mod crash;
mod disk;
mod events;
mod fuzz;
mod levels;
mod old_segments;
mod packing;
mod remains;
mod sequencer;

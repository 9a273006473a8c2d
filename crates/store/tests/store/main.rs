//! The store, through its public interface.
//!
//! These tests are one program, since each program is linked and optimized by itself.

mod awaited;
mod bound;
mod cache;
mod deep;
mod expiry;
mod failing_engine;
mod full_disk;
mod hashing;
mod hot_shard;
mod memory;
mod model;
mod piled_up;
mod scrub;
mod stress;
mod tombstones;

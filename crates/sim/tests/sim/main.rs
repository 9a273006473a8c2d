//! The replication rules, under the simulator's faults.
//!
//! These tests are one program, since each program is linked and optimized by itself.

mod defects;
mod handovers;
mod last_copies;
mod losses;
mod rebuilds;
mod seeds;
mod stories;
mod upgrades;
mod zones;

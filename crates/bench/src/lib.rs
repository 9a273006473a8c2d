//! The benchmarks behind `abreast bench`.
//!
//! [`load`] sends the photo [`workload`] to any server that speaks Redis's protocol, checks the answers,
//! and measures latency and replication lag. [`commands`] times single commands. [`replay`] measures a
//! backup's replay alone, in one process.

pub mod commands;
pub mod load;
pub mod replay;
pub mod workload;

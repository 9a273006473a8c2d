//! Workloads and measurement.

pub mod commands;
pub mod load;
pub mod replay;
pub mod workload;

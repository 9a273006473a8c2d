//! Workloads and measurement.

pub mod load;
pub mod replay;
pub mod workload;

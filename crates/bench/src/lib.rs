//! Workloads and measurement.

pub mod load;
pub mod workload;

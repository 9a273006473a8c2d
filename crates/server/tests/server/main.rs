//! Client connections to real nodes in this process.
//!
//! These tests are one program, since each program is linked and optimized by itself.

#[path = "../common/mod.rs"]
mod common;
mod full_disk;
mod old_service;
mod parking;

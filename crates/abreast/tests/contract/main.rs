//! What docs/reference/contract.md says, checked from outside on real processes.

#[path = "../common/mod.rs"]
mod common;

mod answers;
mod blocking;
mod buckets;
mod changes;
mod client_list;
mod clocks;
mod cluster_port;
mod cold;
mod connections;
mod copied_folders;
mod current_reads;
mod damage;
mod databases;
mod expiry_index;
mod failed_node;
mod field_deadlines;
mod full_disk;
mod hashing;
mod incidents;
mod log_archive;
mod losses;
mod memory;
mod moves;
mod notifications;
mod old_formats;
mod once;
mod operating;
mod positions;
mod pubsub;
mod records;
mod recover;
mod refusals;
mod regions;
mod released_data;
mod rolling_upgrade;
mod seaweed;
mod sentinel;
mod serial_order;
mod sizes;
mod statistics;
mod texts;
mod tracking;
mod transactions;
mod up;
mod work;
mod zones;

use std::path::Path;
use std::process::Command;

use common::{Connection, Value, eventually, run};
use rand::{RngCore, SeedableRng};

/// The unit in which runs take space in a store's pool.
const EXTENT: usize = 128 << 10;

/// Bytes that do not compress, and that `seed` gives again.
fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Compiles C files of this folder into a `library` for `LD_PRELOAD`.
fn build_shim(sources: &[&str], library: &Path) {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/contract");
    let mut compiler = Command::new("cc");
    compiler.current_dir(folder).args(["-shared", "-fPIC"]).args(sources).arg("-o").arg(library);
    run(&mut compiler).success();
}

/// Writes as an application should, trying again while the primary says that it is overloaded.
#[track_caller]
fn write(primary: &mut Connection, words: &[impl AsRef<[u8]>]) -> Value {
    eventually("the primary takes a write", || {
        Some(primary.queue_words(words).receive()).filter(|reply| reply.code() != "TRYAGAIN")
    })
}

/// Runs `request` on `node` once it has all that `writer` has written.
#[track_caller]
fn after(writer: &mut Connection, node: &mut Connection, request: &str) -> Value {
    let at = format!("AT {} 1000 {request}", writer.ask("POSITION"));
    let is_behind = |reply: &Value| matches!(reply.code(), "TRYAGAIN" | "MASTERDOWN");
    let reply = eventually("it catches up", || Some(node.ask(&at)).filter(|r| !is_behind(r)));
    reply.list()[1].clone()
}

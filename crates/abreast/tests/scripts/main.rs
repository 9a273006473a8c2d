//! Scripts and functions, on real processes.

#[path = "../common/mod.rs"]
mod common;

mod against_redis;
mod cluster;
mod contention;
mod limits;
mod stored;

use common::{Connection, Value};

/// Runs a script. `rest` has the number of keys and the other arguments, between spaces.
#[track_caller]
fn eval(node: &mut Connection, script: &str, rest: &str) -> Value {
    node.queue_words(&Vec::from_iter(["EVAL", script].into_iter().chain(rest.split(' ')))).receive()
}

//! Ordinary work: requests that Valkey answers with the memory that a node has for its clients.
//! A node may refuse any hostile request, but it must answer these, whatever other clients hold.

use std::iter::repeat_n;

use anyhow::{Result, ensure};

use super::burst::{Burst, Manner, Request, Tally};
use super::words::{Word, word};

const MIB: usize = 1 << 20;

/// Building data of up to this size is ordinary, and so is reading it back. A size allows 128 bytes
/// for each argument, which is more than Valkey needs for a member.
pub(super) const MAX_DATA: u64 = 32 << 20;

/// How the errors begin that speak of a lack of memory.
const MEMORY_REFUSALS: [&str; 3] =
    ["ERR too much data", "TRYAGAIN this node has", "TRYAGAIN this connection is"];

/// Fails unless `tally` has a reply to every request of `bursts`, and none was refused memory.
pub(super) fn judge(bursts: &[Burst], tally: &Tally) -> Result<()> {
    let refusal = MEMORY_REFUSALS.into_iter().find(|refusal| tally.contains_key(*refusal));
    ensure!(refusal.is_none(), "an ordinary request got -{} …", refusal.unwrap_or_default());
    // Each connection also sends `HELLO` and `QUIT`.
    let sent = |burst: &Burst| u64::from(burst.connections) * (burst.requests.len() as u64 + 2);
    let (sent, replies) = (bursts.iter().map(sent).sum::<u64>(), tally.get("replies"));
    ensure!(replies == Some(&sent), "{sent} ordinary requests got {replies:?} replies");
    Ok(())
}

/// Reads and counts all of each key, whatever its type is.
pub(super) fn read_back(keys: impl Iterator<Item = Word>) -> Burst {
    const READS: [&str; 7] = [
        "get KEY",
        "hgetall KEY",
        "smembers KEY",
        "sintercard 2 KEY KEY",
        "zrange KEY 0 -1 withscores",
        "zintercard 1 KEY",
        "lrange KEY 0 -1",
    ];
    let reads_of = |key: Word| {
        READS.map(|read| {
            let fill = |part| if part == "KEY" { key.clone() } else { word(part) };
            Request { words: read.split(' ').map(fill).collect(), writes: false }
        })
    };
    Burst::plain(keys.flat_map(reads_of).collect())
}

/// A read-only client that queues a large block, and never ends it.
pub(super) fn hog() -> Burst {
    let requests = [Request::of("multi")].into_iter().chain(echoes(150, MIB)).collect();
    Burst { user: "reader", manner: Manner::NeverReads, is_block: true, ..Burst::plain(requests) }
}

/// Work that needs more than a fair share of a node's memory. Each burst is to be sent by itself.
pub(super) fn large_work() -> [Burst; 3] {
    let deep_pipeline = Burst { manner: Manner::SendsFirst, ..Burst::plain(echoes(25_000, 4096)) };
    let crowd = Burst { connections: 64, ..Burst::plain(echoes(1, 6 * MIB)) };
    [deep_pipeline, crowd, large_request()]
}

/// One request that needs the turn at a node's reserve of memory.
pub(super) fn large_request() -> Burst {
    Burst::plain(echoes(1, 60 * MIB))
}

pub(super) fn echoes(count: usize, bytes: usize) -> Vec<Request> {
    let words = vec![word("echo"), word("x".repeat(bytes))];
    repeat_n(Request { words, writes: false }, count).collect()
}

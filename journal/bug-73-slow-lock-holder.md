# B73: a slow request that held locks stalled unrelated reads and writes

## How it showed
`tests/bugs/slow_lock_holder_stops_all_writes.py`, also with `write`, and `wide_block_stalls_unrelated_reads.py`.

## Cause
A slow write ran with its shards locked, and so did a slow read that met an expiring key. Checkpoints, and every key of those shards, waited.

## Fix
A slow read takes no locks (B74). A slow write runs on a snapshot, then locks its shards, and commits only if no key that it declares has been written or wiped since, committed or not
(`Transaction::lock_if_unchanged`). Reads and checkpoints take the shard's lock as before. The expiry index's bounds are lowered again under the locks, since a sweep may have raised them.

If a key has changed, a write of over 50 ms reserves its keys, waits for earlier writes to commit, and does the same again. Other writers of those keys, and the sweeper, give way.
Nothing's correctness depends on that: validation still decides. If that run fails too, or the write is short, it runs under its locks.

## Test
`server/src/execute/slow/tests.rs` stages reads, writes, `FLUSHALL` and sweeps in the middle of a slow write.

## Cost
A slow write with no conflict runs once, where it ran twice. One whose reserved run fails too, by a `FLUSHALL`, a checkpoint or 2 s with no commit, runs three times, and all count towards `--max-cpu-ms`.
Every write reads one more flag. Speed was not measured.

## What remains
The first two are [B92](bug-92-slow-write-under-locks.md).
- A block that writes and needs every key, as with `DBSIZE`, still runs with all shards locked. If it is slow, all data commands wait.
- The last resort above holds its shards for a whole run. Validating, encoding and installing a large record are always done under the locks.
- As before, a slow write whose first run outlasts a checkpoint four times gets `TRYAGAIN`.

## Attack
An independent review ran pairs of blocks, each reading what the other writes, on three nodes while the cache was evicting. What was only read was a string, a member of a hash or sorted set,
a range of a list, an absent key, a deleted key and a remade one. Some followed the connection's own uncommitted write. No pair formed a cycle, `WATCH` lost no update, and `verify` passed.
Slow and quick increments of one key through two pauses and a kill of the primary were each applied once.

One way in remained. A write that was short on its snapshot ran again under its locks however long it had become, as when a client pipelines the write that makes a large key, and then a slow one that reads it.
That run may now read twice as much as the first, and 4 MiB. Then it lets go, and reserves its keys.
`a_write_that_was_short_only_on_its_snapshot_does_not_run_long_under_its_locks` failed without that.

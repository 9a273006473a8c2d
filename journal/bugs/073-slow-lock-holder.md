# B73: a slow request that held locks stalled unrelated reads and writes

Found by the review of a240445.

## How it showed
`tests/bugs/requests/slow_lock_holder_stops_all_writes.py`, also with `write`, and `wide_block_stalls_unrelated_reads.py`.

## Cause
A slow write ran with its shards locked, and so did a slow read that met an expiring key. Checkpoints, and every key of those shards, waited.

## Fix
A slow read takes no locks (B74). A slow write runs on a snapshot, then locks its shards, and commits only if no key that it declares has been written or wiped since, committed or not
(`Transaction::lock_if_unchanged`). Reads and checkpoints take the shard's lock as before. The expiry index's bounds are lowered again under the locks, since a sweep may have raised them.

If that run is lost, the write reserves its keys and runs again. At first a reservation was only a courtesy, with a run under the locks as the last resort. [B92](092-slow-write-under-locks.md) changed that.

## Test
`server/src/execute/slow/tests.rs` stages reads, writes, `FLUSHALL` and sweeps in the middle of a slow write.

## Cost
A slow write with no conflict runs once, where it ran twice.
Every write reads one more flag. Speed was not measured.

## What remains
See [B92](092-slow-write-under-locks.md#what-remains).

## Attack
An independent review ran pairs of blocks, each reading what the other writes, on three nodes while the cache was evicting. What was only read was a string, a member of a hash or sorted set,
a range of a list, an absent key, a deleted key and a remade one. Some followed the connection's own uncommitted write. No pair formed a cycle, `WATCH` lost no update, and `verify` passed.
Slow and quick increments of one key through two pauses and a kill of the primary were each applied once.

One way in remained. A write that was short on its snapshot ran again under its locks however long it had become, as when a client pipelines the write that makes a large key, and then a slow one that reads it.
That run was limited to twice the first one's reading, and 4 MiB. Since B92 it takes no locks.
`a_write_that_was_short_only_on_its_snapshot_does_not_run_long_under_its_locks` failed without that.

A second review, by somebody who had not written the commit path, read it against checkpoints, eviction, wipes, sweeps and a change of role. It then had nine clients send random quick and slow blocks to three nodes of 64 MiB,
with `WATCH`, `DBSIZE`, `KEYS` and `FLUSHALL` among writes to shared counters and sets, and replayed the blocks in the order of their positions against a model. Every reply matched, and `verify` passed. No lost update, revived key or early expiry was found.

It found two slow writes that were refused, and both are mended with B92:
- One that outlasts a checkpoint in every run got `TRYAGAIN` (`tests/bugs/requests/slow_write_among_others.py checkpoints`).
- One that names very many expiring keys and writes few kept missing its aim ([B74](074-expiring-keys.md#attack)).

# B27: one busy member made replay quadratic

Found by the review of a240445.

## How it showed

With one field of a large hash counted up 50,000 times a second, a backup that was paused for 6 s fell further behind for as long as the load lasted.
A restart took 273 s and a failover 65. A score, a growing ranking, a stack and a string's piece did the same. The scripts are in `tests/bugs/`, under B27.

## Cause

A member keeps a version for each unpublished batch, and each write copied them all. Nothing is published while the oldest batch waits, and nothing favoured it:
claims were served in order of arrival, and a shard's lock in none. The window was bounded only in bytes, which is tens of thousands of small batches.

## Fix

Replay is still parallel, and `sharded` is still the default.

- The window holds at most 128 batches, or four for each worker. This alone makes catching up linear; the rest keeps its factor small.
- A worker installs only a batch's last write of each member, as it did for headers.
- A claim is served in the log's order. A worker that finds a shard taken twice goes through the key's claim too, where it used to queue at the lock.
- A write steps over the old versions that stay, and no longer copies them.
- A slow reader of a hot key went through every version of its header since, with the shard locked against replay. One write in sixteen now unlinks those that nobody can read. This was found by reading, and not on a cluster.

The scripts' backups now served reads again 0.2 to 0.8 s after their pause, a restart took 1.6 s, and a failover 0.6 (one run each, on a busy machine).

## Test

`replay/tests/replay/backlog.rs` runs real commands on a primary's store, and replays its log with the oldest batch of each window held. It counts the store's steps and compares digests.
Before the fix, twice the backlog took 3.5 to 4.5 times the steps for each kind of key. Taking out the cap, the coalescing or the order of claims each fails it.
`a_write_does_not_copy_the_versions_that_slow_readers_keep` (`store/src/mvcc/shard.rs`) and `a_slow_reader_does_not_go_through_every_version_of_a_header_since` fail without the last two points.

On real processes, with 2 and with 32 replay threads, a backup was stopped for 3 to 6 s under nine other loads that ran flat out: a field of 100 kB, 300 hot fields, 40 hot keys, one write a batch,
`SUNIONSTORE`, `RENAME`, a hot deadline, and two with `FLUSHALL`. It served reads again within 2 s, or within 4 s with a `FLUSHALL` every 100 writes, as with serial replay.

## Cost

Behind one slow record, the other workers stop after 128 batches, where they went on for 128 MiB. The readable position waited for that record before too, but more is now left to do after it.
A worker sorts each key's writes by field, and the store counts its steps and looks for unread headers. Speed is not measured here. No format or protocol has changed.

## What remains

One key is still installed by one worker at a time.

## Attack

An independent review found no hole.

- Three nodes, with 3, 8 and 32 replay threads, took twelve kinds of write at once, most of them to hot keys, while clients read those keys on every node and checked sums and sizes.
  They went twice through a pause of 6 s, a restart, a rebuild, a failover and the old primary's return. Each time the node had the primary's latest write within 2.6 s.
  `verify` passed, and none of 15,000 reads was wrong. The machine was so busy that the load was only a few thousand records a second.
- The store and replay were compared with an exact model for some 450 seeds, with slow readers, roll-backs, restarts and constant eviction. Pages, pieces and the window were tiny,
  shards were found taken at random, and every second write unlinked headers. There was no mismatch and no hang.
- `tests/claims.rs` is as strict as the test of three workers that it brings back: the same assertions, in every order of the one lock, and it counts the outcomes. `tests/window.rs` only gained a test.
  The two tests of `backlog.rs` that were mended after they landed kept their limits. One now waits for 120 batches, since the window does not always admit 128, and still holds its batch until no other moves.

# B54: huge members of a sorted set kept nodes from starting

Found by the review of a240445.

## How it showed

Seventeen members of 30 MB took every node of 256 MiB past 900 MiB, and again at each start, with no client (`tests/bugs/memory/large_sorted_members_kill_every_node.py`).
Forty of 25 MB took a backup of 128 MiB to about 1 GiB (`large_sorted_members_outgrow_memory.py`).

## Cause

A sorted set's order has each member whole, as a field. A merge held a block and a copy of its field for each run, and so did the scrub, `verify`, `SCAN` and a read of a range. The merge was due again at each start.
Large values were held only once in a merge, but by each of eight threads.

## Fix

- A cursor keeps only the first 32 KiB of a field (`engine/src/lsm/bulk.rs`). The whole is read again when it comes first. Fields that start alike are compared two at a time, so the order is exact.
  Limiting a merge's inputs was not tried: scans have to read all runs, and a partition that cannot be merged stalls checkpoints.
- Threads take turns at objects of 2 MiB or more, and free their buffers afterwards.
- That alone left the second script's backup at 405 MiB, where its bound is 341. The rest is the way to the engine, which has a member twice in its record and again in the checkpoint's copy.
  So a new member may have 8 MiB at most. Those that a store has can be read, rescored, copied and removed. With 60 random members of 8 MiB, a backup of 128 MiB peaked at 242 MiB.

A store that the earlier build had given 15 random members of 30 MB, and took 900 MiB to verify, then started and verified in 138 MiB.

## Test

`engine/tests/memory.rs` bounds scans, lookups and a merge of 16 runs to four copies of one object. It failed without the fix. `engine/tests/engine/long_fields.rs` compares long fields that start alike with the model.
`a_sorted_set_takes_no_new_member_of_over_8_mib_and_keeps_those_that_it_has` is in `commands/tests/commands/behaviour.rs`.

## Cost

- `ZADD`, `ZINCRBY` and the commands that store a sorted set refuse a new member of over 8 MiB.
- A long field is read twice. Where members share a score and their first 32 KiB, each step reads one from every run: the last of 60 such members of 8 MiB took 28 s to find, on a busy machine.
- Objects of 2 MiB or more are merged by one thread at a time, and the scrub keeps its turn while it rests. Not measured. No format has changed.

## What remains

A log that the earlier build left with several members of 30 MB after its last checkpoint took a node of 128 MiB to between 405 and 535 MiB while it was replayed, once. That was [B90](090-backlog-of-huge-records.md).

## Attack

An independent review found no order in which the two turns could deadlock: a thread that has the turn to read waits only for the disk.
Ten commands with two fields, members or values of 30 MB each, for a hash, a set and strings, kept a backup of 128 MiB under 300 MiB, and both nodes under 280 after a start. A backup that has to catch up on such records does not stay there (B90).

Forty members of 8 MB with one score and the same first 40 KB gave the last by its rank in 18 to 21 s. Other clients' requests took at most 33 ms meanwhile, and `verify` took 4 s. That was left as it is.

# B118: a primary whose store alone is slow keeps its role

## How it showed

A review of what [B33](033-hung-store.md) had left. Each write to the primary's store takes 0.3 s, while its log is quick (`tests/bugs/failover/primary_with_failing_store_stays.py slow`).
Writes go on with no gap, but at a fifth of their pace, beside three healthy backups. `abreast switchover` ends it.

## Cause

A slow disk was judged by the log's syncs, and a store only by whether it stood still.

## Fix

That the primary holds back writes for its store is not enough, since a healthy one does so under the heaviest load, and the role would go round. But every node writes the same checkpoints.
So the engine times its last nine writes, write-backs and syncs, and the nodes compare those (`cluster/src/slow_disk.rs`). The primary orders an ordinary switchover if, for 3 s:

- its store holds back writes, since until then it harms nobody;
- one kind of call takes it 50 ms by the median, and ten times as long as a backup by the mean. A stall on a busy machine, on either side, thus counts against moving;
- at least half of the backups would be that quick afterwards, since their median sets the pace. So the role of two nodes stays.

The successor's log must pass the probe, and the backoff is that for a slow log.

## Test

`a_primary_whose_store_alone_is_slow_hands_over` in `crates/cluster/tests/cluster/bad_disks.rs` failed without the fix. The timer and the comparison have unit tests.
In the script's `slow`, the role moved and writes were back at their pace. In `all`, where every store is as slow, it stayed.

## Cost

Two readings of the clock and a lock for each write of the store; not measured. Protocol 8: `store_times` in each node's remarks.

## What is not judged

Reads that are slow and do end: a primary's are not those of its backups, so their times do not show that moving would help. Nor is a store most of whose calls are quick, unless it [stands still](033-hung-store.md).

## Attack

No needless handover was seen in four runs of up to 40 s, on three or four nodes of 64 MiB that shared one real disk, with a load average over 120 on 32 cores.
They were 40 KB values as fast as they were taken, the photo workload at its ceiling, and a primary that was stopped for 80 ms of every 120. Disks of different kinds were not tried.

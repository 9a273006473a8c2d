# B35: a stuck primary that cannot reach the coordinator stays

Found by the review of a240445.

## How it showed

`tests/bugs/failover/stuck_primary_without_coordinator_stays.py`.

## Cause

Giving way needed the primary's own swap.

## Fix

The rule of [B32](032-leader-that-cannot-call.md). The successor raises the epoch if the primary cannot. Only a node that reaches the coordinator is named.

## Test

`a_primary_that_gets_nowhere_gives_way_with_or_without_the_coordinator` in `crates/sim/tests/sim/defects.rs`, which fails under the mutation `KeepRole`.

## Cost

None beyond B32's.

## Attack

Two more ways in, both mended. Their stories in `crates/sim/tests/sim/defects.rs` failed before.

- A primary without the coordinator cannot drop a dead backup from the sync set, and named no successor while one was in it. With a hung store or a fitful disk it stayed for ever.
  It now asks whether the healthy nodes are a quorum, with itself if it can send its log (`a_primary_that_gets_nowhere_gives_way_though_a_backup_has_died`).
  If its log's disk is stuck too, two of four are out, and no election would be safe.
- A switchover, as for a slow or nearly full disk, needed the primary's trial swap. After 5 s without the coordinator it now goes ahead if the successor reaches it
  (`a_primary_that_cannot_reach_the_coordinator_has_its_successor_raise_the_epoch`). If etcd is full as well, writes stop for 1.8 s, and that successor is passed over for 10 s.

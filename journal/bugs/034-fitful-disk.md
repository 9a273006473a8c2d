# B34: a primary whose syncs hang most of the time stays

Found by the review of a240445.

## How it showed

`tests/bugs/failover/sick_primary_keeps_its_role.py fitful`: syncs hang for 2.7 s in every 4.

## Cause

Only an unbroken stall or slowness counted.

## Fix

The rule of [B32](032-leader-that-cannot-call.md). Every node adds up the time by which its syncs exceed 0.5 s, and is forgiven a quarter of all other time.
A primary with 4 s gives way if two backups have under 1 s. Its limit then doubles, up to 32 s, in case the slowness comes with the role.

## Test

`a_primary_that_gets_nowhere_gives_way_with_or_without_the_coordinator` in `crates/sim/tests/sim/defects.rs`, which fails under the mutation `KeepRole`. `the_role_stays_if_no_other_node_would_do_better` covers disks that are all bad.

## Cost

Not measured.

## What remains

Stalls that cost less than about a fifth of the time, beyond their first half second, do not move the role.

## Attack

The rule held in the simulator with a backup dead as well, and 911 times in 20,000 random runs. With the coordinator also out of reach it did not: see [B35](035-stuck-without-coordinator.md).

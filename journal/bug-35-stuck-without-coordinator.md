# B35: a stuck primary that cannot reach the coordinator stays

## How it showed

`tests/bugs/stuck_primary_without_coordinator_stays.py`.

## Cause

Giving way needed the primary's own swap.

## Fix

The rule of [B32](bug-32-leader-that-cannot-call.md). The successor raises the epoch if the primary cannot. Only a node that reaches the coordinator is named.

## Test

`a_primary_that_gets_nowhere_gives_way_with_or_without_the_coordinator` in `crates/sim/tests/defects.rs`, which fails under the mutation `KeepRole`.

## Cost

None beyond B32's.

## What remains

A switchover, which includes one for a disk that is merely slow or nearly full, still needs the primary to reach the coordinator.

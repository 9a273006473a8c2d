# B33: a primary whose store hangs refuses writes for ever

## How it showed

`tests/bugs/stuck_primary_never_gives_way.py`, and `sick_primary_keeps_its_role.py store`.

## Cause

Only an outstanding write of the log counted as stuck, and a primary that refuses writes has none.

## Fix

The rule of [B32](bug-32-leader-that-cannot-call.md). The driver says whether a checkpoint has stood still for a second, and whether the store holds back at least half of the writes meanwhile.
Such time counts as [lost](bug-34-fitful-disk.md). A successor's checkpoints must not have stood still for 4 s.

## Test

`a_primary_that_gets_nowhere_gives_way_with_or_without_the_coordinator` in `crates/sim/tests/defects.rs`, which fails under the mutation `KeepRole`. `a_primary_whose_checkpoints_stand_still_gives_way` in `crates/cluster/tests/cluster/bad_disks.rs` has a real store.

## Cost

Not measured. The driver reads two more counters in each tick.

## What remains

The role moves only once writes are held back. A store that is merely slow, or whose reads hang while its checkpoints go on, keeps the role.

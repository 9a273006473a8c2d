# B33: a primary whose store hangs refuses writes for ever

Found by the testers of `a240445`.

## How it showed

`tests/bugs/failover/stuck_primary_never_gives_way.py`, and `sick_primary_keeps_its_role.py store`.

## Cause

Only an outstanding write of the log counted as stuck, and a primary that refuses writes has none.

## Fix

The rule of [B32](032-leader-that-cannot-call.md). The driver says whether a checkpoint has stood still for a second, and whether the store holds back at least half of the writes meanwhile.
Such time counts as [lost](034-fitful-disk.md). A successor's checkpoints must not have stood still for 4 s.

## Test

`a_primary_that_gets_nowhere_gives_way_with_or_without_the_coordinator` in `crates/sim/tests/sim/defects.rs`, which fails under the mutation `KeepRole`. `a_primary_whose_checkpoints_stand_still_gives_way` in `crates/cluster/tests/cluster/bad_disks.rs` has a real store.

## Cost

Not measured. The driver reads two more counters in each tick.

## What remains

A store that was merely slow kept the role, which was [B118](118-slow-store-keeps-role.md). One that stands still gives way only once writes are held back, since until then it harms nobody.

So did one with a few hung reads among many that end, whose requests were never answered. Reads are now counted by the round in which they began, and a round ends only when those of the last have, so one hung read shows.
`primary_with_failing_store_stays.py one` failed before, and `one_call_that_hangs_shows_among_any_that_end` in `engine/src/lsm/pool.rs` tests the count. The node cannot take office again until that read ends.

## Attack

With the primary's reads hung, `tests/bugs/failover/primary_with_failing_store_stays.py reads` had no write for 40 s, and `status` named no trouble.
The engine now counts the reads that begin and end, and a second in which some are under way and none ends counts like a checkpoint that holds back writes.
`a_primary_whose_reads_hang_gives_way` in `crates/cluster/tests/cluster/bad_disks.rs` tests it. Each read of the pool costs two more atomic additions; not measured.

With each write to the store taking 0.8 s (`slow`), writes went on at about 50 of 40 KB a second, with no gap of a second. That was left.

## Attack on the last mend

With one read of 1.5 s on every node every 5 s, the role stayed where it was, as it should. With one read hung for good, the primary of three gave way. When the next primary's hung too, it kept the role, since a successor needs
a sound backup, and so did the primary of a pair. Writes went on at first, and a probe timed out once two or three reads hung on that node. `status` named the sick nodes of the three. A node with a hung read should be restarted.

# B244: a handover went to a backup that could not reach the coordinator

Found by a tester of the operator's tools. Nothing was lost.

## How it showed

One backup of three was cut off from the coordinator, and from nothing else. `switchover` or SIGTERM gave it the role, which it could not take, so writes stopped for 2.2 s and not 0.2 s.
If the primary's disk was nearly full, it was elected again after each such handover, and chose the same backup again. **No write was taken** in the 71 s that were watched, though two other backups had room.

## Cause

Reports say whether a node reaches the coordinator, but neither list of successors asked: that of `switchover` in `operate.rs`, and that of `slow_disk.rs`.

## Fix

Both put those that reach it first. It is a preference and no filter, so that a false report refuses no handover that would work. If no backup that qualifies reaches the coordinator, the handover is tried, and fails, as before.

## Cost

The successor may be one that has replayed less, or is further away. A tester had the near backups lose the coordinator and regain it just after the command, with a third backup 300 ms away.
The role went to that one, writes stopped for 2.0 s and not 0.3 s, and they were still slow 8 s later. If the outage lasts, the gap is 2.0 s where it was 5.1 s. The attack found nothing else.

## Tests

`tests/bugs/failover/handover_to_node_without_coordinator.py`, and `a_switchover_passes_over_a_backup_that_…` in the simulator's stories.

# B256: a recovery leaves an old build running at a level that it cannot read

Found by reading where rolling upgrades and [recovery](../decisions/coordinator-recovery.md) meet, and shown in the simulator.

## How it shows

A member is down while an upgrade is finished. etcd is restored from before that, and the member is started first, with the old program. The others start, and it stays in the cluster.

## Cause

The level was checked only at a start, on the ground that a start and `finish-upgrade` are swaps of one value. Recovery added a second way for the level to rise: a node with a newer copy amends the value, and keeps those that have already started.

## Fix

A node checks the level of every config that it adopts, and halts as it would at a start. The release that this protects is the older of the two, so it could not wait for the next.

## Test

`the_old_build_stops_when_a_recovery_raises_the_level_under_it` in `crates/sim/tests/sim/upgrades.rs`.

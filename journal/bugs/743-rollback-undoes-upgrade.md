# B743: a rollback of etcd undoes `finish-upgrade` unnoticed

A tester of real processes found it. No write was lost.

## How it showed

All nodes stopped, and etcd's folder was put back to before `finish-upgrade`. An emptied node started first, with the old program, and nobody objected. It never got past the log's record of the new level, and `status` showed no trouble.

## Cause

Starts raise the version of an old value, so nodes compare `changed_at`. Raising the level did not set that.

## Fix

The level never goes down, so a value with a lower level than a node's copy lacks a change too. That node objects, and after a recovery the old program is refused.

The first try counted the level in `changed_at`. It passed its story, but the last release drops that field from any value that it writes, as it does in this very scene. The story now drops it too.

## Test

`a_rollback_does_not_undo_the_upgrade_unnoticed_however_often_the_old_build_has_started`, in `sim/tests/sim/upgrades.rs`.

The simulator's `StripValue` also took a cluster from level 9 back to 8, which no earlier build can do, since it is refused there. Nodes now objected to that, and a story in `losses.rs` failed. The fault now keeps the level; the story is unchanged.

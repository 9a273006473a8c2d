# B38: a rebuild with no room stopped writes

Found by the review of a240445.

## How it showed

In `tests/bugs/disk_space/rebuild_without_room_stops_writes.py` a backup waits for room for its copy, and saves no log meanwhile. With one more node down, or both backups waiting, no write was taken.

## Cause

As in [B37](037-trust-stops-the-cluster.md): the wait was on the node's only stream.

## Fix

The same. The wait is now on the copy's own stream.

## Test

- The simulator's `a_backup_that_waits_for_its_copy_stands_in_for_one_that_fails` has the fault `HoldCopies`, and catches `LeaveLogForCopy`.
- `room::backups_that_have_no_room_for_their_copies_go_on_saving_writes` (cluster).

## Cost

See B37.

## What remains

A node that has lost its store, and has no room for a copy, still left the log while it waited. It could trim none of it, which would take the room that it was waiting for. That became [B102](102-no-store-no-writes.md).

## Attack

See [B37](037-trust-stops-the-cluster.md#attack). A node that has no room for the first round of its copy still saves the log, however long it waits.

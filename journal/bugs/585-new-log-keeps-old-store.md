# B585: a log that was begun anew kept a sound old store, and the disk stayed full

Found by a tester of the second fix of [B102](102-no-store-no-writes.md), which caused it. No release had that fix.

## How it showed

A backup with 375 MiB of data on a disk of 1211 MiB began its log anew. When the copy had come, its old store went to `kept/`, and every `SET` was refused for lack of room.

## Cause

A copy may borrow the margins if the old store is deleted afterwards. But a store that does not reach its node's log is kept. The guard against this held only if the old store was the larger one.

## Fix

A node with a sound store that holds data begins its log anew only if a whole copy fits beside that store without the margins.

## Test

`tests/bugs/disk_space/new_log_keeps_old_store.py`. The tester saw it fail without the fix.

## Cost, and what remains

On such a tight disk, writes wait for the copy. What has arrived of the copy is not counted in its favour, so they may wait where there was just enough room.

## A second fix: the old store goes

With more room the old store was still kept, until an operator deleted it. No new note was needed. `health.json` still says whether it was sound, and a way back with no loss on record says why it was out of use.
It is deleted if its checkpoint is of this history, and no later than the copy's. The script's `roomy` failed before that.

# B703: a restart for a missing name drops the writes of a truncated segment

Found by a tester of the core.

## How it showed

A job truncated the logs of both nodes and removed `store/`. Each restarted before its checkpoint past the hole, and all 900,000 keys were gone. Under load, a removed `log/` caused the same restart in 3 tries of 90.
A tester of storage lost both nodes' pools that way, with `rm -rf DIR/*` on nearly full disks.

## Cause

A missing name was a fatal error, and a node that has failed takes no checkpoint. [B695](695-deleted-store-folder-restarts.md) has the store's errors.
The log's came when a segment was begun before the folder had been made again.

## Fix

The writer makes the folder again and retries, up to ten times. It does not if the data folder has been moved, since the new segment would then be in somebody else's.

## On the way

Taking the checkpoint after any failure, as a clean stop does, was rejected. That needs a sound store and stopped workers, and a failed node has neither for sure.

## Test

`tests/bugs/storage/missing_log_folder_restarts.py`, which failed in 4 runs of 4 on the build before the fix. Both finders' scripts pass too.
`a_writer_that_has_failed_stays_failed` got its failure from a missing folder. It now puts a file in that folder's place.

## Cost

One more open file.

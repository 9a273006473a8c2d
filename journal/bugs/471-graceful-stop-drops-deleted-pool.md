# B471: a quiet node did not notice that its pool had been deleted

Found by a tester of the fixes for disks and recovery. The fix of [B439](439-deleted-pool-is-not-rewritten.md) had left it.

## How it showed

The pools were deleted, and 20 s later the nodes were stopped in order. None had its store afterwards.

## Cause

Only the saving of a manifest looked at the pool's name, and an idle node saves one about once a minute.

## Fix

Each look for a compaction first asks whether the pool has been deleted, and then saves the manifest.

## Test

`graceful_stop_drops_deleted_pool.py`.

## Cost

One `fstat` for each look.

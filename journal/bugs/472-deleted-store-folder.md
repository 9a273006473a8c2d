# B472: a node whose whole `store/` had been deleted exited before it wrote its pool again

Found by a tester of the fixes for disks and recovery. The fix of [B439](439-deleted-pool-is-not-rewritten.md) had left it, and 0.3.0 has it too.

## How it showed

Every node stopped with `No such file or directory`, and none had the data.

## Cause

By reading, the look for a compaction asked for the folder's free space before anything had put the pool back.

## Fix

That of [B471](471-graceful-stop-drops-deleted-pool.md), which comes before that question, and makes the folder again.

## Test

`deleted_store_folder_is_not_rewritten.py`.

## Cost

The store's notes go with the folder, so it begins a lineage of its own.

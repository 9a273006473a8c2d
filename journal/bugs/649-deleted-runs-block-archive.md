# B649: deleted runs that did not all fit were copied until the disk was full

Found by a tester of the fix of [B587](587-renamed-pool-goes-unnoticed.md), which caused it. No release has it.

## How it showed

With 160 MB in runs and 30 MB free, the runs were deleted on both nodes. The disks filled to the last byte, and `abreast backup` gave no answer.

## Cause

Each run asked only whether it alone would fit. The archive's checkpoint then had no room.

## Fix

That of [B642](642-restart-drops-deleted-runs.md): all are copied, or none. Compaction then rewrites them a partition at a time, and frees each as it goes.

## Test

`deleted_runs_block_archive.py`, which its finder saw fail.

## Cost

None.

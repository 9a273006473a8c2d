# B46: one merge that did not fit ended all checkpoints

Found by the review of a240445.

## How it showed

With most of the reserve lost, a large hash could not be merged. Its partition came to 64 runs, and then no checkpoint was taken again, not even that of `FLUSHALL` (`tests/bugs/disk_space/flushall_stalls_behind_unfit_merge.py`).

## Cause

A partition offered only its largest merge, and every checkpoint waited while any partition had 64 runs.

## Fix

- After a merge has found the disk full, its partition offers the largest that is due and writes at most half as much. If there is none, the large one is tried again.
- Checkpoints do not wait for a partition whose last merge found the disk full, since they may have the deletions that let it fit. Nor do they wait while a wipe is unsaved.

## Test

`small_merges_go_on_beside_one_that_does_not_fit` and `checkpoints_do_not_wait_for_a_merge_that_has_found_the_disk_full` in `engine/tests/engine/full.rs`. Both failed without the fix.

## Cost

Such a partition may have over 64 runs for a while, which slows its scans. Not measured. No format has changed.

## What remains

Once the reserve is lost, a partition's room comes back only when what is left of it fits: [B103](103-lost-reserve.md).

## Attack

The script passed again. Nothing else was tried.

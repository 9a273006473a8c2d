# B45: deletions used up the reserve

Found by the review of a240445.

## How it showed

On a full disk, deleting small members took room and gave none back, until deletions were refused too (`tests/bugs/deletions_use_up_reserve.py`).

## Cause

No partition was merged before 3% of it was garbage. By then the tombstones of all 32 had taken up to half of the room that was held for merging one.

## Fix

On a disk that is short, a partition is also merged once its newer runs have added 0.4% to it, and a merge would free as much. The reserve holds four times that for the whole store, beside the room for a merge.
The threshold for garbage alone was not lowered: the filters' errors would have a partition merged after every checkpoint.

In the script, with a store of 3,688 MiB, 457 MiB of members were deleted without a stop, and the room went from 217 MiB to 253.

## Test

`deletions_never_use_up_the_room_that_the_engine_has_asked_for` in `engine/tests/engine/full.rs`. It failed without the fix.

## Cost

The reserve is larger by a sixty-fourth of the data. A node that is short rewrites its store more often while deletions go on. Not measured. No format has changed.

## What remains

Small deletions are let in at about 1.3 MB of log a second whatever the room. By calculation, merges of under about 30 MB a second would not keep up with that for ever. That leads to [B103](bug-103-lost-reserve.md), and the README says so there.
It was not staged. Such deletions stop with 8 MiB left, so `FLUSHALL` still works, and a merge that no longer fits is now [pared](bug-103-lost-reserve.md#a-second-fix-paring).

## Attack

The script passed again. Nothing else was tried.

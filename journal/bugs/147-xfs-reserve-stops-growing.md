# B147: on XFS the reserve could not grow while it was larger than the free space

Found by a tester of full disks on real file systems.

## How it showed

One node was on XFS and one on ext4, in loop files, and another program left 760 MiB free on each. While a hash of 800 MiB grew by 149, the reserve on XFS stayed at 848 MiB,
and that on ext4 reached 1,016. Allocations failed 83 times, which only the debug log says. So the room for a compaction was counted, but another program could have taken it.
That was not staged, and no outage or loss was seen.

## Cause

The file was grown by allocating it from its start. XFS wants free room for the whole range, even where it is allocated already.
The reserve caught up only when a merge had drawn on it, or the log had given up enough.

## Fix

Only what is added is allocated.

## Test

`crates/vfs/tests/allocate.rs` fails without the fix, on any file system. The scene on XFS needs loop devices and 6 GiB, and depends on when merges fall, so it is not in `tests/bugs`.
Without the fix it showed in two runs of four, and one had no scene. With it, in none of two.

## Cost

None.

## Attack

The reserve is the only caller, and it did rely on holes being filled, after a sparse copy of the folder: [B154](154-copied-reserve-is-hollow.md).

# B45: deletions used up the reserve

Found by the review of a240445.

## How it showed

On a full disk, deleting small members took room and gave none back, until deletions were refused too (`tests/bugs/disk_space/deletions_use_up_reserve.py`).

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

## A second fix: slow merges

Small deletions were let in at about 1.3 MB of log a second whatever the room. By calculation, merges of under about 30 MB a second would not keep up with that for ever.

That was then staged with the real engine and the real allowance on a simulated disk that had only the reserve left, at a thirty-second of the size. A store of 1 GB kept up at 30 MB a second and not at 10, and one of 4 GB
not even at 30. With 3% of the data deleted no merge fitted, that was too little garbage for [paring](103-lost-reserve.md#a-second-fix-paring), and only `FLUSHALL` was taken from then on.

Now deletions wait once they have used the room that is owed to them, so that what is left is the next merge's (`Room::outrun`). They wait only while merges are due and fit. If one finds the disk full, waiting would gain nothing, and
a deletion may be what makes it fit. They do not wait for under 256 MiB of merges either, so small stores behave as before.
A merge that has found the disk full counts as such until its next try has ended, so deletions do not wait during that one.

Test: `deletions_wait_for_slow_merges_rather_than_take_their_room` (`cluster/src/room/endless_deletions.rs`), at 20 and 3 MB a second. It is deterministic, and fails without the fix.
It stands in for `Room::measure` and for the store's threads, and no real slow disk was tried. The script still passes.

Cost: on such a disk deletions get `TRYAGAIN` for a part of the time, and expired keys wait to be swept. With a first form of the rule that was a third of the time at 10 MB a second, for up to 9 s at once. It grows with the partitions' size.
Protocol 10: `awaits_merges` in each node's room.

## Attack

After the first fix the script passed again. The second brought [B215](215-deletions-wait-for-unfit-merge.md).

## The script's scene

In one full run the script could not set its scene: 61 MiB of the reserve were left. It filled the disk after fixed pauses, and on a busy machine merges were still under way. What they had borrowed went to the "other program", which is [B103's](103-lost-reserve.md) case and no new bug.
With the pauses cut short, that happened in two runs of four. The script now waits until both nodes are at rest. It keeps their disks short meanwhile, since more merges are due then: a first try did not, and merges began just as the disk filled.

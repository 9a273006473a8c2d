# B215: deletions waited for a merge that could not fit

Found by a tester of [B45's second fix](045-deletions-use-up-reserve.md#a-second-fix-slow-merges), which brought it. It was in no release.

## How it showed

Two nodes had a hash of 500 MB and 400 MB of small sets. Another program took the reserve and left 80 MiB, and merges wrote 10 MB a second.
After a few MB of deletions, every deletion was refused for 17 to 50 s at a time, even the `DEL` of the hash. That breaks P66. Nothing was lost.

## Cause

`Room::outrun` kept the room for merging the largest partition, even when that room was long gone. The sign that a merge did not fit was cleared by each small one that did.
So deletions waited for a pass over all the other partitions, and then for the large merge to fill the disk.

## Fix

Deletions wait only while the disk still has room for the largest partition. With less, they go on as they did before B45's second fix.

The bound leaves out the log's share of the reserve (16 MiB), on purpose. With it, the waiting would begin and end within 384 KiB, one checkpoint could carry a node past that, and B45 would be back.
Not waiting once any merge has found the disk full was turned down too: that merge goes last, so one failure would end the waiting for a whole pass.

## Test

`deletions_do_not_wait_for_a_merge_whose_room_another_program_has_taken` (`cluster/src/room/endless_deletions.rs`) and `deletions_wait_only_for_a_merge_that_fits` (`cluster/src/room.rs`).
Both are deterministic, and fail without the fix. In the tester's script the `DEL` is taken at once. That takes nearly two minutes, and was not kept.

## Cost

Once the largest partition's room has been taken, nothing holds deletions back for the smaller merges: such a node is in [B103](103-lost-reserve.md)'s state.
By reasoning, one that is left with the partition's size and under 16 MiB more can still wait for a merge that then fails narrowly. That was not staged. No format or message has changed.

## Attack

A tester ran the first case again, and the scripts of B44 and B45, and found nothing. Free room just above the largest partition was not tried.

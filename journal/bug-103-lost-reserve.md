# B103: once the reserve is lost, deleting part of the data may give no room back

Found by a review of what B44 and B46 had left.

Mended for small checkpoints. Open for larger ones, and for merges.

## How it showed

The journals of [B44](bug-44-checkpoint-outgrows-disk.md#what-remains) and [B46](bug-46-unfit-merge-ends-checkpoints.md#what-remains) admit it. Another program has taken all of the reserve but the log's share.

- A checkpoint of small deletions does not fit. A `DEL` of 200 MB behind it is acknowledged, and frees nothing.
- Half of a hash of 200 MB is deleted, with 40 MiB free. Nothing comes back.

By [B45's calculation](bug-45-deletions-use-up-reserve.md#what-remains), endless small deletions on a disk that merges under about 30 MB a second lose the reserve too. That was not staged.
`FLUSHALL` is the way out ([B100](bug-100-flushall-behind-backlog.md), and see what remains there), or more room, and `status` says how much is lacking.

## Cause

Room comes back when a merge has written what is left of its partition, and a merge sees only deletions that a checkpoint has saved. Both need room first, which is what the reserve is for.

## Fix

A checkpoint that has found the disk full may have 8 of the 16 MiB that were kept for the log. Until it is saved, further deletions free nothing, so that room was of no use to them.
On such a disk deletions are held to about 4 MB for each checkpoint, so theirs then fit, and the merges that follow give the room back.

The first try lent 15 MiB, as a wipe gets, to checkpoints and merges alike. It passed `checkpoint` too, and not `merge`. It was not kept: if the other program took that, under 2 MiB would be left,
where even `FLUSHALL` is refused. At 8 MiB the node is only where small deletions could have brought it before.

## Test

`tests/bugs/full_disk_with_reserve_lost.py checkpoint`, which failed without the fix, and `a_checkpoint_that_is_held_up_gets_only_the_room_that_deletions_could_have_used_up` in `room.rs`.
In `stolen` the other program takes what is lent, and `FLUSHALL` still works.

## Cost

If the other program does take it, deletions other than `FLUSHALL` are refused 8 MiB of log sooner. No format has changed.

## What remains

`large`, where 12 MB of deletions were unsaved when the reserve was lost, and `merge`. Both are expected to fail. No lending mends those, since the room is not there: that merge needs 100 MB, and 56 MiB are left in all.
A merge would have to free its inputs piece by piece, each step in the manifest, which is another format and another crash argument. That was not written.

## Attack

In `stolen`, both nodes were also killed and restarted on their full disks before `FLUSHALL`. They elected a primary, took it, and gave the room back, in 4 runs of 4.
One of those still exited with 1, with its store at 0 MiB. Its output had been cut short by a pipe, which is the likely cause.

# B103: once the reserve is lost, deleting part of the data may give no room back

Open.

## How it showed

The journals of [B44](bug-44-checkpoint-outgrows-disk.md#what-remains) and [B46](bug-46-unfit-merge-ends-checkpoints.md#what-remains) admit it. Another program has taken all of the reserve but the log's share.

- A checkpoint of small deletions does not fit. A `DEL` of 200 MB behind it is acknowledged, and frees nothing.
- Half of a hash of 200 MB is deleted, with 40 MiB free. Nothing comes back.

By [B45's calculation](bug-45-deletions-use-up-reserve.md#what-remains), endless small deletions on a disk that merges under about 30 MB a second lose the reserve too. That was not staged.
`FLUSHALL` is the way out ([B100](bug-100-flushall-behind-backlog.md), and see what remains there), or more room, and `status` says how much is lacking.

## Cause

Room comes back when a merge has written what is left of its partition, and a merge sees only deletions that a checkpoint has saved. Both need room first, which is what the reserve is for.

## Fix

None was tried. A merge would have to free its inputs piece by piece, each step in the manifest, which is another format and another crash argument.

## Test

`tests/bugs/full_disk_with_reserve_lost.py checkpoint` and `merge`, which are expected to fail.

## Cost

None, since nothing was changed.

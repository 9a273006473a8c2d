# B470: a deleted pool that had no room for its copy blocked every checkpoint and archive

Found by a tester of the fixes for disks and recovery. The fix of [B439](439-deleted-pool-is-not-rewritten.md) caused it, and no release has it.

## How it showed

With 910 MiB of data and 560 free, the node filled its disk again and again, and refused writes. `abreast backup` hung.

## Cause

No checkpoint could end until the copy had fitted.

## Fix

Without room, the node logs an error once, and goes on from the open file. Each checkpoint looks for room again. Checks read that file's handle, and `verify` fails.
`status` does not show this state, and a stop in it still loses the node's store.

## Test

`deleted_pool_without_room_blocks_archive.py`.

## Cost

None.

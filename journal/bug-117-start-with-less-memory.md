# B117: a node that starts with far less memory holds one large checkpoint's log

Open.

## How it showed

A review of what [B53](bug-53-reads-stop-writes.md) had left. All members have 8 GiB, 400 MB are written, and one starts again with 64 MiB. It replays all of that into memory (`tests/bugs/small_backup_outgrows_memory.py shrunk`).
So would a small member that a new primary has never heard from. `abreast verify` marks a checkpoint, so run it before lowering `--memory`.

## Cause

Nothing is evicted before a checkpoint, and those fall where the log says, so that the nodes' digests can be compared. That log was written for larger nodes.

## Fix

Not tried. The node would have to take checkpoints of its own in between, and leave that stretch out of the comparison, or else ask for a copy instead of replaying.

## Test

The script, which is expected to fail.

## Cost

None.

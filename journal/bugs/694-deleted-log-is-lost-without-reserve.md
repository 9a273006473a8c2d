# B694: on a full disk with no reserve, a deleted log is not written again

Found by a fixer, as the reason why the script of [B532](532-full-disk-leaves-log-deleted.md) was unsteady.

## How it showed

Another program had filled the disks, and taken the reserves while a checkpoint drew on them. Then `log/*.log` was deleted on both nodes.
They had under 6 MiB left, and tried for ever to copy 10 MiB. A stop exited with 1, and the writes since the last checkpoint were gone.

## Cause

The copy needed its room while the deleted file still took as much.

## Fix

If a copy finds no room, and the segment has no name left, the node reads it into memory, closes it, and writes the copy into the room that this frees.
A file without a name ends with the process too, so that risks nothing. If the room is taken first, the segment is read from memory, the log goes on in a new one, and the copy is tried again.

A renamed segment is left alone: closing it frees nothing, and the operator can rename it back. So is one that a huge record has made over twice the usual size.

## On the way

Punching holes in the old file as the copy advances would take no memory. It was rejected, since readers of the log would meet zeros.

## Test

`tests/bugs/storage/deleted_log_is_lost_without_reserve.py`, which fails on the build before the fix. The log's own tests have the room that is taken, and the renamed segment.

## Cost

One segment in memory, usually up to 64 MiB, until its copy is written.

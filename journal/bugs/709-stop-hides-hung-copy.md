# B709: a stop whose copy of a deleted file hangs at once exits with 0

Found by a tester of the fix of [B696](696-stop-hides-failed-copy.md).

## How it showed

A backup's log or pool was deleted just before SIGTERM, and the disk hung on the copy's first write. After 20 s the node exited with 0, and the file was lost.

## Cause

A stop that timed out took "no byte has been copied since it began" for "no file was lost".

## Fix

The process counts its copies that are under way. A stop that gives up during one exits with 1.
A disk that hangs before the node has noticed the deletion still gives 0, since asking it would hang too.
[B718](718-stop-hides-truncated-log.md) replaced both with one rule.

## Test

`tests/bugs/storage/stop_hides_failed_copy.py hung`, which fails on the build before the fix.

## Cost

None.

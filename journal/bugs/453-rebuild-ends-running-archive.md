# B453: with a low limit on open files, a rebuild ends an archive that its node is sending

Found by the tester of the fixes for disks and archives. It came with the fix of [B370](370-rebuild-runs-out-of-files.md). On 0.3.0 the rebuild itself never ends at that limit, which is worse.

## How it showed

With 512 files and 249 runs, `abreast backup` exited with 1, and called the store damaged.

## Cause

Runs beyond the store's share of open files are opened by name for each read, and the rebuild has moved their folder.

## Fix

`abreast backup` takes a newer copy when its node has been rebuilt, up to twice. That copy still has every write that was acknowledged before the command began.

A node refuses to read any archive of a store that it has closed. A rebuild that gets only what differs opens the same folder again, and may write over the old runs, so open handles would not do either (by reading).

Three other fixes were weighed, and none was written. A handle of the folder helps only if the old store is kept. Opening all the runs for an archive could use up the node's descriptors, which is B370 again. Hard links need room, which a full disk lacks.

## Test

`rebuild_ends_running_archive.py`, which was seen to fail without the fix. Its limit is 384 files, since at 512 a store once had too few runs to set the scene.

## Cost

At a usual limit, a rebuild makes the copy start again too, where it used to go on. An older `abreast backup` fails there, and has to be run again.

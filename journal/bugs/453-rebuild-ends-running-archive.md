# B453: with a low limit on open files, a rebuild ends an archive that its node is sending (open)

Found by the tester of the fixes for disks and archives. It came with the fix of [B370](370-rebuild-runs-out-of-files.md). On 0.3.0 the rebuild itself never ends at that limit, which is worse.

## How it showed

With 512 files and 249 runs, `abreast backup` exited with 1, and called the store damaged.

## Cause

Runs beyond the store's share of open files are opened by name for each read, and the rebuild has moved their folder.

## Fix

Only the message: it says that the node has been rebuilt. The command still fails, and has to be run again.

Two fixes were weighed, and neither was written. Opening the runs through a handle of the folder helps only if the old store is kept, and a sound one is deleted. Opening them all for an archive could use up the node's descriptors, which is B370 again.

## Test

`rebuild_ends_running_archive.py`, which is expected to fail.

## Cost

None.

# B696: a stop that fails to put deleted files back exits with 0

A tester of storage saw it in the code, and a fixer reproduced it.

## How it showed

A backup's log or pool was deleted just before SIGTERM, and the copy failed with `EIO`. The node exited with 0 and said nothing, so an operator would go on to stop the next.

## Cause

`put_back_at_last` took every error but a full disk for a sign that nothing was missing. After one about the log, it did not look at the store either.

## Fix

Only a folder that has been moved, or a store that is closed, has nothing to put back. Any other error makes the stop exit with 1.
The log's copy is tried for 3 s first, and the store's files are put back whatever became of it.

## Test

`tests/bugs/storage/stop_hides_failed_copy.py`, also with `pool`. Each failed in 4 runs of 4 on the build before the fix.

## Cost

A node that fails while it cannot copy a deleted log exits 3 s later.

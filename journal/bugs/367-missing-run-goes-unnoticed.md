# B367: a deleted run file passed `verify`, and later ended the process

Found by a tester of storage, in the review of 0.3.0.

## How it showed

One `ID.run` was deleted under a running primary. `verify` passed. Once the run had been merged away, the process exited with `No such file or directory`.

## Cause

Checks read through the open handle, and the failure to delete the obsolete file was fatal.

## Fix

A check opens the file by name ([B332](332-checks-read-page-cache.md)), so a missing run is marked, and rewritten from the open handle. A file that is already gone needs no deleting.
A pool that has been deleted or replaced is damage at the next checkpoint, before any log is trimmed for it, and the node restarts in place and is rebuilt.

## Test

`damage_that_only_the_disk_has_is_found_and_mended_from_memory`, `no_checkpoint_is_saved_in_a_pool_that_has_been_deleted`, and `missing_run_goes_unnoticed.py`.

## Cost

Three more system calls for each manifest that is saved. Not measured.

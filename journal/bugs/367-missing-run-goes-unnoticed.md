# B367: a deleted run file passed `verify`, and later ended the process

Found by a tester of storage, in the review of 0.3.0.

## How it showed

One `ID.run` was deleted under a running primary. `verify` passed. Once the run had been merged away, the process exited with `No such file or directory`.

## Cause

Checks read through the open handle, and the failure to delete the obsolete file was fatal.

## Fix

A check opens the file by name ([B332](332-checks-read-page-cache.md)), so a missing run is marked, and rewritten from the open handle. A file that is already gone needs no deleting.
A deleted pool at first counted as damage, which was worse: see [B439](439-deleted-pool-is-not-rewritten.md).

## Test

`damage_that_only_the_disk_has_is_found_and_mended_from_memory`, and `missing_run_goes_unnoticed.py`.

## Cost

Three more system calls for each manifest that is saved. Not measured.

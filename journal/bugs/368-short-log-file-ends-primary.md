# B368: a truncated old segment ended the primary

Found by a tester of storage, in the review of 0.3.0.

## How it showed

A segment behind the checkpoint was cut to half. When a backup asked for it, the primary exited with `failed to fill whole buffer`.

## Cause

The early end of the file was passed on as a failure of the disk. A segment or a spare that had been deleted would have done the same when it was trimmed.

## Fix

Blocks that are cut off read as bad sectors do, so they are damage. A file of the log that is already gone needs no removing.

## Test

`a_segment_that_is_cut_short_is_damaged_and_one_that_is_deleted_can_be_trimmed`, and `short_log_file_ends_primary.py`.

## Cost

None.

# B440: nodes acknowledged writes into a segment that had been deleted

Found by the tester of the fixes for disks and archives. 0.3.0 has it too.

## How it showed

`log/*.log` was deleted on three nodes. `verify` passed, and 500 writes were acknowledged 5 s later. After a kill, every log ended at its checkpoint.

## Cause

An open file takes writes and syncs whether or not it has a name.

## Fix

Ten times a second a node looks whether a segment from its checkpoint on has lost its last link. It copies each such segment back from its handle, and goes on in the copy.
If the copy does not fit, it goes on with the deleted file and tries again. If it fails otherwise, as when the whole data folder is gone, the node stops.

## Rejected

Looking before each acknowledgement. A write that is acknowledged just after the deletion is in no more danger than one just before it.

## Test

`deleted_segments_are_written_again_from_the_checkpoint_on`, and `deleted_segment_takes_writes.py`.

## Cost

One `fstat` for each such segment and look. Writes wait while a segment is copied.

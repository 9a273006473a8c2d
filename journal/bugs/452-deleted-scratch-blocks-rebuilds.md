# B452: a node whose empty `scratch/` had been removed could not be rebuilt

Found by the tester of the fixes for disks and archives. 0.3.0 has it too.

## How it showed

After `rmdir scratch` on a running backup, eight copies failed in 15 s.

## Cause

Only a start made that folder.

## Fix

It is made again when it is needed.

## Test

`deleted_scratch_blocks_rebuilds.py`.

## Cost

None.

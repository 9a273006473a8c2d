# B693: a cut-over from a replica's replica stopped short of an offset that it had been told

Found by a tester of the operator's tools.

## How it showed

The middle server answered, and had every write. The top could not be asked, and the last link delayed everything by 3.5 s. The cut-over exited with 0 without 100 keys.

## Cause

When it fell back on waiting for a lull, it dropped the middle's offset.

## Fix

It goes on to the further of the two.

## Test

`chain_forgets_masters_offset.py`, which failed on the build before.

## Cost

None.

# B727: a cut-over from Redis 6 without INFO took an old offset for the end

Found by reading the code.

## How it showed

The master was saving a file for another replica, and then took 100 writes. The cut-over exited with 0 without them.

## Cause

Without `INFO`, the import learns the offset as a new replica does. Redis 6 lets a new replica share a file that it is already saving, and tells it that file's offset.

## Fix

If the snapshot comes from a file, the import waits until that is whole, and asks again. The second one cannot have begun before the cut-over did. A plain import has long done the same.

## Cost

Such a cut-over lasts as long as Redis takes to save its data. With `INFO`, which the manual asks for, it costs nothing.

## Test

`tests/bugs/migration/cut_over_joins_older_snapshot.py`.

# B690: a plain import was given an older snapshot, and exited with 0 without the last writes

Found by a tester of the operator's tools.

## How it showed

The source, with `repl-diskless-sync no`, was saving for another replica. Writes were acknowledged and stopped, and only then did the import begin. It lacked them all.

## Cause

Redis gives a new replica the file that it is already saving, and makes up for that with later commands. A plain import reads only the file.

## Fix

If the source was saving, or will not say, and its snapshot comes from its disk, the import asks again. The first answer comes only when that save has ended, so the second is new.
Comparing offsets was rejected, since it needs `PSYNC` and `INFO`, and an Abreast source has no `PSYNC`.

## Test

`import_joins_older_snapshot.py`, which failed on the build before.

## Cost

In that case the source may save once more than it needed to.

# B688: an import advised `--flush` while its restarted source was only loading

A tester's lead, which a fixer reproduced. B676's fix caused it.

## How it showed

A killed follow was run again while Redis was reading its file. It said that it could not go on. A moment later it could have.

## Cause

Redis has a random replication id until it has loaded, and that was taken for another history.

## Fix

The import says that the source is loading, and writes nothing. It failed here before B676 too, since Redis refuses `PSYNC` meanwhile.

## Test

`loading_source_is_said_to_be_lost.py`, which failed on the build before.

## Cost

None.

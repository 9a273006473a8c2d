# B511: a scan that goes on at a lagging backup skips keys

Found by a tester who checked a record of requests against the promises.

## How it showed

A scan took its first page from the primary just after a database's first `SWAPDB`, and the rest from a backup that had yet to replay that. It missed about 430 of 2,000 keys, as on 0.3.0.

## Cause

The fix of [B424](424-scan-never-ends-in-mixed-cluster.md) took a cursor with another mark for one of 0.3 if the database had never moved. The backup's had not yet.

## Fix

That exception is gone. The fix of [B461](461-scan-of-flushed-database-in-mixed-cluster.md) already covers mixed clusters.

## Test

`tests/bugs/transactions/scan_on_lagging_backup_skips_keys.py`, which the tester saw fail. The unit test of the exception went with it.

## Cost

A cursor from before an upgrade starts its scan again, once, and so repeats keys: [B610](610-old-cursor-starts-again.md).

# B601: an import waits for hours on a primary that has fallen silent

**Found by:** A fixer, who read the client library for [a lead](../measurements/leads-of-import.md) about `read_lanes`.

## How it showed

The primary was paused while the importer asked about 1,000 names. The cluster failed over, and the import still waited 70 s later.

## Cause

The client library waits its 15 s for each reply of a pipeline, even after one has timed out. That makes three minutes for the marks, eight for a count of keys, and four hours for those names.

## Fix

All of the importer's pipelines, to the cluster and to the source, end at the first reply that does not come. No other tool uses that library's pipelines. It costs nothing.

## Test

`tests/bugs/migration/silent_primary_stalls_import.py`, which was seen to fail without the fix.

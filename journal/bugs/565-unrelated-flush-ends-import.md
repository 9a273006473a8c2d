# B565: a client's flush of its own database stops an import whose copy is empty

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). 0.3.0 has it too.

## How it showed

A followed queue had been drained, and a client flushed database 5. The import exited with "the cluster has been flushed".

## Cause

`FLUSHDB` of the only database that has keys deletes everything, and the imports' marks too.

## Fix

It moves the database to an empty space instead, if any import that has a claim has not written it. On a full disk it still deletes everything, since only that is sure to give room.

**Cost.** Those keys are deleted in the background. Not measured.

## Test

`tests/bugs/migration/unrelated_flush_ends_import.py`, which was seen to fail without the fix.

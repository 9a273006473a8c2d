# B700: the run after one that named a writable replica's own writes exited with 0 without them

Found by a tester of the fix of [B692](692-writable-replica-loses-own-writes.md).

## How it showed

A followed replica became writable after the first snapshot, and a client wrote to it. That cut-over exited with 1. The operator made it read-only and ran the import again, which exited with 0 without the key.

## Cause

The import's mark says whether anything has been left behind. It took in such a source only at a first copy.

## Fix

A run stores it in the mark when it starts, and again at its cut-over.

## Test

`tests/bugs/migration/rerun_forgets_writable_replica.py`. Both of its cases failed on the build before.

## Cost

One more write when a run resumes from a writable replica.

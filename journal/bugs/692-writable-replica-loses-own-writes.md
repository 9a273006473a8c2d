# B692: a cut-over from a writable replica exited with 0 without that server's own writes

Found by a tester of the operator's tools.

## How it showed

The source had `replica-read-only no`. A key that a client wrote there during the follow was not copied.

## Cause

A replica passes on only its master's commands, and its own writes move no offset.

## Fix

Nothing shows those writes, so the import names them as not copied, and exits with 1. It looks when it starts and at the cut-over. It misses a setting that is changed and changed back in between, or that a user without `INFO` cannot see.

## Test

`writable_replica_loses_own_writes.py`, which failed on the build before.

## Cost

It exits with 1 even if nobody wrote to such a replica.

# B717: a cut-over exited with 0 without what a replica took while it was briefly writable

Found by a tester of the fixes of B692 and B700.

## How it showed

A followed replica had `replica-read-only no` for five seconds, and a client wrote to it. The cut-over exited with 0 without that key.

## Cause

The import asked for the setting only when a run began, and at its cut-over.

## Fix

It also [compares the replica's count of writes with those that it passed on](../decisions/proof-of-the-last-write.md#a-replicas-own-writes), if a setting has been changed. That holds across runs.

## Test

`tests/bugs/migration/briefly_writable_replica.py`. Its control, and `a_replica_that_was_reconfigured_or_promoted_but_took_no_writes_allows_the_cut_over`, show that a changed setting alone is no reason to refuse.

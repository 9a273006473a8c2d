# B493: a follower deletes a key that a client has just made again

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client deleted one of the cluster's own keys, the source named it, and the client set it again. The source's value replaced it, with exit code 0.

## Cause

The importer asks whether the key has gone, and later deletes it with no condition.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). The importer asks nothing and deletes nothing: the primary decides in the transaction of the source's command. The tester's script waited for the importer's question, which is gone. It has a proxy hold the block back instead.

**Cost.** See that decision.

## Test

`tests/bugs/migration/retaken_own_key_is_deleted.py`, which the tester saw fail.
It fails on the build before the fix.

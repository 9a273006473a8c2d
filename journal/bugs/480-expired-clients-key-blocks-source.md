# B480: a client's expired key shuts out the source's writes

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client set a key for 100 ms during a follow. Two seconds later the source's writes to that name were left out, with exit code 1. It came with the fix of B447, and was never released.

## Cause

No key counts as expired in an import's block, and the hold keeps the sweeper away.

## Fix

A key that a client created is deleted first, if its deadline has passed. This does not cover the target of a `MOVE` or `COPY` into another database, which is still left out and named.

**Cost.** One more lookup for each such listed key. Not measured.

## Test

`tests/bugs/migration/expired_clients_key_blocks_source.py`, which the tester saw fail.

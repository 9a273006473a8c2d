# B491: `WATCH` misses a key that one block creates and flushes

Found by a tester of the fixes to transactions and time.

## How it showed

`EXEC` ran after another client's `MULTI, SET k, FLUSHALL, EXEC`. Redis gives nil. The key is absent at every position, so no reader can tell.

## Cause

A wipe drops its transaction's earlier writes, so the record has no trace of the key.

## Fix

A wipe keeps the names of the keys whose headers its transaction had written. The record deletes each of them after the wipe, unless it has been written again. That is the record that `FLUSHALL, SET k, DEL k` always gave, so every release reads it.

| rejected | why |
| --- | --- |
| Count every wipe, or every wipe that dropped a write, as a change of every absent key | It gives nils that Redis does not. |
| Write the deletions at each wipe | A script that writes and flushes in a loop would take quadratic time. |

## Test

`tests/bugs/transactions/watch_misses_write_flushed_in_block.py`, which failed before the fix, and four more rows in the contract's `watch_follows_its_own_database_through_flushes_and_swaps`.

## Cost

Those names count towards the record's 64 MiB, and take 64 bytes more each of the request's memory. Speed was not measured.

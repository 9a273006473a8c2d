# B491: `WATCH` misses a key that one block creates and flushes

Found by a tester of the fixes to transactions and time.

## How it showed

`EXEC` ran after another client's `MULTI, SET k, FLUSHALL, EXEC`. Redis gives nil. The key is absent at every position, so no reader can tell.

## Cause

A wipe drops its transaction's earlier writes, so the record has no trace of the key.

## Fix

None yet. Counting every wipe as a change of every absent key would give nils that Redis does not. Left to try: mark a wipe that has dropped writes.

## Test

`tests/bugs/transactions/watch_misses_write_flushed_in_block.py`, which is expected to fail.

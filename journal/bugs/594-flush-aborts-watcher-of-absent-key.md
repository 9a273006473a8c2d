# B594: after a swap, one flush aborts the watcher of an absent key

A tester saw it in a comparison with Redis, and its fixer reproduced it.

## How it showed

After `SWAPDB 0 1`, a client watched an absent key. One `FLUSHALL` or `FLUSHDB` made its `EXEC` answer nil. Redis runs the block.

## Cause

[B280](280-watch-misses-swapped-in-key.md)'s fix could not tell a wipe that brings a database home from a swap that does, with a wipe after it.

## Fix

The store keeps the catalog's recent versions by position, so `EXEC` asks where the database moved. Only writes from there on count, and only later wipes.
If that version is no longer kept, it counts from the `WATCH`, as before.

A block that swaps a database home and then wipes does both at one position. It now counts as two moves.

## Test

`tests/bugs/transactions/flush_aborts_watcher_of_absent_key.py`, on a primary and a backup. It fails on the build before the fix. Half of its rows must still abort.

## Cost

An `EXEC` whose database has moved looks through the catalog's versions since its `WATCH`.
A 0.3 primary counts such a block as one move, so a newer backup runs the `EXEC`. No client could have seen the key there.

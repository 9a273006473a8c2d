# B309: at a `SWAPDB`, a later `BLPOP` overtakes a waiter

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it shows

A swap brought in a list of one job. A `BLPOP` that had just arrived got it in 5 to 8 of 20 rounds, and the earlier one went on waiting.

## Cause

Queues are kept by stored key. Waiters moved to their database's new keys only when the swap was reported, after its locks were released. In between, a newcomer found no queue. A `FLUSHDB` had the same gap.

## Fix

The queues count their waiters by database and space. Before a command takes an item or joins a queue, they compare that with the space that it has found, and move the waiters first if it differs.

## What failed or was rejected

Keeping queues by database and name. Writes are reported by stored key, so a second index would still have to follow each swap.

## Test

`waiter_overtaken_at_swap.py`, which fails on 0.3.0.

## Cost

A look at a table of at most about 16 entries for each such command.

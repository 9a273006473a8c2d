# B518: `CONFIG GET notify-keyspace-events` shows what is not committed

Found by a tester of the promises.

## How it showed

A primary that had just been cut off showed a setting that the failover then undid. And in a block, `CONFIG GET` missed the `CONFIG SET` before it.

## Cause

It read the newest catalog, outside any transaction, as `INFO keyspace` did in B287.

## Fix

In a block it reads the block's view. Otherwise it waits for its connection's writes, and reads the committed catalog.

## Test

`tests/bugs/transactions/config_get_is_no_read.py`, which fails on the build before the fix.

## Cost

None.

# B380: a pipelined block is refused for data that its connection had just removed

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

A connection pipelines `LTRIM` of 150 MB to one element, and a block that copies the list. The block gets `-ERR too much data for one request`.

## Cause

A slow write's first run reads the committed prefix, which lacks the connection's last writes. A result is validated, but going over a limit was not.

## Fix

If a slow write goes over its memory or its CPU time while earlier writes of its connection are unconfirmed, it waits for them and runs again.
Waiting before every slow write was rejected: a bulk load would then have one write in flight for each connection.

## Test

`slow_write_misses_own_write.py`.

## Cost

A pipelined write that really is too large runs twice before it is refused.

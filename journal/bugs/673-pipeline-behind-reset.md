# B673: what is pipelined behind `RESET` escapes a stranger's limits

Found by a tester of clients, rights and TLS. It is what the fix of [B377](377-reset-escapes-stranger-limits.md) left.

## How it showed

Such a pipeline had 1,680 requests answered, and one of 21 arguments. Its tenth wrong password did not close the connection, though no later one worked.

## Cause

The worker answers what it has read before the connection goes back to the lobby, and only the lobby had those limits.

## Fix

The client keeps the count, for both. The worker also closes the connection at a request that is too large for the lobby.

## Test

`tests/bugs/memory/pipeline_behind_reset_escapes_limits.py`, which fails on the build before the fix.

## Cost

One more comparison for each request.

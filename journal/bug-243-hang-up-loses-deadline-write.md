# B243: a write with a deadline is dropped if its client hangs up without reading

A tester found it in attacking the fix of [B205](bug-205-unseen-pause-ends-keys-early.md), which caused it. No acknowledged write is lost.

## How it showed

Clients sent `MULTI`, `INCR`, `EXPIRE` and `EXEC` in one piece, and closed. 30 of 50 blocks never ran. Before that fix all did, as in Redis.

## Cause

While `EXEC` waits for a check of the clock, the replies before it go out. A client that closes with those unread resets the connection, and the node dropped it with its requests.

## The fix

If the socket fails during that wait, the connection leaves the socket alone, waits for the check, and runs what it has read. It fails at its next wait of any other kind, as it always did.

It waits only until 1 s after the request came, so a reset connection is still dropped within a second or two. If the check takes longer, the write does not run. Nor does what is still in the socket. `CLIENT KILL` ends the wait at once.

## What it cost

Such a connection keeps its memory for about 1 s more at most.

## Test

`tests/bugs/hang_up_loses_deadline_write.py`: none of 20 blocks ran without the fix, and all do with it.

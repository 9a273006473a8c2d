# B243: a write with a deadline is dropped if its client hangs up without reading

A tester found it in attacking the fix of [B205](205-unseen-pause-ends-keys-early.md), which caused it. No acknowledged write is lost.

## How it showed

Clients sent `MULTI`, `INCR`, `EXPIRE` and `EXEC` in one piece, and closed. 30 of 50 blocks never ran. Before that fix all did, as in Redis.

## Cause

While `EXEC` waits for a check of the clock, the replies before it go out. A client that closes with those unread resets the connection, and the node dropped it with its requests.

## The fix

If the socket fails during that wait, the connection leaves the socket alone, waits for the check, and goes on with what it has read. It fails at its next wait of any other kind, or its next try to send, as it always did.

It waits only until 1 s after the request came, so a reset connection is still dropped within a second or two. If the check takes longer, the write does not run. Nor does what is still in the socket. `CLIENT KILL` ends the wait at once.

## What it cost

Such a connection keeps its memory for about 1 s more at most.

## Test

`tests/bugs/clock/hang_up_loses_deadline_write.py`: none of 20 blocks ran without the fix, and all do with it.

## The attack, and what remained

540 connections were reset during a check, beside handovers, cuts and `CLIENT KILL`. All were gone within 1.3 s, with no busy loop, leaked descriptor or half-run block. TLS was not tried.

But with backups 40 ms away, 3 to 14 of 20 pipelines of 500 such writes lost their tail. 200 always ran. Without deadlines none did there, though on quick links those are cut short too.
By reading, the connection tries to send at every fourth turn, and fails there.

## The second fix

The [connection loop of rounds](../decisions/rounds.md) makes no more sends once the socket has failed. With that alone, all 20 pipelines of `hang_up_loses_tail.py` ran to their ends.
The connection also [reads ahead](242-deadline-pipeline-crawls.md#the-second-fix) during the check, so less is left in the socket.

# B95: a client of the master went on reading from the old primary

Found by a tester of the clients.

## How it showed

After a switchover, redis-py's `master_for` in a process that only reads stayed on the old primary for good. Of 2,000 reads, 55 to 77% missed a write that had been acknowledged before them.
It took a connection that had been idle (10 switchovers of 10), or one that reconnected at once (3 of 10).

## Cause

Such a client looks for the master only when it connects, and is never refused, since a backup serves reads. The old primary closed only the connections that had used it.
And it closed them while the other nodes still named it, so a quick client came straight back.

## Fix

No connection that may have been made to the primary is served as a backup's. Its next data command is refused, and it is closed. That takes in those that are accepted before a successor works,
or just after a stall, since they waited in the listener's queue. Connections that only ask a Sentinel's questions are left alone.

The old primary answers as before, but closes only once every node in touch has reached its successor's epoch, or after 0.9 s. Redis Sentinel keeps the same order.

To close every connection of the first two seconds after a handover would also have caught slow clients, but would cut off honest readers of the new backup.

## Test

Three tests at the end of `contract/sentinel.rs`, for an idle connection, a frozen primary and the order of closing, and `tests/bugs/clients/sentinel_client_stays_on_old_primary.py`. They fail without the fix.

## Cost

A client that waits for the close finds the new primary up to a heartbeat, 50 ms, later; and up to 0.9 s later if the old one cannot hear of it. Both are by reading.
An idle connection to the old primary gets one `TRYAGAIN`.

## What remains

A client that is slow between its question and its connection, or that connects to a restarted master though it is flagged `s_down`, reaches a backup. The node cannot tell it from a reader of backups.
Sentinel's rules for clients have them check `ROLE` for this reason.

This breaks no promise. P108 is of connections that were made to the primary, and this one is made to a node that is a backup, says so in `ROLE`, and keeps a backup's promises: one prefix, and no more than 2 s behind.
Its writes are refused. The two kinds of client send the very same bytes, so no rule in the node can turn away one and serve the other. `docs/use/clients.md` tells such clients to check, and the Python package does.

## Attack

A tester ran twelve of redis-py's readers through twelve each of switchovers, pauses, and kills and stops with an immediate restart. All ended on the primary.
With a password or TLS the fix had a hole: [B129](129-late-sign-in-stays-on-old-primary.md).

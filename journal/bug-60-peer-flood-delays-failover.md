# B60: a flood on the peer port delays a failover (open)

## How it showed

With members 30 ms apart and 3,000 silent calls a second, a failover took from 3 to over 20 s (`tests/bugs/peer_flood_blocks_failover.py`).

## Cause

A member's call counts as a stranger's until its handshake ends, and the oldest of 32 strangers makes room for each new one.

## Fix

None has been tried. See [B59](bug-59-strangers-exhaust-memory.md). The limit is low because each call has a thread and six file descriptors from the start, which a handshake does not need.

## Test

That script, which is expected to fail.

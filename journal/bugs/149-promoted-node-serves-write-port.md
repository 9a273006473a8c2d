# B149: HAProxy's write port read from a node that was about to get its role back

Found by an attack on the mend of [B136](136-balancer-reads-from-restarted-primary.md).

## How it showed

The role was handed over and straight back, before HAProxy had dropped the first node. For about 20 ms, reads through the write port missed up to 11 acknowledged writes.
With clients that connected all the time, 46 reads did so in 31 such round trips.

## Cause

A node turns away those who came for the primary, but not once it is named to lead: then it serves as a backup until it is promoted. That let in the clients of a balancer which knew it from its earlier epoch.

## Fix

While a balancer may still take it for the primary, it answers those clients with `TRYAGAIN` until it is promoted. Their connections stay open.

## Test

`tests/bugs/clients/promoted_node_serves_write_ports_readers.py`. It is timed, and failed in two of three runs without the fix. With HAProxy itself, by hand, no read missed a write in 25 round trips.

## Cost

A few refused reads, if the role comes back within 1.5 s.

## Attack

Nothing was found by reading, or in one more run of the script on a busy machine, with 8,060 reads. HAProxy itself was not tried again.

## Without a balancer

The Sentinels name a leader too, if its promotion takes over 0.9 s, and `get-master-addr-by-name` has no flag to warn of that. A client that went there got a backup's reads.
Now every connection that is made between a node's being named and its promotion gets `TRYAGAIN` until then, balancer or not. `tests/bugs/clients/named_leader_serves_masters_readers.py` slows the syncs to show it, and failed in three runs of three without this.

The cost falls on a backup's readers who connect at just that time, usually for some milliseconds. Connections that were open are served throughout. With no primary, a node gathers its status for each call.

A tester then took redis-py, ioredis and node-redis through 16 failovers, and the fix held.

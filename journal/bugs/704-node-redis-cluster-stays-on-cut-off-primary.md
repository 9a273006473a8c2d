# B704: node-redis's cluster client stays with a primary that is cut off

Found by a tester of clients. The fault is the library's, so it is listed in the manual, and not among the known issues.

## How it showed

The primary lost its peers and kept its clients. Another node took writes, and 15 s later node-redis 6.4 still got `CLUSTERDOWN`. It recovered only when the cut was healed. redis-py and ioredis moved on.

## Cause

A node that knows of no primary answers `CLUSTERDOWN`. This library asks for the slots again only after `MOVED` or `ASK`, or when it cannot connect.

## Fix

One was built: a node that may have been left out answered `MOVED`, to a member that it does not hear. The script then passed 3 runs of 3.
It was not kept, because a node cannot tell a cut from the death of the others. With two nodes of three killed, the last sent its clients to a dead one.
The manual promises `CLUSTERDOWN` there, and programs that wait on that error would break.

An application can make a new client after `CLUSTERDOWN`, or use Sentinel mode. [The manual](../../docs/use/clients.md#clients-for-redis-cluster) says so.

## Test

`tests/bugs/clients/node_redis_cluster_stays_on_cut_off_primary.py` shows the fault. Its case is `anew`, which makes a new client.

## Cost

None.

# B232: ioredis waited for a node that was loading

Found by a tester of the clients.

## How it showed

The primary came back with an empty disk before the election, while the Sentinels still named it. ioredis 5 connected to it, and wrote nothing for the 20 s that were watched after another was elected.

## Cause

Its ready check asks `INFO` once a second until `loading` is 0, and only then looks at the role. The node answers, so no timeout fires.
Version 6 does the same, but its failover detector gets it away, unless it misses the news.

## Fix

The advised code drops a connection that is not ready after 2 s, so that the client asks the Sentinels again.

`enableReadyCheck: false` was tried and does not help: the client stays, and gets `LOADING` for every command. It would also lose the check of the role.

## Test

`tests/bugs/clients/ioredis_waits_for_one_node.py loading` runs the page's own code. With version 5 it fails on the earlier page.

## Cost

One more line for the application, and a reconnection every 2 s while the node that is named is loading.

## Attack

It was attacked with [B230](230-ioredis-misses-failover.md), and held. The case for ioredis 6 passes without the fix too.

# B198: node-redis went back to the old primary, and read from it

Found by a tester of the clients. [B168](168-node-redis-stops-with-silent-sentinel.md)'s slower scans had widened it.

## How it showed

The primary and a backup were killed, and started 2 s later. An idle client with the advised settings then missed acknowledged writes in up to 2,000 reads, for 3.6 s. A switchover while its Sentinel was frozen did the same.

## Cause

The library reconnects to the same address by itself, and asks neither a Sentinel nor `ROLE`. It had lost its subscription too, so only its next scan showed that the node was now a backup.

## Fix

The advised settings have `reconnectStrategy: false`, so that every new connection follows a scan. The other scripts that run node-redis have it too.

## Test

`tests/bugs/clients/node_redis_returns_to_old_primary.py two`, which fails with `earlier`.

## Cost

[B199](199-node-redis-reorders-writes.md), which took a killed primary, was now also seen once at a switchover. The setting stays: an application can keep clear of B199, and could not of this.

## Attack

A tester had no stale read, and no lost or doubled write, in 4,974 operations through 12 faults.

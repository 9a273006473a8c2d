# B97: with the settings that we advised, a block ran without its WATCH

Found by a tester of the clients.

## How it showed

ioredis sent `WATCH` and `GET`, there was a switchover, another client changed the key, and `EXEC` succeeded. Three check-and-set loops lost 57 acknowledged updates in ten failovers.
node-redis repeated six values in ten.

## Cause

ioredis reconnects in silence, and sends the block on a connection that watches nothing. It does so on Redis too. docs/use/clients.md gave a recipe with `WATCH` for all clients, and warned only of resending.

## Fix

No node can mend it: a block on a new connection looks like any block that watches nothing. The settings for ioredis now include a connection that never reconnects, on which the block fails.

node-redis notices a lost `WATCH`, but sends a block again. The page said that this could not be turned off, and `maxCommandRediscovers: 0` does so.
With that, the tester's load repeated nothing in ten failovers.

## Test

`tests/bugs/clients/ioredis_failover.py watch`, for both versions. `node_redis_writes_twice.py` covers node-redis, through an outage too. Both fail with `earlier`.

## Cost

One more connection for each check-and-set at a time, which `WATCH` needs anyway. node-redis now gives its caller an error at a failover, and fails to connect while there is no primary.

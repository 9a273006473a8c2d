# B201: node-redis's timeout never fired while the application went on sending

Found by a tester who attacked the second mend of [B168](168-node-redis-stops-with-silent-sentinel.md).

## How it showed

The primary and a backup froze, so that there was no failover. A write had neither an answer nor an error in 25 s, though docs/use/clients.md said that it fails after 5 s.

## Cause

`socketTimeout` is an idle timer, which every command resets. The library's own timeout ends once a command has been sent.

## Fix

The advised settings have `commandOptions: { timeout: 5000, rejectInFlight: true }`. So have the other scripts that run node-redis.

## Test

`tests/bugs/clients/node_redis_timeout_never_fires.py`, which fails with `earlier`.

## Cost

The library calls that option experimental.

## Attack

The page's Sentinel client held through 12 faults and 4,974 operations, and its longest wait was 5.0 s. But the page's watcher lacked the timeout: [B208](208-node-redis-watcher-hangs.md).

# B208: node-redis's advised watcher hung on a frozen primary

Found by a tester who attacked the fix for [B201](201-node-redis-timeout-never-fires.md).

## How it showed

The primary froze, and the Sentinel client wrote to its successor within about 5 s. A loop on the connection that docs/use/clients.md advises for `WATCH` had neither an answer nor an error in 30 s.

## Cause

That connection had none of the Sentinel client's timeouts.

## Fix

It has them now, as the tester proposed, and so has the watcher in B126's script. The loop goes on after 5.2 s.

## Test

`tests/bugs/clients/node_redis_watcher_meets_frozen_primary.py` runs the page's own code, and fails on the earlier page. Nobody else has attacked the fix.

## Cost

A watcher's command fails after 5 s of silence.

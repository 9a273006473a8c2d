# B126: node-redis hung for good when a failover interrupted a watched block

Found by a tester of the clients, in the attack on [B97](097-block-runs-without-its-watch.md), whose new advice invited `WATCH` there.

## How it showed

Eight clients looped on a check-and-set inside `use`. After two or three failovers, one to seven of them never got an answer or an error again.

## Cause

By its source (6.4.0), a connection that is given back while it watches a key is reset first, and is lost to the pool if that fails. The pool has one.

## Fix

The fault is the library's. The advice is now to watch on a connection of one's own that never reconnects, as for ioredis.

## Test

`tests/bugs/clients/node_redis_watch_hangs.py`, with twelve failovers. It fails with `earlier`.

## Cost

One more connection for each check-and-set at a time.

## Attack

A tester had eight such clients raise two shared counters through nine freezes, switchovers and kills. None hung for good, and no update was lost or made twice.
A watcher does wait for a frozen primary until it thaws, since the advice gives it no timeout. docs/use/clients.md warns of that in general.

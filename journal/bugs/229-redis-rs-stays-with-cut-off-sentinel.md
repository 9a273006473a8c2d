# B229: redis-rs stayed with a Sentinel that was cut off

Found by a tester of the clients.

## How it showed

The first node in the client's list was cut off from the others. redis-rs found neither the primary nor a backup for as long as that lasted.

## Cause

It goes on to the next Sentinel only after an error. [B114](114-clients-stay-with-cut-off-primary.md) gave one to `SENTINEL master`, but redis-rs asks `masters` and `slaves`.

## Fix

On the Sentinel port, which is the only one that redis-rs accepts, those two are refused whenever `master` is.

redis-py asks `masters` too, and may use either port. Version 6.4 gives up on all Sentinels after `TRYAGAIN`, where it used to pass over `s_down`.
So the code for `masters` is `LOADING`, which it counts as a broken connection.

## Test

`tests/bugs/clients/redis_rs_stays_with_cut_off_sentinel.py` speaks the commands of redis-rs 0.32, and fails without the fix. It also checks how redis-py classes the error.

## Attack

The real redis-rs 0.32 gets past a cut-off node, and did not before. ioredis and node-redis are no worse.

## Cost

On the Sentinel port, redis-py 6.4 and 7.1 retry such a node for 2 to 8 s before they ask the next, once for each `Sentinel` object. 8.2.1 does not, and nothing has changed on the data port.
The advised `sentinel_kwargs` now turn those retries off, which took the delay away in all three versions.

# B504: after a switchover, a cache that uses `REDIRECT` is never told of writes

Found by a tester of the promises.

## How it showed

One connection listened for invalidations, and another read a key with `REDIRECT` to it. At a switchover the old primary closed the reader, which lay idle in a pool, and kept the listener. That got pongs, and no invalidation, for ever.

## Cause

A tracker that is dropped forgets its keys and prefixes, and told nobody. Its own client finds out by the closed connection, but a redirection's target does not.

## Fix

Whenever a tracker ends other than at its client's wish, its target gets an invalidation of everything. That covers a step-down, an eviction, `CLIENT KILL` and a broken socket. With `BCAST` the target is then closed, after its replies, since reading again would not bring the prefixes back.

## Test

`tests/bugs/messages/switchover_orphans_redirected_cache.py`, which fails on the build before the fix, with and without `bcast`.

## On the way

`CLIENT TRACKING OFF`, `RESET`, `QUIT` and an orderly close by the client send nothing, as in Redis. Handing the tracker to its target was rejected: each reconnection would add another.

## Cost

A listener's cache is emptied once for each reader that the node closes.

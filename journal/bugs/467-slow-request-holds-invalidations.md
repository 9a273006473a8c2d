# B467: a slow request holds its connection's invalidations up

Found by a tester of the fixes for caches, after the review of 0.3.0.

## How it shows

A connection with a cache ran a script of 10 s. The invalidation of a key that changed meanwhile came only at its end.

## Cause

The session, with its output, goes to the slow request's thread.

## Fix

Meanwhile the worker writes "invalidate everything" straight to the socket, once a second. The exact invalidations still follow the reply.

## What failed or was rejected

Sending the exact invalidations early. The slow reply may hold an older value, and would be cached after them.

Not mended: a connection that still has unsent or held replies when its slow request begins, and one that only takes another's `REDIRECT`. That needs the output to stay with the worker.

## Test

`tests/bugs/messages/slow_request_holds_invalidations.py`, which fails on the build before the fix. With the argument `redirect`, it shows a part that is still open.

## Cost

A request that takes over a second empties its connection's cache.

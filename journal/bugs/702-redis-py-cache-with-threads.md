# B702: threads that share a caching redis-py client get old values

Found by a tester of clients. The fault is the library's, so it is listed in the manual, and not among the known issues.

## How it showed

With no fault, two threads shared each client of the manual's example, on redis-py 8.2.1. Reads missed writes that were over 2.5 s old, and 11 s in a longer run.

## Cause

By reading: on a hit, the library drains the connection that cached the entry, even while another thread is using it. Replies and invalidations are then lost.

## Fix

None is possible in a node, which has sent the invalidation. The same script gets old values from Redis 8.
[The manual](../../docs/use/features.md#client-side-caching) now says to give each thread its own client. With that, none of 145,000 reads was old.

## Test

`tests/bugs/clients/redis_py_cache_with_threads.py` shows the fault, which is a race, in 5 runs of 5. Its case gives each thread its own client.

## Cost

None.

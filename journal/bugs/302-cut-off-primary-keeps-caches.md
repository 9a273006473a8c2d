# B302: a primary that is cut off leaves its clients' caches stale

Found by a tester of stock clients, in the review of 0.3.0.

## How it shows

The primary was cut off with a write in flight to a key that a client had cached. That client's cache gave old values of its other keys for all 45 s that were watched, while the node refused reads.

## Cause

"Invalidate everything" lay in the mailbox behind that write's invalidation, whose position never committed. Putting it there woke nobody.
By reading, it also waited in the output behind the client's own held reply, for the 5 s until that was given up.

## Fix

It has position zero, so it sorts first, and a push that comes first wakes its connection. It is also sent ahead of held replies. [One decision](../decisions/invalidations-in-time.md) has the design.

## What failed or was rejected

Sending it only ahead of the held replies. If they commit after all, the client may cache them while the node is still stale.

## Test

`cut_off_primary_keeps_caches.py`, and `a_primary_that_loses_its_lease_empties_every_cache_whatever_waits_for_a_commit` in `crates/abreast/tests/contract/tracking.rs`. Both fail on 0.3.0.

## Cost

A client with a held reply gets that invalidation twice.

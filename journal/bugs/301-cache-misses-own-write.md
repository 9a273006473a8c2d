# B301: a client's cache misses its own acknowledged write

Found by a tester of stock clients, in the review of 0.3.0.

## How it shows

Eight redis-py clients with the manual's cache each set a key and read it back, with no fault. 95 of 78,660 reads gave the value before the write.

## Cause

The reply to a write could leave without its invalidation. Threads put invalidations in a mailbox out of the log's order, and the connection stopped at the first that was not yet readable. And any thread could take the report of the write, and be late with it.
Reading found four more ways: another client's later write to the same key was noted first; a key stopped being awaited just before its invalidation was queued; a reply of over 64 KiB kept the invalidation in the mailbox; and a blocked `BLMOVE` was answered before its destination was invalidated.

## Fix

[One decision](../decisions/invalidations-in-time.md) has the design.

Two caveats in the manual admitted a stale cache, and are mended too. A blocked `XREAD` is tracked when it is answered. The keys that `SORT`'s `BY` and `GET` read are tracked.

## Test

The tester's script, `own_write_missed_by_cache.py`: 0 of 35,684. In `crates/abreast/tests/contract/tracking.rs`, `a_cache_never_misses_its_own_write_among_those_of_others`, `a_long_reply_does_not_part_a_write_from_its_invalidation` and `a_read_that_has_waited_is_tracked_from_its_reply_on` fail on 0.3.0.
The first version of the last one passed there: 0.3.0 loses a blocked read's keys only if another tracked client uses its thread meanwhile. No test stages the `BLMOVE`.

## Cost

A tracked client's write may wait for one more commit. Not measured.

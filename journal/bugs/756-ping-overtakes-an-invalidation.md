# B756: on the primary, a current `PING` overtakes the invalidation of an acknowledged write

Found by the check of the promises. No release had current reads.

## How it showed

A client with a cache read a key while a `SET` of it was under way, and got the old value. After the `SET` was acknowledged, a `PING` was answered with no invalidation before it, in 208 of 3,000 tries.

## Cause

A read that finds its key already written invalidates it at the log's newest position, which may be a later write's. So does a thread that notes a later write of the key first. The `PING` took only the invalidations whose positions were readable.

## Fix

It waits for the last position that is in its mailbox when it comes, which is at most one commit.

There was a second gap. A write can be committed, and read by another client, before its own request has queued the invalidations. The first fix left that, since the manual speaks of *acknowledged* writes. But a current read promises all that any client has seen, and the check met such a case once in 19,000 hits, from either cause.
So a write of an awaited key is now announced before it takes its position, until its report has been acted on, and the `PING` waits for those that may be readable. Other writes pay one atomic load.

## Test

`a_ping_on_the_primary_follows_the_invalidation_of_a_key_that_was_read_as_it_was_written`, in `contract/current_reads.rs`. Without the fix it failed in its first round.
The second gap has `a_write_is_announced_until_its_own_report_is_dropped` in the store, and `tests/promises/current_check.py`.

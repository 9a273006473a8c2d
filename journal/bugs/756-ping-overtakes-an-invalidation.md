# B756: on the primary, a current `PING` overtakes the invalidation of an acknowledged write

Found by the check of the promises. No release had current reads.

## How it showed

A client with a cache read a key while a `SET` of it was under way, and got the old value. After the `SET` was acknowledged, a `PING` was answered with no invalidation before it, in 208 of 3,000 tries.

## Cause

A read that finds its key already written invalidates it at the log's newest position, which may be a later write's. So does a thread that notes a later write of the key first. The `PING` took only the invalidations whose positions were readable.

## Fix

It waits for the last position that is in its mailbox when it comes, which is at most one commit.

The promise is of *acknowledged* writes. Another client can read a write a moment before its own request has queued the invalidations. Closing that gap would take a shared count of the writes in between, on every commit.

## Test

`a_ping_on_the_primary_follows_the_invalidation_of_a_key_that_was_read_as_it_was_written`, in `contract/current_reads.rs`. Without the fix it failed in its first round.

# B55: two writers took a node a fifth past its bound

Found by the review of a240445.

## How it showed

Values that grew from 1 kB to 100 kB took a node of 1 GiB to 1,599 MiB, where its bound is 1,326. The script is `tests/bugs/memory/resident_memory_passes_its_bound.py`.

## Cause

[The controller](../decisions/resident-memory.md#the-controller) looked ten times a second, took 20 s to shrink the cache, purged once in 5 s, and never slowed a writer. Those writers added some 500 MB a second.

## Fix

It looks every 10 ms, and begins to shrink the cache and purge at 64 MiB and a hundredth of `--memory` below the bound. Within 64 MiB of the bound the store is congested, so writes and replay wait.
Meanwhile the cache shrinks faster, and purges take up to a quarter of the time. The store heeds a new pressure at once, and not at its next measurement.

Nobody waits once the cache is at its least, so the wait ends even if nothing can be freed. What clients draw from their budget comes on top of the bound, and makes no writer wait.

The script's nodes now peak at 1,286 MiB. With twelve writers and values of up to 1 MB they peaked at 1,291, and no batch of writes took over 0.2 s.

## Test

The script, and `writers_cannot_outrun_it` in `crates/abreast/src/resident.rs`, which runs the controller against a simple model of such a load. Both failed without the fix.

## Cost

A node of 1 GiB now gives up cache and purges from 1,252 MiB, where it did from 1,294. In one pair of runs with two writers, their rate was about the same, and their slowest batch took 0.07 s for 0.02.
If something that is not cache keeps a node at the bound, writes or replay wait for [a third of the time](#attack) until the pressure is at its most, which takes up to 20 s.

## What remains

The controller is feedback, so one allocation of more than the margin, as for a record of 64 MiB, can still pass the bound for a moment. That is [B116](116-huge-value-beside-full-cache.md).

## Attack

The fix was worse than the bug where something other than cache filled a node. A preloaded library had one node of two map and touch more than its bound.
With `--memory 8GiB`, the cluster took no write for 20 s, whichever node that was, and such a backup refused reads for 19 s.

- **Waits are now rationed:** 0.75 s at a time, and beyond that a third of the time. The same backup then refused no read, and the longest time with no write was 0.4 s.
  To make up for it, the pressure rises twice as fast at the bound on small nodes: without that, `writers_cannot_outrun_it` failed. Purges have a thread of their own, so that a long one cannot prolong a wait.
  The test is `a_backup_that_stays_at_its_bound_stays_fresh`.
- **A second wait was older than the fix.** The pressure takes a twentieth of the cache a second, which on a large node is more than can be evicted, and writers wait for eviction.
  A backup of 32 GiB with 9 GiB in its table was shown a false resident size. Writes stopped for 4 s, and it refused reads for 2. The room now shrinks only as fast as eviction follows.
  A like run, with 10 GiB of larger values, which are quicker to evict, then refused nothing.
  The test is `pressure_takes_the_room_away_no_faster_than_eviction_follows` (`store/tests/store/bound.rs`).

Both tests failed without their parts. With 2 and 12 writers and values of up to 1 MB, nodes of 1 and 3 GiB stayed within their bounds.
Writers that outrun the freeing of memory for longer than their ration now take a node past its bound. That was not seen.

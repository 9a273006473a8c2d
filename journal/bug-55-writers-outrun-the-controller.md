# B55: two writers took a node a fifth past its bound

## How it showed

Values that grew from 1 kB to 100 kB took a node of 1 GiB to 1,599 MiB, where its bound is 1,326. The script is `tests/bugs/resident_memory_passes_its_bound.py`.

## Cause

[The controller](resident-memory.md#the-controller) looked ten times a second, took 20 s to shrink the cache, purged once in 5 s, and never slowed a writer. Those writers added some 500 MB a second.

## Fix

It looks every 10 ms, and begins to shrink the cache and purge at 64 MiB and a hundredth of `--memory` below the bound. Within 64 MiB of the bound the store is congested, so writes and replay wait.
Meanwhile the cache shrinks faster, and purges take up to a quarter of the time. The store heeds a new pressure at once, and not at its next measurement.

Nobody waits once the cache is at its least, so the wait ends even if nothing can be freed. What clients draw from their budget comes on top of the bound, and makes no writer wait.

The script's nodes now peak at 1,286 MiB. With twelve writers and values of up to 1 MB they peaked at 1,291, and no batch of writes took over 0.2 s.

## Test

The script, and `writers_cannot_outrun_it` in `crates/abreast/src/resident.rs`, which runs the controller against a simple model of such a load. Both failed without the fix.

## Cost

A node of 1 GiB now gives up cache and purges from 1,252 MiB, where it did from 1,294. In one pair of runs with two writers, their rate was about the same, and their slowest batch took 0.07 s for 0.02.
If something that is not cache keeps a node at the bound, writes or replay wait until the cache is at its least: by calculation about 3 s on a node of 1 GiB, and 20 to 30 s on one of 8 GiB or more.
That was not measured, nor was any node above 1 GiB.

## What remains

The controller is feedback, so one allocation of more than the margin, as for a record of 64 MiB, can still pass the bound for a moment.

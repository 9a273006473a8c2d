# Resident memory

**Decision, in force: two of mimalloc's settings are changed, and a controller shrinks the cache and purges if the process still reaches its bound,**
which is 1.1 times `--memory` and 200 MiB. It now [acts sooner, and holds writers back](../bugs/055-writers-outrun-the-controller.md).

**Problem.** Nodes of 12.5 GiB peaked at 1.13 to 1.20 times `--memory`, and overloaded nodes of 3 GiB at 1.3. We guessed at uncounted indexes, checkpoint copies and log buffers, and that was wrong.
A throwaway build counted the live bytes in each size class, beside mimalloc's own count of its pages. Two nodes of 3 GiB took about 20 million `viral` writes, overloaded, on a busy machine. One run each.

| the primary, at the end, MiB | before | after |
| --- | --- | --- |
| the table and the engine's index, which the store counts | 2,105 | 2,105 |
| other live bytes: the store's filter (192), buffers | 360 | 310 |
| empty room in pages of objects up to 10 KiB | 550 | 240 |
| the same, up to 64 KiB | 120 | 120 |
| the same, up to 512 KiB | 340 | 0 |
| free pages, the reserve (93), stacks and code | 410 | 400 |
| **resident** | **3,889** | **3,177** |
| the backup's | 3,825 | 3,058 |

- Small pages were full until eviction began. Then the evictor took over pages as it freed objects in them, and no other thread could use their room (inferred from mimalloc's source).
  Of three backups of 768 MiB under one load, the two with `page_reclaim_on_free` off peaked at 761 and 765 MiB, and the third at 842. All took 84 s of CPU.
- Each thread kept a page of 4 MiB for each size from 84 to 512 KiB, which huge pages made wholly resident. Only [a flag at build time](../../.cargo/config.toml) turns those pages off.

## The controller

A fixed allowance is a guess about the workload, so [a controller](../../crates/abreast/src/resident.rs) checks it against the kernel's figure.
Its first version (`a53082c`) acted in a band below the bound. In the run above that took almost nothing from the cache.
A client that queued a block of 700 MiB took a full node of 3 GiB to 3,963 MiB for a moment. A purge brought that to 3,113, and under further writes it settled at 3,344, with 14% less cache.
A smaller burst did more harm: four requests of up to 22 MiB left a full node of 1 GiB at 1,251 MiB, just under where it purged, with 490 MiB of table for 701 for good. Purging once a minute from two fifths of the band mended that (`eea3268`).

The first run at full size showed the price. Nodes of 12.5 GiB settle at 1.05 times `--memory`, which is in that part of the band. The primary's purge took most of a second and split a sixth of its huge pages,
and from then on half of the writes at 300,000 a second were slow. The wrong guess was that a steady load settles early in the band; it was tried only on smaller nodes, and with no look at latency.

| option | |
| --- | --- |
| a larger fixed allowance | no: every load pays for the worst one |
| steer by mimalloc's statistics | no: threads merge theirs late, and its count of huge objects went far below zero |
| pressure in proportion to the excess | tried. Without purging, the resident size never falls, so an overshoot costs cache for ever: a backup of 1 GiB kept 447 MiB of table for 656 |
| pressure as the square of the excess, with purges in the band | tried, as above |
| **nothing below the bound; at it, rising pressure and purges** | kept. Free pages under the bound cost no cache, so nothing needs purging there |
| no purging on nodes under 3 GiB either, with or without huge pages | no. With the proportional pressure, and before the first of the two settings, such backups of 1 GiB kept 447 and 496 MiB of table for 656. They took 9% and 2% less CPU, and had 45% and 21% more misses |

Three nodes of 1 GiB were paused, killed and rebuilt under 70,000 writes a second. The highest peak was 1,152 MiB, and 1,272 on the build before. The 1.8 GiB that was once seen under faults did not recur on either.

With less waste, huge pages cost a node of 1 GiB about 200 MiB, not 800, so they now start at that size. Beyond memory, two nodes on twelve cores of a busy machine
took 166,000 writes a second with them and 146,000 without, and peaked at 1,276 and 1,053 MiB (one pair).

Nodes of 12.5 GiB still grew to the bound by the eighth minute, so `1ccc062` left a quarter of `--memory` for buffers and fragmentation, where they had 18%. But both findings on such nodes
were made with [a fault in the allocator's arenas](arenas.md). Without that fault, and with the quarter, they stayed under `--memory` for the six minutes that were run. So the quarter was undone, since it costs a tenth of the cache.
With that much cache they then peaked at 13,370 MiB in 385 s, where the bound is 14,280. That they stay under it for ten minutes has not been seen.

## What eviction costs

On a backup of 1 GiB at a fixed size, the evictor took about a tenth of the CPU, at about 1 µs for each object, on a busy machine. It holds a shard's lock for one chunk of headers or a few pages.
A chunk of 32 KiB, the largest, has some 300 headers, so that should be 0.3 ms at most. That was not timed, and nothing was changed.

## A store of a fixed size

`scripts/bench-steady.sh`, with one backup, on a machine that was too busy for latencies to mean anything. No answer was wrong.

| `--memory`, albums | turnovers | live, MiB | the pool, as a multiple of that | peak resident, MiB | nine tenths of the pool back, after the last deletion |
| --- | --- | --- | --- | --- | --- |
| 1GiB, a million | 1.4 | 1,260 | 1.7 to 1.8 | 1,152 | 61 and 66 s |
| 256MiB, 40,000 | 16 | 60 | 1.7 to 2.1 | 262 | 34 s |

The first was before `page_reclaim_on_free` was turned off. In the second, the index, the keys, open files and threads stayed level.
In between, 280 MiB of live data took 1.9 to 2.9 times that. Checkpoints are large beside such a store, and the scrub holds on to all of its old runs, since it is one slice.
The reserve and the log come on top of the pool, and about 240 MiB of them stay when everything is deleted.

Two things do grow while keys come and go. The store's filter of evicted keys fills up, and then a new key costs a look at the engine's filters, as it does after any restart.
And deletions stay in the table until they are evicted, so such a load comes to use all of `--memory`, however little is live.

## Padding for alignment

Nodes of 12.6 GiB still ended the main job at their bound, with 13.8 GiB resident for about 10.3 counted. So they purged again and again, and only three fifths were left in huge pages.

**The cause was the `mimalloc` crate, which calls `mi_malloc_aligned` for everything.** That adds bytes to any size over 4 KiB, in case the block is not aligned. A chunk of 32 KiB therefore took a block of 40, and likewise for 8 and 16.
By arithmetic that was about 1.8 GB a node. Tests never showed it, since nodes under about 2 GiB have chunks of 4 KiB or less. We saw it when a count of the heap by size class had the filters, of 8 KiB each, in the class of 10.
`63c60304` asks for alignment only beyond a word's, and a test holds the store's usual sizes to their classes. In [full-size runs of four minutes](../measurements/main-job-four-minutes.md) with this and other changes, nodes peaked at 13,506 MiB or less, where they had reached 14,843. Ten minutes have not been run.

**A wrong guess:** that the table leaves holes in the allocator's pages as it shrinks. `e1137c18` built an address-ordered slab allocator for chunks. On nodes of 2 GiB after 23 million writes, mimalloc alone had left 4 to 6% of the chunks' pages empty.
Resident memory was 2,232 and 2,332 MiB without the slabs, and 2,217 to 2,314 with them. Pages of members do have holes: 20% on a primary, and nearly half on a backup, which is about 120 MiB.

**The filter of evicted keys** had a sixteenth of `--memory`, and now has half of that (`e60d96c8`). On nodes of 512 MiB that saved a tenth of the engine's lookups over the first 3.2 million writes: 656,000 against 726,000 on the primary, and 219,000 against 242,000 on the backup.
It now fills twice as soon. At ten times memory, by arithmetic, nearly half of new keys will have to ask the engine's own filters, and not an eighth. A store that has been restarted always asks those.

## Holes in huge pages

What a purge gives back from a part of a huge page leaves the resident size at once. But the kernel only queues that page for splitting, and prefers to drop page cache. One machine had queued 514,000 and split 131.
[Two nodes of 1 GiB](../measurements/beyond-memory.md#the-first-cause-memory-that-nobody-had) so held 850 MiB that no figure of theirs showed, which was two thirds of their page cache.

After each purge, a thread now calls `madvise(MADV_COLD)` on the heap. That splits the huge pages that have holes, and no others. The cgroup's sum then stayed within 50 MiB of its limit, and the primary read half as many pages.
One call over 1.2 GB took 15 to 540 ms on busy cores, during which no thread can map memory. So it goes by steps of 16 MiB, for an eighth of the time, and apart from the thread that purges. It took 0.7 s of CPU in 140 s.

It was not timed by itself on large nodes. On a machine with swap it also makes the heap likelier to be swapped out, until it is next touched. No test shows the freeing, since the kernel counts such pages only for a cgroup or the whole machine.

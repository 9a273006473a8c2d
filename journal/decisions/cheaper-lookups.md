# How cheap a lookup through the page cache can be

**No longer in force.** [The run cache](run-cache.md) has replaced it, and leaves to the page cache only runs that do not fit.

It was: **blocks still come from the page cache, by one system call each. The aim of 1 µs a lookup is missed: one that reads a block costs about 3.**
Two small changes stay, which save about 0.3 µs of a write on each node. A mapping, a denser cache of objects, reads in stages and other rules for eviction were each weighed or built, and lost.

## The problem

In the main job's ninth minute, lookups took 4.7 µs of a write on the primary and 1.9 on each backup. Eviction took 1.1 to 1.3 on every node.

## The method

A primary and a backup of 512 MiB took 34,000 writes a second for 200 s, with a thirtieth of the main job's users and albums, and each node's share of its reads from the start.
The build had 128 shards and huge pages, so that each shard had the chunks that it has at full size. With 4,096 shards, a visit's fixed costs are most of so small a node's eviction.
Two clusters ran at once on four cores of a machine with a load average of 60 to 110. **Each variant ran once, unless more runs are given.** No answer was wrong, and the nodes were identical after each run.
Counts are from the 5.0th to the 6.7th million writes, and agree between runs within 5% on the primary and 12% on the backup. Times are shares of a profile, and differences under a tenth mean nothing.

## Where a lookup's time goes

| µs a write on the primary, for 1.1 lookups that read a block and 0.45 that read none | |
| --- | --- |
| the kernel: the copy; finding the page; the rest of the call | 0.65; 0.6; 0.45 |
| finding the record in its block, and decoding it | 0.75 |
| the filters | 0.5 |
| decoding texts | 0.5 |
| keeping the answer for the request, and serving it | 0.5 |
| the handle, the extent and the count of reads | 0.4 |
| the index | 0.3 |
| the checksum | 0.15 |

The kernel's part alone is 1.5 µs a block, and it is a chain of cache misses that we cannot overlap. No other part is over a sixth.

## What stays

| change | its gain by itself |
| --- | --- |
| The evictor remembers the family of each *shape* of key, which is the key without its digits' values | Eviction's samples over the checkpoints': 0.24 and 0.24 before, and 0.19 to 0.22 in six profiles after. That is about 0.2 µs a node. Keys with letters in their ids gain nothing. |
| A thread's answers lie end to end under a table of four-byte slots | Keeping and serving them, over the kernel's part: 0.27 to 0.30 in four runs before, and 0.23 after. That is about 0.1 µs on the primary. |

## What lost

**A mapping.** It saved 6 to 8% of the clients' threads in a prototype. A bad sector or a cut file could be handled, by a signal handler that maps zeros, which then fail their checksum.
But Linux has no way to touch a mapped page without waiting for it if it is absent. `userfaultfd` does not cover ordinary files, and the answer of `mincore` is stale at once.
Only a locked page is sure to be there. Locked pages cannot be reclaimed, so they belong within `--memory`, and are then [a block cache of our own](block-cache.md), which needs more room than the whole table has.

**A denser cache of single objects, within `--memory`.** Evicted headers went to 512-byte buckets, with no position, links or index entry, and with only the id of their key. That is about half of the table's bytes for a small header.

| primary / backup | without | with, at first | with, at slower promotion and ageing |
| --- | --- | --- | --- |
| headers read from the engine, a write | 1.04 / 0.33 | 0.97 / 0.43 | 0.74 / 0.39 |
| hits of the new cache, a write | | 1.4 / 0.8 | 1.5 / 0.7 |
| the evictor's laps in a million writes | 3.8 / 3.6 | 22 / 15 | 28 / 20 |
| eviction, µs, beside a run without | 1.1 to 1.3 / 1.0 to 1.2 | 2.9 / 2.3 | 2.6 / 2.1 |
| clients' threads, against that run | | +14% / +44% | +10% / +37% |

A quarter of the room holds unsaved writes, and they become evictable a checkpoint at a time. The table takes up that swing by shrinking and growing. A cache that cannot do so leaves the table none, and the evictor then races.
With room left for the swing it would hold only a third more than the table does (by arithmetic), and each of its hits costs about 0.4 µs more than the table's. So it cannot pay while a miss costs 3 µs.

**Other rules for eviction.** They trade headers against members, and the sum hardly moves.

| lookups a write on the primary; on the backup | headers | members that exist | members that do not | ranges |
| --- | --- | --- | --- | --- |
| as it is | 1.02; 0.32 | 0.05; 0.04 | 0.42; 0.06 | 0.010; 0.005 |
| probation drained twice as fast | 1.04; 0.32 | 0.05; 0.05 | 0.42; 0.06 | 0.009; 0.004 |
| kept headers visited half as often | 0.94; 0.28 | 0.10; 0.06 | 0.66; 0.09 | 0.020; 0.012 |
| that, and a page that was not scanned counts a quarter | 0.80; 0.26 | 0.11; 0.06 | 0.72; 0.10 | 0.030; 0.015 |

The last two rows' stores were about 4% younger, which favours them.

**Reading all of a group's blocks first, and decoding them afterwards,** with one count and one handle for the group. The engine's own time over the kernel's was 1.15 and 1.24 on the primary, against 1.25 and 1.28, and the same as before on the backup.
That is too little for a second way to read a block. [The patch](../patches/cheaper-lookups.patch) is kept.

## Not built

| option | what it would save (estimated) | why not |
| --- | --- | --- |
| A filter for each large collection | 0.3 µs on the primary | An absent member already costs no block. Adding evicted members to it would cost each of four nodes a tenth of that. |
| A byte of each record's hash at the start of its block | 0.35 µs a block | It is a new format, and 1.5% more disk. |
| Writes to the pool aligned to 512 KiB, for larger folios | 0.1 µs a block | Too little to measure here. |
| A quarter more `--memory` | a quarter of the primary's lookups, and a third of a backup's | It is the largest gain left, where the files still fit in the page cache. The figure is that of a store a fifth younger. |

## Wrong guesses

- *The table wastes most of its room on probation.* Probation had 7% of it. Unsaved writes had 23%, and kept headers 45 to 52%.
- *The layers around the system call cost a third of a microsecond, and a batch would save it.* It saved a tenth of a microsecond at most.
- *A quick build shows where the time goes.* It inlines so little that iterators' adapters were a tenth of its profile.

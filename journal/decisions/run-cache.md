# The run cache

**Decision, in force: a node keeps the bytes of its runs in its own memory, within `--memory`, for as long as they about fit. A lookup then costs 1 µs, where the page cache's cost 2.8.**
`abreast up` gives its nodes the memory that the page cache no longer needs. Runs that do not fit are left to the page cache, or [their hot answers are cached](answer-cache.md).

It replaces the decisions of [a block cache of our own](block-cache.md) and [cheaper lookups](cheaper-lookups.md).

## The problem

In the main job's ninth minute a write caused 1.0 to 1.2 lookups on the primary and 0.3 to 0.45 on each backup, at about 3 µs each. In a profile of that minute, group lookups were 13% of the primary and 7% of a backup. Over half of that was `preadv2`, a chain of cache misses that cannot overlap.

Two earlier caches of our own were turned down because they had to come out of the table's memory. That took the node's share as fixed. But the machine was already spending 7 to 12 GB a node on the same bytes, in the page cache.
An earlier version of this design saved 5 to 10% of the clients' threads as an option, and was lost with its branch.

## The design

| choice | why | the alternative |
| --- | --- | --- |
| Pieces of 32 KiB, each there or not | The table's chunks have that size, so each can use what the other frees. A run can be given up or loaded a little at a time. 3% of blocks cross a boundary, and are copied. | One allocation a run: its size is not known while it is written, and it would need fresh pages, which are dear in a virtual machine. |
| Under the run's file, and not beside it | Merges, scans and exports read from it with no change. | |
| Epoch-based reclamation | One pin for a whole group. | An `ArcSwap` for each run: two atomic operations at each of three stages. |
| Filled as it is written; the page cache gets none of it | The bytes are held once, and no more fresh memory is touched than before. | |
| Smallest runs first | They are the newest, and need no counters. | By measured hits. Not tried. |
| Loaded after a start only once a lookup has needed the run | A start still reads no block, and an idle node reads nothing. | |
| The checksum is still verified at each lookup | It costs 0.07 µs, and a block that has rotted in memory is read again from the file. Loading needs to know nothing about blocks. | Once, on loading. |

## Its gain by itself

One thread looked up random keys in a store of 26 million, 683 MB in up to 16 runs a partition, with the processor's cache disturbed between groups. One process ran both ways, twice each, on a busy machine. Medians, in µs a lookup:

| | the page cache | the run cache |
| --- | --- | --- |
| headers, in groups of 16 | 2.71; 2.66 | 1.03; 1.01 |
| in groups of 8 | 2.92; 2.76 | 0.92; 1.14. On idle cores, 0.78. |
| in groups of 2 | 3.11; 3.49 | 1.57; 1.54 |
| members that exist, in groups of 8 | 3.11; 3.22 | 1.43; 1.44 |
| members that do not | 0.24; 0.27 | 0.24; 0.37 |
| a scan of 24 members | 6.8; 7.6 | 5.4; 5.7 |

At full size, in one run on an older processor of which the host took a tenth, the two functions that are most of a lookup were 5.1% of the primary's client threads. That is about 1 µs for each of its 1.23 lookups.
The table had 9.4 GiB and the runs 8.2, of a `--memory` of 22.6. The process peaked at 23.5 GiB, and its bound is 25.1.

## The split

The gain is that of memory which the page cache had. **Taken from the table, it loses.** Two clusters of a primary and a backup ran side by side, once, with 600 MiB a node and about 800 MB of runs, all in the page cache. Both were overloaded.

| in the last 20 s: the primary; the backup | the table has all | the engine has 70% |
| --- | --- | --- |
| the table, MiB | 339 | 107 |
| lookups a write | 2.7; 0.68 | 3.8; 1.9 |
| of which reads of the file | 1.6; 0.67 | 0.77; 0.34 |
| µs a write, in all | 58; 36 | 93; 60 |

Most of the loss is outside the client threads, probably because a table that is mostly unsaved data keeps the evictor racing. So the engine's share fades out between 1.25 and 1.75 times the size that fits, unless lookups go to the disk, and the table always has room for three checkpoints, which is [now four](late-split.md).
Those thresholds, and the share of 70%, come from arithmetic on this one run and from the main job's size. They were not searched for.

## What it costs

- A restarted node finds none of its runs in the page cache. Until it has loaded them, at up to 16 MiB a step, its lookups go to the disk.
- The memory cannot be reclaimed by the kernel, as the page cache could.
- Between about half of `--memory` and the point where the share has faded, the table is smaller than it was, and that range was not measured.

## Not built

Of a lookup's 0.78 µs, fetching the block takes about 0.13, the filters 0.10, the index 0.10, finding the record 0.25, the checksum 0.07 and decoding 0.04.

| option | what it would save (estimated) | why not |
| --- | --- | --- |
| A byte of each record's hash at the start of its block | 0.2 µs a lookup, or 0.35 with no checksum: under 1% of a write on four nodes | It is 3% more disk, written three times, and the disk is the tighter limit. |
| Fewer filter probes, by a table of each key's last checkpoint, or by interleaving the runs' filters | 0.05 to 0.3 µs a lookup | At full size the fullest partition had only 10 runs. |
| One directory of all keys for each partition | 0.5 µs a lookup | It takes 2 GB, and every checkpoint and merge of every node would have to keep it. |
| No lookup for members that cannot exist | 0.15 µs a write on the primary | They already cost only the filters. |

## Wrong guesses

- *A block that fails its checksum means a damaged store, as it did with the page cache.* A script that changes a value in a node's memory also hit the cache's copy, and could no longer set its scene. Such a block is now given up and read again. A rebuild's sender does not check what it sends, so only its receiver would notice.
- *No fault test can tell.* Two expected a node to stop when its file rots. With the run in memory, the scrub finds the rot and the node rewrites the run. They now run on nodes with no run cache, and two more cover the mending.
- *A cheap lookup makes a much smaller table best.* Lookups and eviction both grow as the table shrinks, and together they cost more than the cheaper lookups save.

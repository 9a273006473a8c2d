# Large merges are divided among threads

**Decision, in force: helpers merge slices of a mebibyte into blocks in memory, and the merge's own thread appends them to one run. The files do not change.**

**Problem.** A hot collection is one key, so it lies in one partition, and one thread merged it: 10 to 13 MB a second for tiny members on a busy machine. [Checkpoints no longer wait for that](hot-partition-starved.md),
but a collection that grows faster than one thread merges would still hold writers back. The usual subcompactions, by ranges of keys, cannot divide one key.

## Options

Only the last was built.

| | |
| --- | --- |
| Each thread writes a run of its own | A merge would leave as many runs as threads, and a scan reads a block of each. |
| Each thread writes extents of one run | A block's checksum covers its offset, which depends on all earlier slices. Gaps or a table of pieces would change the format. |
| A pipeline: one thread merges, another compresses | At most twice as fast. |
| **Blocks in memory, appended by one writer** | It only has to copy each block and seed its checksum again. The manifest, the crash argument and the room for a merge are untouched. |

Cuts come from the inputs' indexes, as a hash and a separator, so choosing them reads nothing. A helper starts at its key's first block, to learn of a clear, and then jumps. It never reads beneath a clear what a merge on one thread would not.

Helpers are started for each round, and their number doubles while the pacer sleeps for less than half of a round. A paced merge therefore has none, and takes no cores from clients in bursts.

Each slice reads about two blocks of every input again. That is 4% for ordinary blocks, but by calculation 60% for twenty runs of members of 16 KB. The first version divided those too, and
[B45](../bugs/045-deletions-use-up-reserve.md)'s script, which needs quick merges of such members on a full disk, failed in two runs of three. Merges of large objects now stay on one thread.
It then passed eight runs of eight, with 35 to 148 MiB to spare, where `c0f0f06` had 27 and 56. Its verdict counts the output of a merge that is under way, up to 115 MiB, so it remains a near thing.

## Its own gain

One collection in 12 runs, on real files. The machine had three times as many busy threads as cores, so the merge's own thread's CPU time is the better measure of how long it would take. One run each.

| seconds: wall; own thread; all threads | 1 thread | 8 threads |
| --- | --- | --- |
| 24 million empty members, 154 MB | 13.0; 11.9; 11.9 | 4.9; 4.5; 13.1 |
| 4.8 million values of 100 bytes, 173 MB | 3.8; 3.4; 3.5 | 1.7; 1.0; 3.6 |

So it is 2.6 to 3.6 times as fast, for 5 to 10% more CPU, and the run is under 1% larger. That is well short of eight: the own thread also merges a slice in each round, sets every bit of the filter, and writes.
Before the filter's buckets were prefetched, its times on eight threads were 5.8 and 1.5 s, but the machine's load varied as much.

## The filter

A filter's segment is sized by its items, and a collection lies in one segment. So the writer held eight bytes for each member until the last, which is five times the filter, and [cost the cache gibibytes](hot-partition-starved.md#the-cache).
Past 262,144 items, a merge now sizes the segment as the sum of its inputs', and afterwards folds it in half for as long as that leaves 14 bits an item. A collection that is often overwritten may so keep up to 28 bits.

## Tests

The random histories, with their faults and crashes, also run with slices of 100 bytes and up. `engine/tests/engine/divided.rs` counts the helpers' share of one collection, and compares the result with one thread's.

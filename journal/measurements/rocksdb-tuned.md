# RocksDB at its best

RocksDB has since [lost a race and left the build](../decisions/lsm-engine.md). `3f1b4a5` is the last commit that has these settings.

**Decision: LZ4 in blocks of 2 KiB; compaction of 8 to 15 similar runs, and never of everything for growth's sake; garbage collection by sampling;
and `MultiGet` in jobs of eight lookups.** No mmap, no Zstandard, no dictionary.

**Problem.** RocksDB was to be compared with an engine of our own, and [0.1's settings](../decisions/engine.md) were not its best. They kept up to 22 runs, never batched reads,
and gave space back only after two to three times the data had been written again.

**How it was measured.** Six million writes of the `viral` photo workload left 7.5 million objects. A throwaway program dealt half of them at random into 16 checkpoints of one column
family, in a memory file system, read them on one thread, compacted them to one run, and read again. Times are CPU time; reads are the best of three passes. **The machine had two to three
times as many busy threads as cores: the same settings gave 9.5 to 11.8 µs, so time differences under 25% mean little.** Sizes are exact. The objects are in 0.1's layout, with
its repeating texts, which flatter dictionaries a little. Nothing here was measured from a disk or inside a node.

## Blocks and compression

Each pair is 16 runs, then one run. "Apart" is `separate_key_value_in_data_block`.

| | bytes an object | write; compaction, ns | present key, µs | scan of 32, µs |
| --- | --- | --- | --- | --- |
| LZ4, 4 KiB (0.1), three runs | 71.4; 69.7 | 431 to 498; 837 to 1,087 | 9.5 to 11.8; 6.1 to 8.0 | 139 to 153; 10 to 14 |
| the same, mapped | 71.4; 69.7 | 407; 986 | 8.8; 4.7 | 96; 8 |
| 4 KiB, apart | 71.2; 69.6 | 470; 766 | 8.3; 5.6 | 105; 9 |
| the same, restarts every 64 | 70.7; 69.0 | 497; 955 | 9.1; 6.1 | 105; 9 |
| 2 KiB | 74.7; 73.0 | 474; 1,218 | 7.6; 7.7 | 82; 14 |
| **2 KiB, apart,** two runs | 74.5; 72.8 | 441 to 508; 984 to 1,117 | 10.2 to 10.9; 6.6 to 7.5 | 80 to 84; 12 to 13 |
| 1 KiB | 80.0; 78.3 | 481; 1,133 | 8.0; 7.4 | 69; 15 |
| 1 KiB, uncompressed | 96.0; 94.4 | 264; 923 | 6.4; 4.4 | 68; 15 |
| LZ4HC as `bottommost_compression`, 4 KiB | 68.3; 66.7 | 823; 1,477 | 11.9; 8.6 | 132; 14 |
| LZ4, 2 KiB, a dictionary of 64 KiB | 66.3; 64.8 | 1,612; 2,484 | 9.3; 8.3 | 156; 14 |
| Zstandard 1, 2 KiB | 61.8; 60.2 | 980; 2,127 | 14.7; 8.5 | 186; 14 |
| Zstandard 1, 4 KiB | 57.8; 56.2 | 872; 1,723 | 19.3; 15.8 | 247; 23 |
| the same, a sampled dictionary | 55.2; 53.6 | 1,449; 2,420 | 19.3; 14.0 | 332; 22 |
| the same, a trained one | 53.5; 51.9 | 3,643; 2,579 | 35.5; 17.6 | 292; 31 |
| 2 KiB, a finalized one | 54.8; 53.1 | 1,916; 3,121 | 19.8; 13.7 | 307; 26 |
| 1 KiB, a trained one | 56.4; 54.6 | 4,492; 4,378 | 21.5; 11.8 | 279; 20 |

Blocks of 2 KiB cost 4.5% of the disk and 0.16 bytes of index an object. Their gain is in scans over many runs; for point lookups it is within the noise, as is the gain from "apart".
Mapping saves about a fifth of a lookup, but a bad sector would be a signal, and the filters would leave the memory budget.

**If the disk's space ends a run while cores are idle, use Zstandard 1 in 4 KiB blocks for compactions' output only.** That is 23% less than the chosen settings,
for about 0.7 µs more an object in each compaction and twice the cost of a miss. It needs the crate's `zstd` feature.

## Runs

With 4, 8 and 16 runs of 4 KiB blocks, an absent member took 1.3, 4.4 and 5.0 to 7.4 µs, and a scan 27, 89 and about 150. The same objects under RocksDB's own compaction, as 48 checkpoints and then as 200:

| starts at; narrowest | runs, mean | runs, most | bytes written an object | compaction, ns an object |
| --- | --- | --- | --- | --- |
| 17; 8, and everything at 270% growth (0.1's middle) | 8.6; 10.0 | 16; 16 | 142; 200 | 969; 1,613 |
| 17; 8 | 8.5; 10.1 | 16; 16 | 144; 188 | 1,000; 1,323 |
| 12; 12 | 7.1; 10.2 | 14; 22 | 144; 195 | 861; 1,550 |
| **8; 8** (the partitions start at 8 to 15, to take turns) | 6.1; 8.0 | 12; 16 | 144; 216 | 867; 1,723 |
| 6; 6 | 4.8; 7.2 | 10; 14 | 197; 212 | 1,492; 1,539 |
| 4; 4 | 4.1; 5.5 | 8; 11 | 216; 286 | 1,624; 2,065 |

Ten minutes are a few dozen checkpoints, for which eight is the narrowest that rewrites an object only once.
RocksDB's read-triggered compaction was read and not run: it merges level 0 into the next run, however large that is.

## `MultiGet`

| µs a key, 16 runs, the chosen blocks | singly | 2 of one partition | 8 | 32 |
| --- | --- | --- | --- | --- |
| present | 10.9 | 7.4 | 6.0 | 8.3 |
| absent | 6.2 | 5.4 | 2.9 | 2.0 |

Its reads of a disk still go one after another. So `submit` sorts a batch by hash, and shares it among the pool's threads eight at a time. That number is a guess.

## Giving space back

RocksDB's trigger compares the newer runs' size with the oldest's. At 60% it would rewrite a store that only grows again and again, and it would still miss a large collection
that one range deletion hides. So a thread samples each partition whose files have changed, at 16 places spread evenly over its bytes, and
compacts it if under 65% of the entries there are live. It looks at one partition a second. A store that only grows pays for the samples alone.

Tests show the estimate within 0.1 for growth, overwrites, deletions and a range deletion, and a wipe's space coming back unasked. Its limits: it counts entries, so it underrates large values that were replaced by
small ones amid other small ones; it waits while a snapshot is open; and its compaction, one at a time, is not paced.

**Wrong guesses.** That a dictionary would make small blocks free: it triples the cost of writing. And that block size would matter most for a point lookup: the number of runs does.

# An LSM tree of our own, or RocksDB

**Decision, provisional: nodes run on our own LSM tree, because RocksDB could be made to run a node out of memory and cannot be crash-tested. It has not yet earned its place on speed.**
The rule is that ours stays only if it is 1.3 times as good in the ten-minute run or beyond memory, in three paired runs, and no worse in the rest. Beyond memory it has so far tied, in memory it lost 14%,
and the other comparisons have not been made. **`3f1b4a5` is the last commit with RocksDB,** [tuned](rocksdb-tuned.md) and with [the new miss path](one-miss-path.md). Measure against that.

Since this was written the engine has gained [a pool](extent-pool.md), [another codec](block-codec.md) and [another estimate of garbage](garbage-estimate.md). The race against RocksDB has not been run again, so the decision is still provisional.

**Problem.** 0.1 was not fresh for ten minutes at 160,000 writes a second. A miss cost 18 to 26 µs of CPU, and the store took 110 to 150 bytes a write, where one machine's disk allows 70 to 95.
Then [the fuzzer](fuzzer.md) showed that RocksDB holds large objects whole. Twenty-two checkpoints of one 60 MB string took a 256 MiB node to 1.9 GiB, and sixteen members of 20 MiB took a 64 MiB node to 2.6 GiB.
Forty such strings, or forty members of 20 MB, now peak at 601 and 673 MiB on a 256 MiB node, and the fuzzer's round passes.

## The paired runs

One 32-core machine, four nodes and the load, in turn. RocksDB is the tree of `3f1b4a5`, and ours that of `42ac469`. Every answer was right, and the nodes were identical after each run.

| | RocksDB, seeds 7101 to 7103 | ours |
| --- | --- | --- |
| the ceiling in memory, 15 s, writes a second | 232,451 (its host took the cores); 600,697; 603,042 | 514,583; 529,188; 515,978 |
| the ceiling with `--memory 512MiB` after 36 million writes, from the page cache, 30 s | 70,975; 69,811; 63,124 | 65,632; 66,741; 62,976 |
| acks' p50 and p99 there, ms | 82 to 109; 926 to 1,353 | 18 to 23; 1,781 to 1,972 |
| the whole run, with its preload and `verify`, s | 256; 238; 253 | 212; 215; 209 |
| the primary's CPU in it, s | 2,466; 2,295; 2,383 | 1,893; 1,835; 1,815 |
| a backup's, s | 787 to 879 | 829 to 874 |
| on disk, all nodes, GB | 26; 26; 25 | 16; 17; 17 |
| a backup's peak resident memory, MiB | 793 to 819 | 908 to 989 |

Both keep about an eighth of their rate beyond memory, where we want half. That run seems to measure the cache more than the engine. In a shorter one like it, the single evictor thread was 91% busy during the preload,
and the primary held writes back from time to time. By calculation, the engine's indexes and filters take over half of so small a node's budget. Neither was followed up.
The loss in memory is probably the checkpoints: Zstandard for LZ4, and a probe of every older filter for each object. The probe has since become a sample, and this was not measured again.

## The design, and what lost

**Compression.** Blocks of real objects from eight million writes, with the users and albums scaled down to match 160 million. One run each on a crowded machine, so allow 30% on the speeds.

| blocks | size, of the 80 bytes of an object | compression, MB/s | to decompress one, µs |
| --- | --- | --- | --- |
| 1 KiB, Zstandard 1 | 68% | 95 | 4.7 |
| **1 KiB, Zstandard 1, dictionary** | **58%** | 139 to 216 | 3.4 to 4.4 |
| the same at level 3 | 55% | 139 | 3.2 |
| the same at level −1, which codes no single bytes | 72% | 215 | 1.6 |
| 2 KiB, level 1, dictionary | 57% | 157 | 4.5 |
| 4 KiB | 57% | 183 | 7.6 |

With a dictionary, larger blocks gain nothing. Putting a block's long values after its entries gained nothing either. That is about 61 bytes a write of live data; with garbage, indexes and compactions under way the long runs held 93 to 96.

**A filter for each run, and not one index over all of them.** The plan was a maplet, from fingerprint to run. It has to be rewritten at each checkpoint, and rebuilt as it grows. Filters are immutable and lie in their run,
and RocksDB's are slow mainly because it asks them one after another; ours have no branch, so their cache misses overlap. The maplet was not built. Filters are 4 to 5% of the primary's profile beyond memory, and the search of the index 3 to 4%.

**Scans read a block of every run that has the key.** Knowing each run's range for each collection would let a page of comments open fewer. But an unpopular album has few comments in any one run, and a popular one is cached. Not built or measured.

**32 fixed partitions.** Splitting them as the store grows needs runs that two partitions share. With 32, a checkpoint costs no more syncs than RocksDB's did.

**No io_uring yet.** A batch of misses is started with `fadvise` and then read in turn, which also works where io_uring is forbidden. Its CPU for a read from the disk has not been measured.

## Ten minutes on one machine

See [the runs](earlier-runs.md#ten-minutes-on-the-new-engine). The cores end them, not the disk. Near the end a write costs about 100 µs: 32 on the primary, 20 on each backup and 8 in the generator.
Checkpoints and compaction are about a third of a backup's share, and Zstandard is most of compaction. The primary's eight client threads then ran 70% of the time and waited for a core 24%, while 15% of the machine was idle.

| tried | result, one run each | |
| --- | --- | --- |
| two fifths of the machine for `--memory` under `abreast up`, not three | no reads from the disk, where there had been up to 59,000 a second; but nearly twice the misses, and the same 230,000 to 240,000 flat out | not kept |
| compaction in the idle scheduling class | acks' p99 8.7 → 10.0 ms at 240,000; 230,000 → 241,000 when saturated | not kept |

**Next,** in the order that the profile suggests: make the evictor parallel or cheaper, and count the engine's memory exactly; compress a long value once, so that compaction copies it; give the primary more client threads
than its backups; prefetch filters and fences with the rest of a pipeline's group; and hash a key once for each command, not 21 times for each write.

## Wrong guesses

- *A cheaper miss would raise the rate beyond memory by itself.* It saved the primary 23% of its CPU, and the rate did not move.
- *Size tiers always bound the number of runs.* Runs that each are 11% smaller than the last fill no tier, and would have stalled checkpoints for ever. A reviewer found that by reading.
- *The generator had room.* With texts drawn word by word it needs a thread for 70,000 writes a second, not 100,000. The run at 300,000 had three threads, and they fell behind too.

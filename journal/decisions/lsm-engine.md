# An LSM tree of our own, or RocksDB

**Decision: nodes run on our own LSM tree. It takes 1.6 times RocksDB's writes beyond memory, and 2.4 times at a fixed size, on about half of the disk.**
The rule was that ours stays only if, in three pairs, it is 1.3 times as good beyond memory, cached or from the disk, and no worse in the other figures, allowing 5% for noise. [The race](#the-race) met that.
RocksDB is better in one case that the rule does not count: when the disk is saturated with reads. `3f1b4a5` is the last commit with RocksDB, [tuned](../measurements/rocksdb-tuned.md).

**Problem.** 0.1 was not fresh for ten minutes at 160,000 writes a second. A miss cost 18 to 26 µs of CPU, and the store took 110 to 150 bytes a write, where one machine's disk allows 70 to 95.
Then [the fuzzer](fuzzer.md) showed that RocksDB holds large objects whole. Twenty-two checkpoints of one 60 MB string took a 256 MiB node to 1.9 GiB, and sixteen members of 20 MiB took a 64 MiB node to 2.6 GiB.
Forty such strings, or forty members of 20 MB, now peak at 601 and 673 MiB on a 256 MiB node, and the fuzzer's round passes.

## The race

**The opponent** was `3f1b4a5`'s RocksDB code, ported in a throwaway to the `Engine` trait of `e71e858`. One program held both engines, so both had that commit's [fault in the allocator](arenas.md). That is fairer than `3f1b4a5` itself, whose server has none of the later work:
RocksDB got the same [second-miss rule](second-miss.md), log and backpressure as ours. It also got three things that it had lacked:

- `MultiGet` for a pipeline's misses, where ours prefetches;
- new files that stay in the page cache;
- an immediate answer, while the disk is slow, for a key that its filters rule out.

No other setting was clearly better. These are single runs beyond memory, on 8 cores, against the defaults on the same machine, where identical runs differ by 10% or more:

| no `MultiGet` | `MultiGet` for single keys too | blocks of 1 KiB | both of those, twice | blocks of 4 KiB | compacting 4 runs, not 8 | compaction not paced | mapped files | a block cache of 128 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| −9% | +9% | +3% | −1%; −11% | −14% | −8% | +6% | −3% | −16% |

**The runs,** in writes a second. No answer was wrong. `verify` found the nodes identical after the first pair on 32 cores and after every run on 8; it was not run after the others.

| | RocksDB | ours | ours over RocksDB |
| --- | --- | --- | --- |
| **a.** Beyond memory, all files cached, flat out | 104,176; 103,646; 99,241 | 155,817; 163,546; 161,346 | **1.50; 1.58; 1.63** |
| **b.** A quarter of the files cached, the fresh rate | 11,562; 7,187; 9,375 | 15,500; 17,000; 18,000 | **1.34; 2.37; 1.92** |
| the same, flat out | 16,450; 17,322; 16,201 | 13,790; 12,960; 14,575 | 0.84; 0.75; 0.90 |
| **c.** At a fixed size, ten minutes, flat out | 45,108; 39,413; 35,407 | 107,573; 96,431; 111,685 | **2.38; 2.45; 3.15** |
| **The main job,** five minutes, flat out | 92,852; 85,536; 78,834 | 111,227; 102,138; 85,122 | **1.20; 1.19; 1.08** |
| its seconds 5 to 20, in memory | 179,621; 144,213; 131,299 | 158,202; 149,899; 125,822 | 0.88; 1.04; 0.96 |
| a node's store after the preload of a and b, GB | 6.3; 6.5; 6.5 | 3.6; 3.5; 3.5 | |
| a node's store at its largest in c, GB | 5.5; 5.9; 6.1 | 3.2; 3.2; 3.2 | |
| the largest node's resident memory in a, MiB | 1,273; 1,270; 1,270 | 1,413; 1,340; 1,297 | |

- **a and b** had four nodes and the load on one 32-core machine. After 44 million writes, which take 9.4 to 10.2 GiB of the table when it has room, the nodes were restarted with `--memory 1GiB`. The flat-out figures are of 20 s, and a search's steps of 10 s.
  For b another process took the machine's spare memory, which left 28 to 35% of each engine's own files cached. So RocksDB had nearly twice the page cache that ours had.
- **c and the main job** are scaled down: each pair ran in turn on an 8-core machine of its own, with the load. c had two nodes of 1 GiB, restarted after 80 million writes of `--churn 50 --albums 1500000 --session-share 0.1`.
  The main job had four nodes of 3.2 GiB.
- The main job also ran at a fixed 120,000 on [separate machines](../measurements/before-0.3.0.md#without-zones), which decided nothing. In five minutes, 27%, 5.0% and 1.1% of RocksDB's writes were slow, and 1.6%, 1.4% and 8.0% of ours.
  In each pair the loser was the run whose host took more of the primary's cores.

**Where RocksDB wins.** In b the four nodes share one disk, which gives 60,000 to 71,000 reads a second, and flat out that is the limit. RocksDB got more reads out of it, and had more cached.
Its requests that hit memory also stayed quick, with a p99 of 1.2 to 1.4 ms, where ours had 17 to 26 ms, and up to 175 in a search that included overloaded steps.
A profile shows that our client threads submit the disk's reads themselves, inside `preadv2` with `RWF_NOWAIT`. That they then wait for room in the disk's queue is inferred.
Where the cores are the limit, ours is ahead flat out too: 47,700 and 41,800 against 21,700 and 22,300, in two pairs of `758a09b` with two nodes on 8 cores.

**Two aims that the same runs missed.** With all of the same data in memory, ours took 347,726, 332,442 and 333,819 writes a second, so a keeps 45%, 49% and 48% of the rate, and the aim is half.
In b, `6598b57` was fresh at 19,375, 18,125 and 16,875, and the aim is twice that. Its runs had 43 to 49% of their files cached, by a fault of the setup, but separate machines with an exact quarter show no gain either.

## The first paired runs

These were of the engine before [its pool](extent-pool.md), [its codec](block-codec.md) and [its estimate of garbage](garbage-estimate.md). It tied beyond memory, and lost 14% in memory.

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

See [the runs](../measurements/earlier-runs.md#ten-minutes-on-the-new-engine). The cores end them, not the disk. Near the end a write costs about 100 µs: 32 on the primary, 20 on each backup and 8 in the generator.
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

## The thresholds of compaction

[The manual](../../docs/design/storage.md#compaction) has the outline. These are the details, at format level 9. Excess extents are returned 8 MiB at a time.

A partition's newest runs are merged in either of two cases:

- 8 to 16 runs of about the same size have gathered.
- 28 to 40% of them is garbage, or twice that share if the garbage is under a tenth of the partition.

Once the disk has room for less than a twelfth of the store, the share of garbage falls with that room, down to half. The thresholds differ between partitions. So they do not all compact at once, and the work of a growing store [rises smoothly](../decisions/fewer-bytes.md#the-policy) instead of in steps.
Deleted data frees its space without any further writes, and `FLUSHALL` frees it at its checkpoint. A merge drops each tombstone for which no older run has an object.

Three threads compact. While [the governor](../../docs/design/storage.md#compaction) does not hold them back, more join, up to one for every four cores and 256 MiB of `--memory`. A long merge pauses for any much shorter one that falls due.
Each merge needs free space for up to one partition: a thirty-second of the data, plus any single collection that is larger than that. Large merges run side by side only while they fit in a quarter of the disk's room.

While a rebuild is under way, the runs that have been sent are not merged, since the result would have to be sent too. Their garbage stays until it ends,
unless they are nearly all garbage, the disk is nearly full, or the partition has over 48 runs.

On a nearly full disk:
Only one thread compacts. It merges a partition for as little as 3% of garbage, or once deletions have added 0.4% to it. A merge that does not fit lets others go first, including smaller ones of its own partition.

If a merge keeps failing, a run in the pool that is an eighth garbage is [*pared*](../../crates/engine/src/lsm/paring.rs): it is rewritten a piece at a time from its end, which needs only a sixteenth of its size free.
The blocks around each cut are checked first. If they are damaged, or the run is known to be, it waits for a full merge instead.

A merge of 32 MiB or more that the governor does not hold back is [divided among threads](../../crates/engine/src/lsm/slices.rs), even within one collection. Helper threads each merge and compress 1 MiB in memory, and one thread writes.
So it makes the same files, and needs the same space, as on one thread. All merges share the helpers. Counting the writer, there is one thread for every four cores, from 2 to 12.

| runs | what happens |
| --- | --- |
| any number | The fullest partition is merged first. |
| from 33 | Fewer runs of one size are enough for a merge. From 38, one merge takes fewer of the runs, so that short merges can always work on those above a long one. |
| from 42 | The governor gives compaction an earlier deadline. From 48, it runs at full speed. |
| 49 to 60 | The store's [pressure](../../docs/design/storage.md#backpressure) rises from 0 to 1. Before each checkpoint, compaction must read as much as the last checkpoint wrote, once for each run over 48. |
| 64 | Checkpoints wait for a merge of the partition's four newest runs. |

A partition whose last merge found the disk full holds no checkpoint back, and none does while a `FLUSHALL` is waiting.
On a nearly full disk, a merge that frees space takes all of a partition's runs, and checkpoints may wait for it. [The journal](../decisions/hot-partition-starved.md) has the measurements.

## Large objects in merges

- Only one thread at a time merges an object of 2 MiB or more, and only one reads a block of that size. So compaction, the scrub and `verify` together hold a few copies of the largest object, however many runs there are.
- Only values are stored outside their blocks. Of a field of 32 KiB or more, a merge or a scan [keeps only the start](../../crates/engine/src/lsm/bulk.rs) in memory, and reads it again when it comes first or when another starts the same way.
- A merge stays on one thread if its objects mostly have several KiB or any has 2 MiB, and for members of one key whose first 24 bytes are all the same.
- A merge sizes the filter of a collection of over 260,000 members from its inputs, so that filter may be up to twice the usual size.

## Reads and checks

A client thread reads a block only if the node's memory or the page cache has it (`RWF_NOWAIT`). Otherwise the request is parked, and [four I/O threads](../../crates/engine/src/lsm/reads.rs) have the kernel read the parked requests' blocks, about 32 at a time each.
While the disk is behind, client threads start no reads. Checkpoints keep the cached answers up to date, and merges do not disturb them. After a start, each answer takes one read of the disk.
Checks open each file anew, and the scrub reads a partition's indexes with its first slice.

# RocksDB, once the data outgrows memory

**No longer in force.** [Our own engine](lsm-engine.md) has replaced RocksDB.

**Decision, superseded by [our own engine](lsm-engine.md): RocksDB with eight column families and tiered compaction.**

**Problem.** 250,000 writes a second fell to 100,000 when memory filled, and nobody had profiled it. Merges also needed as much free disk as there was data,
on all nodes at once. [before-0.3.0.md](../measurements/before-0.3.0.md#large-data-on-01) has the results; this is how the settings were chosen.

**How it was measured.** A throwaway program took the 14.3 million objects that ten million writes of the photo workload leave (960 MB), fed them to the engine
as 45 checkpoints, let it merge, and then read them at random from the page cache, on one thread. The machines were 8-core virtual ones, on which the same run
differed by up to 30% from one minute to the next. **Only figures in one row or table compare, and differences under 10% mean nothing.**

## One column family, or eight

A checkpoint is eight files, so that eight threads can write it. Tiered compaction counts each file as a sorted run: a scan opened up to a hundred of them.
Two runs each, in turn:

| | write, ns an object | merges, ns an object | a header, µs | an absent member | a scan of 64 members |
| --- | --- | --- | --- | --- | --- |
| one family, no filters in the oldest run | 550, 567 | 1,062, 1,031 | 10.0, 12.0 | 9.6, 8.1 | 68, 52 |
| eight, merging 4 to 7 runs at a time | 609, 550 | 1,354, 1,293 | 7.7, 8.5 | 2.4, 3.3 | 43, 48 |
| eight, merging 8 to 11 | 669, 538 | 1,396, 1,281 | 7.8, 8.1 | 2.4, 2.5 | 34, 34 |

Eight were kept. Reads are cheaper, and **merges are dearer by a quarter**; the filters for the oldest run are part of that. The larger gain is room: the families merge
at different times, and stores of 10 to 19 GB were seen at most 3 GB above their settled size (looked at now and then, not watched). The price is that RocksDB's C interface cannot ingest into
several families at once, so a flag file makes the eight steps one. Merges were later put off further, to 12 to 22 runs,
because their bursts took the clients' cores. That was not run through this program.

## Settings

Each beside the default, on one machine.

| | effect | |
| --- | --- | --- |
| interpolation search in indexes | a header in 6.4 → 6.5 and 6.7 → 6.0 µs | kept, on weak evidence: real files are larger than these, so it should save more |
| mmap | 6.5 → 5.3 µs | no: mapped pages count as resident, filters could be paged out, and a bad sector would be a signal |
| no compression | write 416 → 306 ns, merges 1,180 → 892, a header 6.9 → 5.7 µs; disk +27% | no: the disk already ends long runs |
| faster LZ4 (level −8) | nearly the same as none: disk +22% | no |
| blocks of 2 KiB | a header 6.5 → 5.7 µs; merges +17%, disk +7% | no |
| blocks of 8 KiB | 8.3 → 10.2 µs; disk −4% | no |
| a hash index in each block | within the noise; disk +2% | no |
| 48 levels, so that no run is one huge file | the same peak memory at 2 billion objects | no |

No setting halves anything. The profile is flat, and led by the filters, LZ4 and the index; that these mostly wait for memory is inferred.

## What a miss reads

A lookup of one member used to read a range of 64, at 30 µs or more. Most such lookups are for a new like, which the filters rule out in 2 µs with no file read.
So one member is read by itself, and cached as a row. A page that has gathered 13 rows that way gets a range after all, or a small busy set would never be complete again.
A scan reads 32 members at first, and twice as many each time, up to 256.

## Reading ahead

With a slow disk, each miss of a pipeline went to another thread in turn. The store's prefetcher already visits every upcoming key, so it now reports those that memory lacks, and
their commands are rehearsed, three to a thread ([since replaced](one-miss-path.md)). Rehearsing needs no knowledge of what a command reads, and so covers scans too.
RocksDB's `MultiGet` was not tried: it overlaps reads only when built with io_uring, and does no scans.

| page cache empty, 2 billion objects | before | after |
| --- | --- | --- |
| one connection, 128 reads at a time, on the primary | 1,800 and 2,000 a second | 12,600 |
| the same on a backup | 3,900 and 3,600 | 22,900 |
| a warm `GET` beside 16 such connections, p99 | 1.7 to 2.7 ms | 2.2 and 3.6 |

"Before" is also before the memory layer's rewrite. With many connections, which kept the disk busy anyway, the gain was 11 and 15% (`--memory 512MiB` within 800 MiB, the last 30 s
of 80, two machines).

A slow read counts against the disk only if the thread did read one. On a full machine, losing the core looked the same, and sent every miss to another thread, which made
the machine fuller. That was seen in profiles with `patient` threads and no limit on the page cache; that this was the whole cause is inferred, and the last wrong guess below may be part of it.

## Three attempts at a cheaper miss

None was kept. [Fewer misses](misses.md) did better. Five 8-core virtual machines with a slow network, `viral` flat out on 70 to 100 million writes, and `--memory 1280MiB`. The nodes were restarted
on the same data for each variant, so the data grew from one to the next. One run each.

**What a miss costs.** From the page cache, the primary's client threads spent about 26 µs on each. A fifth of that went on asking the filters of 20 to 30 runs, one cache miss after another; the index, LZ4,
the allocator and the kernel's copy took 5 to 10% each. With the page cache limited, the primary made 45,000 to 54,000 disk reads a second, which is about all that its disk gives, and spent about 80 µs
of CPU on each, half of it in the kernel. Its disk, not the backups', then sets the rate.

| attempt | the idea | result |
| --- | --- | --- |
| ask only the filters, on the client's thread (`b584c10`) | a new member needs no disk, so it need not change threads when the disk is slow | 15,000 writes a second before and 13,000 to 16,000 after, with the same reads |
| merge at 5 to 8 runs | fewer filters to ask | the primary's client threads took 26 µs a miss, writes included, for 29; its merges took 0.85 cores for 0.55. The same rate, and that node's disk filled first |
| huge pages on a small node | the filters' cache misses are also misses of the TLB | two backups took 39 and 36 µs a miss beside a third's 34, and grew to 1.25 and 1.44 times `--memory` |

A format of our own, with one index over all runs and reads that do not block a thread, might halve the CPU (a guess). It would not save a disk read, and RocksDB's years of testing are worth more.

**Seen on the way.** Three parts once merged everything at the same time, and that node's files came to about 45% more than the others' had settled at. On a primary whose disk is full of reads, large merges
were far slower than the backups', presumably from standing aside, and RocksDB deletes no newer file while a merge is running.

## Wrong guesses

- *Point lookups and reading ahead would cut the CPU while the files are cached.* At 50,000 writes a second with `--memory 512MiB`, the primary took 43.1 µs a write before and
  43.6 after on one machine, and 50.8 and 48.7 on another. It made 0.3 fills a write over the run, and the cheaper ones were evidently not where the time went.
- *Fewer sorted runs are always worth it.* Merging 4 to 7 at a time raised compaction from 2.5 to 3.8 µs a write on every node, and no saving in reads showed.
- *Free memory means that the files are cached.* `SstFileWriter` drops what it writes, so checkpoints are now read back. And these virtual machines run the kernel's DAMON reclaim:
  files began to leave the page cache after about 40 s, with over 20 GB free.

**Not measured:** whether merges delay the log's syncs, and whether merges at the lowest priority starve on a full machine. [Both turned out to be so](background-work.md), and merges are now paced.

# A round's misses are looked up together

**Decision, in force: the objects that a round will miss are looked up as one group, before any lock is taken. Clients' threads start no reads while the disk is behind.**
Far beyond memory that took about 30% off the clients' threads. With a third of the files cached, it raised the ceiling by half.
**A lookup is still about twice its roofline,** and the aims of 6 and 2 µs a write in the ninth minute are out of reach: misses were only 35 to 42% of those threads' time.

## Where the time went

Whole-machine profiles of 8 s each, from one ten-minute run of `1dd85c91`. Four nodes with default options were offered 400,000 writes a second. The build had no profile-guided optimization.
The figures are clients' threads' µs a write, with its reads, sorted by the names of functions. In the two later profiles the cluster was overloaded.

| primary / backup | minute 0 | minute 3 | minute 9 |
| --- | --- | --- | --- |
| writes a second | 400,000 | 262,000 | 193,000 |
| the engine: filters and indexes | | 1.1 / 0.9 | 2.4 / 1.7 |
| the engine: finding the extent, counting the read | | 0.4 / 0.3 | 0.8 / 0.4 |
| the engine: `preadv2` | | 1.5 / 0.9 | 2.6 / 1.5 |
| the engine: checksum, search, decoding | | 0.8 / 0.7 | 1.4 / 1.1 |
| filling the table; the allocator | 0.2 / 0 | 0.8 / 0.5 | 1.3 / 0.8 |
| the table's prefetching | 1.8 / 0.5 | 2.5 / 1.1 | 3.2 / 1.6 |
| the table | 1.7 / 0.4 | 2.2 / 0.9 | 2.7 / 1.3 |
| locks and the scheduler | 1.9 / 0.2 | 2.0 / 0.4 | 2.1 / 0.6 |
| server, commands and copies | 4.7 / 1.2 | 5.2 / 1.9 | 6.2 / 2.9 |
| the rest of the kernel | 1.3 / 0.7 | 1.3 / 1.0 | 1.5 / 1.3 |
| **all** | **11.7 / 3.2** | **17.7 / 8.5** | **24.2 / 13.2** |

Misses are two thirds of the primary's rise, and over half of a backup's. Reads also get heavier as the pages of comments fill. And by then only 8.7 of a node's 14.4 GB were in huge pages.

Counters in a scaled-down run (1 GiB, 10 million writes, a sixteenth of the users and albums) gave these, over two periods of 5 s:

| of 100 lookups | primary | backup |
| --- | --- | --- |
| a header that exists | 79 | 72 |
| a new key, which the filter of evictions mostly answers | 0.7 | 0.1 |
| a member that does not exist | 17 | 19 |
| one that does | 1.4 | 6 |
| a range of members, which reads 2.8 runs | 1.2 | 2.8 |
| **known before the request runs** | **97** | **97** |

A lookup probed 7.3 filters. One that found something read one block of 930 bytes in one system call, checksummed all of it, and decoded 2.2 records. A group had 9 lookups on the primary and 13 on a backup.
The primary filled the table after 30% of its lookups, even with no reads at all.

## The roofline

Four threads read 900 bytes at random from a cached file of 1.5 GB on ext4, twelve at a time. Between groups each went over 512 KiB of other memory, and the rest of the machine was busy. Two sittings, with two runs each:

| ns a block, by the size of the writes that made the file | 128 KiB | 512 KiB | 2 MiB |
| --- | --- | --- | --- |
| `preadv2`, one handle for all threads | 2,010 to 2,390 | 1,620 to 1,920 | 1,650 to 1,920 |
| a handle for each | 1,920 to 2,130 | 1,530 to 1,760 | 1,470 to 1,660 |
| the same, with blocks of 450 bytes (one sitting) | 1,760 to 1,900 | 1,480 to 1,490 | |
| mapped, and prefetched together | 290 to 340 | 290 to 330 | 220 to 260 |

The call is a chain of cache misses in the kernel, and those of several calls cannot overlap. With 0.2 µs for overlapped misses in filters and index, and 0.3 for checking and decoding (both estimates),
**the roofline is about 2.1 µs through the page cache, and 0.8 from our own memory.** In the scaled-down run, which had groups but a very crowded machine, a lookup that read a block cost about 5.

## The design

- **Each step for all, then the next.** A lookup followed about ten pointers in a row, each of them cold: a client's thread shares its core with many others. The old prefetch covered three.
  Now a group of up to 24 takes six steps together, and then reads and decodes its blocks back to back.
- **A partition has one table of its filters' segments,** so a probe no longer goes through each run. The index's directory also bounds the search for a separator, which had halved the whole list.
- **The answers wait with the thread,** stamped with the store and its checkpoint. They cannot go into the table, which takes only [second misses](second-miss.md).
  Two generations keep them through a pause, such as a check of the clock.
- **A reader learns of a miss without the shard's lock,** unless a wipe is waiting for its checkpoint.
- **Only one in 16 of a writer's misses is noted.** The others were cached and replaced at once, and that garbage lay in the queue that moves slowest.
- **Eight handles on the pool, and a counter of reads for each thread.** Each read wrote four times to lines that all threads shared.
- **The disk's queue is kept short.** `RWF_NOWAIT` starts the read that it refuses to wait for, and starting one blocks if the device's 256 places are taken.
  Now each of the four reading threads starts about 32. While they wait for eight or more, a client's thread first asks `cachestat`.

## What it gains

Four nodes and the load had a 32-core machine to themselves. They took 30 million writes, and were then restarted with 1 GiB each for every row, in this order, under one load that ran flat out.
Each row is 10 s, after 8 s of warm-up (16 from the disk). The store grew to about 55 million writes meanwhile, and the host's speed drifted. A probe sent one `GET` at a time, of a key that needs no block.
The load was stopped before it reported, so its checks of the answers were not read.

| all files cached | writes a second | clients' µs a write: primary, backup |
| --- | --- | --- |
| before, `99aa1fdf` | 134,500 | 42.7, 17.8 |
| after | 172,600 | 32.0, 13.1 |
| [a block cache of our own](block-cache.md#again-on-real-nodes) | 185,300 | 28.6, 11.2 |
| before | 147,100 | 39.1, 17.1 |
| after, with groups of 192 objects and not 64 | 204,500 | 28.8, 11.8 |
| after | 237,300 | 26.7, 11.1 |

| a cgroup of 5 GiB and 28% of the pools' size | writes a second | reads of the disk a second | the probe's p99, ms | clients' µs | reading threads' µs |
| --- | --- | --- | --- | --- | --- |
| before | 25,300 | 84,000 | 8.8 | 103, 62 | 16, 17 |
| after | **38,300** | **129,000** | **1.9** | 58, 23 | 35, 27 |

The parts were not timed apart on real nodes. By the ninth minute's profile, the steps that now overlap were 2.1 µs of a backup's write, and the table above gives the handles 0.15 µs a block.

With the later work on codecs and eviction, `3b5f6337` carried [209,000 with the files cached, and 453,000 in memory](../measurements/before-0.3.0.md#beyond-memory). `e71e858` had 160,000 and 338,000 on another host.
**So the share is still 46%, where the aim is two thirds.** The store in memory is also a new one, whose pages of comments are mostly short, so not all of that gap is misses.
Clients' threads were 59% of the primary's time, and 39% of a backup's.

## Not built

| option | why |
| --- | --- |
| Mapped files | They would save 1.5 µs a block, which is the largest gain left. But mapped pages count as resident, beyond the bound that `--memory` promises, and a bad sector becomes a signal. |
| One filter for a partition | The probes that it would save now take 0.35 µs of the primary's write and 0.12 of a backup's, with at most 12 to 15 runs. Every checkpoint and merge would have to edit it, and a start to read or rebuild it. |
| Blocks of half the size | 6% off the call, for twice the fences. |
| Aligning the pool's writes, for larger folios | Most of it is already written 512 KiB at a time. |
| Ranges in the group | They are under 3% of lookups, and the planner does not know where one starts. They are still read with the request's locks held. |
| Giving up on every block while the disk is behind | It needs no `cachestat`, but one client's cold reads would then make all others' cached blocks wait for the disk. |

## Wrong guesses

- *Misses are most of the ninth minute.* Without any, the primary's clients would still take 16 µs and a backup's 8.
- *Larger groups share more waits.* Three times the size gained nothing that the drift did not hide.
- *Old and new backups side by side can be compared on a crowded machine.* With a load average of 80 they came out equal. The cluster was overloaded, and one of the two carried the counters.
- *A random race of readers with checkpoints would test the stamp.* It passed with the stamp removed, so it was dropped. The staged tests fail without the stamp, the store's number, the check for wipes, or the check for readers of old checkpoints.

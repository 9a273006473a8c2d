# Fewer misses, on data ten times the memory

**No longer in force.** The sketch and the ranges below have since been replaced by [caching on the second miss](second-miss.md).

**Problem.** With the page cache limited, the disks bound us at about nine reads a write over four nodes, and 7 to 8% of the in-memory rate.
A third would take at most two. **No cache of this size gets there on this workload.** We got nearly a third fewer blocks.

**How it was measured.** A throwaway program ran the real commands on two real stores, a primary and a backup, in `/dev/shm`, and counted fills and RocksDB's blocks.
Everything was an eighth of the run in [before-0.3.0.md](../measurements/before-0.3.0.md#large-data-on-01), the shards too, and sizes below are scaled back up to `--memory 1GiB`.
The data grew from 10 to 12.6 GiB. Counts are for the last 0.8 of 2.3 million writes, which at full scale is a quarter of an hour in: the cache had time to learn.
*Four nodes* is the primary and three times the backup. Every figure is one run; repeats differed by about 1%. A block may come from the page cache, so these are not disk reads.

## The floor

Worked out, not run: a cache that knows every object's chance of being read, and holds those with the most reads for each byte.

| misses a write | primary | backup | four nodes |
| --- | --- | --- | --- |
| no cache | 4.4 | 2.5 | 11.9 |
| 300 MiB of objects, each with 40 bytes of overhead: about what we have | 2.3 | 1.2 | 5.9 |
| 700 MiB | 1.8 | 0.9 | 4.6 |
| all of 1 GiB, with no overhead at all | 1.3 | 0.6 | 3.2 |

Under Zipf 0.75, hits grow with the fourth root of the memory. Users, pictures and "did I like this" are uniform, and miss whatever we do. Half of all misses are the
texts of comments, twenty to a page, each in a block of its own. The floor leaves out the 0.7 lookups a write of members that do not exist, which are fills but seldom read a block.
It also knows at once what a real cache must learn: a comment is read about twelve times on each backup before it leaves its page, and the first two or three go on learning.

## Three attempts

| a write | primary: fills | blocks | backup: fills | blocks | four nodes: fills | blocks |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.37 | 4.95 | 2.20 | 3.16 | 11.0 | 14.4 |
| 1. smaller filters and indexes (`33a2f5c`) | 4.09 | 4.48 | 2.05 | 2.70 | 10.3 | 12.6 |
| 2. eviction by demand and size, and smaller checkpoints (`9c9a43d`) | 3.53 | 3.52 | 1.76 | 2.17 | 8.8 | 10.0 |
| 3. fewer ranges | 3.53 | 3.47 | 1.77 | 2.12 | 8.8 | 9.8 |

### 1. There was hardly a cache

| MiB, on the backup | before | after |
| --- | --- | --- |
| set aside for buffers; our filter; the counts of demand | 256; 64; 0 | 256; 64; 16 |
| RocksDB's filters and indexes | 448 | 268 |
| not yet checkpointed, on average | 136 | 104 |
| saved headers and pages | about 75 | about 245 |
| our indexes, and the collections' slots | 44 | 57 |

RocksDB's filters held each key twice, whole and by its hash. Only a scan asks for the hash, so now only keys with members have it (366 → 244 MiB at 10 GiB). Packed indexes made that 216.
Checkpoints now shrink with the room that the engine leaves, which saved 6% of the blocks; a quarter of the size was no better than half. Their own small files got stronger filters.

**A bug.** A chunk whose versions were all still wanted was put back whole, however empty. On the primary such chunks came to 658 MiB of nothing, far over its budget.

**Not kept:** Ribbon filters (163 MiB, and 3% fewer fills). By RocksDB's own account they take about three times the CPU and memory to build, which every merge would pay, with the data in memory too.

### 2. Demand and size

The clock gave every fill two laps, since the read that follows a fill marks it as used, and kept a text as readily as a counter. Now a sketch counts each key's
reads, in memory or not, as in TinyLFU. New headers are on trial, as in S3-FIFO, and are kept if their reads for each byte meet a price. Only the evictor touches the sketch,
so readers and writers do what they did. Writing a page no longer counts as using it. The version that a write replaced is dropped at once, and not copied along until the next checkpoint (76 → 9 MiB on the primary).

| blocks a write: primary, backup | the clock, after attempt 1 | after attempt 2 |
| --- | --- | --- |
| Zipf | 4.48, 2.70 | 3.52, 2.17 |
| uniform | 4.02, 1.77 | 3.58, 1.67 |
| other albums become hot every 3.2 million writes | 3.17, 1.29 | 2.77, 1.22 |
| Zipf, and the backup is swept by twice its memory in cold keys, again and again (not counted) | not run | 3.52, 2.22 |
| the backup reads only recent comments | 2.45, 0.45 | 1.71, **0.47** |
| the backup reads a sliding window of old keys, each four times | 2.45, 0.63 | 1.71, **0.68** |

The last two are what recency is best at, and there the backup loses 4 to 7%. Taking one from the count of each kept key that went unread for a lap brought the
sliding window to 0.43, and cost Zipf 7% more blocks and 13% more fills. A quarter as much gave 0.60, and cost 2% and 6%. Neither was kept.

Twice the sketch, halving its counts more or less often, and the hands' speeds each changed the total by 3% or less.

**Wrong guesses.** *Pages can do with a plain clock.* They lost all their room to the headers, and a range costs five blocks; scanned collections now have a demand too.
*The price can follow the headers alone.* With only collections in memory it fell to nothing and the budget was overrun, which the stress test showed by never missing.

### 3. Ranges that nobody wanted

A page that had gathered 13 rows was completed by a range. But writes gather rows too, above all in a huge set, where 32 members cost a block of every file and cover next to nothing.
Only rows fetched since the last checkpoint count now. Lookups of likes fell from 0.28 blocks a write to 0.11 on the primary, and from 0.17 to 0.05 on a backup; attempt 2 had half of this.

A header, and then its members, is two fills, but mostly of a block that the first has put in the page cache (inferred). A scan needs a block of each file that has any of the collection, and
the filters cannot tell which hold its newest members. Both were left.

## What it cost

With the data in memory, a write on one store with its checkpoints and merges took 44,700 instructions before and 44,200 after, under Valgrind, with the generator. The store's own share rose by 0.9%.

With data only half as large again as memory, real nodes made 2 to 7% fewer fills in three comparisons of four, and 2% more in the other. **The evictor works harder:** over 7.5 million
such writes it took 13.5 s of CPU on the primary and 9.4 on the backup, against 11.2 and 8.9 before. Until it prefetched each chunk, it took 15.9 and 11.4.

Peak resident memory, as a multiple of `--memory`: a real primary and one backup under `--ceiling`, on a busy shared machine, with data in `/dev/shm` of about two to five times the memory.

| primary, backup | 256MiB | 1GiB | 2GiB |
| --- | --- | --- | --- |
| before | 1.55, 1.50 | 1.22, 1.17 | not run |
| after | **1.34**, 1.21 | 1.16, 1.14 | 1.05, 1.01 |

About 130 MiB is the same at every size, so nodes of 170 to 640 MiB now set more aside, and have less cache for it. Without that, 256MiB gave 1.6 to 1.8. The allocator's options changed nothing.

## What would get further

Not a better policy, which by the floor has about a quarter left to give. An application that kept a comment's text in its album's collection would need about five blocks for a page, and not twenty-five (inferred).

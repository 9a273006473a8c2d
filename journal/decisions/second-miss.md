# Caching on the second miss

**Decision, in force: a miss is answered straight from the engine, and an object enters the MVCC table only when it is missed again.**
Eviction is S3-FIFO over chunks, on several threads, and has since [learnt to keep more](hit-density.md). This replaces the frequency sketch and the price of memory in [misses.md](misses.md).

**Problem.** Every miss was copied into the table, read back from there, and evicted soon after. Beyond memory that was 5.8 evictions for each write,
and the one evictor was the limit near 300,000 writes a second. An object takes three times the room in the table that it takes in a block.

## Options

Two nodes of 512 MiB, restarted on 20 million `viral` writes, with all files cached; 70,000 writes a second, counted from 26 to 39 s. The backup took 1.6 reads a write.
One run each, on a busy machine, so the counts are good and the evictor's times are rough. Lookups include about 1.5 on the primary for objects that do not exist.

| for each write: primary, backup | lookups | evictions | evictor's µs |
| --- | --- | --- | --- |
| every miss enters; eviction by the sketch (as in `06fe07e`) | 3.61, 3.06 | 5.8, 5.8 | 4.9, 7.3 |
| a reader's second miss enters, a writer's never, a scan always; the sketch | 3.77, 3.35 | 2.9, 3.6 | 2.6, 3.8 |
| the same, with no sketch | 3.86, 3.60 | 2.9, 3.7 | 2.2, 2.7 |
| **anybody's second miss enters, a scan's too, straight into the kept queue; no sketch** | 3.74, 3.43 | 2.8, 3.6 | 1.8, 2.6 |
| one miss in eight enters, at random, and a scan always; no sketch | 3.78, 3.55 | 2.8, 3.2 | 2.2, 2.7 |

So the choice costs 4 to 12% more lookups, and saves about half of the evictions. It is the right one only while a lookup is cheap. It was not measured with the files on a slow disk.

- **Writers get no rule of their own.** A transaction may read a hot key that it never writes, such as the source of a `SINTERSTORE`, and would miss it for ever.
  That wasted many fills, so their misses [are now sampled](group-lookups.md#the-design).
- **Sampling is nearly as good, and needs no state.** It lost because a pass over cold data would put an eighth of that data into the table.
- **What is read ahead always enters,** on probation: a parked request's batch, a dry run, a rehearsal. Otherwise each would be looked up two or three times.
  The read that follows does not promote it unless the doorkeeper has seen it before.
  So does a watched key, since the table must be able to say later that the key has not changed.
- **A view remembers its last four answers.** An album's page reads some headers twice, which was two lookups and got them admitted. Lookups fell from 3.81 and 3.40 to 3.74 and 3.18 (on the extent pool's engine).
- **Completing a popular page by a range is gone.** It counted rows that had been fetched once, and such rows are no longer kept.

## What it gains

A quiet machine of 32 cores, with nodes of 1 GiB restarted on 22 million writes, and the store in `tmpfs`. Flat out for 10 s after 8 s of warm-up; three runs each, in turn, on the extent pool's engine.
The variants are switches on one build, so "every miss enters" has the new evictor too.

| thousands of writes a second | |
| --- | --- |
| four nodes | 192, 195, 196 |
| every miss enters the table | 178, 179, 178 |
| no group prefetching in the engine | 191, 188, 189 |
| two nodes, each with the reads of one of four; three evictors | 238, 273, 258 |
| the same with one evictor | 259, 255, 246 |

Resident memory peaked at 1,062 to 1,145 MiB. **More evictors gained nothing at these rates.** Eviction now costs about 1.2 µs a write at 1 GiB, so one thread should end near 800,000 (inferred).
There is one for each 24 cores, for machines that go beyond that.

On the primary's client threads, lookups are then over a third of the time, and nothing else in the store or the server is over 2% but the table's own prefetching, at 6 to 7%.
Hashing keys is under 3% in all, so hashes are not carried from one step to the next.

## Two things that this needed

**A wipe that is not yet checkpointed.** The engine still has what `FLUSHALL` deleted. A filled version was hidden by its stamp, but an answer that bypasses the table has none,
and a prototype returned deleted keys. Now the shard says that there is nothing to ask the engine for.

**A scan that is not cached** merges the engine's members with the table's rows. That also mended a hole: readers of large values could fill the table faster than it was evicted,
even once their reads drew on the memory budget. A 256 MiB node passed 2 GiB, and now stays under 480 MiB (two runs).

## The evictor

Three tenths of its time went in passing over a shard's chunks: twice for their sizes, and once more for each chunk that it took. It now sorts them once a visit.
Threads share one hand, and do not own shards, so a thread that is kept from its core leaves no shard unvisited.

## Review

Audits of balances, on nodes of 16 MiB that were evicting and failing over, found no stale read. But three checks that guard a read of the engine against a checkpoint
could each be removed without failing a test, since the race is too narrow for a random test to meet. The reader's tests now stage it from inside the engine's read.

# Headers without locks, and prefetches in bursts

**The table got a fifth to a third cheaper, and is still several times its roofline.** Every target was missed. The main finding is that a lookup waits for address translation, not for cache lines.

## The problem

Profiles of four nodes put the MVCC table first among the costs of a write: on the primary, in replay, and in a backup's reads. A header was five dependent loads away (shard, index, chunk table, version, value),
and was locked twice, once to be prefetched and once to be read. The roofline of replay is about 0.45 µs a record, and 0.4 more to unpack the batch.

## The result

Four nodes of 3 GiB and the load on one 32-core machine, offered 300,000 writes a second for 10 s after 8 million, with a thirtieth of the users and albums, so that collections are as large as after ten minutes.
The data was in `tmpfs` and `perf` ran beside, and no run of either build counted as fresh. Three runs each, in turn, of `269734f7` and of that with these changes. No answer was wrong.
In brackets is the share in the table's own functions, locks included, from the profile.

| µs a write | before | after | target |
| --- | --- | --- | --- |
| the primary's client threads | 19.4; 20.3; 18.7 (7.4) | 17.0; 17.2; 16.6 (6.0) | |
| a backup's client threads | 6.6; 6.8; 6.2 (2.5) | 5.3; 5.2; 5.2 (1.6) | 2 |
| replay | 4.9; 5.0; 4.5 | 3.8; 3.8; 3.7 | |
| copying out for checkpoints | (0.54) | (0.36) | |
| eviction and collection | 0.82; 0.79; 0.79 | **0.83; 0.89; 0.84** | |
| all of a backup outside its client threads | 12.7; 12.4; 11.0 | 11.3; 11.0; 10.1 | 4.5 |
| sustained replay on 16 cores, million records a second | 1.66; 1.56 | 2.12; 2.09 | 2.5 |

The targets in µs were set for default nodes, where the same costs were 5.2 and 7.7 before. Small nodes checkpoint and merge more.
Eviction got dearer. We suspect versions that are 7 bytes larger, and the threads that now poll beside the first, and have not shown it.

## Each step

`abreast bench replay --records 5000000 --users 1000000 --albums 100000 --batch 1000 --replay-threads 2`, paced, with the builds side by side on a busy machine. One run each, so compare only within a row.

| change | workers' ns a record | gain |
| --- | --- | --- |
| An index of one-line buckets that points at versions; a shard's hot fields in three lines; a software pipeline | 2,958 to 2,679 | 9% |
| Pages that know when no row repeats; fewer sizes of page; one parse of a batch; a radix sort | 2,679 to 2,706 | none. These are meant for scans and checkpoints too. |
| **Bursts in the pipeline's place;** keys compared inline; old versions unlinked only while a reader is slow | 2,663 (the original) to 2,094 | 12% more. Unlinking had been 5% of the profile, and comparing 5%. |
| Keys that one record writes stay in the log's order, unsorted | 2,214 to 2,068 | 7% |
| Eviction prefetches chunks and the links that it changes | the evictor's 649 to 574 | 12% of that |
| Bisecting a branch | 2,207 to 2,151 | none in its own symbols; kept as simpler |

Reading without locks, and the further evictors, were not measured apart from the rest. The evictors probably give much of the sustained rate: CPU a record fell by 3% there, and the rate rose by 30%.

## Wrong guesses

- *Overlapping the waits with the work would hide them.* The pipeline (`ecb12716`, removed in `95ef4c87`) spread its prefetches among the installs, and the profile then showed the time on the prefetch instructions themselves.
  A prefetch does not retire until its page walk ends, so walks overlap only when the prefetches are adjacent. With a gigabyte of huge pages in a virtual machine, and 100 ns of other work for each object:

  | ns added for each object, by prefetches in a row | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
  | --- | --- | --- | --- | --- | --- | --- | --- |
  | one line | 107 | 56 | 39 | 26 | 17 | 14 | 13 |
  | twelve adjacent lines | 72 | 33 | 52 | 37 | 32 | 31 | 24 |

  So addresses are now gathered first, and issued as a [burst](../../crates/store/src/mvcc/burst.rs).
- *Fewer cache lines would be the gain.* Adjacent lines are nearly free, as that table shows. So smaller pages, and pages with an unsorted tail, were not built.
- *A handle from prefetch to install would matter.* A second search reads lines that are cached already, and the profile has about 60 ns a record in it. A handle would have to be checked against every change to the index. Not built.

## Readers without locks

A reader takes only a key's newest version without the lock, or learns that it has none. Older versions, members, and a shard that a transaction holds still need it. That keeps links as bounds-checked addresses,
and the unsafe code to [one buffer type](../../crates/store/src/mvcc/versions.rs) and four blocks outside it. Trees without locks would need pages to be copied on each write, or read while they change.

Memory is freed through `crossbeam-epoch`, and counts against `--memory` until then. [A test](../../crates/store/src/mvcc/lock_free/tests.rs) holds three readers against a model while the table is written, rolled back, moved and evicted.
It passes under AddressSanitizer, and fails within 0.2 s if memory is freed at once. Miri was not to be had, and no tool has explored the atomics' orderings, which matters on processors other than x86.

## Append buffers: not built

A throwaway prototype replayed into 256 append buffers that it dropped at each checkpoint, and saved 3.6 of 10.3 µs. It served no reads. One that does was not built, so this is an estimate and not a race.

In the profile of the 2,068 ns above, about 850 would remain: unpacking, parsing, hashing, one index miss and the copy. With eviction, the most to be saved is 1.8 µs.
But the table is also the cache. A backup makes 2.3 lookups a write, and one in the engine costs 5 µs. So the gain is gone if 16% more of them miss, and a page of comments would also have to merge unsorted buffers.

## What is left

- Replay's profile is flat: unpacking 14%, waiting in bursts 12%, and no other line over 2%. The next step is fewer objects a write, or fewer distinct pages an object. Each shard's own open chunk is one such page.
- A client's bursts are as small as its group of requests. A viral album's tree takes two steps a level, alone and under its lock.

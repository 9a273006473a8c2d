# Cache misses in background work

**Decision, in force: a checkpoint copies its list of changed keys into sorted order before it writes them.**
Resting threads (`3f758547`), described below, were taken out again in `a442b213`, just before the release. With them, B45's script could not set its scene in three runs of four, and without them in one of six. So the link was not proved.
That script now waits for a whole reserve, and fills the disk again only if it sees the reserve lent. The release's figures were measured with resting threads, which are worth an estimated 1% of its CPU time.
The other changes below gained too little. The aim of 4.5 µs a write on each node, outside client threads, is still missed.

## The problem

Four nodes of `d69fb746`, built with PGO, were offered 300,000 writes a second on 32 cores. A profile of the third minute, resolved to single instructions, showed this:

| µs a write on one node | in all | the largest parts |
| --- | --- | --- |
| checkpoints, with the scrub | 3.1 | three loads from the vocabulary 0.45; SipHash for digests 0.26; **one load from the list of changed keys 0.17** |
| replay, on a backup | 3.2 | prefetches that wait for page walks 0.6; Zstandard 0.4 |
| eviction | 0.8 | finding a key's family 0.12 |
| compaction | 0.8 | flat |

That list takes about 45 KB and had just been sorted, and even loads from a table of 8 KB were slow. So the threads' caches were cold.
Eight threads took a shard each in turn, and together used one core. Each was switched out after half a millisecond of work on average, and moved to another core every 2 ms. A load from memory took 200 to 440 ns on that machine.

## The race

`345e7bc6` has a switch for each change. The three backups of one cluster had different switches, and so did the same work at the same time. The primary had none.
There were four runs of about a minute at 100,000 writes a second, without PGO, on eight cores that were 84 to 93% busy. Each figure is from one run's profile. Where a node had several switches, each was judged by its own functions.
The checkpoints of two nodes with no switch differed by under 1%.

| change (its switch) | its gain | |
| --- | --- | --- |
| the list is copied into sorted order, and all of a key's bytes are prefetched (`r1`) | **7% of a checkpoint**, at 12 GiB | kept |
| the same, with prefetches in bursts of 16 (`r2`) | no more | |
| a thread works until the checkpoint is ahead, and resting ones return one at a time (`g1`) | **7% of a checkpoint at 12 GiB, and 20% at 1.5 GiB** | kept, then removed |
| a thread asks the governor for 32 shards at once (`s32`) | 27% at 1 GiB | threads would sleep for up to 2 s, and miss that the checkpoint had become urgent |
| one thread (`t7`) | 27% at 1 GiB | too few above 300,000 writes a second |
| compaction's threads rest in the same way (`c1`) | 2 to 6% of compaction, which differs by 4% between equal nodes | |
| prefetching the whole vocabulary every 48 texts (`w48`), or the templates every 16 blocks (`b16`) | about 1% of a checkpoint; none | |
| reading the whole vocabulary every 96 texts (`w96,l1`) | lookups took 30% less, and the reading cost nearly as much | |
| looking at two of the vocabulary's slots at once (`p1`) | lookups took 9% more | |
| a burst prefetches all of an object's lines together (`q1`) | under 1% of replay, and nothing in client threads | |
| replay prefetches the next group's shards (`a1`), or the batch's own bytes (`k1`) | 2% of replay at most, and mostly none | |
| eviction prefetches written pages (`v1`); a sweep from the start does not search (`i1`) | none | |
| a key's family is found eight bytes at a time (`f1`) | two fifths of that step, or 0.03 µs | not worth 40 lines of bit tricks |

A small node gains more from resting, probably since its shards are smaller and each cold start buys less work.

**The gain was not measured at full size.** By arithmetic it is about 0.4 µs a write on each node, or 2% of all five processes.
Flat out with no reads, two nodes of 6 GiB carried 406,000 writes a second before and 470,000 after, in one run of 20 s each. Replay and client threads were 13% cheaper in the second run too, so that shows only that checkpoints still keep up.

**After a slow sync no thread rests.** Each thread gets one shard for each of the governor's pauses of 50 ms. So on a disk whose syncs are all slow, the raced version would have taken 205 s for a checkpoint that takes eight threads 26 s (by arithmetic).
With 6 ms added to every sync, the final version's checkpoints cost 1.92 µs a write against 1.96 before, and acknowledgements had a p99 of 37 ms against 34. Without the delay they cost 1.68 against 2.34. Those were nodes of 1 GiB at 30,000 a second, side by side on an overloaded machine.

## Do slow seconds coincide with background work?

For seconds 244 to 517 of that ten-minute run, we read the disk's counters and the primary's threads' CPU times once a second.

**In ordinary seconds, no.** Up to second 318 the disk wrote 340 to 430 MB in each, and discarded 2 MB at most. Checkpoints took about one core throughout, and compaction and eviction a third each.
Slow writes were no more common while a checkpoint ended or copied the viral album. They came with slow reads, which do not wait for the disk, and mostly when under a fifth of the cores' time was idle.

**But a slow spell of the disk set off the run's collapse.** From second 436 to 465 the disk wrote only 210 to 310 MB a second.
For the first 13 s, checkpoints and compaction stood aside, and the median acknowledgement stayed under 7 ms. Then the disk's queue grew up to ninefold, and the median went to 200 ms and more.
We infer that the backlog had made checkpoints urgent. Four nodes then each allow themselves [0.1 s of the disk's queue](../measurements/saturated-disks.md).
A shorter queue might soften that, but would limit a disk whose writes all take long, and no queue makes up for a quarter of the bandwidth. It was not tried.

## Wrong guesses

- *Prefetching a table warms it.* This processor drops prefetches once about two dozen are in flight. Of 1,024 lines in a row, over half never came. Plain loads are not dropped.
- *Then bursts of prefetches lose most of their lines.* They do when they are large: in a microbenchmark, 48 objects of 12 lines took 530 ns each as bursts are issued now, and 115 with each object's lines together. On real nodes, searches within pages fell by 38%, and the bursts cost as much more.
- *The short-lived threads that `scripts/bench-cpu.py` reports are the scrub.* The scrub's thread lasts, and is counted as `checkpoint`: about 0.2 µs a write. Checkpoints' workers and merges' helpers are what ends between two readings.

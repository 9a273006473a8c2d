# A hot partition was never merged

**Decision, in force: the partition with the most runs is merged first. As a partition fills, its merges get smaller and compaction hurries. In overload, each checkpoint waits for a bounded amount of merging, and not for a merge to end.**
[Large merges are divided among threads](divided-merges.md), and [replay outlasts a late checkpoint](replay-paced-by-memory.md).
[At full size](../measurements/replay-stall-at-full-size.md), no partition passed 42 runs, and no backup refused a read.

## The problem

On `c0f0f06`, four nodes of 12.5 GiB were offered 400,000 writes a second, a fifth of them to one album. After 450 s, no checkpoint ended on two backups for 23 s. Their replay stopped, and they refused 6 million reads.
Compaction's debt fell at 16 MiB a second meanwhile, and the next checkpoint ended as it reached zero. The cache fell from 8,899 MiB to 6,249, and did not come back.

## The cause

A primary and a backup of 2 GiB ran `c0f0f06` under `bench load --ceiling --albums 200000 --reads-per-write 0.2`, and a script read their manifests each second. This is the primary:

| second | runs of the hot partition | its MiB | debt, MiB | checkpoints due | cache, MiB | resident, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 34 | 16 | 27 | 290 | 1 | 1,354 | 2,303 |
| 68 | 34 | 59 | 423 | 2 | 1,302 | 2,186 |
| 108 | 49 | 86 | 464 | 2 | 1,259 | 2,359 |
| 153 | **64** | 121 | 471 | 2 | 1,206 | 2,334 |
| 157 | 64 | 123 | 134 | 3 | 1,208 | **2,369** |
| 158 | | | 48 | 2 | **1,163** | 2,296 |
| 161 | 5 | 89 | 71 | 2 | 1,165 | 2,335 |

The hot partition gained a run at each checkpoint, and was **not merged once** until it had 48. Two rules, each sound alone, starved it:

- The governor paces compaction so that its debt is four checkpoints' worth of work. So some merges are always waiting.
- The engine chose the merge that removed the most runs for its size. The largest partition's is always the dearest.

From 48 runs a small merge of its newest runs was due too, but the engine took each partition's largest plan, so that one ran only by preempting another merge. At 64 the checkpoint waited, compaction went flat out, and **every other due merge went first.**
Then one thread merged all 64 runs, comparing 64 cursors for each member, and nothing could shorten that since no run was left to merge. At full size, 450 s is 75 checkpoints, and the debt that was left was 490 MiB.

It takes at least 64 checkpoints, which is why short runs missed it. A partition only a little larger than the others is starved longest, since a very large one raises the debt until the others are all done.

**A wrong guess:** that the governor's `LEAST_RATE` held the merge to 16 MiB a second. A stalled engine's compaction is not paced at all. The rates agree by chance: one thread merges 12 runs of tiny members at 10 to 13 MB a second on a busy machine.

## The cache

Only the resident-memory controller takes room from the cache that fast. Under load a node lives just below its bound: all four peaked at 14,200 MiB in a ten-minute run, which is the controller's limit.
From there it takes 5% of the cache a second until a purge helps, and gives back 0.25% a second. So 2.6 GiB is lost in 8 s and regained in 150. The table above has the same step as the hot merge begins.

What pushed it over: a merge kept eight bytes for each member of a collection until it could size the filter, in a vector that doubled. For 40 million members that is 512 MiB, after 256 and 128, where the controller's band is 128 MiB.
That much is arithmetic, and was not measured at full size. A merge now holds at most 2 MiB of them. The controller is unchanged: a quicker return would bring more purges, which slow requests, and that trade was not measured.

## What each measure gains

[The simulation](../../crates/store/src/checkpoint/compaction/tests.rs) runs the real engine and governor in simulated time, for 200 checkpoints of 1.6 MB. It has one thread, and one partition takes a further share of the writes.
In overload, compaction has about half the speed that it needs, and nothing holds writers back. A wait is the merging done while one checkpoint waited, in checkpoints' worth.

| | ample speed, 2% hot: most runs | overload, 20% hot: most runs; longest wait | overload, 95% hot |
| --- | --- | --- | --- |
| `c0f0f06` | 55 | 64; 107 | 64; 41 |
| fullest first, alone | **30** | 64; 24 | 64; 46 |
| smaller tiers and merges, alone | 46 | 64; 81 | 64; 40 |
| hurrying from 42 runs, alone | 46 | 64; 61 | 64; 46 |
| the toll, alone | 51 | 58; 10 | 57; 8.5 |
| all but fullest first | 45 | 59; 12 | 56; 7.5 |
| all but smaller tiers and merges | 30 | 55; 6.6 | 57; 8.5 |
| all but the toll | 30 | 64; 1.8 | 64; 40 |
| **all** | **30** | **53; 4.4** | **56; 7.5** |

- **The order mends the stall that was seen.** Over twelve such loads with ample speed, the most runs fell from 28–56 to 28–37, and the bytes merged changed by −17 to +4%.
- **The toll is what bounds a wait in overload.** Narrow merges alone do not: checkpoints take each place as it comes free, so the same growing run is rewritten every three checkpoints. It is bLSM's gear, counted in bytes.
- **Smaller tiers and merges** gain little here. They are for a store that is opened with 64 runs, whose first checkpoint waits for at most 17 runs' worth and not 64, and for a merge that lasts hundreds of checkpoints. `engine/tests/engine/crowding.rs` has both.

On the same two real nodes, the fullest partition had at most 30 runs in 25 million writes, where the old build's had passed 50. That run shared its cores, so its rate says nothing.

Not built:

| | |
| --- | --- |
| Count a merge under way as one run | Checkpoints never wait for it, but nested merges then have no bound, and nor do reads. |
| Merge the cheapest neighbours anywhere in the stack | A merge would read blocks beneath a newer clear, whose damage is now harmless. And always taking the cheapest rewrites one growing run, as above. |
| Split a hot collection over partitions | It changes the format, and every scan of members. Dividing the merge gives the same parallelism. |

## Threads

Compaction had three threads on any machine. It now has one for every four cores, but those beyond three begin a merge only after 8 MiB have been merged without the governor making anybody wait.
Otherwise eight paced merges would each hold a partly written output, where the disk's accounting keeps room for one. Their gain was not measured by itself.

## A hot shard starves its checkpoint too

Twice, 24 connections that each added 1,000 random members at a time to one set made a primary give way. It had four or five checkpoints due and no compaction debt, and its backups had at most one. Two causes were found by reading:

- A checkpoint copied 16 pages for each turn at a shard's lock, while each writer's turn dirtied up to 1,000. The evictor did the same. Now work that is behind goes on for as long as it has waited for the lock, up to 10 ms.
- It reported progress only between shards, so one huge collection looked like a disk that had stopped. Now each turn counts, and every 16,384 objects written.

`store/tests/store/hot_shard.rs` has two writers hold the shard for 5 ms each, while 100,000 members are checkpointed. That took 1,297 to 1,403 of their turns, and now takes 52 to 63. A checkpoint that is on time still takes one step a turn, so the hot key's latency does not pay for this.
The failure itself did not show again on a busy machine, at 100,000 to 300,000 members a second, with or without the change.

On nodes of 1 GiB after a bulk load, a debugger once found all four replay workers waiting for shard locks, after it had paused the node. Every batch touches nearly every shard, so one holder is enough for that.
A build that reported each hold of over 20 ms of CPU, 10,000 steps or 0.5 s ran `--old-store 20000000 --viral-members 3000000` flat out on two nodes of 1 GiB. The backup reported none, and refused no read.
So no long holder is known, and that sighting is not explained. The node had seven checkpoints due, which on `c0f0f06` stopped replay by itself.

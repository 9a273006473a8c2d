# The primary's write path

**Problem.** The first cluster was meant to take 400,000 writes a second. On an idle 32-core machine it stopped at 153,000 write-only,
with the primary using 3.5 of its 12 threads, and fell to 79,000–134,000 when offered more with reads. All figures here are `viral`, from
single runs of 4 to 20 s unless said. Machines of the same kind differed by 20%, so only figures in one row or sentence compare.
[The figures of 0.3](../measurements/figures-of-0.3.md) have the repeated runs.

## Concurrency control

| option | |
| --- | --- |
| optimistic, with retries | not built: a fifth of the transactions write one counter, and would mostly abort |
| one thread executes | not built: a transaction holds its locks for 3.5 µs on one thread, which caps it near 290,000 |
| **lock the keys' shards in order** | built: Redis's commands name their keys, so there are no aborts and no deadlocks. Hot keys are now [locked last](../measurements/slowest-requests.md#4-the-viral-albums-lock) |
| order a batch first, then run each key's commands on that key's thread (Calvin, Bohm) | not built: see the end, and [slowest-requests.md](../measurements/slowest-requests.md) |

## What was in the way, in the order found

1. **Fair locks.** On a machine busy with other work the cluster managed 6,000–10,000 writes/s. `parking_lot` now and then hands a lock to a
   sleeping thread, which holds it until it gets a core; and waiters that timed out moved to more threads. With the standard lock and no
   timeouts: 84,000 on the same busy machine.
2. **Sleeping with the viral album in hand,** on the sequencer or on a second shard, and **waiting for memory** while holding it. A dependent
   cache miss took 315 ns here, and an independent one 15. Now a transaction waits for a shard with nothing held, the sequencer spins, and a
   connection prefetches the keys of its next few requests before it locks any. With link-time optimisation and seals up to 2 ms apart:
   153,000 write-only (12 threads, three backups) → 490,000 on 16 threads and 538,000 on four (one backup, another machine, so not like for like).
3. **Checkpoints of the viral album** held its shard, by our reckoning from the code, nine tenths of the time for a tenth of a second. They now let go
   after 20 µs. Neither that figure nor the gain was measured by itself.
4. **Needless writes to shared cache lines** (flags set that were set already), and waiters that slept and so made each unlock a system call.
   With both gone, and shards of unequal sizes so that their tables do not all double at once: 487,000 → 576,000 on 4 threads, and 612,000 → 691,000 on 12.
5. **Data larger than memory** (`--memory 512MiB`, one backup, busy machine). Each miss went to another thread, and RocksDB looked up a piece
   of a filter in its cache for each file. Now indexes and filters stay whole, there is no block cache, and reads are done in line for
   as long as they are not seen to wait for a disk. The primary's CPU fell from 95 to 45 µs a write, and the rate after 35 s rose from about 100,000 to 130,000.

## Options measured

At 300,000 writes/s with reads for 12 s, on one machine; CPU seconds, user + system.

| | primary | a backup | ack p99, ms | |
| --- | --- | --- | --- | --- |
| mimalloc | 72 + 15 | 37 + 12 | 476 | |
| with link-time optimisation | 63 + 11 | 34 + 7 | 32 | kept |
| and never returning memory | 62 + 11 | 34 + 6 | 24 | kept, as a delay of 30 s |
| jemalloc with huge pages instead | 60 + 11 | 32 + 6 | 36 | within the noise, and slower to build |
| collections packed up to 6 members, not 16 | 58 + 11 | 32 + 6 | 25 | 8 kept: a packed collection is logged whole |

| compaction, 330,000/s for 85–90 s | a backup's CPU | disk, four nodes | |
| --- | --- | --- | --- |
| levelled | 421 + 81 | 23 GB | |
| tiered | 359 + 74 | 21 GB | kept. Two machines, and step 4 came between, so this is weak evidence; the argument is that files in hash order overlap everything |

## Wrong guesses

- *More threads would be faster.* Two threads spend 7.6 µs on a write and its share of reads, and eight spend 17 to 23. A cache line takes 200 ns to
  change cores here, a hot transaction needs about twenty by our count, and the vCPUs slow one another. At 400,000/s, six threads kept p99 at 28 ms where twelve
  fell over a second behind; that was one run each, and a later pair with seven and twelve differed much less. The default is now a quarter of the cores.
- *The first slow run was the busy machine's fault.* The idle one was barely better.
- *Lower priority for replay and checkpoints would protect the acknowledgements.* At 400,000/s it gave 369,000, against 324,000 to 377,000 without, and made the lag worse. Not kept.
- *Spreading each checkpoint over time* removes a burst that the per-second figures showed clearly. It was only run on a slower machine, where 400,000 was out of reach
  anyway, so its gain is **not shown**.

## The bottleneck as it then stood

[slowest-requests.md](../measurements/slowest-requests.md) goes on from here. The stalls below were first touches of memory, not checkpoints.

At 400,000/s the machine is full: about 20 µs a write on the primary, 12 on each backup and 7 in the load generator, or 25 of 32 vCPUs before
compaction and eviction begin. The profile is flat; no function has 6%.

Over minutes, **data beyond memory** matters more than either: six minutes at 250,000/s with `--memory 8GiB` fell to about 100,000, at 59 µs a write
on the primary and 37 on a backup. That run was not profiled, and its acknowledgements were slow even before memory filled. In a minute at
200,000/s, all in memory, their p99 jumped to 119–203 ms every 10 s, which is the time between checkpoints. So steps 3 and 4 did not finish
the job, and pacing may have made it worse. The cause is not known. Start there.

With cores to spare, the limit is the viral album's shard: a transaction held its locks for 5.7 µs on average with eight threads and 3.5 with one, and the
primary stops at 580,000 to 690,000. That the viral ones take some 7 µs, mostly waiting for cache lines, is inferred from this; they were not timed apart.
Tuning is unlikely to reach 1,000,000. Commands in a block depend on each other only through their keys, so a batch could be given
its positions first and then run key by key, each on one thread, with the hot key in a tight loop and no locks at all.

# What holds up the slowest 1% of writes

**Problem.** No run of 30 s was fresh, even at 200,000 writes a second: every ten seconds, acks took over 100 ms. We blamed the checkpoints' locks. That was wrong.
All figures are from 32-core virtual machines, one run each. Their hosts had other tenants, and differed a great deal.

## 1. First touches of memory (fixed)

A program that only touches new huge pages showed it. One took 0.2 ms if the host had the memory ready, and otherwise **5 ms at the median and 60 at worst**. A node touches fifty a second,
mostly with a shard locked. Checkpoints only made it touch more at once, we infer.

| option | |
| --- | --- |
| touch all of `--memory` at the start | no: minutes of work on such a host, and rude on a laptop |
| no huge pages | not tried: the same work in smaller steps, and slower lookups |
| touch the allocator's next two blocks of 128 MiB | built (`2886020`), and 300,000 for 30 s became fresh. But threads take chunks from the middle, so some stayed untouched and the reserve grew |
| **touch its next eight chunks of 32 MiB** | [kept](../../crates/abreast/src/allocator.rs). It costs 1 µs a write or more on each node, until memory is full. [Four threads at once were too many](many-connections.md#2-the-reserves-bursts-fixed) |

The reserve misses [the start of each of the allocator's arenas](../decisions/arenas.md).

## 2. Bursts of background work (eased)

Merges began after four checkpoints, on four threads in each of four nodes, and took 7 to 9 cores. They now wait for 12 to 22, and run one at a time unless they fall behind.
That moves the first merge from 20 s to 65 s, so **runs of 30 s do not include merges**; the long runs do. Reading each checkpoint back into the page cache added 300 MB/s of
reads, and is now done only once memory is full.

Scheduling was not the cure. At 560,000 a second for 16 s, which is too much for any of them:

| | acks' p99, ms |
| --- | --- |
| as it is | 10 to 223 a second, and then a stall of 5 s that we put down to the disk |
| checkpoints and eviction at nice 10 | 109 |
| at idle priority | 96 |
| the same, and backups' threads never preempt | 123 |
| 12 client threads, not 8 (nice; idle) | 173; 143 |
| waiters never yield; or sleep after 0.1 ms (nice) | 282; 362 |

None was kept. A low priority helped a little at best, and lets a starved thread sit on a lock.

## 3. The disk (eased later)

This is as it stood then. [background-work.md](../decisions/background-work.md) has what was built since, which also replaced the merges of section 2.

After 35 to 120 s, acks stall for 0.1 to 5 s at a time, with cores idle. A separate process that overwrote and synced 4 KiB every 3 ms stalled in the same seconds: its syncs took
50 to 180 ms on average, where they usually take 1, and up to 720. It began before the first merge, and at as little as 300 to 600 MB/s. We infer that the host is
writing back what it had cached; we cannot see it. Four nodes share that disk, and each writes about 230 bytes of log, 145 of checkpoints and as much again in merges for each write.

| option | |
| --- | --- |
| direct I/O for merges | tried once: stalls came later, but that run's machine was warm, and they still came. Not kept |
| delete merged files in steps | deleting 1 GB at once held syncs for 26 to 48 ms, about four times running; truncating 16 MiB at a time held them for 4. Not built: RocksDB can do it, but its Rust binding cannot ask |
| compress the log | not built: by estimate a fifth fewer bytes in all, for 1.6 µs a write |
| a disk for each node | what a real cluster has. Not measured over minutes |

From 65 s on, 400,000 also fills the cores: 76 µs a write with merges, of the 80 that there are.

## 4. The viral album's lock

It held writes alone to 840,000–940,000 a second, where `uniform` reached 1.3 to 1.4 million. Running each key on its own thread (Calvin, Bohm) was not built,
since every batch would then wait for the slowest thread, on machines that take cores away.

These figures are from a machine that other work kept busy, with the data in memory (`/dev/shm`): writes only, one backup, 16 threads, a closed loop of 4 s.
Runs of one program differed by a factor of two, so beside the mean is the best fifth of a second. The first four rows were run in turn, at a quiet moment and before batches were packed.

| attempt | thousands a second: mean, best | |
| --- | --- | --- |
| as it was | 889, 1,067 | |
| 1. a tray for each thread in the sequencer (`0fddc90`) | 963, 1,031; on `uniform` 1,335, 2,131 | kept: it is what helped `uniform` |
| 2. a block's cold commands first, then all its hot keys at once (`4f3f0a4`) | 900, 1,098 | no gain by itself |
| 3. the hottest shard in a stage of its own, last (`3b170f3`) | 1,097, 1,491 | kept |

Later pairs, before all this (`1da4b5a`) → after it (`a7b6cb0`), with packing and under more load:

| | mean | best | clients' threads, µs a write |
| --- | --- | --- | --- |
| `viral`, 16 threads | 595 → 603; 523 → 727 | 707 → 879; 756 → 1,240 | 16.3 → 10.9; 18.2 → 12.0 |
| `viral`, 4 threads | 490 → 376; 401 → 593 | 563 → 659; 521 → 627 | 7.8 → 6.6; 8.2 → 6.3 |
| `uniform`, 16 threads | 569 → 754 | 730 → 1,476 | 24.0 → 7.2 |

So **three times the rate of 4 threads was missed**: by the best figures it is 1.3 to 2.0 times.

**What failed.** A stage waits 0.2 ms at most, since its locks are out of order. At first a transaction that gave up was run again in plain order. But one that holds the album's counter and waits
for its likes makes all the others give up, and they then did the same. Two runs of eight cost 20 and 35 µs a write, and the others 10 to 14; that this was the cause is inferred. Now it waits with nothing
held and tries in stages once more (`a7b6cb0`), and seven runs of seven cost 10.6 to 12.0. Keeping each record's size in front of it in its tray cost the sealer 0.16 µs a record, for waiting on each in turn (`d67a0bb`).

**What remains.** Medians in µs, for a viral transaction on 16 threads, from a build that read the clock between the steps:

| its hot keys' commands | waiting for the hottest | the counter | encoding, position | installing the counter | installing the rest that is hot |
| --- | --- | --- | --- | --- | --- |
| 1.6 | 0.2 | 0.7 | 0.3 | 0.2 | 0.9 |

The counter is now held for 1.3 µs, but the set of likes for all 4.0, and 11% of writes want that: a ceiling of 2.2 million, before hand-offs. Waiting for it is a quarter of the threads' time.
Fetching a stage's headers together as it begins only moved time between these columns, and not fetching the hot set's members beforehand made the first 2.2. Neither was committed.
The sealer, at 0.5 to 0.7 µs a record with its share of the packing, stops at 1.4 to 2 million too. Handing blocks to the lock's holder was not built, as it could gain little before that.

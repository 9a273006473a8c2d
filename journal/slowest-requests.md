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
| **touch its next eight chunks of 32 MiB** | [kept](../crates/abreast/src/allocator.rs). It costs 1 µs a write or more on each node, until memory is full |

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

## 3. The disk (**not fixed: this is the bottleneck**)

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

It holds writes alone to 840,000–940,000 a second, where `uniform` reaches 1.3 to 1.4 million. At 400,000, waiting for it is a tenth of the client threads' time, so it was left.
Running each key on its own thread (Calvin, Bohm) was not built, since every batch would then wait for the slowest thread, on machines that take cores away.
Cheaper things to try first: run a block's cold commands before locking its hot keys, and copy records outside the sequencer's lock.

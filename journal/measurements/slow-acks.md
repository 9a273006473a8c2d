# What makes acknowledgements slow

**Finding: three limits, one after another. Threads lose their cores while they hold shard locks; then the stores outgrow the page cache; then the shared disk slows down.**
The third has since been traced, at least in part, to deleting files: read `disk-stalls.md` too.

**Problem.** At 300,000 a second on 6598b57, acks' p50 was 4 ms and p99 632, while the machine was 22 to 50% idle and no thread over 63% busy.

**Measured** in January 2027 with a throwaway prototype (against 6598b57; `ABREAST_TRACE` names a folder for traces), on the project's `viral` workload,
four nodes and the load on 32 cores. One run each, with users, albums, memory and time scaled down as said. No run had a wrong answer. No test suite was run.
For one in 32 of the acks over 20 ms, the delay was charged to whatever overlapped most of its wait. That lock waits come from preempted holders is inferred: they fell by over 90% once the threads had cores of their own.

| run | acks over 20 ms | shard locks | the generator waits for a core | parked for the disk | the log's syncs | backpressure |
| --- | --- | --- | --- | --- | --- | --- |
| as it is, 260,000, store in the page cache | 14% | **76%** | 16% | 0 | 0 | 0 |
| as it is, 400,000, first 50 s | 38% | **74%** | 21% | 0 | 0 | 0 |
| as it is, 300,000, once the page cache is too small | all | 0 | 1% | **99%** | 0 | 0 |
| all changes, 280,000, after 140 s | 4% | 1% | 4% | 0 | **93%** | 0 |

## 1. Cores

At 400,000, threads waited for 18 cores' worth in all while 6 cores were idle. This kernel packs threads on few cores, so other machines may suffer less.

| 400,000 for 22 s, in memory | acks' p99, ms | |
| --- | --- | --- |
| as it is (its memory was cold) | 86 | |
| **a core for each of the primary's eight client threads** | **10.3** | the generator was kept off those cores; an unconfined one was not tried |
| three sets of cores: those threads, the generator, the rest | 7.5 | |
| all background threads in the idle class | 10.0 | in a long run the evictor starves: whatever takes shard locks cannot be idle-class |
| real-time priority | 28 to 37 | starves the generator |
| backups in the idle class | | lag of seconds |

With own cores, lock-free background work in the idle class, a bound on how fast checkpoints catch up, and fewer seals, p99 at 260,000 (75 s, an eighth of the size) fell from 326 to 10.4 ms. Only the scheduling was tested by itself.
Leaving the idle class again needs `CAP_SYS_NICE`, so use separate threads. With the cheaper misses and mapped files too, 300,000 was fresh for 150 s at a quarter of the size (p99 12.7), though compaction's debt was rising at the end. The switches, with `--replay-threads 4`:

    X_PIN=8 X_IDLE=1 X_B_THREADS=5 X_SMOOTH=2 X_CK_THREADS=3 X_CONGESTED_AT=7 X_CK_DIV=10 X_FIRM_AT=200 X_SPELL_MS=700 X_RECYCLE=3 X_QUICK_TRIES=20 X_PACE_MS=7

**At full size that was not enough.** With all of it, `--memory 12GiB` and the generator confined, 250,000 for ten minutes was carried and was not fresh: p99 50 ms, p99.9 180, with the machine 33 to 56% idle
(the host took 9% in the first minute). Debt was about level, and the run left 71 GB on the disk. The cause of that tail was not attributed.

**A cascade.** During one slow sync a request passed the 5 ms limit and moved to a blocking thread. 31,000 followed, apparently because such a holder of the hot lock makes other requests give up and move too.

## 2. Memory

A write takes about 270 bytes in the MVCC table and 90 in the page cache. With the default of 19 GiB for each of four nodes, the stores outgrow what is left at about 110 million writes (by arithmetic). In a run at a quarter of the size, whose page cache was also about 3 GB short, disk reads reached 115,000 a second and the rate halved. At full size they were 3,000 a second at 108 million writes.

## 3. The disk

Each node writes 126 bytes of log for a write, about 120 of checkpoints and 80 to 120 of compaction: 1,300 to 1,400 on the shared disk. After 20 to 40 GB the disk has slow spells of up to 160 s. A lone writer then gets 420 to 590 MB/s
in place of 865 (`disk.c`), and the four nodes 285 to 450. Keeping pace through a spell gave syncs of 748 ms; standing aside gave 6.8 GB of debt. Both runs of 300 s at half size, at 300,000 and 280,000, failed so.

| bytes that a node holds for a write | |
| --- | --- |
| texts and picture rows | 38 |
| likes, sorted sets and counters | 15 |
| lost by mixing those in one block | 7 |
| filters and fences | 4 |
| replaced versions | 20 to 27 |
| log, reserve and spare files | about 25 |

So **400,000 for ten minutes on four nodes needs 540 MB/s and 100 GB, and this machine has 75 GB, and gave about 400 MB/s while files were being deleted.** With both prototypes and LTO a write costs 69 µs in all, where it was 100:
the primary's clients 12.8, the backups' 15.3, checkpoints 10.1, the generator 9.7, replay 7.2, compaction 6.0, eviction 4.2, the log 2.7.

## Wrong guesses

- *On-or-off backpressure causes the tail.* It held no write in these runs. (It does at the ceiling, on small nodes, and beside a slow read.)
- *Fewer discards will end the slow spells.* Reusing some files cut discards sixfold, and the spells came as before. We concluded that discards did not matter, which was wrong too (`disk-stalls.md`).
- *A better controller can ride out the spells.* It can only choose who waits.

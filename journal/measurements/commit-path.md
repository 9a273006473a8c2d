# The commit path's cost and tail

**Problem.** At 200,000 writes a second the primary spent 3.6 µs a write in its sealer, shippers and control threads, and each backup 1.3
in receiving. Most of it was system time, for about 35 sleeps and wake-ups a batch across four nodes (by count).

All figures are from 16 cores of a virtual machine that builds and other clusters were using, with a load average of 8 to 35 and up to 11 cores
stolen by its host. CPU times come from each thread's `schedstat`. **The latencies show little.** No run was at 400,000.

## Fewer wake-ups

Whoever seals or commits now sends up to 32 KiB itself, without waiting. The word of a commit goes on the log's connection, and with the next batch if records are waiting.

| µs a write, in pairs run in turn | sealer, shippers and control, before | after | a backup's receivers, before | after |
| --- | --- | --- | --- | --- |
| `--rate 1000` | 862; 525; 824 | 510; 303; 553 | 303; 184; 280 | 252; 161; 284 |
| `--rate 100000 --reads-per-write 0`, overloaded | 5.7 | 3.9 | 2.5 | 1.9 |

The longest wait between seals went from 2 ms to 4, on the same slope, so nothing changes below 250,000 a second and it is 3.2 ms at 400,000. That
this saves a third of the costs per batch there is inferred.

| not done | why |
| --- | --- |
| Short scheduler slices (0.3 ms) for these threads | On six crowded cores their wait for a core fell from 1.2 and 1.4 ms to 0.8 and 1.0, but the median ack rose from 26 and 23 ms to 34 and 28. |
| Sending batches with no copy and no second checksum | Estimated at 0.3 µs a write for all four nodes. |
| One thread for all shippers | A compressor or one slow backup's disk reads would delay the others' confirmations. Not built. |

## The floor is missed

`cargo run --release -p abreast-cluster --example floor -- FOLDER 1` times a round trip and a sync, each after a rest of 1 ms. The aim is 1.5 times two round trips and a sync.

| ms | floor | median ack, before | after | p99 of lag, after |
| --- | --- | --- | --- | --- |
| `--rate 1000` | 1.08; 0.87; 0.97 | 1.66; 2.36; 1.97 | 1.85; 2.28; 1.97 | 3.7; 17; 3.7 |
| `--rate 100` | 0.80; 0.88; 1.04 | 2.30; 2.36; 2.70 | 2.54; 2.33; 2.22 | 3.6; 6.5; 1.6 |
| `--rate 1000`, on a file system in memory | 0.36 | 0.77 | 0.93 | 5.1 |

A wrong guess: that one hand-off less would show here. A second, that four syncs on one disk explain the gap, holds only in part: with one backup
the median was 1.76 and 2.64, beside 1.87 and 3.48 with three. A plain read took twice the bare round trip.

### A second attempt

Each step of a lone write was timed, by a temporary patch, at `--rate 100 --reads-per-write 0` with three backups on the same disk. Medians of 304 writes, on a machine with a load average of 36:

| µs after the client sends | | that step took | in the floor? |
| --- | --- | --- | --- |
| 108 | the primary has read the request | 108 | yes |
| 173 | it has run, with cold caches | 65 | |
| 228 | the sealer is awake | 55 | |
| 257 | the first send begins | 29 | |
| 364 | a backup has the batch; the primary has sent all three, and begun its own write | 107 | yes |
| 883 | that backup has synced: 250 for the write and 247 for the flush, beside three others. The primary has at 911 | 519 | 380 of it, with one backup |
| 985 | the primary has the confirmation | 102 | yes |
| 1,066 | the client's thread is awake, and replies | 81 | |
| 1,147 | the client has the reply | 81 | yes |

No step is large. Our own work and two hand-offs are 230 µs, and sharing the disk about 140. Two ways to cut them were tried, in turn, in three rounds:

| µs | as it is | the appender seals and sends; the sealer only writes | one backup before the primary's sync, the others after (`793c314`) |
| --- | --- | --- | --- |
| from the append to the primary's write | 215; 312; 226 | 113; 120; 133 | 166; 177; 164 |
| median ack | 1,405; 1,707; 1,313 | 1,543; 1,465; 1,557 | 1,364; 1,849; 1,134 |
| median lag | 676; 586; 583 | 686; 684; 607 | 737; 1,272; 671 |

Each saves up to 0.1 ms where it should, and the ack does not show it. The first has clients' threads take the driver's lock, and as sketched it deadlocked `verify`, so it was never committed. The second
makes a write wait two syncs whenever that one backup is slow. Neither was kept. Spinning in place of the hand-offs would cost an idle node whole cores, and was not built.

**Part of the gap was the floor's.** It rested 1 ms between samples, whatever the load. Cores and the disk are slower after the 10 ms that lie between writes at `--rate 100`. In turn:

| µs | floor, resting 1 ms | resting 10 ms | median ack | times the second |
| --- | --- | --- | --- | --- |
| round 1 | 534 | 1,034 | 1,873 | 1.81 |
| round 2 | 701 | 1,196 | 2,044 | 1.71 |
| round 3 | 455 | 1,280 | 1,886 | 1.47 |

The aim is still missed, in two rounds of three.

## What holds acknowledgements up

Syncs of 288 KiB, one every 2 ms and 900 to a row, on ext4 with `discard` and no journal. Two runs, in ms:

| | median | longest |
| --- | --- | --- |
| a growing file | 1.55; 1.54 | 24; 15 |
| a reused file | 1.17; 1.48 | 41; 4 |
| while eight files of 64 MiB are deleted | 1.02; 1.30 | 25; 26 |
| while 192 MiB is written through the page cache and then synced | 0.95; 1.22 | **171; 171** |
| the same, written out after each MiB | 1.06; 1.12 | 5; 4 |

- **So no file on a node's disk may be synced in one piece.** With `--rate 100000` syncs still took up to 141 ms, two or three seconds after checkpoints. The disk had other users, so the cause is not known.
- **Spare files.** A checkpoint of 512 MiB frees eight or nine, and eight were kept. Now up to 24 are, while the log keeps coming back for them.
- **A new segment** took 0.6 to 6.5 ms, 1.4 in the middle, once in 64 MiB. Preparing it ahead would change the format, since its header and name hold its first position. Left as it is.
- **First touches of memory.** Threads waited up to 550 ms for the driver's lock, and once the lease ran out. By inference, the sealer held it while it waited for an appender
  that was touching a new batch's pages. Batches now lie in blocks that are used again, on backups too. The primary's peak resident memory at 100,000 a second fell
  from 1,500 and 1,472 MiB to 1,144, 1,126 and 1,118. The longest waits were 55 and 176 ms beside 219, 28 and 58, the 219 during the start, when the blocks are new. So that gain is not shown.

## Slow disks

Made slow by `strace -e inject=fdatasync:delay_enter=…` on one node's threads. Digests agreed after each run.

- **A backup could not catch up.** It synced once for each read of its socket, about 340 kB by inference. With syncs of 200 ms and 50,000 writes a second, its lag grew by 0.85 s
  every second. It now takes all that has arrived, up to 8 MiB, and its lag stayed at 0.5 s.
- **What a slow backup costs the others.** At 40,000 a second, with one backup's syncs at 1 s for four seconds in every eight, and then a rebuild of that backup, no write was missed.
  Each second's p99 of acks ranged from 5 to about 170 ms both with and without the slow syncs, and reached 483 during the rebuild. That cannot show 10% either way.
- **A slow primary** could have been a rule of the state machine. It orders a switchover instead, which needs no new argument for safety. With its syncs at 100 ms and 5,000 writes a second,
  acks took 230 ms at p99 for 11 s, and 12 to 25 after it had handed over.

**Switchovers.** Twenty at 30,000 writes a second took 7 to 53 ms from the old primary's stepping down to the new one's lease. The longest gap in acks was 149 ms.
The 378 ms that the check once saw did not recur, and is unexplained.

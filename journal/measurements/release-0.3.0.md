# The figures of release 0.3.0

**Question:** which of [the standard runs](../../docs/develop/benchmarking.md#the-standard-runs) meet their targets, and at what rate is each one fresh?

## Method

Each sitting had a new, otherwise idle virtual machine: 32 AMD EPYC vCPUs, 128 GiB, and one ext4 disk with 85 GB free. All nodes and the generator shared it. Its host had other tenants, so compare only within a sitting.
The program was built by `make release`, and named by `ABREAST`. Options were the defaults unless a command gives them, and each seed was drawn at random. Every run that was made is here.

Times are in ms. ∞ means that the percentile falls among missed requests. "Slow" writes were missed or took over 20 ms. The idle and stolen shares of the cores are from `/proc/stat`, during the load.
Bytes written are the growth of `pgpgout` in `/proc/vmstat`. CPU times are for a write with its reads.

## First sitting: `3ddc7533`

This is before the release's last changes for speed, among them the mended balancing of connections. Each row is **one run**. The host took at most 0.2% of the cores.
In the runs of `bench-cpu.py`, `bench-large.sh` and `bench-steady.sh`, no answer was wrong, no read was refused, the primary never changed, and `verify` found the nodes identical.

### Untidy traffic, and one backup

```sh
scripts/bench-cpu.py --rate RATE --connections 2000 --pipeline 1 --seconds 60 --seed SEED    # 10,000 connections
scripts/bench-cpu.py --rate RATE --burst 3 --heat-moves-ms 1000 --seconds 60 --seed SEED     # bursts
scripts/bench-cpu.py --rate RATE --huge-share 0.0001 --seconds 60 --seed SEED                # huge requests
BACKUPS=1 scripts/bench-cpu.py --rate RATE --reads-per-write 0.9334 --backup-share 0.5714 --seconds 300 --seed SEED
```

The first rate of each kind is its target. **All four targets are missed.** The steps down were coarse, so the highest fresh rate lies between the last two of each kind. The run at 1,000,000 was given only 60 s.

| traffic | offered | seed | fresh | acks: p50; p99; p99.9; max | lag: p99; max | reads: p99; max | slow, % | idle, % | µs: primary; backup; generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 connections | 250,000 | 635250 | no: it carried 211,301 | 2,484; ∞; ∞; 10,035 | 42; 87 | 2,388; 6,570 | 86 | 12 | 21.5; 19.6; 50.9 |
| | 180,000 | 835709 | no | 6.7; 115; 250; 445 | 29; 54 | 39; 519 | 10.4 | 19 | 39.0; 17.8; 50.9 |
| | **130,000** | 216486 | **yes** | 3.8; 10.8; 22.7; 49 | 9.9; 33 | 7.5; 80 | 0.17 | 44 | 38.3; 16.7; 50.5 |
| bursts | 300,000 | 498313 | no | 4.5; 56; 75; 122 | 13; 35 | 12; 78 | 16.2 | 55 | 15.1; 7.8; 10.4 |
| | 200,000 | 101300 | no, narrowly | 3.7; 20.3; 36; 68 | 11; 25 | 6.3; 36 | 1.05 | 69 | 16.6; 8.1; 11.9 |
| | **140,000** | 248696 | **yes** | 3.2; 10.7; 15.4; 33 | 7.8; 17 | 4.3; 25 | 0.01 | 79 | 16.3; 7.7; 11.1 |
| huge requests | 400,000 | 363461 | no | 10.1; 148; 286; 449 | 15; 41 | 11; 60 | 24.3 | 35 | 19.7; 8.3; 7.6 |
| | 280,000 | 157294 | no | 5.1; 27.8; 63; 168 | 10; 17 | 5.3; 30 | 2.5 | 61 | 17.1; 7.2; 6.9 |
| | **180,000** | 842998 | **yes** | 4.1; 14.2; 23.8; 54 | 6.6; 14 | 4.2; 21 | 0.23 | 77 | 15.1; 7.0; 6.5 |
| one backup | 1,000,000 | 896392 | no: it carried 828,901 | 2,097; ∞; ∞; 7,197 | 22; 64 | ∞; 278 | 86 | 15 | 18.0; 9.1; 5.3 |
| | **450,000** | 999540 | **yes** | 6.5; 14.1; 35; 158 | 12; 60 | 4.6; 27 | 0.26 | 53 | 17.9; 9.9; 6.0 |

- **With 10,000 connections** the generator costs more than any node. It fell behind at the two higher rates, by 18 and 11 ms at p99. At 250,000, 1.6 million writes went unanswered for 10 s.
- **A burst** is three times the mean, so a mean of 300,000 peaks at 900,000, which is above the ceiling.
- **With huge requests** a write's mean wait for locks was 5.3, 1.2 and 0.3 ms. In the other runs it was at most 0.2.
- **With one backup** at 1,000,000, the generator's backlog dropped 7.8 million writes and 7.3 million reads. At 450,000, 325,000 of the 344,000 slow writes were in the fourth minute. Each node wrote 260 bytes a write, and peaked at 25.8 GiB.
  A time limit ended that run's script while it cleaned up, after it had printed everything.

### A large store

```sh
MEMBERS=1029000000 scripts/bench-large.sh --rate 400000 --warmup 20 --seconds 70 --timeline --seed 998954
```

That is **1.54 billion objects** on each of two nodes of 20 GiB. It left 7 GB of the disk free, so two billion did not fit. The load took 551 s, which is 2.8 million objects a second.

| | target | measured | |
| --- | --- | --- | --- |
| objects | 2 billion | 1.54 billion | limited by the disk |
| writes a second | 400,000 | 399,889 for 70 s, with none missed | carried, but **not fresh** |
| index and filters, bytes an object | 5 | 3.0 | met |
| both nodes killed, until both served | 30 s | 3.0 s; the page cache was not emptied | met |

Acknowledgements took 7.5 ms at p50, 267 at p99, 568 at p99.9 and 686 at most; 5.2% were slow. Lag was 30 at p99 and 164 at most, and reads 20 and 264. The cores were 27% idle. The page cache held the files: the disk was read 26 times a second.

| the primary, MiB, at second | 60 | 180 | 300 | 420 | 540 | 660, after the start |
| --- | --- | --- | --- | --- | --- | --- |
| resident | 13,510 | 21,774 | 22,262 | 21,802 | 21,360 | 8,244 |
| index and filters | 410 | 1,544 | 2,631 | 3,634 | 4,183 | 4,424 |
| live | 2,373 | 10,107 | 16,288 | 23,086 | 27,707 | 29,192 |
| runs | 2,376 | 10,222 | 16,579 | 23,633 | 28,389 | 30,858 |
| the folder, with log and reserve | 8,636 | 17,385 | 23,527 | 32,270 | 35,576 | 36,454 |
| compaction's debt | 0 | 4,529 | 2,986 | 5,442 | 1,432 | 1,310 |

Resident memory peaked at 22,715 MiB, or 1.11 times `--memory`.

### A store of level size

```sh
RATE=110000 DURATION=420 scripts/bench-steady.sh --timeline --seed 173066
```

Four nodes of 1 GiB held 21 million keys, about five times their memory, with deletions and expiring sessions. **It was fresh at 110,000 for seven minutes. The target of 250,000 for twenty was not tried.**
Acknowledgements took 3.3 ms at p50, 10.5 at p99, 15.3 at p99.9 and 37 at most. Lag was 9.4 at p99 and 25 at most, and reads 6.0 and 32. The cores were 54% idle, and each node wrote 506 bytes a write.
The preload of 60 million writes ended at second 119.

| the primary, MiB, at second | 120 | 180 | 240 | 300 | 360 | 420 | 480 | 540 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| live | 1,105 | 1,038 | 1,026 | 1,024 | 1,015 | 1,030 | 991 | 948 |
| the store on disk | 1,762 | 1,762 | 1,762 | 1,762 | 1,762 | 1,762 | 1,762 | 1,658 |
| the folder, with log and reserve | 2,218 | 2,218 | 2,226 | 2,226 | 2,226 | 2,226 | 2,226 | 2,123 |
| compaction's debt | 458 | 483 | 358 | 329 | 396 | 336 | 162 | 259 |
| resident | 1,226 | 1,222 | 1,212 | 1,244 | 1,232 | 1,249 | 1,229 | 1,246 |

So the store took 1.6 to 1.8 times its live bytes, where the target is 2, and the whole folder 2.0 to 2.2 times. The debt did not grow. The largest node peaked at 1,312 MiB.
Deleting all 20.8 million keys then took 32 s, and every node had nine tenths of its store's disk back within 41 s.

### Replay

Every group of `scripts/replay/measure.py` but `sustained` ran once. [docs/img/replay/](../../docs/img/replay/) has all of their figures; its `sustained.csv` is of an older build. The stores' files were on the disk.

| | target | measured | |
| --- | --- | --- | --- |
| 16 workers, no checkpoints | 5 million records a second | 9.4 million uniform, 7.5 viral; `graph` 0.9 | met |
| 16 workers over one | 11 times | 7.9 uniform, 8.8 viral; 8.6 if they share nothing | **missed** |
| 20% of writes on one album | 90% of the rate with none | 95%: 7.4 million | met |
| 80% | 50% | 42%: 3.3 million, where `graph` has 0.64. An earlier single run had 50% | **missed** |
| four shared counters in every record | not serial | 5.9 million; `graph` 0.55 | met |
| the stall for 100,000 keys; 100,000 members; deleting ten million | 50 ms | 9.3; 9.6; 3.3 | met |
| a worker held for 1 s | fresh in 0.5 s more | stale for 1,005 ms in all | met |
| the stall with 8 readers and a digest: at 400,000 a second; flat out | 20 ms | 7.1, beside 4.1 million reads a second (181 with classic snapshots); 1.6 and 5.3 | met |
| 4 workers' rate with readers | 95% | 93% with readers in turns; 86% of a run with neither readers nor digest | **missed** |
| 16 workers with a classic snapshot after every batch; with ours | | 0.64 million; 7.0 | |
| a backup stopped for 10 s at 400,000 a second | fresh in 10 s | 2 s | met |

On a cluster that only wrote, flat out for 20 s at 0.79 to 1.17 million a second, a `serial` backup fell 12.3 s behind. The default one was at most 43 ms behind on five cores, and never a whole 20 ms sample on eight.

## Second sitting: `3f758547`

Each row is **one run**, and they ran in this order, with the rebuild third. No answer was wrong and no read was refused in the four runs of the table.
`verify` passed after the first three. A time limit ended the fourth while it verified.

```sh
scripts/bench-cpu.py --ceiling --seconds 30 --seed 909214
PRELOAD=44000000 scripts/bench-beyond-memory.sh --ceiling --warmup 10 --seconds 30 --seed 400678
scripts/bench-cpu.py --ceiling --seconds 20 --seed 545281     # the nodes of e6a5c54, with this build's generator
PRELOAD=30000000 TOTAL_MEMORY=7500M scripts/bench-beyond-memory.sh --rate 45000 --warmup 22 --seconds 30 --seed 610520
```

| | writes a second | acks: p50; p99; p99.9; max | lag: p99; max | reads: p99; max | idle; stolen, % |
| --- | --- | --- | --- | --- | --- |
| flat out, in memory | 547,046 | 17; 93; 132; 174 | 47; 113 | 20; 102 | 16; 3.0 |
| flat out, ten times `--memory`, files cached | 201,106 | 33; 286; 406; 552 | 127; 340 | 83; 385 | 16; 3.8 |
| the baseline, flat out, in memory | 154,585 | 28; 732; 824; 895 | 4.7; 35 | 72; 325 | 55; 0.2 |
| 45,000 offered, about a third of the files cached | 45,079 | 8.0; 174; 265; 944 | 65; 255 | 29; 759 | 65; 0.0 |

- **Ten times memory keeps 37% of the ceiling. The target of two thirds is missed.** The largest node peaked at 1,296 MiB. In memory a write cost the primary 15.4 µs and a backup 8.5; the baseline's took 28.7 and 16.0.
- **With a third of the files cached, 45,000 was carried but was not fresh:** 13.8% of the writes were slow. The disk was read 110,000 times a second, which is 78% of the 140,000 that such a disk has given. So the target, fresh at 80%, is **missed**.
  The cached share is that of an earlier run with the same sizes, and was not read again.

### A rebuild that did not end in time

```sh
scripts/bench-rebuild.py --rate 120000 --memory 4GiB --ballast 6000 --after 40 --seed 749591
```

**The empty node did not serve within the 40 s that the command allows,** so the script failed and printed no figures. The store had over 6 GB, so it was slower than about 160 MB a second, where the target is 350.
Over the whole script the cores were 85% idle, and none were stolen. The logs had one warning, `the checkpoint was not delivered: Connection reset by peer`. Its time was not kept, so it may be from the script's own stopping of the nodes.

## Third sitting: `5421c0b1`, the release's main figures

There were three rounds, each of four ceilings and then a run of ten minutes. In none of those was an answer wrong, a request missed or a read refused. `verify` found Abreast's nodes identical after each.

### The main job

```sh
WINDOW=480-540 scripts/bench-cpu.py --rate 260000 --seconds 600 --timeline --seed SEED
```

**It was fresh at 260,000 writes a second for ten minutes, three times of three. The target of 400,000 is missed.** That is 520,000 reads and 952,000 objects a second, on 320 connections.
The rate was chosen beforehand, and no higher one was tried on this build, so it is a lower bound for such a quiet host. On another host, which took cores, `d69fb746` was not fresh at 300,000.

| | run 1 | run 2 | run 3 | target |
| --- | --- | --- | --- | --- |
| seed | 171808 | 469207 | 437494 | |
| writes a second | 259,995 | 260,010 | 259,970 | 400,000 |
| acks: p50; p99; p99.9; max | 5.1; 11.4; 17.7; 96 | 5.1; 14.4; 29.4; 101 | 4.9; 10.4; 13.8; 73 | p99 20; p99.9 50 |
| lag: the same | 5.5; 11.9; 17.6; 32 | 5.4; 12.4; 19.8; 51 | 5.4; 10.8; 14.3; 27 | p99 100 |
| reads: the same | 1.7; 5.0; 8.2; 63 | 1.7; 4.8; 7.5; 82 | 1.7; 4.7; 7.0; 47 | p99 100 |
| slow writes, %: in all; in the tenth minute | 0.07; 0.29 | 0.37; 2.5 | 0.01; 0.01 | 1 in all |
| idle; stolen, % | 44; 0.1 | 48; 0.0 | 47; 0.0 | |
| a node's bytes a write: written; held when the load ended | 306; 82 | 300; 88 | 306; 81 | 190; 67 |
| GiB on disk after `verify`, all nodes | 44 | 47 | 45 | |
| the largest node's peak resident memory, MiB | 13,903 | 14,114 | 13,809 | |

Run 2's tenth minute would not have been fresh by itself. In every run, the median second's p99 rose from 7 or 8 ms in the first minute to between 11 and 16 in the tenth.

| µs of CPU a write, in the ninth minute | run 1 | run 2 | run 3 | target |
| --- | --- | --- | --- | --- |
| **the primary** | 27.79 | 26.35 | 26.43 | |
| `clients` | 18.57 | 17.57 | 17.81 | 6 |
| all other threads | 9.22 | 8.78 | 8.62 | 4.5 |
| `checkpoint`; `compact`; `evict` | 2.73; 1.52; 1.10 | 2.59; 1.43; 1.04 | 2.65; 1.30; 1.05 | |
| `packer`; `compressor`; `shipper` | 1.10; 0.85; 0.75 | 1.05; 0.82; 0.71 | 1.03; 0.81; 0.73 | |
| **the first backup** (the others were within 0.3) | 15.59 | 14.47 | 14.57 | |
| `clients` | 6.20 | 5.73 | 5.94 | 2 |
| all other threads | 9.39 | 8.74 | 8.63 | 4.5 |
| `replay`; `peer-in` | 3.02; 0.52 | 2.88; 0.50 | 2.89; 0.51 | |
| `checkpoint`; `compact`; `evict` | 2.66; 1.57; 1.03 | 2.44; 1.33; 0.99 | 2.36; 1.31; 0.99 | |
| **the generator** | 10.10 | 9.52 | 9.67 | |

So the targets for CPU time and for bytes are all **missed**.

`c0f0f06` was offered the same rate (seed 432387), but the sitting ended after 147 s. Until then it carried it, with 0.48% of writes slow, 42% of the cores idle and 0.7% stolen. Its report and its checks of the answers were not read.
**That does not show whether the last release holds this rate for ten minutes.**

### The ceilings

```sh
scripts/bench-cpu.py --ceiling --seconds 20 --seed SEED
scripts/bench-cpu.py --redis --ceiling --seconds 20 --seed SEED
```

The data fits in memory. All four had this build's generator. The two older builds have no `make release`, and were built by `cargo build --release`. Each cell has the three rounds.

| | writes a second | median | the primary's µs a write | a backup's | acks' p99 | stolen, % | seeds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `5421c0b1` | 561,154; 623,710; 609,786 | **609,786** | 15.1; 13.7; 13.8 | 8.2; 7.2; 7.1 | 87; 83; 76 | 2.1; 0.6; 3.3 | 958013; 118589; 719727 |
| `c0f0f06`, the last release | 459,411; 448,622; 474,233 | 459,411 | 19.4; 19.9; 18.7 | 9.7; 9.8; 9.3 | 136; 160; 137 | 2.7; 0.8; 2.6 | 102378; 938939; 233068 |
| Redis 8.8.0, as durable | 46,537; 48,962; 51,063 | 48,962 | 18.1; 17.3; 16.4 | 18.0; 17.0; 16.2 | 526; 495; 466 | 0.0; 0.0; 0.0 | 458762; 158723; 684966 |
| `e6a5c54`, the baseline | 96,244; 112,852; 96,119 | 96,244 | 38.9; 35.8; 39.9 | 21.3; 18.6; 20.7 | 1,189; 706; 921 | 2.0; 0.1; 0.3 | 182494; 420569; 786553 |

**The ceiling is 12.5 times Redis's (11.9 to 12.7 by round), at 0.8 times its primary's CPU a write. That meets the target** of ten times at no more CPU. It is 1.33 times the last release's.
It is 6.3 times the baseline's here, but the single runs of the second sitting gave 3.5: the baseline varies widely from host to host.

### The rebuild, again

```sh
scripts/bench-rebuild.py --rate 120000 --memory 4GiB --ballast 6000 --after 60 --seed 930272
```

The empty node got 6,686 MB, and served after 18.7 s. **That is 357 MB a second, which meets the target's rate, but the cluster was not fresh:** 1.8% of writes were slow meanwhile, and 8.3% in the ten seconds before.
Lag was 9.5 at p99, and no answer was wrong. So one run of two reached the rate. This run does not explain why the other took over twice as long.

### Not measured

The cost of deadlines was not measured again, and the level store was not run at 250,000 or for twenty minutes. The runs of the first two sittings were not repeated on this build, except for the ceilings and the rebuild.

# The main job's first four minutes, on `28b61ec7` and `49b7921f`

**Question:** what did the work between these commits gain at full size?
**`49b7921f` acknowledged all 98 million writes in both runs that the host left alone, where `28b61ec7` missed a fifth. No run was fresh.**
In the fourth minute a write cost all five processes 69 µs of CPU, down from 95 to 100. Bytes written for each write did not fall.
The runs last 245 s of the main job's 600. Latency was still rising at their end, so they do not show that the rate holds for ten minutes.

## Method

```sh
make release
export ABREAST=$PWD/target/pgo/abreast
WINDOW=180-240 scripts/bench-cpu.py --rate 400000 --seconds 245 --seed $RANDOM$RANDOM --timeline
taskset -c 0-15 $ABREAST bench replay --records 10000000 --users 1666000 --albums 166000 --batch 1000 --replay-threads 8
```

Four nodes with default options and the generator shared an otherwise idle virtual machine: 32 AMD EPYC vCPUs, 128 GiB and one ext4 disk. Its host had other tenants.
A is `28b61ec7` and B is `49b7921f`. They ran in turn (A1, B1, A2, B2, A3, B3) with no warm-up run, and these are all the runs that were made.
Both used B's scripts, and each its own generator. The two PGO builds ran side by side, 80 s apart, so each was trained while the other may have been compiling.

"The window" is seconds 180 to 240. Its idle and stolen shares are from `/proc/stat`, and bytes written are the growth of `pgpgout` in `/proc/vmstat` during the load.
**The host took 17% of the cores in B1's window,** so B1's window is not comparable with the others.

| | A1 | A2 | A3 | B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 2165312034 | 2931827584 | 252209594 | 553525210 | 243328618 | 1336020624 |
| stolen, % of the load; of the window | 3; 2.1 | 1; 0.0 | 0; 0.1 | 5; **16.7** | 0; 0.0 | 0; 0.0 |
| vCPU seconds spent waiting, by the host's count, in both commands | 276 | 73 | 3 | 382 | 6 | 3 |
| idle, % of the load; of the window | 23; 21 | 25; 23 | 27; 20 | 29; 22 | 26; 14 | 27; 14 |

## What clients saw

In every run no answer was wrong, no read was refused, and the four nodes ended identical.
Times are in ms. ∞ means that the percentile falls among missed requests, which were never sent or never answered.

| whole run | A1 | A2 | A3 | B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- |
| writes a second | 302,062 | 313,376 | 320,969 | 371,057 | 397,738 | 399,781 |
| million writes acknowledged; missed | 74.8; 23.1 | 77.6; 20.4 | 79.4; 18.6 | 92.0; 6.0 | 98.0; 0 | 98.0; 0 |
| million reads answered; missed | 175.4; 20.6 | 178.4; 17.6 | 179.5; 16.5 | 190.4; 5.6 | 196.0; 0 | 196.0; 0 |
| ack p50; p99; p99.9 | 763; ∞; ∞ | 16.7; ∞; ∞ | 15.5; ∞; ∞ | 7.4; ∞; ∞ | 7.8; 1,466; 6,521 | 8.1; 1,988; 4,211 |
| lag p50; p99; p99.9 | 9.1; 71; 678 | 6.9; 28; 869 | 7.0; 57; 765 | 6.8; 50; 100 | 6.6; 27; 62 | 6.8; 43; 95 |
| worst lag | 937 | 1,089 | 950 | 165 | 189 | 269 |
| read p50; p99; p99.9 | 4.0; ∞; ∞ | 2.3; ∞; ∞ | 2.2; ∞; ∞ | 2.0; ∞; ∞ | 1.9; 27; 600 | 1.9; 32; 670 |
| % of writes missed or over 20 ms | 51 | 41 | 42 | 20 | 17 | 22 |
| the generator's lateness at p99 | 354 | 3.5 | 4.3 | 9.1 | 3.2 | 3.3 |

B2 and B3 failed freshness only by their acknowledgements; the others also by their reads. The generator reported that it fell behind in A1 and B1.

| by minute | A1 | A2 | A3 | B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- |
| thousand writes a second, first minute | 400 | 400 | 400 | 400 | 400 | 400 |
| second | 299 | 359 | 369 | 400 | 400 | 400 |
| third | 255 | 255 | 265 | 400 | 400 | 400 |
| fourth (the window) | 261 | 245 | 255 | 295 | 393 | 398 |
| thousand writes missed or over 20 ms, first minute | 505 | 252 | 2.7 | 1.4 | 4.6 | 0.5 |
| second | 17,407 | 6,903 | 6,837 | 15 | 76 | 1,359 |
| third | 20,160 | 18,614 | 19,251 | 943 | 4,217 | 4,574 |
| fourth | 20,099 | 19,150 | 19,340 | 17,578 | 11,319 | 14,251 |
| the window's median second: ack p50; p99 | 3,387; ∞ | 4,016; ∞ | 3,404; ∞ | 2,509; ∞ | 20; 255 | 31; 1,630 |
| the same: read p99; worst lag | ∞; 46 | ∞; 19 | ∞; 28 | ∞; 62 | 32; 36 | 44; 39 |

A minute offers 24 million writes, so the limit of 1% is 240 thousand. B kept within it for two minutes twice, and for one minute once.

## What it cost

| µs of CPU a write, with its reads, in the window | A1 | A2 | A3 | B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- |
| **all five processes** | 94.7 | 100.2 | 99.1 | 73.5 | 69.4 | 68.6 |
| **primary** | 28.67 | 30.86 | 29.91 | 22.91 | 22.80 | 22.48 |
| `clients` | 19.24 | 20.83 | 19.95 | 15.70 | 15.37 | 15.13 |
| `checkpoint` | 3.46 | 3.43 | 3.55 | 2.41 | 2.44 | 2.32 |
| `compact` | 1.46 | 2.08 | 1.94 | 0.52 | 0.75 | 0.73 |
| `packer` | 1.18 | 1.13 | 1.12 | 0.94 | 0.95 | 0.92 |
| `compressor` | 0.94 | 0.97 | 0.95 | 0.75 | 0.65 | 0.64 |
| `evict` | 0.70 | 0.65 | 0.71 | 1.13 | 1.08 | 1.11 |
| `shipper`, `log-writer` and `sealer` | 1.07 | 1.18 | 1.13 | 0.91 | 0.76 | 0.77 |
| short-lived threads | 0.38 | 0.38 | 0.33 | 0.30 | 0.64 | 0.68 |
| **first backup** (the others were within 0.7) | 17.92 | 18.76 | 18.46 | 13.64 | 13.01 | 12.90 |
| `clients` | 8.01 | 8.47 | 8.46 | 5.63 | 4.68 | 4.62 |
| `replay` | 3.48 | 3.09 | 3.31 | 3.31 | 3.16 | 3.13 |
| `checkpoint` | 3.30 | 3.45 | 3.46 | 2.38 | 2.43 | 2.35 |
| `compact` | 1.46 | 2.07 | 1.52 | 0.47 | 0.75 | 0.71 |
| `evict` | 0.67 | 0.62 | 0.69 | 0.94 | 0.89 | 0.91 |
| `peer-in` | 0.42 | 0.48 | 0.44 | 0.36 | 0.31 | 0.31 |
| short-lived threads | 0.34 | 0.34 | 0.35 | 0.30 | 0.61 | 0.70 |
| **generator** | 12.30 | 13.60 | 12.82 | 9.76 | 7.74 | 7.46 |

These figures flatter B. They divide by the writes carried, and an overloaded cluster serves more reads for each of those, while the generator also pays for the requests that it misses.
Against that, B's store held more writes by then. Over whole runs, the final digest included, an acknowledged write cost 89, 82 and 79 µs on A, and 65, 64 and 64 on B.

| | A1 | A2 | A3 | B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- |
| GB written, all nodes | 74.7 | 80.9 | 81.2 | 91.8 | 104.3 | 102.6 |
| bytes written a write, on each node | 250 | 261 | 256 | 250 | 266 | 262 |
| GiB on disk at the end, all nodes | 26 | 25 | 27 | 34 | 29 | 35 |
| peak RSS in MiB: the primary | 14,843 | 14,703 | 14,634 | 13,368 | 13,258 | 13,506 |
| the largest backup | 14,751 | 14,672 | 14,761 | 13,253 | 13,213 | 13,377 |
| the generator | 3,239 | 3,241 | 3,175 | 3,366 | 2,436 | 2,130 |
| a write's mean wait in ms: for admission; to commit | 3.2; 10.8 | 4.3; 8.5 | 3.0; 9.6 | 0.0; 7.2 | 0.0; 6.1 | 0.0; 8.0 |

## Sustained replay

Every run used the default seed and gave the model's digest. Stolen time was not read separately for these few seconds.

| | A1 | A2 | A3 | B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- |
| million records a second (the target is 2.5) | 2.22 | 2.19 | 2.37 | 2.82 | 2.84 | 2.58 |
| ns of CPU a record: the workers | 2,389 | 2,429 | 2,277 | 2,221 | 2,184 | 2,391 |
| the store | 3,721 | 4,027 | 3,592 | 2,588 | 2,568 | 2,871 |

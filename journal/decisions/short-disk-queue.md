# A short queue at the disk

**Decision, in force: background writes may queue at the disk for four times its own latency, and not for 0.1 s. The main job's slow acknowledgements are the disk's, so bytes written matter as much as CPU.**

[A later trace](../measurements/what-slow-syncs-wait-for.md) shows what those syncs wait for. The queue is now also [bounded in bytes](sharing-a-slow-disk.md).

## The problem

At 260,000 writes a second, 2 to 4% of acknowledgements took over 20 ms while a third of the cores were idle, and [nobody knew why](../measurements/where-the-time-goes.md#why-the-last-were-last).

[Throwaway probes](../patches/long-spells.patch) timed each round of a client thread, each seal, each packing, each sync and each turn of the generator, and split the long ones into computing, waiting for a core, and the rest.
Four nodes of `c9352f78` with default options took 240,000 a second on 32 EPYC cores, without PGO. There was one run on the disk and then one in `tmpfs`. The host took under 1%.

| in the run's second half | on the disk, 600 s | in `tmpfs`, 480 s |
| --- | --- | --- |
| acks in ms, whole run: p50; p99; p99.9; max | 7.9; **26**; 193; 465 | 6.0; **12**; 15; 44 |
| % of the primary's log thread's time in syncs over 10; 25; 100 ms | **1.9; 0.8; 0.2** | 0; 0; 0 |
| the same on a backup | 1.9; 0.8; 0.3 | 0; 0; 0 |
| % of one thread's time in rounds over 10; 25 ms, all eight added up | 1.0; 0 | 0; 0 |
| seals, packing and the generator over 10 ms | 0.4 | 0 |

Those syncs were neither computing nor waiting for a core, and all nodes had the same share. In the eighth minute the disk's run had 2,000 slow writes a second, and the other none. The two minutes that the second run lacks were the first's worst, with 11,000 and 22,000.

## Options

In the run on the disk, each was switched on or off every four seconds. These are the differences within 20 s or so, with their standard errors.

| | acks' p99, % | slow writes, points | kept |
| --- | --- | --- | --- |
| **one background write at a time on each node** | **-16 ± 7** | -2.3 ± 1.5 | as below |
| no idle class for background work | +4 ± 4, and +14 ± 4 in `tmpfs` | -0.2 ± 0.6 | no |
| seals 1.6 times as far apart | 0 ± 5, and +9 ± 2 in `tmpfs` | -0.5 ± 0.7 | no. It saves 1 to 3% of the CPU, which is within the noise. |

One write at a time would cap a disk that is 10 ms away at 50 MB a second. So the window follows the quickest recent write: a local disk that slows down gets one, and a distant one is kept busy.
A window of that latency plus a constant, as in TCP Vegas, was dropped on paper. It counts in whole writes, so it would never grow from one.

## A model that was too noisy

The patch also has a program with no store: four logs at 45 MB a second each, and background writers whose way changes every two seconds. It ran three times, for 12 s of each way.

| % of the time in syncs over 10 ms; over 25 | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| no background writes | 2.3; 1.9 | 0.6; 0 | 2.0; 0.2 |
| 160 MB a second of them in all | 0; 0 | 0.2; 0 | 2.1; 0 |
| **280, as the engine wrote** | 8.6; 5.3 | 3.5; 0.5 | 18.9; 8.3 |
| 475 | 24.3; 12.8 | 13.1; 5.2 | 30.8; 19.9 |
| 280, one write at a time | 0.8; 0 | 3.1; 0.3 | 6.1; 0.6 |
| the same in pieces of 128 KiB; over 10 ms only | 20.4 | 0.6 | 2.9 |
| the same in pieces of 2 MiB; likewise | 14.9 | 7.1 | 10.8 |
| the same, each just after its node's sync | 12.8; 12.2 | 1.0; 0 | 3.1; 0 |
| 280, direct | 0; 0 | 1.5; 0 | 9.1; 1.3 |
| 280, in the idle class of I/O | 4.1; 0.1 | 2.9; 0.4 | 6.2; 0.1 |
| 280, only overwriting | 7.7; 7.5 | 0.1; 0 | 14.1; 3.6 |
| 280, only growing | 0; 0 | 7.2; 2.9 | 2.4; 0 |
| 280, with seals 5 ms apart | 0.9; 0 | 2.0; 0.6 | 9.6; 6.0 |

This virtual disk has slow spells of its own, which last longer than a turn, so most rows are luck. One thing is clear: the tail grows steeply with the bytes.
The model lacks the governor's pause after a slow sync, and the idle class that lowered threads already have, so it is harsher than the store.

## Wrong guesses

- *Threads that lose their cores make the tail.* They did at 80% busy. At 66% they make none.
- *Writing to new space is what stalls.* Growing was no worse than overwriting.

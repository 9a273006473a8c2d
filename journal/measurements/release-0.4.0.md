# The figures of release 0.4.0

**320,000 writes a second were fresh for ten minutes on one machine, and only 260,000 on another. 400,000 were not tried with this build,** since builds just before it overloaded at 350,000 and 400,000.
[The manual](../../docs/develop/performance.md) has the method, the ceilings, the untidy traffic and the failovers. This entry has the rest. Every sitting had a new virtual machine of 32 Zen 3 cores, and no answer was wrong.

## Ten minutes, and five of `9608effa`

Both were built with PGO, and 0.4 is `e422f049`. On A they ran in this order. The rule, set beforehand, was to start at 320,000 and go down by 30,000 after each ten-minute run that was not fresh. B's run came afterwards, to see whether the build or the machine was the cause.
Each build ran its own generator. The disks had 80 GiB free, and the hosts took nothing.

| machine, build, rate | fresh | acks, ms: p50; p99; p99.9; max | thousands slow a second, by minute | µs in minute five; nine | lookups in the last of those: primary; backup | MB/s; GiB at the end |
| --- | --- | --- | --- | --- | --- | --- |
| A, `9608effa`, 320,000 | no | 6.8; 264; 796; 1,056 | 1 57 9 9 101 | 72.4 | 0.48; 0.14 | 332; 38 |
| A, 0.4, 320,000 | no | 6.1; 37; 111; 193 | 0 0 0 0 4 7 9 15 15 20 | 51.1; 63.4 | 1.62; 0.55 | 289; 73 |
| A, `9608effa`, 290,000 | yes | 5.4; 12.5; 25; 60 | 0 0 0 1 2 | 67.0 | 0.35; 0.10 | 307; 31 |
| A, 0.4, 290,000 | no | 5.5; 23; 144; 353 | 0 0 0 0 4 5 3 9 9 7 | 49.4; 61.1 | 1.26; 0.45 | 263; 69 |
| A, `9608effa`, 260,000 | yes | 5.0; 9.9; 20; 66 | 0 0 0 0 1 | 62.7 | 0.28; 0.06 | 274; 26 |
| A, 0.4, 260,000 | yes | 4.9; 16; 53; 166 | 0 0 0 0 1 0 0 4 4 9 | 49.4; 59.3 | 0.95; 0.39 | 232; 65 |
| B, 0.4, 320,000 | yes | 5.8; 11.5; 19; 96 | 0 0 1 0 0 0 0 0 1 1 | 52.5; 69.9 | 1.56; 0.54 | 304; 66 |

On A, lowering the rate helped little, and reads were hardly touched. So its slow writes were probably its disk's. **On such a machine a quarter less CPU time bought no higher fresh rate than 0.3.0 had shown.**
The first run on a machine also pays for touching its memory, which may be part of `9608effa`'s bad run at 320,000.

## The last change to memory, by itself

`3011e0ec` and `1de7d997`, which has [the new split](../decisions/late-split.md), ran on one machine without PGO, at a quarter of the size:
`NODE_OPTIONS='--memory 5790MiB' WINDOW=110-150 scripts/bench-cpu.py --users 10000000 --albums 1000000 --rate 290000 --seconds 150`.

| in the order run | µs a write | acks' p99, ms |
| --- | --- | --- |
| before | 81.3 | 59 |
| after | 76.1 | 11.5 |
| after | 75.2 | 11.2 |
| before | 82.0 | 43 |

The later build also had a narrower doorkeeper, which was then withdrawn. At full size and 320,000 the split changed nothing that shows: lookups were 1.57 and 0.53 before it.

Two ten-minute runs of probes, without PGO, had come first. With the bound on memory lifted, 400,000 cost 90 µs in minute nine, and the host took 4.4%. With the new split and a brake before purges, 350,000 cost 98 µs, and it took 1.5%. Both overloaded.
*The wrong guess* was that purges made the late minutes dear. Neither run purged.

## Before the last changes

`3011e0ec` without PGO, on a new store, for 15 or 20 s. Each is one run, and the host took at most 3%, but 9% in the overload.

| traffic | fresh at; acks' p99, ms | not fresh at; p99 |
| --- | --- | --- |
| plain | 520,000; 16.5 | 600,000; 29 |
| huge requests | 340,000; 19.4 | 400,000; 28 |
| bursts with moving heat | 180,000; 16.7 | 220,000; 29 |
| the same with 60% on one album | | 120,000; 23 |
| 10,000 connections | | 140,000; 21 |
| a primary and one backup, whose ceiling was 1,024,000 | 750,000; 12.7 | 900,000; 102 |

- **Overload.** Offered 2,000,000 with `--shed-writes-at 50000`, the cluster took 536,000, where its ceiling was 584,000. Lag had a p99 of 25 ms and reads of 14, and none was refused. An innocent writer's wait was not measured.
- **A kill at 400,000, beyond memory** (`--memory 2GiB --preload 15000000`). Writes resumed after 0.21 s. No second was fresh, before or after.
- **Bursts.** With PGO, a steady 390,000 with 60% on one album had a p99 of 10 ms. Bursts to that rate had 22 and 15 ms in two runs, and 18 with twelve threads in the generator. So the change of rate makes their tail, and the cause was not found.
- **10,000 connections.** At 160,000 the generator fell behind with its default of eleven threads, and spent 42 of its 49 µs in the kernel. The release's run gives it fourteen.

## Two timed cases failed once

B658's median write took 3.8 round trips, and in B119 a read waited 0.27 s, within two minutes of each other in one run of CI. An unrelated cluster on that machine was overloaded in just those minutes, and a fixed loop beside it took up to 3.7 ms in place of 2.2. So the host was probably slow.
Afterwards that build and `e422f049` each took 2.1 round trips in four runs of four, and their reads waited 0.02 to 0.12 s. Nothing was changed.

## Not run

A machine for each node was to follow once one machine was fresh at 400,000, and so did not run. Nor did one backup for five minutes, replay, the share of the ceiling from the page cache, or two billion objects.

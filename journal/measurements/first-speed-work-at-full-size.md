# The first speed work, at full size

**In the fifth minute at 300,000 writes a second, a write costs 66 µs where 9608effa's cost 85. But no rate was fresh for ten minutes, and 400,000 still overloads the machine by minute nine, at 78 to 92 µs.**

Four nodes and the generator shared an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. Each benchmark had a new one. These are all the runs of these builds, and only their summaries were kept.

## Beside 9608effa

```sh
WINDOW=240-300 scripts/bench-cpu.py --rate 300000 --seconds 300
```

Both builds had four codegen units and no PGO, and default options. The newer is `8a244df4`. They ran in turn, each with its own generator. The host took 1% or less in every minute. No answer was wrong, no request was missed, and the nodes ended identical.

| three runs each | 9608effa | `8a244df4` |
| --- | --- | --- |
| fresh | no; yes; yes | yes; yes; yes |
| acks' p99, ms | 168; 19.2; 17.4 | 11.8; 11.2; 11.2 |
| acks' p99.9 | 332; 58; 80 | 20; 14; 14 |
| acks' max | 549; 226; 241 | 73; 41; 49 |
| lag's p99 | 29; 13; 13 | 12; 12; 12 |
| reads' p50 | 1.9; 1.8; 1.8 | **2.2; 2.2; 2.2** |
| reads' p99 | 27; 6.8; 6.5 | 6.3; 6.3; 6.3 |
| MB written a second | 323; 323; 325 | 250; 247; 249 |
| GiB on disk at the end | 28; 28; 29 | **31; 31; 30** |
| % idle in the fifth minute | 17; 19; 20 | 34; 37; 38 |
| **µs a write in the fifth minute, in all** | **87.4; 84.5; 83.9** | **68.5; 66.1; 65.1** |
| the primary | 29.2; 28.2; 28.2 | 24.3; 23.3; 23.1 |
| its client threads | 19.8; 19.2; 19.3 | 17.9; 17.0; 17.0 |
| the first backup | 16.0; 15.4; 15.3 | 11.8; 11.5; 11.1 |
| its client threads | 6.0; 6.0; 5.9 | 5.0; 4.7; 4.6 |
| its replay | 3.5; 3.2; 3.1 | 2.8; 2.7; 2.7 |
| its checkpoints | 3.0; 2.8; 2.7 | 1.6; 1.6; 1.6 |
| its merges and eviction | 1.9; 2.2; 2.2 | 1.4; 1.5; 1.3 |
| the generator | 9.6; 9.9; 9.9 | 8.7; 8.4; 8.3 |

The generator hardly changed, and costs 14% less. So about a tenth of every figure's gain is probably that of a machine that is less full. Each change's own gain is in its entry among [the decisions](../decisions/README.md).

## Ten minutes

`75daaa4b` from `make release`, with default options and `WINDOW=480-540`. Each rate had one run, in this order. No answer was wrong, no request was missed, and the nodes ended identical.

| writes a second | 300,000 | 280,000 |
| --- | --- | --- |
| fresh | **no** | **no** |
| acks in ms: p50; p99; p99.9; max | 6.8; **175**; 798; 1,174 | 5.8; **21.5**; 99; 200 |
| lag, likewise | 6.6; 30; 68; 143 | 6.0; 16; 45; 95 |
| reads, likewise | 2.3; 14; 61; 788 | 2.3; 6.5; 9.5; 79 |
| thousand slow writes a second, by minute | 1 0 0 2 2 7 9 16 55 74 | 0 0 0 0 4 9 5 3 4 8 |
| % idle in the ninth minute; the most stolen in any | 25; 1 | 40; 0 |
| **µs a write in the ninth minute** | **78.7** | **67.8** |
| the primary; its client threads; its lookups, a count | 26.9; 19.5; 1.2 | 23.4; 17.0; 1.0 |
| a backup; its client threads | 14.3; 6.2 | 12.2; 5.1 |
| the generator | 8.8 | 7.8 |
| MB written a second; GiB on disk at the end | 302; 55 | 279; 49 |

[Before this work](where-the-time-goes.md), on another machine, 300,000 had a p99 of 881 ms and cost 85 µs, and 260,000 had 55 ms and cost 83.
At 280,000 cores were to spare and reads were quick, so the slow writes are probably the disk's. They began in the fifth minute. These runs had no probes.
In each of these three benchmarks, the first run on a new machine was the dearest, so its untouched memory may cost something.

## At 400,000

This build had PGO and [the probes](../decisions/short-disk-queue.md), and was a few commits short of `8a244df4`. There was one run of each. Both were far from fresh.
The probes' report crashed on an infinite percentile, so the rates that were carried, the latencies and the checks of answers were lost.

| µs a write in the ninth minute | default options; the host took about 4% | `--memory 16000MiB --threads 12`; it took nothing |
| --- | --- | --- |
| **in all** | **92** | **78** |
| a backup | 17.7 | 14.3 |
| its client threads; replay | 8.9; 3.1 | 7.0; 2.9 |
| its checkpoints; merges; eviction | 1.9; 1.2; 1.4 | 1.6; 0.8; 1.1 |
| its lookups a write, a count | 0.46 | 0.29 |
| the generator | 10.3 | 8.9 |
| % of the log's time in syncs over 10; 25 ms, in the second half | 7.9; 2.2 | 10.2; 3.6 |

[Before this work](where-the-time-goes.md), one such run cost 89. So the gain of the fifth minute did not show in an older store under overload: a backup's client threads go from 4.7 µs to 7 or 9.
The second column differs in three ways at once, so it only suggests that more memory pays.

**Two things stand in the way.** A write has to cost under 60 µs. And at this rate the disk's syncs were slow for long enough to spoil the run by themselves.

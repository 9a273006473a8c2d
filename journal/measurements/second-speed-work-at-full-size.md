# The second speed work, at full size

**320,000 writes a second were fresh for ten minutes, in one run, at 66 µs a write in the ninth minute. 400,000 were carried for seven minutes, were not fresh from the fourth, and then overloaded the machine at 83 µs.**

Four nodes and the generator shared an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. Each table had a new one, and they were of more than one generation, so compare only within a table.
Every figure is of one run, with default options, and without PGO unless that is said. No answer was wrong in any.

## Before and after, on one machine

`f865b7aa` is the build before this work. `c1c690fa` has [the run cache](../decisions/run-cache.md), [plain requests](../decisions/plain-requests.md), [reads without copies](../decisions/reads-without-copies.md) and [the new replay](../decisions/replay-as-it-is-read.md), but not direct writes or wider checkpoints.
The newer ran first. The host took nothing.

| 330,000 a second for 210 s; µs a write in the last 60 | `f865b7aa` | `c1c690fa` |
| --- | --- | --- |
| **in all** | **61.5** | **53.2** |
| the primary; its client threads | 21.5; 16.3 | 17.8; 13.3 |
| a backup; its client threads | 10.7; 4.6 | 9.2; 3.6 |
| its replay; checkpoints; merges; eviction | 2.75; 1.49; 0.61; 0.64 | 2.49; 1.40; 0.51; 0.46 |
| the generator | 8.0 | 7.8 |
| acks' p99 and p99.9, ms; both were fresh | 14.9; 28 | 13.0; 34 |
| a node's peak memory, GiB | 12.7 | **18.6** |
| the ceiling for 15 s, writes a second | 594,000 | 686,000 |

The newer build's nodes have more memory by default, and that is part of its gain.

## Ten minutes

```sh
make release && ABREAST=$PWD/target/pgo/abreast WINDOW=480-540 scripts/bench-cpu.py --rate 320000 --seconds 600
```

`ed09ac70` with PGO ran at each rate once, in this order, on a new machine with 77 GB of free disk. The nodes ended identical.

| writes a second | 400,000 | 320,000 |
| --- | --- | --- |
| fresh | **no** | **yes** |
| thousands carried, by minute | 400 400 400 399 401 400 400 331 326 312 | 320 in each |
| thousands slow, by minute | 10 1 3 44 24 32 80 366 374 374 | 0 0 0 0 0 0 5 0 0 1 |
| % idle, by minute | 44 40 36 26 24 22 19 15 14 13 | 67 61 54 53 48 46 40 37 33 30 |
| the most % stolen in a minute | 3 | 0 |
| acks in ms: p50; p99; p99.9; max | 9.2; 5% were missed | 5.8; 11.0; 95; 474 |
| lag, likewise | 7.8; 86; 226; 553 | 5.7; 11.6; 20; 78 |
| reads, likewise | 3.3; 1.5% were missed | 2.1; 6.4; 12; 320 |
| **µs a write in the ninth minute** | **83.2** | **66.2** |
| the primary; its client threads; its lookups, a count | 26.6; 20.0; **2.35** | 21.6; 15.8; 1.57 |
| a backup; its client threads; its lookups | 16.3; 8.1; **0.94** | 11.9; 5.3; 0.53 |
| its replay; checkpoints; merges; eviction | 3.1; 1.7; 1.1; 0.9 | 2.5; 1.6; 1.2; 0.6 |
| the generator | 8.5 | 8.5 |
| MB written a second; GiB on disk at the end | 372; **74** | 307; 68 |
| a node's peak memory, GiB | 24.8 | 23.7 |

Lookups are now about twice as many late in a run as they were before the run cache. Each is cheaper, but the growing runs and the wider checkpoints both take their room from the table, and eviction no longer guesses. That split has [since been tuned](../decisions/late-split.md), for little gain.
The folders now take what room the disk has, so whether 240 million writes fit in 66 GB is known only [from a scale model](where-the-bytes-go.md).

Three earlier runs, each on its own machine, were far from fresh:

| build and load | what happened |
| --- | --- |
| `f865b7aa` with probes, 320,000 | It ran out of cores in the eighth minute, with nothing stolen. Minute nine cost 88 µs. |
| `e0978dc0`, 330,000 | The host took 17% in the third minute, and 11 to 16% from the seventh. Minute nine cost 94 µs, and 246,000 were carried. |
| `21fcefc9` with probes, 400,000 with no reads, on 66 GB of disk | [The disk alone](what-slow-syncs-wait-for.md) made 5 and 18% of writes slow in the fifth and sixth minutes, with half of the cores idle. From the seventh the host took 19 to 50%. |

In the last two, the host's share rose in the same minute, and those were the builds whose nodes take 24 GiB each. Whether that is a cause is unknown.

## Untidy traffic

These lasted 10 to 60 s, on a young store. Each column had its own machine. **Every target is missed.**

| | target | `f865b7aa` | `c1c690fa` | `f98d08c5` |
| --- | --- | --- | --- | --- |
| `--huge-share 0.0002` at 400,000: acks' p99, ms | 20 | only 360,000 carried, over 60 s | 35, over 30 s | [29 afterwards](../decisions/hottest-key-last.md), over 8 s |
| threefold bursts around 250,000, with `--viral-share 0.6` | 20 | 127 | 129; 111 with `--threads 8` | 149; 118 with `--threads 8` |
| crossing keys at 500,000; the last column at 480,000 | 20 | only 452,000 carried | 796; 2,335 with `--threads 8` | 81; 997 with `--threads 8` |
| the ceiling of one album, a second | 1,000,000 | 309,000 | 337,000; 351,000 with `--threads 8` | |
| the plain ceiling | | 573,000 | 686,000 | 716,000 |
| 10,000 connections that do not pipeline, at 200,000: p99 | 20 | 68 | | |

So spare client threads help where the work is CPU, and cost something where it is one lock.

## Failovers

```sh
scripts/bench-failover.py --etcd --once --rate 300000 --memory 4GiB --preload 5000000 --before 8 --after 8 --node-options '--threads 8-16'
```

| `f98d08c5`, with the data in memory | writes resumed after | fresh after |
| --- | --- | --- |
| the primary is killed | 0.19 s | 1 s |
| it freezes | 0.90 s | 3 s |
| its zone is killed, with etcd's leader | 0.56 s | 2 s |

One or two of the eight seconds before each fault were not fresh either. Four other runs had nodes of 256 MiB or 1 GiB, by mistake, and were overloaded throughout. Writes resumed there after 0.17 to 0.22 s for a kill, and 0.89 s for a freeze.

## What this machine is like

- Touching 100 GiB for the first time took about five minutes, or 3 s a GiB.
- A prefetch instruction itself stalls, in the store and in the generator. We take that for page walks under a host that maps small pages. No counter can confirm it here.
- Every cost grows as the machine fills. No function has over 9% of any kind of thread, so no large step is in sight.
- The generator was profiled and left alone. A quarter of it is the kernel's, and its two largest misses come to about 0.8 µs.

## Leads that reviews left

None is known to lose data or answer wrongly.

| lead | state |
| --- | --- |
| An overloaded node of 48 MiB took 32 to 52% fewer writes than `f865b7aa`, and peaked at 269 to 285 MiB, where its bound is 253. | The memory is [mended](../decisions/small-nodes-keep-no-spares.md). The loss of writes was not seen again, and its cause is unknown. |
| B36's case can pass its limit of 5 s on a starved machine. | Checkpoints seem to get too little of a slowed disk, since [the window](../decisions/short-disk-queue.md) falls to one write. [It is now rarer](../decisions/sharing-a-slow-disk.md). |
| Admission of huge batches ignores the run cache, in `would_overflow`. | Mended: such a batch now counts it. The other callers do not, since unsaved data takes that memory back. |
| On a full disk, `checkpoint/ahead.rs` takes a cached empty range for one with members, and saves it again for about 2 s. | Mended: a clear widens the cached range to all fields. |
| A size prefix that rots in the run cache is not read again from the file, in `frames_by`. | Mended: it is checked by the frame that it leads to. |
| A cold `GET` of a coded text costs 1.6 to 2.3 times a plain one. | Measured. |

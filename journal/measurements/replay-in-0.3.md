# Parallel replay in 0.3.0, beside its targets

These figures stood in [the design page](../../docs/design/replay.md) until 0.4.0.

`abreast bench replay` replays a log of the photo workload into a real store, and checks the final digest against a model. A record has about 3.5 writes and 200 bytes, and a batch has 400 records.
`scripts/bench-replay.sh` measures again, and redraws the plots (`--redraw` only redraws).
Each figure is of **one short run** unless said, with the machine and build of [release 0.3.0](release-0.3.0.md). [img/replay/](../../docs/img/replay/) has the numbers.

## No single analyser

![Records a second by the number of workers](../../docs/img/replay-workers.svg)

| | target | measured | |
| --- | --- | --- | --- |
| 16 workers, without checkpoints | 5 million records a second | 9.4 million uniform, and 7.5 viral. `graph` has 0.9. | met |
| 16 workers, over one | 11 times | 7.9 uniform, and 8.8 viral | **missed** |
| 16 cores, with checkpoints, compaction and eviction | 2.5 million a second | 2.6 to 2.8 million, in three runs | met |
| the serial stage, with 16 workers | 50 ns a record | 15 to 47. `graph`'s analyser takes over 1,000. | met |

Scaling is limited by waits for memory, and not by locks: 16 workers with a store each reach only 8.6 times the rate of one. [The journal](../decisions/replay-analyser.md) has the profile.

The third row is `taskset -c 0-15 abreast bench replay --records 10000000 --users 1666000 --albums 166000 --batch 1000 --replay-threads 8`, timed until the last checkpoint is on disk.
Its log is over twice the store's 1 GiB, but takes only four seconds. A larger store merges more for each record.

## No chain on a viral key

![Records a second by the viral album's share](../../docs/img/replay-heat.svg)

| | target | measured | |
| --- | --- | --- | --- |
| 20% of writes go to one album | 90% of the rate with none | 95% | met |
| 80% do | 50% | 42%, which is five times `graph`'s rate | **missed** |
| every record also writes four shared counters | not serial | 5.9 million a second. `graph` has 0.55. | met |
| a record of 100,000 keys | a stall under 50 ms | 9.3 ms | met |
| a record of 100,000 members of one set | the same | 9.6 ms | met |
| deleting ten million members | the same | 3.3 ms | met |
| a worker is held for 1 s | lag under 100 ms within 0.5 s of its release | over 100 ms for 1.0 s in all | met |

One collection takes one worker's writes at a time, so one album can get at most about 2 million likes a second. [The journal](../decisions/replay-viral.md) has the attempts to raise that.

## No pause for snapshots

Eight readers run flat out, beside checkpoints and a digest of all the data.

| | target | measured | |
| --- | --- | --- | --- |
| the longest stall, at 400,000 records a second | under 20 ms | 7.1 ms, beside 4.1 million reads a second | met |
| the same, with 4 workers flat out | under 20 ms | 1.6 ms, and 5.3 while readers start and stop | met |
| those workers' rate with readers, over that without | 95% | 93% while readers start and stop; 86% of a run with no digest either | **missed** |

Readers [take cache lines from the workers](../decisions/replay-snapshots.md), which explains the miss. `--classic-snapshots` emulates the classic design, which drains the workers for each snapshot:

| | classic, emulated | Abreast |
| --- | --- | --- |
| 16 workers, readable after every batch | 0.64 million records a second | 7.0 million |
| the same, but readable only every 1 ms; every 10 ms | 6.3; 6.7 million | |
| the longest stall for a digest, at 400,000 records a second | 181 ms | as above |

## With a slower engine (emulated)

`--emulate` adds a wait to each write, which alone would limit one thread to 60,000 records a second. These are not the real store's figures.

![Emulated records a second by the number of workers](../../docs/img/replay-emulated.svg)

`graph` stays at 0.2 million records a second from 16 workers on, which is the pace of the viral album's chain. `sharded` reaches 3.7 million with 128 workers, or four for each core.

## On a cluster

The primary has 12 cores, a `serial` backup 4, two default backups 5 and 8, and the load 3. The load only writes. Lag is sampled from the nodes' readable positions every 20 ms, and the plots show each second's worst.

![Lag at the primary's best rate](../../docs/img/replay-lag.svg)

With the primary flat out, `serial` fell 12 s behind in 20 s. The default backups were at most 43 ms behind.

![Lag when a backup is stopped for ten seconds](../../docs/img/replay-catch-up.svg)

At 400,000 writes a second, a backup that had been stopped for 10 s was fresh 2 s later. That meets the target of 10 s.

## In overload

These runs of `scripts/bench-backlog.py` have four equal nodes, which also serve reads. [The journal](replay-stall-at-full-size.md) has their options.

| load | runs | the worst run's lag, ms: p99; max | reads refused |
| --- | --- | --- | --- |
| 600,000 writes and as many reads offered a second, for ten minutes | 1 | 117; 357 | 0 |
| flat out for 150 s, with 2 GiB a node | 3 | 28; 118 | 0 |
| flat out for 120 s on a store of 50 million members, with 1 GiB a node | 3 | 120; 335 | 0 |

The target that no backup refuses a read is met. Two rows **miss** that of 100 ms at p99.

[Tests](../decisions/replay-analyser.md#how-replay-is-tested) check that each strategy equals a plain map at every published position, and run the concurrent code under shuttle's schedules, which do not explore atomics.

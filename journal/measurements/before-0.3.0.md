# Figures that the manual gave before 0.3.0

**History: these runs are of earlier builds.** [release-0.3.0.md](release-0.3.0.md) has the release's own, and [earlier-runs.md](earlier-runs.md) has more of 0.1 and 0.2.

Some runs were not repeated for the release, and the manual still gives them. These are their builds:

| figures | build |
| --- | --- |
| data ten times `--memory` | `3b5f6337`, with 16 codegen units and no PGO |
| the CPU time of a lookup in the engine | `3ac3e68` |
| failovers and rebuilds under load | `23b7434d`, without PGO |
| every family of commands | `1fd71912`, with PGO; `DBSIZE`, `SCAN`, `RANDOMKEY` and `KEYS` later, in the `quick` profile |
| two hours of faults | `28b61ec7` |
| sustained replay | `49b7921f`, with PGO |
| backups' lag in overload | `8601f52` |
| the stall of one `COPY` of 3.6 million members | `1b4f5d6` |

## The main job on `dd03e4a3`

An otherwise idle AMD EPYC virtual machine with 32 cores and one ext4 disk had four nodes and the load. Times are in ms. [main-job.md](../decisions/main-job.md#the-runs-of-dd03e4a3) has each minute, and the ceilings.

### Ten minutes

Two runs on new stores, with `--memory` at its default. **Neither was fresh.**

```sh
WINDOW=480-540 scripts/bench-cpu.py --rate 400000 --seconds 600 --timeline --seed 8102
```

| 400,000 writes a second offered | seed 8102, 600 s | seed 8104, 597 s |
| --- | --- | --- |
| acknowledged a second: on average; in the last minute | 267,000; 214,000 | 273,000; 225,000 |
| writes that were slow or missed in the first minute | 0.19% | 0.01% |
| never sent or answered: writes; reads | 33%; 16% | 31%; 16% |
| acks: p50 / p99 | 2,550 / missed | 2,421 / missed |
| reads: p50 / p99 | 4.0 / missed | 3.3 / missed |
| lag: p50 / p99 / p99.9 / max | 8.2 / 47 / 94 / 709 | 7.5 / 41 / 94 / 928 |
| a node's bytes a write: written; held | 309; 80 | 316; 80 |

The backups kept up, and no node refused a request. Nodes peaked at 14.4 GiB of resident memory.

#### What limits it

A write costs the primary over twice as much CPU in the ninth minute as at the ceiling, and the machine has about 24 of its 32 cores busy. Most of it is in the client threads.
The data outgrowing `--memory` is the likely cause, but these runs were not profiled, and the figures include the cost of overload.

| µs a write in the ninth minute, in each run | clients | replay | checkpoints | compaction | in all |
| --- | --- | --- | --- | --- | --- |
| the primary | 23.0; 22.4 | | 4.0; 3.7 | 1.9; 1.3 | 33.4; 31.7 |
| the first backup | 11.5; 10.9 | 3.5; 3.4 | 3.9; 3.4 | 1.6; 1.4 | 22.1; 20.6 |

## Beyond memory

```sh
scripts/bench-local.sh --ceiling --warmup 3 --seconds 12
PRELOAD=44000000 scripts/bench-beyond-memory.sh --ceiling --warmup 10 --seconds 12
PRELOAD=30000000 TOTAL_MEMORY=7500M scripts/bench-beyond-memory.sh --rate 30000 --warmup 22 --seconds 15
```

Four nodes and the load had a 32-core AMD EPYC machine, with one disk. In the last two runs each node had 1 GiB, and 44 million writes take about ten times that in memory.
These are **single short runs** of `3b5f6337`, built with 16 codegen units and no profile-guided optimization. Such hosts drift by a third. No answer was wrong, and `verify` passed.

| | writes a second | the aim |
| --- | --- | --- |
| a new store, all in memory, flat out | 453,000 | |
| all files in the page cache, flat out | 209,000 | two thirds of the rate in memory. **Missed:** 46% |
| 38% of them there | fresh at 30,000: p99 of 9.8 ms for acks, 5.9 for reads | fresh at 80% of what the disk's reads allow. **Not shown:** this took 70,000 a second, half of the disk's, and no higher rate was tried. |

The largest node peaked at 1,279 MiB, where the bound is 1,326. In [an earlier run](../decisions/group-lookups.md#what-it-gains), flat out on a larger store with about a third cached,
38,000 writes a second took 129,000 reads of the disk. A `GET` that needed none then had a p99 of 1.9 ms.

## Rebuilding a node under load

```sh
scripts/bench-rebuild.py --rate 120000 --memory 4GiB --preload 2000000 --ballast 4000 --before 6 --after 36
```

An empty node got a copy of 4.2 GB at 315 MB a second, and served 14.9 s after its start. Meanwhile 2.6% of the writes took over 20 ms, so **the cluster was not quite fresh.** All four nodes shared one disk.
In a second run the host took cores, and the figures were 225 MB a second, 22.3 s and 12%. The rate [adapts](../../docs/design/storage.md#compaction) to a slower link or disk.

## Listing keys

Four commands are faster than in `1fd71912`, where they gave the least ratios of `keys`, `bulk` and `server`. These are their ratios on small keys, in the `quick` profile, from one run of 250 ms.
[The manual](figures-of-0.3.md#every-family-of-commands) has the listings' least ratios in that run and in one of 100 ms. `DBSIZE` was under half in one of its twelve timings, at 0.23.

| command | 1 × 1 | 64 × 1 | 64 × 16 |
| --- | --- | --- | --- |
| `DBSIZE` after each write, with two databases | 0.64 | 2.5 | 1.2 |
| `SCAN` | 0.58 | 1.0 | 1.1 |
| `RANDOMKEY` | 0.38 | 1.1 | 0.47 |
| `KEYS` | 0.25 | 0.39 | 0.53 |

## Large data on 0.1

0.1 ran on RocksDB.

Two billion objects load in ten minutes, and a node that holds them restarts in two seconds.
**Throughput on data ten times `--memory` misses its target widely:** 5% of the in-memory rate, where we wanted a third.

| | target | measured | |
| --- | --- | --- | --- |
| data ten times `--memory`, page cache limited | a third of the in-memory rate | 5%; it was 2.4% on the same machines | **missed** |
| resident memory | 1.25 times `--memory` | up to 1.23 at 6 GiB; 1.26 to 1.31 at 1 GiB, and once 1.9; 1.34 at 256 MiB | **missed** on small nodes |
| a cold read holds up nothing else | | a warm `GET` took 0.2 ms, and 2 to 4 at p99, beside 16 connections of cold reads | mostly met |
| 2 billion objects | loaded for real | very small ones, with one backup | met |
| restart | under 30 s at every size | 1.0 to 2.3 s | met |

January 2027, on virtual machines with 8 AMD EPYC cores, 32 GiB of memory and 24 GiB of free disk, one for each node and one for the load.
**Their network is slow:** it runs in software, and took about one of a busy node's cores. Their disks gave 27,000 to 60,000 reads a second.
Their kernel drops files from the page cache when they lie unused, even with memory free. Machines of this kind differ by up to twice, the
earlier builds had no link-time optimisation, and every figure is one run. The rates are closed-loop ceilings, and **not fresh write rates** unless said.

### Ten times the memory

A primary and three backups, each with `--threads 5 --replay-threads 3`. They took the preload with `--memory 6GiB`, and were started again under the running load with `--memory 1GiB`.
They then held 11 to 12 GiB on disk. After two or three minutes each node's cgroup was limited to 2 GiB, its own memory included.

```sh
abreast bench load HOST:7000 --backups 3 --workload zipf --ceiling --preload 70000000 --seconds 5000 --threads 4 --seed 1
```

| writes a second, each with its two reads | before (`9212981`) | after [cutting the misses](../decisions/misses.md) (`d89badc`) |
| --- | --- | --- |
| `--memory 28GiB`, a new store, 30 s | not run | 349,000 |
| `--memory 1GiB`, no limit on the page cache | 30,000 to 32,000 (9%) | 48,000 to 54,000 (15%) |
| the same, limited | 8,000 to 9,000 (2.4%) | 16,000 to 18,000 (5%) |
| then, the primary's misses a write, and its disk reads a second | 4.4; 35,000 | 3.3; 51,000 |
| the primary's resident memory, GiB | up to 1.30 | up to 1.31 |

The ranges are of 20 s periods, read from the nodes' positions; the load was stopped before it reported, so its checks of the answers were not read. The primary's disk sets the limited rate.
One backup, whose host was short of cores, peaked at 1.9 GiB in the second run. It was probably replaying checkpoints that were made for 6 GiB.

**A third is out of reach on such disks.** Zipf 0.75 is a mild skew, and users are uniform. By calculation even a perfect cache of the whole 1 GiB would miss three times a write,
over the four nodes. [Three attempts at a cheaper miss](../decisions/engine.md#three-attempts-at-a-cheaper-miss) gained nothing.
With less data, resident memory peaked at 1.05 times `--memory 2GiB`, 1.16 times 1GiB, and 1.34 times 256MiB.

### Fresh beyond memory

Commit `c276a4c`, with the default threads, `viral`, a new store, and no limit on the page cache, which served nearly all the misses. One run each of `--rate RATE --seconds 600 --warmup 0`. No answer was wrong or missed.

| `--memory` | writes/s | the data at the end, as a multiple of that (an estimate) | acks p50 / p99 / max, ms | lag p99 / max | fresh |
| --- | --- | --- | --- | --- | --- |
| 2GiB | 70,000 | 4.5 | 7.6 / 168 / 664 | 19 / 242 | no: a second's p99 was mostly under 20 until 260 s |
| 1GiB | **40,000** | 5 (3.1 GiB on disk) | 5.2 / 10.3 / 71 | 10 / 60 | **yes,** and `verify` found the nodes identical |

In the first, the primary's client threads went from 0.9 busy cores to 4.1, as its misses rose to 1.9 a write. In the second they reached 2.3 cores, and its memory 1.25 GiB.

### Ten times the memory, on earlier builds

These were other machines, with a looser limit, so they do not compare with the table above. The nodes had `--memory 1GiB` from the start. The preload leaves 10.2 to 10.4 GiB on each disk, which is 15 GiB in memory.

```sh
abreast bench load HOST:7000 --backups 3 --workload zipf --ceiling --preload 78000000 --seconds 200 --threads 4 --seed 1 --json
```

Fifty seconds into the measured part, each node's cgroup was limited to 2 GiB and the page cache was emptied. The in-memory runs lasted 30 s.

| writes a second, each with its two reads | machines A | machines B |
| --- | --- | --- |
| `--memory 28GiB`, which holds it all | 281,000 | 159,000 |
| `--memory 1GiB`, no limit on the page cache | 52,000 (19%) | 44,000 (27%) |
| `--memory 1GiB`, limited | 19,000 (7%) | 13,000 (8%) |
| the page cache that the limit left | 1.9 GiB | 0.95 GiB |
| peak resident memory, the largest of the nodes | 1.23 GiB | 1.20 GiB |

On A the limit was set after the start, so most of the process's own memory did not count against it. A's small-memory run and B's large one
were made before merges were [put off](../decisions/engine.md), and the other two after. No answer was wrong, and nothing was refused.

### Do merges keep up?

`abreast bench replay --workload viral --replay-threads 3 --memory-mib 16384 --rate R --seconds S`, on one such machine, before merges were put off:

| records a second | for | checkpoints, merges and eviction, µs a record | `compaction_debt_bytes` in the second half | lag, p99 |
| --- | --- | --- | --- | --- |
| 400,000 | 240 s | 3.3 | 0.4 to 1.4 GiB, rising slowly with the data | 1.3 ms |
| 1,200,000 | 90 s | 3.4 | 2.3 to 3.3 GiB, likewise | 161 ms |

In samples taken each second, no checkpoint was waiting for another. Both runs ended at 11 to 12 GiB, too soon to call the debt flat.

## Replay

### The figures

`abreast bench replay` runs the photo workload's commands to make a log (3.3 to 3.6 writes and 200 to 225 bytes a record, 400 records a
batch), packs it as a primary does, replays it into a real store, and checks the final digest against a model.

Their viral album mostly gains new members, so they say nothing of one member that is written over and over.
They are **single, short runs** with the table of `aac40e28`, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. The store's files were in memory, except for the sustained rate.
Older figures have not been repeated: those in brackets are of `948a0de`, on RocksDB and a busy machine, and the emulated engine and the cluster are of `904b5f9`, before batches were packed.

| one analyser caps replay | target | measured | |
| --- | --- | --- | --- |
| 16 workers, no checkpoints | 5 million records/s | 9.0 million uniform, 7.1 viral; `graph` 0.9 | met |
| 16 workers over one | 11 times | 9.2 uniform and 8.4 viral; 28 workers give only 8.1 and 8.3. Sixteen that share nothing give 8.9 | **missed** |
| sustained on 16 cores, with checkpoints, merges and eviction | 2.5 million/s | 2.58, 2.82 and 2.84 million/s in [three runs](main-job-four-minutes.md) of `49b7921f`, built by `make release` | met |
| each serial stage alone | 20 million/s | checksum and submission 12 to 46 ns a record; `graph`'s analyser 660 to 1,160 ns | met |

The sustained rate is `taskset -c 0-15 abreast bench replay --records 10000000 --users 1666000 --albums 166000 --batch 1000 --replay-threads 8`, timed until the last checkpoint is on disk.
Its log is over twice the store's 1 GiB, but lasts only five seconds. A larger store merges more for each record.

| a viral album makes one chain | target | measured | |
| --- | --- | --- | --- |
| 20% of writes on one album | 90% of the rate with none | 94%: 7.0 million/s | met |
| 80% | 50% | 50%: 3.7 million/s, where `graph` has 0.57 | just met |
| every record also writes four shared counters | not serial | 5.8 million/s; `graph` 0.57 | met |
| a record of 100,000 keys | stall under 50 ms | (30 ms) | met |
| a record of 100,000 members of one set | the same | (34 ms) | met |
| deleting ten million members | the same | (2 ms) | met |
| a worker held for 1 s | lag under 100 ms in 0.5 s more | (within 1 ms of its release) | met |

| snapshots pause replay: 8 readers flat out, checkpoints and a full digest | target | measured | |
| --- | --- | --- | --- |
| at 400,000 records/s | no stall of 20 ms | (1.7 ms, beside 3.9 million reads/s) | met |
| 4 workers flat out | no stall of 20 ms | 4.1 and 3.1 ms, beside up to 2.9 million reads/s | met |
| | 95% of the rate | 94% of a run with neither readers nor digest. With readers in turns, which is the better measure: 96% | about met |
| the same, with no checkpoints or digest | | 97% in turns, and 101% if they read another store | |

| EMULATED: the classic design, with `--classic-snapshots` | classic | ours |
| --- | --- | --- |
| 16 workers, drained for a snapshot after every batch, so that reads are as fresh as ours | 0.66 million/s | 6.9 |
| the same every 1 ms, and every 10 ms | 6.5 and 6.6 | |
| 4 workers, paused for one digest of 750,000 records | 1.8 | 2.5 |
| the stall at 400,000 records/s, for a digest of 300,000 records | (194 ms) | (1.7 ms) |

A record costs 1.0 to 2.7 µs of CPU in replay here. In the sustained run, checkpoints, merges and eviction add 4.2.
One of four nodes on a full machine, at 300,000 writes a second, [spent 3.8 µs](../decisions/lock-free-headers.md) in replay.

#### With a slower engine (emulated)

`--emulate` adds a cost to each write that alone would allow one thread 60,000 records/s. These are not the real store's figures.

| EMULATED, viral, thousand records/s | `serial` | 4 workers | 16 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- | --- | --- |
| busy, `graph` | 54 | 118 | 171 | | | |
| busy, `sharded` | | 241 | 947 | | | |
| waiting, `graph` | 54 | 119 | 172 | 197 | 197 | 186 |
| waiting, `sharded` | | 235 | 909 | 3,001 | 4,022 | 3,767 |

`graph` is flat from 16 workers, at the pace of the album's chain. `sharded` gains until 128, which is four threads to a core.

#### On a cluster

The primary has 12 cores, the `serial` backup 4, the default ones 5 and 8, and the load 3, all on one machine and one disk. The load only writes. Lag is
sampled from the nodes' readable positions every 20 ms, and the plots show each second's worst.

At 730,000 writes a second, `serial` falls 0.37 s further behind each second. Neither default backup was ever a whole sample behind.

The backup with 8 cores was fresh 3 s after a stop of 10 s, at 400,000 writes a second; the target is 10 s. `serial` keeps up at that rate too.
**Four cores are too few:** in the earlier run, a backup with four was still 3.8 s behind after 12 s.

## Separate machines

### In three zones

Four 8-core virtual machines had a node each, with `--memory 12GiB`, in the zones a, a, b and c. The primary was in a, each zone had a member of etcd, and a fifth machine ran the load.
The network was virtual, with round trips of about 2 ms, and the hosts took up to 39% of a machine's CPU time. Commit `f3e40424`, without profile-guided optimization, one run each, in this order on one store.

```sh
abreast bench load HOST:7000 --backups 3 --rate RATE --seconds SECONDS --warmup 2 --threads 4 --connections 32 --tick-us 1000
```

| writes a second | seconds | acks p50, ms | p99 | p99.9 | lag p99 | reads p99 | fresh |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 15 | 7.3 | 15 | 19 | 24 | 14 | yes |
| 100,000 | 15 | 9.7 | 28 | 70 | 15 | 11 | no |
| 140,000 | 15 | 7.9 | 25 | 85 | 49 | 24 | no |
| 180,000 | 15 | 8.2 | 19.95 | 79 | 31 | 14 | just |
| 180,000 | 60 | 8.9 | 61 | 295 | 32 | 18 | no |
| 240,000 | 15 | 10 | 141 | 386 | 71 | 55 | no |
| 300,000 | 15 | 8.6 | 182 | 470 | 124 | 55 | no |
| 418,000, flat out | 10 | 19 | 73 | 155 | 125 | 44 | |

Nothing was refused, unanswered or wrong.

**Two power losses in the primary's zone lost nothing.** Each dropped all unsynced writes on both of its machines, at 100,000 writes a second with `--once`. Before the second, the zone was cut off from the others for 5 s.
Writes resumed after 0.73 and 0.92 s, and the other zones refused no read meanwhile. [`abreast-check record`](../../docs/reference/contract.md#the-fault-model) found no violation in 943,826 operations, and all four nodes ended identical.

### Without zones

These runs are of an older build. Four 8-core virtual machines, a node on each, carried 100,000 and 120,000 writes a second for ten minutes with default options, with nothing refused, unanswered or wrong.
**None of the five runs was fresh.** The best missed by a hair, with a p99 of 19.5 and 20.6 ms at its two generators. The network was slow, and the hosts took cores from the machines throughout,
so these figures are a floor and say little about real servers. [The figures of 0.3](figures-of-0.3.md) have those of one quiet machine, and [the journal](earlier-runs.md#01-on-separate-machines)
has 0.1's on quieter hosts: fresh once at 150,000 with 26 GiB, beside Valkey, and with up to 15 backups. The two builds were not paired.

### The setup

January 2027, commit `e71e858`, whose allocator had [a fault](../decisions/arenas.md) that may have slowed it. Each machine had 8 AMD EPYC cores, 32 GiB and 24 GiB of free disk. **The network was a slow virtual one,** with round trips of about 2 ms, in software that took about one of the primary's cores.
Three clusters ran at once, on machines of their own but perhaps on the same hosts. Each had two more machines for the load, so there were two viral albums with half of the heat each. Times are in ms.

```sh
abreast node --name n0 --dir DATA --listen 0.0.0.0:7000 --advertise HOST:7000 --peer-listen 0.0.0.0:7100 \
  --coordinator etcd://ETCD:2379/w --insecure
abreast bench load HOST:7000 --backups 3 --rate HALF --seconds 600 --warmup 5 --threads 2 --connections 32 --tick-us 1000
```

### Ten minutes

The main workload on a new store, with the default `--memory` of 6.3 GiB, which the data outgrew after about three minutes. Where a cell has two figures, they are the two generators'.

| writes/s, on a slow network | acks p50 | p99 | p99.9 | max | lag p99 | reads p99 | cores that the host took from the primary; from the worst backup |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 6.5; 6.6 | 19.5; 20.6 | 50; 41 | 151 | 52 | 24 | 0.3; 1.7 |
| 100,000 | 7.7; 7.1 | 29; 26 | 52; 45 | 135 | 40 | 23 | 0.7; 0.6 |
| 120,000 | 6.8; 7.3 | 25; 22 | 102; 100 | 267 | 97 | 38 | 0.2; 2.0 |
| 120,000 | 8.0; 7.7 | 49; 45 | 288; 256 | 605 | 52 | 29 | 0.5; 0.8 |
| 120,000 | 7.3; 7.2 | 329; 452 | 1,314; 1,496 | 2,022 | 67 | 34 | 0.5; 1.7 |

`verify` found the nodes identical after each. At 120,000 the primary used 2.7 to 2.9 cores and a backup 1.6 to 2.1. A node peaked at 7.1 GiB of memory and 7.3 GB of disk.
Three runs at 170,000 with 24 GiB were stopped after a minute, since many of their seconds already had a p99 over 20.

**The hosts explain much of the tail, but not all.** At 120,000, in the seconds when the host took over three quarters of a core from the primary, 7 to 26% of the writes took over 20 ms.
When it took under a quarter, 0.8 to 1.6% did, and the limit is 1%.

### Killing the primary

One run at 100,000, beyond memory, with `--retry`, so that the new primary met all the writes of the outage at once. The primary got `kill -9` after 240 s.

| after the kill | |
| --- | --- |
| 0.7 s | Acknowledgements resumed. |
| about 2 s | The writes that had waited were all done. The slowest took 1.25 s. |
| 2 to 9 s | Acks' p99 was 44 to 71 ms, **so the aim of being fresh within 3 s was missed.** The new primary's host was taking 2.5 to 3.4 of its cores, as it had before the kill. |
| 10 s | The first fresh second, as the host let go. From 14 s on, the median second's p99 was 16. |

No answer was wrong. The requests that were on their way to the old primary were lost, and so were the reads meant for it until the new one was found, since only writes are retried.
Another 101 requests ended in `TRYAGAIN`. Which node refused them, and when, was not recorded.

### A bulk load

Forty million writes, flat out, took 90 to 110 s in each of three runs. Each backup was read about 180 times a second during the load and for over a minute afterwards.
**None refused a read,** and no backup's lag, sampled once a second, passed 0.2 s. Nor did any refuse in the ten-minute runs.

### From the disk

The same 40 million writes, which take about eight times the memory, on nodes restarted with `--memory 1GiB`. The page cache was held to a quarter of each node's files. There was one generator.
`6598b57` is the build before the extent pool, the symbol codec and the cheaper misses. Each column is one set of machines.

| writes a second, on a slow network | | | |
| --- | --- | --- | --- |
| fresh, by `--search` in steps of 15 s | 17,500 | 36,250 | 19,375 |
| the same for `6598b57` | 30,000 | 16,875 | 22,500 |
| flat out, for 15 s | 60,400 | 57,300 | 53,700 |
| the same for `6598b57` | 53,400 | 51,700 | 56,300 |

**The aim of twice that build's fresh rate is missed:** the searches are mostly noise, and show no gain. Flat out, the primary read its disk 74,000 to 94,000 times a second on either build.

- **A key that exists costs one read of the disk:** 0.94 to 1.02, in nine samples of 1,000 keys with the page cache emptied.
- **Requests that hit memory stayed fresh.** A client on the primary's machine read one cached key throughout. During the searches, 4 of its 53,000 reads took over 20 ms, and none over 26. Flat out, 5% took over 20 ms, and one of 3,200 over 100.
  That does not hold on [a disk that is saturated](../decisions/lsm-engine.md#the-race).

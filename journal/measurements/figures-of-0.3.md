# Figures that the manual gave for 0.3

These stood in the manual until 0.4.0. [Its present figures](../../docs/develop/performance.md) replace most of them.

## Method

These hold unless a section says otherwise:

- **The machine** is an otherwise idle virtual one, with 32 AMD EPYC cores, 128 GiB and one ext4 disk. Four nodes with default options and the load generator share it.
  Such machines differ by a third from one hour to the next, so compare figures only within a table.
- **The load** is [the photo workload](../../docs/develop/benchmarking.md#the-workload), with a viral album, over about 320 connections. A write is a transaction on three to five keys. Two reads follow it, and its CPU time includes theirs.
- **A rate is *fresh*** if 99% of writes are acknowledged within 20 ms, and [lag and reads](../../docs/develop/benchmarking.md#the-fresh-write-rate) stay within 100 ms. Every answer is checked, and none was wrong in any run.
- **The program** is a build shortly before 0.3.0, from `make release`, which uses profile-guided optimization (PGO).

The runs were made in January 2027. The journal has [every run with its commit](release-0.3.0.md), and [those of earlier builds](before-0.3.0.md).

## The ceiling

The ceiling is the most that a cluster takes at any latency. It is measured for 20 s on a new store, so the data fits in memory. **It is not a rate that the cluster sustains.**

```sh
make release && export ABREAST=$PWD/target/pgo/abreast
scripts/bench-cpu.py --ceiling --seconds 20
scripts/bench-cpu.py --redis --ceiling --seconds 20
```

| median (range) of three runs, made in turn | writes a second | the primary's CPU time a write, µs | a backup's |
| --- | --- | --- | --- |
| Abreast 0.3 | **610,000** (561,000 to 624,000) | 13.8 (13.7 to 15.1) | 7.2 |
| Abreast 0.2, without PGO | 459,000 (449,000 to 474,000) | 19.4 (18.7 to 19.9) | 9.7 |
| Redis 8.8, [at the same durability](../../docs/develop/benchmarking.md#redis-and-valkey) | 49,000 (46,500 to 51,100) | 17.3 (16.4 to 18.1) | 17.0 |
| the target | ten times Redis's: **met** | no more than Redis's: **met** | |

## Ten minutes

**The cluster was fresh at 260,000 writes a second in three runs of three. The target of 400,000 is missed.** That is 520,000 reads and 952,000 objects a second. No request was missed or refused.
Each run begins with an empty store, which outgrows the `--memory` of 12.5 GiB within a few minutes. A node ends with about 11 GiB on disk, and peaks at 13.8 GiB of resident memory.

```sh
WINDOW=480-540 scripts/bench-cpu.py --rate 260000 --seconds 600 --timeline
```

| ms: p50; p99; p99.9; max | acknowledgements | lag | reads |
| --- | --- | --- | --- |
| run 1 | 5.1; 11.4; 17.7; 96 | 5.5; 11.9; 17.6; 32 | 1.7; 5.0; 8.2; 63 |
| run 2 | 5.1; 14.4; 29.4; 101 | 5.4; 12.4; 19.8; 51 | 1.7; 4.8; 7.5; 82 |
| run 3 | 4.9; 10.4; 13.8; 73 | 5.4; 10.8; 14.3; 27 | 1.7; 4.7; 7.0; 47 |

No higher rate was tried on that machine, and run 2's last minute would not have been fresh by itself. On a busier machine, an earlier build was not fresh at 300,000, and fell behind after a slow spell of the disk.
Abreast 0.2 was not run for ten minutes on the same machine, so its fresh rate cannot be compared.

### What limits it

The five processes run out of cores. Once the data outgrows `--memory`, a write also pays for cache misses, eviction and compaction. These are its CPU times in the ninth minute, as the median of the three runs:

| µs | client threads | replay | checkpoints | compaction and eviction | all threads |
| --- | --- | --- | --- | --- | --- |
| the primary | 17.8 | | 2.7 | 2.5 | 26.4 |
| each backup | 5.9 | 2.9 | 2.4 | 2.3 | 14.6 |
| the generator | | | | | 9.7 |

That is 80 µs in all, so 400,000 a second would need all 32 cores. Latency rises once [fewer than a quarter are idle](../../docs/operate/deploying.md#machines).
**These targets are missed:** 6 and 2 µs in the client threads, and 4.5 outside them. So are those for the disk: a node writes 306 bytes for each write and keeps 82, against 190 and 67.

## Other traffic

These are single runs of [the standard commands](../../docs/develop/benchmarking.md#the-standard-runs), with `--rate` lowered in coarse steps. They lasted 60 s, and the fresh one with one backup 300 s. **All four targets are missed.**

| traffic | target | fresh at | acks' p99 there, ms | the next higher rate that was tried |
| --- | --- | --- | --- | --- |
| 10,000 connections that do not pipeline | 250,000 | 130,000 | 10.8 | 180,000, with a p99 of 115 ms |
| threefold bursts, while the hot albums change | 300,000 | 140,000 | 10.7 | 200,000, with a p99 of 20.3 ms |
| one huge request in 10,000 | 400,000 | 180,000 | 14.2 | 280,000, with a p99 of 28 ms |
| a primary and one backup | 1,000,000 | 450,000 | 14.1 | 1,000,000, of which it took 829,000 |

With 10,000 connections, the generator uses more CPU than any node. Bursts around a mean of 300,000 exceed the ceiling. Huge requests make other writes wait for locks, for 5 ms on average at 400,000.

## A failover under load

```sh
scripts/bench-failover.py --etcd --once --rate 180000 --memory 2GiB --users 6600000 --albums 660000 --preload 12000000 --before 12 --after 9
```

The nodes are in three [zones](../../docs/operate/deploying.md#zones), with three members of etcd. A lost zone takes two nodes and etcd's leader with it. The data exceeds `--memory`, and every refused or uncertain write is sent again at once.
Each fault ran once, without PGO. No surviving node refused a read. That build's leases lasted 500 ms. With [brief leases](../../docs/design/failover.md#the-rules), an idle cluster's writes resumed 0.20 s after a kill ([ten kills](../decisions/brief-leases.md#results), 0.19 to 0.24 s).

| fault, at 180,000 writes a second | writes resumed after | acknowledgements were fresh after | the slowest write took |
| --- | --- | --- | --- |
| the primary is killed | 0.57 s | 3 s | 1.5 s |
| the primary freezes | 0.92 s | 3 s | 2.0 s |
| its zone is killed | 0.84 s | 3 s | 2.1 s |
| its zone freezes | 1.00 s | unknown: the host was busy, and the run was not fresh before the fault | |
| the target | 1 s: **met** | 3 s: **met** in the first three | |

After both kills, the p99 rose again from the seventh second, to between 21 and 49 ms. The cause is not known.

## Rebuilding a node under load

```sh
scripts/bench-rebuild.py --rate 120000 --memory 4GiB --ballast 6000 --after 60
```

**The target of 350 MB a second, with the cluster still fresh, is missed.** In one run an empty node received 6.7 GB at 357 MB a second, while 1.8% of the writes took over 20 ms.
In the other it did not serve within 40 s, so the rate was under about 160. The cause is not known.
The rate [adapts](../../docs/design/storage.md#compaction) to a slower link or disk.

## Two hours of faults

`scripts/bench-soak.py --rate 6000 --threads 1` ran once, with nodes of 256 MiB, on four cores of a busy machine. Each minute it killed, paused or emptied a node, or took a zone away.
Writes never stopped for more than 1.1 s, and the nodes ended identical.

| the target is that each stays level | first half hour | last | |
| --- | --- | --- | --- |
| a node's resident memory, MiB | 250 | 253 | met |
| its data folder, MiB | 418 | 408 | met |
| its open files | 172 | 172 | met |
| the median second's p99 of acknowledgements, ms | 22 | 36 | **missed** |

The machine's other load doubled meanwhile, which is the likely cause of the miss. A node's process lived for five minutes on average, so the run says little about slow leaks.

## Many TLS clients at once

`scripts/bench-reconnects.py` connects 10,000 clients at once to a node with an RSA-2048 key, from the same cores. The time is almost all cryptography, and the clients choose the key exchange. Each time is one run.

| key exchange | cores | all were served after | the node's CPU time for each |
| --- | --- | --- | --- |
| X25519 (`CURVE=X25519`) | 8 | 2.7 and 3.0 s | 1.1 ms |
| P-384 | 8 | 8.9 and 12.1 s | 2.0 and 2.4 ms |
| P-384 | 32 | 3.0, 3.2 and 3.3 s | 2.7 to 2.9 ms |

## Every family of commands

```sh
scripts/bench-families.py target/pgo/abreast /path/to/redis/bin --shapes small,large
```

Each cell is Abreast's rate divided by Redis 8.8's: first the median of the family's cases, then the lowest. Each server has one backup or replica, syncs every write, and waits for that second copy.
Servers and clients shared eight cores of a busy machine, with all files in `/dev/shm`. Each case ran once, for 70 or 100 ms, so a single ratio can be off by half.

- A column is connections × pipeline depth. TLS was timed on small keys only. The last column has the medians at the three loads if Redis does not wait for its replica.
- The first eleven families work on one key, of 100 or 100,000 members. The others work on that many keys.
- `bulk` has requests of 1,000 members or 1 MiB, on at most four connections. `server` has numbered databases and notifications.

| family | 1 × 1 | 64 × 1 | 64 × 16 | 1 × 1, TLS | 64 × 1, TLS | 64 × 16, TLS | Redis does not wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| string | 0.7; 0.37 | 2.7; 0.59 | 2.7; 1.28 | 1.0; 0.37 | 4.9; 2.63 | 3.7; 1.34 | 0.6; 2.2; 2.2 |
| hash | 0.9; 0.57 | 4.4; 1.57 | 3.8; 1.57 | 1.2; 0.72 | 6.6; 4.26 | 4.4; 2.36 | 0.9; 4.2; 3.8 |
| set | 1.0; 0.49 | 3.5; 1.44 | 2.3; 0.51 | 1.2; 0.75 | 5.9; 1.13 | 2.8; 0.61 | 1.0; 3.3; 2.3 |
| zset | 1.0; 0.52 | 3.2; 0.95 | 2.1; 0.25 | 1.1; 0.33 | 5.2; 0.94 | 2.9; 0.23 | 1.0; 3.2; 2.0 |
| lex | 1.3; 0.68 | 5.2; 3.26 | 3.9; 0.91 | 1.3; 1.22 | 5.3; 4.46 | 6.0; 5.61 | 1.3; 5.2; 3.9 |
| list | 1.0; 0.48 | 4.1; 0.95 | 2.8; 0.33 | 1.0; 0.57 | 4.0; 1.76 | 2.6; 0.31 | 0.9; 2.3; 2.5 |
| stream | 1.0; 0.36 | 3.3; 1.78 | 2.8; 1.39 | 1.1; 0.64 | 5.4; 3.70 | 4.1; 1.85 | 0.6; 2.7; 2.8 |
| group | 1.1; 0.47 | 4.1; 2.23 | 2.0; 1.17 | 1.0; 0.74 | 4.5; 2.51 | 2.4; 0.99 | 0.6; 2.2; 1.4 |
| bits | 0.7; 0.18 | 3.5; 0.13 | 2.8; 0.16 | 0.7; 0.54 | 4.7; 2.57 | 4.1; 2.37 | 0.5; 1.8; 2.1 |
| hll | 1.1; 0.55 | 4.3; 1.16 | 1.7; 0.27 | 1.1; 0.83 | 7.4; 2.98 | 2.4; 1.37 | 0.8; 4.1; 1.2 |
| geo | 0.9; 0.69 | 4.3; 2.04 | 2.7; 0.64 | 1.1; 0.79 | 5.7; 4.40 | 2.7; 2.00 | 0.9; 4.3; 2.7 |
| keys | 0.7; 0.16 | 3.8; 0.27 | 3.6; 0.11 | 0.7; 0.18 | 3.7; 0.24 | 3.2; 0.17 | 0.4; 2.2; 2.7 |
| bulk | 1.0; 0.14 | 1.4; 0.26 | 1.5; 0.19 | 1.1; 0.15 | 1.3; 0.25 | 1.4; 0.28 | 0.7; 1.1; 1.2 |
| transactions | 0.7; 0.33 | 2.6; 1.72 | 2.8; 1.25 | 0.5; 0.48 | 3.0; 1.77 | 2.4; 2.31 | 0.4; 2.1; 2.4 |
| scripts | 0.8; 0.31 | 3.4; 1.28 | 3.0; 1.74 | 1.0; 0.39 | 3.8; 1.91 | 3.0; 1.81 | 0.5; 2.3; 2.9 |
| queues | 0.6; 0.37 | 3.3; 2.37 | 3.4; 2.22 | 0.7; 0.55 | 4.7; 1.21 | 2.9; 2.07 | 0.3; 2.4; 2.4 |
| pubsub | 0.5; 0.47 | 2.7; 2.21 | 2.2; 1.96 | 1.0; 0.75 | 1.4; 0.84 | 2.5; 2.15 | 0.3; 1.4; 1.6 |
| server | 0.6; 0.07 | 2.6; 0.49 | 2.3; 0.18 | 1.3; 0.49 | 1.9; 1.03 | 2.0; 0.44 | 0.3; 1.4; 1.7 |

**The target is half of Redis's rate. Every family's median meets it, but 67 of the 1,173 timings miss it.** The lowest ratios of `keys`, `bulk` and `server` come from `DBSIZE`, `KEYS`, `SCAN` and `RANDOMKEY`,
which are faster in the release than in that run. These are most of the cases that remain slow:

| case | ratio | why |
| --- | --- | --- |
| One client that sets a time to live in each request | 0.31 to 0.44 | It [takes one more round trip](../../docs/design/time.md). |
| `KEYS` among 200 keys; `SCAN` and `RANDOMKEY`, mostly from one client | from 0.13; from 0.20 | Each is handed to another thread. The first after a checkpoint also reads the empty shards. |
| `BITOP` of 100 KB, `COPY` of a small sorted set | 0.13 to 0.41 | The result is logged, where Redis logs the command. |
| Pipelined `PFMERGE`, `LINSERT` with `LREM`, or `ZPOPMIN` from a large set; `ZADD` or `HSET` of 1,000 members | 0.27 to 0.47 | Writes to one key run in turn, and these touch many objects. |

BullMQ ran three times, on eight queues. Here Redis does not wait for its replica. **The target of twice Redis's rate is met for adding jobs, and missed in two runs of three for processing them.**

| jobs a second | Abreast | Redis | ratio | the primary's CPU µs a job: Abreast; Redis |
| --- | --- | --- | --- | --- |
| added | 78,000 to 92,000 | 36,000 to 39,000 | 2.6; 2.3; 2.2 | 28 to 32; 24 to 26 |
| processed | 23,000 to 33,000 | 15,000 to 17,000 | 1.8; 2.1; 1.5 | 83 to 99; 58 to 62 |

## The cost of deadlines

This is the CPU time of a pipelined `SET … EX` of 64 bytes, as a multiple of a plain `SET`'s. `EXPIRE` costs about the same as a renewal by `SET`.

| | primary | backup | options |
| --- | --- | --- | --- |
| a new key | 1.7 | 1.6 | `--cases new` |
| the same with its deletion by the sweep | 2.4 | 2.6 | `--cases new-swept` |
| a key that is renewed 10 times | 1.5 | 1.5 | `--cases set` |
| a key that is renewed 60 times | 1.3 | 1.2 | `--cases set --renewals 60 --writes 6000000` |

These are single runs of `scripts/bench-deadlines.py --memory 1GiB`, with the `quick` profile on a busy machine and data in `tmpfs`. With 64 MiB of memory the first three were about the same.
A renewal is that cheap only if the key's first one came within a fifth of its time to live. The sweep then reads the key once, from the disk if need be, when its old deadline passes.

A client that does not pipeline also waits for [one more round trip](../../docs/design/time.md#how-it-works) when it sets a time to live.

## The cost of ONCE

[`ONCE`](../../docs/use/clients.md#uncertain-writes) adds 9 to 10% to the primary's CPU time for a write, and 5 to 7% to a backup's, when each pipelining connection has its own client name.
When consecutive writes have different names, it adds 17% and 10%. That is 2 to 4 µs on the primary, so a larger share of a bare `SET`.
These are single runs of two clusters side by side on the same eight cores: `BACKUPS=1 NODE_OPTIONS="--memory 512MiB" scripts/bench-cpu.py --rate 60000 --seconds 20`, with and without `--once`.

A remembered client takes 30 bytes of disk or more, and no memory beyond the cache. The primary reads them all once a minute, which takes about a second of CPU time for each million.

## What Lumen should buy

Lumen Albums needs 400,000 writes a second at its peak, on two billion objects. **No run has shown that rate fresh at that size, so these sizes are estimates.** Try them for a day on rented machines before buying.

Buy four identical machines in three zones, with one node on each, and three small ones for etcd.

| each node | what was measured | what is estimated |
| --- | --- | --- |
| **32 cores** | Two nodes and the load, on 32 cores in all, were [fresh above Lumen's rate](#other-traffic) for five minutes on a new store. On [1.5 billion objects](#two-billion-objects) they took that rate, but were not fresh. A primary with [8 cores of its own](release-on-separate-machines.md#rates-and-costs) did not reach it. | The primary uses about 9 cores, from [its CPU time a write](#what-limits-it). The rest are for bursts, and for clients that do not pipeline, which double that time. |
| **256 GiB of memory** | [Reading from the disk](#ten-times-the-memory) costs most of the rate. | Two billion objects take 50 to 100 GB. With a `--memory` of 200 GiB a node [keeps them all in memory](../../docs/design/storage.md#caches). |
| **1 TB of local NVMe,** with power-loss protection | A node writes about 310 bytes for each write, and keeps about 80 unless they are deleted. | Syncs must stay quick under 125 MB/s of writes. An hour at the peak adds 115 GB, so size the disk by Lumen's real growth, and [leave room](#ten-times-the-memory). |
| **10 Gbit/s** | [The primary's bytes for each write](release-on-separate-machines.md#rates-and-costs), which hardly depend on the rate. | At the peak it sends 2 Gbit/s and receives 1.4. A fast rebuild sends about 3 more. |

## Ten times the memory

Each node has 1 GiB. The 44 million writes of the preload would take about ten times that in memory. `TOTAL_MEMORY` limits the page cache too.

```sh
PRELOAD=44000000 scripts/bench-beyond-memory.sh --ceiling --warmup 10 --seconds 30
PRELOAD=30000000 TOTAL_MEMORY=7500M scripts/bench-beyond-memory.sh --rate 45000 --warmup 22 --seconds 30
```

| the page cache holds | writes a second | target | |
| --- | --- | --- | --- |
| all the files | 201,000 flat out, which is 37% of that machine's ceiling in memory | two thirds | **missed** |
| about a third of them | fresh at 30,000, in a run of 15 s. At 45,000, which takes 78% of the reads that the disk can do, the p99 was 174 ms. | fresh with 80% of those reads | **missed** |

These rates were measured before the engine had [caches of its own](../../docs/design/storage.md#caches), which saved [about two fifths](../decisions/answer-cache.md) of the reads of the disk in a smaller test. A request that needs no disk does not wait for those that do:
[beside 129,000 disk reads a second](../decisions/group-lookups.md#what-it-gains), such a `GET` had a p99 of 1.9 ms.

## A store of level size

```sh
RATE=110000 DURATION=420 scripts/bench-steady.sh --timeline
```

Four nodes of 1 GiB hold 21 million keys, which is about five times their memory. [Deletions and expiry](../../docs/develop/benchmarking.md#the-workload) remove as much as the load adds.

| | target | measured | |
| --- | --- | --- | --- |
| fresh writes a second | 250,000 for twenty minutes | 110,000 for seven, with a p99 of 10.5 ms | **not reached** |
| the store on disk, over its live data | at most 2 | 1.6 to 1.8, or 2.0 to 2.2 with the log and the reserve | met |
| compaction's debt | level | between 160 and 480 MiB, and not rising | met |

Each node wrote 506 bytes to its disk for each write, and peaked at 1.3 GiB of resident memory. Deleting every key then took 32 s, and nine tenths of the store's disk space was free within 41 s.

## Two billion objects

```sh
MEMBERS=1029000000 scripts/bench-large.sh --rate 400000 --warmup 20 --seconds 70 --timeline
```

This loads [an old store](../../docs/develop/benchmarking.md#the-workload) into a primary and one backup of 20 GiB each, at 2.8 million objects a second. The page cache held all the files.

| | target | measured | |
| --- | --- | --- | --- |
| objects | 2 billion | 1.54 billion, at 21 bytes of disk each | **not reached:** the disk had room for no more |
| writes a second | 400,000 | all of them for 70 s, with a p99 of 267 ms | met, but **not fresh** |
| index and filters in memory | 5 bytes an object | 3.0 | met |
| from killing both nodes until both serve | 30 s | 3.0 s, with a warm page cache | met |

Resident memory peaked at 1.11 times `--memory`. Most of these objects are small members of collections, so a store with more text takes more disk.

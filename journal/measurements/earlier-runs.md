# Runs of earlier builds

**History: none of this is of the present code.** [the figures of 0.3](figures-of-0.3.md) has that. The first section is of the engine before its pool and its codec. The last is of `35a28b1` and the builds after it. The others are of 0.1, on RocksDB and with a generator whose texts repeated.

The workload is `viral`, with two reads a write, three backups and 320 connections, unless said. The machines were otherwise idle 32-core AMD EPYC virtual machines with 125 GiB, in January 2027.
Their hosts had other tenants, and each table is from a different one unless said. No run had a wrong answer. Times are in ms.

## Ten minutes on the new engine

One run each, on a new store, with syncs, digests and the scrub on, and `--memory` at its default of 19 GiB. The data outgrew that after about 75 million writes.

```sh
scripts/bench-local.sh --rate 200000 --seconds 600 --seed 55
```

| p50 / p99 / p99.9 / max | commit | acks | lag | reads | seconds with acks' p99 over 20 | refused or unanswered | on disk, with the log |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **180,000: fresh** | `733e2a3` | 3.8 / 9.2 / 25 / 144 | 3.3 / 8.5 / 22 / 67 | 1.6 / 4.6 / 8.8 / 72 | 11 | none | 45 GB |
| **200,000: fresh** | `733e2a3` | 4.1 / 11.3 / 77 / 376 | 3.9 / 10.7 / 39 / 132 | 1.7 / 6.3 / 54 / 332 | 23 | none | 50 GB |
| 220,000: not fresh | `65e0b0f` | 4.3 / 206 / 650 / 1,083 | 4.6 / 27 / 71 / 155 | 1.6 / 30 / 93 / 512 | 104, mostly after 510 s | none | 56 GB |
| 300,000: not fresh | `d0446c7` | 879 / missed | 12 / 78 / 120 / 187 | 49 / missed | 462: most from 140 s on | 12% | 65 GB |

A write is 3.7 objects, and there were 320 to 330 connections. The primary ended at 1.06 to 1.14 times `--memory`. `verify` found the nodes identical after the first three runs, and was not run after the last,
whose generator had too few threads. **The cores are the limit:** once misses and compaction run together, the machine carries about 240,000 flat out. [The journal](../decisions/lsm-engine.md) has the profile, and the comparison with RocksDB.

## 0.1, beside Valkey and the baseline

Commit `50c88c1`. The release differs from it only in how a failed node exits, and in how the generator connects. All on one machine, with the default `--memory` of 19 GiB and this commit's generator. Three rounds in turn:

```sh
scripts/bench-local.sh  --seconds 30 --seed ROUND --rate 400000   # the baseline: 15 s, at 60000
scripts/bench-valkey.sh --seconds 15 --seed ROUND --rate 20000
scripts/bench-valkey.sh --seconds 8  --seed ROUND --ceiling
scripts/bench-local.sh  --seconds 10 --seed ROUND --rate 200000 --connections 1000 --pipeline 1 --threads 10   # then 12, and 14
```

| acks p50 / p99 / max; fresh runs in bold | writes/s | round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Abreast | 400,000 | **5.5 / 8.8 / 18** | **5.6 / 9.1 / 26** | **5.9 / 11.0 / 27** |
| its [baseline](baseline.md) | 60,000 | **1.9 / 3.3 / 14** | **1.9 / 3.7 / 22** | **2.0 / 3.9 / 21** |
| Valkey 9.1.2 | 20,000 | **5.3 / 14.4 / 47** | **5.4 / 11.7 / 989** | **6.5 / 14.1 / 50** |
| Valkey's ceiling, writes/s | | 69,196 | 67,809 | 67,854 |
| Abreast, with 1,000 connections that do not pipeline | 200,000 | 9.2 / 35 / 94 | 11 / 44 / 114 | 19 / 72 / 152 |

At 400,000, lag was 12 to 14 at p99 and 23 at most, reads were 3.6 to 4.5 at p99, and nothing was missed. That rate is 5.9 times Valkey's ceiling, not ten. **Runs this short have no merges and no eviction.**
In the last row the generator took nine cores, which was more than the primary, and more threads for it made things worse. [The cost is TCP's](many-connections.md).

**Killing the primary** at `--rate 320000`, once: the longest gap in acks was 614 ms, and 278,565 requests were missed, all within two seconds. In each of the next nine, acks' p99 was about 8.
After that run the other three were killed too, and `abreast up` took its first write 3.2 s later.

### Ten minutes with the default memory

```sh
scripts/bench-local.sh --rate 200000 --seconds 600 --seed 41
scripts/bench-local.sh --rate 160000 --seconds 600 --seed 42
```

| | acks p50 / p99 / max | lag p99 / max | seconds with acks' p99 over 20 | what happened |
| --- | --- | --- | --- | --- |
| 200,000 | 4.8 / missed / 4,325 | 694 / 1,776 | 63 of the first 360, and then nearly all | From 360 s the nodes read 240 to 410 MB/s, and by 450 s every core was busy. At about 560 s **the disk filled, and all four nodes stopped.** A tenth of the writes were missed. |
| 160,000 | 3.6 / 1,642 / 3,543 | 53 / 264 | 3 of the first 360, and 182 of the rest | The host took up to twelve cores between 360 and 450 s. But after that, too, a second's p99 was mostly 34 to 42, as the busy cores rose from 19 to 28. |

Memory holds about 60 million writes (an estimate). Both runs went wrong soon after that, when misses and merges begin together. No earlier commit was run like this, so whether it did better is not known.
The second run was verified. The first could not be, and its logs were not kept: that the nodes stopped for want of disk is inferred from [a smaller run that ended the same way](../decisions/room.md#four-nodes-on-one-disk).

## The long runs, with memory for all the data

Commit `eb956a7`, which is before [the cache was reworked](../decisions/misses.md). They were not repeated. Each run is on a new store, and `verify` then found the four nodes identical. None missed or refused a request. These two, the rounds and the other traffic below were on one machine, and the ten minutes were its first run.

```sh
NODE_OPTIONS="--memory 28GiB" scripts/bench-local.sh --rate 170000 --seconds 600 --seed 11
NODE_OPTIONS="--memory 28GiB" scripts/bench-local.sh --rate 250000 --seconds 390 --seed 12
```

| p50 / p99 / p99.9 / max | acks | lag | reads | seconds with acks' p99 over 20 | merges from | left on disk |
| --- | --- | --- | --- | --- | --- | --- |
| **170,000 for 600 s** | 3.2 / 13.5 / 31 / 63 | 3.2 / 11.2 / 19 / 53 | 1.2 / 4.3 / 9.9 / 51 | 57 | 420 s | 70 GB |
| **250,000 for 390 s** | 4.1 / 11.3 / 38 / 114 | 5.0 / 11.9 / 21 / 94 | 1.2 / 4.1 / 7.1 / 32 | 18 | 290 s | 56 GB |

A write is about 3.7 objects. Each node reached 21 to 22 GiB resident, so **the data just fitted in memory**. **Nearly all the bad seconds came once merges ran,** so a longer run might not stay fresh.

## 400,000 for 150 s

Also `eb956a7`. Three rounds in turn, all with that commit's generator and the default `--memory` of 19 GiB. The others' runs are shorter, which favours them.

```sh
scripts/bench-local.sh  --seconds 150 --seed ROUND --rate 400000   # the baseline: 30 s, at 60000
scripts/bench-valkey.sh --seconds 30  --seed ROUND --rate 20000
scripts/bench-valkey.sh --seconds 8   --seed ROUND --ceiling
```

| p99 of acks; fresh runs in bold | writes/s | round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Abreast | 400,000 | 26.5 | **16.5** | 23.5 |
| its [baseline](baseline.md) | 60,000 | **3.3** | **3.5** | **3.7** |
| Valkey 9.1.2 | 20,000 | **10.0** | **10.1** | **13.3** |
| Valkey's ceiling, writes/s | | 75,104 | 76,231 | 66,327 |

On an earlier day and another machine, the baseline missed 120,000 and Valkey 30,000, three times each. 400,000 is 5.3 times Valkey's median ceiling, not ten, and 170,000 is 2.3 times.
**The runs of 150 s span about ten checkpoints, and end about when merges begin.** They missed nothing, and left 42 GB on disk. Their bad seconds came with slow syncs in a separate probe, of up to 114 ms.

| p50 / p99 / p99.9 / max | acks | lag | reads |
| --- | --- | --- | --- |
| round 1 | 5.8 / 26.5 / 330 / 467 | 7.2 / 21.1 / 105 / 203 | 1.4 / 5.9 / 28 / 184 |
| round 2 | 5.7 / 16.5 / 32 / 63 | 7.2 / 16.3 / 27 / 42 | 1.4 / 5.0 / 9.7 / 39 |
| round 3 | 5.7 / 23.5 / 61 / 117 | 7.1 / 21.5 / 55 / 127 | 1.4 / 5.0 / 11 / 51 |

## Other long runs

All the others made while [the background work](../decisions/background-work.md) was changed, with `--memory` of 26 or 28 GiB (19 at 200,000) and 16 codegen units. On machine C all memory had been touched first.

| commit | machine | writes/s × seconds: acks' p99; fresh runs in bold |
| --- | --- | --- |
| `d0d5181` | A | **200,000 × 180: 11.7** |
| `dab08f8` | A | **200,000 × 300: 6.9**; 400,000 × 200: 646; 400,000 × 150: 85 |
| `63e83dd` | B | 300,000 × 300: 22.6; 400,000 × 250: 1,206; 400,000 × 200, not standing aside: 341 |
| nearly `eb956a7` | one whose host took up to nine cores | 350,000 × 260: 876; 400,000 × 230 and × 130: requests were missed |
| `eb956a7` | C | **400,000 × 150: 11.7**; with `--threads 12`, 400,000 × 230: 375, and 300,000 × 300: 44 |
| the same | one that was also building, and slow to give memory | 350,000 × 80: requests were missed, and refused |

## Where the CPU goes

Microseconds a write, with its reads, by thread name, at 400,000 on machine C. Threads that come and go are what is left over.

| | 150 s: primary | a backup | 230 s, 12 threads: primary | a backup |
| --- | --- | --- | --- | --- |
| serving clients | 11.0 | 3.4 | 12.2 | 3.7 |
| replay | | 2.8 | | 3.0 |
| sealing, packing, shipping, receiving | 2.1 | 0.3 | 2.2 | 0.3 |
| cleaning and eviction | 0.4 | 0.4 | 0.4 | 0.4 |
| checkpoints, merges, touching memory | 1.8 | 1.9 | 2.2 | 2.1 |
| **in all** | 15.3 | 8.8 | 17.0 | 9.5 |

The generator takes 7 more. Merges ran only in the last 40 s of the longer run; they cost each node about 3 µs a write when they run all the time.

## Other traffic

One run each, of 12 s at `--rate 200000` unless said. They are from `eb956a7`, and those marked * from `904b5f9`, on another machine.

| | writes/s | acks p50 / p99 | lag p99 | reads p99 | fresh |
| --- | --- | --- | --- | --- | --- |
| `--rate 500000`, 20 s | 499,970 | 6.6 / 11.3 | 14 | 4.2 | yes |
| `--burst 3` | 200,170 | 2.9 / 10.1 | 9.5 | 3.8 | yes; the generator now has threads enough for it |
| `--connections 1000 --pipeline 1 --threads 10` | 200,026 | 7.3 / **30** | 19 | 24 | no; the generator took nine cores |
| plain * | 199,972 | 3.4 / 6.0 | 6.0 | 2.8 | yes |
| `--heat-moves-ms 1000` * | 200,029 | 3.4 / 6.0 | 6.1 | 2.7 | yes |
| `--huge-share 0.0001` * | 200,046 | 3.5 / 11.3 | 7.9 | 4.1 | yes |
| `--nuisance slow-command` * | 199,996 | 3.8 / 9.8 | 10.2 | 4.0 | yes |
| `--nuisance slow-client` * | 200,275 | 3.5 / 7.1 | 7.5 | 3.1 | yes |
| `--rate 1000000 --threads 8 --max-delay-ms 500`, 10 s * | 401,328 | the rest got `TRYAGAIN` | 148 | 169 | no; the primary peaked at 2.2 GiB |
| `--rate 1000 --lag-by-at`, 6 s * | 1,006 | 0.96 / 1.72 | 1.2 | 0.57 | yes |

**Writes only,** one backup, `--ceiling --reads-per-write 0 --threads 4 --seconds 8`: a primary with 4 threads took 774,664 a second, and with 16 took 1,259,470, or 1,389,397 on `uniform`.

**Killing the primary** * at `--rate 320000`: the longest gap in acks was 587 ms, and 264,780 requests were missed. In the seconds after the two with misses, acks' p99 was 24, and then 5 to 8.

## The targets

| target | | |
| --- | --- | --- |
| 400,000 fresh for ten minutes, no lag over 500 ms | **missed** | 400,000 for 30 s, and for 150 s in two runs of four; with memory for all the data, 250,000 for 390 s and 170,000 for ten minutes |
| toward 1,000,000, writes only | reached as a ceiling | 1.26 million in a closed loop of 8 s, with acks at 24 ms at p99 |
| a light load's median ack within 1.5 times the floor | **missed** | [1.81, 1.71 and 1.47](commit-path.md) |
| `AT` on a backup within 2 ms at p99 | reached | 1.2 |
| 16 threads take 3 times what 4 do | **missed** | [1.6 times](slowest-requests.md#4-the-viral-albums-lock) |
| half the rate with moving heat, bursts or huge requests | reached | for 12 s |
| half the rate with thousands of connections | **missed** | the rate was carried, with acks at 30 to 72 ms |
| a slow command, client or backup costs under 10% | partly | no cost in rate at half load, but p99 rose 63% and 18%; [a slow backup's was lost in noise](commit-path.md) |
| twice the load: bounded memory, full throughput, `TRYAGAIN` | partly | `TRYAGAIN` only with [`--max-delay-ms` or `CLIENT MAX-DELAY`](../../docs/use/clients.md), since [no default is safe](../decisions/request-path.md); otherwise requests queue |
| the primary slows down when all replay is behind | tested, not measured | |
| data ten times `--memory`, at a third of the rate | **missed** | [5%, or 15% from the page cache](before-0.3.0.md#large-data-on-01) |
| resident memory within 1.25 times `--memory` | **missed** on small nodes | 1.04 to 1.10 at 19 GiB, and up to 1.23 at 6; [1.3 at 1 GiB and below, and once 1.9](before-0.3.0.md#large-data-on-01) |
| 2 billion objects, and restarts under 30 s | reached | [tiny objects, one backup; 1 to 2.3 s](before-0.3.0.md#large-data-on-01) |
| separate machines: ten times Valkey's fresh rate | [7 to 15 times](#01-on-separate-machines) | 180,000 for ten minutes, on a slow network; lag passed 500 ms |
| 15 backups, one of them far away, lose under 10% | [nearly](#more-backups) | 5%, and 12% with one 80 ms away |
| writes resume within 1 s of a kill, and are fresh within 5 s | reached | 0.6 s, and within 3 s |

## What Lumen should buy

**All of this is an estimate. No run shows 400,000 writes a second staying fresh for over 150 s. Far beyond memory, [the fresh rate is much lower](before-0.3.0.md#fresh-beyond-memory).** Try it for a day on rented machines first.

- **Four machines of 32 cores, one node on each,** and three small ones for etcd. At 400,000, the primary's 20 µs a write in memory is 8 cores, and more beyond memory.
  Any backup may become the primary, so buy them alike. Prefer fast cores that share a cache to many: the viral album's lock is what limits the primary.
- **Memory for all that is in daily use:** 256 GiB or more. The rate falls to a sixth when most requests miss, and to a twentieth if those go to a disk that gives 50,000 reads a second.
- **Local NVMe** with power-loss protection, whose syncs stay quick under 200 MB/s of sustained writes. A node keeps about 140 bytes a write. If 400,000 of this workload were
  kept up all day, that would be nearly 5 TB a day, so size the disks by the real average, and [allow for merges and rebuilds](../../docs/operate/deploying.md#machines).
- **10 Gbit/s.** On separate machines the primary sent 540 bytes a write, which is 1.7 Gbit/s.

## 0.1 on separate machines

Four 8-core machines, a node and a disk each, were **fresh for ten minutes at 180,000 writes a second** with the load generator on the primary's machine,
and **at 150,000 with it on a fifth**. Each is one run, and an earlier one at 150,000 was not fresh. Valkey at the same durability was fresh at 12,000 and not at 25,000,
so Abreast took between 7 and 15 times as much. At 200,000 the data outgrew memory and then filled the disks within the ten minutes, so the cores' limit was not reached.

### The setup

January 2027. Twenty virtual machines on shared hosts, each with 8 AMD EPYC cores, 32 GiB and 24 GiB of free disk. They lost under a tenth of a core to their hosts, on average. The network was
a slow virtual one, in software on the same cores, with round trips of about 1 ms and BBR. **It stalled or lost packets in bursts,** which decides most of the tails below.
Four clusters ran at once, on machines of their own. Data began empty. No run had a wrong answer. Times are in ms.

```sh
abreast node --name n0 --dir DATA --listen 0.0.0.0:7000 --advertise HOST:7000 --peer-listen 0.0.0.0:7100 \
  --coordinator etcd://ETCD:2379/w --memory MEMORY --insecure
abreast bench load HOST:7000 --backups 3 --rate RATE --seconds 600 --warmup 5 --threads 2   # up to 4
```

Abreast was built with thin LTO and 16 codegen units, where a release has one. Valkey 9.1.2 had the options in `scripts/bench-valkey.sh`, three replicas and `--connections 32`.
On every machine a probe synced 4 KiB fifty times a second, and noted stolen time and TCP's retransmissions.

### Ten minutes on four machines

Every run of ten minutes is here: `viral`, two reads a write, three backups. Rounds 1 and 2 are commit `63e83dd`, with `--memory` 22 and 24 GiB. Round 3 is `9aa1605`, with 26 GiB.
A generator on the primary's machine takes some of its cores, but its writes cross the network only to the backups, of which any one will do.

| writes/s; fresh in bold | round | generator | acks p50 / p99 / p99.9 / max | lag p99 / p99.9 / max | reads p99 / max | missed | seconds with acks' p99 over 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 75,000 | 1 | apart | 3.1 / 539 / 2,388 / 6,640 | 186 / 1,413 / 4,127 | 126 / 4,305 | 0 | 87 |
| **100,000** | 2 | apart | 3.3 / 6.0 / 636 / 3,076 | 6.8 / 501 / 1,871 | 3.8 / 2,767 | 0 | 10 |
| **100,000** | 2 | on the primary | 2.4 / 3.8 / 7.6 / 24 | 21 / 848 / 2,595 | 4.2 / 2,269 | 0 | 0 |
| **140,000** | 2 | on the primary | 2.7 / 4.6 / 10 / 72 | 28 / 1,400 / 2,595 | 4.8 / 2,642 | 0 | 4 |
| 150,000 | 1 | apart | 4.1 / 51 / 394 / 1,709 | 18 / 404 / 1,183 | 12 / 1,161 | 0 | 132 |
| **150,000** | 3 | apart | 4.2 / 11 / 98 / 527 | 10 / 75 / 532 | 6.8 / 613 | 0 | 44 |
| **180,000** | 3 | on the primary | 3.2 / 6.7 / 19 / 87 | 41 / 600 / 1,815 | 6.9 / 1,717 | 0 | 10 |
| 200,000 | 1 | apart | 5.9 / 4,325 / missed / 6,271 | 1,077 / 10,412 / 11,878 | 39 / 3,809 | 399,215 | 305 |
| 250,000 | 1 | apart | 7.9 / missed / missed / 10,019 | 851 / missed / 11,141 | missed / 3,140 | 37.6 million | 418 |
| Valkey **12,000** | 2 | on the primary | 3.1 / 4.6 / 6.0 / 457 | 2.7 / 48 / 298 | 3.6 / 290 | 0 | 5 |
| Valkey 25,000 | 3 | on the primary | 4.9 / 40 / 318 / 468 | 248 / 946 / 1,305 | 12 / 1,579 | 0 | 33 |
| Valkey 45,000 | 3 | on the primary | 11 / 5,681 / missed / 8,421 | 956 / 1,330 / 1,821 | 289 / 3,144 | 185,654 | 420 |

The run at 180,000 wrote 659,000 objects a second over 320 connections. Each node ended with 24.4 GiB resident at most, wrote 64 MB/s to its disk, and took up to 17.6 GiB of it.
The primary's machine used 3.7 cores, the generator's and the network's included, and each backup's 2. `verify` then found all four identical, in 42 s. The other runs were not verified.
**The aim of no lag above 500 ms was missed in every run of Abreast.** Lag is measured by reads, over the same network.

**Why runs missed.**

- **The network.** Of the 97 seconds at 75,000 and 150,000 in round 1 whose p99 was over 100, 96 came with a burst of retransmissions at the primary or the generator, as only 28% of all seconds did.
  At 75,000 no sync took over 7 ms, and the median second's p99 was 4.8. Round 1 carried the most traffic in all, and the clusters may have shared links; that is not shown.
  Valkey's miss at 25,000 may be partly the network's too: 6 of its 8 such seconds had a burst.
- **Memory.** At 200,000, resident memory neared `--memory` in the eighth minute. The primary went from 4.4 busy cores to 6.7, the longest sync from 7 ms to 43, and the median second's p99 from 18 ms to 316.
  At 250,000 the same came in the seventh. No profile was taken, so eviction and reads from disk are the inferred cause. No fresh run went far past that point.
- **The disks.** They were nearly full after 556 s at 200,000, and 464 s at 250,000. Primaries then handed over, one after another, and requests were refused.

Short runs were no steadier. Of four of 15 s at 150,000, one was fresh (acks' p99 13, 44, 85 and 181). Valkey's three of 20 s, at 6,000, 12,000 and 24,000, were not (61, 258 and 130).
All of those had the generator apart, and other clusters running.

### Ceilings

`--ceiling`, the whole workload, 8 to 10 s each, in writes a second with twice as many reads:

| | generators | runs |
| --- | --- | --- |
| Valkey, `--in-flight 4096` | 1 | 76,000; 72,000; 80,000 |
| Abreast `63e83dd` | 1 | 311,000; 354,000; 406,000 |
| Abreast `9aa1605`, `--in-flight 8192 --connections 16` | 3, and so three viral albums with a third of the heat each | 606,000; 603,000 |

That is 4.6 times Valkey with one generator, and 7.9 with three, which Valkey was not given.

### More backups

The primary sends the log to three backups, and [they pass it on](../decisions/shipping.md). Commit `63e83dd`, four generators, one run of 7 or 8 s each.

`--ceiling --reads-per-write 0 --in-flight 8192 --connections 16 --threads 2`:

| backups | writes a second | lag, p99 | with one backup 80 ms away |
| --- | --- | --- | --- |
| 3 | 827,000 | 26 | 813,000 (−2%) |
| 7 | 843,000 (+2%) | 247 | 761,000 (−8%) |
| 15 | 783,000 (−5%) | 286 | 725,000 (−12%) |

The primary used 6.3 cores and sent about 300 MB/s, replies included, whatever the number. The aim of losing under 10% is missed with fifteen and one far away.

**The distant backup did not keep up** at those rates, and fell 2 s behind within the run. In runs of 8 s on `9aa1605`, with three backups and writes only, lag was 45 ms at the median and 143 at p99 at 150,000 a second,
but 699 and 910 at 300,000. The likely limit was the socket's send buffer of 4 MiB. Nodes now [ask for a larger one](../../docs/operate/deploying.md#a-distant-backup), which [cured the same lag on one machine](../decisions/shipping.md#a-distant-backup); these runs were not repeated.

**Reads grow with the backups, up to a point.** Each node had `--threads 1`, so that four generators could saturate it.
`--preload 100000 --ceiling --reads-per-write 200 --backup-share 1 --connections 6 --threads 6`, with 2,048 in flight for each backup:

| backups | reads a second | for each backup | a backup sent |
| --- | --- | --- | --- |
| 3 | 1,920,000 | 640,000 | 272 MB/s |
| 7 | 3,630,000 | 518,000 | 250 |
| 15 | 4,200,000 | 280,000 | 124 |

With fifteen the backups were not the limit. Each generator was receiving about 460 MB/s (inferred from what the backups sent), which may be all that this network gives one machine. More generators were not tried.

### From an earlier build

These were taken before the memory layer, the engine's layout and the commit path were reworked, on noisier machines of the same size, and not again. That build's other figures are in `docs/separate-machines.md` at `d0d5181`.

With every node held to 1 Gbit/s, the write-only ceiling was 337,000 with three backups, 323,000 with seven and 252,000 with fifteen, when each of the three passes on four copies.

**Faults,** all at `--rate` 96,000. The generators do not retry.

| fault | result |
| --- | --- |
| `kill -9` of the primary, 3 backups, twice | No acks for 715 and 745 ms. Nothing was missed after 2 s. Acks at p99, second by second: 23 to 38 ms after, against 11 to 22 before, so not strictly fresh; and 37 to 83, against 32 to 73. |
| the same, 15 backups | 975 ms. Lag was under 100 ms again 2 s later. |
| a backup killed and started on an empty folder | It copied a checkpoint of 1.5 million writes, and was up to date 10 s later. Meanwhile no write was missed, acks took 11 to 19 ms at p99, against 8 to 27 in the other seconds, and the other backups lagged 41 ms at most. |
| 5 of 15 backups stopped for 3 s, being all those that the primary was feeding itself | The longest gap between acks was 34 ms. Nine of the other ten lagged 190 ms at most; the tenth was slow before and after too. `verify` then found all 16 nodes identical. |

**The operations guide.** [operations.md](../../docs/operate/upgrading.md) was followed on four of the machines, with its own files for etcd and
the nodes: `init`, `status`, `verify`, the health checks, a restart of the primary, `switchover`,
`backup`, `check-backup`, `restore` and `member remove`. The machines did not run systemd, so the
nodes were started by hand, as the user `abreast`, and `abreast.service` only passed `systemd-analyze verify`.

## On separate machines, on the way to 0.2

The machines and the workload are those of [the runs without zones](before-0.3.0.md#without-zones), but only one cluster ran at a time, on quieter hosts. One run each. Each generator's p99 is given.

| writes/s | commit | `--memory` | generators | acks' p99 | |
| --- | --- | --- | --- | --- | --- |
| 150,000 | `7f50f66` | 20 GiB | three, of 4 cores | 17; 33; 130 | Not fresh. The third generator's network stalled for seconds, which the others did not see, and 157,000 of its reads went unanswered. |
| 240,000 | `7f50f66` | default | the same | 20 to 690, by the second | Stopped after 100 s. The primary's machine was nearly out of cores, of which the network took two. |
| 200,000 | `758a09b` | 20 GiB | two, of 8 cores | 6,488; 6,959 | Around the limit from the fourth minute, and overloaded from the ninth, when misses had passed 50,000 a second. |
| 140,000 | `758a09b` | default | the same | seconds | 0.1% of writes were slow in the first 385 s. Then the host took up to 2.2 of the primary's cores, and it never caught up. |

Runs of 17 s on `758a09b`, in memory: one generator at 180,000 had a p99 of 536, and another, with `--tick-us 1000`, of 13. Two generators were fresh at 180,000 with either tick, and at 220,000 with the longer.

The primary of `7f50f66` was killed twice at 150,000 with `--retry`. The new primary served after 0.56 and 0.57 s. The generator then took another half second to notice it, which `f291d34` mended.
In memory, acks' p99 was back to the 14 to 20 ms of before within 3 s. Beyond memory the backlog was gone as soon, but p99 stayed at 24 to 120 ms, against 11 to 29 before: the new primary's machine had six of its eight cores busy.

With 40 million writes on nodes of 1 GiB and a quarter of the files cached, one search each gave 20,625 for `f291d34`, built without LTO, and 16,875 for `6598b57`.

## Ten minutes on `35a28b1`

**One run each,** on an Intel Xeon host, on a new store, with syncs, digests and the scrub on. `--memory` was at its default: 12.5 GiB for each of four nodes, or 25 GiB for two. The data outgrew that within five minutes.

```sh
scripts/bench-local.sh --rate 260000 --seconds 600 --timeline --seed 911
BACKUPS=1 scripts/bench-local.sh --rate 400000 --reads-per-write 0.93 --backup-share 0.57 --seconds 600 --timeline --seed 913
```

| p50 / p99 / p99.9 / max | acks | lag | reads | seconds with acks' p99 over 20 | objects a second | connections | on disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **four nodes, 260,000: fresh** | 3.8 / 8.3 / 15 / 140 | 4.8 / 9.8 / 15 / 47 | 1.2 / 4.5 / 8.2 / 149 | 3 | 952,000 | 320 | 59 GiB |
| four nodes, 280,000: not fresh | 4.7 / missed | 5.3 / 113 / 422 / 834 | 1.6 / missed | 261 | 1,001,000 | 320 | 66 GiB |
| four nodes, 300,000: not fresh | 4.4 / 59 / 216 / 439 | 5.4 / 16 / 149 / 398 | 1.3 / 10 / 50 / 489 | 108 | 1,098,000 | 325 | 70 GiB |
| **two nodes, 400,000: fresh** | 4.3 / 6.9 / 15 / 79 | 5.4 / 7.9 / 16 / 191 | 0.9 / 2.7 / 6.0 / 215 | 12 | 1,464,000 | 198 | 48 GiB |

At 280,000, 1.7% of the requests were never sent or answered, since the generator fell behind the backlog. In the other runs nothing was refused or unanswered. The two-node run is a diagnostic and not the main job: its primary ships one log, not three.
Nodes peaked at 1.13 to 1.20 times `--memory`. Compaction's debt on a node swung between 1 and 2 GB, and rose to 2 to 4.5 GB in the last two minutes, when the second tier of merges began. So it was **not level** at the end.

An earlier build, on an AMD EPYC host, was fresh at 200,000 and not at 220,000, and its two nodes had a p99 of 456 to 1,654 at 400,000. It was not run on this host, so those are not pairs.

### What limits it

At 300,000, 0.6% of the writes in the first nine minutes were slow, and a fifth of those in the last. The primary's histograms say that it is not locks, reads from the disk or admission: under 0.002% of writes waited over 20 ms for any of those.
A tenth of the slow writes waited that long for their commit. The rest presumably queued for the primary's eight client threads, which by then ran three quarters of the time on a machine with 25 of 32 cores busy. [More threads, or cores of their own,](../decisions/scheduling.md) have not helped.

| cores, at the end of the run at 300,000 | clients | replay | compaction | the rest, mostly checkpoints | in all |
| --- | --- | --- | --- | --- | --- |
| the primary | 5.9 | | 0.8 | 1.8 | 8.5 |
| each backup | 2.2 | 0.9 | 0.8 | 1.0 | 4.9 |

The generator takes 2.6 more. The disk is the next limit: the four nodes ended by writing 590 MiB a second, with 8 GiB free.

The run at 280,000 was the last of the day's five. From 240 s on, the disk took as little as 260 MiB a second at times, with no discards, and 7% of all writes waited over 20 ms for their commit.
Checkpoints and compaction paused and then caught up in bursts. From 420 s the primary's client threads had a backlog of seconds, which they never cleared. That the host's disk had a slow spell is inferred.

### Later builds

**None has had a fresh ten-minute run at that rate.** `23290d7` was tried once at 260,000, with a tenth less cache than later builds have, and was stopped after six minutes. From 270 s on, 4% or more of the writes were slow, with 23 or more cores busy.
[The kernel leaves cores idle](../decisions/scheduling.md#why-the-machine-is-never-more-than-85-busy) from about that load on, while threads wait for them.

That was mostly the host, it seems. The two builds then ran side by side, each with two nodes, 200,000 writes a second and the same size of cache, for 385 s. The pair ran once:

| | `35a28b1`'s server | `23290d7` |
| --- | --- | --- |
| cores at the end: the primary; the backup | 6.2; 3.7 | 6.1; 3.6 |
| acks' p99, ms | 10.6 | 10.3 |
| the larger peak of resident memory, MiB | 13,878 | 13,370 |

Over ten minutes at 220,000, with the present formats, a node of `1ccc062` wrote 320 bytes for each write and held 94, its log and reserve included. `35a28b1` wrote 375 and held 102, at 260,000. The aims are 240 and 85.
Compaction's debt swung between 0.3 and 1.5 GB. The second tier of merges now begins [later than that run lasted](../decisions/fewer-bytes.md#the-policy).

**The fixes for the numbered bugs** came after all those runs. Over ten minutes at 200,000, in one run each, `f9b4d84` was as fresh as `a240445`, the last build before them, with a p99 of 8.2 ms against 9.3. It took 4% more CPU, and as much disk.
On that host two nodes at 400,000 were **not fresh** on either build: `a240445` had a p99 of 0.3 s, and `a5188a2` one of 6.8 s, with 8 to 10% more CPU. [The journal](cost-of-the-fixes.md) has the runs, and those of replay and `verify`.

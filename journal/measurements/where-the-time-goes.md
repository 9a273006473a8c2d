# Where the main job's time goes, on `909122d5`

**No rate was fresh, not even 260,000 writes a second. A write costs the four nodes 74 to 81 µs of CPU, five to seven times the estimated limit, and half of that is in the client threads.**
The job is short of cores. Writes hardly wait for locks, for reads from the disk or for admission.

```sh
make release && export ABREAST=$PWD/target/pgo/abreast
WINDOW=480-540 scripts/bench-cpu.py --rate RATE --seconds 600
```

Four nodes with default options and the generator shared an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. Its host had other tenants.
**Each rate had one run,** in the order of the columns, and these are all the runs that were made. Only a summary of each was kept, without its seed or its single seconds.

## The table

**(m)** is measured, or is plain arithmetic on what was. **(e)** is estimated. A write's CPU time includes its two reads. ∞ is a percentile that falls among missed requests.

| writes offered a second | the limit (e) | 260,000 | 300,000 | 400,000 |
| --- | --- | --- | --- | --- |
| **The whole run (m)** | | | | |
| % of the cores stolen by the host; idle | | 0.2; 43 | 0.1; 34 | 0.0; 19 |
| writes carried a second | over a million | 259,997 | 299,186 | 354,664 |
| objects written a second | | 951,617 | 1,094,994 | 1,298,074 |
| million writes missed; reads missed | | 0; 0 | 0; 0 | 25.7; 43.2 |
| % of writes missed or over 20 ms; fresh is 1 | | **3.9** | **16.3** | **59.2** |
| wrong answers; the four nodes at the end | | 0; identical | 0; identical | 0; identical |
| seconds that it took; the least for those writes (e) | | 600; 100 to 117 | 600; 111 to 130 | 600; 129 to 152 |
| bytes written a write, on each node | 130 | 300 | 303 | 317 |
| GiB on disk at the end, all nodes | | 47 | 54 | 65 |
| **The typical request and the slowest, in ms: p50; p99; p99.9; max (m)** | | | | |
| acknowledgements | | 5.9; **55**; 188; 509 | 7.7; **881**; 2,322; 3,500 | 1,729; **∞**; ∞; 10,027 |
| lag, until the last backup shows a write | | 5.5; 24; 55; 110 | 6.2; 58; 130; 354 | 13; **248**; 571; 924 |
| reads | | 1.7; 10; 39; 229 | 1.8; 44; 119; 608 | 5.6; **∞**; ∞; 1,052 |
| each backup's worst lag; none refused a read | | 100; 110; 81 | 213; 230; 354 | 796; 740; 924 |
| **µs of CPU a write, in the ninth minute (m)** | | | | |
| **all five processes** | | **83.4** | **85.2** | **89.1** |
| the generator | not counted | 9.8 | 8.9 | 8.5 |
| **the four nodes** | **10.8 to 14.2** | **73.6** | **76.3** | **80.6** |
| that over the limit (e) | 1 | 5.2 to 6.8 | 5.4 to 7.1 | 5.7 to 7.5 |
| the primary; of which its client threads | | 27.6; 18.7 | 28.8; 20.1 | 30.3; 21.7 |
| each backup | | 15.3; 15.4; 15.1 | 15.8; 15.8; 15.8 | 16.7; 16.7; 16.8 |
| all nodes' client threads | 4.4 to 7.9 | 37.2 | 39.9 | 43.4 |
| their replay | 1.4 | 9.0 | 9.5 | 10.2 |
| their checkpoints | 2.6 | 10.7 | 10.4 | 10.0 |
| their compaction and eviction | 1.6 | 8.2 | 8.6 | 9.1 |
| their log, shipping and the rest | 0.8 | 8.5 | 7.9 | 7.9 |
| lookups in the engine a write, a count: primary; a backup | | 1.0; 0.3 | 1.3; 0.3 | 1.6; 0.5 |
| **Threads that had work, all five processes, in µs a write in the ninth minute (m)** | | | | |
| computing | | 65.2 (57%) | 68.6 (45%) | 72.7 (38%) |
| in the kernel, which includes sending and writing files | | 18.2 (16%) | 16.6 (11%) | 16.4 (9%) |
| queued for a core | | 30.1 (27%) | 68.2 (44%) | 103.5 (54%) |
| **A write's mean wait on the primary, in ms, over the whole run (m)** | | | | |
| for locks | | 0.0 | 0.0 | 0.2 |
| for data from the disk | | 0.0 | 0.0 | 0.0 |
| for admission | | 0.0 | 0.0 | 0.2 |
| to commit on two nodes | | 5.7 | 8.6 | 26.8 |
| **Minute by minute (m)** | | | | |
| thousand writes carried a second | | 260 in each | 300, and 292 in the last | 400 400 400 385 375 348 318 321 310 289 |
| thousand missed or over 20 ms a second | | 0 0 0 0 0 6 5 9 10 70 | 0 0 1 10 11 21 33 71 129 212 | 0 2 96 296 388 398 399 400 400 399 |
| % of the cores idle | | 61 56 49 47 44 38 35 33 31 24 | 57 48 48 33 32 29 26 21 19 16 | 45 28 21 15 13 12 13 13 13 12 |
| % stolen | | 0, and 2 in the last | 0 in each | 0 in each |

At 400,000, 64.7 million of the misses were dropped by the generator, whose backlog was full, and 4.2 million went unanswered for 10 s. Costs there are for each write that was carried.

## How the limit is counted

It is the sum of two rooflines, which were estimated from unit costs on a machine of this kind. No server has been seen to reach it.

- [Requests](request-path-roofline.md#1-the-roofline): 2.2 µs for a pipelined write and 1.1 for each of its two reads, so 4.4.
- [Storage](storage-path-roofline.md#where-the-time-goes): 1.55 µs on the primary and 1.6 on each of three backups, so 6.35. Lookups in a store that is far beyond memory add up to 3.45, which gives the upper figure.

The least time for a run is its acknowledged writes, times the limit plus the generator's measured cost, over 32 cores. That would be 1.4 million writes a second or more, so the rooflines' narrow stages would come first, from about 0.6 million (e).
No limit was worked out for latency.

## Why the last were last

**The slowest writes came late in each run, when a write had become dearer (m).** At a constant 260,000, the busy cores rose from 12 in the first minute to 22 in the ninth, and no minute before the sixth had a thousand slow writes a second.
The data outgrows `--memory`, and [earlier runs](storage-path-what-is-left.md#why-the-rate-falls-in-overload) put most of such a rise in the client threads. These runs counted threads only in the ninth minute.

- **At 400,000 they queued in front of the primary.** The median was 1,729 ms, and the four waits that the primary counts add up to a mean of 27. The rest is spent before a thread takes the request (inferred).
- **At 300,000 the same seems to begin.** Slow writes rose as idle cores fell from a third to a sixth, and threads were queued for a core for four fifths as long as they ran.
- **At 260,000 the cause is not established.** The last minute had 70% of the slow writes, with 2% of the cores stolen and 24% idle. But the host is not the whole cause: minutes six to nine had 2 to 4% slow, with a third of the cores idle and none stolen, and the run would not have been fresh without its last minute.
  Slow syncs would count in the wait to commit, of which only the mean was kept. So this run cannot tell [a stalling disk](disk-stalls.md) from bursts of background work.
- **No backup was the slow one.** Their costs are within 0.3 µs of each other. The worst lag fell to the second in one run, and to the third in two. No fault was injected.

The job has no phases that machines finish, so the percentiles and each backup's worst lag stand in for them. The output has no p90, and does not split the kernel's time between the network and the disk.

[An earlier build](release-0.3.0.md) was fresh at 260,000 in three runs of three, at about 80 µs a write, on another machine. Such machines differ by a third, so one run here shows neither a regression nor its absence. **It does show that 260,000 is not fresh on every such machine with this build.**

## What stands in the way of 400,000

1. **CPU in all.** At 89 µs a write, 400,000 needs 36 cores. With a quarter of 32 idle, a write may cost 60 µs, so 23 to 29 must go.
2. **The primary's eight client threads.** At 21.7 µs a write they would need 8.7 cores, and even at 18.7 they would need 7.5. They were 84% busy at the 310,000 that they carried. More cores alone would not do.
3. **The client threads are also where most can be saved:** 37 to 43 µs, against a limit of 4 to 8. [The request path's estimate](request-path-roofline.md#5-what-can-be-reached) of 6.5 on the primary and 2 on a backup would save 25 to 31 µs (e), which is only just enough.
4. **Storage** takes the other 36 to 37 µs, against a limit of 6.4. No one part of it is over 11.

The disk wrote 450 MB/s at 400,000, under half of the 970 that it has taken for two seconds, and read 12. Whether its stalls would spoil a run that had cores to spare is not known.

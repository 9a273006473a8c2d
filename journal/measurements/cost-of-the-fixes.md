# What the fixes since a240445 cost

`1e2e8b4` against `a240445`, three runs of each in turn, on a 32-core machine that ran nothing else. Each figure is a median, with the range.
Each bug's own entry has its costs in availability, formats and the protocol.

## The main job

`scripts/bench-local.sh --rate 200000 --seconds 30 --seed 911`, without its final `verify`. All six runs were fresh, with no wrong answer.

| | a240445 | 1e2e8b4 |
| --- | --- | --- |
| 99% of acknowledgements, ms | 8.8 (6.6 to 14.7) | 6.9 (6.7 to 10.0) |
| the primary's CPU, s | 125 (120 to 132) | 125 (122 to 129) |
| a backup's CPU, s | 57 (54 to 65) | 58 (57 to 60) |

No difference is larger than the noise. These runs are too short to meet the scrub, or to outgrow memory.

The same on `a68de7a`, after the mends up to B149. Again all six were fresh, with no wrong answer, and one run of each met a busy host.

| | a240445 | a68de7a |
| --- | --- | --- |
| 99% of acknowledgements, ms | 6.7 (6.6 to 11.0) | 6.5 (6.5 to 10.5) |
| the primary's CPU, s | 115 (114 to 133) | 120 (118 to 125) |
| a backup's CPU, s | 52 (52 to 67) | 55 (54 to 57) |
| on disk at the end, all four nodes, GiB | 6.2 (6.1 to 6.2) | **9.7** (9.7 to 9.7) |

The quiet runs suggest 4 to 5% more CPU. The disk's growth passes: after a `verify` there is none, as below. A node now keeps a checkpoint's log until its digest has matched (B21).

The same on `f9b4d84`, after the mends up to B187, now with the final `verify`. All six were fresh, with no wrong answer.

| | a240445 | f9b4d84 |
| --- | --- | --- |
| 99% of acknowledgements, ms | 6.5 (6.1 to 6.6) | 6.7 (6.3 to 9.1) |
| the primary's CPU, s | 136 (131 to 137) | 127 (122 to 138) |
| a backup's CPU, s | 71 (68 to 73) | 63 (61 to 75) |
| on disk after `verify`, GiB | 4.7 | 4.6 |

Two more pairs, on another day, went the other way: 117 and 121 s against 128 and 139 for the primary, and 58 and 60 against 67 and 71 for a backup. Their p99 was 5.9 to 6.5 ms on both builds.

The same on `93d4f86`, after the mends up to B234, among them [B205](../bugs/205-unseen-pause-ends-keys-early.md)'s check of the clock. All six were fresh, with no wrong answer.

| | a240445 | 93d4f86 |
| --- | --- | --- |
| 99% of acknowledgements, ms | 9.6 (6.3 to 10.2) | 7.2 (6.4 to 8.4) |
| the primary's CPU, s | 135 (124 to 137) | 145 (134 to 150) |
| a backup's CPU, s | 67 (61 to 73) | 75 (69 to 79) |

That is 8% more CPU on the primary, and 12% on a backup, with `verify`. Clients that set a deadline with every write pay far more: see B205.

## Ten minutes

The same job with `--seconds 600`, **one run each**, on an AMD EPYC host. The data outgrew memory. Both were fresh, with no wrong answer, and `verify` found the four nodes identical after 120 million records.

| | a240445 | f9b4d84 |
| --- | --- | --- |
| acknowledgements: p50 / p99 / p99.9 / max, ms | 4.2 / 9.3 / 19 / 123 | 4.2 / 8.2 / 14 / 205 |
| lag | 4.7 / 12 / 23 / 76 | 4.7 / 9.6 / 13 / 32 |
| reads | 1.4 / 5.2 / 9.2 / 68 | 1.4 / 4.7 / 7.2 / 50 |
| the primary's CPU, with `verify`, s | 3,681 | 3,833 |
| a backup's CPU, with `verify`, s | 2,116 | 2,190 |
| the largest peak of resident memory, MiB | 14,097 | 14,077 |
| on disk, all four nodes, GiB | 43 | 42 |
| the whole run less its 600 s, mostly `verify`, s | 27 | **87** |

So the fixes cost about 4% more CPU, and a `verify` that takes three times as long.

## Two nodes at 400,000

[B57](../bugs/057-allocator-runs-out-of-arenas.md)'s own case, `BACKUPS=1 scripts/bench-local.sh --rate 400000 --reads-per-write 0.93 --backup-share 0.57 --seconds 600 --seed 913`, **one run each**, on an AMD EPYC host.
Neither crashed or gave a wrong answer, and `verify` passed. **Neither was fresh, and the newer build did much worse.**

| | a240445 | a5188a2 |
| --- | --- | --- |
| acknowledgements: p50 / p99, ms | 6.6 / 325 | 7.0 / **6,771** |
| writes that were dropped from the backlog, or unanswered | 0 | **0.11%** |
| lag: p50 / p99, ms | 6.3 / 18 | 6.3 / 24 |
| CPU with `verify`, s: the primary; the backup | 6,877; 4,148 | 7,451; 4,547 |
| the larger peak of resident memory, MiB | 28,541 | 28,249 |

The primary is at its limit there, so a few percent more CPU presumably turns into a backlog. That was not traced. An earlier try of `f9b4d84`, on a machine that other work overloaded, managed only 162,000 a second and ended at 24 GiB, with no wrong answer.

Three short pairs of the main job ran beside these, on a host that was busy in four of the six runs. In the two quiet ones, `a5188a2` against a240445 had a p99 of 5.7 against 5.8 ms, and took 121 against 113 s of the primary's CPU and 63 against 56 of a backup's, with `verify`.
The busy ones had 17 and 20 ms against 12 and 12, and that one of 20 ms was not fresh.

## Verify

With the final `verify` of 6.2 million records, on the earlier `3cf0f07`, a whole run took 5 s longer, and a backup's CPU rose from 66 s (66 to 71) to 77 (75 to 78).
That is presumably `verify`, which now reads [every byte](../bugs/001-unchecked-blocks.md) and [the cache](../bugs/019-wrong-cached-value.md). The scrub does the same for each slice.

## Replay

`abreast bench replay --replay sharded --seed 1`, in thousands of records a second. The digests were those of a240445.

| workload | threads | a240445 | 1e2e8b4 |
| --- | --- | --- | --- |
| uniform | 4 | 601 (590 to 644) | 608 (606 to 628) |
| uniform | 16 | 801 (738 to 828) | 807 (804 to 830) |
| viral | 4 | 643 (641 to 648) | **604** (593 to 607) |
| viral | 16 | 795 (746 to 857) | 807 (800 to 845) |

The viral workload on four threads is 6% slower. In the runs of `3cf0f07`, all four were 2 to 8% slower, with ranges that mostly overlapped.

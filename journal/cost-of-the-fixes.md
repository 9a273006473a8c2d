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

No difference is larger than the noise. These runs are too short to meet the scrub, or to outgrow memory, and no ten-minute run has been made.

The same on `a68de7a`, after the mends up to B149. Again all six were fresh, with no wrong answer, and one run of each met a busy host.

| | a240445 | a68de7a |
| --- | --- | --- |
| 99% of acknowledgements, ms | 6.7 (6.6 to 11.0) | 6.5 (6.5 to 10.5) |
| the primary's CPU, s | 115 (114 to 133) | 120 (118 to 125) |
| a backup's CPU, s | 52 (52 to 67) | 55 (54 to 57) |
| on disk at the end, all four nodes, GiB | 6.2 (6.1 to 6.2) | **9.7** (9.7 to 9.7) |

The quiet runs suggest 4 to 5% more CPU. The disk's growth was not traced; a node now keeps a checkpoint's log until its digest has matched (B21), and its reserve is larger.

## Verify

With the final `verify` of 6.2 million records, on the earlier `3cf0f07`, a whole run took 5 s longer, and a backup's CPU rose from 66 s (66 to 71) to 77 (75 to 78).
That is presumably `verify`, which now reads [every byte](bug-01-unchecked-blocks.md) and [the cache](bug-19-wrong-cached-value.md). The scrub does the same for each slice.

## Replay

`abreast bench replay --replay sharded --seed 1`, in thousands of records a second. The digests were those of a240445.

| workload | threads | a240445 | 1e2e8b4 |
| --- | --- | --- | --- |
| uniform | 4 | 601 (590 to 644) | 608 (606 to 628) |
| uniform | 16 | 801 (738 to 828) | 807 (804 to 830) |
| viral | 4 | 643 (641 to 648) | **604** (593 to 607) |
| viral | 16 | 795 (746 to 857) | 807 (800 to 845) |

The viral workload on four threads is 6% slower. In the runs of `3cf0f07`, all four were 2 to 8% slower, with ranges that mostly overlapped.

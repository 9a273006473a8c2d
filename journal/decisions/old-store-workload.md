# A workload with an old store

**Decision, in force: `bench load --old-store` loads albums of every size in bulk, and `--viral-members` one huge album.** [Benchmarking](../../docs/develop/benchmarking.md#the-workload) describes the traffic.
**It was built to reproduce the stall of replay, and has not done so.**

## The problem

Another generator made `c0f0f06` refuse reads in three runs of four, on nodes of 1 GiB after a bulk load of 50 million objects. Ours had not. The guess was that it lacked many large collections that are each written a little.
That guess was not borne out. [The cause](hot-partition-starved.md) needs one partition a little hotter than the rest, and at least 64 checkpoints. The plain workload shows it, on nodes of 2 GiB with `--ceiling --albums 200000 --reads-per-write 0.2`, after 150 s.

## Design

Album `n` has `largest / (n + 1)` members, and each member follows from its album and index. So any old member can be checked or removed with no memory of it.
Old likes and pictures have no rows and are in no user's list, which keeps them small and the load short. Whole collections are not deleted: `--churn` does that.

The bulk load has blocking connections of its own. The timed lanes give a write up after 10 s, and later checks need every member.

Old likes were first in random order, over 24 connections. Loading 50 or 60 million members into one album then made the primary give way within 90 s, twice: its checkpoints waited for that shard, with no compaction due.
They are now in order, over 12 connections. That form has been run with 5 million members in the viral album, and not to the end with more.

## Results

January 2027, four nodes of 1 GiB and the load on 32 otherwise idle cores, flat out. Every answer was right, and every run ended with identical digests.

| nodes | load, beside `--old-store 50000000` | s | writes a second | worst stated lag, ms | reads refused | most debt, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `d189c22`, unmended | | 70 | 179,000 | 74 | 0 | 446 |
| | `--reads-per-write 0.2` | 70 | 274,000 | 74 | 0 | 519 |
| | `--workload zipf --albums 200000 --ids-only` | 70 | 173,000 | 81 | 0 | 329 |
| `c0f0f06` | `--viral-members 5000000 --albums 200000 --reads-per-write 1` | 150 | 200,000; 173,000 | 84; 82 | 0; 0 | 904; 397 |
| `40eb8c1`, mended | the same | 150 | 173,000; 179,000 | 283; 87 | 0; 0 | 375; 433 |

A first pair of the last two rows passed the limit of 310 s and gave no figures. Their host was overloaded: its CPUs kept them waiting for 1,161 and 793 s, against 1 to 58 in the others.
The bulk load took 73 to 129 s. The mended build's fullest partition reached 41 to 45 runs, and it held writes back for about a second. Peak resident memory was 1,262 to 1,301 MiB on both builds.

**The cache shrinks on both builds,** from 670 MiB to about 170. The engine's indexes and filters had grown to 370 to 400 MiB by then, which is most of the difference.

## The main workload, before the fixes

`c0f0f06` with default options was offered 400,000 writes a second for ten minutes, with two reads each, on 32 cores. Its last minutes shared the machine with a few compiler checks.

| | |
| --- | --- |
| carried, a second | 294,000 writes and 641,000 reads. It kept up for about 80 s. |
| acknowledgements | median 5.4 s; 62 million writes missed |
| lag, ms | median 10.6, p99 181, worst 863. No backup stalled. |
| reads | median 10.7 ms. 95 million were missed by the generator, and none was refused by a node. |
| CPU seconds | 5,379 on the primary, about 3,250 on each backup, 1,773 in the generator |
| peak resident memory; disk | 14,200 MiB a node; 66 GB in all |

The generator was in distress: unanswered writes filled its backlog, so it dropped reads, and closed connections that had owed an answer for 10 s. Hence `--shed-writes-at`.

## `bench replay`

It timed the last checkpoints, which the I/O governor spreads over a log that had ended. They now go flat out. On four workers of a busy machine, two runs each, the reported rate was 56% and 45% of the rate until readable, and is now 88% and 83%.

## The traffic

A store that starts empty has one large collection and millions of tiny ones. `--old-store N` first loads about N likes, pictures and comments in bulk, into albums of every size.
Each doubling of size holds an equal share: at 50 million, the largest album has 3.3 million, and 3,300 albums have over a thousand. `--viral-members N` loads the viral album with N more, with or without the rest.

```sh
NODE_OPTIONS="--memory 1GiB" scripts/bench-backlog.py --old-store 50000000 --ceiling --seconds 120
```

With `--old-store`, the traffic differs from the main workload's:

- A quarter of the writes remove an old like or picture, from anywhere in its collection.
- A quarter of the reads ask for an old like that must be there, or for one that must be gone.
- The viral album keeps its fifth of the other requests. Half of the rest draw their album by its size, each doubling as often as another. So thousands of large collections are each written a little.

Old likes and pictures are only members of their albums. Old comments have their texts.

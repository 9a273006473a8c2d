# Where the bytes go, and whether 240 million writes fit

**Of the 232 bytes that a node writes for a write, the log is 100, checkpoints 77 and merges 57. No tuning that was tried saves more than 5%, and none was kept. At a thirty-second of the size, 240 million writes fit in 66 GB with no hold on writes.**

**Problem.** [The shared disk stalls](what-slow-syncs-wait-for.md) beyond 350 MB a second, and four nodes wrote 372. Their folders reached 74 GiB, since they take what room there is.

## How it was measured

[A throwaway patch](../patches/scaled-disk.patch) on `3011e0ec` divides segments, margins, checkpoints and the scrub's slices by 32, and extents by 16. It shortens the timers, keeps seals about as large as they really are, and counts every byte.
Real nodes took 7.5 million writes of `viral`, with a thirty-second of the users and albums and no reads, on a `tmpfs` of a thirty-second of the disk. Checkpoints were spaced as on nodes of 22.6 GiB.
Most runs had two nodes on half of that disk. Sizes below are multiplied by 32 again. The model writes 234 bytes on 77 GB, where the full size wrote 232.

Each row is one run on a crowded machine. Merges differ by about 10 bytes from run to run, probably with the partitions that the viral album's keys fall into.

## By source

| bytes a write on one node, with 77 GB | the whole run | the last 40% |
| --- | --- | --- |
| the log's batches, packed from 240 | 93.3 | 100 |
| their checks | 3.9 | 4.2 |
| padding to whole blocks | 3.2, and 1.7 at seals of the real size | 3.2 |
| zeros ahead of small groups | 0.1 | 0 |
| checkpoints | 77.3 | 97 |
| merges of whole partitions | 34.4 | 52 |
| merges of the newer runs: for their number; for garbage | 16.9; 5.3 | 25; 13 |
| manifests | under 0.1 at full size | |
| the reserve, which is allocated and never written | 0 | 0 |
| **in all** | **234** | **294** |

So the late minutes want 470 MB a second. The log already writes nine bytes in ten over old blocks. With 77 GB the pool gave nothing back, so its new blocks are only its growth.

Checkpoints write about 75 bytes when 2.7 GB of log apart, 95 at 1.6, and 120 under 1. Live data grows by about 45, and a merge rewrites about two bytes for each that it frees. That distance is thus the strongest lever, and memory and room both shorten it late in the run.

## Options

| | the disk, GB | checkpoints | merges | the two, in the last 40% | runs in a partition | GB of runs at the end |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 77 | 77 | 57 | 186 | 5.5 | 12.8 |
| fanouts of 16 to 32, and a fifth more garbage | 77 | 78 | 45 | 167 | 7.0 | 13.2 |
| as it is | 66 | 82 | 63 | 198 | 5.5 | 13.4 |
| a fifth more garbage | 66 | 82 | 67 | 221 | 5.8 | 13.2 |
| fanouts of 16 to 32 | 66 | 83 | 57 | 207 | 6.3 | 13.4 |
| both | 66 | 82 | 52 | 198 | 7.8 | 13.6 |

[Both together](../patches/lazier-merges.patch) save 11 bytes, or a fifth of merging, which by proportion is 0.2 µs on a node. But a scan reads 27 to 42% more runs, and late in the run the runs are up to 1.4 GB larger, which the run cache takes from the table.
Lookups are the first limit, and on 66 GB the late minutes gain nothing. The cost in lookups was not measured.

| packing a late sample of the log; the times are noisy | bytes | µs on the primary |
| --- | --- | --- |
| **as it is:** level 1, matches from 6 bytes, 2^13 slots | 101.2 | 0.93 |
| matches from 5, and 2^15 slots | 98.4 | 1.01 |
| the same with 2^16, and a seal in one slice | 97.1 | 1.03 |
| level 3 | 97.3 | 1.20 |
| level 5 | 95.1 | 2.8 |
| level 9, in one slice | 91.4 | 6.3 |

Each write waits for packing, and 3 bytes are 1% of the total.

**Not tried.** Merges that wait while syncs are slow: the slow spells last minutes, and a minute's garbage is 1 GB a node. Keeping less log: spare files and the log behind a checkpoint are already given up as the disk fills.

## 66 GB

Five runs reached 240 million writes, one of them with four nodes and the defaults. In none was the primary ever short of room, nor even tight. Shortage was counted only on the primary, but all nodes shared the disk.

| GB on one of the four, at million writes | 120 | 168 | 193 | 217 | 241 |
| --- | --- | --- | --- | --- | --- |
| the pool | 6.5 | 9.1 | 10.9 | 12.5 | 13.8 |
| the log and the reserve, each at its peak since the last tenth | 2.1; 3.7 | 2.1; 3.7 | 2.1; 3.7 | 2.1; 2.9 | 1.5; 2.5 |
| between checkpoints | 2.7 | 2.4 | 1.8 | 1.2 | 0.6 |
| left for checkpoints; writes stop near 0 | 9.6 | 6.9 | 4.7 | 3.3 | 1.8 |

What is left at the end, 0.9 to 1.9 GB in the five runs, is 15 to 30 million more writes. **This is not shown at full size,** where ids are longer and merges may be short of cores. The smaller disk costs 10 bytes a write, in closer checkpoints.

## Wrong guesses

- *The log's padding and zeros matter.* They are 1%.
- *66 GB are not enough.* Three early runs had writes refused at 217 to 228 million, with 6 GB of replaced runs still held. The scrub's slice had not been scaled, so it pinned the whole store. `--scrub-slice` of many gigabytes would do the same to a real node.

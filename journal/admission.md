# Admission control

**Decision, in force: one proportional controller closes the primary's gate for a share of its 10 ms ticks. The share is the worst of the primary's own pressure and its median backup's.**
[The code](../crates/cluster/src/admission/mod.rs) has no clock, and is tested in simulated time.

**Problem.** The primary stopped only when *every* backup was a second behind, and then stopped dead. Flat out, two of three healthy backups fell over 5 s behind and refused reads.
A checkpoint also waited 5 s for each slow reader, which was then run again, so one read-only client could get writes refused.

## Results

January 2027. Four nodes and the load on one quiet machine of 32 cores, `viral`, three runs of each build in turn. "Before" is the controller's parent commit.

| | before | after |
| --- | --- | --- |
| flat out for 12 s, one replay thread, no reads: writes a second | 301,000, 310,000, 283,000 | 301,000, 280,000, 267,000 |
| the time for which the worst backup refused reads | 3.5%, 3.2%, 4.0% | none; its worst lag was 0.7, 1.5 and 1.0 s |
| the longest gap between acknowledgements | 1.4 to 1.7 s | 21 to 28 ms |
| flat out for 24 s, 1 GiB, default threads (no backup lagged) | 317,000, 344,000, 324,000 | 346,000, 346,000, 323,000 |
| 200,000 a second for 16 s, 4 GiB: p99 of acknowledgements, ms | 7.8, 6.5, 7.9 | 6.7, 8.1, 8.2 |

Runs this short flatter the old build, which ends with over a second of writes not replayed.

On separate machines, *two* of three backups had their disks capped at 40 MiB/s, and 35 MB/s of values that do not compress were offered for 60 s. Before, both refused for 82% of the time, up to 40 s behind (one run).
After, 17 to 18 MB/s were admitted. One of the two never refused, and **the other did for 9% and 37% of the time,** up to 4 s behind. With all four disks capped alike, no backup refused in either build.

## Options

All but the first two were compared in the simulation, where the primary can do twice what its backups can unless more is said.

| option | |
| --- | --- |
| a token bucket at an estimated rate | not built: the estimate is wrong after every stall or change of workload, and a share of ticks needs none |
| a delay for each write | not built: it needs a timer for each write, where the gate costs the flag that was read already |
| steer by the present lag | It tells of writes admitted that long ago. At four times the backups' speed, the rate swung between 0 and 2.3 times theirs. The *expected* lag does not |
| lags from 0.5 to 1 s | A load that begins at four times their speed put the backups 1.6 s behind. With 0.3 to 0.8 s, which was chosen, that is 1.2 s |
| the median alone | A backup that is 3% slower was 30 s behind after 1,000 s |
| a straggler may add to a moving average of the level | It gained little: once the straggler eases the majority, the average stops rising |
| **probe for 3 s, then grant up to 15% for 20 s** | A backup that is 6% slower stays within 1.3 s, at a cost of 6%. With 10%, only 3% slower was carried |

**Limits.** In the simulation, a primary that can do four times what its backups can loses even a straggler of 3%, and at eight times the first burst puts every backup 3 s behind (measured with the longer lags).
Most backups at a round trip of over about 0.3 s count as lagging. Compaction's debt is no input until it stalls checkpoints.

## The store's backlog

A backup whose checkpoints are four behind stops replaying until one ends, which can take longer than the 2 s that it has. Stopping the primary then is too late. So each store states
[a backlog](../crates/store/src/checkpoint/queue.rs) that falls with every shard copied, and the primary slows down before any store stalls. The same figure ends a checkpoint's wait for slow readers
before it costs a writer anything. Beside a reader that never finished, 30 MB/s were written with a worst wait of 20 ms, and the reader was refused. Letting that reader keep the engine's snapshot was not tried.

## The two slow-disk throttles

[The wait for a full set of checkpoints, and a backup's rest between syncs](slow-disk.md), were removed. One backup of three had 48 MiB and a disk of 200 operations a second, and got 18 MB/s for 50 s. It refused nothing in any run.

| its lag in ms, median and worst, in two runs | first | second |
| --- | --- | --- |
| both throttles | 683, 1,792 | 499, 1,485 |
| only the rest | 707, 1,360 | 701, 1,531 |
| only the wait | 400, 1,859 | 332, 1,112 |
| **neither** | 326, 1,141 | 415, 1,308 |

Before the engine kept its runs in a pool, that disk could not take even 15 MB/s, and the wait may have helped: the backup refused for 44 and 49% of the time with it, and for 64 and 73% without (one run of each variant).
Catching up from far behind was not measured again.

## The log's bytes

Measured on the log of 13 million writes of `viral`, where a write is 272 bytes. Nearly three fifths of what remains is the long values, mostly random text.

| | bytes a write | µs a write, once, on the primary |
| --- | --- | --- |
| Zstandard's level 1, as it was | 110.8 | 0.83 |
| **level 2** | 107.2 | 0.94 |
| level 3; level 5 | 105.9; 104.3 | 1.13; 2.6 |
| level 2 in slices of 128 KiB, for which a commit waits twice as long | 105.3 | 0.94 |
| level 2, with values of 48 bytes or more in a stream of their own | 100.1 | 0.97 |

The last would save 2% of all that a node writes, for a new format and a copy on every backup, and was left. A stream for each of keys, fields and short values was worse than that.
Padding to whole blocks is about 7 bytes a write at 200,000 a second.

Checkpoints that cover 64, 256, 768 and 1,536 MiB of log hold 230, 214, 191 and 169 bytes a write before compression. So doubling their size saves about a tenth. They were left at a sixteenth of `--memory`:
four may wait, and small objects take several times more memory than log.

# A backup on a disk that is short of operations

**No longer in force.** The wait for a full set and the rest between syncs [have been removed](admission.md#the-two-slow-disk-throttles). Checkpoints that have piled up still share a set.

**Problem.** [Seeds 304 and 311](outside-check.md#catching-up-on-a-slow-disk) failed `Recovers`: a backup with 48 MiB, on a disk capped at 400 operations a second,
took its checkpoints more slowly than the log came. That was about 18 MB of log a second (inferred from the checkpoints' positions).
Every figure is one run on five virtual machines of two cores, whose network was slow and varied from minute to minute.

## Where the operations went

A throwaway program counted the device's writes on ext4. The last column is by a reading of RocksDB's code.

| | writes | in one set of files |
| --- | --- | --- |
| a sync that changes a file's size or a folder | 5 | 8 for the tables, 16 of the manifest, 8 of the folder, 2 for the flag; and 8 once the tables are merged and deleted |
| a sync with nothing to do | 1 | 10 |
| a mebibyte, written in steps of 256 KiB | 5.6 | merges |
| the same in steps of 1 MiB or more | 2 | the tables, and the log |
| a sync of the log | 2 to 6 | one after another, without a break |

So a set of 16 MiB cost about 350, and the log took as much of the rest as it could get.

## Options

| option | why not, or why |
| --- | --- |
| small sets through RocksDB's memtables, flushed together | 10 syncs for 44; but a second way into the engine, a second copy in memory, and more CPU; not tried |
| RocksDB's own ingestion into several families | no flag, and about half the syncs; but it needs C++ of our own; not tried |
| long steps for merges, always | the log's syncs [would wait behind them](background-work.md) under a heavy load; not tried |
| **thrift, while checkpoints pile up** | chosen: a disk that keeps up is treated as before, and so is a crash |

Thrift begins when three checkpoints are due, and ends 10 s after that was last so. These were measured together:

- A set is 32 MiB of log and not 16, and as much again may wait, however small the checkpoints. Memory may be 64 MiB over its budget meanwhile, which is now checked too.
- The store waits for a full set, for up to ten times as long as RocksDB took over the last.
- The eight files are taken at once. That was dropped before, for no gain; that the log then took what it saved is inferred.
- Merges go in steps of 2 MiB, and do not stand aside: on such a disk every sync counts as slow. Those that a start finds waiting take long steps too.
- A backup rests between the log's syncs, for up to 250 ms, if the primary has committed past it. So the furthest backup never does.

## Results

Catching up with 400 MB of values that do not compress, beside a light load, with `--memory 48MiB --replay serial`:

| operations a second | before | without the wait | with it |
| --- | --- | --- | --- |
| 400 | 26.6 s | 11.2 | 10.9 |
| 200 | not run | 22.5 | 22.5 |
| peak memory at 400, MB | 155 | 199 | not read |

That is 2.4 times as fast, and twice seed 311's load. At 200 it would just match that load. At 100 it kept up with about a third of it, within 0.7 s.
The data alone takes four operations for each mebibyte, log and table, so no design gets past 100 MB a second at 400.

**Seed 311 could not be repeated as it was.** Its faults were rebuilt from its logs, but these machines gave the recorded clients a tenth of their writes, and the crowd
half to four fifths of its own. The old build passed twice that way, and once with a further writer that got little through. The first version of the fix passed once. So the crowd was cut to 500 a second, and a pipelined
writer of 8 KB values added, with the same faults, cap and limits:

| build | the writer's MB a second | the capped backup |
| --- | --- | --- |
| before | 14.0 | **failed `Recovers`,** as in seed 311; about 50 s behind |
| without the wait | 12.5 | passed, but served only some 35 s after the load's time was up |
| with it, three times | 8.0, 8.3, 9.2 | passed, and served within seconds of every start |
| as it is now | 13.6 | passed; within 0.9 s of the primary whenever it served, from the first power loss on |

The writer waits for the primary, so its rate varied, apparently with the machine that led. In the last two runs one machine asked for the lead after each start.
The three light runs may have had another cause too: a primary on a sound disk was once seen to be thrifty. Since then, checkpoints that pile up during the wait do not prolong thrift.

Without the wait, small sets kept the disk busy. They left files faster than merges took them, since each power loss ended the merges under way, until 64 stopped the checkpoints.

**Elsewhere.** Replay at 400,000 a second with 12 GiB, on a busy machine, for 30 s: lag at p99 14 ms before and 18 after, with the same CPU in user space. Nothing piles up there.
Flat out with 48 and 256 MiB, data in memory, the larger sets and the wait made no difference over 4%. One pair on a real disk, between builds that differed in other ways too, was 16% slower.
On one machine with 16 MiB, 54 kills in the middle of an ingestion broke no promise.

**What is left.** A power loss every twelve seconds still wastes any merge that takes longer. While it is thrifty, a very small node has hardly any cache.
A test counts the tables for each mebibyte of log; the wait and the log's rest depend on time, and have none.

# Outside checks of ONCE, the change feed and restores

`ONCE`, `CHANGES`, `backup --follow` and `restore --until` were added. Cache misses, eviction, the store's codec, thread priorities, the expiry index, the check of the clock and the rate of rebuilds were changed.
A model that read only the documents listed [the new promises](../../tests/promises/PROMISES.md#exactly-once-the-change-feed-and-restores), and checked them and the old ones.

## How the new check was designed

- **The feed gives the order.** The older checkers order writes by a list that each appends to, so all writes conflict and a missed conflict cannot show.
  A repeat's position does not give the original's either. Here each write makes a key of its own, and the feed says where that was written.
  A wrong feed cannot hide a wrong write: it must also agree with the positions in replies, with real time, and with every read.
- **A key with a deadline stays in the model until the feed lists its deletion.** So a sweep that is early, missing or repeated shows, even if nobody reads the key.
- **Writers hang up on one pipeline in fifty.** Faults alone leave only a few dozen writes unanswered in a run. With the hang-ups, 2% of all writes are first answered by a repeat.
- **The judge is tested on a real record,** in 30 doctored copies. It has not been tried on a program with a planted bug. The staged scenes compare with exact values, and have no such test.
- **CI plays two faults,** a lost zone and a failover that the follower misses. That passed 22 times of 22 on loaded cores, in 70 to 90 s.

## What failed while the checks were written

None of these was a bug in the store.

| what failed | why | what changed |
| --- | --- | --- |
| `--keep-log 128MiB` kept only 122 MiB of values | The option counts the log's bytes, and trailers and padding add 5.8%. The files never came to less than 128 MiB. | The scene counts those. |
| `finish-upgrade` exited with 0 before any node was upgraded | It says that the cluster already uses its members' newest level, and changes nothing. | The check wants a refusal only from a mixed cluster. |
| A database's feed had nil for another database's `FLUSHDB`, in 10 of 12 runs with swaps | The first guess, that two replies shared a position, was wrong. It happened only where that database was empty, and nil means only "scan again". | [changes.md](../../docs/use/features.md#the-change-feed) says so. The scene allows it for an empty database, and passed ten times. |
| Two scenes found a key too many | It was their own. | They allow for it. |

`renewed_deadlines` first had deadlines 40 and 55 s away, and passed. They became 65 and 77 s, because only a renewal by under a quarter of the time to live keeps its entry in the expiry index.

## The whole check, on `49b7921f`

This was a release build, on eight cores with up to four checks at once. The machine's load was 50 to 135. Data was in memory-backed files, but for seed 92212.
Each seed and scene ran once, and **nothing failed**. Nodes had 32 or 64 MiB in every recorded run.

| check | seed | settings | requests | faults |
| --- | --- | --- | --- | --- |
| `promise_check.py` | 92201 | TLS all, graph × 8, 32 MiB, flushes | 240,968 | 11 |
| | 92202 | TLS peers and HTTP, sharded × 2, 64 MiB, crowd 2000 | 230,919 | 10 |
| | 92203 | no TLS, sharded × 2, 32 MiB, crowd 5000 | 242,342 | 10 |
| | 92204 | TLS all, serial, 32 MiB | 241,611 | 13 |
| | 92205 | TLS peers and HTTP, serial, 64 MiB, crowd 5000 | 201,531 | 8 |
| `feed_check.py` | 92221 | `--crowd 5000` | 297,813 | all 21 |
| | 92222 | `--zones aabbc --crowd 2000 --doctor --next` | 91,524 | 4 and the upgrade |
| `zone_check.py` | 92231 | three layouts | 180,975 | 18 |
| `abreast-check run` | 92211 | `--large` | 516,653 | all 30 |
| | 92212 | `--memory 64MiB --crowd "--rate 20000"`, on a disk | 133,930 | 9 |

The runs of `promise_check.py` shared out all 48 kinds of fault, and their longest judged gap in writes was 3.2 s. Only the last had the stricter `serving`, which also counts a settled primary's `NOREPLICAS`.
In the runs of `feed_check.py`, 2,285 of 107,222 writes were first answered by a repeat, 6,108 keys were swept, and 17 restores were judged.
All 49 staged scenes held, with 184 checks. So did `large_things`, `slow_backups` and `down_to_two`, which [had failed on starved CPUs](zone-and-queue-checks.md#what-failed). The machine was less loaded, so that does not show them mended.

`SCAN`, `KEYS`, `DBSIZE` and the sweep were changed after that build. On a `quick` build of `d69fb746`, the scenes `renewed_deadlines` and `feed_of_databases` held,
and so did `abreast-check run --large --seed 92213`, with 214,674 operations and 12 faults.

**Not checked:** anything near half of the peak load, since the heaviest run had 15,500 writes in its median second; and the ten minutes for which `ONCE` remembers a client.

# A test of the first speed work

A tester who wrote none of the code ran real processes against each build from `2738c6e0` to `8a244df4`, as the changes landed.
The nodes had four cores of a machine whose load average was 80 to 235, so nothing here measures speed.

**The rewritten request, lookup, merge, lock, text and sorted-set code lost no write and gave no wrong answer.** The four finds are in imports and regions.

## Finds

| what happened | loses data? | state |
| --- | --- | --- |
| A cut-over from a promoted replica exited with 0, and 100 keys were missing. It took a `PFCOUNT` there, or an offset that was still 0. | yes | mended: [B746](../bugs/746-stray-write-passes-for-failover.md) |
| The old region returned between `region promote` and the readers' restart. Both regions led, and 194 acknowledged writes were lost. | yes | mended in `53306fd0`; never released |
| A second `region promote` always failed on a real etcd, though it passed with a file. | no | mended; never released |
| That second promotion is refused while a reader runs that had already moved. Stopping it works, and no message says so. | no | the manual says so since `9c0d43e6` |

Two limits went into [the manual](../../docs/operate/deploying.md#readers-and-regions): `accept-loss` lets a replaced region lead, and a primary that is alone cannot make a reader a voter.

## Random load under faults

Seven clients sent random commands on strings, counters, hashes, sets, sorted sets, lists and streams, and every reply was compared with Redis 7.0's. Sorted sets drew from 30,000 members, blocks had up to 600 keys, and values up to 1.2 MB.
Three of the clients shared hot keys, and were replayed in the order of a counter in each block. Reads went to any node, as current reads where it had them.
Each run ended with `verify` and a comparison of every key. Some also loaded an export into Redis, or restored a followed archive.

The faults were kills, stops, freezes, cuts, switchovers, emptied disks and the kill of all nodes. `--memory` was 32 to 128 MiB.

| kind of run | runs | on `8a244df4` | faults and restarts | replies compared | writes under `ONCE` | hot blocks |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 11 | 3 | 179 | 9.5 million | 1,341,000 | 1,012,000 |
| upgrade from `9608effa`, rollback, upgrade, and `finish-upgrade` with a node down, rebuilding or killed | 12 | 3 | 238 | 11.4 million | 1,591,000 | 1,261,000 |
| two regions, with moves that a kill interrupts | 6 | 2 | 123 | 3.9 million | 443,000 | 483,000 |
| disks that another program fills | 5 | 2 | 51 | 5.2 million | 703,000 | 533,000 |
| a real disk, with the page cache dropped twice a second, and folders of 3 to 7 times `--memory` | 3 | 2 | 65 | 4.3 million | 548,000 | 464,000 |

Eleven more runs checked sums and checksums through 199 faults, flushes and swaps. They had about 22,000 blocks of 64 to 12,000 keys, and 3.3 million texts in 70 vocabularies. Each ended with a restore to a random position.
Five early runs are not counted, since the test was wrong: it did not expect `POSITION` to be refused, or an export's warning.

## Staged scenes

| scene | result |
| --- | --- |
| B739 with 14 commands; B741, B742 and B743 with a real etcd | held |
| current reads of 11 kinds, `WAIT 3`, tracking, `WATCH` and the feed on a set of 10,000: 3 runs, 62 faults, 270,000 reads | held; the slowest read took 2.0 s |
| a wrong value planted in a primary or a backup, before or after `finish-upgrade` | only that node was rebuilt, 3 of 3 |
| 235,000 commands on coded texts against Redis; flushes in blocks and scripts; long scripts across a new vocabulary | held |
| 16 read pipelines with `MONITOR`, `SLOWLOG`, misses and statistics, and 312 odd frames | the same as the build before this work |
| large blocks beside hot writers, with clients that stall or hang up | nobody waited over 3 s, before this work or after |
| `--memory 6GiB` on a shared disk that is filled under load, 4 times | deletions freed it each time |
| a bulk load beside a light writer, on links of 20 to 200 Mbit/s | It always ended, and held writers were woken when the role or the backups went. Values of 1 to 8 MB on several connections could get `-TRYAGAIN`, as before. |
| 150,000 keys expire under a lasting overload | swept within 31 s, against 10 s before, as the sweep now gives way |
| frozen or slow readers; the loss of two or all voters' disks | no write or failover waited for them; their log was kept |

## The promise checks, on `8a244df4`

Each ran once, with seed 41 unless it says otherwise, and every promise held.

| check | requests | faults |
| --- | --- | --- |
| `abreast-check run --current-reads --large` | 186,494 | 18 |
| `promise_check.py` | 21,323 acknowledged writes | 9 |
| `feed_check.py` | 245,124 | 21 |
| `keyspace_check.py` | 22,085 | 20 |
| `zone_check.py`, one layout | 45,269 | 6 |
| `forgetful_check.py` | 2,828 acknowledged writes | 3 episodes |
| `feed_check.py --next`, from `9608effa`, seed 42 | 290,480 | 22 |
| `data_checks.py`, `client_checks.py` and `feature_checks.py` | 107 checks in staged scenes | |

The tester's own time limit cut off `ten_minutes_of_once`, which then reported P41 as broken and its nodes as unreachable. Run by itself with enough time, it held.

These runs missed [B747](../bugs/747-hot-key-halves-a-blocks-reply.md), which was found otherwise. After its fix, on `75daaa4b`, `abreast-check` (147,977 requests, 8 faults) and one plain random run passed.

## Tests that changed

- **One is looser.** `a_backlog_is_acted_on_and_named_before_the_lag_grows` now has clients that wait for their replies. With its old, open load it fails: the slow backup lags 2.97 s, where 0.1 s was allowed.
  That is [the new rule](../../docs/design/storage.md#slow-backups), which leaves such a backup behind rather than delay writers.
- B738's four scenes of refusal still fail on a build that has that bug, and B746's three on one that has that.
- The new options of the simulator and of `abreast-check` are off by default, and then draw no random number.
- The replay tests now run only at level 9. The store's model test and the rolling upgrades still cover level 8.

## The tester's wrong guesses

- I blamed a `PUBLISH` for the first find. The control failed too, one time in three: the offset was 0 whenever the first key came in the snapshot.
- A long script across a flush gave another answer than Redis had before it. It had been run again, and was right at the position that it reported.

## Not tried

- B740 on real processes, since the kernel could not delay packets.
- Full size, the PGO build, and stores of over about 1 GB.
- Power losses outside the promise checks, wrong clocks on readers, and current reads on the cluster port.
- Data from 0.2, and `spot_checks.py`.

# The promises of 0.4.0, checked under load and faults

A model that wrote none of the store's code ran these checks. [One of them is new](../decisions/check-of-current-reads.md).

## The release's build

This was `e422f049`, built with profile-guided optimization. Up to six checks shared one 32-core machine, with 18 cores for the heavy ones.
Twenty runs recorded 4.1 million requests through about 300 faults, and 61 staged scenes made 230 checks. **No saved write was lost, and the server gave no wrong reply. Two runs and one scene [failed](#what-failed).**

The heavy runs' generator sends its writes under `ONCE`, and checks its own answers. The requests that are counted here are those of the recorded clients beside it.

| check | seed | offered, median and mean writes a second | `--memory`; stored data, MiB | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `zone_check.py` | 60107 | 200,000; 200,004; 200,003 | 4,096; 0 to 927 | 128,838 | 12 | passed |
| `current_check.py` | 60108 | 200,000; 199,980; 190,253 | 4,096; 0 to 1,202 | 185,065 | 18 | passed |
| `promise_check.py` | 60109 | 200,000; 199,732; 175,679 | 4,096; 0 to 864 | 333,059 | 8 | passed |
| `feed_check.py --next`, from the real `9608effa` | 60104 | 100,000; 100,010; 100,021 | 3,072; 30 to 444 | 217,640 | 8 | passed |
| *beside a run of CI, at a load of up to 280* | | | | | | |
| `promise_check.py` | 60101 | 200,000; 76,587; 87,276 | 4,096; 0 to 828 | 358,477 | 7 | passed |
| `zone_check.py` | 60102 | 200,000; 25,390; 31,485 | 4,096; 0 to 280 | 83,240 | 13 | passed |
| `current_check.py` | 60103 | 200,000; 25,664; 29,173 | 4,096; 0 to 327 | 110,484 | 17 | passed |
| *beyond memory, on the real disk* | | | | | | |
| `current_check.py`, also beside CI | 60105 | 30,000; 6,117; 6,516 | 400; 1,415 to 1,466 | 70,042 | 11 | **failed** `memory` |
| the same, to find the cause | 60105 | 30,000; 17,439; 16,863 | 400; as much | 116,736 | 12 | **failed** `memory`, and by the generator |
| `zone_check.py` | 60106 | 20,000; 13,126; 15,218 | 128; 579 to 724 | 78,073 | 9 | passed |
| `promise_check.py` | 60110 | 20,000; 1,391; 2,101 | 128; 619 to 660 | 229,603 | 4 | passed |
| *the rest of `make promises`* | | | | | | |
| `current_check.py --bucket` | 60111 | light | | 324,564 | 24 | passed |
| `current_check.py --regions` | 60113 | light | | 80,448 | 8 | passed |
| `promise_check.py`, with TLS | 60112 | light | | 184,011 | 5 | passed |
| `feed_check.py`; with `--next` | 60118; 60116 | light | | 338,148; 359,263 | 21; 22 | passed |
| `zone_check.py`, three layouts | 60117 | light | | 278,289 | 54 | passed |
| `keyspace_check.py` | 60119 | light | | 30,102 | 20 | passed |
| `abreast-check --current-reads --large` | 60115 | light | | 564,512 | 21 | passed |
| `forgetful_check.py` | 60114 | light | | 61,391 | 8 episodes | passed |
| 61 staged scenes | | | | | | `slow_backups` **failed** |

The first three rows took new seeds after CI had ended, since the three runs beside it had not reached their rate. Every run beyond memory was overloaded. The page cache of their stores was dropped five times a second, but for `zone_check.py`.

### What failed

- **A node passes its memory bound at the end of a rebuild (P73, P230). Not mended.** With `--memory 400MiB` the bound is 640 MiB, and the rebuilt node peaked at 662 and 669, and at 673 on a later build.
  Its clients held 21 MiB at most. It rose by 210 MiB, about the size of its store's indexes, for the 3 s before it installed the copy. So it probably opens the new store while it still holds the old one, and a larger store would pass the bound by more. That was not traced in the code.
- **A backup refused one read of 4,041 in `slow_backups` (P11).** Every backup's syncs took 0.3 s, under writers that never pause, and the machine's load was about 200. The cause was not found, and the scene was not repeated on this build.
- **The generator counted 331 wrong answers that were right (seed 60105).** On one connection each request was judged by its predecessor's reply, beginning with an `INFO` that said `role:slave`.
  The generator puts `INFO` before and after some reads. If the first does not say `master`, `accept` in `crates/bench/src/load/judge.rs` of this build leaves the second unread. That was found by reading, and no test has reproduced it. The recorded clients of that run saw nothing wrong.

### What was measured on the way

| | result |
| --- | --- |
| a photo application on stock redis-py 8.2 and ioredis 6.2, as Sentinel and as cluster clients, through a kill, a freeze of 4 s and a switchover | 0 of 33,780 pages lacked the user's own comment, and 85% came from backups. Without current reads, 703 of 3,578 did. The longest pause was 4.5 s. |
| at light load, median and p99, from a Python client on a busy machine | `WAIT 3` after a write: 0.52 and 3.4 ms. A current read after a write: 0.38 and 2.8 ms. A plain read: 0.10 and 1.1 ms. |
| `region move`, 80 ms away, at 5,000 writes a second | Nothing was lost, also with the primary killed during it. |
| `region promote`, there and back, with the generator at that rate | 3.8 and 3.9 s from the new etcd's start. The 82 recorded writes that were given up all came after the position and the time that it had named. |
| writes resume after a kill | 0.20 s at 200,000 writes a second; 0.25 and 0.28 s beside CI |
| after a zone is lost | within 0.9 s at 200,000 writes a second; within 2.7 s beside CI |
| a primary that gets half of the time hands over | after 4.3 and 5.4 s |
| the rolling upgrade, its undoing, the upgrade again and `finish-upgrade`, at 100,000 writes a second | The longest gap in writes was 0.69 s. |
| the sweep: 1,000 keys that expire together | gone after 0.15 to 0.19 s, even in overload |
| 150,000 keys | 0.5 s when idle, 1.0 s at 10,000 writes a second, and 3.9 s in overload. An earlier build took 5.7 s, and [one on a starved machine](test-of-the-first-speed-work.md) 31 s. So P32 no longer promises a second for those. |

### After the last fixes

`ef1346f8` (small nodes' memory) and `32c7c742` (slow disks) came after that build. These ran on a `quick` build that has both.

| check | result |
| --- | --- |
| `current_check.py`, seed 60105 as above | **failed** `memory` in the same way, and nothing else |
| `promise_check.py`, seed 60120, with 32 MiB, and slow, stuck and full disks | passed: 180,879 requests, 5 faults |
| `slow_backups`, `syncs`, `full_disks`, `large_things`, `long_absence`, `stored_text` | held |

### Not checked

- **The cache of answers (P232) on this build.** Since `e422f049` it gets memory only while the disk is behind, and it stayed empty in the runs that report it. It was in use in two of the earlier ones, below.
- 30 of `promise_check.py`'s 49 kinds of fault, including damaged logs, old disks and wrong clocks. Its four runs drew the other 19. `abreast-check`, `forgetful_check.py` and the scenes have some of them.
- 200,000 writes a second on a real disk or beyond memory. Those runs began on empty stores in RAM, and lasted 90 to 150 s.
- Regions, losses and buckets at over 5,000 writes a second; the upgrade at over 100,000; separate machines; the upgrade from 0.2.
- The rows that [the list](../../tests/promises/PROMISES.md#since-9608effa) still marks **None**, and its further promises.

## Before the release's build

These ran on six cores, two or three clusters at a time, on a machine whose load was 60 to 150. The builds were from `3011e0ec` to `1de7d997`.

| check | seed | result |
| --- | --- | --- |
| `current_check.py` | 1 to 4, 7 | **failed** `current` in all five, by [B756](../bugs/756-ping-overtakes-an-invalidation.md), which is mended. Seed 1 also failed by running `accept-loss` too early. |
| | 5 | passed, at 10,000 writes a second, beyond memory on a real disk |
| | 8 | **failed** `writes_resume`: a primary that was stopped for half of the time handed over after 10.5 s, where the check allows 10. Its backups shared six cores with another cluster, and a successor must be far less starved than the primary. The other four such faults took 3.9 to 5.0 s. |
| | 8, two regions | passed |
| `promise_check.py` | 6; 10, beyond memory | passed |
| `feed_check.py --next`, `forgetful_check.py`, `abreast-check` | 6 | passed |
| `keyspace_check.py`; `zone_check.py`, beyond memory | 8; 9 | passed |
| 57 staged scenes | | 56 held. `long_absence` was cut short by a SIGTERM from outside the test, probably from a benchmark's clean-up (`7681421a`). |

### Attacks on late changes

Their scripts were not kept.

| change | what was tried | result |
| --- | --- | --- |
| `9733330c`: a write waits through a brief lapse | 36 freezes and cuts of all backups, of 0.3 to 4 s, some with a SIGTERM or a switchover. 160 connections sent eight kinds of write. | Held. All 26,179 acknowledged writes were there once and in order, and no refused one was. While the primary kept its role, writes that came early in a lapse succeeded if it lasted up to 1.7 s, and were refused at 1.9 s otherwise. |
| `3011e0ec`: an archive begins again after a rebuild | 1,391 archives of a node that was ordered rebuilt 214 times | All 1,238 that were made were whole and current. **The other 153 failed** with "not confirmed by the primary", though nothing differed. After `1de7d997`, 1 of 45 failed, and only said that it could not hold a checkpoint. |
| B756's fixes | `PING` and `GET` with a cache, while all backups were killed or cut off for 9 s | None hung. The longest wait was 2.0 s. |
| `7e18c37d`, `e0173175`: the cache of answers | 560,000 reads of sorted sets that were deleted and made anew, beyond memory, with the page cache dropped by turns | All were right. A node of 400 MiB peaked at 466. |

`accept-loss` also said "the cluster can go on without a loss" during an election that could not succeed. `5405ebb7` mends that.
